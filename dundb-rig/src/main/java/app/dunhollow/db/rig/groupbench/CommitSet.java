package app.dunhollow.db.rig.groupbench;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.state.ReplicatedState;
import app.dunhollow.db.core.state.SnapshotDraft;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.core.state.SnapshotSource;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** The numbers of the commits that a device holds, in place of its tables. */
final class CommitSet implements ReplicatedState {
  /** The size of a commit that inserts one row of the heal benchmark's notes. */
  private static final int PAYLOAD_BYTES = 240;

  private static final int SNAPSHOT_BYTES_PER_COMMIT = 70;
  private static final int CHUNK_BYTES = 56_000;
  private static final ByteString HEADER = ByteString.copyFromUtf8("header");

  private final BitSet numbers = new BitSet();
  private final IntConsumer onNewCommit;
  private final int rowBytes;

  /** Each snapshot also has {@code rowBytes} of rows that no commit changes. */
  CommitSet(int rowBytes, IntConsumer onNewCommit) {
    this.rowBytes = rowBytes;
    this.onNewCommit = onNewCommit;
  }

  static ByteString createPayload(int number) {
    return ByteString.copyFrom(ByteBuffer.allocate(PAYLOAD_BYTES).putInt(number).array());
  }

  /** Returns whether the commits from 0 to {@code commitCount - 1} are all held. */
  boolean containsFirst(int commitCount) {
    return numbers.nextClearBit(0) >= commitCount;
  }

  int countCommits() {
    return numbers.cardinality();
  }

  @Override
  public void applyCommit(MachineId author, ByteString payload, boolean byAdmin) {
    if (payload.size() == PAYLOAD_BYTES) {
      addCommit(payload.asReadOnlyByteBuffer().getInt());
    }
  }

  @Override
  public void applyCoveredCommit(MachineId author, ByteString payload, boolean byAdmin) {
    applyCommit(author, payload, byAdmin);
  }

  @Override
  public long getOverwriteCount() {
    return 0;
  }

  @Override
  public boolean hasUnknownCommitFormat(ByteString payload) {
    return false;
  }

  @Override
  public boolean hasUndefinedTable(MachineId author, ByteString payload) {
    return false;
  }

  @Override
  public boolean hasUnknownSnapshotFormat(ByteString header) {
    return false;
  }

  @Override
  public BigInteger getRequiredCommitCount(ByteString payload) {
    return BigInteger.ZERO;
  }

  @Override
  public boolean isValidSnapshot(Iterator<ByteString> chunks, BigInteger commitCount) {
    return true;
  }

  @Override
  public void clear() {
    throw new IllegalStateException("A device rebuilds its tables, expected no damage");
  }

  @Override
  public SnapshotInstaller beginSnapshot(ByteString header, BigInteger commitCount) {
    return new SnapshotInstaller() {
      @Override
      public void addConcurrentCommit(MachineId author, ByteString payload) {}

      @Override
      public void installChunk(int chunkIndex, ByteString chunk) {
        BitSet.valueOf(chunk.toByteArray()).stream().forEach(CommitSet.this::addCommit);
      }

      @Override
      public boolean finish() {
        return true;
      }
    };
  }

  @Override
  public SnapshotSource openSnapshot() {
    BitSet pinned = (BitSet) numbers.clone();
    return new SnapshotSource() {
      @Override
      public ByteString writeChunks(Consumer<ByteString> sink) {
        listChunks(pinned).forEach(sink);
        return HEADER;
      }

      @Override
      public ByteString writeReusableChunks(SnapshotDraft draft) {
        List<ByteString> chunks = listChunks(pinned);
        for (int index = 1; index <= chunks.size(); index++) {
          if (index < chunks.size()
              && !draft.getBase().getHeader().isEmpty()
              && draft.getBase().isStored(index)) {
            draft.reuseChunk(index);
          } else {
            draft.addChunk(chunks.get(index - 1));
          }
        }
        return HEADER;
      }

      @Override
      public Map<String, Long> computeTableDigests() {
        return Map.of("commits", (long) pinned.hashCode());
      }

      @Override
      public boolean isDerivableFrom(
          List<ByteString> chunks,
          BigInteger commitCount,
          Consumer<BiConsumer<MachineId, ByteString>> commits) {
        return true;
      }

      @Override
      public void close() {}
    };
  }

  /** Only the last chunk names commits. */
  private List<ByteString> listChunks(BitSet pinned) {
    List<ByteString> chunks = new ArrayList<>();
    for (int offset = 0; offset < rowBytes; offset += CHUNK_BYTES) {
      chunks.add(ByteString.copyFrom(new byte[Math.min(CHUNK_BYTES, rowBytes - offset)]));
    }
    int byteCount = 1 + SNAPSHOT_BYTES_PER_COMMIT * pinned.length();
    chunks.add(ByteString.copyFrom(Arrays.copyOf(pinned.toByteArray(), byteCount)));
    return chunks;
  }

  private void addCommit(int number) {
    if (!numbers.get(number)) {
      numbers.set(number);
      onNewCommit.accept(number);
    }
  }
}
