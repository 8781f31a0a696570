package app.dunhollow.db.server.host;

import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.error.StorageException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the commits of all groups in batches, one batch at a time and with at most one fsync each.
 * See journal/host-threads.md. Thread-safe.
 */
final class GroupCommitter {
  /**
   * The minimum time between the starts of two batches. An fsync costs as much CPU time as three
   * signature checks, however little it writes. A commit on an idle host does not wait.
   */
  static final long BATCH_INTERVAL_MILLIS = 4;

  private record PendingCommit(
      HostStorage.Write write, boolean sync, Consumer<@Nullable RuntimeException> callback) {}

  private final HostStorage storage;
  private final Scheduler writer;
  private final Clock clock;
  private Queue<PendingCommit> pendingCommits = new ArrayDeque<>();
  private boolean batchScheduled;

  /** The timers of {@code writer} block on the disk, so no other task may depend on them. */
  GroupCommitter(HostStorage storage, Scheduler writer, Clock clock) {
    this.storage = storage;
    this.writer = writer;
    this.clock = clock;
  }

  /**
   * Queues {@code write}. {@code callback} gets its failure or null on the writer's thread, and
   * must not block. With {@code sync}, that follows the fsync.
   */
  synchronized void submitCommit(
      HostStorage.Write write, boolean sync, Consumer<@Nullable RuntimeException> callback) {
    if (!batchScheduled) {
      writer.schedule(0, this::writeBatch);
      batchScheduled = true;
    }
    pendingCommits.add(new PendingCommit(write, sync, callback));
  }

  private void writeBatch() {
    long startMillis = clock.getMonotonicMillis();
    Queue<PendingCommit> batch;
    synchronized (this) {
      batch = pendingCommits;
      batchScheduled = !batch.isEmpty();
      if (!batchScheduled) {
        return;
      }
      pendingCommits = new ArrayDeque<>();
    }
    try {
      completeCommits(batch, tryWrite(batch));
    } catch (Error e) {
      completeCommits(batch, StorageException.forFailure("A batch was not stored: " + e, e));
      throw e;
    } finally {
      writer.schedule(
          startMillis + BATCH_INTERVAL_MILLIS - clock.getMonotonicMillis(), this::writeBatch);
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
