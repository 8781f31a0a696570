package app.dunhollow.db.tables.query;

import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.row.Values;
import app.dunhollow.db.tables.storage.RowCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The whole result of a statement, with values as {@link RowCursor#readRow} gives them. */
public record StatementResult(
    List<String> columns, List<@Nullable Object[]> rows, long changedRowCount) {
  public static final StatementResult EMPTY = new StatementResult(List.of(), List.of(), 0);

  /** About what a boxed value costs on the heap. */
  private static final int VALUE_OVERHEAD_BYTES = 32;

  /** Reads and closes {@code cursor}; {@code changesRows} marks rows from a RETURNING clause. */
  public static StatementResult readFrom(RowCursor cursor, boolean changesRows) {
    try (cursor) {
      List<String> columns = cursor.readColumnNames();
      List<@Nullable Object[]> rows = new ArrayList<>();
      long byteCount = 0;
      for (@Nullable Object[] row = cursor.readRow(); row != null; row = cursor.readRow()) {
        byteCount += estimateRowBytes(Arrays.asList(row));
        Limits.checkLimit(
            "Result size in bytes (use a cursor for more)", byteCount, Limits.MAX_RESULT_BYTES);
        rows.add(row);
      }
      return new StatementResult(
          columns, rows, changesRows ? rows.size() + cursor.getChangedRowCount() : 0);
    }
  }

  /** Returns what a row with {@code values} counts toward {@link Limits#MAX_RESULT_BYTES}. */
  public static long estimateRowBytes(List<? extends @Nullable Object> values) {
    return Values.estimateSize(values) + (values.size() + 1L) * VALUE_OVERHEAD_BYTES;
  }
}
