package app.dunhollow.db.tables.storage;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;

/** The row numbers from {@code first} to {@code last}, inclusive, in a scan of a damaged table. */
public record RowRange(long first, long last, boolean descending) {
  /** Bounds the queries for one table. */
  private static final int MAX_RANGE_COUNT = 4_096;

  /**
   * Bisects each unreadable range, which can contain intact pages. Returns whether it met none.
   *
   * @param scan reads the rows of a range, some of them again, and reports each row number
   */
  public static boolean scanReadableRows(BiConsumer<RowRange, LongConsumer> scan) {
    // An empty range reads no page, so it fails only if SQLite's schema lacks the table.
    if (!new RowRange(1, 0, false).tryScan(scan, new AtomicLong())) {
      return false;
    }
    Deque<RowRange> ranges =
        new ArrayDeque<>(List.of(new RowRange(Long.MIN_VALUE, Long.MAX_VALUE, false)));
    boolean isComplete = true;
    for (int count = 0; count < MAX_RANGE_COUNT && !ranges.isEmpty(); count++) {
      RowRange range = ranges.remove();
      AtomicLong first = new AtomicLong(range.first);
      AtomicLong last = new AtomicLong(range.last);
      if (!range.tryScan(scan, first)) {
        isComplete = false;
        new RowRange(range.first, range.last, true).tryScan(scan, last);
        long middle = first.get() + ((last.get() - first.get()) >>> 1);
        if (first.get() < middle && middle < last.get()) {
          ranges.add(new RowRange(first.get(), middle, false));
          ranges.add(new RowRange(middle, last.get(), false));
        }
      }
    }
    return isComplete;
  }

  /**
   * Returns the WHERE and ORDER BY clauses, whose parameters are {@code first} and {@code last}.
   */
  public String toClausesSql(String rowNumberSql) {
    return String.format(
        " WHERE ?1 <= ?2 AND %1$s BETWEEN ?1 AND ?2 ORDER BY %1$s %2$s",
        rowNumberSql, descending ? "DESC" : "ASC");
  }

  private boolean tryScan(BiConsumer<RowRange, LongConsumer> scan, AtomicLong progress) {
    return SqlErrors.runUntilDamage(() -> scan.accept(this, progress::set));
  }
}
