package app.dunhollow.db.server.host;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.error.StorageException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the commits of all groups in batches, one batch at a time and with at most one fsync each.
 * See journal/host-threads.md. Thread-safe.
 */
final class GroupCommitter {
  /**
   * The minimum time from the start of one batch to that of a batch with an urgent commit, such as
   * the admission that a joiner awaits.
   */
  static final long URGENT_INTERVAL_MILLIS = 2;

  /** The same for all other batches. A batch costs as much CPU time as four signature checks. */
  static final long BATCH_INTERVAL_MILLIS = 10;

  /** Up to this share of the cores, CPU time is worth less than latency, and no batch waits. */
  private static final double IDLE_UTILIZATION = 0.15;

  /** From this share on, the full intervals apply. */
  private static final double BUSY_UTILIZATION = 0.4;

  private record PendingCommit(
      HostStorage.Write write, boolean sync, Consumer<@Nullable RuntimeException> callback) {}

  private final HostStorage storage;
  private final Scheduler writer;
  private final Clock clock;
  private final DoubleSupplier cpuUtilization;
  private Queue<PendingCommit> pendingCommits = new ArrayDeque<>();
  private long lastStartMillis = Long.MIN_VALUE / 2;
  private long nextStartMillis = Long.MAX_VALUE;
  private Cancellable timer = () -> {};

  /** The timers of {@code writer} block on the disk, so no other task may depend on them. */
  GroupCommitter(
      HostStorage storage, Scheduler writer, Clock clock, DoubleSupplier cpuUtilization) {
    this.cpuUtilization = cpuUtilization;
    this.storage = storage;
    this.writer = writer;
    this.clock = clock;
  }

  /**
   * Queues {@code write}. {@code callback} gets its failure or null on the writer's thread, and
   * must not block. With {@code sync}, that follows the fsync.
   */
  synchronized void submitCommit(
      HostStorage.Write write,
      boolean sync,
      boolean urgent,
      Consumer<@Nullable RuntimeException> callback) {
    long nowMillis = clock.getMonotonicMillis();
    long dueMillis = Math.max(nowMillis, lastStartMillis + computeIntervalMillis(urgent));
    if (dueMillis < nextStartMillis) {
      Cancellable laterTimer = timer;
      timer = writer.schedule(dueMillis - nowMillis, this::writeBatch);
      nextStartMillis = dueMillis;
      laterTimer.cancel();
    }
    pendingCommits.add(new PendingCommit(write, sync, callback));
  }

  private long computeIntervalMillis(boolean urgent) {
    double load =
        (cpuUtilization.getAsDouble() - IDLE_UTILIZATION) / (BUSY_UTILIZATION - IDLE_UTILIZATION);
    return Math.min(
        urgent ? URGENT_INTERVAL_MILLIS : BATCH_INTERVAL_MILLIS,
        Math.round(load * BATCH_INTERVAL_MILLIS));
  }

  private void writeBatch() {
    Queue<PendingCommit> batch;
    synchronized (this) {
      nextStartMillis = Long.MAX_VALUE;
      if (pendingCommits.isEmpty()) {
        return;
      }
      batch = pendingCommits;
      pendingCommits = new ArrayDeque<>();
      lastStartMillis = clock.getMonotonicMillis();
      timer = () -> {};
    }
    try {
      completeCommits(batch, tryWrite(batch));
    } catch (Error e) {
      completeCommits(batch, StorageException.forFailure("A batch was not stored: " + e, e));
      throw e;
    }
  }

  private @Nullable RuntimeException tryWrite(Queue<PendingCommit> batch) {
    List<HostStorage.Write> writes = new ArrayList<>(batch.size());
    boolean sync = false;
    for (PendingCommit commit : batch) {
      writes.add(commit.write());
      sync |= commit.sync();
    }
    try {
      storage.commitBatch(writes, sync);
      return null;
    } catch (RuntimeException e) {
      return e;
    }
  }

  /** Removes each commit from {@code batch} before its callback, so that none is called twice. */
  private static void completeCommits(
      Queue<PendingCommit> batch, @Nullable RuntimeException failure) {

    while (!batch.isEmpty()) {
      batch.remove().callback().accept(failure);
    }
  }
}
