package app.dunhollow.db.server.relay;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.server.relay.RelayMetrics.Refusal;
import app.dunhollow.db.transport.packet.Failures;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.relay.RegistrationProofs;
import app.dunhollow.db.transport.socket.PacketSocket;
import app.dunhollow.db.transport.wire.Forward;
import app.dunhollow.db.transport.wire.Register;
import app.dunhollow.db.transport.wire.Request;
import app.dunhollow.db.transport.wire.Response;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.ProtocolException;
import org.jspecify.annotations.Nullable;

/** Reads requests on a new socket until it becomes a registration or a {@link Circuit}. */
final class RelayRequestHandler implements PacketChannel.Listener {
  private static final int MAX_REQUEST_COUNT = 4;
  private static final int MAX_PROOF_BYTES = 2_048;

  private final PacketSocket socket;
  private final RelayState state;

  /** Valid on this socket only, so that unauthenticated peers cannot displace stored tickets. */
  private @Nullable ByteString retryTicket;

  private int requestCount;

  RelayRequestHandler(PacketSocket socket, RelayState state) {
    this.socket = socket;
    this.state = state;
  }

  @Override
  public void onPacket(ByteString packet) {
    try {
      Request request = Requests.parseRequest(packet);
      if (++requestCount > MAX_REQUEST_COUNT) {
        throw new ProtocolException("More than " + MAX_REQUEST_COUNT + " requests on one socket");
      }
      switch (request.getKindCase()) {
        case FORWARD -> forwardSocket(request.getForward());
        case REGISTER -> registerSocket(request.getRegister());
        default ->
            throw new ProtocolException("This address belongs to a relay, not to a device or host");
      }
    } catch (IOException e) {
      refuseRequest(Refusal.INVALID_REQUEST, Failures.describeFailure(e));
    }
  }

  @Override
  public void onClose(String reason) {}

  private void forwardSocket(Forward forward) throws ProtocolException {
    if (forward.getTarget().size() != MachineId.LENGTH) {
      throw new ProtocolException(
          "Target has " + forward.getTarget().size() + " bytes, expected " + MachineId.LENGTH);
    }
    new Circuit(
            socket,
            new RoutingTable.Key(new MachineId(forward.getTarget()), forward.getRelayAddress()),
            state)
        .start(forward.getPacket());
  }

  private void registerSocket(Register proof) {
    if (!proof.getTicket().equals(retryTicket)
        && !state.tickets().redeemTicket(proof.getTicket())) {
      retryTicket = state.tickets().generateTicket();
      socket.sendMessage(Response.newBuilder().setRetryTicket(retryTicket).build());
    } else if (proof.getSerializedSize() > MAX_PROOF_BYTES
        || !RegistrationProofs.verifyProof(proof)) {
      refuseRequest(Refusal.INVALID_PROOF, "The registration proof is invalid");
    } else if (!new RegisteredSocket(socket, state)
        .start(
            new RoutingTable.Key(new MachineId(proof.getMachineId()), proof.getRelayAddress()),
            proof.getTicket())) {
      refuseRequest(Refusal.TOO_MANY_REGISTRATIONS, "The key has too many registrations");
    }
  }

  private void refuseRequest(Refusal refusal, String reason) {
    state.metrics().countRefusal(refusal);
    Requests.refuseRequest(socket, reason);
  }
}
