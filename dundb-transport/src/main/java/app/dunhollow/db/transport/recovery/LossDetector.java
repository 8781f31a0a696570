package app.dunhollow.db.transport.recovery;

import app.dunhollow.db.transport.path.NetworkPath;
import app.dunhollow.db.transport.path.QueueDelay;
import app.dunhollow.db.transport.wire.Ack;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tracks the packets in flight, and declares them acknowledged or lost, by time as in RFC 8985. */
final class LossDetector {
  private static final long MIN_REORDERING_MICROS = 1_000;
  private static final long MAX_REORDERING_MICROS = 25_000;

  private static final int MAX_LOST_PACKETS = 1_024;

  /** Exceeds the interval of pings, and the round trip of an uncongested path. */
  private static final long MAX_ACK_GAP_MICROS = 2_500_000;

  private final NavigableMap<Long, SentPacket> packets = new TreeMap<>();

  /** The latest overtaken packets. An acknowledgement shows that one was only reordered. */
  private final NavigableMap<Long, SentPacket> lostPackets = new TreeMap<>();

  /** The packets of the latest timeout. Behind a new queue, only these can show its delay. */
  private List<SentPacket> overduePackets = List.of();

  private boolean queued;
  private long lastAckMicros = Long.MIN_VALUE;

  /** The latest interval of over {@link #MAX_ACK_GAP_MICROS} without an acknowledgement. */
  private long gapStartMicros = Long.MIN_VALUE;

  private long gapEndMicros = Long.MIN_VALUE;
  private long observedReorderingMicros;
  private final RttEstimator rtt;
  private long bytesInFlight;
  private long largestAcknowledged = -1;
  private long lossDueMicros = Long.MAX_VALUE;

  /** Since when an acknowledgement is awaited, or {@link Long#MAX_VALUE}. */
  private long waitingSinceMicros = Long.MAX_VALUE;

  LossDetector(RttEstimator rtt) {
    this.rtt = rtt;
  }

  /** Forgets how far the path has reordered packets. */
  void resetReordering() {
    observedReorderingMicros = 0;
    lostPackets.clear();
  }

  /** While {@code newQueued}, a round trip counts in full; see {@link #computeStallMicros}. */
  void setQueued(boolean newQueued) {
    queued = newQueued;
  }

  long getBytesInFlight() {
    return bytesInFlight;
  }

  long getLossDueMicros() {
    return lossDueMicros;
  }

  long getOverdueMicros() {
    return waitingSinceMicros == Long.MAX_VALUE
        ? Long.MAX_VALUE
        : waitingSinceMicros + rtt.getTimeoutMicros();
  }

  void addPacket(SentPacket packet) {
    packets.put(packet.number(), packet);
    bytesInFlight += packet.byteCount();
    packet.path().getWindow().addBytesInFlight(packet.byteCount());
    waitingSinceMicros = Math.min(waitingSinceMicros, packet.sentMicros());
  }

  /** Returns the packets that {@code ack} is the first to acknowledge. */
  List<SentPacket> removeAcknowledged(Ack ack, long sentCount, long nowMicros)
      throws ProtocolException {
    List<SentPacket> acknowledged = new ArrayList<>();
    long end = 0;
    for (int index = 0; index + 1 < ack.getRangesCount(); index += 2) {
      long start = end + ack.getRanges(index);
      long length = ack.getRanges(index + 1);
      if (start < end || length < 0 || length > sentCount - start) {
        throw new ProtocolException(
            "Acknowledged a packet that was not sent: sentCount=" + sentCount);
      }
      end = start + length;
      packets.subMap(start, end).values().forEach(acknowledged::add);
      Map<Long, SentPacket> reordered = lostPackets.subMap(start, end);
      for (SentPacket packet : reordered.values()) {
        observedReorderingMicros =
            Math.max(
                observedReorderingMicros, nowMicros - packet.sentMicros() - rtt.getMinMicros());
      }
      reordered.clear();
    }
    if (!acknowledged.isEmpty()) {
      recordAckArrival(nowMicros);
    }
    for (SentPacket packet : acknowledged) {
      removePacket(packet);
      packet.path().recordAcknowledgement(packet.number());
      packet
          .path()
          .getWindow()
          .recordDelivery(
              packet.byteCount(),
              nowMicros - packet.sentMicros(),
              rtt.getMinMicros(),
              rtt.getSmoothedMicros());
      largestAcknowledged = Math.max(largestAcknowledged, packet.number());
      sampleRoundTrip(packet, ack, nowMicros);
    }
    if (!overduePackets.isEmpty()) {
      sampleOverduePackets(ack, nowMicros);
    }
    return acknowledged;
  }

  private void sampleOverduePackets(Ack ack, long nowMicros) {
    for (SentPacket packet : overduePackets) {
      long lateMicros = nowMicros - packet.sentMicros() - rtt.getExpectedMicros();
      if (packet.number() == ack.getTimedPacket() && QueueDelay.limitSample(lateMicros) > 0) {
        recordAckArrival(nowMicros);
        sampleRoundTrip(packet, ack, nowMicros);
      }
    }
    overduePackets =
        overduePackets.stream()
            .filter(packet -> packet.number() > ack.getTimedPacket())
            .collect(Collectors.toList());
  }

  private void sampleRoundTrip(SentPacket packet, Ack ack, long nowMicros) {
    if (packet.number() == ack.getTimedPacket()) {
      rtt.addSample(
          nowMicros
              - packet.sentMicros()
              - (queued ? 0 : computeStallMicros(packet))
              - Math.max(0, ack.getDelayMicros()));
    }
  }

  /** Restarts the wait after an acknowledgement. The next may follow at once, so it is due now. */
  void restartWait(long nowMicros) {
    Map.Entry<Long, SentPacket> oldest = packets.firstEntry();
    waitingSinceMicros =
        oldest == null
            ? Long.MAX_VALUE
            : Math.max(oldest.getValue().sentMicros(), nowMicros - rtt.getExpectedMicros());
  }

  /**
   * A packet is lost a round trip after it left, if a later one overtook it or its connection is no
   * longer used. A datagram on an abandoned path is lost at once.
   */
  List<SentPacket> removeLost(boolean checkAll, long nowMicros) {
    long delayMicros =
        rtt.getExpectedMicros()
            + Math.max(
                Math.min(observedReorderingMicros, rtt.getSmoothedMicros()),
                Math.min(
                    rtt.getSmoothedMicros() / 8 + MIN_REORDERING_MICROS, MAX_REORDERING_MICROS));
    List<SentPacket> lost = new ArrayList<>();
    boolean pending = lossDueMicros != Long.MAX_VALUE;
    lossDueMicros = Long.MAX_VALUE;
    for (SentPacket packet :
        (checkAll || pending ? packets : packets.headMap(largestAcknowledged)).values()) {
      NetworkPath path = packet.path();
      if (path.isActive() && packet.number() > path.getLargestAcknowledged()) {
        continue;
      }
      if (packet.sentMicros() + delayMicros > nowMicros && (path.isActive() || path.isReliable())) {
        lossDueMicros = packet.sentMicros() + delayMicros;
        break;
      }
      lost.add(packet);
      if (path.isActive() && !path.isReliable()) {
        lostPackets.put(packet.number(), packet);
      }
    }
    while (lostPackets.size() > MAX_LOST_PACKETS) {
      lostPackets.pollFirstEntry();
    }
    lost.forEach(this::removePacket);
    return lost;
  }

  /** Returns up to {@code maxCount} datagrams whose acknowledgement should have arrived. */
  List<SentPacket> removeOverdue(int maxCount, long nowMicros) {
    List<SentPacket> overdue =
        packets.values().stream()
            .filter(
                packet ->
                    packet.sentMicros() + rtt.getExpectedMicros() < nowMicros
                        && !packet.path().isReliable())
            .limit(maxCount)
            .collect(Collectors.toList());
    overdue.forEach(this::removePacket);
    overduePackets = overdue;
    return overdue;
  }

  /** Returns the oldest packet in flight whose number is at least {@code number}. */
  @Nullable SentPacket findPacketFrom(long number) {
    Map.Entry<Long, SentPacket> entry = packets.ceilingEntry(number);
    return entry == null ? null : entry.getValue();
  }

  /** Returns the size of the packets in flight whose number is at least {@code number}. */
  long countBytesFrom(long number) {
    return packets.tailMap(number).values().stream().mapToLong(SentPacket::byteCount).sum();
  }

  private void recordAckArrival(long nowMicros) {
    if (nowMicros - MAX_ACK_GAP_MICROS > lastAckMicros) {
      gapStartMicros = lastAckMicros;
      gapEndMicros = nowMicros;
    }
    lastAckMicros = nowMicros;
  }

  /**
   * Returns how long {@code packet} waited in a path that delivered nothing. As part of the round
   * trip, that time would lengthen the timeouts that detect the next failure.
   */
  private long computeStallMicros(SentPacket packet) {
    long startMicros = Math.max(gapStartMicros, packet.sentMicros()) + MAX_ACK_GAP_MICROS;
    return Math.max(startMicros, gapEndMicros) - startMicros;
  }

  private void removePacket(SentPacket packet) {
    packets.remove(packet.number());
    bytesInFlight -= packet.byteCount();
    packet.path().getWindow().addBytesInFlight(-packet.byteCount());
  }
}
