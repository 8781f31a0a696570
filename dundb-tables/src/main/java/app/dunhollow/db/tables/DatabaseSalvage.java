package app.dunhollow.db.tables;

import static app.dunhollow.db.tables.storage.SqlErrors.runUntilDamage;
import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.tables.merge.ConflictLog;
import app.dunhollow.db.tables.merge.IncompleteTransactions;
import app.dunhollow.db.tables.merge.SnapshotCausality;
import app.dunhollow.db.tables.merge.UnlistedTransactions;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.schema.SchemaOverride;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.ChecksumTotals;
import app.dunhollow.db.tables.storage.DatabaseFormat;
import app.dunhollow.db.tables.storage.KeyValueTable;
import app.dunhollow.db.tables.storage.ManifestStore;
import app.dunhollow.db.tables.storage.RowCursor;
import app.dunhollow.db.tables.storage.RowRange;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.TableRows;
import app.dunhollow.db.tables.storage.TableStore;
import app.dunhollow.db.tables.storage.VerifiedScan;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Copies what can be read of a damaged group file into a new one. It never changes the source. */
public final class DatabaseSalvage implements AutoCloseable {
  /** Rowids are assigned in sequence, so no table reaches this one. */
  private static final long MAX_ROWID = 1L << 40;

  /** The search for the end of an unreadable range overshoots it by at most this fraction. */
  private static final int SKIP_DIVISOR = 256;

  private final Environment environment;
  private final SqlConnection source;
  private final GroupDatabase target;
  private ByteString localSchema = ByteString.EMPTY;
  private boolean hasAllProperties;
  private long copiedRowCount;
  private boolean hasWithheldChanges;
  private boolean hasAddedOwnChange;

  /** The methods that copy need an empty {@code target}. */
  public DatabaseSalvage(Path sourceFile, GroupDatabase target, Environment environment) {
    source = new SqlConnection(sourceFile, true, environment);
    this.environment = environment;
    this.target = target;
    // A salvage writes rows and conflicts that it does not name to a staged merge.
    target.getTableStore().getConnection().getWriteTracker().stop();
  }

  /**
   * Commits the records of replication that pass {@code isValid} to the target, with the properties
   * that no replay of the log restores. Returns false if a record may be missing.
   */
  public boolean copyRecords(BiPredicate<ByteString, ByteString> isValid) {
    copyProperties(name -> !TableStore.isDerivedProperty(name));
    return insertRecords(source, isValid);
  }

  /**
   * Adds what no peer holds to a target in use: idempotency keys, conflicts and local tables.
   * Returns false if the source has no readable row.
   */
  public boolean addLocalContent() {
    TableStore store = target.getTableStore();
    copyProperties(name -> IdempotencyStore.ownsProperty(name) && store.readProperty(name) == null);
    insertConflicts("NULL");
    if (store.getCatalog().getLocalSchema().definitions().isEmpty()) {
      copyLocalTables();
    }
    return copiedRowCount > 0;
  }

  /** Like {@link #mergeIntactRows}, but returns whether the target has changed. */
  public boolean addMissingRows() {
    ChecksumTotals checksums = target.getTableStore().getChecksums();
    long initialSum = checksums.getCombinedSum();
    mergeRows(/* listsConflicts= */ true);
    return checksums.getCombinedSum() != initialSum;
  }

  /** Returns whether a merge may have added a change by this device. */
  public boolean hasAddedOwnChange() {
    return hasAddedOwnChange;
  }

  /** Runs {@code merge}, which applies this device's commits, and lists their values that lose. */
  public void mergeOwnCommits(Runnable merge) {
    target.getOwnAuthors().setRecovering(true);
    try {
      merge.run();
    } finally {
      target.getOwnAuthors().setRecovering(false);
    }
  }

  /**
   * Adds the records that the target lacks from {@code file} as it was at its last checkpoint. A
   * WAL that does not match the database hides them.
   */
  public void addCheckpointedRecords(Path file, BiPredicate<ByteString, ByteString> isValid) {
    runUntilDamage(
        () -> {
          try (SqlConnection checkpointed = SqlConnection.openWithoutWal(file, environment)) {
            if (checkpointed.queryValue("SELECT 1 FROM sqlite_master") != null) {
              insertRecords(checkpointed, isValid);
            }
          }
        });
  }

  /**
   * Merges the schema and the rows that match their checksums, for commits that the log lacks. It
   * withholds the transactions that lack a change. Returns false if it met one, or a damaged page.
   */
  public boolean mergeIntactRows() {
    return mergeRows(/* listsConflicts= */ false) && !hasWithheldChanges;
  }

  /** Lists as conflicts the withheld changes that no recovered commit has completed. */
  public void listWithheldChanges() {
    if (hasWithheldChanges) {
      mergeRows(/* listsConflicts= */ true);
    }
  }

  private boolean mergeRows(boolean listsConflicts) {
    AtomicBoolean hasSkipped = new AtomicBoolean();
    Consumer<Runnable> runStep = step -> hasSkipped.compareAndSet(false, !runUntilDamage(step));
    runStep.accept(
        () -> {
          TableStore store = new TableStore(target.getTableStore().getGroupId(), source);
          List<SchemaChange> changes = new ArrayList<>();
          runStep.accept(() -> changes.addAll(readSchemaAndMergeName(store)));
          Map<String, String> idempotencyKeys = new HashMap<>();
          Map<String, ByteString> manifests = new TreeMap<>(Comparator.reverseOrder());
          boolean hasAllManifests = readManifests(manifests, idempotencyKeys);
          IncompleteTransactions incomplete =
              new IncompleteTransactions(target.getTableStore(), manifests.values());
          incomplete.addSchemaChanges(changes);
          Set<ByteString> tableIds = VerifiedScan.listTableIds(store);
          if (!hasAllManifests) {
            UnlistedTransactions unlisted = new UnlistedTransactions(this::isOwnVersion);
            tableIds.forEach(tableId -> unlisted.addTable(tableId, store.getRows(tableId)));
            incomplete.addTransactions(unlisted);
          }
          for (ByteString tableId : tableIds) {
            store
                .getRows(tableId)
                .scanIntactStates(
                    (key, state) -> {
                      copiedRowCount++;
                      incomplete.addRow(tableId, key, state);
                    });
          }
          hasWithheldChanges = incomplete.withholdTransactions();
          changes.removeIf(incomplete::isWithheld);
          changes.removeAll(new HashSet<>(target.getTableStore().getCatalog().getChanges()));
          hasAddedOwnChange |= changes.stream().anyMatch(change -> isOwnVersion(change.version()));
          target.getTableStore().mergeSchema(changes);
          for (ByteString tableId : tableIds) {
            hasSkipped.compareAndSet(
                false, !mergeTable(store, tableId, incomplete, listsConflicts));
          }
          if (hasWithheldChanges) {
            markWithheldKeys(manifests, idempotencyKeys);
          }
        });
    SnapshotCausality causality = target.getMerger().createSnapshotCausality();
    causality.markSalvaged();
    target.getMerger().finishSnapshotRows(causality, /* initial= */ false);
    return !hasSkipped.get();
  }

  /**
   * Replaces the conflicts that a replay has found again, some of which the app has dismissed.
   * Returns false, and keeps those of the replay, if it met a damaged page.
   */
  public boolean copyConflicts() {
    target.getMerger().applyDrops();
    SqlConnection connection = target.getTableStore().getConnection();
    TableStore.Savepoint savepoint = target.getTableStore().createSavepoint();
    connection.execute("DELETE FROM _dundb_conflicts");
    boolean isComplete = insertConflicts("id");
    if (isComplete) {
      savepoint.release();
    } else {
      savepoint.rollback();
    }
    return isComplete;
  }

  /** Copies the local tables, which no log can restore. Returns false if a row may be missing. */
  public boolean copyLocalTables() {
    TableStore store = target.getTableStore();
    SchemaOverride schema;
    try {
      schema = SchemaOverride.parse(localSchema);
    } catch (MalformedDataException | DunDbException e) {
      return false;
    }
    store.setLocalSchema(schema);
    boolean complete = hasAllProperties;
    for (CatalogTable table : store.getCatalog().getVisibleTables()) {
      complete &=
          !table.isLocal()
              || RowRange.scanReadableRows((range, progress) -> copyRows(table, range, progress));
    }
    return complete;
  }

  /** Returns how many rows of any table it has taken from the source. */
  public long getCopiedRowCount() {
    return copiedRowCount;
  }

  @Override
  public void close() {
    source.close();
  }

  /**
   * Commits the valid records of {@code reader} whose keys are new; returns whether all were valid.
   */
  private boolean insertRecords(SqlConnection reader, BiPredicate<ByteString, ByteString> isValid) {
    SqlConnection writer = target.getTableStore().getConnection();
    AtomicBoolean allValid = new AtomicBoolean(true);
    BiConsumer<@Nullable Object, @Nullable Object> insertRecord =
        (key, value) -> {
          copiedRowCount++;
          if (key instanceof ByteString keyBytes
              && value instanceof ByteString valueBytes
              && isValid.test(keyBytes, valueBytes)) {
            writer.execute("INSERT OR IGNORE INTO _dundb_store VALUES (?, ?)", key, value);
          } else if (!ChecksumTotals.KEY.equals(key)) {
            allValid.set(false);
          }
        };
    boolean allRead =
        runUntilDamage(() -> new KeyValueTable(reader).getRecentRecords().forEach(insertRecord));
    allRead &= scanReadableRows(reader, "key, value FROM _dundb_store", insertRecord);
    writer.commit();
    // Reloads the target's caches.
    target.rollback();
    return allRead && allValid.get();
  }

  private void copyProperties(Predicate<String> copiesName) {
    hasAllProperties =
        scanReadableRows(
            source,
            "name, value FROM _dundb_properties",
            (name, value) -> {
              copiedRowCount++;
              if (TableStore.LOCAL_SCHEMA_PROPERTY.equals(name)
                  && value instanceof ByteString bytes) {
                localSchema = bytes;
              } else if (name instanceof String text && value != null && copiesName.test(text)) {
                target.getTableStore().writeProperty(text, value);
              }
            });
  }

  private boolean insertConflicts(String idSql) {
    return runUntilDamage(
        () -> {
          try (RowCursor cursor =
              source.query(
                  "SELECT "
                      + idSql
                      + ", kind, table_name, key, lost_values, detected_at FROM _dundb_conflicts")) {
            for (@Nullable Object[] row = cursor.readValues();
                row != null;
                row = cursor.readValues()) {
              target
                  .getTableStore()
                  .getConnection()
                  .execute("REPLACE INTO _dundb_conflicts VALUES (?, ?, ?, ?, ?, ?)", row);
              copiedRowCount++;
            }
          }
        });
  }

  private void copyRows(CatalogTable table, RowRange range, LongConsumer progress) {
    List<String> ids = table.listWritableIds();
    String name = Names.quote(table.getName());
    String insertSql =
        String.format(
            "INSERT OR IGNORE INTO %s (%s) VALUES (%s)",
            name, Names.quoteAll(ids), Names.joinSql(ids, ", ", id -> "?"));
    String rowNumberSql = table.getRowNumberColumn();
    String querySql =
        String.format(
            "SELECT %s, %s FROM %s%s",
            Names.quoteAll(ids), rowNumberSql, name, range.toClausesSql(rowNumberSql));
    try (RowCursor cursor = source.query(querySql, range.first(), range.last())) {
      for (@Nullable Object[] row = cursor.readValues(); row != null; row = cursor.readValues()) {
        target.getTableStore().getConnection().execute(insertSql, Arrays.copyOf(row, ids.size()));
        copiedRowCount++;
        progress.accept((Long) requireNonNull(row[ids.size()]));
      }
    }
  }

  /** Lets a retry of each incomplete transaction run again. Both maps have the manifests' names. */
  private void markWithheldKeys(
      Map<String, ByteString> manifests, Map<String, String> idempotencyKeys) {
    manifests.forEach(
        (name, manifest) -> {
          String key = idempotencyKeys.get(name + ManifestStore.KEY_SUFFIX);
          if (key != null && !IncompleteTransactions.isComplete(target.getTableStore(), manifest)) {
            target.getIdempotencyStore().markWithheld(key, manifest);
          }
        });
  }

  /** Fills both maps by the manifests' names, and returns false if it had to skip a page. */
  private boolean readManifests(
      Map<String, ByteString> manifests, Map<String, String> idempotencyKeys) {
    return scanReadableRows(
        source,
        "name, value FROM _dundb_properties",
        (name, value) -> {
          if (name instanceof String text
              && text.startsWith(ManifestStore.PROPERTY_PREFIX)
              && value instanceof ByteString bytes) {
            copiedRowCount++;
            manifests.put(text, bytes);
          } else if (name instanceof String text
              && text.endsWith(ManifestStore.KEY_SUFFIX)
              && value instanceof String key) {
            idempotencyKeys.put(text, key);
          }
        });
  }

  private List<SchemaChange> readSchemaAndMergeName(TableStore store) {
    List<SchemaChange> changes = store.getCatalog().getChanges();
    if (runUntilDamage(() -> new KeyValueTable(source).readValue(ChecksumTotals.KEY))) {
      if (!DatabaseFormat.lacksChecksums(source)) {
        new ChecksumTotals().loadAndVerify(new KeyValueTable(source), store);
      }
      Optional.ofNullable(store.readGroupName()).ifPresent(target.getMerger()::mergeGroupName);
    } else {
      // The checksum shares its page with the latest commits, so the same damage destroys both.
      try {
        changes.forEach(target.getTableStore()::checkChange);
      } catch (InvalidSqlException e) {
        throw StorageException.forDamage("A schema change is invalid", e);
      }
    }
    return changes;
  }

  private boolean mergeTable(
      TableStore store,
      ByteString tableId,
      IncompleteTransactions incomplete,
      boolean listsConflicts) {
    SnapshotCausality causality = target.getMerger().createSnapshotCausality();
    causality.markSalvaged();
    ConflictLog conflicts =
        new ConflictLog(target.getTableStore().getConnection(), environment.clock());
    TableRows rows = store.getRows(tableId);
    return rows.scanIntactStates(
        (key, state) -> {
          copiedRowCount++;
          RowState delivered = incomplete.removeWithheldChanges(tableId, key, state);
          hasAddedOwnChange = hasAddedOwnChange || addsOwnChange(tableId, key, delivered);
          target
              .getMerger()
              .mergeSortedRows(
                  tableId, List.of(KeyedRow.fromEncodedKey(key, delivered)), causality);
          if (listsConflicts) {
            incomplete.recordConflict(rows, key, state, conflicts);
          }
        });
  }

  /** The version of a row's increments names only one of their authors. */
  private boolean addsOwnChange(ByteString tableId, ByteString key, RowState state) {
    RowState held = target.getTableStore().getRows(tableId).readState(key);
    return (state.base().winsOver(held.base()) && isOwnVersion(state.base().version()))
        || held.merge(state).cells().entrySet().stream()
            .filter(cell -> !cell.getValue().equals(held.cells().get(cell.getKey())))
            .anyMatch(
                cell ->
                    cell.getKey().equals(Increments.COLUMN_ID)
                        || isOwnVersion(cell.getValue().version()));
  }

  private boolean isOwnVersion(Version version) {
    return target.getOwnAuthors().test(version.author());
  }

  /** Visits the two columns of {@code selectionSql}; returns false if it had to skip a page. */
  private static boolean scanReadableRows(
      SqlConnection reader,
      String selectionSql,
      BiConsumer<@Nullable Object, @Nullable Object> visitor) {
    String sql = "SELECT rowid, " + selectionSql + " NOT INDEXED WHERE rowid >= ?";
    AtomicLong lastRowid = new AtomicLong();
    for (long startRowid = 0; startRowid < MAX_ROWID; ) {
      Long parameter = startRowid;
      Runnable scan =
          () -> {
            try (RowCursor cursor = reader.query(sql, parameter)) {
              for (@Nullable Object[] row = cursor.readValues();
                  row != null;
                  row = cursor.readValues()) {
                lastRowid.accumulateAndGet((Long) requireNonNull(row[0]), Math::max);
                visitor.accept(row[1], row[2]);
              }
            }
          };
      if (runUntilDamage(scan)) {
        return startRowid == 0;
      }
      startRowid = Math.max(startRowid, lastRowid.get());
      startRowid += 1 + (startRowid - lastRowid.get()) / SKIP_DIVISOR;
    }
    return false;
  }
}
