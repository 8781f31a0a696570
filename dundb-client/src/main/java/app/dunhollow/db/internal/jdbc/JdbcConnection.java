package app.dunhollow.db.internal.jdbc;

import app.dunhollow.db.Cursor;
import app.dunhollow.db.QueryResult;
import app.dunhollow.db.Row;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.internal.engine.CommitReceipt;
import app.dunhollow.db.internal.engine.EngineLease;
import app.dunhollow.db.internal.engine.EngineTransaction;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.internal.engine.ReadTransaction;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.Tokenizer;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLTransactionRollbackException;
import java.sql.SQLWarning;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A JDBC connection. With auto-commit off, queries run in a {@link ReadTransaction} until the first
 * write or savepoint, which takes the write lock.
 */
final class JdbcConnection extends JdbcObject<Connection> {
  /** The {@code result} of a statement, and the primary keys that it wrote if it is an INSERT. */
  record Execution(QueryResult result, QueryResult insertedKeys, long lastRowid) {}

  static final QueryResult EMPTY_RESULT = new QueryResult(List.of(), List.of(), 0);

  private final EngineLease lease;
  private final GroupEngine engine;
  private final MigrationToolState migrationTool = new MigrationToolState();
  private final LocalDateTimeForm localDateTimeForm;
  private final Set<JdbcStatement<?>> openStatements = ConcurrentHashMap.newKeySet();
  private volatile @Nullable EngineTransaction transaction;
  private volatile @Nullable ReadTransaction readTransaction;

  /** The savepoints that wait for a write transaction, oldest first. */
  private final List<Savepoint> pendingSavepoints = new CopyOnWriteArrayList<>();

  private QueryResult lastInsertedKeys = EMPTY_RESULT;
  private long lastRowid;
  private boolean hasFailedCommit;
  private boolean autoCommit = true;
  private boolean readOnly;
  private int savepointCount;

  JdbcConnection(EngineLease lease) {
    super(Connection.class);
    this.lease = lease;
    engine = lease.getEngine();
    localDateTimeForm = new LocalDateTimeForm(engine);
  }

  public @Nullable String getClientInfo(String name) {
    return LocalDateTimeForm.PROPERTY_NAME.equals(name) ? localDateTimeForm.reportForm() : null;
  }

  public Statement createStatement() {
    return registerStatement(new JdbcStatement<>(Statement.class, this));
  }

  public Statement createStatement(int resultSetType, int concurrency) throws SQLException {
    checkResultSetKind(resultSetType, concurrency);
    return createStatement();
  }

  public PreparedStatement prepareStatement(String sql) {
    return registerStatement(new JdbcPreparedStatement(this, sql, List.of()));
  }

  public PreparedStatement prepareStatement(String sql, int resultSetType, int concurrency)
      throws SQLException {
    checkResultSetKind(resultSetType, concurrency);
    return prepareStatement(sql);
  }

  /** Every INSERT reports its primary keys, whatever {@code generatedKeys} is. */
  public PreparedStatement prepareStatement(String sql, int generatedKeys) {
    return prepareStatement(sql);
  }

  public PreparedStatement prepareStatement(String sql, String[] keyColumns) {
    return engine.getReader().isQuery(sql)
        ? prepareStatement(sql)
        : registerStatement(new JdbcPreparedStatement(this, sql, Arrays.asList(keyColumns)));
  }

  public boolean getAutoCommit() {
    return autoCommit;
  }

  public void setAutoCommit(boolean autoCommit) throws SQLException {
    if (autoCommit && !this.autoCommit && !hasFailedCommit) {
      commit();
    }
    this.autoCommit = autoCommit;
  }

  public void commit() throws SQLException {
    if (hasFailedCommit) {
      throw new SQLTransactionRollbackException(
          "The transaction was rolled back when its commit failed; run its statements again",
          "40000");
    }
    endReadTransaction();
    pendingSavepoints.clear();
    try (EngineTransaction ending = transaction) {
      transaction = null;
      if (ending != null) {
        hasFailedCommit = true;
        ending.commit();
        hasFailedCommit = false;
      } else if (isClosed()) {
        throw new SQLTransactionRollbackException(
            "Another thread has closed the Connection", "40000");
      }
    }
  }

  public void rollback() {
    endReadTransaction();
    pendingSavepoints.clear();
    EngineTransaction ending = transaction;
    transaction = null;
    hasFailedCommit = false;
    if (ending != null) {
      ending.close();
    }
  }

  public void rollback(Savepoint savepoint) throws SQLException {
    if (defersSavepoints()) {
      endPendingSavepoints(savepoint);
      pendingSavepoints.add(savepoint);
    } else {
      ensureTransaction().useSavepoints(savepoints -> savepoints.rollBackTo(savepoint));
    }
  }

  public Savepoint setSavepoint() throws SQLException {
    return setSavepoint(null);
  }

  public Savepoint setSavepoint(@Nullable String name) throws SQLException {
    Savepoint savepoint = new JdbcSavepoint(++savepointCount, name);
    if (defersSavepoints()) {
      pendingSavepoints.add(savepoint);
    } else {
      ensureTransaction().useSavepoints(savepoints -> savepoints.addSavepoint(savepoint));
    }
    return savepoint;
  }

  public void releaseSavepoint(Savepoint savepoint) throws SQLException {
    if (defersSavepoints()) {
      endPendingSavepoints(savepoint);
    } else {
      ensureTransaction().useSavepoints(savepoints -> savepoints.releaseSavepoint(savepoint));
    }
  }

  public boolean isReadOnly() {
    return readOnly;
  }

  public void setReadOnly(boolean readOnly) throws SQLException {
    if (transaction != null) {
      throw new SQLException("Cannot change the read-only mode within a transaction");
    }
    this.readOnly = readOnly;
  }

  public int getTransactionIsolation() {
    return Connection.TRANSACTION_SERIALIZABLE;
  }

  public void setTransactionIsolation(int level) throws SQLException {
    if (level > getTransactionIsolation()) {
      throw new SQLFeatureNotSupportedException(
          "Isolation level " + level + " exceeds the maximum " + getTransactionIsolation());
    }
  }

  public DatabaseMetaData getMetaData() {
    return new JdbcDatabaseMetaData(this, engine).getProxy();
  }

  public boolean isValid(int timeoutSeconds) {
    return !isClosed();
  }

  public String nativeSQL(String sql) {
    return sql;
  }

  public int getHoldability() {
    return ResultSet.HOLD_CURSORS_OVER_COMMIT;
  }

  public @Nullable String getCatalog() {
    return null;
  }

  public @Nullable String getSchema() {
    return null;
  }

  public @Nullable SQLWarning getWarnings() {
    return null;
  }

  public void clearWarnings() {}

  /** Returns null unless {@code statement} is a query. Streams it outside of a transaction. */
  @Nullable Cursor tryOpenCursor(SqlStatement statement) {
    if (!engine.getReader().isQuery(statement.sql())) {
      return null;
    }
    return autoCommit
        ? engine.getReader().openCursor(statement)
        : new ListCursor(runQuery(statement));
  }

  QueryResult runQuery(SqlStatement query) {
    if (transaction != null) {
      return transaction.execute(query);
    }
    // A pool does not end the transaction of its test query.
    return autoCommit || !mayReadTable(query)
        ? engine.getReader().runQuery(query)
        : ensureReadTransaction().runQuery(query);
  }

  /** Returns the schema that the next statement sees. */
  Catalog getSchemaCatalog() {
    if (transaction != null) {
      return transaction.getCatalog();
    }
    return autoCommit ? engine.getReader().getCatalog() : ensureReadTransaction().getCatalog();
  }

  MigrationToolState getMigrationTool() {
    return migrationTool;
  }

  SqlStatement translateStatement(SqlStatement statement) {
    SqlStatement translated = LastInsertQuery.translateStatement(statement, lastInsertedKeys);
    if (!translated.sql().equals(statement.sql())) {
      markKeysRead(lastInsertedKeys);
    }
    return replaceRowidCalls(translated, lastRowid, transaction);
  }

  /** Call when the application reads {@code insertedKeys}, which a rebuild then must not change. */
  void markKeysRead(QueryResult insertedKeys) {
    EngineTransaction target = transaction;
    for (Row key : insertedKeys.rows()) {
      if (target != null && key.getValue(0) instanceof Long number) {
        target.markKeyRead(number);
      }
    }
  }

  private static SqlStatement replaceRowidCalls(
      SqlStatement statement, long rowid, @Nullable EngineTransaction target) {
    SqlStatement replaced = LastInsertQuery.replaceCalls(statement, rowid);
    if (target != null && !replaced.sql().equals(statement.sql())) {
      target.markKeyRead(rowid);
    }
    return replaced;
  }

  boolean returnsRows(SqlStatement statement) {
    return engine.getReader().returnsRows(statement.sql());
  }

  /**
   * Runs all of {@code statements} or none, in the open transaction or with auto-commit in a new
   * one.
   */
  List<Execution> executeStatements(List<SqlStatement> statements) throws SQLException {
    if (readOnly) {
      throw new SQLException("Cannot write through a read-only connection", "25006");
    }
    statements.forEach(SequenceTables::refuseAllocation);
    List<Execution> executions = new ArrayList<>();
    Consumer<EngineTransaction> body =
        target -> {
          executions.clear();
          migrationTool.prepareTransaction(target);
          localDateTimeForm.prepareWrite();
          long rowid = lastRowid;
          for (SqlStatement statement : statements) {
            QueryResult result = target.execute(replaceRowidCalls(statement, rowid, target));
            QueryResult insertedKeys = target.getInsertedKeys();
            // A key that is no rowid leaves the last one, as a table WITHOUT ROWID does in SQLite.
            Long lastInsertKey = target.getLastInsertKey();
            rowid = lastInsertKey == null ? rowid : lastInsertKey;
            executions.add(new Execution(result, insertedKeys, rowid));
          }
        };
    if (autoCommit) {
      CommitReceipt.awaitReceipt(engine.runBatch(null, List.of(), body));
    } else if (statements.size() > 1) {
      ensureTransaction().runAtomically(body);
    } else {
      body.accept(ensureTransaction());
    }
    for (Execution execution : executions) {
      if (!execution.insertedKeys().columns().isEmpty()) {
        lastInsertedKeys = execution.insertedKeys();
        lastRowid = execution.lastRowid();
      }
    }
    return executions;
  }

  void unregisterStatement(JdbcStatement<?> statement) {
    openStatements.remove(statement);
  }

  @Override
  void releaseResources() {
    try (lease) {
      rollback();
    } finally {
      new ArrayList<>(openStatements).forEach(JdbcStatement::close);
    }
  }

  private ReadTransaction ensureReadTransaction() {
    ReadTransaction reads = readTransaction;
    if (reads == null) {
      reads = engine.getReader().beginReadTransaction();
      readTransaction = reads;
      handleTransactionStart();
    }
    return reads;
  }

  /** Another thread may have closed the connection before it could see the new transaction. */
  private void handleTransactionStart() {
    hasFailedCommit = false;
    if (isClosed()) {
      rollback();
      throw new InvalidRequestException("The Connection is closed");
    }
  }

  private void endReadTransaction() {
    ReadTransaction ending = readTransaction;
    readTransaction = null;
    if (ending != null) {
      ending.close();
    }
  }

  private EngineTransaction ensureTransaction() {
    EngineTransaction writes = transaction;
    if (writes == null) {
      ReadTransaction reads = readTransaction;
      writes = reads == null ? engine.beginTransaction() : engine.upgradeTransaction(reads);
      transaction = writes;
      endReadTransaction();
      handleTransactionStart();
      writes.useSavepoints(savepoints -> pendingSavepoints.forEach(savepoints::addSavepoint));
      pendingSavepoints.clear();
    }
    return writes;
  }

  /** A connection that may be unable to write takes the write lock only for a write. */
  private boolean defersSavepoints() throws SQLException {
    if (autoCommit) {
      throw new SQLException("A savepoint needs a transaction; turn auto-commit off");
    }
    return transaction == null && !canWrite();
  }

  /** Removes {@code savepoint} and the later ones. */
  private void endPendingSavepoints(Savepoint savepoint) {
    int index = pendingSavepoints.indexOf(savepoint);
    if (index < 0) {
      throw new InvalidRequestException(
          "The savepoint has ended, or belongs to another transaction");
    }
    pendingSavepoints.subList(index, pendingSavepoints.size()).clear();
  }

  private boolean canWrite() {
    return !readOnly && engine.getReplica().getStatus().state() == JoinState.WRITABLE;
  }

  private <T extends Statement> T registerStatement(JdbcStatement<T> statement) {
    openStatements.add(statement);
    return statement.getProxy();
  }

  private static boolean mayReadTable(SqlStatement query) {
    Tokenizer tokenizer = new Tokenizer(query.sql());
    Token token = tokenizer.readToken();
    while (token.type() != Token.Type.END && !token.matchesAny("FROM", "IN")) {
      token = tokenizer.readToken();
    }
    return token.type() != Token.Type.END;
  }

  private static void checkResultSetKind(int type, int concurrency) throws SQLException {
    if (type != ResultSet.TYPE_FORWARD_ONLY || concurrency != ResultSet.CONCUR_READ_ONLY) {
      throw new SQLFeatureNotSupportedException("Result sets are forward-only and read-only");
    }
  }
}
