package app.dunhollow.db.internal.jdbc;

import app.dunhollow.db.Cursor;
import app.dunhollow.db.Row;
import app.dunhollow.db.internal.engine.GroupReader;
import app.dunhollow.db.tables.row.Values;
import app.dunhollow.db.tables.sql.Names;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** A cursor that reads ahead to find the type of a column, since in SQLite only values have one. */
final class BufferedCursor {
  private static final int MAX_BUFFERED_ROWS = 1_000;
  private static final long MAX_BUFFERED_BYTES = 1 << 20;

  private final Cursor cursor;
  private final Deque<Row> bufferedRows = new ArrayDeque<>();
  private boolean exhausted;

  BufferedCursor(Cursor cursor) {
    this.cursor = cursor;
  }

  @Nullable Row readRow() {
    return bufferedRows.isEmpty() ? cursor.readRow() : bufferedRows.remove();
  }

  /**
   * Returns whether the remaining rows have only integers or NULL in a column. Its declared type
   * decides for the rows beyond the buffer.
   */
  boolean hasOnlyIntegers(int columnIndex) {
    boolean isDeclaredInteger =
        !exhausted
            && cursor instanceof GroupReader.OpenCursor open
            && Names.normalize(open.readDeclaredType(columnIndex)).contains("int");
    long byteCount = 0;
    for (Row row : bufferedRows) {
      byteCount += Values.estimateSize(row.getValues());
    }
    while (!exhausted
        && (cursor instanceof ListCursor
            || (bufferedRows.size() < MAX_BUFFERED_ROWS && byteCount < MAX_BUFFERED_BYTES))) {
      Row row = cursor.readRow();
      exhausted = row == null;
      if (row != null) {
        bufferedRows.add(row);
        byteCount += Values.estimateSize(row.getValues());
      }
    }
    return (exhausted || isDeclaredInteger)
        && bufferedRows.stream()
            .map(row -> row.getValue(columnIndex))
            .allMatch(value -> value == null || value instanceof Long);
  }

  void close() {
    cursor.close();
  }
}
