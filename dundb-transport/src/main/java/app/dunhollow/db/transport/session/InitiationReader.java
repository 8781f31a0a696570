package app.dunhollow.db.transport.session;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.transport.noise.Handshaker;
import app.dunhollow.db.transport.packet.Failures;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.wire.FirstFlight;
import app.dunhollow.db.transport.wire.Initiation;
import app.dunhollow.db.transport.wire.Request;
import app.dunhollow.db.transport.wire.Response;
import app.dunhollow.db.transport.wire.Segment;
import app.dunhollow.db.transport.wire.StreamFrame;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reassembles the first flights that dialers send, and computes their handshakes. Thread-safe. */
final class InitiationReader {
  static final String NOT_A_RELAY = "This address belongs to a device or host, not to a relay";

  /** At most 28 MB of parts. */
  private static final int MAX_INCOMPLETE_COUNT = 2_048;

  private static final int MAX_CHANNEL_COUNT = 8;
  private static final int MAX_SESSION_COUNT = 250_000;

  /**
   * Well below the time after which a dialer takes the silence for a firewall, and opens
   * connections.
   */
  private static final long MAX_SILENT_QUEUE_MILLIS = 10;

  private static final int FULL_QUEUE_RETRY_MILLIS = 1_000;

  /**
   * A refused connection stays open for an earlier retry, because a new one costs about eight more
   * packets. One that does not authenticate is closed after 15 s.
   */
  private static final int MAX_REUSE_DELAY_MILLIS = 10_000;

  private static final byte[] QUEUED_NOTICE = {Response.QUEUED_FIELD_NUMBER << 3, 1};

  /** An authenticated first flight. The network can replay it. */
  record Accepted(
      long dialId,
      MachineId peer,
      PacketCodec codec,
      Segment earlyData,
      Initiation lastPart,
      boolean forAlias) {}

  /** Any dialed address learns the dial id, so the parts of different channels stay apart. */
  private record FlightKey(long dialId, PacketChannel channel) {}

  private static final class Flight {
    final Map<PacketChannel, Integer> bytesByChannel = new LinkedHashMap<>(2);
    final Map<Integer, ByteString> parts = new TreeMap<>();
    int revision;
  }

  private final SessionContext context;
  private final HandshakeQueue queue;
  private final Consumer<Accepted> createSession;

  /** Guarded by this. Most flights have one part, and never take that lock. */
  private final Map<FlightKey, Flight> incompleteFlights = new LinkedHashMap<>();

  /** A flight changes only within the map's {@code compute} methods. */
  private final Map<Long, Flight> queuedFlights = new ConcurrentHashMap<>();

  InitiationReader(SessionContext context, HandshakeQueue queue, Consumer<Accepted> createSession) {
    this.context = context;
    this.queue = queue;
    this.createSession = createSession;
  }

  /** Handles {@code packet}, which is a {@link Request}. */
  void receiveRequest(PacketChannel channel, byte[] packet) {
    try {
      Request request = Requests.parseRequest(packet);
      if (!request.hasInitiation()) {
        throw new ProtocolException(NOT_A_RELAY);
      }
      receivePart(channel, packet, request.getInitiation());
    } catch (IOException e) {
      refuseRequest(channel, packet, Failures.describeFailure(e));
    }
  }

  /** Forgets the flight of a dial that its initiator has abandoned. */
  void cancelDial(long dialId, PacketChannel channel) {
    synchronized (this) {
      incompleteFlights.remove(new FlightKey(dialId, channel));
    }
    queuedFlights.computeIfPresent(
        dialId,
        (id, flight) -> {
          flight.bytesByChannel.remove(channel);
          return flight.bytesByChannel.isEmpty() ? null : flight;
        });
  }

  private void receivePart(PacketChannel channel, byte[] packet, Initiation part)
      throws ProtocolException {
    int partCount = part.getPartCount();
    if (partCount > InitiationWriter.MAX_PART_COUNT
        || part.getPartIndex() < 0
        || part.getPartIndex() >= partCount
        || packet.length > PacketChannel.MAX_DATAGRAM_BYTES) {
      throw new ProtocolException(
          "Invalid part "
              + part.getPartIndex()
              + " of "
              + partCount
              + " with "
              + packet.length
              + " bytes");
    }
    if (tryAddToStartedFlight(part.getDialId(), channel, packet.length)) {
      return;
    }
    Flight flight =
        partCount == 1
            ? addPart(new Flight(), channel, packet, part)
            : addIncompletePart(channel, packet, part);
    if (flight != null && flight.parts.size() == partCount) {
      queueFlight(flight, channel, packet, part);
    }
  }

  /** Returns false unless the handshake of {@code dialId} is queued or computed. */
  private boolean tryAddToStartedFlight(long dialId, PacketChannel channel, int byteCount) {
    if (queuedFlights.computeIfPresent(
            dialId, (id, flight) -> countBytes(flight, channel, byteCount))
        != null) {
      return true;
    }
    Session session = findStartedSession(dialId);
    if (session != null) {
      session.receiveInitiation(channel, byteCount);
    }
    return session != null;
  }

  private @Nullable Session findStartedSession(long dialId) {
    Session session = context.acceptedSessions().findSession(dialId);
    return session != null && session.acceptsInitiation() ? session : null;
  }

  /** Returns the flight if {@code part} completes it. */
  private synchronized @Nullable Flight addIncompletePart(
      PacketChannel channel, byte[] packet, Initiation part) {
    FlightKey key = new FlightKey(part.getDialId(), channel);
    Flight flight = incompleteFlights.computeIfAbsent(key, unused -> new Flight());
    if (addPart(flight, channel, packet, part).parts.size() == part.getPartCount()) {
      return incompleteFlights.remove(key);
    }
    if (incompleteFlights.size() > MAX_INCOMPLETE_COUNT) {
      incompleteFlights.remove(incompleteFlights.keySet().iterator().next());
    }
    return null;
  }

  private static Flight addPart(
      Flight flight, PacketChannel channel, byte[] packet, Initiation part) {
    if (part.getRevision() > flight.revision) {
      flight.revision = part.getRevision();
      flight.parts.clear();
    }
    if (part.getRevision() == flight.revision) {
      flight.parts.put(part.getPartIndex(), part.getPart());
    }
    return countBytes(flight, channel, packet.length);
  }

  /** Every handshake passes this method before its key agreement, whatever its protocol. */
  private void queueFlight(
      Flight flight, PacketChannel channel, byte[] packet, Initiation lastPart) {

    if (context.acceptedSessions().getSessionCount() >= MAX_SESSION_COUNT) {
      Requests.refuseRequest(channel, packet, "The machine has too many sessions");
      return;
    }
    long dialId = lastPart.getDialId();
    ByteString bytes = ByteString.copyFrom(flight.parts.values());
    // Another thread may have queued the same flight, and even started its session.
    if (!flight.equals(
        queuedFlights.computeIfAbsent(
            dialId, id -> findStartedSession(id) == null ? flight : null))) {
      tryAddToStartedFlight(dialId, channel, packet.length);
      return;
    }
    long delayMillis = queue.getDelayMillis();
    boolean decided =
        context
            .getAdmission()
            .submitHandshake(
                lastPart.getPurpose(),
                lastPart.getGroupBucket() & GroupBuckets.MAX_BUCKET,
                () ->
                    queue.addHandshake(
                        bytes.size(),
                        () -> acceptFlight(lastPart, bytes, channel, packet),
                        () -> refuseOverload(lastPart, FULL_QUEUE_RETRY_MILLIS, false)),
                (retryAfterMillis, fleetWide) ->
                    refuseOverload(lastPart, retryAfterMillis, fleetWide));
    if ((!decided || delayMillis > MAX_SILENT_QUEUE_MILLIS) && !channel.isSourceValidated()) {
      channel.sendPacket(QUEUED_NOTICE);
    }
  }

  private void acceptFlight(
      Initiation lastPart, ByteString bytes, PacketChannel channel, byte[] packet) {
    long dialId = lastPart.getDialId();
    try {
      if (queuedFlights.containsKey(dialId)) {
        createSession.accept(computeHandshake(lastPart, FirstFlight.parseFrom(bytes)));
      }
    } catch (IOException e) {
      refuseRequest(channel, packet, Failures.describeFailure(e));
    } finally {
      Flight flight = queuedFlights.remove(dialId);
      Session session = context.acceptedSessions().findSession(dialId);
      if (flight != null && session != null) {
        flight.bytesByChannel.forEach(session::receiveInitiation);
      }
    }
  }

  private Accepted computeHandshake(Initiation lastPart, FirstFlight flight) throws IOException {
    long dialId = lastPart.getDialId();
    Handshaker.Acceptance acceptance =
        flight.getTicket().isEmpty()
            ? context.handshaker().acceptHandshake(flight.getHandshake())
            : context.handshaker().acceptResumption(flight.getTicket(), flight.getHandshake());
    ByteString plaintext =
        acceptance.getEarlyKey().decrypt(flight.getEarlyData(), ByteString.EMPTY);
    if (plaintext == null || dialId != PacketCodec.deriveId(flight.getHandshake())) {
      throw new ProtocolException("The early data or the dial id failed authentication");
    }
    Segment earlyData = Segment.parseFrom(plaintext);
    ByteString response =
        acceptance.createResponse(
            earlyData.getFramesList().stream().mapToLong(StreamFrame::getStreamId).max().orElse(0));
    return new Accepted(
        dialId,
        acceptance.getPeer(),
        new PacketCodec(acceptance.createCipher(), response, false),
        earlyData,
        lastPart,
        acceptance.isForAlias());
  }

  /** The queue is shared with other readers, and calls this with its lock held. */
  private void refuseOverload(Initiation lastPart, int retryAfterMillis, boolean fleetWide) {
    boolean reusesConnection =
        lastPart.getRoundTripHint() > 0 && retryAfterMillis <= MAX_REUSE_DELAY_MILLIS;
    context
        .getEnvironment()
        .scheduler()
        .execute(
            () -> {
              Flight flight = queuedFlights.remove(lastPart.getDialId());
              if (flight != null) {
                flight.bytesByChannel.forEach(
                    (channel, byteCount) -> {
                      Requests.refuseOverload(channel, byteCount, retryAfterMillis, fleetWide);
                      if (!(reusesConnection && channel.isReliable())) {
                        channel.close();
                      }
                    });
              }
            });
  }

  private static Flight countBytes(Flight flight, PacketChannel channel, int byteCount) {
    if (flight.bytesByChannel.size() < MAX_CHANNEL_COUNT) {
      flight.bytesByChannel.merge(channel, byteCount, Integer::sum);
    }
    return flight;
  }

  private static void refuseRequest(PacketChannel channel, byte[] packet, String reason) {
    Requests.refuseRequest(channel, packet, reason);
    channel.close();
  }
}
