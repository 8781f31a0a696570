package app.dunhollow.db.transport.recovery;

/**
 * Detects a path that delivers small datagrams but no large one, as in RFC 8899, section 4.3. A
 * session declares a further loss only after an answer, so an outage counts once.
 */
final class BlackHoleDetector {
  private static final int MIN_ROUND_COUNT = 6;

  /** A full queue can drop every large packet for a moment. */
  private static final long MIN_DURATION_MICROS = 3_000_000;

  /** In how many consecutive round trips a large packet was lost, and none was delivered. */
  private int roundCount;

  private long firstLossMicros;
  private long latestLossMicros = Long.MIN_VALUE;

  boolean isBlackHole() {
    return roundCount >= MIN_ROUND_COUNT
        && latestLossMicros - firstLossMicros >= MIN_DURATION_MICROS;
  }

  void recordLost(SentPacket packet, long nowMicros) {
    if (isLarge(packet) && !packet.path().isReliable() && packet.sentMicros() >= latestLossMicros) {
      firstLossMicros = roundCount++ == 0 ? nowMicros : firstLossMicros;
      latestLossMicros = nowMicros;
    }
  }

  void recordAcknowledged(SentPacket packet) {
    if (isLarge(packet)) {
      recordDelivery();
    }
  }

  void recordDelivery() {
    roundCount = 0;
  }

  private static boolean isLarge(SentPacket packet) {
    return packet.byteCount() > DatagramLimits.SMALL_DATAGRAM_BYTES;
  }
}
