package app.dunhollow.db.tables.schema;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.sql.Names;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Reverts, on one device, the migrations that its app version does not know. {@link NameBindings}
 * decides what each declared name means.
 */
final class DeclaredNames {

  private final SchemaObjects objects;
  private final SchemaHistory history;

  /** In this order, they turn the declared names into the replicated ones. */
  private final List<Renaming> renamings = new ArrayList<>();

  private final int knownOrdinal;

  private DeclaredNames(SchemaObjects objects, SchemaHistory history, int knownOrdinal) {
    this.knownOrdinal = knownOrdinal;
    this.objects = objects;
    this.history = history;
  }

  /** Gives {@code objects} the names of {@code override}; returns the renamings that undo that. */
  static List<Renaming> restoreNames(
      SchemaObjects objects, SchemaHistory history, SchemaOverride override, int knownOrdinal) {
    DeclaredNames names = new DeclaredNames(objects, history, knownOrdinal);
    Map<String, Definition.Table> tables = new LinkedHashMap<>();
    override
        .definitions()
        .forEach(
            (name, definition) -> {
              if (definition instanceof Definition.Table table) {
                tables.put(name, table);
              }
            });
    if (override.hasInitialLayout()) {
      tables.values().forEach(declared -> names.restoreInitialLayout(declared, override));
      return names.renamings;
    }
    names.restoreTables(tables, override);
    for (Definition.Table declared : tables.values()) {
      CatalogTable table = objects.findTable(declared.name());
      if (table != null && !table.getColumnHistory().formerColumns().isEmpty()) {
        names.restoreColumns(table, declared);
      }
    }
    return names.renamings;
  }

  /** Binds each name by itself, as the stored tables of such an {@code override} require. */
  private void restoreInitialLayout(Definition.Table declared, SchemaOverride override) {
    for (SchemaObjects.FormerName former : List.copyOf(objects.getFormerNames())) {
      CatalogTable table = objects.getTable(former.tableId());
      if (former.name().equals(Names.normalize(declared.name()))
          && !table.isHidden()
          && !override.definitions().containsKey(Names.normalize(table.getName()))
          && table.getDefinition().listKeyTypes().equals(declared.listKeyTypes())
          && objects.findTable(declared.name()) == null) {
        objects.renameTable(table, declared.name());
        renamings.add(0, Renaming.forTable(declared.name(), table.getName()));
      }
    }
    CatalogTable table = objects.findTable(declared.name());
    if (table != null) {
      for (Column column : declared.columns()) {
        restoreInitialColumn(objects.getTable(table.getId()), declared, column);
      }
    }
  }

  private void restoreInitialColumn(CatalogTable table, Definition.Table declared, Column column) {
    Column owner = table.getDefinition().findColumn(column.id());
    if (owner != null && owner.storesLike(column)) {
      return;
    }
    for (ColumnHistory.FormerColumn former : table.getColumnHistory().formerColumns()) {
      if (former.column().id().equals(column.id())
          && (owner == null || former.column().storesLike(column))) {
        Column present = table.findStoredColumn(former.storedId());
        if (present == null || declared.findColumn(present.id()) == null) {
          restoreColumn(table, column, former.storedId());
        }
        return;
      }
    }
  }

  private void restoreTables(Map<String, Definition.Table> tables, SchemaOverride override) {
    NameBindings<ByteString> bindings =
        new NameBindings<>(this::listTableNames, history::coexisted);
    tables.forEach((name, declared) -> bindings.addName(name, listOwners(declared, override)));
    Map<ByteString, String> names = bindings.resolveNames();
    names
        .entrySet()
        .removeIf(
            entry ->
                objects.getTable(entry.getKey()).isHidden()
                    || Names.normalize(objects.getTable(entry.getKey()).getName())
                        .equals(entry.getValue()));
    // A table can take its declared name only after another has released it.
    for (int passCount = names.size(); passCount > 0; passCount--) {
      for (ByteString tableId : new ArrayList<>(names.keySet())) {
        String name = requireNonNull(tables.get(names.get(tableId))).name();
        if (objects.findTable(name) == null) {
          CatalogTable table = objects.getTable(tableId);
          objects.renameTable(table, name);
          renamings.add(0, Renaming.forTable(name, table.getName()));
          names.remove(tableId);
        }
      }
    }
  }

  private List<ByteString> listOwners(Definition.Table declared, SchemaOverride override) {
    List<ByteString> owners = new ArrayList<>();
    Optional.ofNullable(objects.findTable(declared.name()))
        .ifPresent(table -> owners.add(table.getId()));

    String name = Names.normalize(declared.name());
    for (SchemaObjects.FormerName former : history.releasedNames) {
      CatalogTable table = objects.getTable(former.tableId());
      if (former.name().equals(name)) {
        Definition namesake = override.definitions().get(Names.normalize(table.getName()));
        if ((namesake == null || namesake instanceof Definition.Table)
            && (table.isHidden()
                || table.getDefinition().listKeyTypes().equals(declared.listKeyTypes()))) {
          owners.add(table.getId());
        }
      }
    }
    return owners;
  }

  private List<String> listTableNames(ByteString tableId) {
    List<String> names =
        new ArrayList<>(List.of(Names.normalize(objects.getTable(tableId).getName())));
    for (SchemaObjects.FormerName former : objects.getFormerNames()) {
      if (former.tableId().equals(tableId)) {
        names.add(former.name());
      }
    }
    return names;
  }

  private void restoreColumns(CatalogTable table, Definition.Table declared) {
    List<ColumnHistory.FormerColumn> versions = new ArrayList<>();
    table
        .getDefinition()
        .columns()
        .forEach(
            column ->
                versions.add(new ColumnHistory.FormerColumn(table.getStoredId(column), column)));
    versions.addAll(table.getColumnHistory().formerColumns());
    NameBindings<String> bindings =
        new NameBindings<>(
            storedId -> listColumnNames(versions, storedId),
            (replaced, successor) -> history.coexisted(table.getId(), replaced, successor));
    for (Column column : declared.columns()) {
      Column owner = table.getDefinition().findColumn(column.id());
      List<String> owners = new ArrayList<>();
      for (ColumnHistory.FormerColumn version : versions) {
        // A column that has reused the name with another affinity is not the declared one.
        if (version.column().id().equals(column.id())
            && (owner == null || version.column().storesLike(column))) {
          owners.add(version.storedId());
        }
      }
      // An app that has not called a named migration means the column that the migration converts.
      List<String> knownOwners = new ArrayList<>(owners);
      knownOwners.removeIf(
          id -> history.namedMigrations.isComputedAfter(knownOrdinal, table.getId(), id));
      if (!knownOwners.isEmpty()) {
        owners.retainAll(knownOwners);
      }
      bindings.addName(
          column.id(),
          owners.isEmpty() && owner != null ? List.of(table.getStoredId(owner)) : owners);
    }
    Map<String, String> storedIds = new HashMap<>();
    bindings.resolveNames().forEach((storedId, id) -> storedIds.put(id, storedId));
    for (Column column : declared.columns()) {
      String storedId = storedIds.get(column.id());
      if (storedId != null) {
        restoreColumn(objects.getTable(table.getId()), column, storedId);
      }
    }
  }

  private static List<String> listColumnNames(
      List<ColumnHistory.FormerColumn> versions, String storedId) {
    return versions.stream()
        .filter(version -> version.storedId().equals(storedId))
        .map(version -> version.column().id())
        .collect(Collectors.toList());
  }

  private void restoreColumn(CatalogTable table, Column column, String storedId) {
    Column owner = table.getDefinition().findColumn(column.id());
    if (owner != null && table.getStoredId(owner).equals(storedId)) {
      return;
    }
    if (owner != null) {
      renameColumn(table.getId(), owner, owner.name() + "$1");
    }
    Column present = table.findStoredColumn(storedId);
    if (present != null) {
      renameColumn(table.getId(), present, column.name());
      return;
    }
    for (ColumnHistory.FormerColumn former : table.getColumnHistory().formerColumns()) {
      if (former.storedId().equals(storedId)
          && former.column().id().equals(column.id())
          && (owner == null || former.column().storesLike(column))) {
        CatalogTable current = objects.getTable(table.getId());
        objects.putTable(
            current.withMigration(
                current.getDefinition().withColumn(former.column()),
                Map.of(column.id(), storedId)));
        return;
      }
    }
  }

  private void renameColumn(ByteString tableId, Column column, String name) {
    CatalogTable table = objects.getTable(tableId);
    String newId = Names.normalize(objects.renameColumn(table, column, name));
    renamings.add(
        0, Renaming.forColumns(table.getName(), Map.of(newId, column.name()), objects::findTable));
  }
}
