package app.dunhollow.db.transport.recovery;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.transport.packet.PacketChannel;

/**
 * Finds the largest datagram that a path delivers, as in RFC 8899: it detects a path that loses
 * only the large ones, and afterward probes for their return. A session declares a further loss
 * only after an answer, so an outage counts once.
 */
final class BlackHoleDetector {
  private static final int MIN_ROUND_COUNT = 6;

  /** A full queue can drop every large packet for a moment. */
  private static final long MIN_DURATION_MICROS = 3_000_000;

  /** Exceeds the jitter of a mobile link. A longer delay shows a queue, which explains a loss. */
  private static final long MAX_QUEUE_MICROS = 60_000;

  private static final long PROBE_INTERVAL_MICROS = 5_000_000;

  private final MachineId peer;
  private final SharedBottlenecks bottlenecks;
  private final DatagramLimits limits;
  private final RttEstimator rtt;
  private int maxDatagramBytes;
  private long probeMicros = Long.MIN_VALUE;

  /** In how many round trips a large packet was lost, less the losses that suggest congestion. */
  private int roundCount;

  private long firstLossMicros;
  private long latestLossMicros = Long.MIN_VALUE;

  BlackHoleDetector(
      MachineId peer, SharedBottlenecks bottlenecks, RttEstimator rtt, long nowMicros) {
    this.peer = peer;
    this.bottlenecks = bottlenecks;
    limits = bottlenecks.getDatagramLimits();
    this.rtt = rtt;
    maxDatagramBytes = limits.getMaxDatagramBytes(peer, nowMicros);
  }

  int getMaxDatagramBytes() {
    return maxDatagramBytes;
  }

  boolean isBlackHole() {
    return roundCount >= MIN_ROUND_COUNT
        && latestLossMicros - firstLossMicros >= MIN_DURATION_MICROS;
  }

  /** Returns whether to send a full-sized ping now, whose answer would lift the limit. */
  boolean pollProbe(long nowMicros) {
    boolean due = isLimited() && nowMicros >= probeMicros;
    probeMicros = due ? nowMicros + PROBE_INTERVAL_MICROS : probeMicros;
    return due;
  }

  void recordLost(SentPacket packet, long nowMicros) {
    if (packet.path().isReliable() || isLimited()) {
      return;
    }
    if (!isLarge(packet)) {
      roundCount = Math.max(0, roundCount - 1);
    } else if (packet.sentMicros() >= latestLossMicros
        && rtt.getQueueDelayMicros() < MAX_QUEUE_MICROS
        && !rtt.isCongested()
        && !bottlenecks.explainsLoss(packet)) {
      firstLossMicros = roundCount++ == 0 ? nowMicros : firstLossMicros;
      latestLossMicros = nowMicros;
      if (isBlackHole()) {
        limits.recordBlackHole(peer, nowMicros);
      }
    }
  }

  void recordAcknowledged(SentPacket packet) {
    if (isLarge(packet)) {
      recordDelivery();
      if (isLimited() && packet.segmentCount() == 0 && !packet.repair()) {
        maxDatagramBytes = PacketChannel.MAX_DATAGRAM_BYTES;
        limits.removeLimit(peer);
      }
    }
  }

  void recordDelivery() {
    roundCount = 0;
  }

  private boolean isLimited() {
    return maxDatagramBytes < PacketChannel.MAX_DATAGRAM_BYTES;
  }

  private static boolean isLarge(SentPacket packet) {
    return packet.byteCount() > DatagramLimits.SMALL_DATAGRAM_BYTES;
  }
}
