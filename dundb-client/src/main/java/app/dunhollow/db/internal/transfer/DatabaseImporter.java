package app.dunhollow.db.internal.transfer;

import static app.dunhollow.db.internal.transfer.DatabaseExporter.MIGRATIONS_COLUMNS;
import static app.dunhollow.db.internal.transfer.DatabaseExporter.MIGRATIONS_TABLE;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.internal.engine.EngineTransaction;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.tables.capture.ImportedRows;
import app.dunhollow.db.tables.row.Values;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.SchemaStatement;
import app.dunhollow.db.tables.sql.DumpFilter;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.RowCursor;
import app.dunhollow.db.tables.storage.SqlConnection;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies a plain SQLite database or its dump into a new group, from one consistent state. */
public final class DatabaseImporter implements AutoCloseable {
  /**
   * Counts every value as at least this size, which also bounds the rows and values of a commit.
   */
  private static final int VALUE_OVERHEAD_BYTES = 64;

  private static final int COMMIT_BYTES = 4 * 1024 * 1024;

  /** This many of the longest definitions fit a commit. */
  private static final int COMMIT_DEFINITION_COUNT = 100;

  private static final String SELECT_DEFINITIONS =
      "SELECT tbl_name, type || ' ' || name, sql FROM sqlite_master WHERE sql NOTNULL ORDER BY type <> 'table', rowid";

  private final SqlConnection source;

  /** The CREATE statements, each by the description that an error gives for it. */
  private final Map<String, String> definitions;

  private final boolean hasMigrations;
  private final boolean hasAttachments;

  /**
   * Opens {@code file} read-only; throws {@link InvalidRequestException} if it is neither a
   * database nor a dump.
   */
  public DatabaseImporter(Path file, Environment environment) {
    if (!Files.isRegularFile(file)) {
      throw new InvalidRequestException(
          "Cannot import " + file + ": the file does not exist, or is a directory or a pipe");
    }
    SqlConnection connection = null;
    try {
      boolean isDump = isDump(file);
      connection =
          isDump
              ? SqlConnection.openTemporary(environment)
              : new SqlConnection(file, true, environment);
      definitions =
          isDump ? new DumpLoader(connection).loadFile(file) : readDefinitions(connection);
    } catch (DunDbException | IOException e) {
      if (connection != null) {
        connection.close();
      }
      throw new InvalidRequestException("Cannot import " + file + ": " + e.getMessage(), e);
    }
    source = connection;
    hasMigrations =
        definitions.values().remove("CREATE TABLE " + MIGRATIONS_TABLE + MIGRATIONS_COLUMNS);
    hasAttachments = definitions.values().remove(ExportedAttachments.DEFINITION);
  }

  private static boolean isDump(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      for (byte expected : ByteString.copyFromUtf8("SQLite format 3")) {
        if (input.read() != expected) {
          return true;
        }
      }
      return false;
    }
  }

  private static Map<String, String> readDefinitions(SqlConnection database) {
    database.execute("BEGIN");
    Map<String, String> definitions = new LinkedHashMap<>();
    List<List<Object>> rows = database.queryRows(SELECT_DEFINITIONS);
    // After a VACUUM, a virtual table follows its shadow tables.
    DumpFilter filter = new DumpFilter();
    rows.forEach(row -> filter.filterStatement((String) row.get(2)));
    for (List<Object> row : rows) {
      if (!filter.isInternalTable((String) row.get(0))) {
        definitions.put((String) row.get(1), (String) row.get(2));
      }
    }
    return definitions;
  }

  /**
   * Returns the CREATE statements, several for a very wide table, or throws an exception that lists
   * every unsupported one.
   */
  public List<String> readSchema() {
    if (!"UTF-8".equals(source.queryValue("PRAGMA encoding"))) {
      throw new InvalidRequestException(
          "The database's encoding is UTF-16, expected UTF-8; convert it with sqlite3's .dump");
    }
    List<String> schema = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    for (Map.Entry<String, String> definition : definitions.entrySet()) {
      try {
        Definition parsed = SchemaStatement.parseMergedDefinition(definition.getValue());
        for (Definition part :
            parsed instanceof Definition.Table table ? table.splitIntoParts() : List.of(parsed)) {
          schema.add(SchemaStatement.parseDefinition(part.toSql()).toSql());
        }
      } catch (DunDbException e) {
        problems.add(definition.getKey() + ": " + e.getMessage());
      }
    }
    if (!problems.isEmpty()) {
      throw new UnsupportedSchemaException(
          "Nothing was imported, because of these definitions:\n" + String.join("\n", problems));
    }
    return schema;
  }

  /**
   * Returns whether a TIMESTAMP or DATETIME column has a date-time as text without an offset, as in
   * the export of a group that stores Hibernate's in that form.
   */
  public boolean hasLocalDateTimeText() {
    return source
        .queryRows(
            "SELECT t.name, c.name FROM sqlite_master t, pragma_table_info(t.name) c WHERE t.type = 'table' AND t.rootpage > 0 AND (c.type LIKE 'timestamp%' OR c.type LIKE 'datetime%')")
        .stream()
        .anyMatch(
            column ->
                source.queryValue(
                        String.format(
                            "SELECT 1 FROM %s WHERE %s GLOB '????-??-??T??:?[0-9]*' AND substr(%2$s, 17) NOT GLOB '*[Z+-]*' LIMIT 1",
                            Names.quote((String) column.get(0)),
                            Names.quote((String) column.get(1))))
                    != null);
  }

  /** Adds {@code schema}, from {@link #readSchema}, and all rows, in commits of bounded size. */
  public void copyDatabase(GroupEngine engine, List<String> schema) {
    for (int start = 0; start < schema.size(); start += COMMIT_DEFINITION_COUNT) {
      List<String> batch =
          schema.subList(start, Math.min(start + COMMIT_DEFINITION_COUNT, schema.size()));
      commitChange(engine, transaction -> transaction.importDefinitions(batch));
    }
    Map<String, String> references =
        hasAttachments ? ExportedAttachments.importAll(source, engine) : Map.of();
    for (CatalogTable table : engine.getReader().getCatalog().getVisibleTables()) {
      try (RowCursor rows = TableCopies.openRows(source, table)) {
        readBatches(
            table,
            rows,
            references,
            batch -> commitChange(engine, transaction -> transaction.importRows(batch)));
      }
    }
    if (hasMigrations) {
      for (List<Object> row :
          source.queryRows(
              "SELECT CAST(name AS TEXT) FROM "
                  + MIGRATIONS_TABLE
                  + " WHERE name NOT NULL ORDER BY ordinal")) {
        engine.runMigration((String) row.get(0), List.of());
      }
    }
  }

  @Override
  public void close() {
    source.close();
  }

  private static void commitChange(GroupEngine engine, Consumer<EngineTransaction> change) {
    try (EngineTransaction transaction = engine.beginTransaction()) {
      change.accept(transaction);
      transaction.commit();
    }
  }

  private static void readBatches(
      CatalogTable table,
      RowCursor rows,
      Map<String, String> references,
      Consumer<ImportedRows> sink) {
    List<String> columnIds = new ArrayList<>(rows.readColumnNames());
    columnIds.replaceAll(Names::normalize);
    List<Map<String, @Nullable Object>> batch = new ArrayList<>();
    long byteCount = 0;
    for (@Nullable Object[] values = rows.readValues();
        values != null;
        values = rows.readValues()) {
      checkText(table.getName(), rows, values);
      for (int index = 0; index < values.length && !references.isEmpty(); index++) {
        if (values[index] instanceof String text) {
          values[index] = references.getOrDefault(text, text);
        }
      }
      List<Map<String, @Nullable Object>> parts = splitRow(table, columnIds, values);
      batch.add(parts.remove(0));
      byteCount +=
          Values.estimateSize(Arrays.asList(values)) + (long) values.length * VALUE_OVERHEAD_BYTES;
      // A row of several parts fills a batch by itself.
      if (byteCount >= COMMIT_BYTES) {
        sink.accept(new ImportedRows(table.getName(), batch, false));
        parts.forEach(part -> sink.accept(new ImportedRows(table.getName(), List.of(part), true)));
        batch = new ArrayList<>();
        byteCount = 0;
      }
    }
    sink.accept(new ImportedRows(table.getName(), batch, false));
  }

  /** Divides {@code values} into parts that each have the key, and fit a commit. */
  private static List<Map<String, @Nullable Object>> splitRow(
      CatalogTable table, List<String> columnIds, @Nullable Object[] values) {
    List<Map<String, @Nullable Object>> parts = new ArrayList<>();
    for (int index = 0; index < values.length; ) {
      Map<String, @Nullable Object> part = new LinkedHashMap<>();
      for (String keyId : table.getDefinition().keyIds()) {
        part.put(keyId, values[columnIds.indexOf(keyId)]);
      }
      for (long byteCount = 0; index < values.length && byteCount < COMMIT_BYTES; index++) {
        part.put(columnIds.get(index), values[index]);
        byteCount += Values.estimateValueSize(values[index]);
      }
      parts.add(part);
    }
    return parts;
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
