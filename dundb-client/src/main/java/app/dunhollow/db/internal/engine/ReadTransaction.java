package app.dunhollow.db.internal.engine;

import app.dunhollow.db.QueryResult;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.error.BusyException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.tables.GroupDatabase;
import app.dunhollow.db.tables.query.ReadSnapshot;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.storage.MemoryBudget;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * A transaction that has not written yet. It reads one committed state, without the write lock. See
 * journal/jdbc-tools.md. Thread-safe: a close waits for the running query.
 */
public final class ReadTransaction implements AutoCloseable {
  /** The app owns the result and can edit its arrays, so only a hash is kept. */
  private record Read(SqlStatement query, ByteString resultHash) {}

  private static final long MAX_RETAINED_BYTES = 4 << 20;
  private static final int OBJECT_OVERHEAD_BYTES = 32;

  private final GroupDatabase database;
  private final GroupLock lock;
  private final JoinState initialState;
  private final SearchIndexBuilder indexBuilder;
  private final List<Read> reads = new ArrayList<>();
  private ReadSnapshot snapshot;
  private long readBytes;
  private boolean hasReadCatalog;
  private boolean closed;

  ReadTransaction(
      GroupDatabase database,
      GroupLock lock,
      SearchIndexBuilder indexBuilder,
      JoinState initialState) {
    this.indexBuilder = indexBuilder;
    this.initialState = initialState;
    this.database = database;
    this.lock = lock;
    snapshot = database.openReadSnapshot();
  }

  public synchronized QueryResult runQuery(SqlStatement query) {
    lock.checkOpen();
    if (closed) {
      throw new InvalidRequestException("The transaction has ended");
    }
    QueryResult result =
        GroupReader.callQuery(
            initialState,
            () ->
                indexBuilder.callWithIndexes(
                    () -> querySnapshot(snapshot, query), this::advanceSnapshot));
    readBytes += estimateBytes(List.of(query.sql())) + estimateBytes(query.parameters());
    result.rows().forEach(row -> readBytes += estimateBytes(row.getValues()));
    if (readBytes <= MAX_RETAINED_BYTES) {
      reads.add(new Read(query, ResultCodec.hashResult(result)));
    }
    return result;
  }

  public synchronized Catalog getCatalog() {
    hasReadCatalog = true;
    return snapshot.catalog();
  }

  @Override
  public synchronized void close() {
    closed = true;
    snapshot.close();
  }

  /** Returns whether nothing was written since the snapshot. The caller owns the executor. */
  synchronized boolean isCurrent() {
    return database.isCurrent(snapshot);
  }

  /** Throws unless each query so far has the same result in {@code transaction}. */
  synchronized void validateReads(EngineTransaction transaction) {
    validateReads(
        transaction.getCatalog(),
        query -> transaction.execute(query.sql(), query.parameters().toArray()));
  }

  private void validateReads(Catalog catalog, Function<SqlStatement, QueryResult> runQuery) {
    if (readBytes > MAX_RETAINED_BYTES
        || (hasReadCatalog && !snapshot.catalog().toSql().equals(catalog.toSql()))
        || !reads.stream().allMatch(read -> hasSameResult(read, runQuery))) {
      throw new BusyException(
          "Another commit conflicts with what this transaction has read; roll back and run it again");
    }
  }

  /** Continues on the latest committed state, or throws if the results so far are outdated. */
  private void advanceSnapshot() {
    ReadSnapshot latest = database.openReadSnapshot();
    try {
      validateReads(latest.catalog(), query -> querySnapshot(latest, query));
    } catch (RuntimeException e) {
      latest.close();
      throw e;
    }
    snapshot.close();
    snapshot = latest;
  }

  private QueryResult querySnapshot(ReadSnapshot source, SqlStatement query) {
    try (MemoryBudget.Reservation memory = MemoryBudget.RESULTS.createReservation()) {
      return GroupReader.querySnapshot(database, source, query, memory);
    }
  }

  private static boolean hasSameResult(Read read, Function<SqlStatement, QueryResult> runQuery) {
    try {
      return ResultCodec.hashResult(runQuery.apply(read.query())).equals(read.resultHash());
    } catch (InvalidSqlException e) {
      // The other commit has dropped a definition.
      return false;
    }
  }

  private static long estimateBytes(List<?> values) {
    long byteCount = 0;
    for (Object value : values) {
      byteCount += OBJECT_OVERHEAD_BYTES;
      byteCount += value instanceof String text ? text.length() : 0;
      byteCount += value instanceof byte[] bytes ? bytes.length : 0;
    }
    return byteCount;
  }
}
