package app.dunhollow.db.internal.jdbc;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.Cursor;
import app.dunhollow.db.QueryResult;
import app.dunhollow.db.Row;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.internal.jdbc.JdbcConnection.Execution;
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

  /**
   * The trailing RETURNING columns that are the generated keys; 0 if those are the primary keys.
   */
  private final int keyColumnCount;

  private QueryResult generatedKeys = JdbcConnection.EMPTY_RESULT;
  private @Nullable JdbcResultSet resultSet;
  private long updateCount = -1;
  private int maxRowCount;
  private int fetchSize;

  JdbcStatement(Class<T> type, JdbcConnection connection) {
    this(type, connection, 0);
  }

  JdbcStatement(Class<T> type, JdbcConnection connection, int keyColumnCount) {
    super(type);
    this.connection = connection;
    this.keyColumnCount = keyColumnCount;
  }

  public boolean execute(String sql) throws SQLException {
    return runStatement(SqlStatement.of(sql));
  }

  public boolean execute(String sql, int generatedKeys) throws SQLException {
    return execute(sql);
  }

  public ResultSet executeQuery(String sql) throws SQLException {
    return runQuery(SqlStatement.of(sql));
  }

  public int executeUpdate(String sql) throws SQLException {
    return runUpdate(SqlStatement.of(sql));
  }

  public int executeUpdate(String sql, int generatedKeys) throws SQLException {
    return executeUpdate(sql);
  }

  public void addBatch(String sql) {
    addToBatch(SqlStatement.of(sql));
  }

  public void clearBatch() {
    batch.clear();
  }

  /** Runs all statements of the batch, or none. */
  public int[] executeBatch() throws SQLException {
    clearResult();
    try {
      return executeStatements(batch).stream()
          .mapToInt(execution -> (int) execution.result().changedRowCount())
          .toArray();
    } catch (DunDbException e) {
      if (e.isRetryable()) {
        throw e;
      }
      SQLException cause = SqlExceptions.translateException(e);
      throw new BatchUpdateException(cause.getMessage(), cause.getSQLState(), new int[0], cause);
    } finally {
      batch.clear();
    }
  }

  public @Nullable ResultSet getResultSet() {
    return resultSet == null ? null : resultSet.getProxy();
  }

  public int getUpdateCount() {
    return resultSet == null ? (int) updateCount : -1;
  }

  public long getLargeUpdateCount() {
    return getUpdateCount();
  }

  public boolean getMoreResults() {
    clearResult();
    return false;
  }

  public ResultSet getGeneratedKeys() {
    connection.markKeysRead(generatedKeys);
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

  /** JDBC escapes are never translated, as in the driver of SQLite. */
  public void setEscapeProcessing(boolean enabled) {}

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

  private void computeResult(SqlStatement original, boolean expectsRows) throws SQLException {
    clearResult();
    generatedKeys = JdbcConnection.EMPTY_RESULT;
    connection.getMigrationTool().recordStatement(original.sql());
    SqlStatement statement =
        connection.translateStatement(SchemaQuery.translateStatement(original, connection));
    boolean hasResultSet = returnsRows(statement);
    if (expectsRows && !hasResultSet) {
      throw new InvalidRequestException("executeQuery needs a statement that returns rows");
    }
    Cursor cursor = connection.tryOpenCursor(statement);
    long changedRowCount = 0;
    if (cursor == null) {
      QueryResult result = executeStatements(List.of(statement)).get(0).result();
      changedRowCount = result.changedRowCount();
      cursor =
          hasResultSet
              ? new ListCursor(selectColumns(result, 0, result.columns().size() - keyColumnCount))
              : null;
    }
    resultSet = cursor == null ? null : new JdbcResultSet(getProxy(), cursor, maxRowCount);
    updateCount = changedRowCount;
  }

  private List<Execution> executeStatements(List<SqlStatement> statements) throws SQLException {
    generatedKeys = JdbcConnection.EMPTY_RESULT;
    List<Execution> executions = connection.executeStatements(statements);
    List<String> columns = List.of();
    List<Row> rows = new ArrayList<>();
    for (Execution execution : executions) {
      int columnCount = execution.result().columns().size();
      QueryResult keys =
          keyColumnCount == 0
              ? execution.insertedKeys()
              : selectColumns(
                  execution.result(), Math.max(0, columnCount - keyColumnCount), columnCount);
      columns = columns.isEmpty() ? keys.columns() : columns;
      if (keys.columns().equals(columns)) {
        rows.addAll(keys.rows());
      }
    }
    generatedKeys = new QueryResult(columns, rows, 0);
    return executions;
  }

  /** Returns whether the application expects a result set from {@code statement}. */
  boolean returnsRows(SqlStatement statement) {
    return connection.returnsRows(statement);
  }

  private static QueryResult selectColumns(QueryResult result, int fromIndex, int toIndex) {
    if (toIndex - fromIndex == result.columns().size()) {
      return result;
    }
    List<String> columns = List.copyOf(result.columns().subList(fromIndex, toIndex));
    List<Row> rows = new ArrayList<>();
    for (Row row : result.rows()) {
      rows.add(new Row(columns, row.getValues().subList(fromIndex, toIndex).toArray()));
    }
    return new QueryResult(columns, rows, result.changedRowCount());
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
}
