package app.dunhollow.db.transport.loop;

import java.util.concurrent.locks.LockSupport;

/**
 * Makes a busy loop poll at a fixed interval, like the interrupt moderation of a network card. A
 * wake-up costs several times the handling of a packet, and a polling loop needs none from other
 * threads. Confined to one loop. See journal/transport-event-loop.md.
 */
final class WakeUpCoalescer {
  private static final long INTERVAL_NANOS = 1_000_000;
  private static final long WINDOW_MILLIS = 32;

  /** A timed sleep costs about as much as two wake-ups. */
  private static final int MIN_EVENTS_PER_MILLI = 3;

  private long windowStartMillis = Long.MIN_VALUE / 2;
  private long eventCount;
  private boolean busy;

  void recordEvents(int count, long nowMillis) {
    eventCount += count;
    long elapsedMillis = nowMillis - windowStartMillis;
    if (elapsedMillis >= WINDOW_MILLIS) {
      busy = eventCount / MIN_EVENTS_PER_MILLI >= elapsedMillis;
      windowStartMillis = nowMillis;
      eventCount = 0;
    }
  }

  boolean isBusy() {
    return busy;
  }

  void awaitNextTurn() {
    LockSupport.parkNanos(INTERVAL_NANOS);
  }
}
