package app.dunhollow.db.tables.storage;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.tables.row.Values;
import app.dunhollow.db.tables.sql.Placeholders;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A running statement and its rows. Different threads may use it in turn. */
public final class RowCursor implements AutoCloseable {
  private final SqlConnection connection;
  private final String sql;
  private final @Nullable Object[] values;

  /** Null for an internal statement. */
  private final @Nullable UserExecution execution;

  private final MemoryBudget.@Nullable Reservation rowMemory;
  private @Nullable NativeStatement statement;
  private @Nullable Throwable statementFailure;
  private boolean hasRow;
  private boolean rowConsumed;
  private int columnCount;
  private long changedRowCount;
  private Runnable closeAction = () -> {};

  private long deliveredRowCount;

  RowCursor(
      SqlConnection connection,
      String sql,
      @Nullable Object[] values,
      @Nullable UserExecution execution) {
    this.connection = connection;
    this.sql = sql;
    this.values = values;
    this.execution = execution;
    rowMemory = execution == null ? null : MemoryBudget.RESULTS.createReservation();
    advanceToNextRow();
  }

  public void setCloseAction(Runnable action) {
    closeAction = action;
  }

  /** Returns the column names. Call it before {@link #close}. */
  public List<String> readColumnNames() {
    try {
      return statement == null || columnCount == 0
          ? List.of()
          : statement.readColumnNames(execution == null ? null : execution.getSchema());
    } catch (SQLException e) {
      throw handleFailure(e);
    }
  }

  /** Returns the type with which a result column was declared, or an empty string. */
  public String readDeclaredType(int columnIndex) {
    try {
      return statement == null ? "" : Objects.toString(statement.readDeclaredType(columnIndex), "");
    } catch (SQLException e) {
      throw handleFailure(e);
    }
  }

  /** Returns the rows that a statement without a result changed. */
  public long getChangedRowCount() {
    return changedRowCount;
  }

  /**
   * Returns the next row, or null at the end. A BLOB is a {@code byte[]}, an integer a Long. The
   * row counts toward {@link MemoryBudget} until the next call.
   */
  public @Nullable Object @Nullable [] readRow() {
    releaseRowMemory();
    return readRow(rowMemory);
  }

  /** Like {@link #readRow()}, for a row that counts toward {@code memory}. */
  public @Nullable Object @Nullable [] readRow(MemoryBudget.@Nullable Reservation memory) {
    if (statement == null && statementFailure != null) {
      throw new InvalidRequestException(
          "The cursor has failed before its last row; run the query again", statementFailure);
    }
    try {
      if (statement != null && hasRow && rowConsumed) {
        advanceToNextRow();
      }
      if (statement == null || !hasRow) {
        return null;
      }
      // A row that fails for lack of memory can be read again.
      rowConsumed = false;
      @Nullable Object[] row = new Object[columnCount];
      long byteCount = 0;
      for (int index = 0; index < columnCount; index++) {
        row[index] = statement.readValue(index, memory);
        if (execution != null) {
          byteCount += Values.estimateValueSize(row[index]);
          execution.checkResultRow(byteCount);
        }
      }
      rowConsumed = true;
      deliveredRowCount++;
      return row;
    } catch (SQLException e) {
      throw handleFailure(e);
    }
  }

  /** Returns whether a TEXT value of the latest row is UTF-8, and so was read unchanged. */
  public boolean hasValidText(int columnIndex) {
    try {
      return Bytes.wrap(requireNonNull(statement).readBytes(columnIndex)).isValidUtf8();
    } catch (SQLException e) {
      throw handleFailure(e);
    }
  }

  /** Returns the next row with the types of {@link Values}, or null at the end. */
  public @Nullable Object @Nullable [] readValues() {
    @Nullable Object[] row = readRow();
    for (int index = 0; row != null && index < row.length; index++) {
      row[index] = Values.fromJdbc(row[index]);
    }
    return row;
  }

  @Override
  public void close() {
    releaseRowMemory();
    NativeStatement finished = statement;
    Runnable action = closeAction;
    statement = null;
    closeAction = () -> {};
    try {
      if (finished != null) {

        connection.returnStatement(sql, finished);
      }
    } catch (SQLException e) {
      throw SqlErrors.toStorageException(e);
    } finally {
      releaseExecution();
      action.run();
    }
  }

  /** Starts or continues the statement, and restarts it while {@link #execution} asks for that. */
  private void advanceToNextRow() {
    try {
      while (true) {
        try {
          stepStatement();
          return;
        } catch (SQLException e) {
          discardStatement(e);
          if (execution == null || !execution.prepareRestart(e, deliveredRowCount > 0)) {
            throw handleFailure(e);
          }
        }
      }
    } catch (RuntimeException | Error e) {
      discardStatement(e);
      releaseExecution();
      throw e;
    } finally {
      connection.setTimedExecution(null);
    }
  }

  private void stepStatement() throws SQLException {
    NativeStatement running = statement;
    if (running == null) {
      startStatement();
      return;
    }
    if (execution != null && deliveredRowCount == 1) {
      execution.prepareSecondStep();
    }
    startStep();
    hasRow = running.stepToNextRow();
  }

  /** Runs the statement up to its first row that has not been delivered. */
  private void startStatement() throws SQLException {
    if (execution != null) {
      execution.prepareCompilation();
    }
    NativeStatement started = connection.takeStatement(sql);
    statement = started;
    Placeholders.checkCount(started.getParameterCount(), values.length);
    if (execution != null) {
      execution.prepareStart(started);
    }
    startStep();
    statementFailure = null;
    hasRow = started.start(values);
    for (long index = 0; hasRow && index < deliveredRowCount; index++) {
      hasRow = started.stepToNextRow();
    }
    columnCount = started.readColumnCount();
    changedRowCount = execution != null && columnCount == 0 ? started.readChangedRowCount() : 0;
  }

  private void releaseExecution() {
    if (execution != null) {
      execution.releaseResources();
    }
  }

  private void releaseRowMemory() {
    if (rowMemory != null) {
      rowMemory.close();
    }
  }

  private void startStep() {
    if (execution != null) {
      execution.startStep();
    }
    connection.setTimedExecution(execution);
  }

  /** The driver may have finalized the failed statement, so it does not return to the cache. */
  private void discardStatement(Throwable failure) {
    statementFailure = failure;
    try {
      if (statement != null) {
        statement.close();
      }
    } catch (SQLException e) {
      failure.addSuppressed(e);
    }
    statement = null;
  }

  private DunDbException handleFailure(SQLException failure) {
    discardStatement(failure);
    releaseExecution();
    return connection.reportIfDamage(
        execution == null ? SqlErrors.toStorageException(failure) : SqlErrors.translate(failure));
  }
}
