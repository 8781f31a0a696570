package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.guard.SqlGuard;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.Renaming;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.schema.SchemaOverride;
import app.dunhollow.db.tables.schema.SchemaStatement;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.StatementNames;
import app.dunhollow.db.tables.storage.TableStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies a local RENAME or DROP COLUMN, and returns its changes. The caller undoes a failed call.
 */
final class MigrationEditor {
  private final TableStore store;
  private final SchemaChangeFactory factory;

  /** The catalog before the statement. */
  private final Catalog catalog;

  private final CatalogTable table;
  private final List<SchemaChange> changes = new ArrayList<>();

  MigrationEditor(TableStore store, SchemaChangeFactory factory, String tableName) {
    this.store = store;
    this.factory = factory;
    catalog = store.getCatalog();
    table = catalog.getTable(tableName);
  }

  /**
   * Refuses a statement that would give {@code table} the name {@code name}, or drop it by that
   * name, if only this device's override still has the table's present name.
   */
  static void checkReplicatedName(Catalog catalog, CatalogTable table, String name) {
    CatalogTable replicated = catalog.getReplicated().findTableById(table.getId());
    if (replicated != null) {
      checkNotRenamed(table.getDefinition().name(), replicated.getDefinition().name(), name);
    }
  }

  private static void checkNotRenamed(String declaredName, String replicatedName, String newName) {
    String replicatedId = Names.normalize(replicatedName);
    if (!replicatedId.equals(Names.normalize(declaredName))
        && !replicatedId.equals(Names.normalize(newName))) {
      throw new InvalidSqlException(
          "A migration has already renamed " + declaredName + " to " + replicatedName);
    }
  }

  List<SchemaChange> renameTable(String name) {
    checkReplicatedName(catalog, table, name);
    return applyChange(
        SchemaChange.Action.RENAME_TABLE,
        createDefinition(name, "_"),
        Names.normalize(table.getName()),
        () ->
            store.setOverride(
                catalog.getOverride().withRenaming(Renaming.forTable(table.getName(), name))));
  }

  List<SchemaChange> renameColumn(String columnName, String name, Environment environment) {
    Column column = new ColumnRules(catalog, table).getRenamedColumn(columnName, name);
    Column replicated = getReplicatedTable().findStoredColumn(table.getStoredId(column));
    if (replicated == null) {
      publishDroppedColumn(column);
    } else {
      checkNotRenamed(column.name(), replicated.name(), name);
    }
    try (ColumnRenameProbe probe = new ColumnRenameProbe(store, table.getName(), environment)) {
      Map<Definition, @Nullable Definition> expected = new LinkedHashMap<>();
      for (Definition dependent : catalog.getIndexesAndViews()) {
        if ((dependent instanceof Definition.View || dependent instanceof Definition.Trigger)
            && !catalog.isLocal(dependent.name())
            && StatementNames.listNames(dependent.toSql()).contains(column.id())
            && new SqlGuard(catalog).isSafe(dependent)
            && probe.renameColumn(dependent, column.name(), column.name()) != null) {
          expected.put(dependent, probe.renameColumn(dependent, column.name(), name));
        }
      }
      applyChange(
          SchemaChange.Action.RENAME_COLUMN,
          createDefinition(table.getDefinition().name(), name),
          table.getStoredId(column),
          () -> {
            store.setOverride(catalog.getOverride().withRenaming(createRenaming(column, name)));
            expected.forEach(
                (dependent, exact) -> {
                  Definition renamed =
                      requireNonNull(store.getCatalog().findDefinition(dependent.name()));
                  if (exact != null
                      && !ColumnRenameProbe.areEquivalent(exact, renamed, column.id())) {
                    replaceDependent(dependent, exact);
                  } else if (exact == null && probe.renameColumn(renamed, name, name) == null) {
                    throw createInvalidation(dependent);
                  }
                });
          });
    }
    return changes;
  }

  /**
   * Replaces {@code dependent} in the override and in the group, where they had that definition.
   */
  private void replaceDependent(Definition dependent, Definition replacement) {
    SchemaOverride override = store.getCatalog().getOverride();
    boolean isDeclared = override.definitions().containsKey(Names.normalize(dependent.name()));
    Definition shared = catalog.getReplicated().findDefinition(dependent.name());
    if (shared != null
        && (!isDeclared
            || ColumnRenameProbe.areEquivalent(shared, catalog.toReplicatedNames(dependent), ""))) {
      changes.add(
          factory.createChange(
              store.getCatalog().toReplicatedNames(replacement), SchemaChange.Action.DEFINE));
      store.mergeSchema(changes);
    }
    if (isDeclared) {
      store.setOverride(override.withObject(replacement));
    }
  }

  List<SchemaChange> dropColumn(String columnName) {
    Column column = new ColumnRules(catalog, table).getDroppedColumn(columnName);
    Column replicated = getReplicatedTable().findStoredColumn(table.getStoredId(column));
    if (replicated != null) {
      checkNotRenamed(column.name(), replicated.name(), column.name());
    }
    return applyChange(
        SchemaChange.Action.DROP_COLUMN,
        createDefinition(table.getDefinition().name(), column.name()),
        table.getStoredId(column),
        () ->
            store.setOverride(
                catalog
                    .getOverride()
                    .withChangedTable(
                        table.getName(),
                        declared -> declared.withoutColumns(Set.of(column.id())))));
  }

  private CatalogTable getReplicatedTable() {
    return requireNonNull(catalog.getReplicated().findTableById(table.getId()));
  }

  /**
   * Returns {@code column}, which this device declares although it was dropped, to the group's
   * table. Only a rebuild can do that, after which the table's other objects need new definitions.
   */
  private void publishDroppedColumn(Column column) {
    CatalogTable replicated = getReplicatedTable();
    Definition.Table definition = replicated.getDefinition();
    if (definition.findColumn(column.id()) != null) {
      throw new InvalidSqlException("A migration has already replaced column " + column.name());
    }
    List<String> storedIds = replicated.assignStoredIds(definition.columns());
    storedIds.add(table.getStoredId(column));
    changes.add(
        factory.createChange(
            replicated,
            definition.withColumn(table.getReplicatedColumn(column)),
            SchemaChange.Action.REBUILD,
            storedIds));
    store.mergeSchema(changes);
    for (Definition dependent : catalog.getReplicated().listDependents(replicated)) {
      changes.add(factory.createChange(dependent, SchemaChange.Action.DEFINE));
    }
    store.mergeSchema(changes);
  }

  private List<SchemaChange> applyChange(
      SchemaChange.Action action,
      Definition.Table definition,
      String storedId,
      Runnable updateDefinitions) {
    List<Definition> validObjects = new ArrayList<>(catalog.getIndexesAndViews());
    // The first search after a RENAME TO builds its index again.
    validObjects.removeIf(
        dependent ->
            !isValid(dependent)
                || (action == SchemaChange.Action.RENAME_TABLE
                    && dependent instanceof Definition.SearchIndex));
    changes.add(factory.createChange(table, definition, action, List.of(storedId)));
    store.mergeSchema(changes);
    updateDefinitions.run();
    store
        .getConnection()
        .checkCompiles(
            requireNonNull(store.getCatalog().findTableById(table.getId())).toProbeSql());
    for (Definition dependent : validObjects) {
      if (!isValid(dependent)) {
        throw createInvalidation(dependent);
      }
    }
    return changes;
  }

  private static InvalidSqlException createInvalidation(Definition dependent) {
    return new InvalidSqlException(
        "The statement would invalidate "
            + Names.normalize(dependent.kind().name())
            + " "
            + dependent.name()
            + "; drop that first");
  }

  private boolean isValid(Definition dependent) {
    return store.getConnection().hasObject(dependent)
        && (dependent.kind() != Definition.Kind.VIEW
            || store.getConnection().canCompile("SELECT * FROM " + Names.quote(dependent.name())));
  }

  private Renaming createRenaming(Column column, String name) {
    return Renaming.forColumns(table.getName(), Map.of(column.id(), name), catalog::findTable);
  }

  static Definition.Table createDefinition(String tableName, String columnName) {
    return (Definition.Table)
        SchemaStatement.parseDefinition(
            "CREATE TABLE " + Names.quote(tableName) + " (" + Names.quote(columnName) + ")");
  }
}
