package app.dunhollow.db.transport.path;

/**
 * By how much the latest answer of any host has exceeded the round trip of its short path. That
 * time was probably spent in a queue that all devices of the region share, in front of the host's
 * admission control. See journal/congestion-collapse.md. Thread-safe.
 */
public final class QueueDelay {
  /** The jitter of a mobile link stays below this. */
  private static final long MIN_MICROS = 300_000;

  /** Bounds each timeout that depends on this delay, so that a heal still takes under 10 s. */
  private static final long MAX_MICROS = 3_000_000;

  /** An idle session has a sample every 15 s. */
  private static final long LIFETIME_MICROS = 16_000_000;

  private volatile long delayMicros;
  private volatile long expiryMicros = Long.MIN_VALUE;

  /** Returns the delay that an answer shows which is {@code sampleMicros} late, or 0. */
  public static long limitSample(long sampleMicros) {
    return sampleMicros < MIN_MICROS ? 0 : Math.min(sampleMicros, MAX_MICROS);
  }

  /** Returns 0 unless an answer was late within the lifetime, and none was prompt since. */
  long getMicros(long nowMicros) {
    return nowMicros < expiryMicros ? delayMicros : 0;
  }

  /** {@code exact} is false for a lower bound, such as the time since the latest of two flights. */
  void recordSample(long sampleMicros, boolean exact, long nowMicros) {
    if (exact || sampleMicros > getMicros(nowMicros)) {
      delayMicros = limitSample(sampleMicros);
      expiryMicros = nowMicros + LIFETIME_MICROS;
    }
  }
}
