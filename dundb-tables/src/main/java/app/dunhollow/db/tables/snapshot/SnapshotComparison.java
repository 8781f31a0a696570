package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.core.state.SnapshotCheck;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.merge.LostWrites;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.row.Values;
import app.dunhollow.db.tables.snapshot.ChunkDecoder.DecodedSegment;
import app.dunhollow.db.tables.snapshot.format.InstallProgress;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies a snapshot, and finds the rows in which it differs from the tables. It changes no table,
 * so local writes can run between two chunks.
 *
 * <p>The merge skips a row that was equal. A later write to that row has seen the snapshot's state
 * of it, just as if the row had been merged at the time of its comparison.
 */
final class SnapshotComparison implements SnapshotCheck {
  /** Past this heap size of the kept rows, the merge decodes a chunk that differs again. */
  private static final long MAX_KEPT_BYTES = 8 * 1024 * 1024;

  /** The heap size of a decoded row without its values. */
  private static final int ROW_OVERHEAD_BYTES = 400;

  /** The rows of a chunk that differ, with their table ids, and the progress after that chunk. */
  record ComparedChunk(List<DecodedSegment> differences, InstallProgress progress) {}

  private final TableStore store;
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
      BooleanSupplier hasKeptRows) {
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
