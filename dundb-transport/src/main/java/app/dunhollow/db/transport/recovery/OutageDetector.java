package app.dunhollow.db.transport.recovery;

/**
 * Recognizes the packets that were sent while a path delivered nothing. Their number measures the
 * length of that outage, not the rate of the path.
 */
final class OutageDetector {
  /** Even a full queue or a policer delivers some packets within this time. */
  private static final long MIN_OUTAGE_MICROS = 100_000;

  private long acknowledgedNumber = -1;
  private long acknowledgedSentMicros = Long.MIN_VALUE;

  /** The latest outage lies between these two acknowledged packets. */
  private long startNumber;

  private long endNumber;
  private int lossCount;

  void recordAcknowledged(SentPacket packet) {
    if (packet.number() > acknowledgedNumber) {
      if (packet.sentMicros() - MIN_OUTAGE_MICROS >= acknowledgedSentMicros
          && packet.number() > acknowledgedNumber + 1) {
        startNumber = acknowledgedNumber;
        endNumber = packet.number();
        lossCount = 0;
      }
      acknowledgedNumber = packet.number();
      acknowledgedSentMicros = packet.sentMicros();
    }
  }

  /** Returns how many packets the outage of {@code packet} has lost so far; 0 outside of one. */
  int recordLost(SentPacket packet) {
    return packet.number() > startNumber && packet.number() < endNumber ? ++lossCount : 0;
  }
}
