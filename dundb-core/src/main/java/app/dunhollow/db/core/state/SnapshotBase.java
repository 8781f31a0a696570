package app.dunhollow.db.core.state;

import com.google.protobuf.ByteString;

/**
 * An existing snapshot whose chunks may equal those of this device's rows. Its header has index 0.
 * The methods are called on a background thread.
 */
public interface SnapshotBase {
  /** Returns the header chunk, or an empty value if there is no such snapshot. */
  ByteString getHeader();

  boolean isStored(int chunkIndex);

  /** Stores {@code chunk} and returns true if it is the chunk at {@code chunkIndex}. */
  boolean tryStoreChunk(int chunkIndex, ByteString chunk);
}
