package app.dunhollow.db.tables.storage;

import app.dunhollow.db.tables.row.Values;
import app.dunhollow.db.tables.schema.Catalog;
import java.nio.charset.StandardCharsets;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.sqlite.core.Codes;
import org.sqlite.core.CoreStatement;
import org.sqlite.core.DB;

/**
 * A prepared statement, driven through the driver's thin binding of SQLite's C API. JDBC's result
 * set would also fetch every column name at every execution.
 */
final class NativeStatement {
  /** The UTF-8 bytes, and two arrays of UTF-16. */
  private static final int TEXT_DECODING_FACTOR = 5;

  private final CoreStatement statement;
  private final int parameterCount;
  private @Nullable Catalog namedSchema;
  private List<String> columnNames = List.of();
  private @Nullable Catalog profiledSchema;
  private StatementProfile profile = StatementProfile.SINGLE_VALUE;

  NativeStatement(PreparedStatement statement) throws SQLException {
    this.statement = (CoreStatement) statement;
    parameterCount = statement.getParameterMetaData().getParameterCount();
  }

  int getParameterCount() {
    return parameterCount;
  }

  /** Binds {@code values}, of the types of {@link Values}, and returns whether there is a row. */
  boolean start(@Nullable Object[] values) throws SQLException {
    @Nullable Object[] parameters = new Object[values.length];
    for (int index = 0; index < values.length; index++) {
      parameters[index] = Values.toJdbc(values[index]);
    }
    return statement.getDatabase().execute(statement, parameters);
  }

  /** Returns whether there is another row. */
  boolean stepToNextRow() throws SQLException {
    int status = statement.pointer.safeRunInt(DB::step);
    if (status != Codes.SQLITE_ROW && status != Codes.SQLITE_DONE) {
      statement.getDatabase().throwex(status);
    }
    return status == Codes.SQLITE_ROW;
  }

  /** The count can change at {@link #start}, if SQLite recompiles after a schema change. */
  int readColumnCount() throws SQLException {
    return statement.pointer.safeRunInt(DB::column_count);
  }

  /**
   * Returns the column names after {@link #start} under {@code schema} or a later one; null is any
   * schema.
   */
  List<String> readColumnNames(@Nullable Catalog schema) throws SQLException {
    if (schema == null || schema != namedSchema || schema.isReplaced()) {
      columnNames = List.of(statement.pointer.<String[], SQLException>safeRun(DB::column_names));
      namedSchema = schema;
    }
    return columnNames;
  }

  /** Returns a value of the present row, a BLOB as a {@code byte[]}, and counts its memory. */
  @Nullable Object readValue(int index, MemoryBudget.@Nullable Reservation memory)
      throws SQLException {
    return statement.pointer.safeRun(
        (database, pointer) -> readColumn(database, pointer, index, memory));
  }

  @Nullable String readDeclaredType(int index) throws SQLException {
    return statement.pointer.safeRun(
        (database, pointer) -> database.column_decltype(pointer, index));
  }

  long readInteger(int index) throws SQLException {
    return statement.pointer.safeRunLong(
        (database, pointer) -> database.column_long(pointer, index));
  }

  byte[] readBytes(int index) throws SQLException {
    return statement.pointer.safeRun((database, pointer) -> database.column_blob(pointer, index));
  }

  /** Returns the profile of this statement, whose text is {@code sql}, under {@code schema}. */
  StatementProfile getProfile(SqlConnection connection, String sql, Catalog schema)
      throws SQLException {
    if (schema != profiledSchema) {
      NativeStatement explanation = connection.takeStatement("EXPLAIN " + sql);
      try {
        profile = StatementProfiler.createProfile(explanation, !schema.getTriggers().isEmpty());
      } finally {
        explanation.close();
      }
      profiledSchema = schema;
    }
    return profile;
  }

  long readChangedRowCount() throws SQLException {
    return statement.getDatabase().changes();
  }

  /** Ends the execution, which releases its read transaction and its parameters. */
  void reset() throws SQLException {
    statement.pointer.safeRunInt(DB::reset);
    if (parameterCount > 0) {
      statement.pointer.safeRunInt(DB::clear_bindings);
    }
  }

  void close() throws SQLException {
    if (!statement.pointer.isClosed()) {
      statement.pointer.close();
    }
  }

  private static @Nullable Object readColumn(
      DB database, long pointer, int index, MemoryBudget.@Nullable Reservation memory)
      throws SQLException {
    return switch (database.column_type(pointer, index)) {
      case Codes.SQLITE_INTEGER -> database.column_long(pointer, index);
      case Codes.SQLITE_FLOAT -> database.column_double(pointer, index);
      case Codes.SQLITE_BLOB -> readBlob(() -> database.column_blob(pointer, index), memory);
      // The driver's column_text would call back into Java to construct a direct buffer.
      case Codes.SQLITE_TEXT -> readText(() -> database.column_blob(pointer, index), memory);
      default -> null;
    };
  }

  private static byte[] readBlob(
      MemoryBudget.ValueCopier copier, MemoryBudget.@Nullable Reservation memory)
      throws SQLException {
    if (memory == null) {
      return copier.copyValue();
    }
    byte[] blob = memory.copyValue(copier, 1);
    memory.addBytes(blob.length);
    return blob;
  }

  private static String readText(
      MemoryBudget.ValueCopier copier, MemoryBudget.@Nullable Reservation memory)
      throws SQLException {
    if (memory == null) {
      return new String(copier.copyValue(), StandardCharsets.UTF_8);
    }
    byte[] bytes = memory.copyValue(copier, TEXT_DECODING_FACTOR);
    String text = new String(bytes, StandardCharsets.UTF_8);
    // Only ASCII text is certain to take one byte per character on the heap.
    memory.addBytes(text.length() == bytes.length ? bytes.length : 2L * text.length());
    memory.releaseUnusedBytes();
    return text;
  }
}
