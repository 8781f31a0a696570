package app.dunhollow.db.replication.link;

import app.dunhollow.db.core.runtime.Clock;
import java.util.function.IntSupplier;

/**
 * The phase of a machine's {@link LinkTimer}. Heartbeats are sent at ticks, so a machine with many
 * peers asks each to advance its ticks until their heartbeats arrive together and cost one wake-up.
 * Thread-safe. See journal/classroom-cpu.md.
 */
final class TickPhase {
  /** Longer than a round trip, so that a request has taken effect before the next is computed. */
  static final long MIN_ADVANCE_INTERVAL_MILLIS = 5_000;

  /** Per connection. A peer that has jitter, or follows another machine, never aligns. */
  static final int MAX_ADVANCE_REQUESTS = 3;

  private static final int MIN_ALIGNED_PEERS = 32;

  /** The simultaneous heartbeats of more peers would delay other frames by several milliseconds. */
  private static final int MAX_ALIGNED_PEERS = 1_024;

  private static final long TOLERANCE_MILLIS = 2;

  /** After a longer stall, or when the timer restarts, a new phase begins. */
  private static final long MAX_LATENESS_MILLIS = 1_000;

  /** After a stall, the frames that arrived during it are read before the next tick. */
  private static final long MIN_DELAY_AFTER_STALL_MILLIS = 100;

  private final Clock clock;
  private final IntSupplier peerCount;
  private volatile long tickDeadlineMillis;
  private long nextAdvanceMillis = Long.MIN_VALUE;
  private long advanceMillis;

  TickPhase(Clock clock, IntSupplier peerCount) {
    this.clock = clock;
    this.peerCount = peerCount;
    tickDeadlineMillis = clock.getMonotonicMillis();
  }

  /** Returns the advance to request from a peer whose heartbeat has just arrived, or 0. */
  int computePeerAdvanceMillis() {
    int count = peerCount.getAsInt();
    if (count < MIN_ALIGNED_PEERS || count > MAX_ALIGNED_PEERS) {
      return 0;
    }
    long offsetMillis =
        Math.floorMod(clock.getMonotonicMillis() - tickDeadlineMillis, LinkTimer.TICK_MILLIS);
    long errorMillis = Math.min(offsetMillis, LinkTimer.TICK_MILLIS - offsetMillis);
    return errorMillis <= TOLERANCE_MILLIS ? 0 : (int) offsetMillis;
  }

  /** Accepts a peer's request, unless it is invalid or too soon, or peers follow this phase. */
  synchronized void requestAdvance(int requestedMillis) {
    long nowMillis = clock.getMonotonicMillis();
    if (requestedMillis < LinkTimer.TICK_MILLIS
        && nowMillis >= nextAdvanceMillis
        && peerCount.getAsInt() < MIN_ALIGNED_PEERS) {
      advanceMillis = requestedMillis;
      nextAdvanceMillis = nowMillis + MIN_ADVANCE_INTERVAL_MILLIS / 2;
    }
  }

  /** Starts a period at the previous one's deadline, and returns the delay until its own. */
  synchronized long startPeriod(long periodMillis) {
    long nowMillis = clock.getMonotonicMillis();
    long latenessMillis = nowMillis - tickDeadlineMillis;
    boolean inPhase = latenessMillis >= 0 && latenessMillis <= MAX_LATENESS_MILLIS;
    long delayMillis = inPhase ? periodMillis - latenessMillis % periodMillis : periodMillis;
    if (delayMillis < MIN_DELAY_AFTER_STALL_MILLIS || delayMillis < advanceMillis) {
      delayMillis += periodMillis;
    }
    delayMillis -= advanceMillis;
    advanceMillis = 0;
    tickDeadlineMillis = nowMillis + delayMillis;
    return delayMillis;
  }
}
