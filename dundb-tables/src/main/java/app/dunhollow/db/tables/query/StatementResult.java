package app.dunhollow.db.tables.query;

import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.row.Values;
import app.dunhollow.db.tables.storage.MemoryBudget;
import app.dunhollow.db.tables.storage.RowCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The whole result of a statement, with values as {@link RowCursor#readRow} gives them. */
public record StatementResult(
    List<String> columns, List<@Nullable Object[]> rows, long changedRowCount) {
  public static final StatementResult EMPTY = new StatementResult(List.of(), List.of(), 0);

  /** About what a boxed value costs on the heap. */
  private static final int VALUE_OVERHEAD_BYTES = 40;

  /** Reads and closes {@code cursor}; {@code changesRows} marks rows from a RETURNING clause. */
  public static StatementResult readFrom(RowCursor cursor, boolean changesRows) {
    try (MemoryBudget.Reservation memory = MemoryBudget.RESULTS.createReservation()) {
      return readFrom(cursor, changesRows, memory);
    }
  }

  /** Adds the result to {@code memory}, to whose total the limit on a result applies. */
  public static StatementResult readFrom(
      RowCursor cursor, boolean changesRows, MemoryBudget.Reservation memory) {
    try (cursor) {
      List<String> columns = cursor.readColumnNames();
      List<@Nullable Object[]> rows = new ArrayList<>();
      long overheadBytes = (columns.size() + 1L) * VALUE_OVERHEAD_BYTES;
      if (!columns.isEmpty()) {
        addBytes(memory, overheadBytes + Values.estimateSize(columns));
      }
      for (@Nullable Object[] row = cursor.readRow(memory);
          row != null;
          row = cursor.readRow(memory)) {
        addBytes(memory, overheadBytes);
        rows.add(row);
      }
      return new StatementResult(
          columns, rows, changesRows ? rows.size() + cursor.getChangedRowCount() : 0);
    }
  }

  private static void addBytes(MemoryBudget.Reservation memory, long byteCount) {
    memory.addBytes(byteCount);
    Limits.checkLimit(
        "Result size in bytes (use a cursor for more)",
        memory.getUsedBytes(),
        Limits.MAX_RESULT_BYTES);
  }
}
