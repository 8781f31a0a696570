package app.dunhollow.db.replication.snapshot;

import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.runtime.SpeculativeTask;
import app.dunhollow.db.core.state.SnapshotInstaller;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Installs stored chunks. While one is merged, another thread decrypts and decodes the next. */
public final class ChunkPipeline {
  /** A larger chunk consists of a few large values, which take memory but no time to decode. */
  private static final int MAX_PREFETCH_BYTES = 256 * 1024;

  private record Prefetch(int index, SpeculativeTask<Runnable> merge) {}

  private final StoredSnapshot snapshot;
  private final SnapshotInstaller installer;
  private final SnapshotCipher cipher;
  private final Scheduler scheduler;
  private @Nullable Prefetch prefetch;

  public ChunkPipeline(
      StoredSnapshot snapshot,
      SnapshotInstaller installer,
      SnapshotCipher cipher,
      Scheduler scheduler) {
    this.snapshot = snapshot;
    this.installer = installer;
    this.cipher = cipher;
    this.scheduler = scheduler;
  }

  public SnapshotInstaller getInstaller() {
    return installer;
  }

  /** Merges the stored chunk at {@code index}. */
  public void installChunk(int index) {
    Prefetch current = prefetch;
    prefetch = startPrefetch(index + 1);
    Runnable comparedMerge = installer.findComparedChunk(index);
    if (comparedMerge != null) {
      comparedMerge.run();
    } else if (current != null && current.index() == index) {
      current.merge().getResult().run();
    } else {
      installer.installChunk(index, cipher.decryptChunk(index, snapshot.readChunk(index)));
    }
  }

  private @Nullable Prefetch startPrefetch(int index) {
    if (index >= snapshot.getStoredChunkCount()
        || snapshot.getManifest().getChunkBytes(index) > MAX_PREFETCH_BYTES
        || installer.findComparedChunk(index) != null) {
      return null;
    }
    ByteString ciphertext = snapshot.readChunk(index);
    return new Prefetch(
        index,
        SpeculativeTask.submit(
            scheduler, () -> installer.decodeChunk(index, cipher.decryptChunk(index, ciphertext))));
  }
}
