package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.tables.merge.Merger;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.ColumnConversion;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.schema.SchemaStatement;
import app.dunhollow.db.tables.schema.TableCopy;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs the schema statements of a {@link LocalTransaction}, and holds their changes. */
final class PendingSchema {
  private static final String LIQUIBASE_SUFFIX = "_temporary";

  private final TableStore store;
  private final VersionSource versions;
  private final Merger merger;
  private final PendingCopies copies;
  private final ReferenceChecks references;
  private final SavepointStack savepoints;
  private final Runnable savePendingRows;
  private final MergedViolations violations;
  private final PendingRebuilds rebuilds;
  private final PendingConversions conversions;

  /** The search indexes and local objects of rebuilt tables, which a migration may define again. */
  private final Set<String> redefinableNames = new HashSet<>();

  private final List<ByteString> precedingPayloads = new ArrayList<>();
  private List<SchemaChange> schemaChanges = new ArrayList<>();
  private boolean publishesLocalColumns;

  PendingSchema(
      TableStore store,
      VersionSource versions,
      Merger merger,
      PendingCopies copies,
      ReferenceChecks references,
      SavepointStack savepoints,
      Runnable savePendingRows) {
    this.store = store;
    this.versions = versions;
    this.merger = merger;
    this.copies = copies;
    this.references = references;
    this.savepoints = savepoints;
    this.savePendingRows = savePendingRows;
    violations = new MergedViolations(store);
    rebuilds = new PendingRebuilds(store, copies);
    conversions = new PendingConversions(store, versions.getBoundary());
  }

  List<SchemaChange> getChanges() {
    return schemaChanges;
  }

  List<ByteString> getPrecedingPayloads() {
    return precedingPayloads;
  }

  /** Returns whether a later statement can decide which copy continues a dropped table. */
  boolean hasOpenChoices() {
    return rebuilds.hasOpenChoices();
  }

  MergedViolations getViolations() {
    return violations;
  }

  /** Returns an action that restores the present changes. */
  Runnable markState() {
    List<SchemaChange> initialChanges = schemaChanges;
    int schemaChangeCount = schemaChanges.size();
    int payloadCount = precedingPayloads.size();
    Runnable restoreRebuilds = rebuilds.markState();
    return () -> {
      restoreRebuilds.run();
      schemaChanges = initialChanges;
      schemaChanges.subList(schemaChangeCount, schemaChanges.size()).clear();
      precedingPayloads.subList(payloadCount, precedingPayloads.size()).clear();
    };
  }

  /** Fills a new table with {@code rows}, to which no constraint applies. */
  void importRows(ImportedRows rows) {
    savePendingRows.run();
    List<RowUpdate> updates = rows.toUpdates(store, versions);
    merger.mergeUpdates(updates);
    store.prepareForLocalWrites();
    updates.forEach(copies::addRow);
  }

  void changeSchema(SchemaStatement statement) {
    conversions.resolveNames();
    if (statement instanceof SchemaStatement.Alteration alteration) {
      savepoints.runAtomically(
          () -> {
            alterTable(alteration);
            rebuilds.checkOtherCopies();
          });
    } else if (statement instanceof SchemaStatement.Drop drop) {
      savepoints.runAtomically(() -> dropObject(drop));
    } else if (statement instanceof SchemaStatement.Create create && isRedefinition(create)) {
      List<Definition> definitions = List.of(create.definition());
      editSchema(
          editor -> {
            if (store.getCatalog().isLocal(create.definition().name())) {
              new LocalSchemaEditor(store).ensureDefinitions(definitions);
            } else {
              editor.importDefinitions(definitions);
            }
          });
    } else if (statement instanceof SchemaStatement.Create create
        && create.definition() instanceof Definition.Table table) {
      executeStatement(
          new SchemaStatement.Create(restoreKeyTypes(table), create.ifNotExists(), create.local()));
    } else {
      executeStatement(statement);
    }
    rebuilds.verifyNames();
  }

  /**
   * Returns whether the transaction publishes a reader's declarations as new objects, although a
   * migration that this process was refused may rename or add them.
   */
  boolean preemptsMigration() {
    return publishesLocalColumns && store.hasRefusedMigration();
  }

  private boolean isRedefinition(SchemaStatement.Create create) {
    String name = create.definition().name();
    Definition existing = store.getCatalog().findDefinition(name);
    return redefinableNames.contains(Names.normalize(name))
        && existing != null
        && existing.table() != null
        && existing.getClass() == create.definition().getClass()
        && (!create.local() || store.getCatalog().isLocal(name));
  }

  /** Call before each query and row change. */
  void recordStatement(ParsedStatement statement) {

    conversions.recordStatement(statement);
  }

  /** Runs the deferred drops that {@code next} depends on, or all if that is null. */
  void runDeferredDrops(@Nullable ParsedStatement next) {
    if (rebuilds.hasDeferredDrops()) {
      savepoints.runAtomically(
          () -> {
            for (PendingRebuilds.DeferredDrop drop = rebuilds.takeDeferredDrop(next);
                drop != null;
                drop = rebuilds.takeDeferredDrop(next)) {
              if (drop.copy() != null) {
                rebuildDroppedTable(drop.copy(), true);
              } else {
                runOrdinaryDrop(
                    new SchemaStatement.Drop(
                        Definition.Kind.TABLE, drop.source().getName(), false));
              }
            }
          });
    }
  }

  /** Completes and verifies the rebuilds, at the end of the transaction. */
  void finishRebuilds() {
    runDeferredDrops(null);
    convertLocalReplacements();
    rebuildReplacedTables(targetId -> true);
    rebuilds.checkRebuilds();
  }

  /**
   * Liquibase changes a table by a rebuild, in which UUID, DATETIME and TIMESTAMP become TEXT. In a
   * key, that would end the table's history.
   */
  private Definition.Table restoreKeyTypes(Definition.Table table) {
    CatalogTable source = store.getCatalog().findTable(table.name() + LIQUIBASE_SUFFIX);
    return source != null && store.getCatalog().wasRenamedFrom(source, table.name())
        ? table.withNumericKeyOf(source.getDefinition())
        : table;
  }

  private void alterTable(SchemaStatement.Alteration alteration) {
    convertLocalReplacements();
    CatalogTable table = store.getCatalog().getTable(alteration.table());
    rebuilds.recordName(table);
    publishLocalColumns(table.getId());
    List<Column> droppedColumns = new ArrayList<>(table.getValueColumns());
    droppedColumns.removeIf(
        column ->
            !(alteration instanceof SchemaStatement.DropColumn drop
                && column.id().equals(Names.normalize(drop.column()))));
    savePendingRows.run();
    List<ColumnConversion> converted = listConversions(table, droppedColumns);
    executeStatement(alteration);
    publishConversions(converted);
    if (table.isLocal() && alteration instanceof SchemaStatement.RenameTable rename) {
      copies.getLocalCopies().recordRename(rename);
    }
    convertLocalReplacements();
  }

  private List<ColumnConversion> listConversions(CatalogTable table, List<Column> columns) {
    return table.isLocal() || copies.isNewTable(table.getId())
        ? List.of()
        : conversions.listConversions(table, columns);
  }

  private void publishConversions(List<ColumnConversion> converted) {
    SchemaChangeFactory factory = new SchemaChangeFactory(store, versions);
    List<SchemaChange> changes = new ArrayList<>();
    for (ColumnConversion conversion : converted) {
      precedingPayloads.addAll(new ConversionMarker(versions).markRows(conversion, store, merger));
      changes.add(factory.createConversionChange(conversion));
    }
    store.mergeSchema(changes);
    schemaChanges.addAll(changes);
  }

  private void dropObject(SchemaStatement.Drop drop) {
    if (redefinableNames.contains(Names.normalize(drop.name()))
        && store.getCatalog().findDefinition(drop.name()) == null) {
      return;
    }
    convertLocalReplacements();
    violations.prepareForDrop(drop.name());
    CatalogTable table =
        drop.kind() == Definition.Kind.TABLE ? store.getCatalog().findTable(drop.name()) : null;
    if (table != null
        && copies.getLocalCopies().canDiscard(table.getId())
        && copies.listSourceIds(table.getId()).isEmpty()) {
      // The commit of an ordinary DROP would contain the rows.
      convertToLocal(table);
    } else if (table != null && !copies.listCopies(table.getId()).isEmpty()) {
      rebuildReplacedTables(table.getId()::equals);
      CatalogTable source = store.getCatalog().getTable(drop.name());
      rebuilds.recordName(source);
      Optional.ofNullable(rebuilds.chooseOrDefer(source))
          .ifPresent(copy -> rebuildDroppedTable(copy, false));
      return;
    }
    runOrdinaryDrop(drop);
  }

  private void runOrdinaryDrop(SchemaStatement.Drop drop) {
    String replacementName = copies.getLocalCopies().findReplacementName(drop.name());
    if (replacementName != null) {
      new LocalSchemaEditor(store).moveReferences(drop.name(), replacementName);
    }
    references.prepareForDrop(store.getCatalog(), drop.name());
    executeStatement(drop);
  }

  /** Call before an INSERT, because only a local table can reference local parents. */
  void prepareForInsert(ParsedStatement statement) {
    CatalogTable table = copies.findLocalReplacement(statement);
    if (table != null) {
      savepoints.runAtomically(() -> convertToLocal(table));
    }
  }

  private void executeStatement(SchemaStatement statement) {
    editSchema(
        editor -> {
          if (!new LocalSchemaEditor(store).executeIfLocal(statement)) {
            editor.executeStatement(statement);
          }
        });
  }

  private void convertLocalReplacements() {
    LocalCopies localCopies = copies.getLocalCopies();
    for (CatalogTable table = localCopies.findReplacement();
        table != null;
        table = localCopies.findReplacement()) {
      if (!localCopies.canDiscard(table.getId())) {
        throw new UnsupportedSchemaException(
            "The rebuild of local table "
                + table.getName()
                + " would replicate its rows; use CREATE LOCAL TABLE");
      }
      convertToLocal(table);
    }
  }

  private void convertToLocal(CatalogTable table) {
    references.runDeferredChecks();
    savePendingRows.run();
    schemaChanges = new ArrayList<>(schemaChanges);
    schemaChanges.removeAll(new LocalSchemaEditor(store).convertTable(table, schemaChanges));
    copies.discardTable(table.getId());
  }

  void editSchema(Consumer<SchemaEditor> edit) {
    conversions.resolveNames();
    references.runDeferredChecks();
    savePendingRows.run();
    SchemaEditor editor = new SchemaEditor(store, versions, violations);
    schemaChanges.addAll(
        store.runAtomically(
            () -> {
              edit.accept(editor);
              merger.applyDrops();
              return editor.getChanges();
            }));
    editor.getMarkedRows().forEach(copies::addRow);
    precedingPayloads.addAll(editor.getPrecedingPayloads());
  }

  /** A former reader may have declared columns that no other device knows. */
  void publishLocalColumns(ByteString tableId) {
    if (store.getCatalog().hasLocalColumns(tableId)) {
      CatalogTable table = requireNonNull(store.getCatalog().findTableById(tableId));
      editSchema(editor -> editor.publishColumns(table));
      publishesLocalColumns = true;
    }
  }

  /**
   * Rebuilds each table whose name its copy has taken, so that concurrent writes follow the name.
   * The backup that the app keeps becomes a new table.
   */
  private void rebuildReplacedTables(Predicate<ByteString> acceptsTargetId) {
    for (TableCopy copy = copies.findReplacement(acceptsTargetId);
        copy != null;
        copy = copies.findReplacement(acceptsTargetId)) {
      CatalogTable backup = requireNonNull(store.getCatalog().findTableById(copy.sourceId()));
      List<Definition> definitions = store.getCatalog().listDependents(backup);
      definitions.removeIf(
          dependent ->
              dependent instanceof Definition.SearchIndex
                  || store.getCatalog().isLocal(dependent.name()));
      definitions.add(0, backup.getDefinition());
      ImportedRows rows = ImportedRows.readTable(store.getConnection(), backup);
      rebuildTable(copy);
      editSchema(editor -> editor.importDefinitions(definitions));
      importRows(rows);
    }
  }

  private void rebuildDroppedTable(TableCopy copy, boolean wasDeferred) {
    rebuilds.addRebuild(copy, new CopyMigration(store, versions, copy).dropsColumns(), wasDeferred);
    rebuildTable(copy);
  }

  private void rebuildTable(TableCopy copy) {
    String sourceName = requireNonNull(store.getCatalog().findTableById(copy.sourceId())).getName();
    copies.getOmittedKeys().checkSourceKeys(copy, sourceName);
    publishLocalColumns(copy.sourceId());
    references.runDeferredChecks();
    savePendingRows.run();
    CopyMigration rebuilder = new CopyMigration(store, versions, copy);
    CatalogTable target = requireNonNull(store.getCatalog().findTableById(copy.targetId()));
    CatalogTable source = requireNonNull(store.getCatalog().findTableById(copy.sourceId()));

    List<ColumnConversion> converted = listConversions(source, rebuilder.listReplacedColumns());
    for (Definition dependent : store.getCatalog().listDependents(source)) {
      if (dependent instanceof Definition.SearchIndex
          || store.getCatalog().isLocal(dependent.name())) {
        redefinableNames.add(Names.normalize(dependent.name()));
      }
    }
    CopyMigration.Output output = rebuilder.rebuildTable(merger, rebuilds.hasTemporaryName(copy));
    schemaChanges = new ArrayList<>(schemaChanges);
    schemaChanges.removeIf(rebuilder::isDiscarded);
    schemaChanges.addAll(output.changes());
    publishConversions(converted);
    copies.forgetCopiesOf(copy.sourceId());
    copies.replaceTable(target, requireNonNull(store.getCatalog().findTableById(copy.sourceId())));
    rebuilds.verifyNames();
    output.rows().forEach(copies::addRow);
  }
}
