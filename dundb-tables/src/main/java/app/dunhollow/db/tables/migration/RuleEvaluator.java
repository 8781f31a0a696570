package app.dunhollow.db.tables.migration;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.guard.GuardCache.CheckedStatement;
import app.dunhollow.db.tables.guard.SqlGuard;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Values;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.RowRule;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.RowCursor;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.UserExecution;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the statement of a {@link RowRule} in a private database that holds only one source row. */
final class RuleEvaluator implements AutoCloseable {

  private static final String TARGET = Names.INTERNAL_PREFIX + "target";
  private static final GroupId NO_GROUP = new GroupId(Hashes.computeHash("dundb/no-group/1"));

  private final RowRule rule;
  private final SqlConnection connection;
  private final Catalog catalog;
  private final String sourceName;
  private final Map<String, @Nullable Object> absentValues = new HashMap<>();
  private final Map<String, Collection<String>> inputsByOutput = new HashMap<>();
  private final String insertSql;
  private final List<String> conditions;
  private final List<String> collations;

  /** Null until the first evaluation, which reports an invalid rule of another device. */
  private @Nullable ParsedStatement statement;

  /** The size of a result up to which its CHECKs are evaluated. */
  private int maxCheckedBytes;

  RuleEvaluator(RowRule rule, Environment environment) {
    this.rule = rule;
    catalog =
        new Catalog(
            NO_GROUP,
            List.of(new SchemaChange(Version.ZERO, rule.source(), 0, SchemaChange.Action.DEFINE)),
            Set.of(),
            id -> false);
    sourceName = Names.quote(rule.source().name());
    List<String> columnIds = new ArrayList<>(rule.source().keyIds());
    columnIds.addAll(rule.inputIds().keySet());
    insertSql = toInsertSql(sourceName, columnIds);
    conditions = IgnoredRows.listConditions(rule.target());
    collations = new ArrayList<>(Collections.nCopies(rule.outputIds().size(), ""));
    connection = SqlConnection.openTemporary(environment);
  }

  /** Throws unless the statement compiles and is a deterministic function of its row. */
  ParsedStatement prepareStatement() {
    if (statement == null) {
      ParsedStatement parsed = ParsedStatement.parse(rule.sql());
      RuleGuard guard = new RuleGuard(rule.sql(), name -> catalog.findTable(name) != null);
      if (parsed.kind()
          != (rule.kind() == ParsedStatement.Kind.INSERT
              ? ParsedStatement.Kind.QUERY
              : rule.kind())) {
        throw new InvalidSqlException(
            "The statement is " + parsed.kind() + ", expected " + rule.kind());
      }
      createTable(
          sourceName,
          rule.source().columns(),
          rule.source().hasHiddenKey()
              ? ""
              : ", PRIMARY KEY (" + Names.quoteAll(rule.source().keyIds()) + ")");
      createTable(
          TARGET,
          rule.kind() == ParsedStatement.Kind.INSERT
              ? rule.target().columns()
              : rule.target().listOrdinaryColumns(),
          "");
      maxCheckedBytes = computeMaxCheckedBytes();
      connection.getGuardCache().checkStatement(parsed, catalog);
      connection.checkCompiles(
          rule.kind() == ParsedStatement.Kind.INSERT
              ? "INSERT INTO "
                  + TARGET
                  + " ("
                  + Names.quoteAll(rule.outputIds().keySet())
                  + ") "
                  + parsed.sql()
              : parsed.sql());
      if (rule.isDistinct() && guard.isDistinct() && !rule.sourceId().isEmpty()) {
        findCollations(parsed.sql());
      }
      statement = parsed;
    }
    return statement;
  }

  private int computeMaxCheckedBytes() {
    List<String> expressions = new ArrayList<>(conditions);
    for (Column column : rule.target().columns()) {
      if (column.generator() != null && !conditions.isEmpty()) {
        expressions.add("(" + column.generator().sql() + ")");
      }
    }
    return expressions.isEmpty()
        ? Integer.MAX_VALUE
        : new SqlGuard(catalog).checkExpression(String.join(", ", expressions));
  }

  /** Returns the collation by which DISTINCT compares each output; empty for the default. */
  List<String> getCollations() {
    return collations;
  }

  /** A compound query compares by the collation of its first SELECT, which so reveals it. */
  private void findCollations(String querySql) {
    List<String> columnIds = new ArrayList<>(rule.outputIds().keySet());
    for (int index = 0; index < columnIds.size(); index++) {
      String probeSql =
          String.format(
              "WITH _dundb_results (%s) AS (%s\n) SELECT count(*) FROM (SELECT %s FROM _dundb_results WHERE 0 UNION VALUES ('a'), ('A'), ('b'), ('b '), ('b  '))",
              Names.quoteAll(columnIds), querySql, Names.quote(columnIds.get(index)));
      connection.checkCompiles(probeSql);
      Object rowCount = connection.queryValue(probeSql);
      // Of the five texts, NOCASE leaves four and RTRIM three.
      collations.set(
          index,
          Objects.equals(rowCount, 4L) ? "nocase" : Objects.equals(rowCount, 3L) ? "rtrim" : "");
      if (!collations.get(index).isEmpty()
          && rule.target().keyIds().contains(columnIds.get(index))) {
        throw RuleGuard.createRefusal(
            "apply DISTINCT with a collation to the key column "
                + columnIds.get(index)
                + ", because devices would keep different spellings",
            "select a normalized key, such as lower(value)");
      }
    }
  }

  /**
   * Returns the stored ids of the inputs that an INSERT can read for its output {@code storedId}.
   * Unless its query is a {@link CopySelect}, these are all inputs.
   */
  Collection<String> listInputsOf(String storedId) {
    return inputsByOutput.computeIfAbsent(storedId, this::findInputs);
  }

  /** Returns this INSERT without its WHERE clause, or null unless it is a {@link CopySelect}. */
  @Nullable RowRule createUnconditionalRule() {
    CopySelect select = parseSelect();
    return select == null
        ? null
        : rule.withSql(
            String.format(
                "SELECT %s\nFROM %s AS %s",
                String.join("\n, ", select.terms()), sourceName, select.alias()));
  }

  private @Nullable CopySelect parseSelect() {
    CopySelect select = CopySelect.parse(rule.sql(), catalog.getTable(rule.source().name()));
    return select != null && select.terms().size() == rule.outputIds().size() ? select : null;
  }

  private Collection<String> findInputs(String storedId) {
    CopySelect select = parseSelect();
    int index = new ArrayList<>(rule.outputIds().values()).indexOf(storedId);
    return select == null ? rule.inputIds().values() : rule.listInputsIn(select.terms().get(index));
  }

  /** Returns what the source column {@code columnId} shows in a row without a value. */
  @Nullable Object getAbsentValue(String columnId) {
    if (!absentValues.containsKey(columnId)) {
      String sql = requireNonNull(rule.source().findColumn(columnId)).getConstantDefaultSql();
      absentValues.put(columnId, sql.isEmpty() ? null : connection.queryValue("SELECT " + sql));
    }
    return absentValues.get(columnId);
  }

  /**
   * Returns the values of the rule's outputs: one row for an UPDATE, and any number for an INSERT.
   * For a DELETE, it is one row if the source row stays.
   *
   * @param key that of the source row, or empty for a rule without a source
   */
  List<List<@Nullable Object>> evaluateRow(ByteString key, RowState state) {
    ParsedStatement parsed = prepareStatement();
    connection.execute("DELETE FROM " + sourceName);
    if (!key.isEmpty()) {
      insertSourceRow(key, state);
    }
    List<List<@Nullable Object>> rows;
    try {
      rows =
          readRows(UserExecution.startStatement(connection, parsed, List.of(), catalog, () -> {}));
    } finally {
      connection.setLengthLimit(Integer.MAX_VALUE);
    }
    String outputsSql =
        rule.outputIds().isEmpty() ? "1" : Names.quoteAll(rule.outputIds().keySet());
    if (rule.kind() != ParsedStatement.Kind.INSERT) {
      return readRows(connection.query("SELECT " + outputsSql + " FROM " + sourceName));
    }
    // The target's columns apply their affinities.
    connection.execute("DELETE FROM " + TARGET);
    String targetSql = toInsertSql(TARGET, rule.outputIds().keySet());
    rows.forEach(row -> connection.execute(targetSql, row.toArray()));
    String resultsSql =
        "SELECT "
            + outputsSql
            + " FROM "
            + TARGET
            + " WHERE 1"
            + Names.joinSql(conditions, "", condition -> " AND " + condition + " IS NOT FALSE")
            + " ORDER BY _rowid_";
    if (conditions.isEmpty()) {
      return readRows(connection.query(resultsSql));
    }
    // A CHECK is the app's expression, whose failure is no failure of the storage.
    CheckedStatement checked = new CheckedStatement(resultsSql, maxCheckedBytes);
    try {
      return readRows(
          UserExecution.startCheckedStatement(
              connection, parsed, checked, List.of(), catalog, () -> {}));
    } finally {
      connection.setLengthLimit(Integer.MAX_VALUE);
    }
  }

  @Override
  public void close() {
    connection.close();
  }

  private void insertSourceRow(ByteString key, RowState state) {
    List<@Nullable Object> values = new ArrayList<>(RowKeys.decodeKey(key));
    List<Column> keyColumns = rule.source().listKeyColumns();
    if (values.size() != keyColumns.size()
        || IntStream.range(0, values.size())
            .anyMatch(index -> !keyColumns.get(index).acceptsKey(values.get(index)))) {
      throw new InvalidSqlException("The row's key does not fit table " + rule.source().name());
    }
    rule.inputIds()
        .forEach(
            (columnId, storedId) -> {
              Cell cell = state.findVisibleCell(storedId);
              values.add(
                  Increments.addSum(
                      state, storedId, cell == null ? getAbsentValue(columnId) : cell.value()));
            });
    connection.execute(insertSql, values.toArray());
  }

  private void createTable(String name, List<Column> columns, String keySql) {
    SqlGuard guard = new SqlGuard(catalog);
    List<String> definitions = new ArrayList<>();
    for (Column column : columns) {
      Column plain =
          column.isGenerated() || column.constantDefault()
              ? column.withoutConstraints()
              : column.withoutConstraints().withConstantDefault("");
      guard.checkColumn(plain);
      if (plain.generator() != null) {
        new RuleGuard(plain.generator().sql(), table -> false);
        guard.checkExpression(plain.generator().sql());
      }
      definitions.add(plain.toSql());
    }
    String sql =
        "CREATE TABLE IF NOT EXISTS " + name + " (" + String.join(", ", definitions) + keySql + ")";
    connection.checkCompiles(sql);
    connection.execute(sql);
  }

  private static String toInsertSql(String tableName, Collection<String> columnIds) {
    return "INSERT INTO "
        + tableName
        + " ("
        + Names.quoteAll(columnIds)
        + ") VALUES ("
        + Names.joinSql(columnIds, ", ", id -> "?")
        + ")";
  }

  private static List<List<@Nullable Object>> readRows(RowCursor cursor) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    long byteCount = 0;
    try (cursor) {
      for (@Nullable Object[] values = cursor.readValues();
          values != null;
          values = cursor.readValues()) {
        List<@Nullable Object> row = Arrays.asList(values);
        rows.add(row);
        byteCount += Values.estimateSize(row);
        Limits.checkLimit(
            "Row count of a migration's result for one source row",
            rows.size(),
            Limits.MAX_RULE_RESULT_ROWS);
        Limits.checkLimit(
            "Size in bytes of a migration's result for one source row",
            byteCount,
            Limits.MAX_ROW_BYTES);
      }
    }
    return rows;
  }
}
