package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.merge.Merger;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.schema.SchemaStatement;
import app.dunhollow.db.tables.schema.TableCopy;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Runs the schema statements of a {@link LocalTransaction}, and holds their changes. */
final class PendingSchema {
  private final TableStore store;
  private final VersionSource versions;
  private final Merger merger;
  private final PendingCopies copies;
  private final ReferenceChecks references;
  private final SavepointStack savepoints;
  private final Runnable savePendingRows;
  private final MergedViolations violations;
  private final List<ByteString> precedingPayloads = new ArrayList<>();
  private List<SchemaChange> schemaChanges = new ArrayList<>();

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
  }

  List<SchemaChange> getChanges() {
    return schemaChanges;
  }

  List<ByteString> getPrecedingPayloads() {
    return precedingPayloads;
  }

  MergedViolations getViolations() {
    return violations;
  }

  /** Returns an action that restores the present changes. */
  Runnable markState() {
    List<SchemaChange> initialChanges = schemaChanges;
    int schemaChangeCount = schemaChanges.size();
    int payloadCount = precedingPayloads.size();
    return () -> {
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
    if (statement instanceof SchemaStatement.Alteration alteration) {
      publishLocalColumns(store.getCatalog().getTable(alteration.table()).getId());
    } else if (statement instanceof SchemaStatement.Drop drop) {
      violations.prepareForDrop(drop.name());
      TableCopy copy = copies.findCopy(drop);
      if (copy != null) {
        savepoints.runAtomically(
            () -> {
              rebuildReplacedTables(copy.sourceId()::equals);
              rebuildTable(copy);
            });
        return;
      }
      references.prepareForDrop(store.getCatalog(), drop.name());
    }
    editSchema(
        editor -> {
          if (!new LocalSchemaEditor(store).executeIfLocal(statement)) {
            editor.executeStatement(statement);
          }
        });
  }

  void editSchema(Consumer<SchemaEditor> edit) {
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
    }
  }

  /**
   * Rebuilds each table whose name its copy has taken, so that concurrent writes follow the name.
   * The backup that the app keeps becomes a new table.
   */
  void rebuildReplacedTables(Predicate<ByteString> acceptsTargetId) {
    for (TableCopy copy = copies.findReplacement(acceptsTargetId);
        copy != null;
        copy = copies.findReplacement(acceptsTargetId)) {
      CatalogTable backup = requireNonNull(store.getCatalog().findTableById(copy.sourceId()));
      List<Definition> definitions = new ArrayList<>(store.getCatalog().getIndexesAndViews());
      definitions.removeIf(
          definition -> !Names.normalize(backup.getName()).equals(definition.table()));
      definitions.add(0, backup.getDefinition());
      ImportedRows rows = ImportedRows.readTable(store.getConnection(), backup);
      rebuildTable(copy);
      editSchema(editor -> editor.importDefinitions(definitions));
      importRows(rows);
    }
  }

  private void rebuildTable(TableCopy copy) {
    publishLocalColumns(copy.sourceId());
    references.runDeferredChecks();
    savePendingRows.run();
    TableRebuilder rebuilder = new TableRebuilder(store, versions, copy);
    TableRebuilder.Output output = rebuilder.rebuildTable(merger);
    schemaChanges = new ArrayList<>(schemaChanges);
    schemaChanges.removeIf(rebuilder::isDiscarded);
    schemaChanges.add(output.change());
    copies.discardTable(copy.targetId());
    output.rows().forEach(copies::addRow);
  }
}
