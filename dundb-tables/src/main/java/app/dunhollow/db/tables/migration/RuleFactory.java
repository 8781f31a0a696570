package app.dunhollow.db.tables.migration;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.GeneratedColumn;
import app.dunhollow.db.tables.schema.InsertRewriter;
import app.dunhollow.db.tables.schema.RowRule;
import app.dunhollow.db.tables.schema.SchemaStatement;
import app.dunhollow.db.tables.schema.TableConstraint;
import app.dunhollow.db.tables.schema.UniqueKey;
import app.dunhollow.db.tables.sql.InsertClauses;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.StatementNames;
import app.dunhollow.db.tables.sql.TokenStream;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Turns one data statement of a named migration into a {@link RowRule}, or refuses it. */
public final class RuleFactory {

  private final Catalog catalog;
  private final BinaryOperator<ByteString> assignId;
  private final int stage;

  /** {@code assignId} returns the id of the next rule with a source id and a target id. */
  public RuleFactory(Catalog catalog, BinaryOperator<ByteString> assignId, int stage) {
    this.catalog = catalog;
    this.assignId = assignId;
    this.stage = stage;
  }

  /** Returns the query of the INSERT {@code statement}, with its WITH clause. */
  public static String getQuerySql(ParsedStatement statement) {
    InsertClauses clauses = requireNonNull(statement.clauses());
    return statement.sql().substring(0, clauses.start())
        + statement.sql().substring(clauses.sourceStart(), clauses.sourceEnd());
  }

  /** Checks {@code statement}, and returns the table that its query reads, or null. */
  public static @Nullable CatalogTable findQuerySource(ParsedStatement statement, Catalog catalog) {
    String name = createGuard(getQuerySql(statement), catalog).findSourceName();
    if (name != null && catalog.findTable(name) == null) {
      throw RuleGuard.createRefusal("read the view " + name, "read its table");
    }
    return name == null ? null : getReplicatedTable(name, catalog);
  }

  public static CatalogTable getReplicatedTable(String name, Catalog catalog) {
    CatalogTable table = catalog.getTable(name);
    if (table.isLocal()) {
      throw createLocalRefusal(name);
    }
    return table;
  }

  public static UnsupportedSchemaException createLocalRefusal(String name) {
    return RuleGuard.createRefusal(
        "use the local object " + name + ", because it runs once for the group",
        "migrate that in an ordinary transaction on each device");
  }

  /**
   * Returns the ordinary columns that the UPDATE {@code statement} assigns, in the table's order.
   */
  public static List<Column> listAssignedColumns(ParsedStatement statement, CatalogTable table) {
    List<Column> columns = new ArrayList<>(table.getValueColumns());
    columns.removeIf(column -> !statement.assignedColumns().contains(column.id()));
    for (String name : statement.assignedColumns()) {
      if (!columns.contains(table.resolveColumn(name))) {
        throw RuleGuard.createRefusal(
            "update the key or generated column " + table.getName() + "." + name,
            "copy the rows into a new table with INSERT ... SELECT");
      }
    }
    return columns;
  }

  /** {@code convertedIds} has the new stored id of each assigned column that has values. */
  public RowRule createUpdateRule(ParsedStatement statement, Map<String, String> convertedIds) {
    CatalogTable table = checkRowStatement(statement);
    if (Set.of("ignore", "replace").contains(statement.conflictPolicy())) {
      throw RuleGuard.createRefusal(
          "use OR IGNORE or OR REPLACE in an UPDATE, because its results are not checked",
          "select the rows with WHERE");
    }
    List<Column> outputs = listAssignedColumns(statement, table);
    Map<String, String> outputIds = new LinkedHashMap<>();
    outputs.forEach(
        column ->
            outputIds.put(
                column.id(), convertedIds.getOrDefault(column.id(), table.getStoredId(column))));
    Map<String, String> inputIds = listInputs(statement.sql(), table);
    inputIds.keySet().removeIf(id -> outputIds.containsKey(id) && !convertedIds.containsKey(id));
    Definition.Table source = toSourceTable(statement.sql(), table);
    return new RowRule(
        RowRule.createUpdateId(outputIds.values()),
        stage,
        statement.kind(),
        statement.sql(),
        table.getId(),
        source,
        inputIds,
        table.getId(),
        source,
        outputIds,
        false,
        false,
        false);
  }

  public RowRule createDeleteRule(ParsedStatement statement) {
    CatalogTable table = checkRowStatement(statement);
    Definition.Table source = toSourceTable(statement.sql(), table);
    return new RowRule(
        assignId.apply(table.getId(), table.getId()),
        stage,
        statement.kind(),
        statement.sql(),
        table.getId(),
        source,
        listInputs(statement.sql(), table),
        table.getId(),
        source,
        Map.of(),
        false,
        false,
        false);
  }

  /** Without a {@code source}, the rule has an empty source id, and must not be recorded. */
  public RowRule createInsertRule(
      ParsedStatement statement, @Nullable CatalogTable source, boolean fillsNewTable) {
    CatalogTable target = getReplicatedTable(statement.table(), catalog);
    if (statement.conflictPolicy().equals("replace")
        || statement.getUpserts().stream().anyMatch(InsertClauses.Upsert::updatesRow)) {
      throw RuleGuard.createRefusal(
          "replace rows of " + target.getName() + ", which would revert later edits",
          "use INSERT OR IGNORE, or UPDATE");
    }
    if (source != null && source.getId().equals(target.getId())) {
      throw RuleGuard.createRefusal(
          "copy rows of " + target.getName() + " into that table", "copy them into another table");
    }
    Map<String, String> outputIds = new LinkedHashMap<>();
    for (String columnId : InsertRewriter.listTargetColumns(statement, target)) {
      Column column = target.resolveColumn(columnId);
      if (column.isGenerated()) {
        throw new InvalidSqlException("cannot INSERT into generated column " + column.name());
      }
      outputIds.put(columnId, target.getStoredId(column));
    }
    checkOmittedColumns(target, outputIds.keySet());
    Set<String> columnIds = new HashSet<>(outputIds.keySet());
    columnIds.addAll(target.getDefinition().keyIds());
    String sql = getQuerySql(statement);
    boolean ignoresConflicts =
        statement.insertsIfAbsent()
            || UniqueKey.listConstraintKeys(target).stream()
                .anyMatch(key -> key.conflictPolicy().equals("ignore"));
    Map<String, String> uniqueColumns =
        ignoresConflicts
            ? IgnoredRows.findUniqueColumns(catalog, target, outputIds.keySet())
            : Map.of();
    List<TableConstraint> checks =
        statement.conflictPolicy().equals("ignore")
            ? IgnoredRows.listChecks(target.getDefinition(), outputIds.keySet())
            : List.of();
    checks.forEach(
        check ->
            columnIds.addAll(GeneratedColumn.addInputs(target.getDefinition(), check.columnIds())));
    List<String> results = listResultColumns(sql);
    boolean isDistinct = createGuard(sql, catalog).isDistinct();
    Set<String> identityIds = uniqueColumns.keySet();
    if (outputIds.keySet().containsAll(target.getDefinition().keyIds())) {
      identityIds = Set.copyOf(target.getDefinition().keyIds());
    } else if (isDistinct) {
      // A function can map several source keys to one value.
      results.replaceAll(result -> result.contains("(") ? "NULL" : result);
    }
    List<String> listedIds = List.copyOf(outputIds.keySet());
    String identitySql =
        "SELECT "
            + (identityIds.isEmpty() || results.size() != listedIds.size()
                ? String.join(", ", results)
                : Names.joinSql(identityIds, ", ", id -> results.get(listedIds.indexOf(id))));
    ByteString sourceId = source == null ? ByteString.EMPTY : source.getId();
    return new RowRule(
        assignId.apply(sourceId, target.getId()),
        stage,
        statement.kind(),
        sql,
        sourceId,
        source == null
            ? (Definition.Table) SchemaStatement.parseDefinition("CREATE TABLE _ (_)")
            : toSourceTable(sql, source),
        source == null ? Map.of() : listInputs(sql, source),
        target.getId(),
        IgnoredRows.addConstraints(selectColumns(target, columnIds), uniqueColumns, checks),
        outputIds,
        source == null
            || (!listNamedColumns(identitySql, source).containsAll(source.getDefinition().keyIds())
                && (isDistinct || (ignoresConflicts && canCollide(target, outputIds.keySet())))),
        ignoresConflicts,
        fillsNewTable);
  }

  /** Refuses an INSERT into {@code target} that leaves a value to the clock or to chance. */
  public static void checkOmittedColumns(CatalogTable target, Set<String> listedIds) {
    for (Column column : target.getValueColumns()) {
      if (!listedIds.contains(column.id()) && !column.constantDefault()) {
        throw RuleGuard.createRefusal(
            "use the default of "
                + target.getName()
                + "."
                + column.name()
                + ", which is no constant",
            "give that column a value");
      }
    }
  }

  private boolean canCollide(CatalogTable target, Set<String> listedIds) {
    return listedIds.containsAll(target.getDefinition().keyIds())
        || !UniqueKey.listKeys(catalog, target).isEmpty();
  }

  /** Returns the result columns of the first outermost SELECT of {@code sql}, if it has one. */
  private static List<String> listResultColumns(String sql) {
    TokenStream tokens = new TokenStream(sql);
    tokens.skipUntil("SELECT");
    List<String> results = new ArrayList<>();
    while (tokens.accept("SELECT") || tokens.accept(",")) {
      int startIndex = tokens.getIndex();
      tokens.skipUntil(",", "FROM", "UNION");
      results.add(tokens.getTextFrom(startIndex));
    }
    return results;
  }

  private CatalogTable checkRowStatement(ParsedStatement statement) {
    CatalogTable table = getReplicatedTable(statement.table(), catalog);
    String sourceName = createGuard(statement.sql(), catalog).findSourceName();
    if (sourceName != null && statement.kind() == ParsedStatement.Kind.UPDATE) {
      throw RuleGuard.createJoinRefusal(sourceName);
    }
    return table;
  }

  private static RuleGuard createGuard(String sql, Catalog catalog) {
    return new RuleGuard(
        sql,
        name ->
            catalog.findTable(name) != null
                || catalog.findDefinition(name) instanceof Definition.View);
  }

  private static Set<String> listNamedColumns(String sql, CatalogTable table) {
    Set<String> names = StatementNames.listNames(sql);
    if (StatementNames.selectsAllColumns(sql)) {
      table.getDefinition().columns().forEach(column -> names.add(column.id()));
    }
    return GeneratedColumn.addInputs(table.getDefinition(), names);
  }

  private static Map<String, String> listInputs(String sql, CatalogTable table) {
    Set<String> names = listNamedColumns(sql, table);
    Map<String, String> inputIds = new LinkedHashMap<>();
    table.getValueColumns().stream()
        .filter(column -> names.contains(column.id()))
        .forEach(column -> inputIds.put(column.id(), table.getStoredId(column)));
    return inputIds;
  }

  private static Definition.Table toSourceTable(String sql, CatalogTable table) {
    Set<String> columnIds = listNamedColumns(sql, table);
    columnIds.addAll(table.getDefinition().keyIds());
    return selectColumns(table, columnIds);
  }

  /** Each default is what a row without a value shows. A key keeps its own, for a derived key. */
  private static Definition.Table selectColumns(CatalogTable table, Set<String> columnIds) {
    List<Column> columns = new ArrayList<>();
    for (Column column : table.getDefinition().columns()) {
      if (columnIds.contains(column.id())
          || column.equals(table.getDefinition().listOrdinaryColumns().get(0))) {
        Column plain = column.withoutConstraints();
        columns.add(
            table.getValueColumns().contains(column)
                ? plain.withConstantDefault(table.getAbsentValueSql(column))
                : plain);
      }
    }
    Definition.Table selected =
        new Definition.Table(
            table.getName(), columns, table.getDefinition().keyIds(), List.of(), List.of());
    return (Definition.Table) SchemaStatement.parseDefinition(selected.toSql());
  }
}
