package app.dunhollow.db.internal.engine;

import app.dunhollow.db.QueryResult;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.Transaction;
import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.runtime.Futures;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.replication.ConfirmedClock;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.LocalCommit;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.tables.GroupDatabase;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.capture.ImportedRows;
import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.tables.capture.MigrationOutcome;
import app.dunhollow.db.tables.capture.MigrationStatement;
import app.dunhollow.db.tables.capture.SavepointStack;
import app.dunhollow.db.tables.capture.SchemaScope;
import app.dunhollow.db.tables.merge.TombstoneScan;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.MemoryBudget;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A write transaction. It owns the group's executor until it ends. Thread-safe. */
public final class EngineTransaction implements Transaction, AutoCloseable {

  private static final int MAX_IDEMPOTENCY_KEY_LENGTH = 1_024;
  private static final String SHARED_ROLLBACK =
      "A failed statement rolled back the pending commits";

  private final GroupDatabase database;
  private final Replica replica;
  private final EngineAttachments attachments;
  private final Runnable releaseExecutor;
  private final LocalTransaction transaction;
  private @Nullable String idempotencyKey;
  private @Nullable ByteString earlierHash;
  private List<QueryResult> results = List.of();
  private boolean hasLargeResults;
  private ByteString requestHash = ByteString.EMPTY;
  private boolean ended;
  private volatile Thread lastThread = Thread.currentThread();

  EngineTransaction(GroupEngine engine, Runnable releaseExecutor) {
    database = engine.getDatabase();
    replica = engine.getReplica();
    attachments = engine.getAttachments();
    this.releaseExecutor = releaseExecutor;
    try {
      transaction = database.beginTransaction();
      transaction.setRepeatedAuthors(replica::needsRowRepetition);
    } catch (StorageException e) {
      throw replica.discardUnflushed(e);
    }
  }

  /** Returns whether {@code failure} reports a commit that a later transaction has rolled back. */
  static boolean isSharedRollback(Throwable failure) {
    return SHARED_ROLLBACK.equals(Futures.unwrapFailure(failure).getMessage());
  }

  /** An aborted transaction also loses the rows of the commits that are waiting for the flush. */
  static void discardIfAborted(GroupDatabase database, Replica replica) {
    if (database.isAborted()) {
      replica.discardUnflushed(StorageException.forFailure(SHARED_ROLLBACK, null));
    }
  }

  Thread getLastThread() {
    return lastThread;
  }

  @Override
  public QueryResult execute(String sql, @Nullable Object... parameters) {
    List<@Nullable Object> values = Arrays.asList(parameters);
    ParsedStatement statement = database.parseStatement(sql, values);
    return callStep(() -> GroupReader.toQueryResult(transaction.execute(statement, values)));
  }

  /** Returns the schema with the changes of this transaction. */
  public synchronized Catalog getCatalog() {
    checkNotEnded();
    return database.getUncommittedCatalog();
  }

  /** See {@link LocalTransaction#getInsertedKeys}. */
  public synchronized QueryResult getInsertedKeys() {
    return GroupReader.toQueryResult(transaction.getInsertedKeys());
  }

  /** See {@link LocalTransaction#getLastInsertKey}. */
  public synchronized @Nullable Long getLastInsertKey() {
    return transaction.getLastInsertKey();
  }

  /** See {@link LocalTransaction#markKeyRead}. */
  public synchronized void markKeyRead(long key) {
    transaction.markKeyRead(key);
  }

  /** Runs {@code statements}. The limit on the size of a result applies to the sum of theirs. */
  public List<QueryResult> executeBatch(List<SqlStatement> statements) {
    try (MemoryBudget.Reservation memory = MemoryBudget.RESULTS.createReservation()) {
      return executeBatch(statements, memory);
    }
  }

  /** Runs {@code statements}, whose results count toward {@code memory} and go into the receipt. */
  public synchronized List<QueryResult> executeBatch(
      List<SqlStatement> statements, MemoryBudget.Reservation memory) {
    checkNotEnded();
    results = new ArrayList<>(statements.size());
    for (SqlStatement statement : statements) {
      try {
        results.add(
            GroupReader.toQueryResult(
                callStep(
                    () ->
                        transaction.execute(
                            database.parseStatement(statement.sql(), statement.parameters()),
                            statement.parameters(),
                            memory))));
      } catch (DunDbException e) {
        throw e.initStatementIndex(results.size());
      }
    }
    hasLargeResults = memory.isLarge();
    return results;
  }

  /** Calls {@code action} with the savepoints of this transaction. */
  public synchronized void useSavepoints(Consumer<SavepointStack> action) {
    runStep(() -> action.accept(transaction.getSavepoints()));
  }

  /** Calls {@code body}, and undoes its statements if it throws. */
  public synchronized void runAtomically(Consumer<EngineTransaction> body) {
    Object savepoint = new Object();
    useSavepoints(savepoints -> savepoints.addSavepoint(savepoint));
    try {
      body.accept(this);
    } catch (RuntimeException | Error e) {
      if (!database.isAborted()) {
        useSavepoints(savepoints -> savepoints.rollBackTo(savepoint));
      }
      throw e;
    } finally {
      if (!database.isAborted()) {
        useSavepoints(savepoints -> savepoints.releaseSavepoint(savepoint));
      }
    }
  }

  public synchronized void ensureSchema(List<String> schema) {
    boolean isReader = replica.getStatus().state() == JoinState.READ_ONLY;
    runStep(
        () ->
            transaction.ensureSchema(
                schema, isReader ? SchemaScope.DEVICE : SchemaScope.GROUP_AND_DEVICE));
  }

  /** See {@link LocalTransaction#useGroupNames}. */
  public synchronized void useGroupNames() {
    runStep(transaction::useGroupNames);
  }

  /** See {@link LocalTransaction#keepDeclaredNames}. */
  public synchronized void keepDeclaredNames() {
    runStep(transaction::keepDeclaredNames);
  }

  public synchronized void seedRows(SqlStatement insert) {
    runStep(
        () ->
            transaction.seed(
                database.parseStatement(insert.sql(), insert.parameters()), insert.parameters()));
  }

  public synchronized void importDefinitions(List<String> statements) {
    runStep(() -> transaction.importDefinitions(statements));
  }

  public synchronized void importRows(ImportedRows rows) {
    runStep(() -> transaction.importRows(rows));
  }

  /** Ends the transaction, and returns after its changes are on disk. */
  public void commit() {
    CommitReceipt.awaitReceipt(commitAsync(false));
  }

  @Override
  public synchronized void close() {
    if (ended) {
      return;
    }
    ended = true;
    try {
      transaction.rollback();
      discardIfAborted(database, replica);
    } catch (StorageException e) {
      replica.discardUnflushed(e);
    } catch (RuntimeException | Error e) {
      // The next flush or transaction completes the rollback.
      database.markAborted();
      throw e;
    } finally {
      releaseExecutor.run();
    }
  }

  /** See {@link LocalTransaction#runMigration}. Returns false if the group has the migration. */
  public synchronized boolean runMigration(String name, List<SqlStatement> statements) {
    if (getCatalog().getMigrations().findOrdinal(name) == 0) {
      replica.checkWritable();
    }
    List<MigrationStatement> converted = new ArrayList<>();
    statements.forEach(
        statement ->
            converted.add(new MigrationStatement(statement.sql(), statement.parameters())));
    MigrationOutcome outcome = callStep(() -> transaction.runMigration(name, converted));
    if (outcome == MigrationOutcome.APPLIED_AT_LEVEL_2) {
      replica.ensureFeatureLevel(2, "A migration that deletes rows or converts a column in place");
    }
    return outcome != MigrationOutcome.SKIPPED;
  }

  /** See {@link LocalTransaction#migrateLateRows}. */
  synchronized void migrateLateRows(int maxRowCount) {
    runStep(() -> transaction.migrateLateRows(maxRowCount));
  }

  /** See {@link LocalTransaction#correctCounters}. */
  synchronized void correctCounters() {
    runStep(transaction::correctCounters);
  }

  /** Deletes a batch of dropped rows. Returns false if no retention has ended at {@code now}. */
  synchronized boolean purgeDroppedRows(ConfirmedClock.Interval now) {
    ByteString tableId =
        database.getDropRetention().findExpiredTable(now.earliestMillis(), now.latestMillis());
    if (tableId != null) {
      purgeDroppedRows(tableId);
    }
    return tableId != null;
  }

  /** Replaces the next keys of {@code scan} by their hashes. */
  synchronized void eraseKeys(TombstoneScan scan) {
    transaction.eraseKeys(scan);
  }

  /** Deletes the next batch of the rows that {@code tableId} retains. */
  synchronized void purgeDroppedRows(ByteString tableId) {
    transaction.purgeDroppedRows(database.getDropRetention(), tableId);
  }

  /**
   * Returns false if an earlier commit has {@code key}; this transaction then repeats its result.
   * Throws if that commit had other {@code statements}, because these would be acknowledged without
   * having run.
   */
  synchronized boolean claimIdempotencyKey(String key, List<SqlStatement> statements) {
    Limits.checkLimit("Length of the idempotency key", key.length(), MAX_IDEMPOTENCY_KEY_LENGTH);
    idempotencyKey = key;
    requestHash = IdempotencyRecord.hashStatements(statements);
    ByteString stored = database.getIdempotencyStore().findRecord(key);
    if (stored == null) {
      return true;
    }
    IdempotencyRecord earlier = IdempotencyRecord.parse(stored);
    if (!earlier.requestHash().equals(requestHash)) {
      throw new InvalidRequestException(
          "The idempotency key belongs to a commit with other statements or parameters");
    }
    earlierHash = earlier.commitHash();
    results = IdempotencyRecord.decodeResults(database.getIdempotencyStore().readResults(key));
    return false;
  }

  /**
   * Ends the transaction. One without changes also waits for the flush, because it may have read
   * those of an earlier one.
   *
   * @param sharesFlush whether this is one of a series of queued batches, after which {@link
   *     GroupLock} flushes
   */
  synchronized CompletableFuture<CommitReceipt> commitAsync(boolean sharesFlush) {
    checkNotEnded();
    try {
      Supplier<CommitReceipt> receipt = appendToLog();
      // The next writer could be waiting for the memory of large results.
      if (sharesFlush && !hasLargeResults) {
        return replica.whenFlushed().thenApply(flushed -> receipt.get());
      }
      replica.flush();
      return CompletableFuture.completedFuture(receipt.get());
    } finally {
      close();
    }
  }

  /** Returns the receipt, which is available after the next flush. */
  private Supplier<CommitReceipt> appendToLog() {
    if (earlierHash != null) {
      transaction.rollback();
      CommitReceipt duplicate = new CommitReceipt(earlierHash, Long.MAX_VALUE, true, results);
      return () -> duplicate;
    }
    ByteString encodedResults =
        idempotencyKey == null ? ByteString.EMPTY : IdempotencyRecord.encodeResults(results);
    LocalTransaction.Output output = transaction.finish();
    if (transaction.definesPositionCall()) {
      replica.ensureFeatureLevel(2, "A trigger, view or default with position_between");
    }
    if (transaction.preemptsMigration()) {
      replica.checkWritable();
      throw new UnsupportedSchemaException(
          "The write uses a table or column that the group lacks, and this process was refused a write as a reader before its ensureSchema, which may be a migration; reopen the device and run its migrations first, or use named migrations");
    }
    Set<AttachmentId> attachmentIds = transaction.listAttachments();
    if (output != null && !attachmentIds.isEmpty()) {
      // Here a full disk refuses only this transaction.
      replica.checkWritable();
      attachments.recordCommit(attachmentIds, output.precedingPayloads().size() + 1);
    }
    try {
      Supplier<LocalCommit> commit =
          output == null ? () -> new LocalCommit(ByteString.EMPTY, 0) : appendEntries(output);
      if (!attachmentIds.isEmpty()) {
        attachments.recordCommit(attachmentIds, 0);
      }
      if (idempotencyKey != null) {
        database
            .getIdempotencyStore()
            .saveRecord(
                idempotencyKey,
                new IdempotencyRecord(requestHash, commit.get().hash()).toByteString(),
                encodedResults,
                /* hasChanges= */ output != null);
      }
      transaction.release();
      return () ->
          new CommitReceipt(
              commit.get().hash(), commit.get().position(), false, results, attachmentIds);
    } catch (PermissionDeniedException e) {
      // Refused before anything was appended.
      database.recordRefusedWrite();
      throw e;
    } catch (RuntimeException | Error e) {
      // The log may hold the entry without its rows, so neither may reach the disk.
      database.markAborted();
      throw e;
    }
  }

  private Supplier<LocalCommit> appendEntries(LocalTransaction.Output output) {
    replica.recordUpdatedAuthors(transaction.getUpdatedAuthors());
    // An idempotency record contains the commit's id, and so needs the signature before the fsync.
    if (!output.needsAdmin() && idempotencyKey == null && output.precedingPayloads().isEmpty()) {
      return replica.stageCommit(output.payload());
    }
    output
        .precedingPayloads()
        .forEach(payload -> replica.appendCommit(payload, output.needsAdmin()));
    LocalCommit commit = replica.appendCommit(output.payload(), output.needsAdmin());
    return () -> commit;
  }

  /** Only a {@link DunDbException} leaves the rows and their captured changes consistent. */
  private synchronized <T> T callStep(Supplier<T> step) {
    checkNotEnded();
    try {
      return step.get();
    } catch (DunDbException e) {
      throw e;
    } catch (RuntimeException | Error e) {
      database.markAborted();
      throw e;
    }
  }

  private void runStep(Runnable step) {
    callStep(
        () -> {
          step.run();
          return step;
        });
  }

  private void checkNotEnded() {
    if (ended) {
      throw new InvalidRequestException("The transaction has ended");
    }
    lastThread = Thread.currentThread();
  }
}
