package app.dunhollow.db.tables.storage;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** A query that looks up many keys with one statement. */
final class BatchedLookup {
  /** The alias of the table of keys. Its first column is the key's index, and the key follows. */
  static final String KEYS = "_dundb_keys";

  private static final int BATCH_SIZE = 64;

  /** Fewer keys are looked up one by one, and more are padded with NULL to a whole batch. */
  private static final int MIN_BATCH_SIZE = 8;

  private final SqlConnection connection;
  private final int keyColumnCount;
  private final String columnsSql;
  private final String joinSql;
  private final Map<Integer, String> sqlByKeyCount = new HashMap<>();

  /** Selects {@code columnsSql} from {@code joinSql}, which refers to {@link #getKeyColumn}. */
  BatchedLookup(SqlConnection connection, int keyColumnCount, String columnsSql, String joinSql) {
    this.connection = connection;
    this.keyColumnCount = keyColumnCount;
    this.columnsSql = columnsSql;
    this.joinSql = joinSql;
  }

  static String getKeyColumn(int columnIndex) {
    return KEYS + ".column" + (columnIndex + 2);
  }

  /**
   * Passes each row that is found, and the index of its key, to {@code visitor}, which may change
   * that row.
   *
   * @param getKey returns the values of the key at an index, or an empty list to skip the index
   */
  void findRows(
      int keyCount, IntFunction<List<?>> getKey, ObjIntConsumer<@Nullable Object[]> visitor) {
    for (int start = 0, size; start < keyCount; start += size) {
      size = keyCount - start < MIN_BATCH_SIZE ? 1 : BATCH_SIZE;
      @Nullable Object[] parameters = new Object[size * keyColumnCount];
      boolean hasKey = false;
      for (int index = start; index < Math.min(keyCount, start + size); index++) {
        List<?> key = getKey.apply(index);
        for (int column = 0; column < key.size(); column++) {
          parameters[(index - start) * keyColumnCount + column] = key.get(column);
          hasKey = true;
        }
      }
      if (hasKey) {
        visitRows(sqlByKeyCount.computeIfAbsent(size, this::createSql), parameters, start, visitor);
      }
    }
  }

  private void visitRows(
      String sql,
      @Nullable Object[] parameters,
      int firstIndex,
      ObjIntConsumer<@Nullable Object[]> visitor) {
    try (RowCursor cursor = connection.query(sql, parameters)) {
      for (@Nullable Object[] row = cursor.readValues(); row != null; row = cursor.readValues()) {
        visitor.accept(row, firstIndex + ((Long) requireNonNull(row[row.length - 1])).intValue());
      }
    }
  }

  /** An IN list would first copy the keys into a temporary B-tree. */
  private String createSql(int keyCount) {
    List<String> rows = new ArrayList<>();
    String placeholders = String.join(",", Collections.nCopies(keyColumnCount, "?"));
    for (int index = 0; index < keyCount; index++) {
      rows.add("(" + index + "," + placeholders + ")");
    }
    return String.format(
        "SELECT %s, %s.column1 FROM (VALUES %s) AS %s CROSS JOIN %s",
        columnsSql, KEYS, String.join(",", rows), KEYS, joinSql);
  }
}
