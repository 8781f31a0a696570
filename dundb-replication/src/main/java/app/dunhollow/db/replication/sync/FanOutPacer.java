package app.dunhollow.db.replication.sync;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Batches a donor's live entries during a burst of joins. Each admission and each first write would
 * otherwise cost every member a packet and an fsync; see journal/classroom-cpu.md. At other times
 * no entry waits.
 */
final class FanOutPacer {
  private static final int BURST_JOIN_COUNT = 16;
  private static final long BURST_MILLIS = 10_000;
  private static final int BURST_CONFIRMING_PEERS = 4;

  /** Just below the heartbeat interval, so that a batch replaces a packet that was due anyway. */
  private static final long BATCH_INTERVAL_MILLIS = 600;

  private final SyncContext context;
  private final Deque<Long> joinTimes = new ArrayDeque<>(0);
  private long releasedLogEnd;
  private long nextReleaseMillis = Long.MIN_VALUE;

  FanOutPacer(SyncContext context) {
    this.context = context;
  }

  void recordJoin() {
    joinTimes.add(context.getNowMillis());
    if (joinTimes.size() > BURST_JOIN_COUNT) {
      joinTimes.remove();
    }
  }

  /**
   * Returns how many peers a device asks to confirm its entries. One confirmation suffices, and in
   * a burst every batch has an admission, which each member would otherwise confirm.
   */
  int getMaxConfirmingPeers() {
    return isInBurst() ? BURST_CONFIRMING_PEERS : Integer.MAX_VALUE;
  }

  /** Returns whether this pass sends new entries to the devices that are otherwise up to date. */
  boolean tryRelease() {
    long logEnd = context.state.getLog().getEnd();
    if (logEnd == releasedLogEnd) {
      return true;
    }
    long nowMillis = context.getNowMillis();
    if (nowMillis < nextReleaseMillis && !context.isDue(nextReleaseMillis)) {
      return false;
    }
    releasedLogEnd = logEnd;
    if (isInBurst()) {
      nextReleaseMillis = nowMillis + BATCH_INTERVAL_MILLIS;
    }
    return true;
  }

  private boolean isInBurst() {
    return joinTimes.size() == BURST_JOIN_COUNT
        && context.getNowMillis() - joinTimes.element() < BURST_MILLIS;
  }
}
