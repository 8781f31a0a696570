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

  /** False for {@link SchemaOverride#hasInitialLayout}, which binds each name by itself. */
  private final boolean bindsTogether;

  /** In this order, they turn the declared names into the replicated ones. */
  private final List<Renaming> renamings = new ArrayList<>();

  private DeclaredNames(SchemaObjects objects, SchemaHistory history, boolean bindsTogether) {
    this.objects = objects;
    this.history = history;
    this.bindsTogether = bindsTogether;
  }

  /** Gives {@code objects} the names of {@code override}; returns the renamings that undo that. */
  static List<Renaming> restoreNames(
      SchemaObjects objects, SchemaHistory history, SchemaOverride override) {
    DeclaredNames names = new DeclaredNames(objects, history, !override.hasInitialLayout());
    Map<String, Definition.Table> tables = new LinkedHashMap<>();
    override
        .definitions()
        .forEach(
            (name, definition) -> {
              if (definition instanceof Definition.Table table) {
                tables.put(name, table);
              }
            });
    names.restoreTables(tables, override);
    for (Definition.Table declared : tables.values()) {
      CatalogTable table = objects.findTable(declared.name());
      if (table != null && !table.getColumnHistory().formerColumns().isEmpty()) {
        names.restoreColumns(table, declared);
      }
    }
    return names.renamings;
  }

  private void restoreTables(Map<String, Definition.Table> tables, SchemaOverride override) {
    NameBindings<ByteString> bindings =
        new NameBindings<>(
            this::listTableNames,
            (replaced, successor) -> bindsTogether && history.coexisted(replaced, successor));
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
    for (SchemaObjects.FormerName former :
        bindsTogether ? history.releasedNames : objects.getFormerNames()) {
      CatalogTable table = objects.getTable(former.tableId());
      if (former.name().equals(name) && (bindsTogether || !table.isHidden())) {
        Definition namesake = override.definitions().get(Names.normalize(table.getName()));
        if ((namesake == null || (bindsTogether && namesake instanceof Definition.Table))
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
      if (bindsTogether && former.tableId().equals(tableId)) {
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
            storedId -> listColumnNames(table, versions, storedId),
            (replaced, successor) ->
                bindsTogether && history.coexisted(table.getId(), replaced, successor));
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

  private List<String> listColumnNames(
      CatalogTable table, List<ColumnHistory.FormerColumn> versions, String storedId) {
    return versions.stream()
        .limit(bindsTogether ? versions.size() : table.getDefinition().columns().size())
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
