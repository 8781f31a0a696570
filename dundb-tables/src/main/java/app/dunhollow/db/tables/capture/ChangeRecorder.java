package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.row.Values;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.sql.InsertSource;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.RowChecksums;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.sqlite.Function;
import org.sqlite.core.Codes;

/** The SQL functions through which the capture triggers report the effects of one statement. */
public final class ChangeRecorder {

  static final String RECORD_FUNCTION = Names.INTERNAL_PREFIX + "record";

  /** Takes a value column's index, and the values that the next event's row had from there on. */
  static final String PREVIOUS_FUNCTION = Names.INTERNAL_PREFIX + "previous";

  /** Results of the mode function. Triggers do nothing in mode 0, as during a merge. */
  static final int MODE_WRITE = 1;

  static final int MODE_SEED = 2;

  /** Like {@link #MODE_WRITE}, but the application's triggers do not run. */
  static final int MODE_MIGRATION = 3;

  /** First arguments of the record function. CONTINUED values precede those of the next call. */
  static final int CONTINUED = 0;

  static final int INSERTED = 1;
  static final int UPDATED = 2;
  static final int DELETED = 3;
  static final int REFERENCE_CHANGED = 4;

  /** The insert that directly follows the delete of the same row under its former key. */
  static final int MOVED = 5;

  /** One call by a trigger; {@code subject} is the index of a table or a relation. */
  record Event(
      int operation,
      int subject,
      List<@Nullable Object> values,
      List<ColumnHash> previousHashes,
      boolean isMove) {}

  /** The hash and the size of the former value in the value column at {@code index}. */
  record ColumnHash(int index, int hash, long byteCount) {}

  private final TriggerStack stack;
  private int mode;
  private boolean constraintsSkipped;
  private Consumer<Event> listener = event -> {};
  private @Nullable CaptureTriggers triggers;
  private List<@Nullable Object> values = new ArrayList<>();
  private List<ColumnHash> previousHashes = new ArrayList<>();
  private @Nullable DunDbException failure;
  private SourceLimits sourceLimits = new SourceLimits(false);
  private long byteCount;
  private long valueCount;
  private long rowByteCount;

  /** Registers the functions on {@code connection}. */
  public ChangeRecorder(SqlConnection connection) {
    stack = new TriggerStack(connection, () -> requireNonNull(triggers));
    new ConflictPolicies(stack).registerFunctions(connection);
    connection.createFunction(SubqueryRowFunction.NAME, new SubqueryRowFunction(stack));
    connection.createFunction(UnchangedColumns.FUNCTION, new UnchangedColumns(stack));
    connection.createFunction(
        Names.MODE_FUNCTION,
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            Set<String> unchangedColumnIds = stack.getFrame().getUnchangedColumnIds();
            boolean isExempt =
                !unchangedColumnIds.isEmpty()
                    && args() == 1
                    && unchangedColumnIds.contains(value_text(0));
            result(isExempt || (constraintsSkipped && args() == 1) ? 0 : mode);
          }
        });
    connection.createFunction(RECORD_FUNCTION, new RecordFunction());
    connection.createFunction(PREVIOUS_FUNCTION, new PreviousFunction());
    connection.createFunction(InsertSource.COUNT_FUNCTION, new CountFunction());
  }

  TriggerStack getStack() {
    return stack;
  }

  /** Like {@link #getTriggers}, and creates those of {@code table}. */
  CaptureTriggers prepareTriggers(TableStore store, CatalogTable table) {
    CaptureTriggers triggers = getTriggers(store);
    if (store.hasTriggers(table)) {
      return triggers;
    }
    return store.runAtomically(
        () -> {
          triggers.ensureTriggers(table);
          return triggers;
        });
  }

  /** Returns the triggers for the present catalog of {@code store}. */
  CaptureTriggers getTriggers(TableStore store) {
    if (triggers == null || !triggers.isCurrent()) {
      triggers = new CaptureTriggers(store);
    }
    return triggers;
  }

  /**
   * Calls {@code execution}, which runs {@code statement}, with the triggers in {@code newMode}. If
   * {@code newListener} throws a {@link DunDbException}, SQLite undoes the statement.
   */
  <T> T recordStatement(
      int newMode, ParsedStatement statement, Consumer<Event> newListener, Supplier<T> execution) {
    stack.startStatement(statement, newMode == MODE_WRITE);
    mode = newMode;
    listener = newListener;
    sourceLimits = new SourceLimits(newMode == MODE_SEED || statement.insertsIfAbsent());
    byteCount = 0;
    valueCount = 0;
    previousHashes = new ArrayList<>();
    try {
      return execution.get();
    } catch (InvalidSqlException e) {
      throw failure == null ? e : failure;
    } finally {
      stack.finishStatement();
      mode = 0;
      constraintsSkipped = false;
      failure = null;
      listener = event -> {};
      values.clear();
    }
  }

  /**
   * Makes each NOT NULL and CHECK constraint hold trivially until {@link #recordStatement} returns.
   */
  void skipConstraints() {
    constraintsSkipped = true;
  }

  /** Returns an action that forgets the rows since this call, which SQLite has undone. */
  Runnable markState() {
    Runnable restoreStack = stack.markState();
    Runnable restoreSource = sourceLimits.markState();
    long initialByteCount = byteCount;
    long initialValueCount = valueCount;
    return () -> {
      restoreStack.run();
      restoreSource.run();
      byteCount = initialByteCount;
      valueCount = initialValueCount;
      previousHashes = new ArrayList<>();
      values.clear();
    };
  }

  private final class CountFunction extends Function {
    @Override
    protected void xFunc() throws SQLException {
      try {
        sourceLimits.addRow(value_long(0));
        result(1);
      } catch (DunDbException e) {
        failure = e;
        error(e.getMessage());
      }
    }
  }

  private final class PreviousFunction extends Function {
    @Override
    protected void xFunc() throws SQLException {
      if (mode == 0) {
        return;
      }
      int start = value_int(0);
      int argumentCount = args();
      for (int index = 1; index < argumentCount; index++) {
        Object value = readStoredValue(index);
        previousHashes.add(
            new ColumnHash(
                start + index - 1, RowChecksums.hashValue(value), Values.estimateValueSize(value)));
      }
    }

    /** Unlike a new value, a stored one counts toward no limit, and may be invalid UTF-8. */
    private @Nullable Object readStoredValue(int index) throws SQLException {
      int type = value_type(index);
      return switch (type) {
        case Codes.SQLITE_INTEGER -> value_long(index);
        case Codes.SQLITE_FLOAT -> value_double(index);
        case Codes.SQLITE_NULL -> null;
        default -> {
          byte[] array = value_blob(index);
          ByteString bytes = array == null ? ByteString.EMPTY : Bytes.wrap(array);
          yield type == Codes.SQLITE_TEXT ? bytes.toStringUtf8() : bytes;
        }
      };
    }
  }

  private final class RecordFunction extends Function {
    private static final char REPLACEMENT_CHARACTER = 0xFFFD;

    @Override
    protected void xFunc() throws SQLException {
      if (mode == 0) {
        return;
      }
      try {
        stack.getFrame().getUnchangedColumnIds().clear();
        int argumentCount = args();
        rowByteCount = values.isEmpty() ? 0 : rowByteCount;
        for (int index = 2; index < argumentCount; index++) {
          values.add(readArgument(index));
        }
        // These bound the memory of one statement. The payload's exact limits are checked later.
        valueCount += argumentCount;
        Limits.checkLimit(
            "Size of the statement's changed rows in bytes", byteCount, Limits.MAX_COMMIT_BYTES);
        Limits.checkLimit(
            "Value count of the statement's changed rows",
            valueCount,
            2L * Limits.MAX_COMMIT_VALUES);
        int operation = value_int(0);
        if (operation != CONTINUED) {
          listener.accept(
              new Event(
                  operation == MOVED ? INSERTED : operation,
                  value_int(1),
                  values,
                  previousHashes,
                  operation == MOVED));
          previousHashes = new ArrayList<>();
          values = new ArrayList<>();
        }
      } catch (DunDbException e) {
        failure = e;
        error(e.getMessage());
      }
    }

    private @Nullable Object readArgument(int index) throws SQLException {
      return switch (value_type(index)) {
        case Codes.SQLITE_INTEGER -> value_long(index);
        case Codes.SQLITE_FLOAT -> value_double(index);
        case Codes.SQLITE_BLOB -> readBytes(index);
        case Codes.SQLITE_TEXT -> {
          ByteString bytes = readBytes(index);
          String text = bytes.toStringUtf8();
          if (text.indexOf(REPLACEMENT_CHARACTER) >= 0 && !bytes.isValidUtf8()) {
            throw new InvalidSqlException("A TEXT value is not valid UTF-8; store it as a BLOB");
          }
          yield text;
        }
        default -> null;
      };
    }

    private ByteString readBytes(int index) throws SQLException {
      byte[] bytes = value_blob(index);
      // An edit of an oversized merged row must fit a statement.
      long countedBytes =
          bytes == null ? 0 : Math.min(bytes.length, Limits.MAX_ROW_BYTES - rowByteCount);
      rowByteCount += countedBytes;
      byteCount += countedBytes;
      return bytes == null ? ByteString.EMPTY : Bytes.wrap(bytes);
    }
  }
}
