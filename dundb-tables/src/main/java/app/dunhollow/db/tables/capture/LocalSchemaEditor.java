package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.Renaming;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.schema.SchemaOverride;
import app.dunhollow.db.tables.schema.SchemaStatement;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.TableStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Changes the objects that exist only on this device. The caller undoes a failed call. */
final class LocalSchemaEditor {
  private final TableStore store;
  private final SchemaValidator validator;

  LocalSchemaEditor(TableStore store) {
    this.store = store;
    validator = new SchemaValidator(store);
  }

  /** Runs {@code statement} and returns true if its object is local. */
  boolean executeIfLocal(SchemaStatement statement) {
    Catalog catalog = store.getCatalog();
    if (statement instanceof SchemaStatement.Create create
        && isLocal(create, catalog.getLocalSchema().definitions().keySet())) {
      Definition definition = create.definition();
      Definition existing = catalog.findDefinition(definition.name());
      if (!create.ifNotExists()
          || !catalog.isLocal(definition.name())
          || requireNonNull(existing).kind() != definition.kind()) {
        SchemaEditor.checkUnused(catalog, definition.name());
        ensureDefinitions(List.of(definition));
      }
    } else if (statement instanceof SchemaStatement.Alteration alteration
        && catalog.isLocal(alteration.table())) {
      alterTable(catalog.getTable(alteration.table()), alteration);
    } else if (statement instanceof SchemaStatement.Drop drop
        && catalog.isLocal(drop.name())
        && requireNonNull(catalog.findDefinition(drop.name())).kind() == drop.kind()) {
      store.setLocalSchema(catalog.getLocalSchema().withoutObject(drop.name()));
    } else {
      return false;
    }
    return true;
  }

  /**
   * Returns the local definitions of {@code statements}, and passes the others to {@code
   * replicated}.
   */
  List<Definition> splitSchema(List<String> statements, Consumer<Definition> replicated) {
    List<SchemaStatement.Create> creates = new ArrayList<>();
    Set<String> localNames =
        new HashSet<>(store.getCatalog().getLocalSchema().definitions().keySet());
    for (String sql : statements) {
      SchemaStatement.Create create = SchemaStatement.toCreate(SchemaStatement.parse(sql));
      creates.add(create);
      if (isLocal(create, localNames)) {
        localNames.add(Names.normalize(create.definition().name()));
      }
    }
    List<Definition> localDefinitions = new ArrayList<>();
    for (SchemaStatement.Create create : creates) {
      if (isLocal(create, localNames)) {
        localDefinitions.add(create.definition());
      } else if (localNames.contains(Names.normalize(create.definition().name()))) {
        throw new InvalidSqlException(
            "The name "
                + create.definition().name()
                + " belongs to a local object; drop or rename that first");
      } else {
        replicated.accept(create.definition());
      }
    }
    return localDefinitions;
  }

  /** Adds or replaces {@code definitions}. The tables and columns that they lack stay. */
  void ensureDefinitions(List<Definition> definitions) {
    List<Definition> changed = new ArrayList<>();
    for (Definition declared : definitions) {
      Definition definition = SchemaStatement.parseDefinition(declared.toSql());
      SchemaOverride schema = store.getCatalog().getLocalSchema();
      Definition existing = schema.definitions().get(Names.normalize(definition.name()));
      if (existing != null && existing.getClass() != definition.getClass()) {
        throw SchemaEditor.createNameCollision(existing);
      }
      if (existing instanceof Definition.Table && definition instanceof Definition.Table table) {
        redefineTable(store.getCatalog().getTable(table.name()), table);
      } else if (!definition.equals(existing)) {
        Limits.checkLimit(
            "Count of local objects",
            schema.withObject(definition).definitions().size(),
            Limits.MAX_SCHEMA_OBJECTS);
        checkDefinition(definition);
        store.setLocalSchema(schema.withObject(definition));
        changed.add(definition);
      }
    }
    for (Definition definition : changed) {
      validator.checkCompiled(definition);
      if (definition instanceof Definition.Index index) {
        validator.checkUniqueness(index);
      }
    }
  }

  /**
   * Makes the uncommitted {@code table} local, with its rows, indexes and triggers. Returns those
   * of {@code pendingChanges} that this has discarded.
   */
  List<SchemaChange> convertTable(CatalogTable table, List<SchemaChange> pendingChanges) {
    Catalog catalog = store.getCatalog();
    List<Definition> dependents = catalog.listDependents(table);
    SchemaOverride schema = catalog.getLocalSchema().withObject(table.getDefinition());
    Set<String> dependentNames = new HashSet<>();
    for (Definition dependent : dependents) {
      schema = schema.withObject(dependent);
      dependentNames.add(dependent.name());
    }
    List<SchemaChange> changes = new ArrayList<>(pendingChanges);
    changes.removeIf(
        change ->
            !change.resolveTableId(store.getGroupId()).equals(table.getId())
                && (change.dropped()
                    || change.definition().table() == null
                    || !dependentNames.contains(change.definition().name())));
    List<String> columnIds = saveRows(table);
    store.setOverride(catalog.getOverride().withoutObject(table.getName()));
    store.discardTable(table.getId(), changes::contains);
    store.setLocalSchema(schema);
    restoreRows(columnIds, table.getName(), Map.of());
    return changes;
  }

  /** Makes the other objects reference {@code newName} in place of the table {@code name}. */
  void moveReferences(String name, String newName) {
    Renaming renaming = Renaming.forTable(name, newName);
    List<Definition> definitions =
        new ArrayList<>(store.getCatalog().getLocalSchema().definitions().values());
    definitions.replaceAll(
        definition ->
            renaming.table().equals(definition.table())
                ? definition
                : renaming.renameReferences(definition));
    store.setLocalSchema(SchemaOverride.fromDefinitions(definitions));
  }

  private static boolean isLocal(SchemaStatement.Create create, Set<String> localNames) {
    String table = create.definition().table();
    return create.local() || (table != null && localNames.contains(table));
  }

  private void redefineTable(CatalogTable table, Definition.Table declared) {
    if (!table.hasKeyOf(declared)) {
      throw SchemaEditor.createKeyChangeRefusal(table);
    }
    validator.checkTypes(table, declared);
    Definition.Table definition = declared;
    for (Column column : table.getValueColumns()) {
      if (declared.findColumn(column.id()) == null) {
        definition = definition.withColumn(column.withNotNull(false));
      }
    }
    for (Column column : declared.columns()) {
      if (table.getDefinition().findColumn(column.id()) == null) {
        validator.checkAddedColumn(table.getName(), column);
      }
    }
    if (!definition.equals(table.getDefinition())) {
      moveRows(
          table,
          store.getCatalog().getLocalSchema().withObject(definition),
          table.getName(),
          Map.of());
    }
  }

  private void alterTable(CatalogTable table, SchemaStatement.Alteration alteration) {
    Catalog catalog = store.getCatalog();
    SchemaOverride schema = catalog.getLocalSchema();
    String name = table.getName();
    if (alteration instanceof SchemaStatement.AddColumn add) {
      Definition.Table expected = add.addColumn().apply(table.getDefinition());
      validator.checkAddedColumn(name, expected.columns().get(expected.columns().size() - 1));
      validator.checkAlteration(table.getDefinition(), expected);
      moveRows(table, schema.withColumns(expected), name, Map.of());
    } else if (alteration instanceof SchemaStatement.RenameTable rename) {
      SchemaEditor.checkUnused(catalog, rename.newName());
      moveRows(
          table,
          schema.withRenaming(Renaming.forTable(name, rename.newName())),
          rename.newName(),
          Map.of());
    } else if (alteration instanceof SchemaStatement.RenameColumn rename) {
      Map<String, String> newNames =
          Map.of(
              new ColumnRules(catalog, table)
                  .getRenamedColumn(rename.column(), rename.newName())
                  .id(),
              rename.newName());
      moveRows(
          table,
          schema.withRenaming(Renaming.forColumns(name, newNames, catalog::findTable)),
          name,
          newNames);
    } else if (alteration instanceof SchemaStatement.DropColumn drop) {
      Set<String> ids =
          Set.of(new ColumnRules(catalog, table).getDroppedColumn(drop.column()).id());
      moveRows(table, schema.withObject(table.getDefinition().withoutColumns(ids)), name, Map.of());
    }
  }

  /**
   * Applies {@code schema}, in which {@code table} has another definition and the name {@code
   * newName}.
   */
  private void moveRows(
      CatalogTable table,
      SchemaOverride schema,
      String newName,
      Map<String, String> newColumnNames) {
    Definition.Table definition =
        (Definition.Table) requireNonNull(schema.definitions().get(Names.normalize(newName)));
    checkDefinition(definition);
    if (CatalogTable.createLocalTable(definition).getId().equals(table.getId())) {
      store.setLocalSchema(schema);
      return;
    }
    List<String> sourceIds = saveRows(table);
    store.setLocalSchema(schema);
    restoreRows(sourceIds, newName, newColumnNames);
  }

  /** Copies the rows of {@code table} for {@link #restoreRows}, and returns their column ids. */
  private List<String> saveRows(CatalogTable table) {
    SqlConnection connection = store.getConnection();
    List<String> sourceIds = table.listWritableIds();
    connection.execute(String.format("CREATE TABLE _dundb_moved (%s)", Names.quoteAll(sourceIds)));
    connection.execute(
        String.format(
            "INSERT INTO _dundb_moved SELECT %s FROM %s",
            Names.quoteAll(sourceIds), Names.quote(table.getName())));
    return sourceIds;
  }

  private void restoreRows(
      List<String> sourceIds, String newName, Map<String, String> newColumnNames) {
    SqlConnection connection = store.getConnection();
    UnaryOperator<String> toTargetId = id -> Names.normalize(newColumnNames.getOrDefault(id, id));
    List<String> targetIds = store.getCatalog().getTable(newName).listWritableIds();
    sourceIds.removeIf(id -> !targetIds.contains(toTargetId.apply(id)));
    connection.execute(
        String.format(
            "INSERT INTO %s (%s) SELECT %s FROM _dundb_moved",
            Names.quote(newName),
            Names.joinSql(sourceIds, ", ", id -> Names.quote(toTargetId.apply(id))),
            Names.quoteAll(sourceIds)));
    connection.execute("DROP TABLE _dundb_moved");
  }

  private void checkDefinition(Definition definition) {
    if (definition instanceof Definition.Table table
        && table.columns().stream().anyMatch(Column::isAttachment)) {
      throw new UnsupportedSchemaException(
          "Local table "
              + table.name()
              + " cannot have a TEXT ATTACHMENT column, because only replicated rows keep an attachment stored");
    }
    validator.checkDefinition(definition);
    store.checkChange(new SchemaChange(Version.ZERO, definition, 0, SchemaChange.Action.DEFINE));
  }
}
