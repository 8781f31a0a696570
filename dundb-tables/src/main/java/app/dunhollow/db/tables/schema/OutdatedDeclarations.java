package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.StatementNames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a device's {@link SchemaOverride} that revert a migration or a drop. All names are
 * in lower case. Thread-safe.
 */
public final class OutdatedDeclarations {

  private final Catalog catalog;
  private final Set<String> objectNames = new HashSet<>();
  private final Set<String> unpublishedNames = new HashSet<>();
  private final Set<String> changedTableNames = new HashSet<>();
  private final Set<String> hiddenNames = new HashSet<>();
  private final Set<String> restoredNames = new HashSet<>();

  /** By table name, the names that mean another column in the group, or that table name itself. */
  private final Map<String, Set<String>> reusedNames = new HashMap<>();

  /** The tables that have as many columns as in the group, but another one at some position. */
  private final Set<String> reorderedTableNames = new HashSet<>();

  /** The results of {@link #replaceSupersededRules}, by its argument. */
  private final Map<Boolean, SchemaOverride> currentRules = new ConcurrentHashMap<>();

  private volatile @Nullable Boolean hasSupersededRules;
  private volatile @Nullable Boolean hasDestructiveRules;

  OutdatedDeclarations(Catalog catalog) {
    this.catalog = catalog;
    catalog.getOverride().definitions().forEach(this::addIfOutdated);
  }

  /** Returns the declared names of the outdated tables, indexes, views and triggers. */
  public Set<String> getObjectNames() {
    return objectNames;
  }

  /** Returns both names of each table in which a name or a position differs. */
  public Set<String> getChangedTableNames() {
    return changedTableNames;
  }

  /** Returns the group's table and column names that this device does not show. */
  public Set<String> getHiddenNames() {
    return hiddenNames;
  }

  /** Returns the table and column names that only this device still has. */
  public Set<String> getRestoredNames() {
    return restoredNames;
  }

  public boolean hasReusedNames() {
    return !reusedNames.isEmpty();
  }

  /** Returns whether {@code statement} may have another result with the group's names. */
  public boolean isAmbiguous(ParsedStatement statement) {
    if (!hasReusedNames() && reorderedTableNames.isEmpty()) {
      return false;
    }
    Set<String> names = StatementNames.listNames(statement.sql());
    boolean hasAsterisk = StatementNames.selectsAllColumns(statement.sql());
    boolean omitsColumns =
        statement.kind() == ParsedStatement.Kind.INSERT && statement.insertedColumns().isEmpty();
    for (String name : names) {
      boolean usesAllColumns = hasAsterisk || (omitsColumns && name.equals(statement.table()));
      if (!Collections.disjoint(reusedNames.getOrDefault(name, Set.of()), names)
          || (usesAllColumns && reorderedTableNames.contains(name))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the objects that a reader has added or extended on its own device only. */
  public Set<String> getUnpublishedNames() {
    return unpublishedNames;
  }

  /**
   * Returns the override without these declarations, so that the group's definitions apply.
   *
   * @param omitsUnpublished whether it also lacks those of {@link #getUnpublishedNames}
   */
  public SchemaOverride toCurrentOverride(boolean omitsUnpublished) {
    List<Definition> definitions = new ArrayList<>(catalog.getOverride().definitions().values());
    definitions.removeIf(definition -> objectNames.contains(Names.normalize(definition.name())));
    definitions.removeIf(
        definition ->
            omitsUnpublished && unpublishedNames.contains(Names.normalize(definition.name())));
    definitions.replaceAll(catalog::toReplicatedNames);
    return SchemaOverride.fromDefinitions(definitions);
  }

  public boolean hasSupersededRules() {
    Boolean result = hasSupersededRules;
    if (result == null) {
      result = !replaceSupersededRules(true).equals(catalog.getOverride());
      hasSupersededRules = result;
    }
    return result;
  }

  /** See {@link SupersededRules#replaceRules(boolean)}. */
  public SchemaOverride replaceSupersededRules(boolean replacesViews) {
    return currentRules.computeIfAbsent(
        replacesViews,
        unused ->
            mayHaveSupersededRules()
                ? new SupersededRules(catalog, objectNames).replaceRules(replacesViews)
                : catalog.getOverride());
  }

  public boolean hasDestructiveRules() {
    Boolean result = hasDestructiveRules;
    if (result == null) {
      result = mayHaveSupersededRules() && !replaceDestructiveRules().equals(catalog.getOverride());
      hasDestructiveRules = result;
    }
    return result;
  }

  /** See {@link SupersededRules#replaceDestructiveRules}. */
  public SchemaOverride replaceDestructiveRules() {
    return new SupersededRules(catalog, objectNames).replaceDestructiveRules();
  }

  private boolean mayHaveSupersededRules() {
    return !catalog.getOverride().definitions().isEmpty()
        && (catalog.getRevision() > 0 || !catalog.getDropIds().isEmpty());
  }

  private void addIfOutdated(String name, Definition declared) {
    Catalog replicated = catalog.getReplicated();
    CatalogTable table = catalog.findTable(name);
    CatalogTable shared = table == null ? null : replicated.findTableById(table.getId());
    if (table != null
        ? catalog.hasLocalColumns(table.getId())
        : replicated.findDefinition(name) == null && !catalog.wasDropped(name)) {
      unpublishedNames.add(name);
    }
    if (table != null && shared != null) {
      compareTables(name, table, shared);
    } else if (table == null
        && catalog.wasDropped(name)
        && !catalog.toReplicatedNames(declared).equals(replicated.findDefinition(name))) {
      objectNames.add(name);
    }
  }

  private void compareTables(String name, CatalogTable table, CatalogTable shared) {
    Map<String, String> declaredIds = listStoredIds(table);
    Map<String, String> sharedIds = listStoredIds(shared);
    Set<String> formerIds = new HashSet<>();
    shared.getColumnHistory().formerColumns().forEach(former -> formerIds.add(former.storedId()));
    Set<String> presentIds = new HashSet<>(sharedIds.values());
    // The other columns are those that a reader has added on its own device.
    declaredIds.values().removeIf(id -> !presentIds.contains(id) && !formerIds.contains(id));
    List<Map.Entry<String, String>> commonColumns = new ArrayList<>(declaredIds.entrySet());
    commonColumns.removeIf(column -> !presentIds.contains(column.getValue()));
    String sharedName = Names.normalize(shared.getName());
    if (!name.equals(sharedName)) {
      hiddenNames.add(sharedName);
      restoredNames.add(name);
    }
    if (!name.equals(sharedName) || !commonColumns.equals(new ArrayList<>(sharedIds.entrySet()))) {
      changedTableNames.addAll(List.of(name, sharedName));
    } else if (declaredIds.size() == sharedIds.size()) {
      return;
    }
    objectNames.add(name);
    Set<String> reused = new HashSet<>(declaredIds.keySet());
    reused.removeIf(
        id -> !sharedIds.containsKey(id) || sharedIds.get(id).equals(declaredIds.get(id)));
    if (!name.equals(sharedName) && catalog.getReplicated().findTable(name) != null) {
      reused.add(name);
    }
    if (!reused.isEmpty()) {
      reusedNames.put(name, reused);
    }
    if (declaredIds.size() == sharedIds.size()
        && !new ArrayList<>(declaredIds.values()).equals(new ArrayList<>(sharedIds.values()))) {
      reorderedTableNames.add(name);
    }
    sharedIds.keySet().stream()
        .filter(id -> !declaredIds.containsKey(id))
        .forEach(hiddenNames::add);
    declaredIds.keySet().stream()
        .filter(id -> !sharedIds.containsKey(id))
        .forEach(restoredNames::add);
  }

  private static Map<String, String> listStoredIds(CatalogTable table) {
    Map<String, String> storedIds = new LinkedHashMap<>();
    table
        .getDefinition()
        .columns()
        .forEach(column -> storedIds.put(column.id(), table.getStoredId(column)));
    return storedIds;
  }
}
