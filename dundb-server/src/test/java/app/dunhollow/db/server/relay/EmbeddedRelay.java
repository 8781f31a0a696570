package app.dunhollow.db.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.relay.RegistrationProofs;
import app.dunhollow.db.transport.socket.BufferBudget;
import app.dunhollow.db.transport.socket.PacketSocket;
import app.dunhollow.db.transport.socket.SocketServer;
import app.dunhollow.db.transport.wire.Forward;
import app.dunhollow.db.transport.wire.Register;
import app.dunhollow.db.transport.wire.Response;
import app.dunhollow.db.transport.wire.SessionPacket;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The relay's production pipeline on in-memory channels, in virtual time. */
final class EmbeddedRelay implements AutoCloseable {
  static final Address ADDRESS = Address.parse("relay+tcp://localhost:7400");
  static final long BUFFER_LIMIT_BYTES = 8 << 20;
  static final long UNAUTHENTICATED_LIMIT_BYTES = 1 << 20;

  final RelayState state = RelayState.create(BUFFER_LIMIT_BYTES, new SimpleMeterRegistry());
  final BufferBudget unauthenticatedBudget = new BufferBudget(UNAUTHENTICATED_LIMIT_BYTES);
  private final List<EmbeddedChannel> channels = new ArrayList<>();

  Client connectClient() {
    return new Client();
  }

  Client registerMachine(Identity identity) throws IOException {
    Client client = connectClient();
    client.sendProof(RegistrationProofs.createProof(identity, ADDRESS, client.requestTicket()));
    client.nextTicket = Requests.parseResponse(client.readPacket()).getRegistered();
    return client;
  }

  Client dialMachine(MachineId target) {
    Client client = connectClient();
    client.sendPacket(
        Requests.createRequest()
            .setForward(
                Forward.newBuilder().setTarget(target.bytes()).setRelayAddress(ADDRESS.uri()))
            .build()
            .toByteString());
    return client;
  }

  void advanceTime(long millis) {
    for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 50) {
      channels.forEach(channel -> channel.advanceTimeBy(50, TimeUnit.MILLISECONDS));
      runTasks();
    }
  }

  /** Closes every socket, and checks that the relay retains nothing of them. */
  @Override
  public void close() {
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    runTasks();
    assertThat(state.routes().getRegistrationCount()).isZero();
    assertThat(state.routes().getParkedCount()).isZero();
    assertThat(state.budget().getTotalBytes()).isZero();
    assertThat(unauthenticatedBudget.getTotalBytes()).isZero();
  }

  private void runTasks() {
    do {
      channels.forEach(EmbeddedChannel::runPendingTasks);
    } while (channels.stream().anyMatch(EmbeddedChannel::hasPendingTasks));
    channels.forEach(EmbeddedChannel::checkException);
  }

  /** The remote end of one socket. */
  final class Client {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    ByteString nextTicket;

    private Client() {
      channel.freezeTime();
      channels.add(channel);
      PacketSocket socket = SocketServer.createAcceptedSocket(channel, unauthenticatedBudget);
      socket.setListener(new RelayRequestHandler(socket, state));
    }

    boolean isOpen() {
      return channel.isOpen();
    }

    /** Leaves the relay's writes in its own buffer from now on. */
    void stopReading() {
      channel
          .pipeline()
          .addFirst(
              new ChannelDuplexHandler() {
                @Override
                public void flush(ChannelHandlerContext context) {}
              });
    }

    void sendBytes(byte[] bytes) {
      if (isOpen()) {
        channel.writeInbound(Unpooled.copiedBuffer(bytes));
        runTasks();
      }
    }

    void sendPacket(ByteString packet) {
      sendBytes(
          ByteBuffer.allocate(Integer.BYTES + packet.size())
              .putInt(packet.size())
              .put(packet.toByteArray())
              .array());
    }

    void sendSessionPacket(SessionPacket.Builder packet) {
      sendPacket(packet.build().toByteString());
    }

    void sendProof(Register proof) {
      sendPacket(Requests.createRequest().setRegister(proof).build().toByteString());
    }

    ByteString requestTicket() throws IOException {
      sendProof(Register.getDefaultInstance());
      return readResponse().getRetryTicket();
    }

    int countUnreadPackets() {
      return channel.outboundMessages().size();
    }

    ByteString readPacket() {
      ByteBuf buffer = channel.readOutbound();
      ByteString packet = ByteString.copyFrom(buffer.skipBytes(Integer.BYTES).nioBuffer());
      buffer.release();
      return packet;
    }

    Response readResponse() throws IOException {
      return Response.parseFrom(readPacket());
    }
  }
}
