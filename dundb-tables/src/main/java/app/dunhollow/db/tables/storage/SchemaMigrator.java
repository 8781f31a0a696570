package app.dunhollow.db.tables.storage;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.guard.SqlGuard;
import app.dunhollow.db.tables.row.DropMarks;
import app.dunhollow.db.tables.schema.Affinity;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.UniqueKey;
import app.dunhollow.db.tables.sql.Names;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Changes the SQLite schema from one catalog to another. */
final class SchemaMigrator {
  private static final long VIRTUAL_COLUMN_CODE = 2;

  private final SqlConnection connection;
  private final IdDictionary ids;
  private final ChecksumTotals checksums;
  private boolean hasMigrations;

  SchemaMigrator(SqlConnection connection, IdDictionary ids, ChecksumTotals checksums) {
    this.connection = connection;
    this.ids = ids;
    this.checksums = checksums;
  }

  void migrate(Catalog oldCatalog, Catalog newCatalog) {
    hasMigrations = newCatalog.getRevision() > 0;
    SearchIndexes.dropStaleIndexes(connection, oldCatalog, newCatalog);
    Set<String> missingSql = new LinkedHashSet<>();
    newCatalog.getIndexesAndViews().stream()
        .filter(
            definition ->
                definition instanceof Definition.Index || definition instanceof Definition.View)
        .filter(new SqlGuard(newCatalog)::isSafe)
        .forEach(definition -> missingSql.add(definition.toStorageSql()));
    for (CatalogTable table : newCatalog.getVisibleTables()) {
      UniqueKey.listConstraintKeys(table)
          .forEach(key -> missingSql.add(key.index().toStorageSql()));
    }
    String objectsSql =
        "SELECT sql, type, name FROM sqlite_master WHERE type IN ('index', 'view') AND sql NOT NULL";
    for (List<Object> object : connection.queryRows(objectsSql)) {
      if (!missingSql.contains((String) object.get(0))) {
        connection.execute("DROP " + object.get(1) + " " + Names.quote((String) object.get(2)));
      }
    }
    // Tables can exchange names, so all that need a rebuild release their names first.
    Map<ByteString, CatalogTable> replacedTables = new HashMap<>();
    for (CatalogTable oldTable : oldCatalog.getAllTables()) {
      CatalogTable newTable = newCatalog.findTableById(oldTable.getId());
      if (newTable == null) {
        // Only an override defined it, and a table's definition precedes its rows in the log.
        connection.execute("DROP TABLE " + Names.quote(oldTable.getName()));
      } else if (newTable.isHidden() && !oldTable.isHidden()) {
        // The table is empty, and a rename would make SQLite parse the whole schema again.
        connection.execute("DROP TABLE " + Names.quote(oldTable.getName()));
        createTable(newTable);
      } else if (newTable != oldTable && !tryAddColumns(oldTable, newTable)) {
        CatalogTable renamed =
            oldTable.withName(Names.INTERNAL_PREFIX + "old_" + replacedTables.size());
        dropIndexes(oldTable);
        renameTable(oldTable, renamed);
        replacedTables.put(oldTable.getId(), renamed);
      }
    }
    for (CatalogTable table : newCatalog.getAllTables()) {
      if (replacedTables.containsKey(table.getId())
          || oldCatalog.findTableById(table.getId()) == null) {
        buildTable(table, replacedTables.get(table.getId()));
      }
    }
    connection.queryRows(objectsSql).forEach(object -> missingSql.remove((String) object.get(0)));
    missingSql.forEach(this::createIfValid);
  }

  /**
   * Gives a file of an earlier release the views, the generated columns and the names of dropped
   * tables of {@code catalog}.
   */
  void upgradeObjects(Catalog catalog) {
    boolean mayDiffer = catalog.getRevision() > 0 || !catalog.getDroppedTables().isEmpty();
    hasMigrations = catalog.getRevision() > 0;
    for (CatalogTable table : catalog.getVisibleTables()) {
      if (table.isDropped()
          && !connection.hasObject(table.getDefinition().withName(table.getName()))) {
        renameTable(table.withName(table.getDefinition().name()), table);
      }
      if (hasOutdatedGenerator(table) && hasFieldsOf(table.getName(), table)) {
        dropIndexes(table);
        replaceStoredSql(table);
        mayDiffer = true;
      }
    }
    if (mayDiffer) {
      migrate(catalog, catalog);
      connection.commit();
    }
  }

  /** Appends columns without writing a row; returns false if the table differs in another way. */
  private boolean tryAddColumns(CatalogTable oldTable, CatalogTable table) {
    List<Column> oldColumns = oldTable.getDefinition().columns();
    List<Column> columns = table.getDefinition().columns();
    if (!oldTable.getName().equals(table.getName())
        || Collections.indexOfSubList(table.describeColumns(), oldTable.describeColumns()) != 0) {
      return false;
    }
    List<Column> addedColumns = columns.subList(oldColumns.size(), columns.size());
    for (Column column : addedColumns) {
      // SQLite would show a number's source text in old rows, and its canonical text in new ones.
      TableRows rows =
          new TableRows(connection, ids, checksums, table.getId(), oldTable, DropMarks.NONE);
      Object defaultValue =
          ShownValues.evaluateConstant(connection, column.getConstantDefaultSql());
      if (!column.constantDefault()
          || !canCreate(table)
          || !column.defaultSql().equals(table.getAbsentValueSql(column))
          || rows.hasValueWithoutColumn(table.getStoredId(column))
          || (defaultValue instanceof Number
              && (column.affinity() == Affinity.TEXT || column.affinity() == Affinity.BLOB))) {
        return false;
      }
    }
    addedColumns.forEach(
        column ->
            connection.execute(
                "ALTER TABLE "
                    + Names.quote(table.getName())
                    + " ADD COLUMN "
                    + table.toColumnSql(column)));

    return true;
  }

  /** Creates {@code table} from the authored values, so its rows do not depend on arrival order. */
  private void buildTable(CatalogTable table, @Nullable CatalogTable oldTable) {
    if (oldTable != null
        && describeRecords(oldTable).equals(describeRecords(table))
        && hasFieldsOf(oldTable.getName(), table)) {
      renameTable(oldTable, table);
      if (!oldTable.describeColumns().equals(table.describeColumns())) {
        replaceStoredSql(table);
      }
      return;
    }
    createTable(table);
    TableRows rows =
        new TableRows(connection, ids, checksums, table.getId(), table, DropMarks.NONE);
    if (oldTable == null) {
      rows.showHiddenRows();
    } else {
      rows.copyRowsFrom(
          new TableRows(connection, ids, checksums, table.getId(), oldTable, DropMarks.NONE));
      connection.execute("DROP TABLE " + oldTable.getName());
    }
  }

  /** Returns all that the records of {@code table} and their metadata depend on. */
  private static List<Object> describeRecords(CatalogTable table) {
    Definition.Table definition = table.getDefinition();
    List<Object> descriptions =
        new ArrayList<>(List.of(definition.hasHiddenKey(), table.getAliases()));
    for (Column column : definition.columns()) {
      descriptions.add(
          List.of(
              table.getStoredId(column),
              column.type(),
              column.isGenerated(),
              column.defaultSql(),
              table.getAbsentValueSql(column),
              definition.keyIds().indexOf(column.id())));
    }
    return descriptions;
  }

  /**
   * Uses SQLite's procedure for changes that leave all records valid. The table must have no index.
   */
  private void replaceStoredSql(CatalogTable table) {
    String sql = toCreateSql(table);
    long schemaVersion = (Long) requireNonNull(connection.queryValue("PRAGMA schema_version"));
    connection.setPragma("writable_schema", 1);
    try {
      connection.execute(
          "UPDATE sqlite_master SET sql = ? WHERE type = 'table' AND name = ? COLLATE NOCASE",
          sql,
          table.getName());
    } finally {
      connection.setPragma("writable_schema", 0);
    }
    connection.setPragma("schema_version", schemaVersion + 1);
    // SQLite reloads the schema only when a statement runs, and the next one may merely be
    // compiled.
    connection.queryValue("SELECT 1 FROM sqlite_master");
  }

  private void createTable(CatalogTable table) {
    connection.execute(toCreateSql(table));
  }

  private String toCreateSql(CatalogTable table) {
    return toCreatableTable(table).toStorageSql();
  }

  private CatalogTable toCreatableTable(CatalogTable table) {
    return canCreate(table) ? table : table.withoutExpressions();
  }

  /** Returns whether SQLite's table {@code storedName} has the virtual columns of {@code table}. */
  private boolean hasFieldsOf(String storedName, CatalogTable table) {
    CatalogTable created = toCreatableTable(table);
    List<List<Object>> expected = new ArrayList<>();
    created
        .getDefinition()
        .columns()
        .forEach(column -> expected.add(List.of(created.hasRecordField(column) ? 1L : 0L)));
    return connection
        .queryRows(
            "SELECT hidden != ? FROM pragma_table_xinfo(?) ORDER BY cid",
            VIRTUAL_COLUMN_CODE,
            storedName)
        .equals(expected);
  }

  private boolean hasOutdatedGenerator(CatalogTable table) {
    return table.getDefinition().columns().stream()
            .filter(Column::isGenerated)
            .anyMatch(
                column ->
                    connection.queryValue(
                            "SELECT 1 FROM sqlite_master WHERE type = 'table' AND name = ? COLLATE NOCASE AND NOT instr(sql, ?)",
                            table.getName(),
                            table.toColumnSql(column))
                        != null)
        && canCreate(table);
  }

  /** An index belongs to a table name, which another history may take. */
  private void dropIndexes(CatalogTable table) {
    for (List<Object> index :
        connection.queryRows(
            "SELECT name FROM sqlite_master WHERE type = 'index' AND sql NOT NULL AND tbl_name = ?",
            table.getName())) {
      connection.execute("DROP INDEX " + Names.quote((String) index.get(0)));
    }
  }

  private void renameTable(CatalogTable table, CatalogTable renamed) {
    connection.execute(
        "ALTER TABLE "
            + Names.quote(table.getName())
            + " RENAME TO "
            + Names.quote(renamed.getName()));
  }

  /**
   * A modified peer can rename a column that looks like a keyword, so that its CHECK is invalid.
   */
  private boolean canCreate(CatalogTable table) {
    return !hasMigrations || connection.canCompile(table.toProbeSql());
  }

  /** An index can arrive before its column; the next migration tries it again. */
  private void createIfValid(String sql) {
    if (connection.canCompile(sql)) {
      connection.execute(sql);
    }
  }
}
