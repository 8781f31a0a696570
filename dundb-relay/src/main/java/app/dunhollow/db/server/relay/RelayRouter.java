package app.dunhollow.db.server.relay;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.RelayDirectory;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.transport.packet.Failures;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.relay.RegistrationProofs;
import app.dunhollow.db.transport.relay.RelayPackets;
import app.dunhollow.db.transport.wire.LookupResult;
import app.dunhollow.db.transport.wire.Register;
import app.dunhollow.db.transport.wire.Request;
import app.dunhollow.db.transport.wire.Response;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.List;
import java.util.Random;

/** Registers machines and forwards packets. It does no I/O of its own. Thread-safe. */
final class RelayRouter implements PacketListener {
  /** One machine in a {@link LookupResult}, with the header of that message. */
  private static final int BYTES_PER_RESULT = 48;

  private final RoutingTable routes;
  private final Tickets tickets;
  private final RelayMetrics metrics;

  RelayRouter(Clock clock, Random random, MeterRegistry registry) {
    routes = new RoutingTable(clock, random);
    tickets = new Tickets(random);
    metrics = new RelayMetrics(registry, routes);
  }

  @Override
  public void onPacket(PacketChannel channel, byte[] packet) {
    if (RelayPackets.isForwarded(packet)) {
      forwardPacket(channel, packet);
    } else if (RelayPackets.isKeepalive(packet)) {
      sendRegistrationState(channel, Response.newBuilder());
    } else if (Requests.isRequest(packet)) {
      try {
        Request request = Requests.parseRequest(packet);
        // A request without a kind only checks the version.
        if (request.hasRegister() || request.hasInitiation()) {
          registerChannel(channel, packet, request);
        } else if (request.hasLookup()) {
          answerLookup(channel, request.getLookup(), packet.length);
        } else if (request.getUnregister().equals(tickets.getNextTicket(channel))) {
          routes.removeChannel(channel);
          channel.close();
        }
      } catch (IOException e) {
        refuseAndClose(
            channel, packet, RelayMetrics.Refusal.INVALID_REQUEST, Failures.describeFailure(e));
      }
    }
  }

  @Override
  public void onClose(PacketChannel channel, String reason) {
    routes.removeChannel(channel);
  }

  private void forwardPacket(PacketChannel source, byte[] packet) {
    List<RoutingTable.Hop> hops = routes.routePacket(source, packet);
    if (!hops.isEmpty()) {
      metrics.countForwardedBytes(packet.length);
      for (RoutingTable.Hop hop : hops) {
        if (hop.destination().isReliable() || packet.length <= RelayPackets.MAX_DATAGRAM_BYTES) {
          byte[] forwarded = packet.clone();
          RelayPackets.writeHeader(forwarded, hop.returnRoute(), source.isReliable());
          hop.destination().markAuthenticated();
          hop.destination().sendPacket(forwarded);
        }
      }
    } else if (!routes.refreshRegistration(source)) {
      metrics.countRefusal(RelayMetrics.Refusal.TARGET_NOT_REGISTERED);
      Requests.refuseRequest(source, packet, "The machine is not registered");
    }
  }

  private void registerChannel(PacketChannel channel, byte[] packet, Request request)
      throws ProtocolException {
    Register proof = request.getRegister();
    if (!request.hasRegister()) {
      throw new ProtocolException("This address belongs to a relay, not to a device or host");
    }
    if (packet.length > PacketChannel.MAX_DATAGRAM_BYTES
        || proof.getMachineId().size() != MachineId.LENGTH) {
      throw new ProtocolException("Malformed registration of " + packet.length + " bytes");
    }
    ByteString route =
        RelayPackets.createRoute(
            new MachineId(proof.getMachineId()), proof.getRelayAddress(), proof.getInstance());
    // A NAT may have passed a registered address on to another machine.
    if (!routes.hasRegistration(channel, route)) {
      if (proof.getSignature().isEmpty() || !tickets.redeemTicket(channel, proof.getTicket())) {
        sendRetryTicket(channel);
        return;
      }
      if (!RegistrationProofs.verifyProof(proof)) {
        refuseAndClose(
            channel,
            packet,
            RelayMetrics.Refusal.INVALID_PROOF,
            "The registration proof is invalid");
        return;
      }
      routes.addRegistration(channel, route);
      tickets.storeNextTicket(channel);
      channel.markAuthenticated();
    } else if (!proof.getTicket().equals(tickets.getNextTicket(channel))) {
      // Without the ticket, the packet may be a replay or have a forged source address.
      sendRegistrationState(channel, Response.newBuilder());
      return;
    }
    routes.replaceListings(channel, proof);
    sendRegistrationState(
        channel, Response.newBuilder().setListingRevision(proof.getListingRevision()));
  }

  private void answerLookup(PacketChannel channel, long token, int requestBytes) {
    int maxCount =
        Math.min(
            RelayDirectory.MAX_RESULT_COUNT,
            RoutingTable.AMPLIFICATION_FACTOR * requestBytes / BYTES_PER_RESULT);
    LookupResult.Builder result =
        LookupResult.newBuilder().addAllMachines(routes.findMachines(token, maxCount));
    channel.sendPacket(Response.newBuilder().setLookupResult(result).build().toByteArray());
  }

  private void sendRegistrationState(PacketChannel channel, Response.Builder response) {
    if (routes.refreshRegistration(channel)) {
      channel.sendPacket(
          response.setRegistered(tickets.getNextTicket(channel)).build().toByteArray());
    } else {
      sendRetryTicket(channel);
    }
  }

  private void sendRetryTicket(PacketChannel channel) {
    channel.sendPacket(
        Response.newBuilder()
            .setRetryTicket(tickets.getChannelTicket(channel))
            .build()
            .toByteArray());
  }

  private void refuseAndClose(
      PacketChannel channel, byte[] packet, RelayMetrics.Refusal refusal, String reason) {
    metrics.countRefusal(refusal);
    Requests.refuseRequest(channel, packet, reason);
    channel.close();
  }
}
