package app.dunhollow.db.transport;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Connection;
import app.dunhollow.db.core.net.ConnectionListener;
import app.dunhollow.db.transport.noise.Handshaker;
import app.dunhollow.db.transport.packet.EventLoops;
import app.dunhollow.db.transport.packet.Failures;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.socket.PacketSocket;
import app.dunhollow.db.transport.socket.SocketDialer;
import app.dunhollow.db.transport.wire.Forward;
import app.dunhollow.db.transport.wire.Request;
import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The dialing end of a connection, direct or through a relay. */
final class OutgoingConnection extends SecureConnection {
  private final EventLoop loop;
  private final PendingHandshakes pendingHandshakes;
  private final PendingHandshakes.Target target;
  private final ConnectionListener listener;
  private Handshaker.@Nullable Initiation initiation;

  OutgoingConnection(
      EventLoop loop,
      OpenConnections openConnections,
      PendingHandshakes pendingHandshakes,
      MachineId peer,
      Address address,
      ConnectionListener listener) {
    super(loop, openConnections);
    this.loop = loop;
    this.pendingHandshakes = pendingHandshakes;
    target = new PendingHandshakes.Target(peer, address);
    this.listener = listener;
    setListener(listener);
  }

  /** Opens the socket, and sends the first flight once it connects. Runs on the event loop. */
  void connect(SocketDialer dialer, Handshaker handshaker, Supplier<ByteString> firstFrame) {
    long dialMillis = EventLoops.getNowMillis(loop);
    try {
      attachChannel(
          dialer.openSocket(
              target.address(),
              loop,
              socket ->
                  scheduleFirstFlight(
                      dialMillis, () -> sendFirstFlight(socket, handshaker, firstFrame))));
    } catch (IOException e) {
      onClose(Failures.describeFailure(e));
    }
  }

  @Override
  public MachineId getPeer() {
    return target.peer();
  }

  @Override
  void onHandshakePacket(ByteString packet) throws IOException {
    if (initiation == null) {
      throw new ProtocolException("The server sent a packet before the handshake");
    }
    setCipher(initiation.completeHandshake(packet));
    initiation = null;
    pendingHandshakes.endHandshake(target, this);
    listener.onOpen();
  }

  @Override
  public void onClose(String reason) {
    pendingHandshakes.endHandshake(target, this);
    super.onClose(reason + ": address=" + target.address());
  }

  private void scheduleFirstFlight(long dialMillis, Runnable send) {
    long delayMillis =
        pendingHandshakes.beginHandshake(target, this, dialMillis, EventLoops.getNowMillis(loop));
    if (delayMillis == 0) {
      send.run();
    } else {
      EventLoops.scheduleTask(loop, delayMillis, send);
    }
  }

  private void sendFirstFlight(
      PacketSocket socket, Handshaker handshaker, Supplier<ByteString> firstFrame) {
    if (isClosed()) {
      return;
    }
    try {
      ByteString frame = firstFrame.get();
      Connection.checkFrameSize(frame);
      initiation = handshaker.initiateHandshake(target.peer(), frame);
    } catch (IOException | IllegalArgumentException e) {
      socket.abort(Failures.describeFailure(e));
      return;
    }
    Request request = initiation.getRequest();
    if (target.address().isRelayed()) {
      Forward.Builder forward =
          Forward.newBuilder()
              .setTarget(target.peer().bytes())
              .setRelayAddress(target.address().uri())
              .setPacket(request.toByteString());
      request = Requests.createRequest().setForward(forward).build();
    }
    socket.sendMessage(request);
  }
}
