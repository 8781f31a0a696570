package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.sql.InsertSource;
import app.dunhollow.db.tables.sql.Placeholders;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The statements that SQLite runs for one write. SQLite reads the whole source of an INSERT before
 * its first write, so an upsert that looks up rows by a unique key runs once per source row.
 *
 * @param source null if the write is a single statement
 * @param statements with a source, each runs for each of its rows, and at most one of them writes
 */
public record InsertPlan(@Nullable Source source, List<String> statements) {
  /**
   * The rows of an upsert.
   *
   * @param commonTablesSql the WITH clause that precedes the INSERT
   * @param parameterCount how many of the upsert's first parameters the two texts take
   * @param totalParameterCount how many parameters the upsert takes
   * @param optimisticSql the upsert as one statement, in which SQLite evaluates each uncorrelated
   *     subquery once; it fails if its rows affect each other's lookups
   */
  public record Source(
      String commonTablesSql,
      String querySql,
      int columnCount,
      int parameterCount,
      int totalParameterCount,
      @Nullable String optimisticSql) {
    public String toInsertSql(String tableName) {
      return commonTablesSql + " INSERT INTO " + tableName + querySql;
    }
  }

  public static InsertPlan forStatement(String sql) {
    return new InsertPlan(null, List.of(sql));
  }

  /** Returns the temporary table for the source of an upsert that is not in a trigger. */
  public static String getBufferName(int columnCount) {
    return "temp." + InsertSource.TABLE_NAME + "_" + columnCount;
  }

  /** Returns a query for the row of that table that {@link Placeholders#INTERNAL_NAME} selects. */
  public static String toBufferRowSql(int columnCount) {
    return "SELECT * FROM "
        + getBufferName(columnCount)
        + " WHERE rowid = "
        + Placeholders.INTERNAL_NAME;
  }
}
