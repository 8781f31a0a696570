package app.dunhollow.db.internal.jdbc;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.Cursor;
import app.dunhollow.db.QueryResult;
import app.dunhollow.db.Row;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidRequestException;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A JDBC statement, which has at most one result. */
class JdbcStatement<T extends Statement> extends JdbcObject<T> {
  private final JdbcConnection connection;
  private final List<SqlStatement> batch = new ArrayList<>();
  private final boolean returnsKeys;
  private QueryResult generatedKeys = new QueryResult(List.of(), List.of(), 0);
  private @Nullable JdbcResultSet resultSet;
  private long updateCount = -1;
  private int maxRowCount;
  private int fetchSize;

  JdbcStatement(Class<T> type, JdbcConnection connection) {
    this(type, connection, false);
  }

  /** With {@code returnsKeys}, the rows of a write are its generated keys, not its result. */
  JdbcStatement(Class<T> type, JdbcConnection connection, boolean returnsKeys) {
    super(type);
    this.connection = connection;
    this.returnsKeys = returnsKeys;
  }

  public boolean execute(String sql) throws SQLException {
    return runStatement(SqlStatement.of(sql));
  }

  public ResultSet executeQuery(String sql) throws SQLException {
    return runQuery(SqlStatement.of(sql));
  }

  public int executeUpdate(String sql) throws SQLException {
    return runUpdate(SqlStatement.of(sql));
  }

  public void addBatch(String sql) {
    addToBatch(SqlStatement.of(sql));
  }

  public void clearBatch() {
    batch.clear();
  }

  /** With auto-commit, the whole batch is one transaction. */
  public int[] executeBatch() throws SQLException {
    clearResult();
    List<QueryResult> results = new ArrayList<>();
    try {
      connection.runInTransaction(
          transaction -> batch.forEach(statement -> results.add(transaction.execute(statement))));
    } catch (DunDbException e) {
      if (e.isRetryable()) {
        throw e;
      }
      SQLException cause = SqlExceptions.translateException(e);
      int[] appliedCounts = getUpdateCounts(connection.getAutoCommit() ? List.of() : results);
      throw new BatchUpdateException(cause.getMessage(), cause.getSQLState(), appliedCounts, cause);
    } finally {
      batch.clear();
    }
    if (returnsKeys && !results.isEmpty()) {
      List<Row> keys = new ArrayList<>();
      results.forEach(result -> keys.addAll(result.rows()));
      generatedKeys = new QueryResult(results.get(0).columns(), keys, 0);
    }
    return getUpdateCounts(results);
  }

  public @Nullable ResultSet getResultSet() {
    return resultSet == null ? null : resultSet.getProxy();
  }

  public int getUpdateCount() {
    return resultSet == null ? (int) updateCount : -1;
  }

  public boolean getMoreResults() {
    clearResult();
    return false;
  }

  public ResultSet getGeneratedKeys() {
    return new JdbcResultSet(getProxy(), new ListCursor(generatedKeys), 0).getProxy();
  }

  public Connection getConnection() {
    return connection.getProxy();
  }

  public int getMaxRows() {
    return maxRowCount;
  }

  public void setMaxRows(int maxRowCount) {
    this.maxRowCount = maxRowCount;
  }

  public int getFetchSize() {
    return fetchSize;
  }

  public void setFetchSize(int fetchSize) {
    this.fetchSize = fetchSize;
  }

  public int getQueryTimeout() {
    return 0;
  }

  public void setQueryTimeout(int seconds) throws SQLException {
    if (seconds != 0) {
      throw new SQLFeatureNotSupportedException("All statements have the same, fixed time limit");
    }
  }

  public @Nullable SQLWarning getWarnings() {
    return null;
  }

  public void clearWarnings() {}

  final void addToBatch(SqlStatement statement) {
    batch.add(statement);
  }

  final boolean runStatement(SqlStatement statement) throws SQLException {
    computeResult(statement, false);
    return resultSet != null;
  }

  final ResultSet runQuery(SqlStatement statement) throws SQLException {
    computeResult(statement, true);
    return requireNonNull(getResultSet());
  }

  final int runUpdate(SqlStatement statement) throws SQLException {
    computeResult(statement, false);
    closeResultSet();
    return (int) updateCount;
  }

  @Override
  final void releaseResources() {
    connection.unregisterStatement(this);
    clearResult();
  }

  private void computeResult(SqlStatement statement, boolean expectsRows) throws SQLException {
    clearResult();
    Cursor cursor = connection.tryOpenCursor(statement);
    long changedRowCount = 0;
    if (cursor == null) {
      QueryResult result = runInTransaction(statement, expectsRows);
      changedRowCount = result.changedRowCount();
      if (hasResultSet(result)) {
        cursor = new ListCursor(result);
      } else {
        generatedKeys = result;
      }
    }
    resultSet = cursor == null ? null : new JdbcResultSet(getProxy(), cursor, maxRowCount);
    updateCount = changedRowCount;
  }

  private QueryResult runInTransaction(SqlStatement statement, boolean expectsRows)
      throws SQLException {
    List<QueryResult> results = new ArrayList<>(1);
    connection.runInTransaction(
        transaction -> {
          results.add(transaction.execute(statement));
          if (expectsRows && !hasResultSet(results.get(0))) {
            throw new InvalidRequestException("executeQuery needs a statement that returns rows");
          }
        });
    return results.get(0);
  }

  private boolean hasResultSet(QueryResult result) {
    return !returnsKeys && !result.columns().isEmpty();
  }

  private void clearResult() {
    closeResultSet();
    updateCount = -1;
  }

  private void closeResultSet() {
    if (resultSet != null) {
      resultSet.close();
      resultSet = null;
    }
  }

  private static int[] getUpdateCounts(List<QueryResult> results) {
    return results.stream().mapToInt(result -> (int) result.changedRowCount()).toArray();
  }
}
