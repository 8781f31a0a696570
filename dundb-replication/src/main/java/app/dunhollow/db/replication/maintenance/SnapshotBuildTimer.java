package app.dunhollow.db.replication.maintenance;

import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.session.SnapshotDemand;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.ReplicaState;
import org.jspecify.annotations.Nullable;

/** Decides when a machine starts its next attempt to replace the snapshot that serves joins. */
public final class SnapshotBuildTimer {
  /** In a quiet group, a join's log tail stays below this fraction of the snapshot. */
  private static final int QUIET_TAIL_DIVISOR = 16;

  private static final long MIN_QUIET_TAIL_BYTES = 16 * 1024;
  private static final long QUIET_MILLIS = 1_000;

  /** Under continuous writes and without joins, the tail may grow this many times larger. */
  private static final int BUSY_TAIL_FACTOR = 8;

  private static final long MIN_BUSY_INTERVAL_MILLIS = 10_000;
  private static final long RETRY_MILLIS = 60_000;
  private static final long INITIAL_BACKOFF_MILLIS = 50;

  private final ReplicaState state;
  private final EventLoop loop;
  private final SnapshotDemand snapshotDemand;
  private long commitBytes;
  private long lastCommitMillis;
  private long lastStartMillis;
  private int failureCount;

  /** On a host: whether the answer to the last request has left an invitation unserved. */
  private boolean requestFailed;

  /** The current snapshot's weight at the last start; while unchanged, that attempt is pending. */
  private long startWeight = -1;

  SnapshotBuildTimer(ReplicaState state, EventLoop loop, SnapshotDemand snapshotDemand) {
    this.state = state;
    this.loop = loop;
    this.snapshotDemand = snapshotDemand;
    lastStartMillis = loop.getNowMillis();
  }

  /** Notes whether the log has new commits. Call it first in each pass. */
  void detectCommits() {
    if (commitBytes != state.getLog().getCommitBytes()) {
      commitBytes = state.getLog().getCommitBytes();
      lastCommitMillis = loop.getNowMillis();
    }
  }

  /** Returns the size of the commits after the current snapshot, relative to the quiet limit. */
  double getTailRatio() {
    StoredSnapshot current = state.getSnapshots().getCurrent();
    return (double) (commitBytes - getCoveredBytes(current)) / computeTailLimit(current);
  }

  /** Returns the log's total of commit bytes from which a {@code quiet} or busy group builds. */
  public static long computeDueBytes(ReplicaState state, boolean quiet) {
    StoredSnapshot current = state.getSnapshots().getCurrent();
    return getCoveredBytes(current) + (quiet ? 1 : BUSY_TAIL_FACTOR) * computeTailLimit(current);
  }

  private static long getCoveredBytes(@Nullable StoredSnapshot snapshot) {
    return snapshot == null ? 0 : snapshot.getState().getCoveredCommitBytes();
  }

  private static long computeTailLimit(@Nullable StoredSnapshot snapshot) {
    if (snapshot == null) {
      return MIN_QUIET_TAIL_BYTES;
    }
    long limitBytes = snapshot.getManifest().getByteCount() / QUIET_TAIL_DIVISOR;
    if (snapshot.getManifest().isReusable()) {
      // The next upload will probably be like the last, so cheap snapshots follow each other
      // sooner.
      limitBytes = Math.min(limitBytes, snapshot.getState().getAddedBytes());
    }
    return Math.max(MIN_QUIET_TAIL_BYTES, limitBytes);
  }

  /** Returns false if further commits, or a pause after them, must precede the next attempt. */
  boolean isAttemptPendingOrNear() {
    return startWeight == state.getSnapshots().getCurrentWeight()
        || getTailRatio() >= BUSY_TAIL_FACTOR
        || (getTailRatio() >= 1 && snapshotDemand.getLastJoinMillis() > lastStartMillis);
  }

  /** An {@code urgent} attempt waits only for the timeout of the pending one. */
  boolean isAttemptDue(boolean urgent) {
    if (!urgent && getTailRatio() < 1) {
      return false;
    }
    if (startWeight == state.getSnapshots().getCurrentWeight()
        && !loop.pollDeadline(lastStartMillis + (urgent ? getUrgentRetryMillis() : RETRY_MILLIS))) {
      return false;
    }
    return urgent
        || loop.pollDeadline(lastCommitMillis + QUIET_MILLIS)
        || ((getTailRatio() >= BUSY_TAIL_FACTOR
                || snapshotDemand.getLastJoinMillis() > lastStartMillis)
            && loop.pollDeadline(lastStartMillis + MIN_BUSY_INTERVAL_MILLIS));
  }

  void recordAttempt() {
    lastStartMillis = loop.getNowMillis();
    failureCount = startWeight == state.getSnapshots().getCurrentWeight() ? failureCount + 1 : 0;
    startWeight = state.getSnapshots().getCurrentWeight();
    requestFailed = false;
    // An attempt can fail without any event.
    loop.runAgainBy(lastStartMillis + getUrgentRetryMillis());
  }

  void setRequestFailed(boolean failed) {
    requestFailed = failed;
  }

  void cancelAttempt() {
    startWeight = -1;
  }

  /** A host awaits a writer's answer. After a failed build, the backoff is exponential. */
  private long getUrgentRetryMillis() {
    return state.isHost() && !requestFailed
        ? MIN_BUSY_INTERVAL_MILLIS
        : (long)
            Math.min(MIN_BUSY_INTERVAL_MILLIS, INITIAL_BACKOFF_MILLIS * Math.pow(2, failureCount));
  }
}
