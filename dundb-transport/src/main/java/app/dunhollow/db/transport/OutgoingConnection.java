package app.dunhollow.db.transport;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.ConnectionListener;
import app.dunhollow.db.transport.noise.Handshaker;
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
import org.jspecify.annotations.Nullable;

/** The dialing end of a connection, direct or through a relay. */
final class OutgoingConnection extends SecureConnection {
  private final EventLoop loop;
  private final MachineId peer;
  private final Address address;
  private final ConnectionListener listener;
  private Handshaker.@Nullable Initiation initiation;

  OutgoingConnection(
      EventLoop loop,
      OpenConnections openConnections,
      MachineId peer,
      Address address,
      ConnectionListener listener) {
    super(loop, openConnections);
    this.loop = loop;
    this.peer = peer;
    this.address = address;
    this.listener = listener;
    setListener(listener);
  }

  /** Opens the socket, and sends the first flight once it connects. Runs on the event loop. */
  void connect(SocketDialer dialer, Handshaker handshaker, ByteString firstFrame) {
    try {
      attachChannel(
          dialer.openSocket(
              address, loop, socket -> sendFirstFlight(socket, handshaker, firstFrame)));
    } catch (IOException e) {
      onClose(Failures.describeFailure(e));
    }
  }

  @Override
  public MachineId getPeer() {
    return peer;
  }

  @Override
  void onHandshakePacket(ByteString packet) throws IOException {
    if (initiation == null) {
      throw new ProtocolException("The server sent a packet before the handshake");
    }
    setCipher(initiation.completeHandshake(packet));
    initiation = null;
    listener.onOpen();
  }

  @Override
  public void onClose(String reason) {
    super.onClose(reason + ": address=" + address);
  }

  private void sendFirstFlight(PacketSocket socket, Handshaker handshaker, ByteString firstFrame) {
    try {
      initiation = handshaker.initiateHandshake(peer, firstFrame);
    } catch (IOException e) {
      socket.abort(Failures.describeFailure(e));
      return;
    }
    Request request = initiation.getRequest();
    if (address.isRelayed()) {
      Forward.Builder forward =
          Forward.newBuilder()
              .setTarget(peer.bytes())
              .setRelayAddress(address.uri())
              .setPacket(request.toByteString());
      request = Requests.createRequest().setForward(forward).build();
    }
    socket.sendMessage(request);
  }
}
