package app.dunhollow.db.server.relay;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.transport.packet.EventLoops;
import app.dunhollow.db.transport.relay.RelaySession;
import app.dunhollow.db.transport.socket.PacketSocket;
import app.dunhollow.db.transport.wire.Response;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** The relay's end of a registration. It moves calls of the routing table to its event loop. */
final class RegisteredSocket implements RoutingTable.Registration {
  private final PacketSocket socket;
  private final RelayState state;
  private final ByteString nextTicket;
  private @Nullable RelaySession session;

  RegisteredSocket(PacketSocket socket, RelayState state) {
    this.socket = socket;
    this.state = state;
    nextTicket = state.tickets().generateTicket();
  }

  /** Starts to receive the dials for {@code key}, or returns false if the routing table refuses. */
  boolean start(RoutingTable.Key key, ByteString presentedTicket) {
    if (!state.routes().addRegistration(key, this, presentedTicket)) {
      return false;
    }
    state.tickets().storeTicket(nextTicket);
    socket.markEstablished();
    socket.sendMessage(Response.newBuilder().setRegistered(nextTicket).build());
    session =
        RelaySession.startAtRelay(socket, reason -> state.routes().removeRegistration(key, this));
    return true;
  }

  @Override
  public ByteString getNextTicket() {
    return nextTicket;
  }

  @Override
  public void attachCircuit(Circuit circuit) {
    EventLoops.submitTask(socket.getEventLoop(), () -> circuit.openStream(requireNonNull(session)));
  }

  @Override
  public void abort(String reason) {
    EventLoops.submitTask(socket.getEventLoop(), () -> socket.abort(reason));
  }
}
