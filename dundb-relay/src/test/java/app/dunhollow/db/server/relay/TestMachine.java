package app.dunhollow.db.server.relay;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.transport.SocketTransport;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A transport that records its connections. */
final class TestMachine implements AutoCloseable {
  final Identity identity;
  final SocketTransport transport;
  final BlockingQueue<RecordingStream> accepted = new LinkedBlockingQueue<>();

  TestMachine(Identity identity, Consumer<SocketTransport.Builder> options) {
    this.identity = identity;
    SocketTransport.Builder builder = SocketTransport.builder(identity);
    options.accept(builder);
    transport = builder.open();
    transport
        .getNetwork()
        .acceptStreams(
            (stream, opening) -> {
              RecordingStream recording = new RecordingStream();
              recording.stream = stream;
              stream.markAuthorized();
              recording.onMessage(opening);
              accepted.add(recording);
              return recording;
            });
  }

  RecordingStream dial(TestMachine peer, Address address) {
    return dial(peer, address, ByteString.copyFromUtf8("first"));
  }

  RecordingStream dial(TestMachine peer, Address address, ByteString firstMessage) {
    RecordingStream recording = new RecordingStream();
    recording.stream =
        transport
            .getNetwork()
            .openStream(
                new Endpoint(peer.identity.getId(), List.of(address)),
                () -> firstMessage,
                recording);
    return recording;
  }

  RecordingStream takeStream() throws InterruptedException {
    return requireNonNull(
        accepted.poll(RecordingStream.TIMEOUT_SECONDS, TimeUnit.SECONDS), "No incoming stream");
  }

  @Override
  public void close() {
    transport.close();
  }
}
