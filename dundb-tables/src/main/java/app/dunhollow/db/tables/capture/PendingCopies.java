package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.guard.GuardCache;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.TableCopy;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The copies that a transaction has made into tables of its own creation. Their rows stay out of
 * the payload until the transaction ends, because a {@link CopyMigration} can discard them.
 */
final class PendingCopies {
  private final TableStore store;
  private final Catalog initialCatalog;
  private final LocalCopies localCopies;
  private final OmittedKeys omittedKeys;
  private final Consumer<RowUpdate> payload;
  private List<TableCopy> copies = new ArrayList<>();
  private List<RowUpdate> rows = new ArrayList<>();
  private StatementChoices choices = new StatementChoices();

  /** The copies of the tables that share their key with the source of the last parsed copy. */
  private List<TableCopy> joinedCopies = List.of();

  /** The source and target ids of the copies that come only from {@link #joinedCopies}. */
  private final Set<List<ByteString>> joinedIds = new HashSet<>();

  PendingCopies(TableStore store, Consumer<RowUpdate> payload) {
    this.store = store;
    this.payload = payload;
    initialCatalog = store.getCatalog();
    localCopies = new LocalCopies(store);
    omittedKeys = new OmittedKeys();
  }

  /** Returns null unless {@code statement} is a copy whose target can be discarded. */
  @Nullable TableCopy parseCopy(ParsedStatement statement) {
    Catalog catalog = store.getCatalog();
    if (statement.source() == null || !canDiscard(catalog.getTable(statement.table()).getId())) {
      return null;
    }
    // SQLite may compile the statement's query only within the guard's limits.
    GuardCache guard = store.getConnection().getGuardCache();
    int maxValueBytes = guard.checkStatement(statement, catalog).maxValueBytes();
    joinedCopies =
        TableCopy.parse(
            statement,
            catalog,
            store.getConnection()::canCompile,
            source ->
                choices.keepsKeys || hasTakenName(source, catalog.getTable(statement.table())));
    TableCopy copy = joinedCopies.isEmpty() ? null : joinedCopies.remove(0);
    // The guard does not limit the computed patterns of a view that the copy has inlined.
    boolean liftsLimit =
        copy != null
            && maxValueBytes < Limits.MAX_ROW_BYTES
            && guard.checkStatement(copy.statement(), catalog).maxValueBytes() > maxValueBytes;
    return liftsLimit ? null : copy;
  }

  /** Returns whether {@code statement} inserts a query's rows into a table of this transaction. */
  boolean fillsNewTable(ParsedStatement statement) {
    CatalogTable target =
        statement.source() == null ? null : store.getCatalog().findTable(statement.table());
    return target != null && isNewTable(target.getId());
  }

  void addCopy(TableCopy copy) {
    if (copy.assignsKeys()) {
      omittedKeys.addCopy(copy, choices);
    }
    mergeCopy(copy);
    joinedIds.remove(List.of(copy.sourceId(), copy.targetId()));
    for (TableCopy joined : joinedCopies) {
      if (!listSourceIds(joined.targetId()).contains(joined.sourceId())) {
        joinedIds.add(List.of(joined.sourceId(), joined.targetId()));
      }
      mergeCopy(joined);
    }
  }

  /**
   * Returns whether all other sources of the target of {@code copy} were only joined to its own.
   */
  boolean hasPrimarySource(TableCopy copy) {
    List<ByteString> sourceIds = new ArrayList<>(listSourceIds(copy.targetId()));
    sourceIds.removeIf(sourceId -> joinedIds.contains(List.of(sourceId, copy.targetId())));
    return sourceIds.equals(List.of(copy.sourceId()));
  }

  private void mergeCopy(TableCopy copy) {
    for (int index = 0; index < copies.size(); index++) {
      TableCopy earlier = copies.get(index);
      if (earlier.sourceId().equals(copy.sourceId())
          && earlier.targetId().equals(copy.targetId())) {
        copies.set(index, earlier.mergeWith(copy));
        return;
      }
    }
    copies.add(copy);
  }

  /** Records what the successful row change {@code statement} has read into a new table. */
  void recordWrite(ParsedStatement statement) {
    Catalog catalog = store.getCatalog();
    ByteString tableId = catalog.getTable(statement.table()).getId();
    if (!isNewTable(tableId)) {
      return;
    }
    if (statement.kind() == ParsedStatement.Kind.UPDATE) {
      copies.replaceAll(
          copy -> copy.targetId().equals(tableId) ? copy.withUpdate(statement, catalog) : copy);
    } else if (statement.source() != null) {
      Set<String> sourceNames = localCopies.listLocalSources(statement);
      if (!sourceNames.isEmpty()) {
        localCopies.addCopy(tableId, sourceNames, canDiscard(tableId));
      }
    }
  }

  /** Returns the new table that {@code insert} fills from a former owner of its name, or null. */
  @Nullable CatalogTable findLocalReplacement(ParsedStatement insert) {
    CatalogTable table =
        insert.source() == null ? null : store.getCatalog().findTable(insert.table());
    return table != null
            && canDiscard(table.getId())
            && localCopies.listLocalSources(insert).contains(Names.normalize(table.getName()))
        ? table
        : null;
  }

  /** Returns those of the running statement. */
  StatementChoices getChoices() {
    return choices;
  }

  void setChoices(StatementChoices statementChoices) {
    choices = statementChoices;
  }

  OmittedKeys getOmittedKeys() {
    return omittedKeys;
  }

  LocalCopies getLocalCopies() {
    return localCopies;
  }

  /** Returns a copy that has taken the name of its source, which still exists, or null. */
  @Nullable TableCopy findReplacement(Predicate<ByteString> acceptsTargetId) {
    for (TableCopy copy : copies) {
      CatalogTable source = getTable(copy.sourceId());
      CatalogTable target = getTable(copy.targetId());
      if (acceptsTargetId.test(copy.targetId()) && hasTakenName(source, target)) {
        return copy;
      }
    }
    return null;
  }

  /** Returns the copies of the table {@code sourceId}, in the order of their creation. */
  List<TableCopy> listCopies(ByteString sourceId) {
    List<TableCopy> selected = new ArrayList<>(copies);
    selected.removeIf(
        copy -> !copy.sourceId().equals(sourceId) || getTable(copy.targetId()).isDropped());
    return selected;
  }

  /** Returns the tables that were copied into the table {@code targetId}. */
  List<ByteString> listSourceIds(ByteString targetId) {
    return copies.stream()
        .filter(copy -> copy.targetId().equals(targetId))
        .map(TableCopy::sourceId)
        .collect(Collectors.toList());
  }

  void addRow(RowUpdate row) {
    if (isTarget(row.tableId())) {
      rows.add(row);
    } else {
      payload.accept(row);
    }
  }

  /**
   * Discards {@code target}. Its own copies become copies of {@code rebuilt}, which replaces it.
   */
  void replaceTable(CatalogTable target, CatalogTable rebuilt) {
    Map<String, String> storedIds = new HashMap<>();
    for (String id : target.listWritableIds()) {
      storedIds.put(
          target.getColumnHistory().getStoredId(id), rebuilt.getColumnHistory().getStoredId(id));
    }
    copies.replaceAll(
        copy ->
            copy.sourceId().equals(target.getId()) && !copy.targetId().equals(rebuilt.getId())
                ? copy.withSource(rebuilt.getId(), id -> storedIds.getOrDefault(id, ""))
                : copy);
    omittedKeys.replaceSource(target.getId(), rebuilt.getId());
    discardTable(target.getId());
  }

  /** Makes the copies of the table {@code sourceId} ordinary tables. */
  void forgetCopiesOf(ByteString sourceId) {
    copies.removeIf(copy -> copy.sourceId().equals(sourceId));
    omittedKeys.retainCopies(copies);
  }

  void discardTable(ByteString tableId) {
    copies.removeIf(copy -> copy.targetId().equals(tableId) || copy.sourceId().equals(tableId));
    omittedKeys.retainCopies(copies);
    localCopies.removeCopy(tableId);
    rows = new ArrayList<>(rows);
    rows.removeIf(row -> row.tableId().equals(tableId));
  }

  /** Moves the rows of the remaining copies to the payload. */
  void flushRows() {
    rows.forEach(payload);
    rows = new ArrayList<>();
    copies.clear();
  }

  /** Returns an action that restores the present copies and their rows. */
  Runnable markState() {
    List<TableCopy> initialCopies = List.copyOf(copies);
    List<RowUpdate> initialRows = rows;
    int rowCount = rows.size();
    Runnable restoreLocalCopies = localCopies.markState();
    Runnable restoreKeys = omittedKeys.markState();
    return () -> {
      restoreLocalCopies.run();
      restoreKeys.run();
      copies = new ArrayList<>(initialCopies);
      initialRows.subList(rowCount, initialRows.size()).clear();
      rows = initialRows;
    };
  }

  private boolean hasTakenName(CatalogTable source, CatalogTable target) {
    return !source.isDropped()
        && !target.isDropped()
        && initialCatalog.findTable(source.getName()) == null
        && store.getCatalog().hasPreviousName(source, target.getName());
  }

  private CatalogTable getTable(ByteString tableId) {
    return requireNonNull(store.getCatalog().findTableById(tableId));
  }

  /** Returns whether the transaction has created the replicated table {@code tableId}. */
  boolean isNewTable(ByteString tableId) {
    return !CatalogTable.isLocalId(tableId) && initialCatalog.findTableById(tableId) == null;
  }

  private boolean canDiscard(ByteString tableId) {
    return isNewTable(tableId) && (isTarget(tableId) || store.getRows(tableId).isEmpty());
  }

  private boolean isTarget(ByteString tableId) {
    return localCopies.canDiscard(tableId)
        || (!copies.isEmpty() && copies.stream().anyMatch(copy -> copy.targetId().equals(tableId)));
  }
}
