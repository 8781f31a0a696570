package app.dunhollow.db.tables.schema;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.sql.Names;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The objects of a {@link Catalog} while it applies its changes in order. A migration changes names
 * and definitions, and never a table id or a stored id; see journal/migrations.md.
 */
final class SchemaObjects {
  /** A lower-case name that the table with {@code tableId} had before a rename or a rebuild. */
  record FormerName(String name, ByteString tableId) {}

  private final Map<ByteString, CatalogTable> tables = new LinkedHashMap<>();
  private final Map<String, Definition> dependents = new LinkedHashMap<>();
  private final List<FormerName> formerNames = new ArrayList<>();
  private final Map<ByteString, String> namesBeforeRename = new HashMap<>();

  SchemaObjects createCopy() {
    SchemaObjects copy = new SchemaObjects();
    copy.tables.putAll(tables);
    copy.dependents.putAll(dependents);
    copy.formerNames.addAll(formerNames);
    copy.namesBeforeRename.putAll(namesBeforeRename);
    return copy;
  }

  /** Returns the modifiable map of the tables by id. */
  Map<ByteString, CatalogTable> getTables() {
    return tables;
  }

  /** Returns the modifiable map of all other objects by lower-case name. */
  Map<String, Definition> getDependents() {
    return dependents;
  }

  /** Returns the latest first. */
  List<FormerName> getFormerNames() {
    return formerNames;
  }

  boolean wasRenamedFrom(CatalogTable table, String name) {
    return Names.normalize(name).equals(namesBeforeRename.get(table.getId()));
  }

  CatalogTable getTable(ByteString tableId) {
    return requireNonNull(tables.get(tableId));
  }

  /** Returns the table that a reference to {@code name} means, or null. */
  @Nullable CatalogTable findTable(String name) {
    String normalizedName = Names.normalize(name);
    return tables.values().stream()
        .filter(table -> Names.normalize(table.getName()).equals(normalizedName))
        .min(Comparator.comparing(CatalogTable::isDropped))
        .orElse(null);
  }

  /** Applies {@code change}, which concerns the table {@code tableId}. */
  void applyChange(ByteString tableId, SchemaChange change) {
    Definition.Table definition = (Definition.Table) change.definition();
    CatalogTable table = tables.get(tableId);
    if (table == null) {
      if (change.tableId().isEmpty()) {
        putTable(new CatalogTable(tableId, definition, change.generation()));
      } else if (change.action() == SchemaChange.Action.RENAME_TABLE
          && findTable(change.storedIds().get(0)) == null) {
        // The copy of a rebuild is in no commit, but other definitions can name it.
        renameReferences(Renaming.forTable(change.storedIds().get(0), definition.name()));
      }
      return;
    }
    Column column =
        change.storedIds().isEmpty() ? null : table.findStoredColumn(change.storedIds().get(0));
    switch (change.action()) {
      case DEFINE, DROP -> addColumns(table, definition, change.listStoredIds());
      case RENAME_TABLE -> renameTable(table, definition.name());
      case REBUILD -> rebuildTable(table, definition, change.storedIds());
      case RENAME_COLUMN -> {
        if (column != null) {
          renameColumn(table, column, definition.columns().get(0).name());
        }
      }
      case DROP_COLUMN -> {
        if (column != null && table.canDropColumn(column)) {
          putTable(
              table.withMigration(
                  table.getDefinition().withoutColumns(Set.of(column.id())), Map.of()));
        }
      }
    }
  }

  void renameTable(CatalogTable table, String name) {
    String unusedName = findUnusedName(table, name);
    Renaming renaming = Renaming.forTable(table.getName(), unusedName);
    boolean ownsName = findTable(table.getName()) == table;
    namesBeforeRename.put(table.getId(), Names.normalize(table.getName()));
    replaceNamedTable(
        table, table.withDefinition(table.getDefinition().withName(name)).withName(unusedName));
    if (ownsName) {
      renameReferences(renaming);
    }
  }

  /** Gives {@code table} a suffix on this device, because a local object has its name. */
  Renaming releaseName(CatalogTable table, Set<String> localNames) {
    String name = table.getName();
    while (localNames.contains(Names.normalize(name)) || findTable(name) != null) {
      name = table.addSuffix(name);
    }
    putTable(table.withName(name));
    renameReferences(Renaming.forTable(table.getName(), name));
    return Renaming.forTable(name, table.getName());
  }

  /** Returns the new name of {@code column}, which has a suffix if {@code name} is in use. */
  String renameColumn(CatalogTable table, Column column, String name) {
    String unusedName =
        ColumnHistory.createUnusedName(
            name, id -> !id.equals(column.id()) && table.getDefinition().findColumn(id) != null);
    Renaming renaming =
        Renaming.forColumns(table.getName(), Map.of(column.id(), unusedName), this::findTable);
    boolean ownsName = findTable(table.getName()) == table;
    putTable(
        table.withMigration(
            renaming.renameTable(table.getDefinition()),
            Map.of(Names.normalize(unusedName), table.getStoredId(column))));
    if (ownsName) {
      renameReferences(renaming);
    }
    return unusedName;
  }

  void putTable(CatalogTable table) {
    tables.put(table.getId(), table);
  }

  private void addColumns(CatalogTable table, Definition.Table addition, List<String> storedIds) {
    Set<String> droppedIds = new HashSet<>();
    table.getColumnHistory().formerColumns().forEach(former -> droppedIds.add(former.storedId()));
    putTable(mergeColumns(table, addition, storedIds, droppedIds));
  }

  /**
   * Merges {@code addition}, whose columns have {@code storedIds}, under the names of {@code
   * table}. Skips the columns with {@code droppedIds} that the table lacks.
   */
  private static CatalogTable mergeColumns(
      CatalogTable table,
      Definition.Table addition,
      List<String> storedIds,
      Set<String> droppedIds) {
    Definition.Table definition = table.getDefinition();
    Map<String, String> newNames = new HashMap<>();
    Map<String, String> newIds = new HashMap<>();
    Set<String> skippedIds = new HashSet<>();
    for (int index = 0; index < addition.columns().size(); index++) {
      Column column = addition.columns().get(index);
      Column present = table.findStoredColumn(storedIds.get(index));
      if (present == null && droppedIds.contains(storedIds.get(index))) {
        skippedIds.add(column.id());
        continue;
      }
      String name =
          present != null
              ? present.name()
              : ColumnHistory.createUnusedName(
                  column.name(), id -> definition.findColumn(id) != null || newIds.containsKey(id));
      newIds.put(Names.normalize(name), storedIds.get(index));
      if (!Names.normalize(name).equals(column.id())) {
        newNames.put(column.id(), name);
      }
    }
    Definition.Table added = addition.withoutColumns(skippedIds);
    if (!newNames.isEmpty()) {
      added = Renaming.forColumns(added.name(), newNames, name -> null).renameTable(added);
    }
    return table.withMigration(definition.mergeWith(added), newIds);
  }

  /** The columns that {@code storedIds} does not list were added concurrently, and stay. */
  private void rebuildTable(
      CatalogTable table, Definition.Table definition, List<String> storedIds) {
    Definition.Table present = table.getDefinition();
    Map<String, String> newIds = new HashMap<>();
    definition.columns().forEach(column -> newIds.put(column.id(), storedIds.get(newIds.size())));
    CatalogTable rebuilt =
        table.withMigration(definition, newIds).withName(findUnusedName(table, definition.name()));
    if (!present.listKeyTypes().equals(definition.listKeyTypes())) {
      return;
    }
    boolean ownsName = findTable(table.getName()) == table;
    Set<String> listedIds = new HashSet<>();
    present.columns().stream()
        .filter(column -> storedIds.contains(table.getStoredId(column)))
        .forEach(column -> listedIds.add(column.id()));
    Definition.Table kept = present.withoutColumns(listedIds);
    replaceNamedTable(
        table, mergeColumns(rebuilt, kept, table.assignStoredIds(kept.columns()), Set.of()));
    if (ownsName) {
      dependents
          .values()
          .removeIf(dependent -> Names.normalize(table.getName()).equals(dependent.table()));
      // A rebuild that began with a rename has moved the references to the temporary name.
      if (wasRenamedFrom(table, definition.name())) {
        renameReferences(Renaming.forTable(table.getName(), rebuilt.getName()));
      }
    }
    namesBeforeRename.remove(table.getId());
  }

  private String findUnusedName(CatalogTable table, String name) {
    CatalogTable owner = findTable(name);
    return owner == null || owner == table || owner.isDropped()
        ? name
        : findUnusedName(table, table.addSuffix(name));
  }

  private void replaceNamedTable(CatalogTable table, CatalogTable renamed) {
    formerNames.add(
        0, new FormerName(Names.normalize(table.getDefinition().name()), table.getId()));
    putTable(renamed);
  }

  private void renameReferences(Renaming renaming) {
    dependents.replaceAll((name, definition) -> renaming.renameReferences(definition));
    tables.replaceAll(
        (id, table) ->
            table.withDefinition(
                (Definition.Table) renaming.renameReferences(table.getDefinition())));
  }
}
