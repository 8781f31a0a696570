package app.dunhollow.db.rig.bench;

import app.dunhollow.db.core.state.SnapshotBase;
import app.dunhollow.db.core.state.SnapshotDraft;
import app.dunhollow.db.core.state.SnapshotSource;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** The plaintext chunks of a snapshot in memory, header first, and those of them that are new. */
final class ChunkList implements SnapshotDraft, SnapshotBase {
  /** Replication adds a hash, a size, a key, a nonce and a tag to each chunk. */
  private static final int INDEX_BYTES_PER_CHUNK = 39 + 16;

  private static final int CIPHER_BYTES_PER_CHUNK = 28;

  private final List<ByteString> chunks = new ArrayList<>(List.of(ByteString.EMPTY));
  private final List<ByteString> newChunks = new ArrayList<>();
  private ChunkList base = this;

  /** Returns a snapshot in the format of feature level 1. */
  static ChunkList encodeWhole(SnapshotSource source) {
    try (source) {
      ChunkList list = new ChunkList();
      return list.setHeader(source.writeChunks(list::addChunk));
    }
  }

  /** Returns the next snapshot after this one, which can be empty. */
  ChunkList encodeNext(SnapshotSource source) {
    try (source) {
      ChunkList next = new ChunkList();
      next.base = this;
      next.setHeader(source.writeReusableChunks(next)).base = next;
      return next;
    }
  }

  List<ByteString> getChunks() {
    return chunks;
  }

  long countBytes() {
    return countBytes(chunks);
  }

  /** Returns what a writer uploads to a host that has the previous snapshot. */
  long countNewBytes() {
    return countBytes(newChunks);
  }

  @Override
  public SnapshotBase getBase() {
    return base;
  }

  @Override
  public boolean isUrgent() {
    return false;
  }

  @Override
  public void reuseChunk(int baseIndex) {
    chunks.add(base.chunks.get(baseIndex));
  }

  @Override
  public void addChunk(ByteString chunk) {
    chunks.add(chunk);
    newChunks.add(chunk);
  }

  @Override
  public ByteString getHeader() {
    return chunks.get(0);
  }

  @Override
  public boolean isStored(int chunkIndex) {
    return true;
  }

  @Override
  public boolean tryStoreChunk(int chunkIndex, ByteString chunk) {
    return chunk.equals(chunks.get(chunkIndex));
  }

  private ChunkList setHeader(ByteString header) {
    chunks.set(0, header);
    newChunks.add(header);
    return this;
  }

  private long countBytes(List<ByteString> sentChunks) {
    return sentChunks.stream().mapToLong(chunk -> chunk.size() + CIPHER_BYTES_PER_CHUNK).sum()
        + (long) INDEX_BYTES_PER_CHUNK * chunks.size();
  }
}
