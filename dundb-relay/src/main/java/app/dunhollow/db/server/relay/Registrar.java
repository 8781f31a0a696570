package app.dunhollow.db.server.relay;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.RelayDirectory;
import app.dunhollow.db.transport.packet.Failures;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.relay.RegistrationProofs;
import app.dunhollow.db.transport.relay.RelayPackets;
import app.dunhollow.db.transport.wire.LookupResult;
import app.dunhollow.db.transport.wire.Register;
import app.dunhollow.db.transport.wire.Request;
import app.dunhollow.db.transport.wire.Response;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Answers a relay's requests: registrations, keepalives and lookups. Thread-safe. */
final class Registrar {
  /** One machine in a {@link LookupResult}, with the header of that message. */
  private static final int BYTES_PER_RESULT = 48;

  private final RoutingTable routes;
  private final Tickets tickets;
  private final RelayMetrics metrics;
  private final @Nullable RelayAuthorizer authorizer;

  Registrar(
      RoutingTable routes,
      Random random,
      RelayMetrics metrics,
      @Nullable RelayAuthorizer authorizer) {
    this.routes = routes;
    this.metrics = metrics;
    this.authorizer = authorizer;
    tickets = new Tickets(random);
  }

  /** Handles {@code packet}, which is a keepalive or a {@link Request}. */
  void handlePacket(PacketChannel channel, byte[] packet, long nowMillis) {
    Registration registration = routes.refreshRegistration(channel, nowMillis);
    if (RelayPackets.isKeepalive(packet)) {
      sendState(channel, registration, Response.newBuilder());
      return;
    }
    try {
      Request request = Requests.parseRequest(packet);
      // A request without a kind only checks the version.
      if (request.hasRegister()) {
        registerChannel(channel, packet, request.getRegister(), registration, nowMillis);
      } else if (request.hasInitiation()) {
        throw new ProtocolException("This address belongs to a relay, not to a device or host");
      } else if (request.hasLookup()) {
        answerLookup(channel, request.getLookup(), packet.length, nowMillis);
      } else if (registration != null && request.getUnregister().equals(registration.nextTicket)) {
        routes.removeChannel(channel);
        channel.close();
      }
    } catch (IOException e) {
      refuseAndClose(
          channel, packet, RelayMetrics.Refusal.INVALID_REQUEST, Failures.describeFailure(e));
    }
  }

  private void registerChannel(
      PacketChannel channel,
      byte[] packet,
      Register proof,
      @Nullable Registration present,
      long nowMillis)
      throws ProtocolException {
    if (packet.length > PacketChannel.MAX_DATAGRAM_BYTES
        || proof.getMachineId().size() != MachineId.LENGTH) {
      throw new ProtocolException("Malformed registration of " + packet.length + " bytes");
    }
    Route route =
        Route.parse(
            RelayPackets.createRoute(
                new MachineId(proof.getMachineId()), proof.getRelayAddress(), proof.getInstance()));
    Response.Builder response = Response.newBuilder();
    if (authorizer != null) {
      response.setOperatorId(authorizer.operator().bytes());
    }
    Registration registration = present;
    // A NAT may have passed a registered address on to another machine.
    if (registration == null || !registration.route.equals(route)) {
      if (proof.getSignature().isEmpty() || !tickets.redeemTicket(channel, proof.getTicket())) {
        sendState(channel, null, response);
        return;
      }
      registration = addRegistration(channel, packet, proof, route, nowMillis);
      if (registration == null) {
        return;
      }
    } else if (!proof.getTicket().equals(registration.nextTicket)) {
      // Without the ticket, the packet may be a replay or have a forged source address.
      sendState(channel, registration, response);
      return;
    } else if (registration.isUnauthorized()) {
      registration.setShare(findShare(proof, route));
    }
    routes.replaceListings(registration, proof);
    sendState(channel, registration, response.setListingRevision(proof.getListingRevision()));
  }

  /** Returns null after a refusal. */
  private @Nullable Registration addRegistration(
      PacketChannel channel, byte[] packet, Register proof, Route route, long nowMillis) {
    if (!RegistrationProofs.verifyProof(proof)) {
      refuseAndClose(
          channel, packet, RelayMetrics.Refusal.INVALID_PROOF, "The registration proof is invalid");
      return null;
    }
    Object share = findShare(proof, route);
    if (share.equals(Registration.UNAUTHORIZED_SHARE)
        && requireNonNull(authorizer).refusesOthers()) {
      refuseAndClose(
          channel,
          packet,
          RelayMetrics.Refusal.UNAUTHORIZED,
          "The relay serves only devices with a group on its fleet");
      return null;
    }
    tickets.storeNextTicket(channel);
    Registration registration =
        new Registration(channel, route, tickets.getNextTicket(channel), share, nowMillis);
    routes.addRegistration(registration);
    channel.markAuthenticated();
    return registration;
  }

  /** Any number of keys can present one authorization, so they have one share. */
  private Object findShare(Register proof, Route route) {
    if (authorizer == null) {
      return route.toKey();
    }
    ByteString group =
        proof.getAuthorization().isEmpty()
            ? null
            : authorizer.findGroup().apply(proof.getAuthorization());
    return group == null ? Registration.UNAUTHORIZED_SHARE : Route.parse(group);
  }

  private void answerLookup(PacketChannel channel, long token, int requestBytes, long nowMillis) {
    int maxCount =
        Math.min(
            RelayDirectory.MAX_RESULT_COUNT,
            Dialer.AMPLIFICATION_FACTOR * requestBytes / BYTES_PER_RESULT);
    LookupResult.Builder result =
        LookupResult.newBuilder().addAllMachines(routes.findMachines(token, maxCount, nowMillis));
    channel.sendPacket(Response.newBuilder().setLookupResult(result).build().toByteArray());
  }

  private void sendState(
      PacketChannel channel, @Nullable Registration registration, Response.Builder response) {
    if (registration == null) {
      response.setRetryTicket(tickets.getChannelTicket(channel));
    } else {
      response.setRegistered(registration.nextTicket);
    }
    channel.sendPacket(response.build().toByteArray());
  }

  private void refuseAndClose(
      PacketChannel channel, byte[] packet, RelayMetrics.Refusal refusal, String reason) {
    metrics.countRefusal(refusal);
    Requests.refuseRequest(channel, packet, reason);
    channel.close();
  }
}
