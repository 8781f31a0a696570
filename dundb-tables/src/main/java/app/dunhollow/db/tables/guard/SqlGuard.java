package app.dunhollow.db.tables.guard;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.GeneratedColumn;
import app.dunhollow.db.tables.schema.TableConstraint;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.Token;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps SQL from SQLite that would crash or freeze the process: a function outside of the
 * allowlist, a query whose compilation exhausts the stack or the memory, and an evaluation that
 * cannot be interrupted in time. It covers the definitions that a statement reaches, which another
 * member may have written. Not thread-safe. See journal/sql-guard.md.
 */
public final class SqlGuard {
  private final Catalog catalog;

  /** By view or common table. */
  private final Map<Object, QueryEstimate> estimates = new HashMap<>();

  private final Deque<Object> pendingKeys = new ArrayDeque<>();
  private int queryDepth;
  private boolean unconstrained;

  /** The replicated view or trigger whose text is being estimated. */
  private @Nullable Definition replicatedOwner;

  public SqlGuard(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Throws unless {@code statement} is safe, and returns the value size up to which it is. */
  public int checkStatement(ParsedStatement statement) {
    return estimateStatement(statement).computeMaxValueBytes();
  }

  /**
   * Like {@link #checkStatement}, for an execution that evaluates no CHECK, and limits the size of
   * the computed patterns of all other definitions.
   */
  public static int checkUnconstrainedStatement(ParsedStatement statement, Catalog catalog) {
    SqlGuard guard = new SqlGuard(catalog);
    guard.unconstrained = true;
    return guard.checkStatement(statement);
  }

  /** Returns whether all definitions run with {@link SearchPatterns#addSizeChecks}. */
  boolean limitsPatterns() {
    return unconstrained;
  }

  /** Like {@link #checkStatement}, for the expression {@code sql} of a definition. */
  public int checkExpression(String sql) {
    return estimateExpression(sql).computeMaxValueBytes();
  }

  private Cost estimateStatement(ParsedStatement statement) {
    pendingKeys.clear();
    queryDepth = 0;
    Cost cost = estimateText(new SqlText(statement.sql(), false)).getCost();
    if (!statement.isQuery()) {
      WriteReach reach = new WriteReach(catalog, statement);
      for (CatalogTable table : reach.getEvaluatedTables()) {
        QueryEstimate generated = findGeneratedColumns(table.getName());
        cost =
            cost.max(
                estimateWrittenTable(table, reach)
                    .add(generated == null ? Cost.ZERO : generated.getCost()));
      }
      for (Definition.Trigger trigger : reach.getTriggers()) {
        // An unsafe trigger never reaches SQLite.
        cost = isSafe(trigger) ? cost.add(estimateTrigger(trigger)) : cost;
      }
    }
    return cost;
  }

  /**
   * Throws {@link InvalidSqlException} if {@code sql} could overflow the stack in a merge, which
   * compiles its expressions although it does not evaluate them.
   */
  public static void checkNesting(String columnName, String sql) {
    if (isTooDeep(sql)) {
      throw new InvalidSqlException(
          "Depth of an expression of column "
              + columnName
              + " exceeds the limit "
              + Limits.MAX_EXPRESSION_DEPTH);
    }
  }

  /** See {@link #checkNesting}. */
  public static boolean isTooDeep(String sql) {
    SqlText text = new SqlText(sql, true);
    ExpressionHeight height = new ExpressionHeight(text);
    IntStream.range(0, text.getTokenCount()).forEach(height::addToken);
    return height.finishHeight() > Limits.MAX_EXPRESSION_DEPTH;
  }

  /**
   * Throws {@link InvalidSqlException} for an unsafe expression {@code sql}. The result depends on
   * no definition, so all devices agree.
   */
  public static void checkIsolatedExpression(String sql) {
    try {
      new SqlGuard(
              new Catalog(
                  new GroupId(Hashes.computeHash("dundb/no-group/1")),
                  List.of(),
                  Set.of(),
                  id -> false))
          .checkExpression(sql);
    } catch (LimitExceededException e) {
      throw new InvalidSqlException(e.getMessage(), e);
    }
  }

  /** Throws unless a write can evaluate the default and the constraints of {@code column}. */
  public void checkColumn(Column column) {
    estimateColumn(column);
  }

  /**
   * Throws unless a query can use the view {@code definition}, a write the trigger, or a merge the
   * index.
   */
  public void checkDefinition(Definition definition) {
    pendingKeys.clear();
    queryDepth = 0;
    if (definition instanceof Definition.View view) {
      estimateView(view);
    } else if (definition instanceof Definition.Trigger trigger) {
      estimateTrigger(trigger);
    } else if (definition instanceof Definition.Index index) {
      checkIndex(index);
    }
  }

  private void checkIndex(Definition.Index index) {
    if (checkExpression(index.body()) < Limits.MAX_ROW_BYTES) {
      throw new UnsupportedSchemaException(
          "Index "
              + index.name()
              + " can take too long for a merged value; store the result in a column and index that");
    }
    CatalogTable table = catalog.findTable(index.table());
    if (table != null) {
      table.checkIndexable(index.body());
    }
  }

  public boolean isSafe(Definition definition) {
    try {
      checkDefinition(definition);
      return true;
    } catch (InvalidSqlException | LimitExceededException | UnsupportedSchemaException e) {
      return false;
    }
  }

  /**
   * Returns null if the lower-case {@code name} is neither a view nor a table with generated
   * columns.
   */
  @Nullable QueryEstimate findView(String name, boolean hasArguments) {
    checkVisible(name);
    Definition definition = catalog.findDefinition(name);
    if (definition == null) {
      SqlFunctions.checkSource(name, hasArguments);
    }
    return definition instanceof Definition.View view
        ? estimateView(view)
        : findGeneratedColumns(name);
  }

  /** SQLite substitutes the expressions of generated columns like those of a view. */
  @Nullable QueryEstimate findGeneratedColumns(String tableName) {
    CatalogTable table = catalog.findTable(tableName);
    if (table == null || table.getGeneratedColumns().isEmpty()) {
      return null;
    }
    return estimateOnce(
        table,
        () ->
            estimateText(
                new SqlText(
                    "SELECT "
                        + Names.joinSql(
                            table.getGeneratedColumns(), ", ", GeneratedColumn::toResultSql),
                    true)));
  }

  /**
   * Returns null for the reference of a recursive query to itself, which SQLite does not expand.
   */
  @Nullable QueryEstimate estimateOnce(Object key, Supplier<QueryEstimate> estimator) {
    if (!estimates.containsKey(key) && !key.equals(pendingKeys.peek())) {
      if (pendingKeys.contains(key)) {
        throw new InvalidSqlException("A view or common table is circularly defined");
      }
      pendingKeys.push(key);
      estimates.put(key, estimator.get());
      pendingKeys.pop();
    }
    return estimates.get(key);
  }

  void checkCall(Token name) {
    if (!SqlFunctions.needsSearchIndex(name)
        || catalog.getIndexesAndViews().stream()
            .noneMatch(Definition.SearchIndex.class::isInstance)) {
      SqlFunctions.checkCall(name);
    }
  }

  void enterQuery() {
    checkDepth(++queryDepth);
  }

  void leaveQuery() {
    queryDepth--;
  }

  static void checkDepth(int depth) {
    Limits.checkLimit("Depth of views and subqueries", depth, Limits.MAX_QUERY_DEPTH);
  }

  private @Nullable QueryEstimate estimateView(Definition.View view) {
    return estimateOnce(
        view,
        () ->
            estimateDefinition(
                view, () -> estimateText(new SqlText(view.body(), true)).renameColumns(0)));
  }

  private <T> T estimateDefinition(Definition definition, Supplier<T> estimator) {
    Definition outerOwner = replicatedOwner;
    replicatedOwner = catalog.isLocal(definition.name()) ? null : definition;
    try {
      return estimator.get();
    } finally {
      replicatedOwner = outerOwner;
    }
  }

  /** Otherwise another member's trigger could copy local rows into a replicated table. */
  private void checkVisible(String name) {
    if (replicatedOwner != null
        && (catalog.isLocal(name)
            || catalog.getLocalSchema().definitions().values().stream()
                .anyMatch(
                    local ->
                        local instanceof Definition.SearchIndex index
                            && index.listShadowNames().contains(name)))) {
      throw new InvalidSqlException(
          "The replicated object "
              + replicatedOwner.name()
              + " cannot use the local object "
              + name
              + "; use CREATE LOCAL "
              + replicatedOwner.kind());
    }
  }

  private Cost estimateWrittenTable(CatalogTable table, WriteReach reach) {
    if (!unconstrained) {
      return estimateTable(table.getDefinition());
    }
    return reach.evaluatesDefaults(table) ? estimateDefaults(table.getDefinition()) : Cost.ZERO;
  }

  private Cost estimateTable(Definition.Table table) {
    Cost cost = table.columns().stream().map(this::estimateColumn).reduce(Cost.ZERO, Cost::add);
    for (TableConstraint check : table.listConstraints(TableConstraint.Kind.CHECK)) {
      cost = cost.add(estimateExpression(check.body()));
    }
    return cost;
  }

  private Cost estimateDefaults(Definition.Table table) {
    return table.columns().stream().map(this::estimateDefault).reduce(Cost.ZERO, Cost::add);
  }

  private Cost estimateDefault(Column column) {
    return column.constantDefault() ? Cost.ZERO : estimateExpression(column.defaultSql());
  }

  private Cost estimateColumn(Column column) {
    Cost defaultCost = estimateDefault(column);
    return column.checks().stream().map(this::estimateExpression).reduce(defaultCost, Cost::add);
  }

  private Cost estimateExpression(String sql) {
    return estimateText(new SqlText(sql, true)).getCost();
  }

  private QueryEstimate estimateText(SqlText text) {
    RowidGuard.checkText(text, catalog);
    return new QueryEstimate(this, text, null).addTokens(0, text.getTokenCount());
  }

  private Cost estimateTrigger(Definition.Trigger trigger) {
    return estimateDefinition(trigger, () -> estimateTriggerBody(trigger));
  }

  private Cost estimateTriggerBody(Definition.Trigger trigger) {
    Cost cost = estimateText(new SqlText(trigger.condition(), true, true)).getCost();
    for (String sql : trigger.statements()) {
      ParsedStatement statement = ParsedStatement.parse(sql);
      if (!catalog.writesSearchIndex(statement)) {
        checkVisible(statement.table());
        cost = cost.add(estimateText(new SqlText(sql, true, true)).getCost());
      }
    }
    Limits.checkLimit(
        "Expanded token count of trigger " + trigger.name(),
        (long) cost.tokenCount(),
        Limits.MAX_TRIGGER_TOKENS);
    return cost;
  }
}
