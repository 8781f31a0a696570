package app.dunhollow.db.server.host;

import app.dunhollow.db.core.runtime.Clock;

/** A token bucket that holds one second's worth of permits. Thread-safe. */
final class RateLimit {
  private static final long MICROS_PER_SECOND = 1_000_000;

  private final Clock clock;
  private final long intervalMicros;

  /** When the bucket is full again. */
  private long fullMicros = Long.MIN_VALUE;

  RateLimit(Clock clock, int permitsPerSecond) {
    this.clock = clock;
    intervalMicros = MICROS_PER_SECOND / permitsPerSecond;
  }

  synchronized boolean tryAcquire() {
    long nowMicros = clock.getMonotonicMicros();
    if (fullMicros >= nowMicros + MICROS_PER_SECOND) {
      return false;
    }
    fullMicros = Math.max(fullMicros, nowMicros) + intervalMicros;
    return true;
  }
}
