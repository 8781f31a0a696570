package app.dunhollow.db.transport;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Connection;
import app.dunhollow.db.core.net.ConnectionListener;
import app.dunhollow.db.transport.noise.Handshaker;
import app.dunhollow.db.transport.packet.EventLoops;
import app.dunhollow.db.transport.packet.Failures;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.Requests;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The accepting end of a connection, on a socket or on a stream from a relay. */
final class IncomingConnection extends SecureConnection {
  private final PacketChannel channel;
  private final Responder responder;
  private final Runnable onAuthenticated;
  private volatile @Nullable MachineId peer;
  private boolean requestReceived;

  /** What the incoming connections of one transport share. */
  record Responder(
      Handshaker handshaker,
      HandshakeQueue queue,
      OpenConnections openConnections,
      AtomicReference<@Nullable Function<Connection, ConnectionListener>> acceptor) {

    /** Awaits a handshake on {@code channel}. Runs on its event loop. */
    void acceptChannel(PacketChannel channel, Runnable onAuthenticated) {
      new IncomingConnection(channel, this, onAuthenticated).attachChannel(channel);
    }
  }

  private IncomingConnection(PacketChannel channel, Responder responder, Runnable onAuthenticated) {
    super(channel.getEventLoop(), responder.openConnections());
    this.channel = channel;
    this.responder = responder;
    this.onAuthenticated = onAuthenticated;
  }

  @Override
  public MachineId getPeer() {
    return requireNonNull(peer);
  }

  @Override
  void onHandshakePacket(ByteString packet) throws IOException {
    if (requestReceived) {
      throw new ProtocolException("The dialer sent a second packet before the handshake response");
    }
    requestReceived = true;
    if (responder.acceptor().get() == null) {
      Requests.refuseRequest(channel, "The machine does not accept connections yet");
    } else {
      Runnable refusal =
          () -> Requests.refuseRequest(channel, "The handshake queue is full; retry later");
      responder
          .queue()
          .addHandshake(
              packet.size(),
              () -> computeResponse(packet),
              () -> EventLoops.submitTask(channel.getEventLoop(), refusal));
    }
  }

  private void computeResponse(ByteString request) {
    if (isClosed()) {
      return;
    }
    Runnable outcome;
    try {
      Handshaker.Acceptance acceptance = responder.handshaker().acceptHandshake(request);
      outcome = () -> completeHandshake(acceptance);
    } catch (IOException e) {
      outcome = () -> Requests.refuseRequest(channel, Failures.describeFailure(e));
    }
    EventLoops.submitTask(channel.getEventLoop(), outcome);
  }

  private void completeHandshake(Handshaker.Acceptance acceptance) {
    if (isClosed()) {
      return;
    }
    peer = acceptance.peer();
    onAuthenticated.run();
    channel.sendMessage(acceptance.response());
    setCipher(acceptance.cipher());
    try {
      ConnectionListener listener = requireNonNull(responder.acceptor().get()).apply(this);
      setListener(listener);
      listener.onFrame(acceptance.firstFrame());
    } catch (RuntimeException e) {
      channel.abort(Failures.describeFailure(e));
      throw e;
    }
  }
}
