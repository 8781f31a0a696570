package app.dunhollow.db.internal.transfer;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.internal.engine.EngineTransaction;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.tables.row.Values;
import app.dunhollow.db.tables.schema.SchemaStatement;
import app.dunhollow.db.tables.storage.RowCursor;
import app.dunhollow.db.tables.storage.SqlConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies a plain SQLite database into a new group, from one consistent state. */
public final class DatabaseImporter implements AutoCloseable {
  /**
   * Counts every value as at least this size, which also bounds the rows and values of a commit.
   */
  private static final int VALUE_OVERHEAD_BYTES = 64;

  private static final int COMMIT_BYTES = 4 * 1024 * 1024;
  private static final String SELECT_DEFINITIONS =
      "SELECT type, name, sql FROM sqlite_master"
          + " WHERE sql NOTNULL AND name NOT GLOB 'sqlite_*' ORDER BY type <> 'table', rowid";

  private final SqlConnection source;
  private final List<List<Object>> definitions;

  /** Opens {@code file} read-only; throws {@link InvalidRequestException} if it is no database. */
  public DatabaseImporter(Path file, Environment environment) {
    if (Files.notExists(file)) {
      throw new InvalidRequestException("Cannot import " + file + ": the file does not exist");
    }
    SqlConnection connection = null;
    try {
      connection = new SqlConnection(file, true, environment);
      connection.execute("BEGIN");
      definitions = connection.queryRows(SELECT_DEFINITIONS);
    } catch (StorageException e) {
      if (connection != null) {
        connection.close();
      }
      throw new InvalidRequestException("Cannot import " + file + ": " + e.getMessage(), e);
    }
    source = connection;
  }

  /** Returns the CREATE statements, or throws an exception that lists every unsupported one. */
  public List<String> readSchema() {
    if (!"UTF-8".equals(source.queryValue("PRAGMA encoding"))) {
      throw new InvalidRequestException(
          "The database's encoding is UTF-16, expected UTF-8; convert it with sqlite3's .dump");
    }
    List<String> schema = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    for (List<Object> definition : definitions) {
      try {
        SchemaStatement.parseDefinition((String) definition.get(2));
        schema.add((String) definition.get(2));
      } catch (DunDbException e) {
        problems.add(definition.get(0) + " " + definition.get(1) + ": " + e.getMessage());
      }
    }
    if (!problems.isEmpty()) {
      throw new UnsupportedSchemaException(
          "Nothing was imported, because of these definitions:\n" + String.join("\n", problems));
    }
    return schema;
  }

  /** Inserts all rows, in commits of bounded size. */
  public void copyRows(GroupEngine engine) {
    for (String table : engine.getReader().getTableNames()) {
      try (RowCursor rows = TableCopies.openRows(source, table)) {
        String insertSql = TableCopies.createInsertSql(table, rows);
        boolean hasMoreRows = true;
        while (hasMoreRows) {
          try (EngineTransaction transaction = engine.beginTransaction()) {
            transaction.skipReferenceChecks();
            hasMoreRows = copyBatch(table, rows, insertSql, transaction);
            transaction.commit();
          }
        }
      }
    }
  }

  @Override
  public void close() {
    source.close();
  }

  /** Returns false after the last row. */
  private static boolean copyBatch(
      String table, RowCursor rows, String insertSql, EngineTransaction transaction) {
    long byteCount = 0;
    while (byteCount < COMMIT_BYTES) {
      @Nullable Object[] values = rows.readRow();
      if (values == null) {
        return false;
      }
      checkText(table, rows, values);
      transaction.execute(insertSql, values);
      byteCount +=
          Values.estimateSize(Arrays.asList(values)) + (long) values.length * VALUE_OVERHEAD_BYTES;
    }
    return true;
  }

  private static void checkText(String table, RowCursor rows, @Nullable Object[] values) {
    for (int index = 0; index < values.length; index++) {
      if (values[index] instanceof String && !rows.hasValidText(index)) {
        throw new InvalidRequestException(
            String.format(
                "A TEXT value of %s.%s is not valid UTF-8; convert it, or store it as a BLOB",
                table, rows.readColumnNames().get(index)));
      }
    }
  }
}
