package app.dunhollow.db.internal.engine;

import app.dunhollow.db.QueryResult;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.Transaction;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.ConfirmedClock;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.LocalCommit;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.tables.GroupDatabase;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.capture.ImportedRows;
import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.tables.capture.SavepointStack;
import app.dunhollow.db.tables.capture.SchemaScope;
import app.dunhollow.db.tables.merge.DropRetention;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.storage.MemoryBudget;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A write transaction. It owns the group's executor until it ends. */
public final class EngineTransaction implements Transaction, AutoCloseable {
  private static final int MAX_IDEMPOTENCY_KEY_LENGTH = 1_024;

  private final GroupDatabase database;
  private final Replica replica;
  private final Runnable releaseExecutor;
  private final LocalTransaction transaction;
  private @Nullable String idempotencyKey;
  private @Nullable ByteString earlierHash;
  private List<QueryResult> results = List.of();
  private boolean hasLargeResults;
  private ByteString requestHash = ByteString.EMPTY;
  private boolean ended;

  EngineTransaction(GroupDatabase database, Replica replica, Runnable releaseExecutor) {
    this.database = database;
    this.replica = replica;
    this.releaseExecutor = releaseExecutor;
    try {
      transaction = database.beginTransaction();
    } catch (StorageException e) {
      throw replica.discardUnflushed(e);
    }
  }

  @Override
  public synchronized QueryResult execute(String sql, @Nullable Object... parameters) {
    checkNotEnded();
    List<@Nullable Object> values = Arrays.asList(parameters);
    return GroupReader.toQueryResult(
        transaction.execute(database.parseStatement(sql, values), values));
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
                transaction.execute(
                    database.parseStatement(statement.sql(), statement.parameters()),
                    statement.parameters(),
                    memory)));
      } catch (DunDbException e) {
        throw e.initStatementIndex(results.size());
      }
    }
    hasLargeResults = memory.isLarge();
    return results;
  }

  /** Calls {@code action} with the savepoints of this transaction. */
  public synchronized void useSavepoints(Consumer<SavepointStack> action) {
    checkNotEnded();
    action.accept(transaction.getSavepoints());
  }

  /** Calls {@code body}, and undoes its statements if it throws. */
  public synchronized void runAtomically(Consumer<EngineTransaction> body) {
    Object savepoint = new Object();
    useSavepoints(savepoints -> savepoints.addSavepoint(savepoint));
    try {
      body.accept(this);
    } catch (RuntimeException | Error e) {
      if (!database.isAborted()) {
        transaction.getSavepoints().rollBackTo(savepoint);
        transaction.getSavepoints().releaseSavepoint(savepoint);
      }
      throw e;
    }
    transaction.getSavepoints().releaseSavepoint(savepoint);
  }

  public synchronized void ensureSchema(List<String> schema) {
    checkNotEnded();
    boolean isReader = replica.getStatus().state() == JoinState.READ_ONLY;
    transaction.ensureSchema(schema, isReader ? SchemaScope.DEVICE : SchemaScope.GROUP_AND_DEVICE);
  }

  public synchronized void seedRows(SqlStatement insert) {
    checkNotEnded();
    transaction.seed(
        database.parseStatement(insert.sql(), insert.parameters()), insert.parameters());
  }

  public synchronized void importDefinitions(List<String> statements) {
    checkNotEnded();
    transaction.importDefinitions(statements);
  }

  public synchronized void importRows(ImportedRows rows) {
    checkNotEnded();
    transaction.importRows(rows);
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
      if (database.isAborted()) {
        // SQLite has also rolled back the rows of other commits that are waiting for the flush.
        replica.discardUnflushed(
            StorageException.forFailure(
                "A failed statement rolled back the pending commits", null));
      }
    } catch (StorageException e) {
      replica.discardUnflushed(e);
    } finally {
      releaseExecutor.run();
    }
  }

  /** Deletes a batch of dropped rows. Returns false if no retention has ended at {@code now}. */
  synchronized boolean purgeDroppedRows(ConfirmedClock.Interval now) {
    DropRetention retention = database.getDropRetention();
    ByteString tableId = retention.findExpiredTable(now.earliestMillis(), now.latestMillis());
    if (tableId != null) {
      transaction.purgeDroppedRows(retention, tableId);
    }
    return tableId != null;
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
   * Ends the transaction. If other threads are waiting to write, it leaves the flush to the last of
   * them, or to the flush task that queues behind them, which bounds the batch. A transaction
   * without changes also waits for the flush, because it may have read those of an earlier one.
   *
   * @param expectsWrites whether more writes are likely to follow as tasks of the executor
   */
  synchronized CompletableFuture<CommitReceipt> commitAsync(boolean expectsWrites) {
    checkNotEnded();
    try {
      Supplier<CommitReceipt> receipt = appendToLog();
      // The next writer could be waiting for the memory of large results.
      if ((expectsWrites || replica.getExecutor().hasWaitingThreads()) && !hasLargeResults) {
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
    try {
      Supplier<LocalCommit> commit =
          output == null ? () -> new LocalCommit(ByteString.EMPTY, 0) : appendEntries(output);
      if (idempotencyKey != null) {
        database
            .getIdempotencyStore()
            .saveRecord(
                idempotencyKey,
                new IdempotencyRecord(requestHash, commit.get().hash()).toByteString(),
                encodedResults);
      }
      transaction.release();
      return () -> new CommitReceipt(commit.get().hash(), commit.get().position(), false, results);
    } catch (PermissionDeniedException e) {
      // Refused before anything was appended.
      throw e;
    } catch (RuntimeException | Error e) {
      // The log may hold the entry without its rows, so neither may reach the disk.
      database.markAborted();
      throw e;
    }
  }

  private Supplier<LocalCommit> appendEntries(LocalTransaction.Output output) {
    // An idempotency record contains the commit's id, and so needs the signature before the fsync.
    if (!output.needsAdmin() && idempotencyKey == null) {
      return replica.stageCommit(output.payload());
    }
    output
        .precedingPayloads()
        .forEach(payload -> replica.appendCommit(payload, output.needsAdmin()));
    LocalCommit commit = replica.appendCommit(output.payload(), output.needsAdmin());
    return () -> commit;
  }

  private void checkNotEnded() {
    if (ended) {
      throw new InvalidRequestException("The transaction has ended");
    }
  }
}
