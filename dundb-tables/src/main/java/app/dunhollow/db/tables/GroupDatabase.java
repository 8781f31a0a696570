package app.dunhollow.db.tables;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.state.HistoryEraser;
import app.dunhollow.db.core.state.ReplicatedState;
import app.dunhollow.db.core.state.SnapshotCheck;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.tables.capture.ChangeRecorder;
import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.tables.capture.VersionSource;
import app.dunhollow.db.tables.merge.ConflictLog;
import app.dunhollow.db.tables.merge.CounterSessions;
import app.dunhollow.db.tables.merge.DropRetention;
import app.dunhollow.db.tables.merge.Merger;
import app.dunhollow.db.tables.merge.MigrationBacklog;
import app.dunhollow.db.tables.merge.OwnAuthors;
import app.dunhollow.db.tables.merge.PayloadDecoder;
import app.dunhollow.db.tables.merge.TableChanges;
import app.dunhollow.db.tables.merge.TableConflict;
import app.dunhollow.db.tables.position.PositionFunction;
import app.dunhollow.db.tables.query.ReadSnapshot;
import app.dunhollow.db.tables.query.ReaderPool;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogLookup;
import app.dunhollow.db.tables.snapshot.SnapshotEncoder;
import app.dunhollow.db.tables.snapshot.SnapshotHeader;
import app.dunhollow.db.tables.snapshot.SnapshotInstallation;
import app.dunhollow.db.tables.snapshot.SnapshotMerger;
import app.dunhollow.db.tables.snapshot.SnapshotVerifier;
import app.dunhollow.db.tables.sql.DecimalPlaceholders;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.StatementCache;
import app.dunhollow.db.tables.staging.MergeStaging;
import app.dunhollow.db.tables.staging.TableFile;
import app.dunhollow.db.tables.storage.Checkpointer;
import app.dunhollow.db.tables.storage.DamageListener;
import app.dunhollow.db.tables.storage.DataEraser;
import app.dunhollow.db.tables.storage.DatabaseFormat;
import app.dunhollow.db.tables.storage.FileReplacement;
import app.dunhollow.db.tables.storage.KeyValueTable;
import app.dunhollow.db.tables.storage.RowCursor;
import app.dunhollow.db.tables.storage.SchemaRecovery;
import app.dunhollow.db.tables.storage.SearchIndexes;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The SQLite file of one group on a device: its tables, and the store of its log, which share one
 * transaction and therefore one fsync.
 *
 * <p>Methods that read the committed state are thread-safe, and say so. All others require
 * ownership of the group's executor.
 */
public final class GroupDatabase implements GroupStore, ReplicatedState, AutoCloseable {

  private final Path file;
  private final Environment environment;
  private final SqlConnection connection;
  private final TableStore store;
  private final ChangeRecorder recorder;
  private final VersionSource versions;
  private final Merger merger;
  private final ReaderPool readers;
  private final Consumer<TableChanges> listener;
  private final DamageListener damageListener;
  private final StatementCache statementCache = new StatementCache();
  private final KeyValueTable keyValues;
  private final DataEraser eraser;
  private final Checkpointer checkpointer;
  private final MergeStaging staging;
  private volatile Catalog committedCatalog;
  private @Nullable Catalog catalogWithSavedRoots;
  private final SnapshotInstallation installation = new SnapshotInstallation();
  private volatile @Nullable String committedGroupName;
  private final OwnAuthors ownAuthors;
  private boolean uncommitted;
  private boolean hasClearedTables;
  private final AtomicLong rowCommitCount = new AtomicLong();

  /**
   * Opens or creates {@code file}.
   *
   * @param listener told after each {@link #commit} that changed something; must not throw or block
   */
  public GroupDatabase(
      Path file,
      GroupId groupId,
      MachineId self,
      Environment environment,
      Consumer<TableChanges> listener) {
    this(file, groupId, self, environment, listener, DamageListener.NONE);
  }

  public GroupDatabase(
      Path file,
      GroupId groupId,
      MachineId self,
      Environment environment,
      Consumer<TableChanges> listener,
      DamageListener damageListener) {
    this.damageListener = damageListener;
    this.file = file;
    this.environment = environment;
    this.listener = listener;
    Consumer<SqlConnection> addFunctions =
        target -> PositionFunction.register(target, self, environment.random());
    FileReplacement.recoverFile(file);
    connection = new SqlConnection(file, false, environment, damageListener);
    try {
      addFunctions.accept(connection);
      connection.checkWalMatches();
      DatabaseFormat.initialize(connection);
      store = new TableStore(groupId, connection);
      keyValues = new KeyValueTable(connection);
      store.getChecksums().loadAndVerify(keyValues, store);
      store.upgradeObjects();
      store.verifyHiddenKeys();
      connection.getKeyGenerator().loadOffset(store);
      SearchIndexes.dropOutdatedIndexes(connection, store.getCatalog());
    } catch (RuntimeException | Error e) {
      connection.close();
      throw e;
    }
    recorder = new ChangeRecorder(connection);
    versions = new VersionSource(self, environment);
    ownAuthors = new OwnAuthors(connection, self);
    merger = new Merger(store, ownAuthors, versions.getSessions(), environment.clock());
    readers = new ReaderPool(file, environment, damageListener, addFunctions);
    committedCatalog = store.getCatalog();
    committedGroupName = store.readGroupName();
    checkpointer = new Checkpointer(connection, file, environment);
    TableFile live = new TableFile(store, keyValues, merger);
    staging =
        new MergeStaging(file, environment, live, readers, checkpointer, () -> uncommitted = true);
    eraser = new DataEraser(store);
    eraser.eraseClearedData();
  }

  /** Validates and classifies {@code sql}, with a cache. Thread-safe. */
  public ParsedStatement parseStatement(String sql) {
    return statementCache.parseStatement(sql);
  }

  /** Like {@link #parseStatement(String)}, for an execution with {@code parameters}. */
  public ParsedStatement parseStatement(String sql, List<? extends @Nullable Object> parameters) {
    return parseStatement(sql, parameters, store.getCatalog());
  }

  private ParsedStatement parseStatement(
      String sql, List<? extends @Nullable Object> values, Catalog catalog) {
    return parseStatement(DecimalPlaceholders.addCasts(sql, values, new CatalogLookup(catalog)));
  }

  /** Starts a read-only query on the committed state. Thread-safe. */
  public RowCursor openCursor(String sql, List<? extends @Nullable Object> parameters) {
    return openCursor(sql, parameters, () -> false);
  }

  /** Like the other overload, for a query that fails once {@code isCancelled} holds. */
  public RowCursor openCursor(
      String sql, List<? extends @Nullable Object> parameters, BooleanSupplier isCancelled) {
    Catalog catalog = committedCatalog;
    return readers.openCursor(
        parseStatement(sql, parameters, catalog),
        parameters,
        reader -> resolveCatalog(catalog, reader),
        isCancelled);
  }

  /**
   * Returns a catalog with the views that {@code reader} sees, whose cost limits its queries. It
   * has pinned its state after {@code published} was read, so a commit can lie in between.
   */
  private Catalog resolveCatalog(Catalog published, SqlConnection reader) {
    return !published.isReplaced()
            || List.copyOf(store.getCatalog().getIndexesAndViews())
                .equals(List.copyOf(published.getIndexesAndViews()))
        ? published
        : new TableStore(store.getGroupId(), reader).getCatalog();
  }

  /** Returns the committed schema. Thread-safe. */
  public Catalog getCatalog() {
    return committedCatalog;
  }

  /** Pins the committed state. Thread-safe. */
  public ReadSnapshot openReadSnapshot() {
    long commitCount = rowCommitCount.get();
    Catalog catalog = committedCatalog;
    ReaderPool.PinnedReader reader = readers.pinState();
    try {
      return new ReadSnapshot(
          reader,
          catalog.isReplaced()
              ? new TableStore(store.getGroupId(), reader.connection()).getCatalog()
              : catalog,
          commitCount);
    } catch (RuntimeException e) {
      reader.close();
      throw e;
    }
  }

  /** Returns true only if no row or definition has changed since {@code snapshot}. */
  public boolean isCurrent(ReadSnapshot snapshot) {
    return !uncommitted && snapshot.commitCount() == rowCommitCount.get();
  }

  public Catalog getUncommittedCatalog() {
    return store.getCatalog();
  }

  /** Returns the committed name of the group. Thread-safe. */
  public @Nullable String readGroupName() {
    return committedGroupName;
  }

  /** Returns the committed conflicts. Thread-safe. */
  public List<TableConflict> listConflicts() {
    return readCommitted(
        view ->
            new ConflictLog(view.getConnection(), environment.clock())
                .listConflicts(view.getCatalog()));
  }

  /** Returns the version of the latest committed change of a row, or null. Thread-safe. */
  public @Nullable Version findLastChange(String tableName, List<?> primaryKey) {
    return readCommitted(view -> LastChanges.findVersion(view, tableName, primaryKey));
  }

  public LocalTransaction beginTransaction() {
    uncommitted = true;
    return new LocalTransaction(store, recorder, versions, merger);
  }

  /** Call when peers hold every committed transaction. */
  public void markReplicated() {
    if (!uncommitted) {
      store.getManifests().markReplicated();
    }
  }

  public IdempotencyStore getIdempotencyStore() {
    return new IdempotencyStore(store, environment.clock());
  }

  /** Builds the search index {@code name} for the next commit, unless it exists. */
  public void buildSearchIndex(String name) {
    merger.applyDrops();
    uncommitted |= SearchIndexes.buildIndex(connection, store.getCatalog(), name);
  }

  public CounterSessions getCounterSessions() {
    return versions.getSessions();
  }

  public MigrationBacklog getMigrationBacklog() {
    return merger.getMigrationBacklog();
  }

  /** Returns whether a snapshot has delivered only some of its rows. */
  public boolean isMergingSnapshot() {
    return installation.isMerging();
  }

  public DropRetention getDropRetention() {
    return new DropRetention(store);
  }

  public void dismissConflict(long conflictId) {
    uncommitted = true;
    merger.dismissConflict(conflictId);
    eraser.requestWalErasure();
  }

  @Override
  public HistoryEraser getHistoryEraser() {
    return new TableHistoryEraser(this);
  }

  public MergeStaging getStaging() {
    return staging;
  }

  public DataEraser getEraser() {
    return eraser;
  }

  /** Makes the next commit fail, after a failure has left the rows and the log inconsistent. */
  public void markAborted() {
    connection.markAborted();
  }

  /** Returns whether a failure has ended the open transaction, so that the next commit fails. */
  public boolean isAborted() {
    return connection.isAborted();
  }

  /** Call if a write was refused, because this device is a reader. */
  public void recordRefusedWrite() {
    store.recordRefusedWrite();
  }

  @Override
  public void setAuthor(MachineId author, Predicate<MachineId> isOwnAuthor) {
    versions.setAuthor(author);
    ownAuthors.setKeys(author, isOwnAuthor);
  }

  @Override
  public void setIdentities(List<Identity> identities, Supplier<Collection<MachineId>> devices) {
    ownAuthors.getSealer().setIdentities(identities, devices);
    connection.getKeyGenerator().setDevice(identities.get(identities.size() - 1).getId(), devices);
  }

  @Override
  public void applyCommit(MachineId author, ByteString payload, boolean byAdmin) {
    uncommitted = true;
    merger.applyCommit(author, payload, byAdmin, false);
  }

  @Override
  public void applyCoveredCommit(MachineId author, ByteString payload, boolean byAdmin) {
    uncommitted = true;
    merger.applyCommit(author, payload, byAdmin, true);
  }

  @Override
  public boolean hasUnknownCommitFormat(ByteString payload) {
    return PayloadDecoder.hasUnknownFormat(payload);
  }

  @Override
  public boolean hasUndefinedTable(MachineId author, ByteString payload) {
    try {
      return PayloadDecoder.decodePayload(payload, author).hasUndefinedTable(store);
    } catch (MalformedDataException e) {
      return false;
    }
  }

  @Override
  public boolean hasUnknownSnapshotFormat(ByteString headerChunk) {
    return SnapshotHeader.hasUnknownFormat(headerChunk);
  }

  @Override
  public BigInteger getRequiredCommitCount(ByteString payload) {
    return PayloadDecoder.readRequiredCommitCount(payload);
  }

  @Override
  public boolean isValidSnapshot(Iterator<ByteString> chunks, BigInteger commitCount) {
    return SnapshotVerifier.isValid(store, chunks, commitCount);
  }

  @Override
  public SnapshotCheck beginSnapshotCheck(ByteString headerChunk, BigInteger commitCount) {
    return installation.beginCheck(store, headerChunk, commitCount, staging);
  }

  @Override
  public SnapshotInstaller beginSnapshot(ByteString headerChunk, BigInteger commitCount) {
    return installation.startMerge(
        new SnapshotMerger(store, merger, headerChunk, commitCount, () -> uncommitted = true));
  }

  @Override
  public SnapshotSource openSnapshot() {
    return openSnapshot(SnapshotEncoder.DEFAULT_CHUNK_VALUE_BYTES);
  }

  /** Pins a snapshot whose chunks each hold about {@code chunkValueBytes} of values. */
  public SnapshotSource openSnapshot(int chunkValueBytes) {
    return new SnapshotEncoder(store.getGroupId(), readers.pinState(), chunkValueBytes);
  }

  /** Returns the tables that the latest snapshot since the opening has completed. Thread-safe. */
  public Set<String> getInstalledTableNames() {
    return installation.getCompleteTableNames();
  }

  @Override
  public long getOverwriteCount() {
    return store.getOverwriteCount();
  }

  @Override
  public List<ByteString> listEffectiveDrops() {
    return store.listEffectiveDrops();
  }

  @Override
  public void restrictDrops(Set<ByteString> authorizedIds) {
    uncommitted |= store.restrictDrops(authorizedIds);
  }

  @Override
  public void clear() {
    clearForReplay();
    eraser.deleteProperties(IdempotencyStore.RECORD_PREFIX);
    eraser.deleteProperties(TableStore.OVERRIDE_PROPERTY);
  }

  @Override
  public void clearForReplay() {
    connection.execute("DELETE FROM _dundb_conflicts");
    clearTables(
        name ->
            !name.startsWith(IdempotencyStore.RECORD_PREFIX)
                && !name.equals(TableStore.OVERRIDE_PROPERTY)
                && !name.equals(TableStore.CALLED_ORDINAL_PROPERTY)
                && !name.equals(TableStore.LOCAL_REVISION_PROPERTY)
                && !name.equals(TableStore.LOCAL_SCHEMA_PROPERTY));
  }

  @Override
  public void replaceTables(Runnable replay) {
    Object lastConflictId =
        connection.queryValue("SELECT ifnull(max(id), 0) FROM _dundb_conflicts");
    clearTables(TableStore::isDerivedProperty);
    replay.run();
    merger.applyDrops();
    connection.execute("DELETE FROM _dundb_conflicts WHERE id > ?", lastConflictId);
  }

  private void clearTables(Predicate<String> deletesProperty) {
    versions.endSession();
    uncommitted = true;
    installation.handleClearedTables();
    checkpointer.cancelCheckpoint();
    hasClearedTables = true;
    eraser.clearTables(deletesProperty);
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    return keyValues.readValue(key);
  }

  @Override
  public void scan(
      ByteString startKey, ByteString endKey, BiPredicate<ByteString, ByteString> visitor) {
    keyValues.scanRange(startKey, endKey, visitor);
  }

  @Override
  public long getFreeBytes() {
    return file.toFile().getTotalSpace() == 0 ? Long.MAX_VALUE : file.toFile().getUsableSpace();
  }

  @Override
  public boolean hasUncommittedRows() {
    return uncommitted || isAborted();
  }

  @Override
  public void commit(SortedMap<ByteString, ByteString> changes) {
    merger.applyDrops();
    String groupName =
        merger.hasMergedGroupName() || eraser.isErasurePending()
            ? store.readGroupName()
            : committedGroupName;
    if (store.getCatalog() != catalogWithSavedRoots) {
      SchemaRecovery.saveLocalRoots(store);
      catalogWithSavedRoots = store.getCatalog();
    }
    store.getManifests().deleteReplicated();
    keyValues.writeChanges(store.getChecksums().addRecord(changes, groupName));
    if (eraser.isRewriteRequested()) {
      keyValues.eraseReplacedRecords();
    }
    if (merger.hasLargeWrite()) {
      checkpointer.commitWithoutCheckpoint();
    } else {
      connection.commit();
    }
    staging.handleCommit(changes.keySet());
    committedGroupName = groupName;
    rowCommitCount.addAndGet(uncommitted ? 1 : 0);
    uncommitted = false;
    eraser.handleCommit();
    if (merger.hasLargeWrite()) {
      checkpointer.scheduleIfDue();
    }
    TableChanges tableChanges = merger.takeChanges(committedCatalog);
    if (hasClearedTables) {
      hasClearedTables = false;
      tableChanges = TableChanges.forAllRows(store.getCatalog(), tableChanges.tableNames());
    }
    committedCatalog = store.getCatalog();
    if (installation.handleCommit()) {
      // The WAL can have grown larger than the file.
      eraser.requestWalErasure();
    }
    if (!tableChanges.isEmpty()) {
      listener.accept(tableChanges);
    }
  }

  @Override
  public void rollback() {
    versions.endSession();
    installation.handleRollback();
    try {
      staging.handleRollback();
      connection.rollback();
      store.reload();
      keyValues.reloadRecords();
      store.getChecksums().loadAndVerify(keyValues, store);
      committedGroupName = store.readGroupName();
      committedCatalog = store.getCatalog();
      merger.takeChanges(committedCatalog);
    } catch (RuntimeException | Error e) {
      connection.markAborted();
      throw e;
    }
    // A commit can fail after its changes have become visible.
    rowCommitCount.incrementAndGet();
    uncommitted = false;
  }

  @Override
  public void handleComparison(boolean equal) {
    damageListener.onComparison(equal);
  }

  /** Leaves no former value of a record in the file. Nothing may be uncommitted. */
  public void eraseReplacedRecords() {
    keyValues.eraseReplacedRecords();
    connection.commit();
    connection.tryRewriteFile();
    SchemaRecovery.saveLocalRoots(store);
    connection.commit();
  }

  /** Reloads the file after another connection has replaced its content, and tells the listener. */
  public void reloadReplacedContent() {
    rowCommitCount.incrementAndGet();
    connection.discardTemporarySchema();
    rollback();
    listener.accept(TableChanges.forAllRows(store.getCatalog(), Set.of()));
  }

  public TableStore getTableStore() {
    return store;
  }

  OwnAuthors getOwnAuthors() {
    return ownAuthors;
  }

  Merger getMerger() {
    return merger;
  }

  /** Closes the file, and discards whatever is not committed. */
  @Override
  public void close() {
    checkpointer.cancelCheckpoint();
    readers.close();
    connection.close();
    staging.close();
  }

  /** Calls {@code action} with one committed state. Thread-safe. */
  public <T extends @Nullable Object> T readCommitted(Function<TableStore, T> action) {
    try (ReaderPool.PinnedReader reader = readers.pinState()) {
      return action.apply(new TableStore(store.getGroupId(), reader.connection()));
    }
  }
}
