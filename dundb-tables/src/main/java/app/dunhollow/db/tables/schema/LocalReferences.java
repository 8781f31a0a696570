package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.sql.Names;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Makes local objects follow the renames of the replicated tables that they reference. */
public final class LocalReferences {
  private LocalReferences() {}

  /**
   * A local {@code schema}, and those of its definitions that have followed the rename of a table.
   */
  public record Result(SchemaOverride schema, SchemaOverride moved) {}

  /**
   * Returns the local schema of {@code after}, whose references have the names of {@code before},
   * with the new names.
   *
   * @param moved the {@link Result#moved} of the previous call
   */
  public static Result followRenames(Catalog before, Catalog after, SchemaOverride moved) {
    List<Renaming> reversals = new ArrayList<>();
    List<Renaming> renamings = new ArrayList<>();
    List<Renaming> tableRenamings = new ArrayList<>();
    List<Renaming> finalRenamings = new ArrayList<>();
    for (CatalogTable former : before.getVisibleTables()) {
      CatalogTable table = after.findTableById(former.getId());
      if (table == null || table.isLocal() || former.isDropped()) {
        continue;
      }
      if (table.isDropped()) {
        // A rebuild over several transactions has renamed its source first.
        after.getVisibleTables().stream()
            .filter(copy -> !copy.isDropped() && before.wasRenamedFrom(former, copy.getName()))
            .forEach(copy -> reversals.add(Renaming.forTable(former.getName(), copy.getName())));
        continue;
      }
      Map<String, String> newNames = new HashMap<>();
      for (Column column : former.getDefinition().columns()) {
        Column renamed = table.findStoredColumn(former.getStoredId(column));
        if (renamed != null && !renamed.id().equals(column.id())) {
          newNames.put(column.id(), renamed.name());
        }
      }
      if (!newNames.isEmpty()) {
        renamings.add(Renaming.forColumns(former.getName(), newNames, before::findTable));
      }
      if (!former.getName().equals(table.getName())
          && !after.isLocal(former.getName())
          && !wasReplacedByCopy(before, after, table)) {
        // Tables can exchange names.
        String temporaryName = Names.INTERNAL_PREFIX + Catalog.formatId(table.getId());
        tableRenamings.add(Renaming.forTable(former.getName(), temporaryName));
        finalRenamings.add(Renaming.forTable(temporaryName, table.getName()));
      }
    }
    tableRenamings.addAll(finalRenamings);
    List<Definition> definitions = new ArrayList<>();
    List<Definition> movedDefinitions = new ArrayList<>();
    for (Definition definition : after.getLocalSchema().definitions().values()) {
      boolean wasMoved =
          definition.equals(moved.definitions().get(Names.normalize(definition.name())));
      Definition withColumns = applyRenamings(renamings, definition);
      Definition renamed =
          applyRenamings(
              wasMoved ? reversals : List.of(), applyRenamings(tableRenamings, withColumns));
      definitions.add(renamed);
      if (wasMoved || !renamed.equals(withColumns)) {
        movedDefinitions.add(renamed);
      }
    }
    return new Result(
        new SchemaOverride(
            SchemaOverride.fromDefinitions(definitions).definitions(),
            after.getLocalSchema().hasInitialLayout()),
        SchemaOverride.fromDefinitions(movedDefinitions));
  }

  private static Definition applyRenamings(List<Renaming> renamings, Definition definition) {
    Definition renamed = definition;
    for (Renaming renaming : renamings) {
      renamed = renaming.renameReferences(renamed);
    }
    return renamed;
  }

  /** Such a rebuild leaves all references on the former name, which a table may take again. */
  private static boolean wasReplacedByCopy(Catalog before, Catalog after, CatalogTable table) {
    List<SchemaChange> changes = new ArrayList<>(after.getTableChanges(table.getId()));
    changes.removeAll(before.getTableChanges(table.getId()));
    return changes.stream().anyMatch(change -> change.action() == SchemaChange.Action.REBUILD)
        && changes.stream().noneMatch(change -> change.action() == SchemaChange.Action.RENAME_TABLE)
        && !before.wasRenamedFrom(table, table.getDefinition().name());
  }
}
