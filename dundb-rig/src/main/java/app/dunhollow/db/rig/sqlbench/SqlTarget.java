package app.dunhollow.db.rig.sqlbench;

import java.util.List;

/** A database behind one of the compared interfaces. Methods are thread-safe. */
interface SqlTarget extends AutoCloseable {
  /**
   * Runs {@code sql} once for each element of {@code parameterRows}, in one durable transaction.
   */
  void writeRows(String sql, List<Object[]> parameterRows);

  /** Returns the values of all rows, in order, as strings and longs. */
  List<Object> queryValues(String sql, Object... parameters);

  @Override
  void close();
}
