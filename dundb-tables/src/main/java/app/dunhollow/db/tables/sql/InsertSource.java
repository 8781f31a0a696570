package app.dunhollow.db.tables.sql;

import java.util.ArrayList;
import java.util.List;

/**
 * The query, or the list of several rows, that an INSERT reads.
 *
 * <p>For a table with triggers, SQLite copies the whole source into a temporary file before the
 * first trigger runs. So each source row first passes a function that enforces the limits.
 *
 * @param subquery a query that, as a subquery, has exactly the values of the source
 */
public record InsertSource(String subquery) {
  /** The name under which SQLite reports a source with a wrong column count. */
  public static final String TABLE_NAME = Names.INTERNAL_PREFIX + "source";

  /** The SQL function that takes about the size of a source row in bytes, and returns true. */
  public static final String COUNT_FUNCTION = Names.INTERNAL_PREFIX + "count_source";

  /** The text of a number, which octet_length measures, can exceed its stored size by this much. */
  private static final int MAX_NUMBER_EXCESS_BYTES = 16;

  /** Stands for one expression of any type per column. No statement can contain it. */
  private static final String UNTYPED_COLUMNS = "\0";

  /**
   * Describes {@code source}.
   *
   * <p>A subquery's column takes the affinity of the first of its SELECTs or rows that has one, and
   * REAL would convert the integers of all others. So the terms of VALUES lose their affinity by a
   * unary plus, and a compound query by an empty SELECT whose columns can have any type.
   */
  public static InsertSource parse(String source) {
    TokenStream tokens = new TokenStream(source);
    StringBuilder subquery = new StringBuilder();
    int offset = 0;
    if (tokens.containsKeyword("FROM") || tokens.containsKeyword("CAST")) {
      tokens.skipUntil("SELECT", "VALUES");
      for (boolean hasRow = tokens.accept("VALUES"); hasRow; hasRow = tokens.accept(",")) {
        tokens.expect("(");
        do {
          int termIndex = tokens.getIndex();
          int termStart = tokens.peek().start();
          tokens.skipUntil(",", ")");
          String term = tokens.getTextFrom(termIndex);
          subquery.append(source, offset, termStart).append("+(").append(term).append(')');
          offset = termStart + term.length();
        } while (tokens.accept(","));
        tokens.expect(")");
      }
      tokens.skipUntil("UNION", "INTERSECT", "EXCEPT");
      if (!tokens.isAtEnd()) {
        subquery.append(source, offset, tokens.peek().start());
        subquery.append(" UNION ALL SELECT " + UNTYPED_COLUMNS + " WHERE 0 ");
        offset = tokens.peek().start();
      }
    }
    return new InsertSource(subquery + source.substring(offset));
  }

  /** Returns the expression for a column of the source, in the results of {@link #toCountedSql}. */
  public static String getColumnSql(int index) {
    return TABLE_NAME + ".c" + index;
  }

  /**
   * Returns a query for {@code resultsSql} that calls {@link #COUNT_FUNCTION} for each source row.
   * It ends in its WHERE clause.
   */
  public String toCountedSql(int columnCount, String resultsSql) {
    List<String> columns = listColumnNames(columnCount);
    // OFFSET stops SQLite from moving the call into the query, ahead of its joins and filters.
    return " WITH "
        + TABLE_NAME
        + "("
        + String.join(",", columns)
        + ") AS ("
        + subquery.replace(UNTYPED_COLUMNS, Names.joinSql(columns, ",", column -> "nullif(0,0)"))
        + ") SELECT "
        + resultsSql
        + " FROM (SELECT * FROM "
        + TABLE_NAME
        + " LIMIT -1 OFFSET 0) AS "
        + TABLE_NAME
        + " WHERE "
        + COUNT_FUNCTION
        + "("
        + Names.toSizeSql(columns)
        + "-"
        + MAX_NUMBER_EXCESS_BYTES * columnCount
        + ") ";
  }

  public static List<String> listColumnNames(int columnCount) {
    List<String> columns = new ArrayList<>();
    while (columns.size() < columnCount) {
      columns.add("c" + columns.size());
    }
    return columns;
  }
}
