package app.dunhollow.db.transport.path;

/** The present series of refusals by a peer's relays, which say that it is not registered. */
final class PeerAbsence {
  /** After a heal, a peer registers at its relays again within this time. */
  private static final long MIN_ABSENCE_MICROS = 15_000_000;

  /** Exceeds two rounds at one relay. A longer silence may be a partition, which can heal. */
  private static final long MAX_REFUSAL_GAP_MICROS = 14_000_000;

  private long firstRefusalMicros;
  private long latestRefusalMicros = Long.MIN_VALUE / 2;

  void recordRefusal(long nowMicros) {
    if (latestRefusalMicros <= nowMicros - MAX_REFUSAL_GAP_MICROS) {
      firstRefusalMicros = nowMicros;
    }
    latestRefusalMicros = nowMicros;
  }

  void recordPresence(long nowMicros) {
    firstRefusalMicros = nowMicros;
  }

  boolean isAbsent(long nowMicros) {
    return latestRefusalMicros > nowMicros - MAX_REFUSAL_GAP_MICROS
        && latestRefusalMicros - firstRefusalMicros >= MIN_ABSENCE_MICROS;
  }
}
