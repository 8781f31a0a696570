package app.dunhollow.db.transport.loop;

import app.dunhollow.db.core.runtime.Clock;

/**
 * Tells whether events are so frequent that they need several event loops. Below that rate, one
 * loop needs fewer wake-ups. Thread-safe. See journal/host-cpu.md.
 */
final class RateThreshold {
  private static final long WINDOW_MILLIS = 250;

  private final Clock clock;
  private final long maxCount;
  private long windowIndex;
  private long count;
  private long previousCount;

  RateThreshold(Clock clock, int eventsPerSecond) {
    this.clock = clock;
    maxCount = eventsPerSecond * WINDOW_MILLIS / 1_000;
  }

  /** Counts an event, and returns whether this or the previous window exceeds the rate. */
  synchronized boolean recordEvent() {
    long index = Math.floorDiv(clock.getMonotonicMillis(), WINDOW_MILLIS);
    if (index != windowIndex) {
      previousCount = index == windowIndex + 1 ? count : 0;
      windowIndex = index;
      count = 0;
    }
    return Math.max(++count, previousCount) > maxCount;
  }
}
