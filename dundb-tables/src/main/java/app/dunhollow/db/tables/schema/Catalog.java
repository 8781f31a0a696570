package app.dunhollow.db.tables.schema;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.row.DropMarks;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.StatementNames;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The schema that a set of {@link SchemaChange}s gives, whatever their arrival order. Immutable,
 * except for {@link #markReplaced}.
 *
 * <p>A table has the union of its columns, each with its earliest definition. An index or a view
 * has its latest definition. Tables win name collisions. Migrations apply in the order of their
 * revisions.
 */
public final class Catalog {
  private final SchemaHistory history;
  private final SchemaOverride override;
  private final SchemaOverride localSchema;
  private final @Nullable Catalog replicated;

  /** The highest ordinal of a named migration that this device's app version has called. */
  private final int calledOrdinal;

  private final int knownOrdinal;

  private final Map<ByteString, CatalogTable> tablesById;
  private final SchemaObjects objects;

  /** They turn the names of this device's app version into the replicated ones. */
  private final List<Renaming> renamings;

  private final Map<String, CatalogTable> visibleTables = new LinkedHashMap<>();
  private final Map<String, Definition> indexesAndViews;
  private final List<Definition.Trigger> triggers = new ArrayList<>();
  private final List<CatalogTable> droppedTables = new ArrayList<>();
  private final Set<String> droppedNames = new HashSet<>();
  private final Set<ByteString> tablesWithLocalColumns = new HashSet<>();
  private volatile boolean replaced;
  private volatile @Nullable OutdatedDeclarations outdatedDeclarations;

  /**
   * Merges {@code allChanges}.
   *
   * @param voidDropIds the drops that no admin has authorized, which have no effect
   * @param hasRows whether the dropped table with an id has rows, and so stays visible
   */
  public Catalog(
      GroupId groupId,
      Collection<SchemaChange> allChanges,
      Set<ByteString> voidDropIds,
      Predicate<ByteString> hasRows) {
    this(new SchemaHistory(groupId, allChanges, voidDropIds, null), hasRows);
  }

  private Catalog(SchemaHistory history, Predicate<ByteString> hasRows) {
    this.history = history;
    override = SchemaOverride.NONE;
    localSchema = SchemaOverride.NONE;
    replicated = null;
    calledOrdinal = 0;
    knownOrdinal = history.namedMigrations.getHighestOrdinal();
    objects = history.objects.createCopy();
    tablesById = objects.getTables();
    indexesAndViews = objects.getDependents();
    renamings = List.of();
    droppedNames.addAll(history.droppedNames);
    for (SchemaObjects.FormerName former : objects.getFormerNames()) {
      if (objects.getTable(former.tableId()).isDropped()) {
        droppedNames.add(former.name());
      }
    }
    assignNames(hasRows);
    tablesById.values().stream().filter(CatalogTable::isDropped).forEach(droppedTables::add);
    for (CatalogTable table : droppedTables) {
      droppedNames.add(Names.normalize(table.getDefinition().name()));
    }
    resolveDependentObjects();
  }

  /**
   * Applies {@code override} to {@code replicated}. It adds a missing table, unless that was
   * dropped. The objects of {@code localSchema} win all name collisions.
   */
  public Catalog(
      GroupId groupId,
      Catalog replicated,
      SchemaOverride override,
      SchemaOverride localSchema,
      int calledOrdinal) {
    this(replicated, override, localSchema, calledOrdinal);
    for (Definition definition : override.definitions().values()) {
      if (definition instanceof Definition.Table table) {
        overrideTable(groupId, table);
      } else {
        indexesAndViews.put(Names.normalize(definition.name()), definition);
      }
    }
    addLocalObjects();
    resolveDependentObjects();
  }

  /** Gives {@code replicated} the names of {@code override}, but none of its definitions. */
  public Catalog(Catalog replicated, SchemaOverride override, int calledOrdinal) {
    this(replicated, override, SchemaOverride.NONE, calledOrdinal);
  }

  private Catalog(
      Catalog replicated, SchemaOverride override, SchemaOverride localSchema, int calledOrdinal) {
    this.calledOrdinal = calledOrdinal;
    knownOrdinal = replicated.getMigrations().findKnownOrdinal(calledOrdinal, override, replicated);
    this.localSchema = localSchema;
    this.override = override;
    this.replicated = replicated;
    history = replicated.history;
    objects = replicated.objects.createCopy();
    tablesById = objects.getTables();
    indexesAndViews = objects.getDependents();
    renamings =
        getRevision() == 0
            ? new ArrayList<>()
            : DeclaredNames.restoreNames(objects, history, override, knownOrdinal);
    for (CatalogTable shared : replicated.getVisibleTables()) {
      CatalogTable table = objects.getTable(shared.getId());
      visibleTables.put(Names.normalize(table.getName()), table);
    }
    droppedTables.addAll(replicated.droppedTables);
    droppedNames.addAll(replicated.droppedNames);
  }

  /** Like the first constructor, but does not apply again what this catalog has applied. */
  public Catalog withChanges(
      GroupId groupId,
      Collection<SchemaChange> allChanges,
      Set<ByteString> voidDropIds,
      Predicate<ByteString> hasRows) {
    return new Catalog(new SchemaHistory(groupId, allChanges, voidDropIds, history), hasRows);
  }

  /** Returns the replicated catalog of the changes below {@code revision}. */
  Catalog createCatalogBefore(int revision) {
    return new Catalog(history.createPrefix(revision), tableId -> false);
  }

  private void overrideTable(GroupId groupId, Definition.Table declared) {
    CatalogTable table = findTable(declared.name());
    if (table == null && !wasDropped(declared)) {
      int generation = getReplicated().getNextGeneration(declared.name());
      table =
          new CatalogTable(
              CatalogTable.deriveGenesis(groupId, declared, generation), declared, generation);
      tablesWithLocalColumns.add(table.getId());
    }
    if (table != null && table.hasKeyOf(alignKey(table, declared))) {
      boolean wasMigrated =
          !table.getColumnHistory().formerColumns().isEmpty() || wasRebuilt(table);
      CatalogTable overridden = table.withOverride(declared);
      if (wasMigrated && !override.hasInitialLayout()) {
        overridden = overridden.withDefinition(overridden.getDefinition().withOrderOf(declared));
      }
      if (overridden.getValueColumns().size() > table.getValueColumns().size()) {
        tablesWithLocalColumns.add(table.getId());
      }
      objects.putTable(overridden);
      visibleTables.put(Names.normalize(declared.name()), overridden);
    }
  }

  /**
   * Returns {@code declared} with the key's order and types that a rebuild of {@code table} kept.
   */
  public Definition.Table alignKey(CatalogTable table, Definition.Table declared) {
    List<String> keyIds = table.getDefinition().keyIds();
    return new HashSet<>(keyIds).equals(new HashSet<>(declared.keyIds())) && wasRebuilt(table)
        ? declared.withKey(keyIds).withNumericKeyOf(table.getDefinition())
        : declared;
  }

  boolean wasRebuilt(CatalogTable table) {
    return getTableChanges(table.getId()).stream()
        .anyMatch(change -> change.action() == SchemaChange.Action.REBUILD);
  }

  private void addLocalObjects() {
    Set<String> localNames = localSchema.definitions().keySet();
    List<CatalogTable> tables = new ArrayList<>(visibleTables.values());
    for (CatalogTable table : tables) {
      if (isLocal(table.getName())) {
        renamings.add(0, objects.releaseName(objects.getTable(table.getId()), localNames));
      }
    }
    indexesAndViews.keySet().removeAll(localNames);
    indexesAndViews.values().removeIf(shared -> shared.table() != null && isLocal(shared.table()));
    for (Definition definition : localSchema.definitions().values()) {
      if (definition instanceof Definition.Table declared) {
        CatalogTable table = CatalogTable.createLocalTable(declared);
        objects.putTable(table);
        tables.add(table);
      } else {
        indexesAndViews.put(Names.normalize(definition.name()), definition);
      }
    }
    visibleTables.clear();
    for (CatalogTable table : tables) {
      CatalogTable present = objects.getTable(table.getId());
      visibleTables.put(Names.normalize(present.getName()), present);
    }
  }

  private void resolveDependentObjects() {
    for (CatalogTable table : new ArrayList<>(visibleTables.values())) {
      String name = Names.normalize(table.getName());
      if (table.isDropped()
          && !table.isDeclared()
          && indexesAndViews.get(name) instanceof Definition.View) {
        String unusedName = table.getName();
        while (findDefinition(unusedName) != null) {
          unusedName = table.addSuffix(unusedName);
        }
        objects.putTable(table.withName(unusedName));
        visibleTables.remove(name);
        visibleTables.put(Names.normalize(unusedName), objects.getTable(table.getId()));
      }
    }
    indexesAndViews.keySet().removeAll(visibleTables.keySet());
    indexesAndViews
        .values()
        .removeIf(
            definition ->
                definition.table() != null && !visibleTables.containsKey(definition.table()));
    for (Definition definition : indexesAndViews.values()) {
      if (definition instanceof Definition.Trigger trigger) {
        triggers.add(0, trigger);
      }
    }
  }

  /** Returns the name of the dropped table with {@code id} while it is hidden. */
  public static String getHiddenName(ByteString id) {
    return Names.INTERNAL_PREFIX + "dropped_" + formatId(id);
  }

  /** Returns the objects that exist only on this device. */
  public SchemaOverride getLocalSchema() {
    return localSchema;
  }

  public boolean isLocal(String name) {
    return localSchema.definitions().containsKey(Names.normalize(name));
  }

  public SchemaOverride getOverride() {
    return override;
  }

  public OutdatedDeclarations getOutdatedDeclarations() {
    OutdatedDeclarations declarations = outdatedDeclarations;
    if (declarations == null) {
      declarations = new OutdatedDeclarations(this);
      outdatedDeclarations = declarations;
    }
    return declarations;
  }

  /** Returns the catalog without this device's override, which is equal on all devices. */
  public Catalog getReplicated() {
    return replicated == null ? this : replicated;
  }

  /** Returns whether only the override defines the table {@code tableId} or one of its columns. */
  public boolean hasLocalColumns(ByteString tableId) {
    return tablesWithLocalColumns.contains(tableId);
  }

  /** Returns {@code definition} with the replicated names in its references to tables. */
  public Definition toReplicatedNames(Definition definition) {
    Definition renamed = definition;
    for (Renaming renaming : renamings) {
      renamed = renaming.renameReferences(renamed);
    }
    return renamed;
  }

  /**
   * Returns whether the last RENAME of {@code table} since its last rebuild replaced {@code name}.
   */
  public boolean wasRenamedFrom(CatalogTable table, String name) {
    return getReplicated().objects.wasRenamedFrom(table, name);
  }

  /** Returns whether {@code table} had {@code name} directly before its present name. */
  public boolean hasPreviousName(CatalogTable table, String name) {
    return objects.getFormerNames().stream()
        .filter(former -> former.tableId().equals(table.getId()))
        .limit(1)
        .anyMatch(former -> former.name().equals(Names.normalize(name)));
  }

  public NamedMigrations getMigrations() {
    return history.namedMigrations;
  }

  /** Returns the highest ordinal of a named migration that this device's app version knows. */
  public int getKnownOrdinal() {
    return knownOrdinal;
  }

  int getCalledOrdinal() {
    return calledOrdinal;
  }

  /** Returns the length of the longest sequence of migrations. */
  public int getRevision() {
    List<SchemaChange> changes = history.changes;
    return changes.isEmpty() ? 0 : changes.get(changes.size() - 1).revision();
  }

  /** Call before the file's schema changes. */
  public void markReplaced() {
    replaced = true;
  }

  /** Returns whether a statement that has already started may have seen a later schema. */
  public boolean isReplaced() {
    return replaced;
  }

  /** Returns the changes by revision, and then by version. */
  public List<SchemaChange> getChanges() {
    return history.changes;
  }

  /** Returns those of {@link #getChanges} that define or migrate the table {@code tableId}. */
  public List<SchemaChange> getTableChanges(ByteString tableId) {
    return history.changesByTable.getOrDefault(tableId, List.of());
  }

  /** Returns the ids of all drops, void ones included. */
  public List<ByteString> getDropIds() {
    return history.dropIds;
  }

  public Version getHighestVersion() {
    return history.changes.stream().map(SchemaChange::version).reduce(Version.ZERO, Version::max);
  }

  /** Returns all tables, hidden ones too, in the order of their creation. */
  public Collection<CatalogTable> getAllTables() {
    return tablesById.values();
  }

  public Collection<CatalogTable> getDroppedTables() {
    return droppedTables;
  }

  /** Returns the drops that are in effect, by table id. */
  public Map<ByteString, DropMarks> getDropMarks() {
    return history.dropMarks;
  }

  public Collection<CatalogTable> getVisibleTables() {
    return visibleTables.values();
  }

  /** Returns the triggers in the order in which they fire: the latest first, as in SQLite. */
  public List<Definition.Trigger> getTriggers() {
    return triggers;
  }

  /** Returns all objects but the tables, so also the triggers and search indexes. */
  public Collection<Definition> getIndexesAndViews() {
    return indexesAndViews.values();
  }

  /** Returns the indexes, triggers and search indexes of {@code table}. */
  public List<Definition> listDependents(CatalogTable table) {
    List<Definition> dependents = new ArrayList<>(indexesAndViews.values());
    dependents.removeIf(dependent -> !Names.normalize(table.getName()).equals(dependent.table()));
    return dependents;
  }

  public @Nullable CatalogTable findTableById(ByteString id) {
    return tablesById.get(id);
  }

  public @Nullable CatalogTable findTable(String name) {
    CatalogTable table = visibleTables.get(name);
    return table != null ? table : visibleTables.get(Names.normalize(name));
  }

  public CatalogTable getTable(String name) {
    CatalogTable table = findTable(name);
    if (table == null) {
      throw new InvalidSqlException(
          findDefinition(name) == null ? "no such table: " + name : name + " is not a table");
    }
    return table;
  }

  /**
   * Returns whether a trigger must skip {@code statement}, because each device maintains its
   * target.
   */
  public boolean writesSearchIndex(ParsedStatement statement) {
    return findDefinition(statement.table()) instanceof Definition.SearchIndex;
  }

  public @Nullable Definition findDefinition(String name) {
    CatalogTable table = findTable(name);
    return table != null ? table.getDefinition() : indexesAndViews.get(Names.normalize(name));
  }

  /** Returns whether the override's table {@code name} was dropped, or renamed by a merge. */
  public boolean hasLostTable(String name) {
    CatalogTable table = findTable(name);
    return table == null
        ? wasDropped(name)
        : override.definitions().containsKey(name) && !table.isDeclared();
  }

  /** Returns whether an object named {@code name} was ever dropped. */
  public boolean wasDropped(String name) {
    return droppedNames.contains(Names.normalize(name));
  }

  /**
   * Like {@link #wasDropped(String)}, but a table can take the name of any other dropped object.
   */
  public boolean wasDropped(Definition definition) {
    String name = Names.normalize(definition.name());
    return wasDropped(name)
        && (override.hasInitialLayout()
            || !(definition instanceof Definition.Table)
            || droppedTables.stream()
                .anyMatch(table -> Names.normalize(table.getDefinition().name()).equals(name))
            || history.releasedNames.stream().anyMatch(former -> former.name().equals(name)));
  }

  /**
   * Returns whether {@code definition} names a column that was dropped, and that this catalog
   * lacks.
   */
  public boolean usesDroppedColumn(Definition definition) {
    Set<String> names = StatementNames.listNames(definition.toSql());
    return names.stream()
        .map(visibleTables::get)
        .filter(Objects::nonNull)
        .anyMatch(
            table ->
                table.getColumnHistory().formerColumns().stream()
                    .anyMatch(
                        former ->
                            names.contains(former.column().id())
                                && table.getDefinition().findColumn(former.column().id()) == null
                                && table.findStoredColumn(former.storedId()) == null));
  }

  /** Returns whether an index or view ever had the kind and the name of {@code definition}. */
  public boolean hadIndexOrView(Definition definition) {
    String name = Names.normalize(definition.name());
    return !(definition instanceof Definition.Table)
        && history.changes.stream()
            .map(SchemaChange::definition)
            .anyMatch(
                earlier ->
                    earlier.getClass() == definition.getClass()
                        && Names.normalize(earlier.name()).equals(name));
  }

  /** Returns the first generation of {@code name} that has not been dropped or renamed. */
  public int getNextGeneration(String name) {
    Set<Integer> usedGenerations = new HashSet<>();
    for (CatalogTable table : tablesById.values()) {
      if (table.isDropped()
          && Names.normalize(table.getDefinition().name()).equals(Names.normalize(name))) {
        usedGenerations.add(table.getGeneration());
      }
    }
    for (SchemaObjects.FormerName former : objects.getFormerNames()) {
      if (former.name().equals(Names.normalize(name))) {
        usedGenerations.add(objects.getTable(former.tableId()).getGeneration());
      }
    }
    int generation = 0;
    while (usedGenerations.contains(generation)) {
      generation++;
    }
    return generation;
  }

  /** Returns how often the index, view or trigger {@code name} has changed in this revision. */
  public int getNextDependentGeneration(String name) {
    int generation = 0;
    for (SchemaChange change : history.changes) {
      if (change.revision() == getRevision()
          && !(change.definition() instanceof Definition.Table)
          && Names.normalize(change.definition().name()).equals(Names.normalize(name))) {
        generation = Math.max(generation, change.generation() + 1);
      }
    }
    return Math.min(generation, Integer.MAX_VALUE - 1);
  }

  /** Returns CREATE statements, with all constraints, for the visible schema. */
  public List<String> toSql() {
    List<String> statements = new ArrayList<>();
    for (Definition definition : listDefinitions()) {
      String sql = definition.toSql();
      statements.add(isLocal(definition.name()) ? sql.replaceFirst(" ", " LOCAL ") : sql);
    }
    return statements;
  }

  /** Returns the visible tables under their present names, and then all other objects. */
  public List<Definition> listDefinitions() {
    List<Definition> definitions = new ArrayList<>();
    for (CatalogTable table : visibleTables.values()) {
      definitions.add(table.getDefinition().withName(table.getName()));
    }
    definitions.addAll(indexesAndViews.values());
    return definitions;
  }

  private void assignNames(Predicate<ByteString> hasRows) {
    List<CatalogTable> tables = new ArrayList<>(tablesById.values());
    tables.sort(Comparator.comparing(CatalogTable::isDropped));
    for (CatalogTable table : tables) {
      String name = table.getName();
      if (table.isDropped() && !hasRows.test(table.getId())) {
        tablesById.put(table.getId(), table.toHidden());
        continue;
      }
      while (visibleTables.containsKey(Names.normalize(name))) {
        name = table.addSuffix(name);
      }
      CatalogTable named = table.withName(name);
      tablesById.put(table.getId(), named);
      visibleTables.put(Names.normalize(name), named);
    }
  }

  static String formatId(ByteString id) {
    return new BigInteger(1, id.toByteArray()).toString(16);
  }
}
