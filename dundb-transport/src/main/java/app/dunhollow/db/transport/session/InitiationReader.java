package app.dunhollow.db.transport.session;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.transport.noise.Handshaker;
import app.dunhollow.db.transport.packet.Failures;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.wire.FirstFlight;
import app.dunhollow.db.transport.wire.Initiation;
import app.dunhollow.db.transport.wire.Request;
import app.dunhollow.db.transport.wire.Segment;
import app.dunhollow.db.transport.wire.StreamFrame;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reassembles the first flights that dialers send, and computes their handshakes. Thread-safe. */
final class InitiationReader {
  static final String NOT_A_RELAY = "This address belongs to a device or host, not to a relay";

  /** At most 28 MB of parts. */
  private static final int MAX_INCOMPLETE_COUNT = 2_048;

  private static final int MAX_CHANNEL_COUNT = 8;

  /** An authenticated first flight. The network can replay it. */
  record Accepted(
      long dialId,
      MachineId peer,
      PacketCodec codec,
      Segment earlyData,
      boolean parallel,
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
  private final Map<FlightKey, Flight> incompleteFlights = new LinkedHashMap<>();
  private final Map<Long, Flight> queuedFlights = new HashMap<>();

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
      Session session = addPart(channel, packet, request.getInitiation());
      if (session != null) {
        session.receiveInitiation(channel, packet.length);
      }
    } catch (IOException e) {
      refuseRequest(channel, packet, Failures.describeFailure(e));
    }
  }

  /** Forgets the flight of a dial that its initiator has abandoned. */
  synchronized void cancelDial(long dialId, PacketChannel channel) {
    incompleteFlights.remove(new FlightKey(dialId, channel));
    queuedFlights.computeIfPresent(
        dialId,
        (id, flight) -> {
          flight.bytesByChannel.remove(channel);
          return flight.bytesByChannel.isEmpty() ? null : flight;
        });
  }

  /** Returns the session that the flight of {@code part} has already started, if any. */
  private synchronized @Nullable Session addPart(
      PacketChannel channel, byte[] packet, Initiation part) throws ProtocolException {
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
    long dialId = part.getDialId();
    Flight flight = queuedFlights.get(dialId);
    if (flight != null) {
      countBytes(flight, channel, packet.length);
      return null;
    }
    Session session = context.acceptedSessions().findSession(dialId);
    if (session != null && session.acceptsInitiation()) {
      return session;
    }
    FlightKey key = new FlightKey(dialId, channel);
    flight = incompleteFlights.computeIfAbsent(key, unused -> new Flight());
    countBytes(flight, channel, packet.length);
    if (part.getRevision() > flight.revision) {
      flight.revision = part.getRevision();
      flight.parts.clear();
    }
    if (part.getRevision() == flight.revision) {
      flight.parts.put(part.getPartIndex(), part.getPart());
    }
    if (flight.parts.size() == partCount) {
      queuedFlights.put(dialId, incompleteFlights.remove(key));
      ByteString bytes = ByteString.copyFrom(flight.parts.values());
      queue.addHandshake(
          bytes.size(),
          () -> acceptFlight(part, bytes, channel, packet),
          () -> refuseOverload(dialId, channel, packet));
    } else if (incompleteFlights.size() > MAX_INCOMPLETE_COUNT) {
      incompleteFlights.remove(incompleteFlights.keySet().iterator().next());
    }
    return null;
  }

  private void acceptFlight(
      Initiation lastPart, ByteString bytes, PacketChannel channel, byte[] packet) {
    long dialId = lastPart.getDialId();
    try {
      if (isQueued(dialId)) {
        createSession.accept(computeHandshake(lastPart, FirstFlight.parseFrom(bytes)));
      }
    } catch (IOException e) {
      refuseRequest(channel, packet, Failures.describeFailure(e));
    } finally {
      Flight flight = removeQueued(dialId);
      Session session = context.acceptedSessions().findSession(dialId);
      if (flight != null && session != null) {
        flight.bytesByChannel.forEach(session::receiveInitiation);
      }
    }
  }

  private Accepted computeHandshake(Initiation lastPart, FirstFlight flight) throws IOException {
    long dialId = lastPart.getDialId();
    Handshaker.Acceptance acceptance = context.handshaker().acceptHandshake(flight.getHandshake());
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
        lastPart.getParallel(),
        acceptance.isForAlias());
  }

  /** The queue is shared with other readers, and calls this with its lock held. */
  private void refuseOverload(long dialId, PacketChannel channel, byte[] packet) {
    context
        .getEnvironment()
        .scheduler()
        .execute(
            () -> {
              removeQueued(dialId);
              refuseRequest(channel, packet, "The handshake queue is full; retry later");
            });
  }

  private synchronized boolean isQueued(long dialId) {
    return queuedFlights.containsKey(dialId);
  }

  private synchronized @Nullable Flight removeQueued(long dialId) {
    return queuedFlights.remove(dialId);
  }

  private static void countBytes(Flight flight, PacketChannel channel, int byteCount) {
    if (flight.bytesByChannel.size() < MAX_CHANNEL_COUNT) {
      flight.bytesByChannel.merge(channel, byteCount, Integer::sum);
    }
  }

  private static void refuseRequest(PacketChannel channel, byte[] packet, String reason) {
    Requests.refuseRequest(channel, packet, reason);
    channel.close();
  }
}
