package app.dunhollow.db;

import java.util.List;

/**
 * The result of one statement.
 *
 * @param columns the column names; empty for a statement that returns no rows
 * @param rows the rows of a query or of a RETURNING clause
 * @param changedRowCount the rows that the statement inserted, updated or deleted
 */
public record QueryResult(List<String> columns, List<Row> rows, long changedRowCount) {
  /** Copies the lists. */
  public QueryResult {
    columns = List.copyOf(columns);
    rows = List.copyOf(rows);
  }

  /** Omits the row values. */
  @Override
  public String toString() {
    return "QueryResult[rowCount=" + rows.size() + ", changedRowCount=" + changedRowCount + "]";
  }
}
