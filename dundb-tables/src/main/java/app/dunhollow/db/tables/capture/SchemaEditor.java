package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.ForeignKey;
import app.dunhollow.db.tables.schema.GeneratedColumn;
import app.dunhollow.db.tables.schema.MigrationRecord;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.schema.SchemaOverride;
import app.dunhollow.db.tables.schema.SchemaStatement;
import app.dunhollow.db.tables.schema.TableConstraint;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.SearchIndexes;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Turns local DDL into schema changes, and applies them. The caller undoes a failed call. */
final class SchemaEditor {
  private final TableStore store;
  private final VersionSource versions;
  private final SchemaValidator validator;
  private final MergedViolations violations;
  private final List<SchemaChange> changes = new ArrayList<>();
  private final List<RowUpdate> markedRows = new ArrayList<>();
  private final List<ByteString> precedingPayloads = new ArrayList<>();

  private final SchemaChangeFactory factory;

  /** Has the names that the app's definitions use. */
  private Catalog declaredCatalog;

  SchemaEditor(TableStore store, VersionSource versions, MergedViolations violations) {
    this.violations = violations;
    this.store = store;
    this.versions = versions;
    validator = new SchemaValidator(store);
    factory = new SchemaChangeFactory(store, versions);
    declaredCatalog = store.getCatalog();
  }

  List<SchemaChange> getChanges() {
    return changes;
  }

  List<RowUpdate> getMarkedRows() {
    return markedRows;
  }

  /** Returns the payloads that must precede the transaction's. */
  List<ByteString> getPrecedingPayloads() {
    return precedingPayloads;
  }

  void executeStatement(SchemaStatement statement) {
    if (statement instanceof SchemaStatement.Create create) {
      executeCreate(create.definition(), create.ifNotExists());
    } else if (statement instanceof SchemaStatement.AddColumn addColumn) {
      executeAddColumn(addColumn);
    } else if (statement instanceof SchemaStatement.RenameTable rename) {
      checkAvailable(store.getCatalog(), rename.newName());
      changes.addAll(
          new MigrationEditor(store, factory, rename.table()).renameTable(rename.newName()));
    } else if (statement instanceof SchemaStatement.RenameColumn rename) {
      changes.addAll(
          new MigrationEditor(store, factory, rename.table())
              .renameColumn(rename.column(), rename.newName(), versions.getEnvironment()));
    } else if (statement instanceof SchemaStatement.DropColumn drop) {
      changes.addAll(new MigrationEditor(store, factory, drop.table()).dropColumn(drop.column()));
    } else if (statement instanceof SchemaStatement.Drop drop) {
      dropObject(drop);
      SchemaOverride override = store.getCatalog().getOverride();
      applyWithinLimit(changes.isEmpty() ? override : override.withoutObject(drop.name()));
    }
  }

  private void executeCreate(Definition definition, boolean ifNotExists) {
    Catalog catalog = store.getCatalog();
    Definition existing = catalog.findDefinition(definition.name());
    if (ifNotExists
        && existing != null
        && existing.kind() == definition.kind()
        && (existing.equals(definition) || !isDroppedTable(catalog, definition.name()))) {
      return;
    }
    if (!(definition instanceof Definition.Table)) {
      checkUnused(catalog, definition.name());
    }
    checkAvailable(catalog, definition.name());
    checkAvailable(catalog.getReplicated(), definition.name());
    validator.checkDefinition(definition);
    createObject(definition);
    applyWithinLimit(catalog.getOverride().withDefinition(definition));
    if (definition instanceof Definition.Index index
        && !violations.hadDuplicates(catalog.getTable(index.table()).getId())) {
      validator.checkUniqueness(index);
    }
  }

  private void executeAddColumn(SchemaStatement.AddColumn statement) {
    Catalog catalog = store.getCatalog();
    CatalogTable table = catalog.getTable(statement.table());
    Definition.Table expected = statement.addColumn().apply(table.getDefinition());
    Definition.Table addition = addMissingColumns(table, expected);
    validator.checkAlteration(table.getDefinition(), expected);
    applyWithinLimit(catalog.getOverride().withColumns(addition));
  }

  private static boolean isDroppedTable(Catalog catalog, String name) {
    CatalogTable table = catalog.findTable(name);
    return table != null && table.isDropped();
  }

  /** A dropped table with concurrent rows yields its name, as it does in a merge. */
  private static void checkAvailable(Catalog catalog, String name) {
    if (!isDroppedTable(catalog, name)) {
      checkUnused(catalog, name);
    }
  }

  static void checkUnused(Catalog catalog, String name) {
    Definition existing = catalog.findDefinition(name);
    if (existing != null) {
      throw createNameCollision(existing);
    }
  }

  /** Makes {@code definitions} this device's override, and adds what the group lacks of them. */
  void ensureSchema(List<Definition> definitions, SchemaScope scope) {
    SchemaOverride present = store.getCatalog().getOverride();
    SchemaOverride override = SchemaOverride.fromDefinitions(definitions);
    boolean isChanged = !override.definitions().equals(present.definitions());
    addMissingObjects(definitions, override);
    if (isChanged) {
      definitions.forEach(validator::checkDefinition);
    }
    if (scope == SchemaScope.DEVICE) {
      changes.clear();
    }
    applyWithinLimit(scope == SchemaScope.GROUP ? present : override);
    if (isChanged) {
      definitions.forEach(this::checkCreated);
    }
  }

  void addMigrationRecord(MigrationRecord record) {
    changes.add(factory.createRecordChange(record));
    store.mergeSchema(changes);
  }

  /**
   * Gives {@code table} an empty column with the stored id {@code newIds} in place of each of its
   * keys.
   */
  void replaceColumns(CatalogTable table, Map<String, String> newIds) {
    List<Column> columns = table.getDefinition().columns();
    List<String> storedIds = new ArrayList<>();
    columns.forEach(
        column -> storedIds.add(newIds.getOrDefault(column.id(), table.getStoredId(column))));
    newIds.keySet().forEach(id -> storedIds.add(table.getColumnHistory().getStoredId(id)));
    Catalog replicated = store.getCatalog().getReplicated();
    CatalogTable shared = requireNonNull(replicated.findTableById(table.getId()));
    changes.add(
        factory.createChange(
            shared, shared.getDefinition(), SchemaChange.Action.REBUILD, storedIds));
    store.mergeSchema(changes);
    replicated
        .listDependents(shared)
        .forEach(
            dependent -> changes.add(factory.createChange(dependent, SchemaChange.Action.DEFINE)));
    store.mergeSchema(changes);
  }

  /** Replicates the columns of {@code table} that only this device's override has defined. */
  void publishColumns(CatalogTable table) {
    addMissingObjects(
        List.of(
            requireNonNull(
                store
                    .getCatalog()
                    .getOverride()
                    .definitions()
                    .get(Names.normalize(table.getName())))),
        store.getCatalog().getOverride());
    store.mergeSchema(changes);
  }

  /** Adds {@code definitions}, of which several can be parts of one table, as a merge would. */
  void importDefinitions(List<Definition> definitions) {
    definitions.forEach(validator::checkDefinition);
    definitions.forEach(this::createObject);
    store.mergeSchema(changes);
    definitions.forEach(this::checkCreated);
  }

  /**
   * Adds what {@code definitions} has and the replicated catalog lacks, except what was dropped.
   */
  private void addMissingObjects(List<Definition> definitions, SchemaOverride override) {
    Catalog catalog =
        new Catalog(store.getCatalog().getReplicated(), override, store.readCalledOrdinal());
    declaredCatalog = catalog;
    Set<String> names = new HashSet<>();
    for (Definition definition : definitions) {
      Definition existing = catalog.findDefinition(definition.name());
      boolean hasOtherKind = existing != null && existing.getClass() != definition.getClass();
      // An index or view that lost its name in a merge must not fail each start of its app.
      if (!names.add(Names.normalize(definition.name()))
          || (hasOtherKind && !catalog.hadIndexOrView(definition))) {
        throw createNameCollision(existing == null ? definition : existing);
      }
      if (existing == null
          && !catalog.wasDropped(definition)
          && !(definition.table() != null
              && catalog.findTable(definition.table()) == null
              && catalog.wasDropped(definition.table()))) {
        createObject(definition);
      } else if (existing != null && definition instanceof Definition.Table table) {
        CatalogTable present = catalog.getTable(table.name());
        addMissingColumns(present, catalog.alignKey(present, table));
      }
    }
  }

  private void createObject(Definition definition) {
    changes.add(
        factory.createChange(
            declaredCatalog.toReplicatedNames(definition), SchemaChange.Action.DEFINE));
  }

  /** Returns the definition of the added columns. */
  private Definition.Table addMissingColumns(CatalogTable table, Definition.Table expected) {
    Definition.Table present = table.getDefinition();
    List<Column> columns = new ArrayList<>(expected.columns());
    columns.removeIf(column -> present.findColumn(column.id()) != null);
    List<ForeignKey> foreignKeys = new ArrayList<>(expected.foreignKeys());
    foreignKeys.removeIf(
        foreignKey -> foreignKey.columns().stream().anyMatch(id -> present.findColumn(id) != null));
    columns.forEach(column -> validator.checkAddedColumn(table.getName(), column));
    List<TableConstraint> constraints = new ArrayList<>(expected.constraints());
    constraints.removeIf(
        constraint ->
            constraint.columnIds().stream().allMatch(id -> present.findColumn(id) != null));
    boolean addsColumns = !columns.isEmpty();
    // A change must be valid by itself, so it repeats the columns of its key and its constraints.
    Set<Column> allColumns =
        new LinkedHashSet<>(expected.hasHiddenKey() ? List.of() : expected.listKeyColumns());
    allColumns.addAll(columns);
    constraints.forEach(
        constraint ->
            constraint
                .columnIds()
                .forEach(id -> allColumns.add(requireNonNull(expected.findColumn(id)))));
    List<String> repeatedIds = new ArrayList<>();
    allColumns.forEach(column -> repeatedIds.add(column.id()));
    GeneratedColumn.addInputs(expected, repeatedIds)
        .forEach(id -> allColumns.add(requireNonNull(expected.findColumn(id))));
    Definition.Table addition =
        new Definition.Table(
            present.name(), List.copyOf(allColumns), expected.keyIds(), foreignKeys, constraints);
    if (!table.hasKeyOf(addition)) {
      // After a concurrent creation with another key, the expected table lives on under a suffix.
      if (store
              .getCatalog()
              .getReplicated()
              .findTableById(
                  CatalogTable.deriveGenesis(store.getGroupId(), addition, table.getGeneration()))
          != null) {
        return addition;
      }
      throw createKeyChangeRefusal(table);
    }
    validator.checkTypes(table, expected);
    if (addsColumns) {
      changes.add(
          createTableChange(
              table,
              (Definition.Table) declaredCatalog.toReplicatedNames(addition),
              SchemaChange.Action.DEFINE));
    }
    return addition;
  }

  private void dropObject(SchemaStatement.Drop drop) {
    Definition definition = store.getCatalog().findDefinition(drop.name());
    if (definition == null || definition.kind() != drop.kind()) {
      if (drop.ifExists() && definition == null) {
        return;
      }
      throw new InvalidSqlException(
          "no such " + Names.normalize(drop.kind().name()) + ": " + drop.name());
    }
    CatalogTable table = store.getCatalog().findTable(drop.name());
    if (table == null) {
      changes.add(factory.createChange(definition, SchemaChange.Action.DROP));
      return;
    }

    MigrationEditor.checkReplicatedName(store.getCatalog(), table, drop.name());
    dropTable(
        table,
        createTableChange(table, table.getDefinition().toMinimalTable(), SchemaChange.Action.DROP));
    for (Definition dependent : store.getCatalog().listDependents(table)) {
      // As on the other devices, local objects return with the next table of that name.
      if (!store.getCatalog().isLocal(dependent.name())) {
        changes.add(factory.createChange(dependent, SchemaChange.Action.DROP));
      }
    }
  }

  private void dropTable(CatalogTable table, SchemaChange drop) {
    store.getConnection().prepareForLargeTransaction();
    DropMarker marker = new DropMarker(table.getId(), drop, versions);
    marker.markRows(store.getRows(table.getId()));
    markedRows.addAll(marker.getInlineRows());
    precedingPayloads.addAll(marker.getPrecedingPayloads());
    changes.add(drop);
  }

  private SchemaChange createTableChange(
      CatalogTable table, Definition.Table definition, SchemaChange.Action action) {
    return factory.createChange(
        table, definition, action, table.assignStoredIds(definition.columns()));
  }

  private void applyWithinLimit(SchemaOverride override) {
    long initialCount = countObjects();
    store.mergeSchema(changes);
    store.setOverride(override);
    // Merges can exceed the limit, which must not prevent other changes.
    if (countObjects() > initialCount) {
      Limits.checkLimit(
          "Count of tables, indexes and views", countObjects(), Limits.MAX_SCHEMA_OBJECTS);
    }
    for (SchemaChange change : changes) {
      if (!change.dropped()) {
        validator.checkCompiled(change.definition());
        SearchIndexes.buildIndex(
            store.getConnection(), store.getCatalog(), change.definition().name());
      }
    }
  }

  private long countObjects() {
    Catalog catalog = store.getCatalog();
    return (long) catalog.getVisibleTables().size() + catalog.getIndexesAndViews().size();
  }

  /**
   * Like {@link SchemaValidator#checkCompiled}, but accepts an index whose table was dropped or
   * lost its name.
   */
  private void checkCreated(Definition definition) {
    if (definition.table() == null || !store.getCatalog().hasLostTable(definition.table())) {
      validator.checkCompiled(definition);
    }
  }

  static UnsupportedSchemaException createKeyChangeRefusal(CatalogTable table) {
    return new UnsupportedSchemaException(
        "The primary key of "
            + table.getName()
            + " cannot change; create a table with another name");
  }

  static InvalidSqlException createNameCollision(Definition existing) {
    return new InvalidSqlException(
        Names.normalize(existing.kind().name()) + " " + existing.name() + " already exists");
  }
}
