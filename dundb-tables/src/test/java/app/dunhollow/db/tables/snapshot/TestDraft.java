package app.dunhollow.db.tables.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.state.SnapshotBase;
import app.dunhollow.db.core.state.SnapshotDraft;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.tables.TestDevice;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Collects a reusable snapshot on a base, of which the builder stores only {@code storedIndexes}.
 */
final class TestDraft implements SnapshotDraft, SnapshotBase {
  static final TestSnapshot NO_BASE = new TestSnapshot(List.of(ByteString.EMPTY));

  final BitSet storedIndexes = new BitSet();
  final List<ByteString> newChunks = new ArrayList<>();
  int reproducedCount;
  boolean urgent;
  private final TestSnapshot base;
  private final List<ByteString> chunks = new ArrayList<>();

  TestDraft(TestSnapshot base) {
    this.base = base;
    storedIndexes.set(0, base.chunks().size());
  }

  TestSnapshot buildSnapshot(TestDevice device, int chunkValueBytes) {
    try (SnapshotSource source = device.database.openSnapshot(chunkValueBytes)) {
      chunks.add(0, source.writeReusableChunks(this));
      return new TestSnapshot(chunks);
    }
  }

  int countReusedChunks() {
    return chunks.size() - 1 - newChunks.size();
  }

  @Override
  public SnapshotBase getBase() {
    return this;
  }

  @Override
  public boolean isUrgent() {
    return urgent;
  }

  @Override
  public void reuseChunk(int baseIndex) {
    assertThat(isStored(baseIndex)).isTrue();
    chunks.add(base.chunks().get(baseIndex));
  }

  @Override
  public void addChunk(ByteString chunk) {
    chunks.add(chunk);
    newChunks.add(chunk);
  }

  @Override
  public ByteString getHeader() {
    return base.chunks().get(0);
  }

  @Override
  public boolean isStored(int chunkIndex) {
    return storedIndexes.get(chunkIndex);
  }

  @Override
  public boolean tryStoreChunk(int chunkIndex, ByteString chunk) {
    boolean equal = chunk.equals(base.chunks().get(chunkIndex));
    storedIndexes.set(chunkIndex, equal);
    reproducedCount += equal ? 1 : 0;
    return equal;
  }
}
