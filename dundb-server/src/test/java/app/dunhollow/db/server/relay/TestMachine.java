package app.dunhollow.db.server.relay;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.transport.NettyTransport;
import com.google.protobuf.ByteString;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A transport that records its connections. */
final class TestMachine implements AutoCloseable {
  final Identity identity;
  final NettyTransport transport;
  final BlockingQueue<RecordingConnection> accepted = new LinkedBlockingQueue<>();

  TestMachine(Identity identity, Consumer<NettyTransport.Builder> options) {
    this.identity = identity;
    NettyTransport.Builder builder = NettyTransport.builder(identity);
    options.accept(builder);
    transport = builder.open();
    transport.acceptConnections(
        connection -> {
          RecordingConnection recording = new RecordingConnection();
          recording.connection = connection;
          accepted.add(recording);
          return recording;
        });
  }

  RecordingConnection dial(TestMachine peer, Address address) {
    return dial(peer, address, ByteString.copyFromUtf8("first"));
  }

  RecordingConnection dial(TestMachine peer, Address address, ByteString firstFrame) {
    RecordingConnection recording = new RecordingConnection();
    recording.connection =
        transport.dial(peer.identity.getId(), address, () -> firstFrame, recording);
    return recording;
  }

  RecordingConnection takeConnection() throws InterruptedException {
    return requireNonNull(
        accepted.poll(RecordingConnection.TIMEOUT_SECONDS, TimeUnit.SECONDS),
        "No incoming connection");
  }

  @Override
  public void close() {
    transport.close();
  }
}
