package app.dunhollow.db.tables.sql;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.sql.DecimalCasts.Use;
import app.dunhollow.db.tables.sql.DecimalComparisons.Form;
import app.dunhollow.db.tables.sql.DecimalScopes.Column;
import app.dunhollow.db.tables.sql.DecimalScopes.Scope;
import app.dunhollow.db.tables.sql.DecimalScopes.Source;
import app.dunhollow.db.tables.sql.DecimalTerms.Content;
import app.dunhollow.db.tables.sql.DecimalTerms.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the clauses of a statement, or of one pair of parentheses, for {@link DecimalPlaceholders}.
 */
final class DecimalClauses {
  static final String[] KEYWORDS =
      "SELECT VALUES SET FROM WHERE ORDER GROUP HAVING LIMIT RETURNING UNION EXCEPT INTERSECT INTO UPDATE"
          .split(" ", -1);

  /** The keywords other than those of clauses that can follow a source. */
  private static final String[] SOURCE_KEYWORDS =
      "JOIN NATURAL LEFT RIGHT FULL INNER CROSS ON USING INDEXED NOT WINDOW WITH DEFAULT"
          .split(" ", -1);

  /** SQLite's highest possible limit. Nested stars could otherwise multiply the columns. */
  private static final int MAX_COLUMN_COUNT = 32_767;

  /** A result expression and its name or, without a term, a star and its qualifier. */
  private record Result(String name, @Nullable Term term) {}

  private final DecimalPlaceholders parser;
  private final StatementEditor editor;
  private final DecimalCasts casts;
  private final DecimalScopes scopes;
  private final Scope outerScope;
  private final Content content = new Content();

  /** The columns of each finished SELECT, and of each row of VALUES. */
  private final List<List<Column>> rows = new ArrayList<>();

  private final List<Result> results = new ArrayList<>();

  /** The result expressions of the last finished SELECT, by column index. */
  private final Map<Integer, Term> resultTerms = new HashMap<>();

  /** The result expressions of all finished SELECTs, by column index. */
  private final Map<Integer, List<Result>> allResults = new HashMap<>();

  /** The columns that the INSERT or the current assignment names. */
  private List<String> targetNames = List.of();

  private boolean isInsert;
  private String clause;
  private boolean isDistinct;
  private boolean hasDistinctSelect;
  private boolean hasSetOperation;
  private boolean isNaturalJoin;
  private boolean hasUnknownColumns;

  /** The token indexes of the first SELECT or VALUES, and of ORDER; -1 before them. */
  private int queryIndex = -1;

  private int orderIndex = -1;

  /** Whether an outer query sorts this compound one, which itself can sort only by its results. */
  private boolean hasOuterSort;

  /** With {@code isSource}, the parentheses are in a FROM clause, and so can contain a join. */
  DecimalClauses(DecimalPlaceholders parser, @Nullable Scope parent, boolean isSource) {
    this.parser = parser;
    editor = parser.editor;
    casts = parser.casts;
    scopes = parser.scopes;
    outerScope = new Scope(parent, parser.index - 1);
    clause = isSource ? "FROM" : "";
  }

  /** Reads up to the closing parenthesis, or the end. */
  Content readContent() {
    Scope enclosingScope = parser.scope;
    boolean usedIndexes = parser.terms.usesIndexes;
    parser.scope = outerScope;
    while (parser.peek(0).type() != Token.Type.END && !parser.peek(0).matches(")")) {
      if (startsClause(parser.index)) {
        startClause();
      } else {
        readElement();
      }
    }
    finishSelect();
    finishInsert();
    if (hasOuterSort) {
      editor.replaceRange(
          queryIndex,
          orderIndex,
          "SELECT * FROM (" + editor.toMovableSql(queryIndex, orderIndex) + ")");
    }
    scopes.saveSources(outerScope);
    parser.scope = enclosingScope;
    parser.terms.usesIndexes = usedIndexes;
    for (int index = 0; !rows.isEmpty() && index < rows.get(0).size(); index++) {
      DecimalFlow flow = mergeColumn(index);
      content.columns.add(new Column(rows.get(0).get(index).name(), flow));
      if (hasSetOperation) {
        casts.addRowComparison(flow);
      }
      if (hasSetOperation || hasDistinctSelect) {
        convertEqualReals(allResults.getOrDefault(index, List.of()), flow);
      }
    }
    content.sources.addAll(outerScope.sources);
    return content;
  }

  /**
   * A decimal that must stay text equals no REAL in DISTINCT or a set operation, so each equal REAL
   * among {@code compared} becomes that text. The statement converts it to text anyway.
   */
  private void convertEqualReals(List<Result> compared, DecimalFlow flow) {
    String casesSql =
        Names.joinSql(
            casts.listTextReals(flow),
            "",
            index ->
                String.format(" WHEN ?%1$s + 0.0 THEN ?%1$s", editor.getParameterNumber(index)));
    for (Result result : casesSql.isEmpty() ? List.<Result>of() : compared) {
      Term term = requireNonNull(result.term());
      if (term.flow().hasNumbers() && (endsResult(term.end()) || !result.name().isEmpty())) {
        editor.numberAllPlaceholders();
        boolean needsName = endsResult(term.end()) && !result.name().isEmpty();
        parser.replaceTerm(
            term,
            String.format(
                "CASE +(%1$s)%2$s ELSE %1$s END%3$s",
                parser.terms.toSql(term),
                casesSql,
                needsName ? " AS " + Names.quote(result.name()) : ""));
      }
    }
  }

  private boolean startsClause(int index) {
    Token token = editor.getToken(index);
    // WITH and WINDOW are also valid column names.
    return token.matchesAny(KEYWORDS)
        || (token.matches("ON") && editor.getToken(index + 1).matches("CONFLICT"))
        || (token.matches("WITH")
            && (clause.equals("INTO")
                || index == 0
                || editor.getToken(index - 1).matchesAny("(", "AS"))
            && !content.isQuery
            && editor.getToken(index + 1).isIdentifier())
        || (token.matches("WINDOW") && editor.getToken(index + 2).matches("AS"));
  }

  private void startClause() {
    clause = parser.peek(0).value().toUpperCase(Locale.ROOT);
    parser.terms.usesIndexes = clause.equals("FROM") || clause.equals("WHERE");
    switch (clause) {
      case "SELECT", "VALUES" -> {
        parser.scope = new Scope(outerScope, parser.index);
        isDistinct = parser.peek(1).matches("DISTINCT");
        hasDistinctSelect |= isDistinct;
        content.isQuery = true;
        queryIndex = queryIndex < 0 ? parser.index : queryIndex;
      }
      case "ORDER" -> {
        finishSelect();
        orderIndex = parser.index;
      }
      case "UNION", "EXCEPT", "INTERSECT" -> {
        finishSelect();
        hasSetOperation |= !parser.peek(1).matches("ALL");
      }
      case "ON", "RETURNING" -> {
        finishSelect();
        finishInsert();
        parser.scope = outerScope;
      }
      case "FROM" -> {}
      default -> finishSelect();
    }
    parser.index++;
    if ((clause.equals("UPDATE") && !parser.peek(0).matches("SET")) || clause.equals("INTO")) {
      parser.index += parser.peek(0).matches("OR") ? 2 : 0;
      readSource();
      targetNames = readNames();
      isInsert = clause.equals("INTO");
    } else if (clause.equals("ON")) {
      parser.index++;
    }
  }

  private void readElement() {
    Token previous = parser.peek(-1);
    if (clause.equals("WITH") && previous.matchesAny("WITH", ",")) {
      readCommonTable();
    } else if (clause.equals("FROM") && previous.matchesAny("FROM", "JOIN", ",", "(")) {
      readSource();
      addNaturalJoin();
    } else if (clause.equals("FROM") && parser.peek(1).isIdentifier() && parser.accept("NATURAL")) {
      isNaturalJoin = true;
    } else if (parser.accept("USING")) {
      readNames().forEach(this::addJoinColumn);
    } else if (clause.equals("SELECT") && parser.accept("*")) {
      results.add(new Result("", null));
    } else if (clause.equals("SELECT")
        && parser.peek(1).matches(".")
        && parser.peek(2).matches("*")) {
      results.add(new Result(parser.getName(parser.index), null));
      parser.index += 3;
    } else if (!parser.startsTerm()) {
      if (parser.peek(0).matches("NOT") && precedesResult(previous)) {
        results.add(new Result("", parser.createTerm(parser.index, DecimalFlow.ANY)));
      }
      parser.index++;
    } else if (clause.equals("SET") && previous.matchesAny("SET", ",")) {
      targetNames = readNames();
      if (targetNames.isEmpty()) {
        targetNames = List.of(parser.getName(parser.index++));
      }
      parser.accept("=");
    } else {
      addTerm(previous, parser.readEquality());
    }
  }

  private void addTerm(Token previous, Term term) {
    content.terms.add(term);
    if (precedesResult(previous)) {
      addResult(term);
    } else if (clause.equals("VALUES") && previous.matchesAny("VALUES", ",")) {
      List<Column> row = new ArrayList<>();
      for (Term element : parser.terms.listElements(term)) {
        row.add(new Column("column" + (row.size() + 1), element.flow()));
      }
      rows.add(row);
    } else if (clause.equals("SET") || clause.equals("RETURNING")) {
      casts.addUse(term.flow(), Use.EXACT_VALUE);
      if (clause.equals("SET")) {
        casts.addAssignment(term.flow(), listTargetFlows());
      }
    } else if (previous.matches("BY")
        || (previous.matches(",") && List.of("ORDER", "GROUP", "PARTITION").contains(clause))) {
      clause = clause.isEmpty() ? "PARTITION" : clause;
      addSortKey(term);
    }
  }

  private void addResult(Term term) {
    int aliasIndex = term.end() + (parser.peek(0).matches("AS") ? 1 : 0);
    if (endsResult(term.end())) {
      results.add(
          new Result(term.form() == Form.COLUMN ? parser.getName(term.end() - 1) : "", term));
    } else if (endsResult(aliasIndex + 1) && !parser.peek(0).matchesAny("ISNULL", "NOTNULL")) {
      results.add(new Result(parser.getName(aliasIndex), term));
      parser.index = aliasIndex + 1;
    } else {
      // The term is the first operand of a condition.
      results.add(new Result("", parser.createTerm(term.start(), DecimalFlow.ANY)));
    }
  }

  private boolean precedesResult(Token token) {
    return clause.equals("SELECT") && token.matchesAny("SELECT", "DISTINCT", "ALL", ",");
  }

  private boolean endsResult(int index) {
    Token token = editor.getToken(index);
    return token.type() == Token.Type.END || token.matchesAny(",", ")", ";") || startsClause(index);
  }

  /** Expands the stars of a SELECT whose sources are complete. */
  private void finishSelect() {
    if (results.isEmpty()) {
      return;
    }
    List<Column> row = new ArrayList<>();
    resultTerms.clear();
    for (Result result : results) {
      Term term = result.term();
      if (term == null) {
        expandStar(result.name(), row);
      } else {
        Column column = new Column(result.name(), term.flow());
        resultTerms.put(row.size(), term);
        allResults.computeIfAbsent(row.size(), index -> new ArrayList<>()).add(result);
        row.add(column);
        parser.scope.aliases.add(column);
      }
    }
    if (isDistinct) {
      row.forEach(column -> casts.addRowComparison(column.flow()));
    }
    results.clear();
    rows.add(row);
    scopes.saveSources(parser.scope);
  }

  /** Marks the decimals that the complete rows of an INSERT store. */
  private void finishInsert() {
    if (isInsert && !rows.isEmpty()) {
      List<DecimalFlow> targets = listTargetFlows();
      int columnCount = rows.get(0).size();
      // Without column names, each generated column can shift the target by one.
      int generatedCount = targets.size() - columnCount;
      for (int index = 0; generatedCount >= 0 && index < columnCount; index++) {
        casts.addAssignment(mergeColumn(index), targets.subList(index, index + generatedCount + 1));
      }
    }
    isInsert = false;
  }

  private List<DecimalFlow> listTargetFlows() {
    List<DecimalFlow> flows = new ArrayList<>();
    targetNames.forEach(name -> flows.add(scopes.resolveColumn(outerScope, "", name)));
    if (targetNames.isEmpty() && !outerScope.sources.isEmpty()) {
      outerScope.sources.get(0).columns().forEach(column -> flows.add(column.flow()));
    }
    return flows;
  }

  private void expandStar(String qualifier, List<Column> row) {
    int index = 0;
    for (Source source : parser.scope.sources) {
      for (Column column : source.columns()) {
        if (qualifier.isEmpty()
            ? !parser.scope.omittedColumns.contains(index++)
            : qualifier.equals(source.name())) {
          row.add(column);
        }
      }
      hasUnknownColumns |= source.columns().isEmpty();
      Limits.checkLimit("Result columns of a query", row.size(), MAX_COLUMN_COUNT);
    }
  }

  private DecimalFlow mergeColumn(int index) {
    return DecimalFlow.mergeFlows(
        rows.stream().filter(row -> index < row.size()).map(row -> row.get(index).flow()));
  }

  private void addSortKey(Term key) {
    int index = findResultColumn(key);
    if (index >= 0 && hasUnknownColumns && !editor.getToken(key.start()).isIdentifier()) {
      // The position can be that of any result.
      rows.forEach(
          row -> row.forEach(column -> casts.addUse(column.flow(), Use.SORTED_WITH_NUMBERS)));
      return;
    }
    Term expression = index < 0 ? key : rows.size() == 1 ? resultTerms.get(index) : null;
    DecimalFlow flow = index < 0 ? key.flow() : mergeColumn(index);
    if (!flow.hasNumbers() && !precedesRangeFrame()) {
      casts.addUse(flow, Use.EXACT_VALUE);
      if (flow.hasOnlyDecimals()) {
        parser.replaceTerm(key, parser.terms.toSql(key) + DecimalComparisons.EXACT_COLLATION_SQL);
      }
    } else if (expression == null && casts.hasInexactDecimal(flow) && canSortOutside(index)) {
      hasOuterSort = true;
      casts.addUse(flow, Use.EXACT_VALUE);
      parser.replaceTerm(
          key, DecimalComparisons.toLiteralTypeSql(Names.quote(rows.get(0).get(index).name())));
    } else if (expression == null) {
      casts.addNumericUse(flow, Use.SORTED_WITH_NUMBERS);
    } else if (casts.hasTextDecimal(flow)) {
      // Within an expression, a column would take precedence over an alias.
      String collationSql =
          editor.getToken(key.end() - 2).matches("COLLATE")
              ? editor.toMovableSql(key.end() - 2, key.end())
              : "";
      parser.replaceTerm(
          key,
          DecimalComparisons.toLiteralTypeSql(parser.terms.toSql(expression)) + " " + collationSql);
    }
  }

  /**
   * Returns whether this is the outermost query, the result {@code index} has a name, and each sort
   * key is a position or a name of the first SELECT.
   */
  private boolean canSortOutside(int index) {
    List<String> names = new ArrayList<>();
    rows.get(0).forEach(column -> names.add(column.name()));
    if (outerScope.parent != null
        || rows.size() < 2
        || hasUnknownColumns
        || index >= names.size()
        || names.get(index).isEmpty()
        || names.stream()
            .anyMatch(name -> !name.isEmpty() && Collections.frequency(names, name) > 1)) {
      return false;
    }
    for (int position = orderIndex + 2; ; position++) {
      Token token = editor.getToken(position);
      if (token.type() == Token.Type.END || token.matchesAny("LIMIT", ";", "ON", "RETURNING")) {
        return true;
      }
      if (token.type() != Token.Type.LITERAL
          && !token.matchesAny(",", "ASC", "DESC", "NULLS", "FIRST", "LAST")
          && !(token.isIdentifier() && names.contains(parser.getName(position)))) {
        return false;
      }
    }
  }

  private boolean precedesRangeFrame() {
    int distance = 0;
    while (parser.peek(distance).matchesAny("ASC", "DESC", "NULLS", "FIRST", "LAST")) {
      distance++;
    }
    return parser.peek(distance).matches("RANGE");
  }

  /** Returns the index of the result that {@code key} refers to by position or name, or -1. */
  private int findResultColumn(Term key) {
    int lastIndex = key.end() - (editor.getToken(key.end() - 2).matches("COLLATE") ? 3 : 1);
    // The ORDER BY of a compound query can repeat a qualified result.
    if (rows.isEmpty()
        || (lastIndex > key.start() && !(rows.size() > 1 && key.form() == Form.COLUMN))) {
      return -1;
    }
    Token token = editor.getToken(lastIndex);
    String name = parser.getName(lastIndex);
    if (!token.isIdentifier()) {
      return token.type() == Token.Type.LITERAL && name.matches("[1-9][0-9]{0,4}")
          ? Integer.parseInt(name) - 1
          : -1;
    }
    return rows.stream()
        .mapToInt(row -> DecimalScopes.findColumn(row, name))
        .filter(index -> index >= 0 && clause.equals("ORDER"))
        .findFirst()
        .orElse(-1);
  }

  private void readCommonTable() {
    parser.accept("RECURSIVE");
    String name = parser.getName(parser.index++);
    List<String> names = readNames();
    while (parser.peek(0).matchesAny("AS", "NOT", "MATERIALIZED")) {
      parser.index++;
    }
    if (parser.peek(0).matches("(")) {
      Term query = parser.readParentheses(outerScope.hideSources(), false);
      scopes.saveCommonTable(
          outerScope, name, renameColumns(requireNonNull(query.content()), names));
    }
  }

  /** Reads the text that follows the name of a view. */
  List<Column> readView() {
    List<String> names = readNames();
    parser.accept("AS");
    return renameColumns(readContent(), names);
  }

  private static List<Column> renameColumns(Content query, List<String> names) {
    List<Column> columns = new ArrayList<>(query.columns);
    for (int index = 0; index < Math.min(names.size(), columns.size()); index++) {
      columns.set(index, new Column(names.get(index), columns.get(index).flow()));
    }
    return columns;
  }

  private void readSource() {
    Scope scope = parser.scope;
    String name = "";
    List<Column> columns;
    if (parser.peek(0).matches("(")) {
      Content inner = requireNonNull(parser.readParentheses(scope.hideSources(), true).content());
      if (!inner.isQuery) {
        scope.sources.addAll(inner.sources);
        return;
      }
      columns = inner.columns;
    } else {
      parser.index += parser.peek(1).matches(".") ? 2 : 0;
      name = parser.getName(parser.index++);
      columns = scopes.listColumns(scope, name);
      if (clause.equals("FROM") && parser.peek(0).matches("(")) {
        parser.readParentheses(scope, false);
      }
    }
    if (parser.accept("AS")
        || (parser.peek(0).isIdentifier()
            && !parser.peek(0).matchesAny(KEYWORDS)
            && !parser.peek(0).matchesAny(SOURCE_KEYWORDS))) {
      name = parser.getName(parser.index++);
    }
    scope.sources.add(new Source(name, columns));
  }

  private void addNaturalJoin() {
    List<Source> sources = parser.scope.sources;
    if (isNaturalJoin && !sources.isEmpty()) {
      sources.get(sources.size() - 1).columns().forEach(column -> addJoinColumn(column.name()));
    }
    isNaturalJoin = false;
  }

  /** Takes a column that joins the last source to an earlier one. */
  private void addJoinColumn(String name) {
    List<DecimalFlow> flows = new ArrayList<>();
    int offset = 0;
    int lastIndex = 0;
    for (Source source : parser.scope.sources) {
      int index = DecimalScopes.findColumn(source.columns(), name);
      if (index >= 0) {
        flows.add(source.columns().get(index).flow());
        lastIndex = offset + index;
      } else if (source.columns().isEmpty()) {
        flows.add(DecimalFlow.ANY);
        lastIndex = -1;
      }
      offset += source.columns().size();
    }
    if (flows.size() > 1) {
      parser.scope.omittedColumns.add(lastIndex);
      DecimalFlow flow = DecimalFlow.mergeFlows(flows.stream());
      Stream.of(Use.JOIN_COLUMN, Use.EXACT_VALUE).forEach(use -> casts.addUse(flow, use));
    }
  }

  /** Reads a parenthesized list of column names, if one comes next. */
  private List<String> readNames() {
    List<String> names = new ArrayList<>();
    if (parser.accept("(")) {
      do {
        names.add(parser.getName(parser.index++));
      } while (parser.accept(","));
      parser.accept(")");
    }
    return names;
  }
}
