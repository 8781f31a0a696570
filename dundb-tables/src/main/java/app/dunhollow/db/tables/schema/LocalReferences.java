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
   * Returns the local schema of {@code after}, whose references have the names of {@code before},
   * with the new names.
   */
  public static SchemaOverride followRenames(Catalog before, Catalog after) {
    List<Renaming> renamings = new ArrayList<>();
    List<Renaming> tableRenamings = new ArrayList<>();
    List<Renaming> finalRenamings = new ArrayList<>();
    for (CatalogTable former : before.getVisibleTables()) {
      CatalogTable table = after.findTableById(former.getId());
      if (table == null || table.isLocal() || table.isDropped() || former.isDropped()) {
        continue;
      }
      Map<String, String> newNames = new HashMap<>();
      for (Column column : former.getDefinition().columns()) {
        Column renamed = table.findStoredColumn(former.getStoredId(column));
        if (renamed != null && !renamed.id().equals(column.id())) {
          newNames.put(column.id(), renamed.name());
        }
      }
      boolean isRenamed =
          !former.getName().equals(table.getName()) && !after.isLocal(former.getName());
      if (isRenamed && wasReplacedByCopy(before, after, table)) {
        continue;
      }
      if (!newNames.isEmpty()) {
        renamings.add(Renaming.forColumns(former.getName(), newNames, before::findTable));
      }
      if (isRenamed) {
        // Tables can exchange names.
        String temporaryName = Names.INTERNAL_PREFIX + Catalog.formatId(table.getId());
        tableRenamings.add(Renaming.forTable(former.getName(), temporaryName));
        finalRenamings.add(Renaming.forTable(temporaryName, table.getName()));
      }
    }
    renamings.addAll(tableRenamings);
    renamings.addAll(finalRenamings);
    List<Definition> definitions = new ArrayList<>(after.getLocalSchema().definitions().values());
    renamings.forEach(renaming -> definitions.replaceAll(renaming::renameReferences));
    return new SchemaOverride(
        SchemaOverride.fromDefinitions(definitions).definitions(),
        after.getLocalSchema().hasInitialLayout());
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
