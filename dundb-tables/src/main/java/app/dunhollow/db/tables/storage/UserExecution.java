package app.dunhollow.db.tables.storage;

import app.dunhollow.db.error.BusyException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.guard.GuardCache;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Parameters;
import app.dunhollow.db.tables.sql.ParsedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The limits on the running time, the temporary files and the native memory of one execution of an
 * application's statement.
 *
 * <p>SQLite reports no memory use, and enforces only a limit on one value. So a statement has an
 * allowance, which the count of its values divides into that limit. It starts with a small one. If
 * a value exceeds the limit, the statement starts again with a larger allowance, which it reserves
 * from {@link MemoryBudget#NATIVE_VALUES}. See journal/statement-memory.md.
 */
public final class UserExecution {
  /** About what the statement's connection takes anyway, so it needs no reservation. */
  private static final long INITIAL_ALLOWANCE_BYTES = 4 * 1024 * 1024;

  private static final int ALLOWANCE_GROWTH_FACTOR = 8;

  /** FTS5 silently stores NULL for a page above the length limit. A page can hold a 32 KiB term. */
  private static final int MIN_SEARCH_INDEX_VALUE_BYTES = 64 * 1024;

  /** What a value can take in SQLite's record beyond the length of its text. */
  private static final long MAX_COLUMN_OVERHEAD_BYTES = 9;

  private final SqlConnection connection;
  private final ParsedStatement parsed;
  private final String sql;
  private final Catalog schema;
  private final Runnable prepareRestart;
  private final int maxSafeValueBytes;
  private final MemoryBudget.Reservation nativeMemory =
      MemoryBudget.NATIVE_VALUES.createReservation();
  private final WriteMeter writeMeter = new WriteMeter();
  private StatementProfile profile = StatementProfile.SINGLE_VALUE;
  private long allowanceBytes = INITIAL_ALLOWANCE_BYTES;
  private @Nullable RowCursor pin;

  /** The size of the largest stored row, if that is oversized, else 0. Null until it is needed. */
  private @Nullable Long oversizedRowBytes;

  /** When SQLite last reported progress on the row that it is computing. */
  private long progressMillis;

  private long elapsedMillis;

  private UserExecution(
      SqlConnection connection,
      ParsedStatement parsed,
      GuardCache.CheckedStatement checked,
      Catalog schema,
      Runnable prepareRestart) {
    this.connection = connection;
    this.parsed = parsed;
    this.schema = schema;
    this.prepareRestart = prepareRestart;
    maxSafeValueBytes = checked.maxValueBytes();
    sql = checked.plan().statements().get(0);
  }

  /**
   * Starts {@code parsed}. Its length limit stays in effect until {@link
   * SqlConnection#setLengthLimit}.
   *
   * @param schema defines the statement's views
   * @param prepareRestart discards what the triggers have reported, after SQLite has undone it
   */
  public static RowCursor startStatement(
      SqlConnection connection,
      ParsedStatement parsed,
      List<? extends @Nullable Object> parameters,
      Catalog schema,
      Runnable prepareRestart) {
    GuardCache.CheckedStatement checked = connection.getGuardCache().checkStatement(parsed, schema);
    return startCheckedStatement(connection, parsed, checked, parameters, schema, prepareRestart);
  }

  /** Like {@link #startStatement}, but {@code checked} gives the text and its safe value size. */
  public static RowCursor startCheckedStatement(
      SqlConnection connection,
      ParsedStatement parsed,
      GuardCache.CheckedStatement checked,
      List<? extends @Nullable Object> parameters,
      Catalog schema,
      Runnable prepareRestart) {
    @Nullable Object[] values = new Object[parameters.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = Parameters.toValue(parameters.get(index));
    }
    connection.loadSchema(schema);
    UserExecution execution =
        new UserExecution(connection, parsed, checked, schema, prepareRestart);
    return new RowCursor(connection, execution.sql, values, execution);
  }

  boolean isQuery() {
    return parsed.isQuery();
  }

  Catalog getSchema() {
    return schema;
  }

  /** Call before the statement is compiled, to which the length limit also applies. */
  void prepareCompilation() {
    connection.setLengthLimit(getMaxValueBytes());
  }

  /** Call before the first step of {@code statement}. */
  void prepareStart(NativeStatement statement) throws SQLException {
    if (parsed.kind() != ParsedStatement.Kind.QUERY_PLAN) {
      profile = statement.getProfile(connection, sql, schema);
    }
    if (profile.formatsText()) {
      reserveAllowance(getMaxAllowanceBytes());
    }
    applyLengthLimit();
  }

  /** Call before the second step, after which a restart must produce the same first rows. */
  void prepareSecondStep() {
    if (!profile.repeatable()) {
      if (nativeMemory.tryAddBytes(getMaxAllowanceBytes() - nativeMemory.getUsedBytes())) {
        allowanceBytes = getMaxAllowanceBytes();
        applyLengthLimit();
      }
    } else if (profile.hasManyRows()) {
      pin = connection.pinReadTransaction();
    }
  }

  /**
   * Returns whether the statement must start again after {@code failure}, and waits for the memory
   * of that attempt.
   */
  boolean prepareRestart(SQLException failure, boolean hasDeliveredRows) {
    if (!SqlErrors.isValueTooLarge(failure)
        || connection.isAborted()
        || (allowanceBytes >= getMaxAllowanceBytes() && !allowOversizedRows())) {
      return false;
    }
    if (hasDeliveredRows && !(profile.repeatable() && parsed.isQuery())) {
      throw new BusyException(
          "Other statements hold the memory that a large value of this statement needs");
    }
    reserveAllowance(Math.min(allowanceBytes * ALLOWANCE_GROWTH_FACTOR, getMaxAllowanceBytes()));
    prepareRestart.run();
    return true;
  }

  /** Throws if a result row of {@code byteCount} bytes is too large. */
  void checkResultRow(long byteCount) {
    if (byteCount > Limits.MAX_RESULT_ROW_BYTES) {
      allowOversizedRows();
      Limits.checkLimit(
          "Result row size in bytes", byteCount, Limits.MAX_RESULT_ROW_BYTES + getExtraBytes());
    }
  }

  void startStep() {
    progressMillis = Long.MAX_VALUE;
    writeMeter.startStep(elapsedMillis);
  }

  /** Returns whether to interrupt the statement. The time between rows does not count. */
  boolean recordProgress(long nowMillis) {
    elapsedMillis += nowMillis - Math.min(progressMillis, nowMillis);
    progressMillis = nowMillis;
    return elapsedMillis > Limits.MAX_STATEMENT_MILLIS
        || writeMeter.sampleWrittenBytes(elapsedMillis) > Limits.MAX_TEMPORARY_BYTES;
  }

  /** Call after the statement has been reset or closed. */
  void releaseResources() {
    nativeMemory.close();
    if (pin != null) {
      pin.close();
    }
  }

  private void reserveAllowance(long byteCount) {
    nativeMemory.close();
    nativeMemory.addBytes(byteCount);
    allowanceBytes = byteCount;
  }

  private void applyLengthLimit() {
    long byteCount =
        Math.min(
            Math.min(getMaxValueBytes(), maxSafeValueBytes), allowanceBytes / profile.valueCount());
    if (byteCount < MIN_SEARCH_INDEX_VALUE_BYTES && mayWriteSearchIndex()) {
      byteCount = MIN_SEARCH_INDEX_VALUE_BYTES;
    }
    connection.setLengthLimit((int) byteCount);
  }

  /** A query can flush the index entries of its transaction's earlier statements. */
  private boolean mayWriteSearchIndex() {
    return (!parsed.isQuery() || connection.hasWritten())
        && schema.getIndexesAndViews().stream().anyMatch(Definition.SearchIndex.class::isInstance);
  }

  private long getMaxAllowanceBytes() {
    return Math.min(
        Limits.MAX_STATEMENT_VALUE_BYTES, (long) profile.valueCount() * getMaxValueBytes());
  }

  /**
   * Concurrent updates can merge into a row above the limits, which then rise by its size, so that
   * it stays readable and editable. Returns whether this call has raised them. It scans the tables,
   * so call it only for a statement that would otherwise fail.
   */
  private boolean allowOversizedRows() {
    if (oversizedRowBytes != null) {
      return false;
    }
    connection.setTimedExecution(null);
    connection.setLengthLimit(Integer.MAX_VALUE);
    long largestBytes = 0;
    for (CatalogTable table : schema.getVisibleTables()) {
      List<String> columns = new ArrayList<>();
      table
          .getDefinition()
          .listOrdinaryColumns()
          .forEach(column -> columns.add(Names.quote(column.id())));
      String sizeSql =
          "SELECT max(" + Names.toSizeSql(columns) + ") FROM " + Names.quote(table.getName());
      if (connection.queryValue(sizeSql) instanceof Long valueBytes) {
        largestBytes =
            Math.max(largestBytes, valueBytes + MAX_COLUMN_OVERHEAD_BYTES * columns.size());
      }
    }
    oversizedRowBytes = largestBytes > Limits.MAX_ROW_BYTES ? largestBytes : 0;
    applyLengthLimit();
    return getExtraBytes() > 0;
  }

  private long getExtraBytes() {
    return oversizedRowBytes == null ? 0 : oversizedRowBytes;
  }

  private int getMaxValueBytes() {
    return (int)
        (getExtraBytes() + (parsed.isQuery() ? Limits.MAX_RESULT_ROW_BYTES : Limits.MAX_ROW_BYTES));
  }
}
