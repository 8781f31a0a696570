package app.dunhollow.db.core.state;

import com.google.protobuf.ByteString;

/** Receives the chunks of a new snapshot from index 1 on, in order. */
public interface SnapshotDraft {
  SnapshotBase getBase();

  /**
   * Returns whether a peer waits for the snapshot, so that optional rewrites should not delay it.
   */
  boolean isUrgent();

  /** Appends the stored chunk at {@code baseIndex} of the base. */
  void reuseChunk(int baseIndex);

  /** Appends a new chunk of at most 32 MiB. */
  void addChunk(ByteString chunk);
}
