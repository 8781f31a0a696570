package app.dunhollow.db.replication.sync;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.EntryId;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Batches a donor's control records and its new members' commits during a burst of joins. Each
 * admission and each first write would otherwise cost every member a packet and an fsync; see
 * journal/classroom-cpu.md. Any other commit is sent at once, with the entries before it.
 */
final class FanOutPacer {
  private static final int BURST_JOIN_COUNT = 16;
  private static final long BURST_MILLIS = 10_000;
  private static final int BURST_CONFIRMING_PEERS = 4;

  /** Just below the heartbeat interval, so that a batch replaces a packet that was due anyway. */
  private static final long BATCH_INTERVAL_MILLIS = 600;

  private final SyncContext context;

  /** The time of each join within the last {@link #BURST_MILLIS}, oldest first. */
  private final Map<MachineId, Long> joinTimes = new LinkedHashMap<>();

  private long inspectedLogEnd;
  private long releasedLogEnd;
  private long nextReleaseMillis = Long.MIN_VALUE;

  FanOutPacer(SyncContext context) {
    this.context = context;
  }

  void recordJoin(MachineId joiner) {
    joinTimes.putIfAbsent(joiner, context.getNowMillis());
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
    if (nowMillis < nextReleaseMillis
        && !hasUrgentCommit(logEnd)
        && !context.isDue(nextReleaseMillis)) {
      return false;
    }
    releasedLogEnd = logEnd;
    inspectedLogEnd = logEnd;
    if (isInBurst()) {
      nextReleaseMillis = nowMillis + BATCH_INTERVAL_MILLIS;
    }
    return true;
  }

  /** Inspects the entries that are new since the previous call or release. */
  private boolean hasUrgentCommit(long logEnd) {
    long startPosition = inspectedLogEnd;
    inspectedLogEnd = logEnd;
    return startPosition != logEnd
        && context.state.getAncestry().getTipsAfter(startPosition).stream()
            .map(EntryId::chain)
            .anyMatch(chain -> !chain.control() && !joinTimes.containsKey(chain.author()));
  }

  private boolean isInBurst() {
    long expiryMillis = context.getNowMillis() - BURST_MILLIS;
    Iterator<Long> times = joinTimes.values().iterator();
    while (times.hasNext() && times.next() <= expiryMillis) {
      times.remove();
    }
    return joinTimes.size() >= BURST_JOIN_COUNT;
  }
}
