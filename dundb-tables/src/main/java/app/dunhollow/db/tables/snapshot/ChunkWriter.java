package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.merge.RowHistory;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.Compression;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.snapshot.column.ColumnReader;
import app.dunhollow.db.tables.snapshot.column.ColumnWriter;
import app.dunhollow.db.tables.snapshot.column.Vocabulary;
import app.dunhollow.db.tables.snapshot.format.ColumnBlock;
import app.dunhollow.db.tables.storage.RowChecksums;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Cuts the rows of consecutive tables into chunks, and holds only one chunk's rows in memory. */
final class ChunkWriter {
  private final ColumnWriter writer;
  private final HeaderIndexes headerIndexes;
  private final int targetValueBytes;
  private final Consumer<ByteString> sink;
  private final List<Segment> segments = new ArrayList<>();
  private @Nullable Segment openSegment;
  private final BinaryWriter histories = new BinaryWriter();
  private long valueBytes;
  private long closedFieldCount;

  ChunkWriter(
      Vocabulary vocabulary,
      HeaderIndexes headerIndexes,
      int targetValueBytes,
      Consumer<ByteString> sink) {
    this.writer = new ColumnWriter(vocabulary);
    this.headerIndexes = headerIndexes;
    this.targetValueBytes = targetValueBytes;
    this.sink = sink;
  }

  /** Visits the key values, the base values and the cell values of {@code row}. */
  static void forEachValue(KeyedRow row, Consumer<@Nullable Object> visitor) {
    row.keyValues().forEach(visitor);
    row.state().base().values().values().forEach(visitor);
    row.state().cells().values().forEach(cell -> visitor.accept(cell.value()));
  }

  /** Adds the next row of the current table; {@code columnIds} are those that it has values for. */
  void addRow(KeyedRow row, Set<String> columnIds, RowHistory history) {
    int keyColumnCount = row.keyValues().size();
    if (openSegment != null && openSegment.keyColumnCount() != keyColumnCount) {
      closeSegment();
    }
    if (Math.max(valueBytes, histories.getSize()) >= targetValueBytes
        || countFieldsWithRow(keyColumnCount, columnIds) > ChunkLimits.MAX_FIELD_COUNT) {
      flushChunk();
    }
    if (openSegment == null) {
      openSegment = new Segment(keyColumnCount, new TreeSet<>(), new ArrayList<>());
    }
    openSegment.columnIds().addAll(columnIds);
    if (!history.isEmpty()) {
      histories.writeNumber(segments.size());
      histories.writeNumber(openSegment.rows().size());
      history.writeTo(histories);
    }
    openSegment.rows().add(row);
    forEachValue(row, value -> valueBytes += ColumnReader.measureValue(value));
  }

  /** Ends the open segment; called at the end of each table. */
  void closeSegment() {
    if (openSegment != null) {
      segments.add(openSegment);
      closedFieldCount += openSegment.countFields();
      openSegment = null;
    }
  }

  /**
   * Emits the buffered rows; throws {@link LimitExceededException} if a reader would refuse them.
   */
  void flushChunk() {
    closeSegment();
    if (segments.isEmpty()) {
      return;
    }
    Limits.checkLimit(
        "Field count of a snapshot chunk", closedFieldCount, ChunkLimits.MAX_FIELD_COUNT);
    VersionDictionary dictionary = VersionDictionary.collectVersions(segments);
    dictionary.writeTo(writer, headerIndexes);
    writer.writeCount(segments.size());
    for (Segment segment : segments) {
      new SegmentWriter(writer, segment).writeSegment(dictionary, headerIndexes);
    }
    Limits.checkLimit(
        "Value size of a snapshot chunk in bytes",
        writer.getValueBytes(),
        ChunkLimits.MAX_VALUE_BYTES);
    segments.clear();
    valueBytes = 0;
    closedFieldCount = 0;
    Limits.checkLimit(
        "History size of a snapshot chunk in bytes",
        histories.getSize(),
        ChunkLimits.MAX_HISTORY_BYTES);
    ByteString historyFrame = Compression.compressBytes(histories.takeBytes().toByteArray());
    // The concatenation of two messages has the fields of both.
    ByteString chunk =
        writer
            .finishBlock()
            .concat(
                ColumnBlock.newBuilder()
                    .setHistories(historyFrame)
                    .setHistoryChecksum(RowChecksums.hashBytes(historyFrame))
                    .build()
                    .toByteString());
    Limits.checkLimit("Snapshot chunk size in bytes", chunk.size(), ChunkLimits.MAX_ENCODED_BYTES);
    sink.accept(chunk);
  }

  private long countFieldsWithRow(int keyColumnCount, Set<String> columnIds) {
    if (openSegment == null) {
      return closedFieldCount + ChunkLimits.countRowFields(keyColumnCount, columnIds);
    }
    Set<String> mergedColumnIds = openSegment.columnIds();
    if (!mergedColumnIds.containsAll(columnIds)) {
      mergedColumnIds = new HashSet<>(mergedColumnIds);
      mergedColumnIds.addAll(columnIds);
    }
    return closedFieldCount
        + (openSegment.rows().size() + 1)
            * ChunkLimits.countRowFields(keyColumnCount, mergedColumnIds);
  }
}
