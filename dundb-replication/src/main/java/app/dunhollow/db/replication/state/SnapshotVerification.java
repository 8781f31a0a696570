package app.dunhollow.db.replication.state;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.state.SnapshotCheck;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.core.state.StagedMerge;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.store.CorruptRecordException;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Verifies a stored snapshot, one chunk per task. Before a merge it also compares the rows with the
 * tables, and runs the {@link StagedMerge} of a large difference. It outlives the session that
 * offered the snapshot, so a new session does not start it over.
 */
final class SnapshotVerification implements Runnable {
  /** After this many discarded copies, the merge runs in one task. */
  private static final int MAX_STAGING_COUNT = 3;

  /** A merge of another snapshot would discard a staged one, so it waits and then compares anew. */
  static final class StagingQueue {
    private @Nullable SnapshotVerification owner;
    private final List<SnapshotVerification> waiting = new ArrayList<>(0);
  }

  private final StoredSnapshot snapshot;
  private final SymmetricKey key;
  private final Function<ByteString, SnapshotCheck> beginCheck;

  /** Null unless a merge follows. */
  private final @Nullable Supplier<Consumer<SnapshotInstaller>> trackCommits;

  private final StagingQueue queue;
  private final Executor executor;
  private final Consumer<SnapshotVerification> onEnd;
  private final Cancellable retention;
  private List<ByteString> chunks = List.of();
  private int nextChunkIndex;
  private @Nullable SnapshotCheck check;
  private @Nullable StagedMerge stagedMerge;
  private int stagingCount;
  private boolean valid;

  SnapshotVerification(
      StoredSnapshot snapshot,
      SymmetricKey key,
      Function<ByteString, SnapshotCheck> beginCheck,
      @Nullable Supplier<Consumer<SnapshotInstaller>> trackCommits,
      StagingQueue queue,
      Executor executor,
      Consumer<SnapshotVerification> onEnd) {
    this.snapshot = snapshot;
    this.key = key;
    this.beginCheck = beginCheck;
    this.trackCommits = trackCommits;
    this.queue = queue;
    this.executor = executor;
    this.onEnd = onEnd;
    retention = snapshot.getObjects().retain();
  }

  StoredSnapshot getSnapshot() {
    return snapshot;
  }

  boolean isValid() {
    return valid;
  }

  SnapshotCheck getCheck() {
    return requireNonNull(check);
  }

  boolean tryFinishStagedMerge() {
    return stagedMerge != null && stagedMerge.tryFinish();
  }

  @Override
  public void run() {
    try {
      if (!snapshot.getObjects().isDeleted()) {
        if (stagedMerge == null ? checkNextChunk() : continueStaging(stagedMerge)) {
          return;
        }
        valid = getCheck().isValid();
      }
    } catch (CorruptRecordException e) {
      // The listeners read that chunk again, and start its repair.
      valid = false;
    }
    retention.cancel();
    try {
      onEnd.accept(this);
    } finally {
      endStaging();
    }
  }

  /** Returns whether this verification runs again. */
  private boolean checkNextChunk() {
    if (check == null) {
      chunks = snapshot.listPlaintext(key);
      check = beginCheck.apply(chunks.get(0));
      nextChunkIndex = 1;
    }
    if (nextChunkIndex < chunks.size() && trackCommits != null) {
      check.compareChunk(chunks.get(nextChunkIndex++));
    } else if (nextChunkIndex < chunks.size()) {
      check.addChunk(chunks.get(nextChunkIndex++));
    }
    if (nextChunkIndex == chunks.size()) {
      return trackCommits != null && check.isValid() && startStaging(trackCommits);
    }
    executor.execute(this);
    return true;
  }

  private boolean startStaging(Supplier<Consumer<SnapshotInstaller>> commits) {
    if (queue.owner != null) {
      check = null;
      queue.waiting.add(this);
      return true;
    }
    stagedMerge =
        stagingCount++ < MAX_STAGING_COUNT ? getCheck().stageMerge(chunks, commits.get()) : null;
    if (stagedMerge == null) {
      return false;
    }
    queue.owner = this;
    executor.execute(this);
    return true;
  }

  private boolean continueStaging(StagedMerge merge) {
    StagedMerge.Status status = merge.getStatus();
    if (status == StagedMerge.Status.RUNNING) {
      merge.runStep(() -> executor.execute(this));
    } else if (status == StagedMerge.Status.DISCARDED) {
      endStaging();
      check = null;
      executor.execute(this);
    }
    return status != StagedMerge.Status.READY;
  }

  private void endStaging() {
    if (stagedMerge != null) {
      stagedMerge.discard();
      stagedMerge = null;
      queue.owner = null;
      queue.waiting.forEach(executor::execute);
      queue.waiting.clear();
    }
  }
}
