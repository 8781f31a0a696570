package app.dunhollow.db.prototypes;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.rig.devices.PrivateEventLoops;
import app.dunhollow.db.transport.SocketTransport;
import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** DunDB's own transport, with its encryption, erasure code and TCP fallback. */
final class NoiseUdpPrototype implements TransferPrototype {
  private static final int MESSAGE_BYTES = 64 * 1024;

  @Override
  public Server startServer(InetSocketAddress address) {
    Identity identity = Identity.generate(new SecureRandom());
    Address listenAddress = Address.parse(NetUtil.toSocketAddressString(address));
    SocketTransport transport =
        PrivateEventLoops.openResource(
            SocketTransport.builder(identity).listen(listenAddress)::open);
    transport.getNetwork().acceptStreams(NoiseUdpPrototype::answerRequest);
    return new NoiseServer(transport, new Endpoint(identity.getId(), List.of(listenAddress)));
  }

  private static StreamListener answerRequest(PeerStream stream, ByteString request) {
    stream.markAuthorized();
    int byteCount = Integer.parseInt(request.toStringUtf8());
    for (int offset = 0; offset < byteCount; offset += MESSAGE_BYTES) {
      int length = Math.min(MESSAGE_BYTES, byteCount - offset);
      stream.sendMessage(ByteString.copyFrom(Response.getContent(offset, length).nioBuffer()));
    }
    return new MessageListener(message -> {});
  }

  private record NoiseServer(SocketTransport transport, Endpoint endpoint) implements Server {
    @Override
    public Client createClient() {
      SocketTransport.Builder builder =
          SocketTransport.builder(Identity.generate(new SecureRandom()));
      return new NoiseClient(PrivateEventLoops.openResource(builder::open), endpoint);
    }

    @Override
    public void close() {
      transport.close();
    }
  }

  private record NoiseClient(SocketTransport transport, Endpoint server) implements Client {
    @Override
    public void sendRequest(Response response) {
      AtomicInteger nextOffset = new AtomicInteger();
      CompletableFuture<PeerStream> stream = new CompletableFuture<>();
      StreamListener listener =
          new MessageListener(
              message -> {
                response.acceptBytes(
                    nextOffset.getAndAdd(message.size()),
                    Unpooled.wrappedBuffer(message.toByteArray()));
                stream.join().releaseBytes(message.size());
              });
      ByteString request = ByteString.copyFromUtf8(Integer.toString(response.getByteCount()));
      stream.complete(
          transport.getNetwork().openStream(server, DialPriority.BULK, () -> request, listener));
    }

    @Override
    public void close() {
      transport.close();
    }
  }

  /** Ignores failures, which end as a timeout of the transfer. */
  private record MessageListener(Consumer<ByteString> receiver) implements StreamListener {
    @Override
    public void onMessage(ByteString message) {
      receiver.accept(message);
    }

    @Override
    public void onConnected() {}

    @Override
    public void onDialFailed(String reason) {}

    @Override
    public void onWritable() {}

    @Override
    public void onClose(String reason) {}
  }
}
