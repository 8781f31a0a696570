package app.dunhollow.db.replication.state;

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
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The only path by which a snapshot enters the tables: {@link #verifySnapshot}, and then {@link
 * #mergeSnapshot}. An invalid snapshot leaves no row.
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

  boolean hasUnknownFormat(StoredSnapshot snapshot, SymmetricKey key) {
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

  /** Merges a verified {@code snapshot}; {@code prepare} runs before its first rows. */
  void mergeSnapshot(
      StoredSnapshot snapshot, SymmetricKey key, Consumer<SnapshotInstaller> prepare) {
    verifiedSnapshot = null;
    if (snapshot.getState().getPartlyInstalled()) {
      return;
    }
    ChunkPipeline pipeline = createPipeline(snapshot, key);
    prepare.accept(pipeline.getInstaller());
    IntStream.range(1, snapshot.getManifest().getChunkCount()).forEach(pipeline::installChunk);
    if (!pipeline.getInstaller().finish()) {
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
