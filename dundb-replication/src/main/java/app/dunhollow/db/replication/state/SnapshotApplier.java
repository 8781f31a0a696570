package app.dunhollow.db.replication.state;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.state.ReplicatedState;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.snapshot.ChunkPipeline;
import app.dunhollow.db.replication.snapshot.SnapshotCipher;
import app.dunhollow.db.replication.snapshot.SnapshotStore;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.store.CorruptRecordException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The only path by which a snapshot enters the tables: {@link #verifySnapshot}, and then {@link
 * #mergeSnapshot}. An invalid snapshot leaves no row.
 *
 * <p>A merge into tables with rows is part of one store commit, so no query, local write or restart
 * sees a part of it. To keep it short, a {@link SnapshotVerification} first finds the rows that
 * differ, and merges them into a copy of the tables if they are many.
 *
 * <p>A merge into empty tables can be undone. There it is the verification, and starts early, so
 * that it overlaps the download.
 */
public final class SnapshotApplier {
  private final SnapshotStore snapshots;
  private final ReplicatedState tables;
  private final Scheduler scheduler;

  /** The pipeline of the partly installed snapshot. */
  private @Nullable ChunkPipeline earlyPipeline;

  private @Nullable StoredSnapshot verifiedSnapshot;

  /** The verification whose listeners are running. */
  private @Nullable SnapshotVerification endedVerification;

  private final Map<StoredSnapshot, List<Runnable>> verificationListeners = new HashMap<>(0);

  private final SnapshotVerification.StagingQueue stagingQueue =
      new SnapshotVerification.StagingQueue();

  private boolean closed;

  SnapshotApplier(SnapshotStore snapshots, ReplicatedState tables, Scheduler scheduler) {
    this.snapshots = snapshots;
    this.tables = tables;
    this.scheduler = scheduler;
  }

  /**
   * Lets {@code snapshot} be merged ahead of the log. The log must be empty: readers can see a part
   * of the snapshot.
   */
  public void beginEarlyInstall(StoredSnapshot snapshot, SymmetricKey key) {
    if (!snapshot.getState().getPartlyInstalled() && !hasUnknownFormat(snapshot, key)) {
      discardEarlyInstall();
      snapshot.saveState(snapshot.getState().toBuilder().setPartlyInstalled(true));
    }
  }

  /** Merges the first chunk of {@code snapshot} that is stored and not yet installed. */
  public void installNextChunk(StoredSnapshot snapshot, SymmetricKey key) {
    int index = snapshot.getState().getInstalledChunkCount();
    try {
      ChunkPipeline pipeline = getEarlyPipeline(snapshot, key);
      if (index > 0) {
        pipeline.installChunk(index);
      }
    } catch (CorruptRecordException e) {
      discardEarlyInstall();
      throw e;
    }
    snapshot.saveState(snapshot.getState().toBuilder().setInstalledChunkCount(index + 1));
  }

  public boolean hasUnknownFormat(StoredSnapshot snapshot, SymmetricKey key) {
    try {
      return tables.hasUnknownSnapshotFormat(snapshot.openCipher(key).getHeader());
    } catch (CorruptRecordException e) {
      discardEarlyInstall();
      throw e;
    }
  }

  /** Returns whether the completely stored {@code snapshot} matches the manifests of its tables. */
  boolean verifySnapshot(StoredSnapshot snapshot, SymmetricKey key) {
    if (snapshot != verifiedSnapshot) {
      boolean valid =
          snapshot.getState().getPartlyInstalled()
              ? finishEarlyInstall(snapshot, key)
              : tables.isValidSnapshot(snapshot.readPlaintext(key), countCommits(snapshot));
      verifiedSnapshot = valid ? snapshot : null;
    }
    return snapshot == verifiedSnapshot;
  }

  /**
   * Returns whether {@code snapshot} has just passed a verification, which has read every chunk.
   */
  boolean isVerified(StoredSnapshot snapshot) {
    return snapshot == verifiedSnapshot;
  }

  /**
   * Verifies the completely stored {@code snapshot}, one chunk per task, and then runs {@code
   * onEnd}. If it is valid, {@link #verifySnapshot} needs no time in {@code onEnd}.
   */
  public void verifyInSlices(
      StoredSnapshot snapshot, SymmetricKey key, Executor executor, Runnable onEnd) {
    verifyInSlices(snapshot, key, null, executor, onEnd);
  }

  /**
   * With {@code trackCommits}, also prepares a short merge in {@code onEnd}. Each of its results
   * names the concurrent commits to one installer, and at each call only the new ones.
   */
  void verifyInSlices(
      StoredSnapshot snapshot,
      SymmetricKey key,
      @Nullable Supplier<Consumer<SnapshotInstaller>> trackCommits,
      Executor executor,
      Runnable onEnd) {
    List<Runnable> listeners =
        verificationListeners.computeIfAbsent(snapshot, unused -> new ArrayList<>());
    listeners.add(onEnd);
    if (listeners.size() == 1) {
      // The scheduler ends the executor's turn, so a waiting local write runs before the next step.
      new SnapshotVerification(
              snapshot,
              key,
              header -> tables.beginSnapshotCheck(header, countCommits(snapshot)),
              trackCommits,
              stagingQueue,
              step -> scheduler.execute(() -> executor.execute(() -> runUnlessClosed(step))),
              this::runListeners)
          .run();
    }
  }

  /** Ends the verifications, whose log a reload has replaced. */
  public void close() {
    closed = true;
  }

  private void runUnlessClosed(Runnable step) {
    if (!closed) {
      step.run();
    }
  }

  private void runListeners(SnapshotVerification verification) {
    StoredSnapshot snapshot = verification.getSnapshot();
    verifiedSnapshot = verification.isValid() ? snapshot : null;
    endedVerification = verification.isValid() ? verification : null;
    try {
      requireNonNull(verificationListeners.remove(snapshot)).forEach(Runnable::run);
    } finally {
      endedVerification = null;
    }
  }

  /**
   * Merges a verified {@code snapshot}, unless it is already installed.
   *
   * @param addConcurrentCommits gets the installer before the first chunk
   */
  void mergeSnapshot(
      StoredSnapshot snapshot, SymmetricKey key, Consumer<SnapshotInstaller> addConcurrentCommits) {
    verifiedSnapshot = null;
    if (snapshot.getState().getPartlyInstalled()) {
      return;
    }
    SnapshotVerification verification =
        endedVerification != null && endedVerification.getSnapshot() == snapshot
            ? endedVerification
            : null;
    if (verification != null && verification.tryFinishStagedMerge()) {
      return;
    }
    ChunkPipeline pipeline = createPipeline(snapshot, key);
    SnapshotInstaller installer = pipeline.getInstaller();
    addConcurrentCommits.accept(installer);
    if (verification != null) {
      installer.useComparison(verification.getCheck());
    }
    for (int index = 1; index < snapshot.getManifest().getChunkCount(); index++) {
      pipeline.installChunk(index);
    }
    if (!installer.finish()) {
      throw StorageException.forFailure(
          "The merge of a verified snapshot failed: slot=" + snapshot.getSlot(), null);
    }
  }

  /** Removes a partly installed snapshot, whose rows no item of the log accounts for. */
  void discardEarlyInstall() {
    StoredSnapshot snapshot = snapshots.getPartlyInstalled();
    if (snapshot != null) {
      earlyPipeline = null;
      tables.clear();
      snapshots.deleteSnapshot(snapshot);
    }
  }

  private boolean finishEarlyInstall(StoredSnapshot snapshot, SymmetricKey key) {
    while (snapshot.countUninstalledChunks() > 0) {
      installNextChunk(snapshot, key);
    }
    boolean valid = getEarlyPipeline(snapshot, key).getInstaller().finish();
    earlyPipeline = null;
    if (!valid) {
      discardEarlyInstall();
    }
    return valid;
  }

  private ChunkPipeline getEarlyPipeline(StoredSnapshot snapshot, SymmetricKey key) {
    if (earlyPipeline == null) {
      earlyPipeline = createPipeline(snapshot, key);
    }
    return earlyPipeline;
  }

  private ChunkPipeline createPipeline(StoredSnapshot snapshot, SymmetricKey key) {
    SnapshotCipher cipher = snapshot.openCipher(key);
    SnapshotInstaller installer = tables.beginSnapshot(cipher.getHeader(), countCommits(snapshot));
    return new ChunkPipeline(snapshot, installer, cipher, scheduler);
  }

  private static BigInteger countCommits(StoredSnapshot snapshot) {
    return Frontiers.countCommits(snapshot.getManifest().getFrontier());
  }
}
