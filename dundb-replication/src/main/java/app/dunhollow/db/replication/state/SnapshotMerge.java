package app.dunhollow.db.replication.state;

import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.snapshot.ChunkPipeline;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import java.util.function.BooleanSupplier;

/** The merge of a verified snapshot into tables that have rows. It can pause after any chunk. */
final class SnapshotMerge {
  private final StoredSnapshot snapshot;
  private final ChunkPipeline pipeline;
  private final ConcurrentCommits concurrentCommits;
  private int nextIndex = 1;

  /** The installer knows the concurrent commits up to this log position. */
  private long logEnd;

  SnapshotMerge(
      StoredSnapshot snapshot, ChunkPipeline pipeline, ConcurrentCommits concurrentCommits) {
    this.snapshot = snapshot;
    this.pipeline = pipeline;
    this.concurrentCommits = concurrentCommits;
  }

  /**
   * Merges at least one chunk, and more until {@code isSliceOver}. Returns whether it has ended.
   */
  boolean mergeChunks(long newLogEnd, KeyRing keyRing, BooleanSupplier isSliceOver) {
    Manifest manifest = snapshot.getManifest();
    if (logEnd == 0 || newLogEnd > logEnd) {
      concurrentCommits.addCommits(manifest, pipeline.getInstaller(), logEnd, keyRing);
      logEnd = newLogEnd;
    }
    while (nextIndex < manifest.getChunkCount()) {
      pipeline.installChunk(nextIndex++);
      if (nextIndex < manifest.getChunkCount() && isSliceOver.getAsBoolean()) {
        return false;
      }
    }
    if (!pipeline.getInstaller().finish()) {
      throw StorageException.forFailure(
          "The merge of a verified snapshot failed: slot=" + snapshot.getSlot(), null);
    }
    return true;
  }
}
