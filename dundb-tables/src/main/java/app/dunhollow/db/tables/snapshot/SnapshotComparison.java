package app.dunhollow.db.tables.snapshot;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.state.SnapshotCheck;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.core.state.StagedMerge;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.merge.LostWrites;
import app.dunhollow.db.tables.merge.Merger;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.row.Values;
import app.dunhollow.db.tables.snapshot.ChunkDecoder.DecodedSegment;
import app.dunhollow.db.tables.snapshot.format.InstallProgress;
import app.dunhollow.db.tables.storage.TableStore;
import app.dunhollow.db.tables.storage.WriteTracker.RowId;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies a snapshot, and finds the rows in which it differs from the tables. It changes no table,
 * so local writes can run between two chunks.
 *
 * <p>The merge skips a row that was equal. A later write to that row has seen the snapshot's state
 * of it, just as if the row had been merged at the time of its comparison.
 */
public final class SnapshotComparison implements SnapshotCheck {
  /** Past this heap size of the kept rows, the merge decodes a chunk that differs again. */
  private static final long MAX_KEPT_BYTES = 8 * 1024 * 1024;

  /** The heap size of a decoded row without its values. */
  private static final int ROW_OVERHEAD_BYTES = 400;

  /** Scattered rows share no page, so one in each chunk takes as long as 20 adjacent ones. */
  private static final int CHUNK_OVERHEAD_BYTES = 8 * 1024;

  /** The rows of a chunk that differ, with their table ids, and the progress after that chunk. */
  record ComparedChunk(List<DecodedSegment> differences, InstallProgress progress) {}

  /** See {@link #stageMerge}. */
  public interface Staging {
    @Nullable StagedMerge startMerge(
        SnapshotComparison comparison,
        List<ByteString> chunks,
        Consumer<SnapshotInstaller> addConcurrentCommits);
  }

  /** The table id of each segment of a chunk, and the sorted hashes of its differing rows' keys. */
  @SuppressWarnings("ArrayRecordComponent") // A million boxed hashes would take 20 MB.
  private record DifferingChunk(int chunkIndex, List<ByteString> tableIds, int[] keyHashes) {}

  private final TableStore store;
  private final ByteString headerChunk;
  private final BigInteger commitCount;
  private final Staging staging;
  private final List<DifferingChunk> differingChunks = new ArrayList<>();
  private long differingBytes;
  private final BooleanSupplier hasKeptRows;
  private final InstallProgress.Builder progress = InstallProgress.newBuilder();
  private final Map<Integer, ComparedChunk> chunksByIndex = new HashMap<>();
  private final Map<ByteString, Set<ByteString>> historyKeysByTable = new HashMap<>();
  private long keptBytes;

  /** Null once the snapshot has proved invalid. */
  private @Nullable SnapshotVerifier verifier;

  /** {@code hasKeptRows} returns false once the tables have been cleared or rolled back. */
  SnapshotComparison(
      TableStore store,
      ByteString headerChunk,
      BigInteger commitCount,
      BooleanSupplier hasKeptRows,
      Staging staging) {
    this.headerChunk = headerChunk;
    this.commitCount = commitCount;
    this.staging = staging;
    this.store = store;
    this.hasKeptRows = hasKeptRows;
    try {
      verifier = new SnapshotVerifier(store, headerChunk, commitCount, progress);
    } catch (MalformedDataException | InvalidSqlException e) {
      verifier = null;
    }
  }

  @Override
  public void addChunk(ByteString chunk) {
    verifyChunk(chunk);
  }

  @Override
  public void compareChunk(ByteString chunk) {
    List<DecodedSegment> segments = verifyChunk(chunk);
    if (verifier == null || !hasKeptRows.getAsBoolean()) {
      return;
    }
    List<DecodedSegment> differences = new ArrayList<>();
    for (DecodedSegment segment : segments) {
      List<KeyedRow> rows = findDifferingRows(segment);
      if (!rows.isEmpty()) {
        differences.add(
            new DecodedSegment(segment.tableId(), rows, List.of(), 0, segment.histories()));
      }
    }
    if (!differences.isEmpty()) {
      addDifferingChunk(chunk.size(), segments, differences);
    }
    // Decoding costs little beside the merge of most rows of a chunk.
    if (2 * countRows(differences) <= countRows(segments)) {
      long byteCount = differences.isEmpty() ? 0 : estimateSize(differences, segments);
      if (keptBytes + byteCount <= MAX_KEPT_BYTES) {
        keptBytes += byteCount;
        chunksByIndex.put(
            progress.getChunkIndex(), new ComparedChunk(differences, progress.build()));
      }
    }
  }

  @Override
  public boolean isValid() {
    return verifier != null && verifier.isComplete();
  }

  @Override
  public @Nullable StagedMerge stageMerge(
      List<ByteString> chunks, Consumer<SnapshotInstaller> addConcurrentCommits) {
    return isUsable() ? staging.startMerge(this, chunks, addConcurrentCommits) : null;
  }

  /** Returns a measure of both the time and the disk space that the merge takes. */
  public long estimateDifferingBytes() {
    return differingBytes;
  }

  /** Merges the header into {@code copy}. Continue with {@link #listChunkMerges}. */
  public SnapshotMerger beginMerge(TableStore copy, Merger copyMerger) {
    SnapshotMerger merger =
        new SnapshotMerger(copy, copyMerger, headerChunk, commitCount, () -> {});
    merger.setProgress(progress.build());
    return merger;
  }

  /**
   * Returns one action for each of {@code chunks} that can have a differing row among {@code
   * selectedRows}, which merges those. Null selects all rows.
   */
  public List<Runnable> listChunkMerges(
      SnapshotMerger merger, List<ByteString> chunks, @Nullable Set<RowId> selectedRows) {
    Set<Integer> selectedHashes = new HashSet<>();
    if (selectedRows != null) {
      selectedRows.forEach(row -> selectedHashes.add(row.key().hashCode()));
    }
    List<Runnable> merges = new ArrayList<>();
    for (DifferingChunk chunk : differingChunks) {
      if (selectedRows == null || containsAny(chunk.keyHashes(), selectedHashes)) {
        merges.add(
            () ->
                merger.mergeVerifiedRows(
                    chunk.chunkIndex(),
                    decodeRows(chunk, chunks.get(chunk.chunkIndex()), selectedRows)));
      }
    }
    return merges;
  }

  private static boolean containsAny(int[] sortedHashes, Set<Integer> hashes) {
    return hashes.size() < sortedHashes.length
        ? hashes.stream().anyMatch(hash -> Arrays.binarySearch(sortedHashes, hash) >= 0)
        : Arrays.stream(sortedHashes).anyMatch(hashes::contains);
  }

  private List<DecodedSegment> decodeRows(
      DifferingChunk chunk, ByteString content, @Nullable Set<RowId> selectedRows) {
    List<DecodedSegment> segments = requireNonNull(verifier).decodeChunk(content);
    List<DecodedSegment> selection = new ArrayList<>();
    for (int index = 0; index < segments.size(); index++) {
      ByteString tableId = chunk.tableIds().get(index);
      List<KeyedRow> rows = new ArrayList<>(segments.get(index).rows());
      rows.removeIf(
          row ->
              Arrays.binarySearch(chunk.keyHashes(), row.key().hashCode()) < 0
                  || (selectedRows != null
                      && !selectedRows.contains(new RowId(tableId, row.key()))));
      if (!rows.isEmpty()) {
        selection.add(
            new DecodedSegment(tableId, rows, List.of(), 0, segments.get(index).histories()));
      }
    }
    return selection;
  }

  private void addDifferingChunk(
      int chunkBytes, List<DecodedSegment> segments, List<DecodedSegment> differences) {
    int[] keyHashes =
        differences.stream()
            .flatMap(segment -> segment.rows().stream())
            .mapToInt(row -> row.key().hashCode())
            .sorted()
            .toArray();
    differingChunks.add(
        new DifferingChunk(
            progress.getChunkIndex(),
            segments.stream().map(DecodedSegment::tableId).collect(Collectors.toList()),
            keyHashes));
    differingBytes +=
        Math.min(chunkBytes, CHUNK_OVERHEAD_BYTES)
            + (long) keyHashes.length * (ROW_OVERHEAD_BYTES + chunkBytes / countRows(segments));
  }

  boolean isUsable() {
    return isValid() && hasKeptRows.getAsBoolean();
  }

  /** Returns null if the merge must decode the chunk at {@code chunkIndex}. */
  @Nullable ComparedChunk findChunk(int chunkIndex) {
    return chunksByIndex.get(chunkIndex);
  }

  /** Returns the segments of the next chunk, each with its table id. */
  private List<DecodedSegment> verifyChunk(ByteString chunk) {
    List<DecodedSegment> segments = new ArrayList<>();
    try {
      if (verifier != null) {
        verifier.addChunk(
            verifier.decodeChunk(chunk),
            (tableId, segment) ->
                segments.add(
                    new DecodedSegment(
                        tableId,
                        segment.rows(),
                        List.of(),
                        segment.digest(),
                        segment.histories())));
      }
    } catch (MalformedDataException e) {
      verifier = null;
    }
    return segments;
  }

  /** A row with a history on either side counts as differing, because the merge combines those. */
  private List<KeyedRow> findDifferingRows(DecodedSegment segment) {
    List<KeyedRow> rows = segment.rows();
    BitSet equalIndexes = new BitSet();
    store
        .getRows(segment.tableId())
        .findRows(
            rows,
            (stored, index) ->
                equalIndexes.set(index, stored.state().equals(rows.get(index).state())));
    Set<ByteString> historyKeys =
        historyKeysByTable.computeIfAbsent(segment.tableId(), this::readHistoryKeys);
    List<KeyedRow> differingRows = new ArrayList<>();
    for (int index = 0; index < rows.size(); index++) {
      ByteString key = rows.get(index).key();
      if (!equalIndexes.get(index)
          || historyKeys.contains(key)
          || segment.histories().containsKey(key)) {
        differingRows.add(rows.get(index));
      }
    }
    return differingRows;
  }

  private Set<ByteString> readHistoryKeys(ByteString tableId) {
    Set<ByteString> keys = new HashSet<>();
    new LostWrites(store.getConnection()).forEachKeyWithHistory(tableId, keys::add);
    return keys;
  }

  private static int countRows(List<DecodedSegment> segments) {
    return segments.stream().mapToInt(segment -> segment.rows().size()).sum();
  }

  /** The blobs of a chunk's {@code segments} share one array, which any kept blob retains. */
  private static long estimateSize(
      List<DecodedSegment> differences, List<DecodedSegment> segments) {
    return (long) ROW_OVERHEAD_BYTES * countRows(differences)
        + streamValues(differences).mapToLong(Values::estimateValueSize).sum()
        + streamValues(segments)
            .mapToLong(value -> value instanceof ByteString blob ? blob.size() : 0)
            .sum();
  }

  private static Stream<@Nullable Object> streamValues(List<DecodedSegment> segments) {
    return segments.stream()
        .flatMap(segment -> segment.rows().stream())
        .flatMap(
            row ->
                Stream.concat(
                    row.state().base().values().values().stream(),
                    row.state().cells().values().stream().map(Cell::value)));
  }
}
