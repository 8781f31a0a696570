package app.dunhollow.db.core.state;

import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Merges the chunks that follow a snapshot's header, in order. A commit can occur between any two
 * calls, and after a restart a new installer continues with the first uncommitted chunk.
 */
public interface SnapshotInstaller {
  /**
   * Names a commit that this device has applied and the snapshot lacks, so that conflicts between
   * the two are detected. Called before the first chunk. An empty {@code payload} stands for
   * commits that this device holds only inside another snapshot.
   */
  default void addConcurrentCommit(MachineId author, ByteString payload) {}

  /**
   * Supplies the author and payload of this device's commits, newest first. The merge reads them
   * only for the sum of lost increments.
   */
  default void setOwnCommits(Iterator<Map.Entry<MachineId, ByteString>> commits) {}

  /**
   * Supplies a finished {@code check} of this snapshot. The tables may have merged commits and
   * local writes since it compared its chunks. Called before the first chunk.
   */
  default void useComparison(SnapshotCheck check) {}

  /**
   * Returns a replacement of {@link #installChunk} that merges only the rows that differed in the
   * comparison, or null if the chunk is needed.
   */
  default @Nullable Runnable findComparedChunk(int chunkIndex) {
    return null;
  }

  /** Merges the chunk at {@code chunkIndex}; the header has index 0. */
  void installChunk(int chunkIndex, ByteString chunk);

  /**
   * Does the part of {@link #installChunk} that needs no table, and returns the rest. Thread-safe,
   * and may run ahead of the earlier chunks' merges.
   */
  default Runnable decodeChunk(int chunkIndex, ByteString chunk) {
    return () -> installChunk(chunkIndex, chunk);
  }

  /** Ends the merge; returns false if the snapshot was invalid or a table is incomplete. */
  boolean finish();
}
