package app.dunhollow.db.internal.engine;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.ChangeEvent;
import app.dunhollow.db.Conflict;
import app.dunhollow.db.Cursor;
import app.dunhollow.db.Member;
import app.dunhollow.db.QueryResult;
import app.dunhollow.db.Row;
import app.dunhollow.db.RowChange;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.NotYetSyncedException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.tables.GroupDatabase;
import app.dunhollow.db.tables.merge.TableChanges;
import app.dunhollow.db.tables.merge.TableConflict;
import app.dunhollow.db.tables.query.ReadSnapshot;
import app.dunhollow.db.tables.query.StatementResult;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.Values;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.Relation;
import app.dunhollow.db.tables.schema.UniqueKey;
import app.dunhollow.db.tables.storage.MemoryBudget;
import app.dunhollow.db.tables.storage.RowCursor;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the committed state of one group. Thread-safe; a query uses the group's executor only to
 * wait for a {@link TableRepair}.
 */
public final class GroupReader {
  private final GroupDatabase database;
  private final Replica replica;
  private final GroupLock lock;
  private final MembershipOperations membership;
  private final TableRepair repair;
  private final SearchIndexBuilder indexBuilder;
  private final Set<OpenCursor> openCursors = ConcurrentHashMap.newKeySet();

  GroupReader(
      GroupDatabase database,
      Replica replica,
      GroupLock lock,
      MembershipOperations membership,
      TableRepair repair) {
    this.repair = repair;
    this.database = database;
    this.replica = replica;
    this.lock = lock;
    this.membership = membership;
    indexBuilder = new SearchIndexBuilder(database, replica, lock);
  }

  /** Returns whether {@code failure} names a table or a column that a later commit may add. */
  public static boolean isMissingDefinition(InvalidSqlException failure) {
    return failure.getMessage().startsWith("no such table")
        || failure.getMessage().startsWith("no such column");
  }

  static QueryResult toQueryResult(StatementResult result) {
    List<String> columns = List.copyOf(result.columns());
    List<Row> rows = new ArrayList<>(result.rows().size());
    for (@Nullable Object[] values : result.rows()) {
      rows.add(new Row(columns, values));
    }
    return new QueryResult(columns, rows, result.changedRowCount());
  }

  static ChangeEvent toChangeEvent(TableChanges changes) {
    Map<String, Set<Row>> primaryKeys = new HashMap<>();
    changes
        .keys()
        .forEach(
            (table, keys) -> {
              List<String> columns = new ArrayList<>();
              changes
                  .catalog()
                  .getTable(table)
                  .getKeyColumns()
                  .forEach(column -> columns.add(column.name()));
              Set<Row> rows = new LinkedHashSet<>();
              for (ByteString key : keys) {
                rows.add(
                    new Row(
                        columns, RowKeys.decodeKey(key).stream().map(Values::toJdbc).toArray()));
              }
              primaryKeys.put(table, rows);
            });
    return new ChangeEvent(
        changes.tableNames(),
        changes.schemaChanged(),
        false,
        changes.conflictsChanged(),
        primaryKeys);
  }

  public QueryResult runQuery(SqlStatement query) {
    return toQueryResult(StatementResult.readFrom(startQuery(query, () -> false), false));
  }

  /** Runs {@code query}, whose result counts toward {@code memory}. */
  public QueryResult runQuery(SqlStatement query, MemoryBudget.Reservation memory) {
    return toQueryResult(StatementResult.readFrom(startQuery(query, () -> false), false, memory));
  }

  /** Runs {@code queries} on one committed state. Their results count toward {@code memory}. */
  public List<QueryResult> runQueries(List<SqlStatement> queries, MemoryBudget.Reservation memory) {
    List<QueryResult> results = new ArrayList<>();
    try {
      return callQuery(
          replica.getStatus().state(),
          () ->
              indexBuilder.callWithIndexes(
                  () -> {
                    try (ReadSnapshot snapshot = getOpenDatabase().openReadSnapshot()) {
                      queries.forEach(
                          query -> results.add(querySnapshot(database, snapshot, query, memory)));
                      return results;
                    }
                  },
                  results::clear));
    } catch (DunDbException e) {
      throw e.initStatementIndex(results.size());
    }
  }

  static QueryResult querySnapshot(
      GroupDatabase database,
      ReadSnapshot snapshot,
      SqlStatement query,
      MemoryBudget.Reservation memory) {
    return toQueryResult(
        snapshot.runQuery(
            database.parseStatement(query.sql(), query.parameters()), query.parameters(), memory));
  }

  public Cursor openCursor(SqlStatement query) {
    return openCursor(query, () -> false);
  }

  public Cursor openCursor(SqlStatement query, BooleanSupplier isCancelled) {
    OpenCursor cursor = new OpenCursor(startQuery(query, isCancelled));
    openCursors.add(cursor);
    return cursor;
  }

  public ReadTransaction beginReadTransaction() {
    return new ReadTransaction(getOpenDatabase(), lock, indexBuilder, replica.getStatus().state());
  }

  /** Returns false for an empty list. */
  public boolean hasOnlyQueries(List<SqlStatement> statements) {
    for (int index = 0; index < statements.size(); index++) {
      try {
        if (!isQuery(statements.get(index).sql())) {
          return false;
        }
      } catch (DunDbException e) {
        throw e.initStatementIndex(index);
      }
    }
    return !statements.isEmpty();
  }

  public boolean isQuery(String sql) {
    return database.parseStatement(sql).isQuery();
  }

  /** Returns whether {@code sql} is a query, or a write with a RETURNING clause. */
  public boolean returnsRows(String sql) {
    return isQuery(sql) || database.parseStatement(sql).returnsRows();
  }

  public Catalog getCatalog() {
    return getOpenDatabase().getCatalog();
  }

  public List<String> getTableNames() {
    Set<String> names = new TreeSet<>();
    getCatalog().getVisibleTables().forEach(table -> names.add(table.getName()));
    return List.copyOf(names);
  }

  public List<String> getSchema() {
    return List.copyOf(getCatalog().toSql());
  }

  /** Like the status, the name stays available after the close, which can overlap a listing. */
  public @Nullable String getGroupName() {
    return database.readGroupName();
  }

  public List<Conflict> getConflicts() {
    List<Conflict> conflicts = new ArrayList<>();
    getOpenDatabase().listConflicts().forEach(conflict -> conflicts.add(toConflict(conflict)));
    return List.copyOf(conflicts);
  }

  /**
   * Returns whether a change of {@code tables} can cause or end a duplicate, an orphan or a cycle.
   */
  public boolean hasConstraints(Set<String> tables) {
    Catalog catalog = getCatalog();
    return Relation.listRelations(catalog).stream()
            .anyMatch(
                relation ->
                    tables.contains(relation.child().getName())
                        || (relation.parent() != null
                            && tables.contains(relation.parent().getName())))
        || catalog.getVisibleTables().stream()
            .anyMatch(
                table ->
                    tables.contains(table.getName())
                        && !UniqueKey.listKeys(catalog, table).isEmpty());
  }

  public Optional<RowChange> getLastChange(String table, List<Object> primaryKey) {
    Version version = getOpenDatabase().findLastChange(table, primaryKey);
    if (version == null) {
      return Optional.empty();
    }
    String deviceId = version.author().toString();
    String memberId =
        membership.getMembers().stream()
            .filter(member -> member.deviceIds().contains(deviceId))
            .map(Member::id)
            .findAny()
            .orElse(null);
    return Optional.of(
        new RowChange(deviceId, memberId, Instant.ofEpochMilli(version.timestamp())));
  }

  /** Calls {@code action} with one committed state of the schema and all rows. */
  public <T> T readCommitted(Function<TableStore, T> action) {
    return getOpenDatabase().readCommitted(action);
  }

  boolean hasOpenCursors() {
    return !openCursors.isEmpty();
  }

  void closeCursors() {
    openCursors.forEach(OpenCursor::close);
  }

  private RowCursor startQuery(SqlStatement query, BooleanSupplier isCancelled) {
    // Read first: the table may arrive, and the gate open, directly after the query has failed.
    JoinState state = replica.getStatus().state();
    return callQuery(
        state,
        () ->
            indexBuilder.callWithIndexes(
                () -> getOpenDatabase().openCursor(query.sql(), query.parameters(), isCancelled),
                () -> {}));
  }

  /**
   * Calls {@code query}, and reports a missing definition as retryable if {@code state} is joining.
   */
  static <T> T callQuery(JoinState state, Supplier<T> query) {
    try {
      return query.get();
    } catch (InvalidSqlException e) {
      if (GroupEngine.toGroupState(state).isJoining() && isMissingDefinition(e)) {
        throw new NotYetSyncedException(
            "Query rejected, not yet synced: state=" + state + ", " + e.getMessage(), e);
      }
      throw e;
    }
  }

  private GroupDatabase getOpenDatabase() {
    lock.checkOpen();
    if (repair.isDamaged()) {
      if (lock.isOwner()) {
        throw StorageException.forDamage(
            "The group's file is damaged, and is rebuilt when this transaction has ended", null);
      }
      lock.runExclusively(repair::repairIfDamaged);
    }
    return database;
  }

  private static Conflict toConflict(TableConflict conflict) {
    List<Object> primaryKey = new ArrayList<>();
    conflict.primaryKey().forEach(value -> primaryKey.add(requireNonNull(Values.toJdbc(value))));
    Map<String, @Nullable Object> lostValues = new LinkedHashMap<>();
    conflict.lostValues().forEach((column, value) -> lostValues.put(column, Values.toJdbc(value)));
    return new Conflict(
        conflict.id(),
        conflict.kind().name(),
        conflict.table(),
        primaryKey,
        lostValues,
        Instant.ofEpochMilli(conflict.detectedAtMillis()));
  }

  /** Synchronized, because the thread that closes the group also closes its cursors. */
  public final class OpenCursor implements Cursor {
    private final RowCursor rows;
    private final List<String> columns;

    OpenCursor(RowCursor rows) {
      this.rows = rows;
      columns = List.copyOf(rows.readColumnNames());
    }

    @Override
    public List<String> getColumns() {
      return columns;
    }

    /** See {@link RowCursor#readDeclaredType}. */
    public synchronized String readDeclaredType(int columnIndex) {
      return rows.readDeclaredType(columnIndex);
    }

    @Override
    public synchronized @Nullable Row readRow() {
      lock.checkOpen();
      @Nullable Object[] values = rows.readRow();
      return values == null ? null : new Row(columns, values);
    }

    @Override
    public synchronized void close() {
      openCursors.remove(this);
      rows.close();
    }
  }
}
