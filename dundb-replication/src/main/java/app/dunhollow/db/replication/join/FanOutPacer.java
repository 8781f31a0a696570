package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryLog;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * Batches a donor's control records and its new members' commits during a burst of joins. Each
 * admission and each first write would otherwise cost every member a packet and an fsync; see
 * journal/classroom-cpu.md. Any other commit is sent at once, with the entries before it.
 *
 * <p>On a host it also limits the batches per second of a group with many sessions; see
 * journal/host-region-mix.md.
 */
public final class FanOutPacer {
  public static final int MIN_PACED_SESSION_COUNT = 20;

  /** So a group causes at most 500 batches a second, until {@link #BATCH_INTERVAL_MILLIS} binds. */
  private static final long INTERVAL_MILLIS_PER_SESSION = 2;

  private static final int BURST_JOIN_COUNT = 16;
  private static final long BURST_MILLIS = 10_000;
  private static final int BURST_CONFIRMING_PEERS = 4;

  /** Just below the heartbeat interval, so that a batch replaces a packet that was due anyway. */
  private static final long BATCH_INTERVAL_MILLIS = 600;

  private final Clock clock;

  /** The time of each join within the last {@link #BURST_MILLIS}, oldest first. */
  private final Map<MachineId, Long> joinTimes = new LinkedHashMap<>();

  private long inspectedLogEnd;
  private long releasedLogEnd;
  private long nextReleaseMillis = Long.MIN_VALUE;
  private long nextUrgentMillis = Long.MIN_VALUE;

  /** Whether a commit of an established member awaits its release. */
  private boolean urgent;

  public FanOutPacer(Clock clock) {
    this.clock = clock;
  }

  /** Call it at the start of a join and at its end, which may be much later. */
  public void recordJoin(MachineId joiner) {
    joinTimes.remove(joiner);
    joinTimes.put(joiner, clock.getMonotonicMillis());
  }

  /**
   * Returns how many peers a device asks to confirm its entries. One confirmation suffices, and in
   * a burst every batch has an admission, which each member would otherwise confirm.
   */
  public int getMaxConfirmingPeers() {
    return isInBurst() ? BURST_CONFIRMING_PEERS : Integer.MAX_VALUE;
  }

  /** Returns whether a join was recorded so recently that it can still count towards a burst. */
  public boolean hasRecentJoin() {
    return isInBurst() || !joinTimes.isEmpty();
  }

  /**
   * Returns whether this pass sends new entries to the devices that are otherwise up to date.
   * {@code pollDeadline} returns whether a monotonic time has passed, and else sets a timer.
   *
   * @param hostSessionCount the sessions of a host; 0 on a device
   */
  public boolean tryRelease(EntryLog log, int hostSessionCount, LongPredicate pollDeadline) {
    long logEnd = log.getEnd();
    if (logEnd == releasedLogEnd) {
      return true;
    }
    long nowMillis = clock.getMonotonicMillis();
    boolean paced = hostSessionCount >= MIN_PACED_SESSION_COUNT;
    urgent = urgent || ((paced || nowMillis < nextReleaseMillis) && hasUrgentCommit(log));
    if (!pollDeadline.test(urgent ? nextUrgentMillis : nextReleaseMillis)) {
      return false;
    }
    releasedLogEnd = logEnd;
    inspectedLogEnd = logEnd;
    if (paced && urgent) {
      long intervalMillis =
          Math.min(BATCH_INTERVAL_MILLIS, INTERVAL_MILLIS_PER_SESSION * hostSessionCount);
      // After a pause, two commits leave without a delay.
      nextUrgentMillis = Math.max(nextUrgentMillis + intervalMillis, nowMillis);
    }
    urgent = false;
    if (isInBurst()) {
      nextReleaseMillis = nowMillis + BATCH_INTERVAL_MILLIS;
    }
    return true;
  }

  /** Inspects the entries that are new since the previous call or release. */
  private boolean hasUrgentCommit(EntryLog log) {
    long logEnd = log.getEnd();
    long startPosition = inspectedLogEnd;
    inspectedLogEnd = logEnd;
    return startPosition != logEnd
        && log.getAncestry().getTipsAfter(startPosition).stream()
            .map(EntryId::chain)
            .anyMatch(chain -> !chain.control() && !joinTimes.containsKey(chain.author()));
  }

  private boolean isInBurst() {
    long expiryMillis = clock.getMonotonicMillis() - BURST_MILLIS;
    Iterator<Long> times = joinTimes.values().iterator();
    while (times.hasNext() && times.next() <= expiryMillis) {
      times.remove();
    }
    return joinTimes.size() >= BURST_JOIN_COUNT;
  }
}
