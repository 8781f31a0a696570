package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.Renaming;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.schema.SchemaOverride;
import app.dunhollow.db.tables.schema.SchemaStatement;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.TableStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Applies a local RENAME or DROP COLUMN, and returns its change. The caller undoes a failed call.
 */
final class MigrationEditor {
  private final TableStore store;
  private final SchemaChangeFactory factory;

  /** The catalog before the statement. */
  private final Catalog catalog;

  private final CatalogTable table;

  MigrationEditor(TableStore store, SchemaChangeFactory factory, String tableName) {
    this.store = store;
    this.factory = factory;
    catalog = store.getCatalog();
    table = catalog.getTable(tableName);
  }

  SchemaChange renameTable(String name) {
    return applyChange(
        SchemaChange.Action.RENAME_TABLE,
        createDefinition(name, "_"),
        Names.normalize(table.getName()),
        catalog.getOverride().withRenaming(Renaming.forTable(table.getName(), name)));
  }

  SchemaChange renameColumn(String columnName, String name) {
    Column column = new ColumnRules(catalog, table).getRenamedColumn(columnName, name);
    return applyChange(
        SchemaChange.Action.RENAME_COLUMN,
        createDefinition(table.getDefinition().name(), name),
        table.getStoredId(column),
        catalog.getOverride().withRenaming(createRenaming(column, name)));
  }

  SchemaChange dropColumn(String columnName) {
    Column column = new ColumnRules(catalog, table).getDroppedColumn(columnName);
    return applyChange(
        SchemaChange.Action.DROP_COLUMN,
        createDefinition(table.getDefinition().name(), column.name()),
        table.getStoredId(column),
        catalog
            .getOverride()
            .withChangedTable(
                table.getName(), declared -> declared.withoutColumns(Set.of(column.id()))));
  }

  private SchemaChange applyChange(
      SchemaChange.Action action,
      Definition.Table definition,
      String storedId,
      SchemaOverride override) {
    List<Definition> validObjects = new ArrayList<>(catalog.getIndexesAndViews());
    validObjects.removeIf(dependent -> !isValid(dependent));
    SchemaChange change = factory.createChange(table, definition, action, List.of(storedId));
    store.mergeSchema(List.of(change));
    store.setOverride(override);
    store
        .getConnection()
        .checkCompiles(
            requireNonNull(store.getCatalog().findTableById(table.getId())).toProbeSql());
    for (Definition dependent : validObjects) {
      if (!isValid(dependent)) {
        throw new InvalidSqlException(
            "The statement would invalidate "
                + Names.normalize(dependent.kind().name())
                + " "
                + dependent.name()
                + "; drop that first");
      }
    }
    return change;
  }

  private boolean isValid(Definition dependent) {
    return store.getConnection().hasObject(dependent)
        && (dependent.kind() != Definition.Kind.VIEW
            || store.getConnection().canCompile("SELECT * FROM " + Names.quote(dependent.name())));
  }

  private Renaming createRenaming(Column column, String name) {
    return Renaming.forColumns(table.getName(), Map.of(column.id(), name), catalog::findTable);
  }

  private static Definition.Table createDefinition(String tableName, String columnName) {
    return (Definition.Table)
        SchemaStatement.parseDefinition(
            "CREATE TABLE " + Names.quote(tableName) + " (" + Names.quote(columnName) + ")");
  }
}
