package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.tables.merge.RowHistory;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.snapshot.column.ColumnReader;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A row, or a part of a split one, on its way into a reusable chunk.
 *
 * @param weight the size by which chunks are cut; about four times the encoded size
 */
record ChunkRow(
    int sequenceIndex, KeyedRow row, Set<String> columnIds, RowHistory history, int weight) {
  /** Rows that are no longer live seldom change, so their chunks can be larger. */
  private static final int DELETED_WEIGHT_DIVISOR = 3;

  static ChunkRow of(int sequenceIndex, KeyedRow row, RowHistory history) {
    AtomicInteger byteCount = new AtomicInteger();
    ChunkWriter.forEachValue(row, value -> byteCount.addAndGet(ColumnReader.measureValue(value)));
    if (!row.state().isVisible() && row.state().cells().isEmpty()) {
      byteCount.set(byteCount.get() / DELETED_WEIGHT_DIVISOR + 1);
    }
    if (!history.isEmpty()) {
      BinaryWriter writer = new BinaryWriter();
      history.writeTo(writer);
      byteCount.addAndGet(writer.getSize());
    }
    return new ChunkRow(sequenceIndex, row, row.state().listColumns(), history, byteCount.get());
  }
}
