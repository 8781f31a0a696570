package app.dunhollow.db.internal.transfer;

import app.dunhollow.db.Attachments;
import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.guard.SqlGuard;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.Generator;
import app.dunhollow.db.tables.schema.TableConstraint;
import app.dunhollow.db.tables.schema.UniqueKey;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.RowCursor;
import app.dunhollow.db.tables.storage.SearchIndexes;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.SqlErrors;
import app.dunhollow.db.tables.storage.TableStore;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteConnection;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteLimits;

/** Writes one committed state of a group as a plain SQLite database, in one transaction. */
public final class DatabaseExporter {

  /** Lists the named migrations, which an imported group must not run again. */
  static final String MIGRATIONS_TABLE = "dundb_exported_migrations";

  static final String MIGRATIONS_COLUMNS = " (ordinal INTEGER PRIMARY KEY, name TEXT)";

  private DatabaseExporter() {}

  /**
   * Creates {@code file}, and deletes it again after a failure. Returns {@code file}.
   *
   * @param attachments null to export only their references
   */
  public static Path exportDatabase(
      TableStore source, @Nullable Attachments attachments, Path file) {
    try {
      PrivateFiles.createFile(file);
      try {
        copyDatabase(source, attachments, file);
      } catch (SQLException | IOException | RuntimeException e) {
        Files.deleteIfExists(file);
        throw e;
      }
      return file;
    } catch (FileAlreadyExistsException e) {
      throw new InvalidRequestException("Cannot export to " + file + ": it exists", e);
    } catch (IOException e) {
      throw new InvalidRequestException("Cannot export to " + file + ": " + e, e);
    } catch (SQLException e) {
      throw SqlErrors.toStorageException(e);
    }
  }

  private static void copyDatabase(TableStore source, @Nullable Attachments attachments, Path file)
      throws SQLException, IOException {
    try (SQLiteConnection target =
        (SQLiteConnection) new SQLiteConfig().createConnection("jdbc:sqlite:" + file.toUri())) {
      target.setLimit(SQLiteLimits.SQLITE_LIMIT_COLUMN, Limits.MAX_SQLITE_COLUMNS);
      target.setLimit(SQLiteLimits.SQLITE_LIMIT_SQL_LENGTH, Integer.MAX_VALUE);
      // Constraints apply to local writes only, so merged rows need not satisfy them.
      executeStatement(target, "PRAGMA ignore_check_constraints = ON");
      target.setAutoCommit(false);
      List<Definition.Table> definitions = createSchema(source, target);
      for (Definition.Table definition : definitions) {
        CatalogTable table = source.getCatalog().getTable(definition.name());
        try {
          copyTable(source.getConnection(), table, target);
        } catch (SQLException e) {
          if (e.getErrorCode() != SQLiteErrorCode.SQLITE_ERROR.code
              || definition.columns().stream().noneMatch(Column::isGenerated)) {
            throw e;
          }
          copyWithoutGenerators(source.getConnection(), table, definition, target);
        }
      }
      finishSchema(source, target);
      copyMigrationNames(source, target);
      if (attachments != null) {
        ExportedAttachments.exportAll(source, attachments, target);
      }
      target.commit();
    }
  }

  private static void copyMigrationNames(TableStore source, Connection target) throws SQLException {
    for (String name : source.getCatalog().getMigrations().listNames()) {
      executeStatement(
          target, "CREATE TABLE IF NOT EXISTS " + MIGRATIONS_TABLE + MIGRATIONS_COLUMNS);
      try (PreparedStatement insert =
          target.prepareStatement("INSERT INTO " + MIGRATIONS_TABLE + " (name) VALUES (?)")) {
        insert.setString(1, name);
        insert.executeUpdate();
      }
    }
  }

  /** Fills the search indexes, and adds the triggers, which must not fire for the copied rows. */
  private static void finishSchema(TableStore source, Connection target) throws SQLException {
    for (Definition definition : listOtherObjects(source)) {
      if (definition instanceof Definition.Trigger
          && new SqlGuard(source.getCatalog()).isSafe(definition)) {
        executeStatement(target, definition.toSql());
      } else if (definition instanceof Definition.SearchIndex && isUsable(source, definition)) {
        executeStatement(
            target,
            String.format(
                "INSERT INTO %1$s (%1$s) VALUES ('rebuild')", Names.quote(definition.name())));
      }
    }
  }

  /** Creates the tables, indexes and views, and returns the tables. */
  private static List<Definition.Table> createSchema(TableStore source, Connection target)
      throws SQLException {
    List<Definition.Table> definitions = new ArrayList<>();
    // SQLite cannot suspend UNIQUE, so a key in which a merge left duplicates loses it.
    Set<Definition> violatedIndexes = new HashSet<>();
    for (CatalogTable table : listTables(source)) {
      Definition.Table definition = table.getDefinition();
      List<Column> columns = new ArrayList<>(definition.columns());
      columns.replaceAll(column -> relaxNotNull(source.getConnection(), table.getName(), column));
      List<TableConstraint> constraints = new ArrayList<>(definition.constraints());
      for (UniqueKey key : UniqueKey.listKeys(source.getCatalog(), table)) {
        if (source.getConnection().canEvaluateKey(key)
            && source.getConnection().queryValue(key.toDuplicatesSql()) != null) {
          violatedIndexes.add(key.index());
          constraints.removeIf(constraint -> constraint.body().equals(key.index().body()));
        }
      }
      definitions.add(
          new Definition.Table(
              table.getName(),
              columns,
              definition.keyIds(),
              definition.foreignKeys(),
              constraints));
    }
    for (Definition.Table definition : definitions) {
      executeStatement(target, definition.toSql());
    }
    // The catalog also has the indexes that a merge skipped, because their table lacks a column.
    for (Definition definition : listOtherObjects(source)) {
      if (isUsable(source, definition)) {
        executeStatement(
            target,
            violatedIndexes.contains(definition) ? definition.toStorageSql() : definition.toSql());
      }
    }
    return definitions;
  }

  /** Omits the local tables, because an import would share their rows. */
  private static List<CatalogTable> listTables(TableStore source) {
    List<CatalogTable> tables = new ArrayList<>(source.getCatalog().getVisibleTables());
    tables.removeIf(CatalogTable::isLocal);
    return tables;
  }

  private static List<Definition> listOtherObjects(TableStore source) {
    List<Definition> definitions = new ArrayList<>(source.getCatalog().getIndexesAndViews());
    definitions.removeIf(definition -> source.getCatalog().isLocal(definition.name()));
    return definitions;
  }

  private static boolean isUsable(TableStore source, Definition definition) {
    return definition instanceof Definition.SearchIndex index
        ? SearchIndexes.isUsable(source.getCatalog(), index)
        : source.getConnection().hasObject(definition);
  }

  /** SQLite cannot suspend NOT NULL, so a column in which a merge left a NULL loses it. */
  private static Column relaxNotNull(SqlConnection source, String table, Column column) {
    String findNull =
        "SELECT 1 FROM " + Names.quote(table) + " WHERE " + Names.quote(column.name()) + " IS NULL";
    return column.withNotNull(column.notNull() && source.queryValue(findNull) == null);
  }

  private static void copyTable(SqlConnection source, CatalogTable table, Connection target)
      throws SQLException {
    try (RowCursor rows = TableCopies.openRows(source, table);
        PreparedStatement insert =
            target.prepareStatement(TableCopies.createInsertSql(table.getName(), rows))) {
      for (@Nullable Object[] values = rows.readRow(); values != null; values = rows.readRow()) {
        for (int index = 0; index < values.length; index++) {
          insert.setObject(index + 1, values[index]);
        }
        insert.executeUpdate();
      }
    }
  }

  /**
   * Copies a table in which a generated column fails for a merged row. SQLite computes every
   * generated column in an INSERT, so the rows are inserted under a definition without the
   * expressions. The columns become VIRTUAL, as they are in the group.
   */
  private static void copyWithoutGenerators(
      SqlConnection source, CatalogTable table, Definition.Table definition, Connection target)
      throws SQLException {
    executeStatement(target, "DELETE FROM " + Names.quote(table.getName()));
    replaceGenerators(definition, sql -> "(NULL)", target);
    copyTable(source, table, target);
    replaceGenerators(definition, sql -> sql, target);
    executeStatement(target, "REINDEX main." + Names.quote(table.getName()));
  }

  private static void replaceGenerators(
      Definition.Table table, UnaryOperator<String> rewrite, Connection target)
      throws SQLException {
    List<Column> columns = new ArrayList<>(table.columns());
    columns.replaceAll(
        column ->
            column.generator() == null
                ? column
                : column
                    .withGenerator(
                        new Generator(rewrite.apply(column.generator().sql()), false, List.of()))
                    .withNotNull(false));
    String sql =
        new Definition.Table(
                table.name(), columns, table.keyIds(), table.foreignKeys(), table.constraints())
            .toSql();
    executeStatement(target, "PRAGMA writable_schema = ON");
    executeStatement(
        target,
        "UPDATE sqlite_schema SET sql = "
            + Names.quoteText(sql)
            + " WHERE type = 'table' AND name = "
            + Names.quoteText(table.name()));
    executeStatement(target, "PRAGMA writable_schema = RESET");
  }

  private static void executeStatement(Connection target, String sql) throws SQLException {
    try (PreparedStatement statement = target.prepareStatement(sql)) {
      statement.execute();
    }
  }
}
