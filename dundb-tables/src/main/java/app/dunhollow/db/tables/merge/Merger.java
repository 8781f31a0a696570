package app.dunhollow.db.tables.merge;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.NamedMigrations;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.storage.TableRows;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges remote changes into the tables, and tracks what has changed since the last commit. */
public final class Merger {
  private static final Logger LOG = LoggerFactory.getLogger(Merger.class);

  private static final int MAX_BATCH_ROWS = 1024;
  private static final int MAX_BATCH_BYTES = 1024 * 1024;

  /** From this size on, a batch repays the recompilation of triggers and statements. */
  private static final int MIN_LARGE_BATCH_ROWS = 256;

  private final TableStore store;
  private final OwnAuthors isOwnAuthor;
  private final CounterSessions sessions;
  private final Clock clock;
  private final ConflictLog conflicts;

  private final LostWrites lostWrites;
  private final DropApplier drops;
  private final UnconvertedValues unconverted;
  private final MigrationBacklog migrationBacklog;
  private final ErasedKeyMerge erasedKeys;
  private ChangedRows changedRows = new ChangedRows();
  private boolean hasLargeWrite;
  private boolean hasMergedGroupName;

  public Merger(TableStore store, OwnAuthors isOwnAuthor, CounterSessions sessions, Clock clock) {
    this.sessions = sessions;
    this.clock = clock;
    this.store = store;
    this.isOwnAuthor = isOwnAuthor;
    this.lostWrites = new LostWrites(store.getConnection());
    this.conflicts = new ConflictLog(store.getConnection(), clock);
    this.drops = new DropApplier(store, isOwnAuthor, conflicts);
    this.unconverted = new UnconvertedValues(store, isOwnAuthor, conflicts);
    migrationBacklog = new MigrationBacklog(store);
    erasedKeys = new ErasedKeyMerge(store, this::createBatchMerge);
  }

  /** Returns a merger of this device for the file of {@code copy}. */
  public Merger createForCopy(TableStore copy) {
    return new Merger(copy, isOwnAuthor.createForCopy(copy.getConnection()), sessions, clock);
  }

  /** Takes over what {@code copyMerger} has changed, once its file has become this one's. */
  public void addChanges(Merger copyMerger) {
    changedRows.addAll(copyMerger.changedRows);
    conflicts.addChange(copyMerger.conflicts);
    hasMergedGroupName |= copyMerger.hasMergedGroupName;
    if (copyMerger.migrationBacklog.getAdditionCount() > 0) {
      migrationBacklog.reportAddition();
    }
  }

  /**
   * Does for a {@code row} of {@code formerTable}, which was written after the latest {@link
   * #mergeSchema}, what that call did for the rows at its time.
   */
  void applySchemaToRow(ByteString tableId, @Nullable CatalogTable formerTable, KeyedRow row) {
    if (formerTable != null) {
      unconverted.recordConflicts(formerTable, row);
    }
    MigrationBacklog.TableObserver observer = migrationBacklog.findObserver(tableId);
    if (observer != null) {
      observer.observeChange(row.key(), RowState.EMPTY, row.state(), row.state());
    }
  }

  public MigrationBacklog getMigrationBacklog() {
    return migrationBacklog;
  }

  public ConflictLog getConflicts() {
    return conflicts;
  }

  /**
   * Applies a whole commit, or records it as invalid and changes nothing else.
   *
   * @param isCovered whether a merged snapshot may contain the commit
   */
  public void applyCommit(MachineId author, ByteString bytes, boolean byAdmin, boolean isCovered) {
    CommitPayload payload;
    List<SchemaChange> changes;
    try {
      payload = PayloadDecoder.decodePayload(bytes, author);
      MalformedDataException.checkData(
          byAdmin || !CommitPayload.needsAdmin(payload.groupName(), payload.schemaChanges()),
          "the commit needs an admin");
      changes = new ArrayList<>(payload.dependencies());
      changes.removeAll(store.getCatalog().getChanges());
      changes.addAll(payload.schemaChanges());
      changes.forEach(store::checkChange);
    } catch (MalformedDataException | InvalidSqlException e) {
      LOG.warn("Skipping an invalid commit: groupId={}, author={}", store.getGroupId(), author);
      Map<String, @Nullable Object> details = new LinkedHashMap<>();
      details.put("author", author.toString());
      details.put("reason", e.getMessage());
      conflicts.recordConflict(TableConflict.Kind.INVALID_COMMIT, "", ByteString.EMPTY, details);
      return;
    }
    if (payload.groupName() != null) {
      mergeGroupName(payload.groupName());
    }
    mergeSchema(changes).run();
    if (isOwnAuthor.test(author)) {
      sessions.inspectCommit(store, payload.rows(), isCovered);
    }
    mergeUpdates(payload.rows(), isCovered);
  }

  /**
   * Merges the {@code changes} of a commit or a snapshot, before its rows. Run the result once the
   * tables hold the commits that precede them.
   */
  public Runnable mergeSchema(Collection<SchemaChange> changes) {
    Runnable recordMarkedConflicts = unconverted.recordConflicts(changes);
    NamedMigrations migrations = store.getCatalog().getMigrations();
    store.mergeSchema(changes);
    migrationBacklog.addScans(migrations);
    return recordMarkedConflicts;
  }

  /** Merges {@code rows}, to which no constraint applies. */
  public void mergeUpdates(Iterable<RowUpdate> rows) {
    mergeUpdates(rows, false);
  }

  private void mergeUpdates(Iterable<RowUpdate> rows, boolean isCovered) {
    Map<ByteString, RowUpdate> batch = new LinkedHashMap<>();
    ByteString tableId = ByteString.EMPTY;
    long batchBytes = 0;
    for (RowUpdate row : rows) {
      if (!row.tableId().equals(tableId) || batch.containsKey(row.key())) {
        mergeBatch(tableId, batch, isCovered);
        tableId = row.tableId();
      }
      batchBytes = (batch.isEmpty() ? 0 : batchBytes) + row.estimateSize();
      batch.put(row.key(), row);
      if (batch.size() == MAX_BATCH_ROWS || batchBytes > MAX_BATCH_BYTES) {
        mergeBatch(tableId, batch, isCovered);
      }
    }
    mergeBatch(tableId, batch, isCovered);
    erasedKeys.applyUnmatchedHashes(RepeatedRow.CAUSALITY);
    store.updateDroppedTables();
  }

  /** Usually the receiver holds all of {@code state}, which then has no effect. */
  private void mergeRepeatedState(RowUpdate update, RowState state) {
    RowState held = store.getRows(update.tableId()).readState(update.key());
    if (!held.merge(state).equals(held)) {
      mergeRows(
          update.tableId(),
          List.of(KeyedRow.fromEncodedKey(update.key(), state)),
          index -> RepeatedRow.CAUSALITY);
    }
  }

  /**
   * Makes the rows follow the drops of the catalog. Call it before a local statement or a commit
   * exposes them; until then, a drop can be voided and authorized without moving a row.
   */
  public void applyDrops() {
    drops.applyDrops().forEach(changedRows::addTable);
  }

  /** Returns whether a large merge or local transaction has run since {@link #takeChanges}. */
  public boolean hasLargeWrite() {
    return hasLargeWrite;
  }

  /** Returns whether a group name was merged since {@link #takeChanges}. */
  public boolean hasMergedGroupName() {
    return hasMergedGroupName;
  }

  private void prepareForBatch(List<KeyedRow> rows) {
    if (rows.size() >= MIN_LARGE_BATCH_ROWS) {
      prepareForLargeMerge();
    }
  }

  /** Speeds up the merge of many rows, until the next local write. */
  public void prepareForLargeMerge() {
    hasLargeWrite = true;
    store.prepareForLargeMerge();
  }

  /** Merges and clears {@code rowsByKey}. */
  private void mergeBatch(
      ByteString tableId, Map<ByteString, RowUpdate> rowsByKey, boolean isCovered) {
    if (rowsByKey.isEmpty()) {
      return;
    }
    List<RowUpdate> updates = new ArrayList<>(rowsByKey.values());
    rowsByKey.clear();
    List<KeyedRow> rows = new ArrayList<>(updates.size());
    updates.forEach(update -> rows.add(KeyedRow.fromEncodedKey(update.key(), update.change())));
    mergeRows(
        tableId,
        rows,
        index -> isCovered ? new CoveredUpdate(updates.get(index)) : updates.get(index));
    for (RowUpdate update : updates) {
      if (update.repeatedState() != null) {
        mergeRepeatedState(update, update.repeatedState());
      }
    }
  }

  private RowBatchMerge createBatchMerge(ByteString tableId) {
    return new RowBatchMerge(
        store.getRows(tableId),
        tableId,
        isOwnAuthor,
        store.getConnection(),
        conflicts,
        unconverted,
        changedRows,
        migrationBacklog.findObserver(tableId));
  }

  private void mergeRows(
      ByteString tableId, List<KeyedRow> rows, IntFunction<Causality> getCausality) {
    prepareForBatch(rows);
    TableRows table = store.getRows(tableId);
    if (table.getTable() == null) {
      erasedKeys.recordHashes(tableId, rows);
    }
    RowBatchMerge merge = createBatchMerge(tableId);
    merge.mergeRows(rows, getCausality);
    for (int index = 0; index < rows.size() && table.hasErasedKeys(); index++) {
      erasedKeys.applyTombstone(tableId, rows.get(index).key(), getCausality.apply(index));
    }
    if (merge.hasFoundStoredRow()) {
      store.recordOverwrite();
    }
  }

  /**
   * Only the founder sets a name; taking the least keeps devices equal if an admin sends another.
   */
  public void mergeGroupName(String name) {
    hasMergedGroupName = true;
    store.getConnection().getWriteTracker().stop();
    store
        .getConnection()
        .execute(
            "INSERT INTO _dundb_properties VALUES ('name', ?) ON CONFLICT DO UPDATE SET value = min(value, excluded.value)",
            name);
  }

  public SnapshotCausality createSnapshotCausality() {
    return new SnapshotCausality(lostWrites, isOwnAuthor);
  }

  /**
   * Merges a snapshot's {@code rows}, which are distinct and in key order. Call {@link
   * TableStore#updateDroppedTables} after the last.
   */
  public void mergeSortedRows(
      ByteString tableId, List<KeyedRow> rows, SnapshotCausality causality) {
    TableRows table = store.getRows(tableId);
    if (table.getTable() == null
        || table.mayHaveStatesBetween(rows.get(0), rows.get(rows.size() - 1))) {
      mergeRows(tableId, rows, index -> causality);
      return;
    }
    insertRows(
        tableId,
        rows,
        index -> table.computeChecksum(rows.get(index).key(), rows.get(index).state()),
        causality);
  }

  /**
   * Stores a snapshot's distinct {@code rows}, of which none has a state yet. {@code getChecksum}
   * takes the index of a row.
   */
  public void insertRows(
      ByteString tableId,
      List<KeyedRow> rows,
      IntUnaryOperator getChecksum,
      SnapshotCausality causality) {
    prepareForBatch(rows);
    RowBatchMerge merge = createBatchMerge(tableId);
    rows.forEach(row -> merge.addHistory(row, causality));
    store
        .getRows(tableId)
        .writeRows(
            writer -> {
              for (int index = 0; index < rows.size(); index++) {
                KeyedRow row = rows.get(index);
                if (!row.state().isEmpty()) {
                  writer.writeNewRow(row, getChecksum.applyAsInt(index));
                  changedRows.addRow(tableId, row.key());
                }
              }
            });
  }

  /** Like {@link #mergeSortedRows}, for {@code rows} in any order. */
  public void mergeSnapshotRows(
      ByteString tableId, List<KeyedRow> rows, SnapshotCausality causality) {
    mergeRows(tableId, rows, index -> causality);
  }

  /**
   * Call after the last rows of a snapshot or a salvage.
   *
   * @param initial whether the tables hold only those rows
   */
  public void finishSnapshotRows(SnapshotCausality causality, boolean initial) {
    if (initial) {
      erasedKeys.discardUnmatchedHashes();
    }
    causality.setHistories(Map.of());
    erasedKeys.applyUnmatchedHashes(causality);
    store.updateDroppedTables();
  }

  /** Keeps only the hashes of the keys of {@code tombstones}, and adds that to {@code encoder}. */
  public void eraseKeys(ByteString tableId, List<KeyedRow> tombstones, PayloadEncoder encoder) {
    List<RowUpdate> updates = new ArrayList<>();
    for (KeyedRow row : tombstones) {
      Version version = row.state().base().version();
      encoder.addErasedKey(tableId, row.key(), version);
      updates.addAll(ErasedKeyMerge.createUpdates(tableId, row.key(), version));
    }
    mergeUpdates(updates);
  }

  public void reportInvalidSnapshot(String reason) {
    conflicts.recordConflict(
        TableConflict.Kind.INVALID_COMMIT,
        "",
        ByteString.EMPTY,
        Collections.singletonMap("reason", reason));
  }

  public void dismissConflict(long id) {
    conflicts.dismissConflict(id);
  }

  public void addLocalChanges(ChangedRows rows, boolean large) {
    hasLargeWrite |= large;
    changedRows.addAll(rows);
  }

  /** Returns what has changed since the previous call, when the catalog was {@code oldCatalog}. */
  public TableChanges takeChanges(Catalog oldCatalog) {
    TableChanges changes =
        changedRows.toChanges(store.getCatalog(), oldCatalog, conflicts.takeChanged());
    changedRows = new ChangedRows();
    hasLargeWrite = false;
    hasMergedGroupName = false;

    return changes;
  }

  /** Removes the conflicts that were detected before {@code wallMillis}. */
  public void eraseConflicts(long wallMillis) {
    conflicts.eraseConflicts(wallMillis);
  }
}
