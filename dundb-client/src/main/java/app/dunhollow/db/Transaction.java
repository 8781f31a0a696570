package app.dunhollow.db;

import org.jspecify.annotations.Nullable;

/**
 * An open write transaction, valid only within {@link Group#runTransaction}. Its statements see its
 * own changes. A statement that throws has no effect.
 */
public interface Transaction {
  /** Runs one statement: a change of rows or of the schema, or a query. */
  QueryResult execute(String sql, @Nullable Object... parameters);

  /** Runs {@code statement}; see {@link #execute(String, Object...)}. */
  default QueryResult execute(SqlStatement statement) {
    return execute(statement.sql(), statement.parameters().toArray());
  }
}
