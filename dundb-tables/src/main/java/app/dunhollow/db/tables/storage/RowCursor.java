package app.dunhollow.db.tables.storage;

import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.row.Values;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A running statement and its rows. Different threads may use it in turn. */
public final class RowCursor implements AutoCloseable {
  private final SqlConnection connection;
  private final String sql;
  private final boolean fromUser;
  private final MemoryBudget.@Nullable Reservation rowMemory;
  private @Nullable NativeStatement statement;
  private boolean hasRow;
  private boolean rowConsumed;
  private int columnCount;
  private long changedRowCount;
  private Runnable closeAction = () -> {};

  /** When SQLite last reported progress on the row that it is computing. */
  private long progressMillis;

  private long elapsedMillis;

  /** Prepares a statement for its execution. */
  interface StatementCheck {
    void checkStatement(NativeStatement statement) throws SQLException;
  }

  /** Starts {@code sql}. Only an application's statement has a {@code userCheck}. */
  RowCursor(
      SqlConnection connection,
      String sql,
      @Nullable Object[] values,
      @Nullable StatementCheck userCheck) {
    this.connection = connection;
    this.sql = sql;
    fromUser = userCheck != null;
    rowMemory = fromUser ? MemoryBudget.RESULTS.createReservation() : null;
    try {
      startStep();
      statement = connection.takeStatement(sql);
      int parameterCount = statement.getParameterCount();
      if (parameterCount != values.length) {
        statement.close();
        throw new InvalidRequestException(
            "The statement has "
                + parameterCount
                + " placeholders, but "
                + values.length
                + " parameters");
      }
      if (userCheck != null) {
        userCheck.checkStatement(statement);
      }
      hasRow = statement.start(values);
      columnCount = statement.readColumnCount();
      changedRowCount = fromUser && columnCount == 0 ? statement.readChangedRowCount() : 0;
    } catch (SQLException e) {
      throw handleFailure(e);
    } finally {
      connection.setTimedCursor(null);
    }
  }

  public void setCloseAction(Runnable action) {
    closeAction = action;
  }

  /** Returns the column names. Call it before {@link #close}. */
  public List<String> readColumnNames() {
    try {
      return statement == null || columnCount == 0 ? List.of() : statement.readColumnNames();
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
    try {
      startStep();
      if (statement == null || !hasRow || (rowConsumed && !statement.stepToNextRow())) {
        hasRow = false;
        return null;
      }
      // A row that fails for lack of memory can be read again.
      rowConsumed = false;
      @Nullable Object[] row = new Object[columnCount];
      long byteCount = 0;
      for (int index = 0; index < columnCount; index++) {
        row[index] = statement.readValue(index, memory);
        byteCount += fromUser ? Values.estimateValueSize(row[index]) : 0;
        Limits.checkLimit("Result row size in bytes", byteCount, Limits.MAX_RESULT_ROW_BYTES);
      }
      rowConsumed = true;
      return row;
    } catch (SQLException e) {
      throw handleFailure(e);
    } finally {
      connection.setTimedCursor(null);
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

      action.run();
    }
  }

  /** Returns whether the time inside SQLite, without that between rows, exceeds the limit. */
  boolean recordProgress(long nowMillis) {
    elapsedMillis += nowMillis - Math.min(progressMillis, nowMillis);
    progressMillis = nowMillis;
    return elapsedMillis > Limits.MAX_STATEMENT_MILLIS;
  }

  private void releaseRowMemory() {
    if (rowMemory != null) {
      rowMemory.close();
    }
  }

  private void startStep() {
    progressMillis = Long.MAX_VALUE;
    connection.setTimedCursor(fromUser ? this : null);
  }

  /** The driver may have finalized the failed statement, so it does not return to the cache. */
  private DunDbException handleFailure(SQLException failure) {
    try {
      if (statement != null) {
        statement.close();
      }
    } catch (SQLException e) {
      failure.addSuppressed(e);
    }
    statement = null;

    return fromUser ? SqlErrors.translate(failure) : SqlErrors.toStorageException(failure);
  }
}
