package app.dunhollow.db.tables.sql;

import java.util.ArrayList;
import java.util.List;

/**
 * The query, or the list of several rows, that an INSERT reads.
 *
 * <p>For a table with triggers, SQLite copies the whole source into a temporary file before the
 * first trigger runs. So each source row first passes a function that enforces the limits.
 *
 * @param start the offset of its first character in the statement
 * @param end the offset after its last character
 */
public record InsertSource(int start, int end) {
  /** The name under which SQLite reports a source with a wrong column count. */
  public static final String TABLE_NAME = Names.INTERNAL_PREFIX + "source";

  /** The SQL function that takes about the size of a source row in bytes, and returns true. */
  public static final String COUNT_FUNCTION = Names.INTERNAL_PREFIX + "count_source";

  /** The text of a number, which octet_length measures, can exceed its stored size by this much. */
  private static final int MAX_NUMBER_EXCESS_BYTES = 16;

  /** Returns {@code sql} with a call of {@link #COUNT_FUNCTION} for each row of this source. */
  String addCountFunction(String sql, int columnCount) {
    List<String> columns = new ArrayList<>();
    while (columns.size() < columnCount) {
      columns.add("c" + columns.size());
    }
    // OFFSET stops SQLite from moving the call into the query, ahead of its joins and filters.
    return sql.substring(0, start)
        + " WITH "
        + TABLE_NAME
        + "("
        + String.join(",", columns)
        + ") AS ("
        + sql.substring(start, end)
        + ") SELECT * FROM (SELECT * FROM "
        + TABLE_NAME
        + " LIMIT -1 OFFSET 0) WHERE "
        + COUNT_FUNCTION
        + "("
        + Names.joinSql(columns, "+", column -> "ifnull(octet_length(" + column + "),0)")
        + "-"
        + MAX_NUMBER_EXCESS_BYTES * columnCount
        + ") "
        + sql.substring(end);
  }
}
