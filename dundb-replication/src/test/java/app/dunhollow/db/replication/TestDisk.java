package app.dunhollow.db.replication;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.state.ReplicatedState;
import app.dunhollow.db.core.state.SnapshotBase;
import app.dunhollow.db.core.state.SnapshotDraft;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.core.state.TableComparison;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.core.storage.MemoryGroupStore;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.ManifestBody;
import app.dunhollow.db.replication.proto.SnapshotRecord;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** A store with a set of rows in place of SQL tables. A commit's payload is one row. */
public final class TestDisk implements GroupStore, ReplicatedState {
  /** Starts a row that continues with the commit count that it requires. */
  public static final String COUNT_PREFIX = "after commit ";

  /** Starts a row that only a disk with {@link #upgraded} can apply. */
  public static final String LATER_FORMAT_PREFIX = "later format ";

  /** Starts a row that continues with the prefix of the rows that it deletes. */
  public static final String DELETE_PREFIX = "delete ";

  /** Starts a row that continues with the row that defines its table. */
  public static final String TABLE_PREFIX = "in table ";

  private long overwriteCount;
  private MemoryGroupStore records = new MemoryGroupStore();
  private Set<String> committedRows = new TreeSet<>();
  private Set<String> rows = new TreeSet<>();
  public boolean full;

  /** Whether this disk reads the later formats, and writes its snapshots in one. */
  public boolean upgraded;

  /** Thrown once, by the next call of {@link #applyCommit}. */
  public Error nextApplyError;

  /** Runs at each call of {@link #applyCommit}. */
  public Runnable onApply = () -> {};

  /** Runs before the merge of each chunk of a snapshot. */
  public Runnable onInstall = () -> {};

  public long createdAtMillis = Long.MAX_VALUE;
  public boolean buildsNoSnapshots;

  /**
   * Whether a snapshot's header lists a hash of each chunk's row, by which a later one reuses it.
   */
  public boolean reusesChunks;

  public boolean buildsInvalidSnapshots;

  /** Whether every checkpoint seems to equal the rows. */
  public boolean approvesCheckpoints;

  /** Runs when the rows are compared with a snapshot and the later commits. */
  public Runnable onDerivationCheck = () -> {};

  public boolean exceedsSnapshotLimit;
  public boolean acceptsInvalidSnapshots;
  public int commitCount;
  public int installedSnapshotCount;
  public int builtSnapshotCount;
  public final List<String> receivedRows = new ArrayList<>();
  public final List<String> concurrentRows = new ArrayList<>();
  public final List<String> coveredRows = new ArrayList<>();

  public TestDisk copy() {
    TestDisk copy = new TestDisk();
    copy.records = records.copy();
    copy.createdAtMillis = createdAtMillis;
    copy.committedRows.addAll(committedRows);
    copy.rollback();
    return copy;
  }

  public Set<String> getRows() {
    return committedRows;
  }

  /** Returns the record key of the first object of a chunk of the snapshot in {@code slot}. */
  public ByteString findChunkKey(long slot, int chunkIndex) {
    SnapshotRecord record =
        new RecordStore(this)
            .getMessage(RecordType.MANIFEST.createKey(slot), SnapshotRecord.parser());
    return record.hasSharedManifest()
        ? RecordType.CHUNK
            .createKey(0)
            .concat(
                RefusedInputException.parseInput(
                        ManifestBody.parser(), record.getSharedManifest().getBody())
                    .getChunks(chunkIndex)
                    .getHash())
        : RecordType.CHUNK.createKey(slot, chunkIndex);
  }

  public void corruptRecord(ByteString key) {
    byte[] value = records.get(key).toByteArray();
    value[value.length / 2] ^= 1;
    SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
    changes.put(key, Bytes.wrap(value));
    records.commit(changes);
  }

  @Override
  public ByteString get(ByteString key) {
    return records.get(key);
  }

  @Override
  public void scan(
      ByteString startKey, ByteString endKey, BiPredicate<ByteString, ByteString> visitor) {
    records.scan(startKey, endKey, visitor);
  }

  @Override
  public void commit(SortedMap<ByteString, ByteString> changes) {
    if (full) {
      throw StorageException.forFullDisk("The test disk is full", null);
    }
    commitCount++;
    records.commit(changes);
    committedRows = new TreeSet<>(rows);
  }

  @Override
  public void rollback() {
    rows = new TreeSet<>(committedRows);
  }

  @Override
  public void applyCommit(MachineId author, ByteString payload, boolean byAdmin) {
    Error error = nextApplyError;
    nextApplyError = null;
    if (error != null) {
      throw error;
    }
    onApply.run();
    addRow(payload.toStringUtf8());
  }

  @Override
  public void applyCoveredCommit(MachineId author, ByteString payload, boolean byAdmin) {
    coveredRows.add(payload.toStringUtf8());
    applyCommit(author, payload, byAdmin);
  }

  @Override
  public long getOverwriteCount() {
    return overwriteCount;
  }

  private void addRow(String row) {
    receivedRows.add(row);
    rows.add(row);
    if (row.startsWith(DELETE_PREFIX)) {
      overwriteCount++;
      rows.removeIf(stored -> stored.startsWith(row.substring(DELETE_PREFIX.length())));
    }
  }

  @Override
  public boolean hasUnknownCommitFormat(ByteString payload) {
    return !upgraded && payload.toStringUtf8().startsWith(LATER_FORMAT_PREFIX);
  }

  @Override
  public boolean hasUndefinedTable(MachineId author, ByteString payload) {
    String row = payload.toStringUtf8();
    return row.startsWith(TABLE_PREFIX) && !rows.contains(row.substring(TABLE_PREFIX.length()));
  }

  @Override
  public boolean hasUnknownSnapshotFormat(ByteString headerChunk) {
    return hasUnknownCommitFormat(headerChunk);
  }

  @Override
  public BigInteger getRequiredCommitCount(ByteString payload) {
    String row = payload.toStringUtf8();
    return row.startsWith(COUNT_PREFIX)
        ? new BigInteger(row.substring(COUNT_PREFIX.length()))
        : BigInteger.ZERO;
  }

  @Override
  public boolean isValidSnapshot(Iterator<ByteString> chunks, BigInteger commitCount) {
    return acceptsInvalidSnapshots
        || chunks.next().toStringUtf8().replace(LATER_FORMAT_PREFIX, "").startsWith("valid");
  }

  @Override
  public SnapshotInstaller beginSnapshot(ByteString headerChunk, BigInteger commitCount) {
    return new SnapshotInstaller() {
      @Override
      public void addConcurrentCommit(MachineId author, ByteString payload) {
        concurrentRows.add(payload.toStringUtf8());
      }

      @Override
      public void installChunk(int chunkIndex, ByteString chunk) {
        onInstall.run();
        addRow(chunk.toStringUtf8());
      }

      @Override
      public boolean finish() {
        installedSnapshotCount++;
        return isValidSnapshot(List.of(headerChunk).iterator(), commitCount);
      }
    };
  }

  @Override
  public void clear() {
    rows.clear();
  }

  public ByteString readStoredBytes() {
    List<ByteString> values = new ArrayList<>();
    scan(ByteString.EMPTY, ByteString.fromHex("ff"), (key, value) -> values.add(value));
    return ByteString.copyFrom(values);
  }

  @Override
  public SnapshotSource openSnapshot() {
    List<String> pinnedRows =
        buildsInvalidSnapshots ? List.of("row of an invalid snapshot") : List.copyOf(committedRows);
    return buildsNoSnapshots ? null : new RowSource(pinnedRows);
  }

  private final class RowSource implements SnapshotSource {
    private final List<String> pinnedRows;
    private final BitSet reproducedIndexes = new BitSet();

    RowSource(List<String> pinnedRows) {
      this.pinnedRows = pinnedRows;
    }

    @Override
    public ByteString writeChunks(Consumer<ByteString> sink) {
      builtSnapshotCount++;
      if (exceedsSnapshotLimit) {
        throw new LimitExceededException("The snapshot is too large");
      }
      pinnedRows.forEach(row -> sink.accept(ByteString.copyFromUtf8(row)));
      return ByteString.copyFromUtf8(
          (upgraded ? LATER_FORMAT_PREFIX : "") + (buildsInvalidSnapshots ? "invalid" : "valid"));
    }

    @Override
    public ByteString writeReusableChunks(SnapshotDraft draft) {
      if (!reusesChunks) {
        return writeChunks(draft::addChunk);
      }
      List<String> baseHashes = readRowHashes(draft.getBase());
      List<String> hashes = new ArrayList<>();
      List<String> newRows = new ArrayList<>();
      reproduceChunks(draft.getBase());
      for (String row : pinnedRows) {
        int index = baseHashes.indexOf(hashRow(row));
        if (index > 0 && (draft.getBase().isStored(index) || reproducedIndexes.get(index))) {
          draft.reuseChunk(index);
          hashes.add(hashRow(row));
        } else {
          newRows.add(row);
        }
      }
      for (String row : newRows) {
        draft.addChunk(ByteString.copyFromUtf8(row));
        hashes.add(hashRow(row));
      }
      builtSnapshotCount++;
      return ByteString.copyFromUtf8(
          (buildsInvalidSnapshots ? "invalid " : "valid ") + String.join(" ", hashes));
    }

    @Override
    public void reproduceChunks(SnapshotBase base) {
      List<String> baseHashes = readRowHashes(base);
      for (String row : pinnedRows) {
        int index = baseHashes.indexOf(hashRow(row));
        if (index > 0 && !base.isStored(index)) {
          reproducedIndexes.set(index, base.tryStoreChunk(index, ByteString.copyFromUtf8(row)));
        }
      }
    }

    @Override
    public Map<String, Long> computeTableDigests() {
      return Map.of("rows", (long) pinnedRows.hashCode());
    }

    @Override
    public boolean isDerivableFrom(
        List<ByteString> chunks,
        BigInteger commitCount,
        Consumer<BiConsumer<MachineId, ByteString>> commits) {
      onDerivationCheck.run();
      Set<String> knownRows = new TreeSet<>();
      chunks.forEach(chunk -> knownRows.add(chunk.toStringUtf8()));
      commits.accept((author, payload) -> knownRows.add(payload.toStringUtf8()));
      return knownRows.containsAll(pinnedRows);
    }

    @Override
    public TableComparison beginComparison() {
      return new TestComparison(List.copyOf(committedRows), approvesCheckpoints);
    }

    @Override
    public void close() {}
  }

  private static List<String> readRowHashes(SnapshotBase base) {
    return List.of(base.getHeader().toStringUtf8().split(" ", -1));
  }

  private static String hashRow(String row) {
    return Integer.toHexString(row.hashCode());
  }
}
