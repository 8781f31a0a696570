package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.tables.merge.RowHistory;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.snapshot.column.ColumnReader;
import app.dunhollow.db.tables.snapshot.column.Vocabulary;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the rows of consecutive tables, in key order, into the chunks of feature level 1. It holds
 * only one chunk's rows in memory.
 */
final class KeyRangePacker {
  private final ChunkWriter writer;
  private final int targetValueBytes;
  private final Consumer<ByteString> sink;
  private final List<Segment> segments = new ArrayList<>();
  private @Nullable Segment openSegment;
  private final BinaryWriter histories = new BinaryWriter();
  private long valueBytes;
  private long closedFieldCount;

  KeyRangePacker(
      Vocabulary vocabulary,
      HeaderIndexes headerIndexes,
      int targetValueBytes,
      Consumer<ByteString> sink) {
    this.writer = new ChunkWriter(vocabulary, headerIndexes, /* reusable= */ false);
    this.targetValueBytes = targetValueBytes;
    this.sink = sink;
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
      openSegment = new Segment(0, keyColumnCount, new TreeSet<>(), new ArrayList<>());
    }
    openSegment.columnIds().addAll(columnIds);
    if (!history.isEmpty()) {
      histories.writeNumber(segments.size());
      histories.writeNumber(openSegment.rows().size());
      history.writeTo(histories);
    }
    openSegment.rows().add(row);
    ChunkWriter.forEachValue(row, value -> valueBytes += ColumnReader.measureValue(value));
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
    sink.accept(writer.encodeChunk(segments, histories));
    segments.clear();
    valueBytes = 0;
    closedFieldCount = 0;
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
