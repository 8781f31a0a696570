package app.dunhollow.db.tables.storage;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.tables.guard.GuardCache;
import app.dunhollow.db.tables.row.Values;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.UniqueKey;
import app.dunhollow.db.tables.sql.Names;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.sqlite.ProgressHandler;
import org.sqlite.SQLiteCommitListener;
import org.sqlite.SQLiteConnection;
import org.sqlite.SQLiteLimits;

/** One SQLite connection with a statement cache. One thread uses it at a time. */
public final class SqlConnection implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SqlConnection.class);
  private static final int CHECKPOINT_TIMEOUT_MILLIS = 1_000;
  private static final int MAX_READER_CACHE_KIB = 2 * 1024;
  private static final int MAX_WRITER_CACHE_KIB = 16 * 1024;
  private static final int MAX_LARGE_TRANSACTION_CACHE_KIB = 64 * 1024;
  private static final int MAX_CACHED_STATEMENTS = 400;
  private static final int MAX_CACHED_SQL_LENGTH = 16 * 1024;
  private static final int INSTRUCTIONS_PER_TIME_CHECK = 2_000;
  private static final String SELECT_KEYLESS_TABLES =
      "SELECT name FROM sqlite_master AS object WHERE type = 'table' AND rootpage > 0 AND name NOT GLOB 'sqlite_*' AND NOT EXISTS (SELECT 1 FROM pragma_table_info(object.name, 'main') WHERE pk)";

  private SQLiteConnection connection;
  private final Environment environment;
  private final DamageListener damageListener;
  private final int cacheKib;
  private final UuidFunction uuidFunction;
  private final KeyGenerator keyGenerator;
  private final NextKeyFunction nextKeyFunction;
  private final LastInsertFunction lastInsert = new LastInsertFunction();
  private final GuardCache guardCache = new GuardCache();
  private final WriteTracker writeTracker = new WriteTracker();
  private final Map<String, org.sqlite.Function> functionsByName = new LinkedHashMap<>();

  /** The statements that are not in use, least recently used first. */
  private final Map<String, NativeStatement> idleStatements = new LinkedHashMap<>();

  /** Statements that stay in the cache whatever their length. */
  private Set<String> retainedStatements = Set.of();

  private @Nullable UserExecution timedExecution;
  private BooleanSupplier interruptCondition = () -> false;
  private boolean rolledBack;
  private boolean written;
  private int lengthLimit;
  private final PatternFunction patternFunction = new PatternFunction(() -> lengthLimit);
  private @Nullable Catalog loadedSchema;
  private boolean hasLargeCache;
  private boolean walMismatched;

  /** Opens {@code file}. A writing connection is always inside a transaction. */
  public SqlConnection(Path file, boolean readOnly, Environment environment) {
    this(file, readOnly, environment, DamageListener.NONE);
  }

  public SqlConnection(
      Path file, boolean readOnly, Environment environment, DamageListener damageListener) {
    this(file.toUri().toString(), readOnly, environment, damageListener);
  }

  private SqlConnection(
      String uri, boolean readOnly, Environment environment, DamageListener damageListener) {
    this.environment = environment;
    this.damageListener = damageListener;
    uuidFunction = new UuidFunction(environment.random());
    keyGenerator = new KeyGenerator(environment);
    nextKeyFunction = new NextKeyFunction(keyGenerator);
    cacheKib = readOnly ? MAX_READER_CACHE_KIB : MAX_WRITER_CACHE_KIB;
    open(uri, readOnly);
  }

  private void open(String uri, boolean readOnly) {
    try {
      connection = NativeConnections.openConnection(uri, readOnly, cacheKib);
    } catch (SQLException e) {
      throw reportIfDamage(SqlErrors.toStorageException(e));
    }
    try {
      if (!readOnly) {
        syncRecoveredCommits();
      }
      connection.setAutoCommit(readOnly);
      registerCallbacks();
      // In its auto-commit mode, the driver would add BEGIN and COMMIT to each empty query.
      connection.getConnectionConfig().setAutoCommit(false);
    } catch (SQLException e) {
      throw SqlErrors.toStorageException(e);
    }
  }

  /**
   * Closes this writer, runs {@code whileClosed}, and opens {@code file} with the same functions.
   * It loses the temporary objects and the settings. After an exception, repeat the call.
   */
  public void reopen(Path file, Runnable whileClosed) {
    rolledBack = true;
    close();
    idleStatements.clear();
    lengthLimit = 0;
    loadedSchema = null;
    hasLargeCache = false;
    whileClosed.run();
    open(file.toUri().toString(), false);
    new LinkedHashMap<>(functionsByName).forEach(this::createFunction);
    rolledBack = false;
  }

  public WriteTracker getWriteTracker() {
    return writeTracker;
  }

  /** Opens a reader of {@code file} as it was at its last checkpoint. No checkpoint may follow. */
  public static SqlConnection openWithoutWal(Path file, Environment environment) {
    return new SqlConnection(file.toUri() + "?immutable=1", true, environment, DamageListener.NONE);
  }

  /** Opens an empty database, whose file SQLite deletes at the close. */
  public static SqlConnection openTemporary(Environment environment) {
    return new SqlConnection("file:", false, environment, DamageListener.NONE);
  }

  /** Tells the listener that the file is damaged, and returns the exception to throw. */
  public StorageException reportDamage(String message, @Nullable Throwable cause) {
    return reportIfDamage(
        StorageException.forDamage("The group's file is damaged: " + message, cause));
  }

  /**
   * Calls {@code decoder}, which decodes content of the file, and so can fail only if that is
   * damaged.
   */
  <T> T decodeContent(Supplier<T> decoder) {
    try {
      return decoder.get();
    } catch (StorageException e) {
      throw e;
    } catch (RuntimeException e) {
      throw reportDamage("A record is malformed", e);
    }
  }

  <T extends DunDbException> T reportIfDamage(T failure) {
    if (failure instanceof StorageException storageFailure && storageFailure.isDamage()) {
      damageListener.onDamage(storageFailure);
    }
    return failure;
  }

  /** Throws if the checkpoint at the open found that the WAL does not belong to the file. */
  public void checkWalMatches() {
    if (walMismatched) {
      throw reportDamage("The WAL does not match the database", null);
    }
  }

  /** Copies the pages of the database to the new file {@code target}. */
  public void saveCopy(Path target) {
    PageCopies.copyToFile(connection.getDatabase(), target);
  }

  /**
   * Replaces every page by those of {@code source} in one transaction, even if they are damaged.
   */
  public void replaceContent(Path source) {
    execute("COMMIT");
    PageCopies.copyFromFile(connection.getDatabase(), source);
    execute("BEGIN");
  }

  /**
   * Rolls back, and deletes all temporary objects. DROP TRIGGER cannot do that for a trigger whose
   * table another connection has removed; a change of {@code temp_store} can.
   */
  public void discardTemporarySchema() {
    executeUncached(
        "SAVEPOINT rollback_all; ROLLBACK; PRAGMA temp_store = MEMORY; PRAGMA temp_store = DEFAULT; BEGIN");
  }

  /** Runs an internal statement. Parameters are of the types of {@link Values}. */
  public void execute(String sql, @Nullable Object... parameters) {
    written = true;
    query(sql, parameters).close();
  }

  /** Records that the open transaction may hold changes by an application's statements. */
  void markWritten() {
    written = true;
  }

  /** Returns whether the open transaction may hold changes. */
  boolean hasWritten() {
    return written;
  }

  /** Opens a cursor on an internal query. */
  public RowCursor query(String sql, @Nullable Object... parameters) {
    return new RowCursor(this, sql, parameters, null);
  }

  /** Returns the first row of an internal query, or null. */
  public @Nullable Object @Nullable [] queryRow(String sql, @Nullable Object... parameters) {
    try (RowCursor cursor = query(sql, parameters)) {
      return cursor.readValues();
    }
  }

  /** Returns the first value of an internal query, or null. */
  public @Nullable Object queryValue(String sql, @Nullable Object... parameters) {
    @Nullable Object[] row = queryRow(sql, parameters);
    return row == null ? null : row[0];
  }

  /** Returns all rows of an internal query that yields no NULL. */
  public List<List<Object>> queryRows(String sql, @Nullable Object... parameters) {
    List<List<Object>> rows = new ArrayList<>();
    try (RowCursor cursor = query(sql, parameters)) {
      for (@Nullable Object[] row = cursor.readValues(); row != null; row = cursor.readValues()) {
        rows.add(List.of(row));
      }
    }
    return rows;
  }

  /** Makes SQLite notice a new {@code schema}, which an EXPLAIN by itself would not. */
  void loadSchema(Catalog schema) {
    if (schema != loadedSchema) {
      setLengthLimit(Integer.MAX_VALUE);
      pinReadTransaction().close();
      loadedSchema = schema;
    }
  }

  /** Returns an unfinished statement, until whose close SQLite keeps its read transaction. */
  public RowCursor pinReadTransaction() {
    return query("SELECT 1 FROM sqlite_master");
  }

  /** Throws unless SQLite can compile {@code sql}, which is not run. */
  public void checkCompiles(String sql) {
    try {
      connection.prepareStatement(sql).close();
    } catch (SQLException e) {
      throw SqlErrors.translate(e);
    }
  }

  public boolean canCompile(String sql) {
    try {
      checkCompiles(sql);
      return true;
    } catch (InvalidSqlException e) {
      return false;
    }
  }

  /** Sets the size limit of a value or a row. */
  public void setLengthLimit(int byteCount) {
    try {
      if (byteCount != lengthLimit) {
        connection.setLimit(SQLiteLimits.SQLITE_LIMIT_LENGTH, byteCount);
        lengthLimit = byteCount;
      }
    } catch (SQLException e) {
      throw SqlErrors.toStorageException(e);
    }
  }

  public void createFunction(String name, org.sqlite.Function function) {
    try {
      org.sqlite.Function.create(connection, name, function);
      functionsByName.put(name, function);
    } catch (SQLException e) {
      throw SqlErrors.toStorageException(e);
    }
  }

  public long getMonotonicMillis() {
    return environment.clock().getMonotonicMillis();
  }

  public PatternFunction getPatternFunction() {
    return patternFunction;
  }

  public GuardCache getGuardCache() {
    return guardCache;
  }

  public KeyGenerator getKeyGenerator() {
    return keyGenerator;
  }

  /** Returns a number that changes with each generated UUID and each assigned key. */
  public long getKeyGeneratorState() {
    return uuidFunction.getCallCount() + keyGenerator.getLastKey();
  }

  /** Calls {@code action}, which takes its assigned {@code keys} and {@code uuids} in order. */
  public <T> T callWithValues(
      GeneratedValues<Long> keys, GeneratedValues<String> uuids, Supplier<T> action) {
    keys.rewind();
    uuids.rewind();
    nextKeyFunction.setRecordedValues(keys);
    uuidFunction.setRecordedValues(uuids);
    try {
      return action.get();
    } finally {
      nextKeyFunction.setRecordedValues(null);
      uuidFunction.setRecordedValues(null);
    }
  }

  public LastInsertFunction getLastInsert() {
    return lastInsert;
  }

  /** Returns whether SQLite has the index of {@code key}, and can compile its terms in a query. */
  public boolean canEvaluateKey(UniqueKey key) {
    return hasObject(key.index()) && canCompile(key.toDuplicatesSql());
  }

  /**
   * Returns whether SQLite has the index or view {@code definition}, which a merge may have
   * skipped.
   */
  public boolean hasObject(Definition definition) {
    return queryValue(
            "SELECT 1 FROM sqlite_master WHERE name = ? COLLATE NOCASE", definition.name())
        != null;
  }

  /** Returns whether the open transaction is lost, so that only {@link #rollback} may follow. */
  public boolean isAborted() {
    return rolledBack;
  }

  /** Prevents a commit of the open transaction, after a failure left it inconsistent. */
  public void markAborted() {
    rolledBack = true;
  }

  public void commit() {
    execute("COMMIT");
    execute("BEGIN");
    endTransaction();
  }

  /**
   * Enlarges the page cache until the transaction ends. A page that spills is written several
   * times, and SQLite then reads the transaction's whole WAL again to correct its checksums.
   */
  public void prepareForLargeTransaction() {
    if (!hasLargeCache) {
      hasLargeCache = true;
      setPragma("cache_size", -MAX_LARGE_TRANSACTION_CACHE_KIB);
    }
  }

  /** Makes no later commit or checkpoint durable. Nothing may be uncommitted. */
  public void disableSyncs() {
    executeUncached("COMMIT; PRAGMA synchronous = OFF; BEGIN");
  }

  /** Changes a setting, also in an aborted transaction. */
  void setPragma(String name, long value) {
    executeUncached("PRAGMA " + name + " = " + value);
  }

  /** Runs one or more statements, also in an aborted transaction. */
  private void executeUncached(String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.executeUpdate(sql);
    } catch (SQLException e) {
      throw SqlErrors.toStorageException(e);
    }
  }

  /** Returns the pages that no checkpoint has copied. Nothing may have run since the commit. */
  long countWalPages() {
    List<Object> counts = queryRows("PRAGMA wal_checkpoint(NOOP)").get(0);
    return (Long) counts.get(1) - (Long) counts.get(2);
  }

  /** Rewrites the file and its WAL without deleted content. Nothing may be uncommitted. */
  public boolean tryRewriteFile() {
    // VACUUM renumbers the rowids of a table without an index, and they are its hidden keys.
    StringBuilder sql = new StringBuilder("COMMIT; VACUUM");
    for (List<Object> table : queryRows(SELECT_KEYLESS_TABLES)) {
      String name = (String) table.get(0);
      String index = Names.quote(Names.INTERNAL_PREFIX + "rowids_" + name);
      sql.insert(
              0,
              "CREATE INDEX IF NOT EXISTS main."
                  + index
                  + " ON "
                  + Names.quote(name)
                  + " (0) WHERE 0; ")
          .append("; DROP INDEX main.")
          .append(index);
    }
    return tryEraseDeletedContent(sql.toString(), CHECKPOINT_TIMEOUT_MILLIS);
  }

  private boolean tryEraseDeletedContent(String preparationSql, int timeoutMillis) {
    try (Statement statement = connection.createStatement()) {
      try {
        connection.setLimit(SQLiteLimits.SQLITE_LIMIT_ATTACHED, 1);
        connection.setBusyTimeout(timeoutMillis);
        statement.executeUpdate(preparationSql);
        ResultSet checkpoint = statement.executeQuery("PRAGMA wal_checkpoint(TRUNCATE)");
        boolean isEmpty = checkpoint.next() && !checkpoint.getBoolean("busy");
        if (isEmpty) {
          // A power failure can leave an outdated index, with which an empty WAL counts as damage.
          statement.executeUpdate("PRAGMA application_id = 0");
        }
        return isEmpty;
      } finally {
        connection.setLimit(SQLiteLimits.SQLITE_LIMIT_ATTACHED, 0);
        connection.setBusyTimeout(NativeConnections.BUSY_TIMEOUT_MILLIS);
      }
    } catch (SQLException e) {
      LOG.warn("Cannot erase deleted content from the group's file", e);
      return false;
    } finally {
      rollback();
    }
  }

  /** Empties the WAL, unless a reader still uses it. Nothing may be uncommitted. */
  public boolean tryTruncateWal() {
    return tryEraseDeletedContent("COMMIT", 0);
  }

  public void rollback() {
    // SAVEPOINT opens a transaction if SQLite has already ended the previous one.
    executeUncached("SAVEPOINT rollback_all; ROLLBACK; BEGIN");
    rolledBack = false;
    endTransaction();
  }

  /** Closes the connection, which discards its open transaction. */
  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw SqlErrors.toStorageException(e);
    }
  }

  /**
   * Keeps {@code statements} compiled until the next call, because each is about to run many times.
   */
  public void retainStatements(List<String> statements) {
    Set<String> released = retainedStatements;
    retainedStatements = new HashSet<>(statements);
    try {
      for (String sql : released) {
        if (sql.length() > MAX_CACHED_SQL_LENGTH && idleStatements.containsKey(sql)) {
          requireNonNull(idleStatements.remove(sql)).close();
        }
      }
    } catch (SQLException e) {
      throw SqlErrors.toStorageException(e);
    }
  }

  NativeStatement takeStatement(String sql) throws SQLException {
    if (rolledBack) {
      throw StorageException.forFailure(
          "The transaction was rolled back after an earlier failure", null);
    }
    NativeStatement statement = idleStatements.remove(sql);
    return statement != null ? statement : new NativeStatement(connection.prepareStatement(sql));
  }

  void returnStatement(String sql, NativeStatement statement) throws SQLException {
    statement.reset();
    if ((sql.length() > MAX_CACHED_SQL_LENGTH && !retainedStatements.contains(sql))
        || idleStatements.putIfAbsent(sql, statement) != null) {
      statement.close();
    } else if (idleStatements.size() > MAX_CACHED_STATEMENTS) {
      requireNonNull(idleStatements.remove(idleStatements.keySet().iterator().next())).close();
    }
  }

  /** Makes a running statement fail as soon as {@code condition} holds. */
  public void setInterruptCondition(BooleanSupplier condition) {
    interruptCondition = condition;
  }

  /** Names the execution whose running time SQLite's progress callback counts. */
  void setTimedExecution(@Nullable UserExecution execution) {
    timedExecution = execution;
  }

  /**
   * A process that was killed before its fsync leaves a commit in the page cache, and SQLite
   * recovers it without an fsync. A checkpoint syncs the WAL before a peer or a retry is told that
   * the commit is stored.
   */
  private void syncRecoveredCommits() {
    try (Statement statement = connection.createStatement()) {
      statement.execute("PRAGMA wal_checkpoint(PASSIVE)");
    } catch (SQLException e) {
      // A full disk fails the copy that follows the sync, and must not prevent reading.
      LOG.warn("Cannot checkpoint the group's file", e);
      walMismatched = SqlErrors.toStorageException(e).isDamage();
    }
  }

  /** Resets what belongs to the transaction that has just ended. */
  public void endTransaction() {
    written = false;
    if (hasLargeCache) {
      hasLargeCache = false;
      setPragma("cache_size", -cacheKib);
    }
  }

  private void registerCallbacks() throws SQLException {
    DecimalCollation.registerCallbacks(connection);
    ProgressHandler.setHandler(
        connection,
        INSTRUCTIONS_PER_TIME_CHECK,
        new ProgressHandler() {
          @Override
          protected int progress() {
            return interruptCondition.getAsBoolean()
                    || (timedExecution != null
                        && timedExecution.recordProgress(environment.clock().getMonotonicMillis()))
                ? 1
                : 0;
          }
        });
    if (!connection.getAutoCommit()) {
      connection.addCommitListener(
          new SQLiteCommitListener() {
            @Override
            public void onCommit() {}

            @Override
            public void onRollback() {
              markAborted();
            }
          });
    }
    org.sqlite.Function.create(
        connection,
        Names.IN_APP_STATEMENT_FUNCTION,
        new org.sqlite.Function() {
          @Override
          protected void xFunc() throws SQLException {
            result(timedExecution == null ? 0 : timedExecution.isQuery() ? Names.IN_APP_QUERY : 1);
          }
        },
        org.sqlite.Function.FLAG_DETERMINISTIC);
    createFunction("uuid", uuidFunction);
    org.sqlite.Function.create(
        connection,
        Names.PATTERN_FUNCTION,
        patternFunction,
        org.sqlite.Function.FLAG_DETERMINISTIC);
    createFunction(Names.NEXT_KEY_FUNCTION, nextKeyFunction);
    createFunction("last_insert_rowid", lastInsert);
  }
}
