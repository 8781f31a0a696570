package app.dunhollow.db.tables.schema;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.sql.IndexTerms;
import app.dunhollow.db.tables.sql.InsertClauses;
import app.dunhollow.db.tables.sql.InsertSource;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.Placeholders;
import app.dunhollow.db.tables.sql.TokenStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Produces the text that SQLite runs for an INSERT. It counts the source's rows, and supplies each
 * row's key: a new one if an assigned key is omitted or NULL, and for an upsert on a {@link
 * UniqueKey} that of the matching row, because SQLite itself detects only conflicts of the primary
 * key.
 */
public final class InsertRewriter {
  /**
   * Takes the index of an ON CONFLICT clause, and whether it applies. Returns whether it is the
   * first that applies to the present source row.
   */
  public static final String SELECT_CLAUSE_FUNCTION = Names.INTERNAL_PREFIX + "select_clause";

  /**
   * Starts a probe, and returns whether triggers are enabled. A probe is an INSERT of the present
   * source row that only fires the BEFORE triggers, which can change the result of a lookup.
   */
  public static final String START_PROBE_FUNCTION = Names.INTERNAL_PREFIX + "start_probe";

  /**
   * Takes the id of a key column and its value in the source row, and returns true. With only the
   * id, it returns that value, or NULL if the INSERT omits the column.
   */
  public static final String WRITTEN_KEY_FUNCTION = Names.INTERNAL_PREFIX + "written_key";

  /**
   * With an argument, it makes the statement fail for a row whose lookup an earlier row has
   * outdated. Returns whether that is in effect.
   */
  public static final String VERIFY_LOOKUPS_FUNCTION = Names.INTERNAL_PREFIX + "verify_lookups";

  private final ParsedStatement statement;
  private final InsertClauses clauses;
  private final CatalogTable table;
  private final List<UniqueKey> uniqueKeys;
  private final List<String> columnIds;

  /** The expression for each of {@link #columnIds}. */
  private final List<String> values = new ArrayList<>();

  private String assignedKeySql = Names.NEXT_KEY_FUNCTION + "()";

  private InsertRewriter(
      ParsedStatement statement, CatalogTable table, List<UniqueKey> uniqueKeys) {
    this.statement = statement;
    this.table = table;
    this.uniqueKeys = uniqueKeys;
    clauses = requireNonNull(statement.clauses());
    columnIds = listTargetColumns(statement, table);
  }

  /** Returns the ids of the columns for which the INSERT {@code statement} has values. */
  public static List<String> listTargetColumns(ParsedStatement statement, CatalogTable table) {
    List<String> columnIds = new ArrayList<>(statement.insertedColumns());
    if (columnIds.isEmpty()) {
      table.getDefinition().listOrdinaryColumns().forEach(column -> columnIds.add(column.id()));
    } else {
      columnIds.replaceAll(name -> table.resolveColumn(name).id());
    }
    return columnIds;
  }

  /**
   * Returns the plan for any {@code statement}. It evaluates only the indexes that pass {@code
   * isSafe}.
   *
   * @param toRowSql takes the column count of the plan's source, and returns a query for its
   *     present row
   */
  public static InsertPlan rewriteStatement(
      ParsedStatement statement,
      Catalog catalog,
      Predicate<Definition> isSafe,
      IntFunction<String> toRowSql) {
    if (statement.clauses() == null) {
      return InsertPlan.forStatement(statement.sql());
    }
    CatalogTable table = catalog.getTable(statement.table());
    List<UniqueKey> keys = new ArrayList<>();
    if (statement.replacesColumns() || !statement.getUpserts().isEmpty()) {
      keys.addAll(UniqueKey.listEnforcedKeys(catalog, table));
      keys.removeIf(key -> !isSafe.test(key.index()));
    }
    InsertRewriter rewriter = new InsertRewriter(statement, table, keys);
    boolean hasProbe = hasBeforeInsertTrigger(catalog, table);
    boolean isPerRow =
        (!keys.isEmpty() && statement.getUpserts().size() > 1)
            || (!rewriter.listLookups(0).isEmpty() && (statement.source() != null || hasProbe));
    return isPerRow
        ? rewriter.createRowPlan(hasProbe, toRowSql)
        : InsertPlan.forStatement(rewriter.toSql("1"));
  }

  /** Returns whether the plan of an upsert on a unique key of {@code table} has a probe. */
  public static boolean hasBeforeInsertTrigger(Catalog catalog, CatalogTable table) {
    return catalog.getTriggers().stream()
        .anyMatch(
            trigger ->
                trigger.before()
                    && trigger.event() == ParsedStatement.Kind.INSERT
                    && catalog.findTable(trigger.table()) == table);
  }

  /** With a lookup, each source row evaluates {@code conditionSql}, which must be true. */
  private String toSql(String conditionSql) {
    String sql = statement.sql();
    List<IndexTerms> lookups = listLookups(0);
    String tail = toTailSql(0, sql::substring);
    if (statement.source() == null && lookups.isEmpty() && !table.assignsOmittedKey()) {
      return sql.substring(0, clauses.sourceEnd()) + tail;
    }
    String source;
    if (statement.source() == null && lookups.isEmpty()) {
      // SQLite would copy the result of a query into a temporary table.
      readSingleRow(new TokenStream(getSourceText()));
      supplyKey(lookups);
      source = "VALUES (" + String.join(", ", values) + ")";
    } else {
      int columnCount = columnIds.size();
      addSourceValues();
      String condition = lookups.isEmpty() ? "" : "AND " + toSelectionSql(0, conditionSql);
      supplyKey(lookups);
      source = getSource().toCountedSql(columnCount, String.join(", ", values)) + condition;
    }
    return sql.substring(0, clauses.targetEnd())
        + " ("
        + Names.quoteAll(columnIds)
        + ") "
        + source
        + tail;
  }

  /** Returns a plan with one statement per clause, after the probe if there is one. */
  private InsertPlan createRowPlan(boolean hasProbe, IntFunction<String> toRowSql) {
    int writtenCount = columnIds.size();
    addSourceValues();
    // All statements of a row must see the same volatile defaults and assigned key.
    for (Column column : table.getDefinition().listOrdinaryColumns()) {
      if (!column.constantDefault()
          && !column.defaultSql().isEmpty()
          && !columnIds.contains(column.id())) {
        columnIds.add(column.id());
        values.add(column.toDefaultSql());
      }
    }
    List<String> results = new ArrayList<>(values);
    if (table.assignsOmittedKey()) {
      int keyIndex = columnIds.indexOf(table.getKeyColumns().get(0).id());
      results.add(
          keyIndex < 0
              ? assignedKeySql
              : "iif(" + values.get(keyIndex) + " ISNULL, " + assignedKeySql + ", NULL)");
    }
    Placeholders placeholders = new Placeholders(statement.sql());
    String rowSql = toRowSql.apply(results.size());
    List<String> statements = new ArrayList<>();
    if (hasProbe) {
      InsertRewriter probe = createRowRewriter();
      probe.supplyKey(List.of());
      statements.add(
          probe.toRowInsertSql(
              placeholders.getText(clauses.start(), clauses.targetEnd()),
              rowSql,
              START_PROBE_FUNCTION + "()"));
    }
    for (int index = 0; index < Math.max(1, clauses.upserts().size()); index++) {
      statements.add(createRowRewriter().toClauseStatement(index, rowSql, placeholders));
    }
    return new InsertPlan(
        new InsertPlan.Source(
            statement.sql().substring(0, clauses.start()),
            getSource().toCountedSql(writtenCount, String.join(", ", results)),
            results.size(),
            placeholders.countParameters(clauses.sourceEnd()),
            placeholders.countParameters(statement.sql().length()),
            hasProbe ? null : toOptimisticSql()),
        statements);
  }

  /**
   * Returns a rewriter that reads {@link #columnIds}, and then the assigned key, from the source.
   */
  private InsertRewriter createRowRewriter() {
    InsertRewriter rewriter = new InsertRewriter(statement, table, uniqueKeys);
    rewriter.columnIds.clear();
    rewriter.columnIds.addAll(columnIds);
    rewriter.addSourceValues();
    rewriter.assignedKeySql = InsertSource.getColumnSql(columnIds.size());
    return rewriter;
  }

  private @Nullable String toOptimisticSql() {
    if (clauses.upserts().size() != 1) {
      return null;
    }
    InsertClauses.Upsert upsert = clauses.upserts().get(0);
    return new TokenStream(statement.sql().substring(upsert.actionStart(), upsert.end()))
            .containsKeyword("SELECT")
        ? new InsertRewriter(statement, table, uniqueKeys).toSql(VERIFY_LOOKUPS_FUNCTION + "(1)")
        : null;
  }

  private String toRowInsertSql(String head, String rowSql, String condition) {
    return String.format(
        "%s (%s) SELECT %s FROM (%s LIMIT -1 OFFSET 0) AS %s WHERE %s",
        head,
        Names.quoteAll(columnIds),
        String.join(", ", values),
        rowSql,
        InsertSource.TABLE_NAME,
        condition);
  }

  private String toClauseStatement(int clauseIndex, String rowSql, Placeholders placeholders) {
    String applies = "1";
    if (clauseIndex < clauses.upserts().size() - 1) {
      List<IndexTerms> targets = listTargets(clauseIndex);
      if (targets.isEmpty()) {
        targets.add(getKeyTerms());
      }
      String row = toRowSource(targets);
      applies =
          Names.joinSql(
              targets,
              " OR ",
              terms -> "EXISTS (SELECT 1" + terms.toMatchSql(table.getName(), row) + ")");
    }
    String condition = toSelectionSql(clauseIndex, applies);
    String tail = toTailSql(clauseIndex, placeholders::getText);
    supplyKey(listLookups(clauseIndex));
    String head =
        placeholders.getText(mayReadCommonTable() ? 0 : clauses.start(), clauses.targetEnd());
    return toRowInsertSql(head, rowSql, condition) + tail;
  }

  /** The WITH clause can hold the whole source, which each row would then have to bind. */
  private boolean mayReadCommonTable() {
    Set<String> names = new HashSet<>();
    for (TokenStream tokens = new TokenStream(statement.sql().substring(0, clauses.start()));
        tokens.accept("WITH", "RECURSIVE") || tokens.accept("WITH") || tokens.accept(",");
        tokens.skipUntil(",")) {
      names.add(Names.normalize(tokens.next().value()));
    }
    for (TokenStream tokens = new TokenStream(statement.sql().substring(clauses.sourceEnd()));
        !tokens.isAtEnd(); ) {
      if (names.contains(Names.normalize(tokens.next().value()))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the WHERE condition that selects a clause, and saves the key of the source row. */
  private String toSelectionSql(int clauseIndex, String applies) {
    StringBuilder sql =
        new StringBuilder(
            String.format("%s(%s, %s)", SELECT_CLAUSE_FUNCTION, clauseIndex, applies));
    for (String id : table.getDefinition().keyIds()) {
      if (columnIds.contains(id)) {
        sql.append(
            String.format(
                " AND %s(%s, %s)",
                WRITTEN_KEY_FUNCTION, Names.quoteText(id), values.get(columnIds.indexOf(id))));
      }
    }
    return sql.append(' ').toString();
  }

  /** Returns the unique keys whose conflicts a clause handles. */
  private List<IndexTerms> listTargets(int clauseIndex) {
    List<IndexTerms> targets = new ArrayList<>();
    for (UniqueKey key : uniqueKeys) {
      if (statement.replacesColumns()
          || clauses.upserts().get(clauseIndex).handlesKey(key.terms().signature())) {
        targets.add(key.terms());
      }
    }
    return targets;
  }

  /** Returns the keys by which a clause finds the row to update. */
  private List<IndexTerms> listLookups(int clauseIndex) {
    List<IndexTerms> lookups = listTargets(clauseIndex);
    if (lookups.isEmpty()) {
      return lookups;
    }
    if (!statement.replacesColumns()) {
      InsertClauses.Upsert upsert = clauses.upserts().get(clauseIndex);
      if (!upsert.updatesRow()) {
        return List.of();
      }
      if (!upsert.targetSignature().isEmpty()) {
        return lookups;
      }
    }
    if (table.getKeyColumns().stream()
        .allMatch(
            key ->
                columnIds.contains(key.id())
                    || (key.constantDefault() && !table.assignsOmittedKey()))) {
      lookups.add(0, getKeyTerms());
    }
    return lookups;
  }

  /** Returns what follows the source. On a table with a unique key, that has only one clause. */
  private String toTailSql(int clauseIndex, BiFunction<Integer, Integer, String> getText) {
    List<InsertClauses.Upsert> upserts = clauses.upserts();
    int end = statement.sql().length();
    String tail = getText.apply(clauses.sourceEnd(), end);
    if (!uniqueKeys.isEmpty() && !upserts.isEmpty()) {
      InsertClauses.Upsert upsert = upserts.get(clauseIndex);
      tail =
          (listTargets(clauseIndex).isEmpty()
                  ? " " + getText.apply(upsert.start(), upsert.end())
                  : " ON CONFLICT " + getText.apply(upsert.actionStart(), upsert.end()))
              + getText.apply(upserts.get(upserts.size() - 1).end(), end);
    }
    if (listLookups(clauseIndex).isEmpty()) {
      return rewriteExcluded(tail);
    }
    if (!statement.replacesColumns()) {
      refuseExcludedKey(tail);
      return rewriteExcluded(tail);
    }
    // The key of excluded is that of the matching row, which a written key replaces.
    TokenStream tokens = new TokenStream(tail);
    tokens.skipUntil("RETURNING");
    return " ON CONFLICT DO UPDATE SET "
        + Names.joinSql(
            statement.insertedColumns(),
            ", ",
            name -> Names.quote(name) + " = " + toReplacementSql(name))
        + " "
        + tokens.readRemainingText();
  }

  private String rewriteExcluded(String upsertSql) {
    return ExcludedIntegers.rewriteReferences(
        ExcludedAffinities.convertReferences(upsertSql, table), table);
  }

  private String toReplacementSql(String columnName) {
    String id = table.resolveColumn(columnName).id();
    return table.getDefinition().keyIds().contains(id)
        ? String.format(
            "coalesce(%s(%s), %s)", WRITTEN_KEY_FUNCTION, Names.quoteText(id), Names.quote(id))
        : ExcludedIntegers.rewriteReferences("excluded." + Names.quote(id), table);
  }

  private String getSourceText() {
    return statement.sql().substring(clauses.sourceStart(), clauses.sourceEnd());
  }

  private InsertSource getSource() {
    InsertSource source = statement.source();
    return source == null ? InsertSource.parse(getSourceText()) : source;
  }

  private void addSourceValues() {
    while (values.size() < columnIds.size()) {
      values.add(InsertSource.getColumnSql(values.size()));
    }
  }

  private void readSingleRow(TokenStream tokens) {
    if (statement.insertedColumns().isEmpty() && tokens.accept("DEFAULT", "VALUES")) {
      columnIds.clear();
      return;
    }
    tokens.expect("VALUES", "(");
    do {
      int startIndex = tokens.getIndex();
      tokens.skipUntil(",", ")");
      values.add(tokens.getTextFrom(startIndex));
    } while (tokens.accept(","));
    if (values.size() != columnIds.size()) {
      throw new InvalidSqlException(values.size() + " values for " + columnIds.size() + " columns");
    }
  }

  private void supplyKey(List<IndexTerms> lookups) {
    String row = lookups.isEmpty() ? "" : toRowSource(lookups);
    String order = " ORDER BY " + Names.quoteAll(table.getDefinition().keyIds());
    for (Column key : table.getKeyColumns()) {
      if (!columnIds.contains(key.id())) {
        columnIds.add(key.id());
        values.add(table.assignsOmittedKey() ? "NULL" : key.toDefaultSql());
      }
      int index = columnIds.indexOf(key.id());
      if (index != columnIds.lastIndexOf(key.id())) {
        throw new InvalidSqlException("The INSERT names key column " + key.name() + " twice");
      }
      List<String> candidates = new ArrayList<>();
      for (IndexTerms terms : lookups) {
        candidates.add(
            "(SELECT "
                + Names.quote(key.id())
                + terms.toMatchSql(table.getName(), row)
                + order
                + ")");
      }
      candidates.add(values.get(index));
      if (table.assignsOmittedKey()) {
        candidates.add(assignedKeySql);
      }
      if (candidates.size() > 1) {
        values.set(index, "coalesce(" + String.join(", ", candidates) + ")");
      }
    }
  }

  private IndexTerms getKeyTerms() {
    return IndexTerms.parse("(" + Names.quoteAll(table.getDefinition().keyIds()) + ")");
  }

  /**
   * Returns a subquery with the row that the statement would insert, as far as {@code lookups} read
   * it.
   */
  private String toRowSource(List<IndexTerms> lookups) {
    List<Column> columns = table.getDefinition().listOrdinaryColumns();
    columns.removeIf(
        column ->
            table.getGeneratedColumns().isEmpty()
                && lookups.stream().noneMatch(terms -> terms.mayReadColumn(column.id())));
    return String.format(
        "(SELECT *%s FROM (SELECT NULL%s))",
        Names.joinSql(table.getGeneratedColumns(), "", column -> ", " + column.toResultSql()),
        Names.joinSql(columns, "", column -> ", " + column.toResultSql(toStoredValueSql(column))));
  }

  private String toStoredValueSql(Column column) {
    int index = columnIds.indexOf(column.id());
    return column
        .affinity()
        .toConversionSql("+(" + (index < 0 ? column.toDefaultSql() : values.get(index)) + ")");
  }

  /** The key of {@code excluded} would be that of the matching row. */
  private void refuseExcludedKey(String upsertSql) {
    for (TokenStream tokens = new TokenStream(upsertSql); !tokens.isAtEnd(); ) {
      if (Names.normalize(tokens.next().value()).equals("excluded")
          && tokens.accept(".")
          && table
              .getDefinition()
              .keyIds()
              .contains(table.resolveColumn(Names.normalize(tokens.readName())).id())) {
        throw new InvalidSqlException(
            "An upsert on a UNIQUE constraint cannot read the primary key of excluded; omit that column, or name the primary key after ON CONFLICT");
      }
    }
  }
}
