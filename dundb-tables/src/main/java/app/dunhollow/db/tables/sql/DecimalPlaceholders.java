package app.dunhollow.db.tables.sql;

import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.sql.DecimalCasts.Use;
import app.dunhollow.db.tables.sql.DecimalComparisons.Form;
import app.dunhollow.db.tables.sql.DecimalComparisons.Operand;
import app.dunhollow.db.tables.sql.DecimalScopes.Column;
import app.dunhollow.db.tables.sql.DecimalScopes.Scope;
import app.dunhollow.db.tables.sql.DecimalTerms.Content;
import app.dunhollow.db.tables.sql.DecimalTerms.Term;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes decimal parameters behave like numbers with all of their digits. A decimal is bound as
 * text, which SQLite orders after every number, so its placeholder becomes a number by default. It
 * stays text where its {@link DecimalFlow} reaches a stored or returned value, a text function, or
 * a comparison, which {@link DecimalComparisons} replaces. This class reads the expressions, and
 * {@link DecimalClauses} the rest. Both leave invalid SQL to SQLite. See journal/bound-values.md.
 */
public final class DecimalPlaceholders {
  /** The tables and views that a statement can read. All names are normalized. */
  public interface SchemaLookup {
    /** Returns the columns in order, and whether each has TEXT affinity; none without a table. */
    Map<String, Boolean> getTextAffinities(String tableName);

    /** Returns the text that follows the name in CREATE VIEW. */
    @Nullable String findViewBody(String viewName);
  }

  /** The collation that orders the texts of numbers by their exact values. */
  public static final String COLLATION = "exact_decimal";

  /** Precedes {@code min} and {@code max} in the names of their exact scalar versions. */
  public static final String FUNCTION_PREFIX = "exact_decimal_";

  private static final String[] OTHER_KEYWORDS =
      "ALL AND AS BY DISTINCT ELSE JOIN NOT ON OR THEN WHEN".split(" ", -1);

  /** The functions that read the text of their arguments, and return text. */
  private static final Set<String> TEXT_FUNCTIONS =
      Set.of(
          "concat concat_ws format printf group_concat string_agg hex lower upper ltrim rtrim trim quote replace substr substring"
              .split(" ", -1));

  /** A query can precede or follow the uses of its columns, so each pass follows one more. */
  private static final int MAX_PASS_COUNT = 100;

  /** Bounds the stack of the recursive descent. */
  private static final int MAX_DEPTH = 250;

  final StatementEditor editor;
  final DecimalTerms terms;
  final DecimalScopes scopes = new DecimalScopes(this::listSchemaColumns);
  final DecimalCasts casts = new DecimalCasts();
  Scope scope = new Scope(null, -1);
  int index;

  private final List<? extends @Nullable Object> parameters;
  private final SchemaLookup schema;
  private final Map<String, List<Column>> schemaColumns;
  private int depth;

  private DecimalPlaceholders(
      String sql,
      List<? extends @Nullable Object> parameters,
      SchemaLookup schema,
      Map<String, List<Column>> schemaColumns) {
    editor = new StatementEditor(sql);
    terms = new DecimalTerms(editor);
    this.parameters = parameters;
    this.schema = schema;
    this.schemaColumns = schemaColumns;
  }

  /** Returns the statement to run for {@code sql} with {@code parameters}. */
  public static String addCasts(
      String sql, List<? extends @Nullable Object> parameters, SchemaLookup schema) {
    for (Object parameter : parameters) {
      if (parameter instanceof BigDecimal || parameter instanceof BigInteger) {
        return new DecimalPlaceholders(sql, parameters, schema, new HashMap<>()).rewriteStatement();
      }
    }
    return sql;
  }

  private String rewriteStatement() {
    boolean hasResolvedNames = false;
    for (int passCount = 1; ; passCount++) {
      startPass(passCount);
      for (Column column : new DecimalClauses(this, null, false).readContent().columns) {
        casts.addUse(column.flow(), Use.EXACT_VALUE);
      }
      boolean hasNewColumns = scopes.finishPass();
      hasResolvedNames |= !hasNewColumns;
      if (!hasResolvedNames) {
        casts.clearUses();
      } else if (!casts.finishPass() && !hasNewColumns) {
        return editor.toSql();
      }
    }
  }

  private void startPass(int passCount) {
    Limits.checkLimit(
        "Passes over the nested queries of a statement with a decimal", passCount, MAX_PASS_COUNT);
    index = 0;
    editor.clearReplacements();
  }

  private List<Column> listSchemaColumns(String name) {
    List<Column> columns = schemaColumns.get(name);
    if (columns != null) {
      return columns;
    }
    List<Column> newColumns = new ArrayList<>();
    // A circular view finds this empty list.
    schemaColumns.put(name, newColumns);
    schema
        .getTextAffinities(name)
        .forEach(
            (column, isText) ->
                newColumns.add(new Column(column, isText ? DecimalFlow.TEXT : DecimalFlow.ANY)));
    String body = schema.findViewBody(name);
    if (body != null) {
      DecimalPlaceholders parser = new DecimalPlaceholders(body, List.of(), schema, schemaColumns);
      parser.depth = depth;
      newColumns.addAll(parser.readViewColumns());
    }
    return newColumns;
  }

  private List<Column> readViewColumns() {
    increaseDepth();
    for (int passCount = 1; ; passCount++) {
      startPass(passCount);
      List<Column> columns = new DecimalClauses(this, null, false).readView();
      if (!scopes.finishPass()) {
        return columns;
      }
    }
  }

  private void increaseDepth() {
    Limits.checkLimit("Nesting depth of a statement with a decimal", ++depth, MAX_DEPTH);
  }

  Term readEquality() {
    Term left = readOrdering();
    while (true) {
      boolean negated = peek(1).matchesAny("IN", "BETWEEN") && accept("NOT");
      String prefix = negated ? "(NOT " : "(";
      if (accept("IN")) {
        Term right = readPrimary();
        left = endComparison(left, prefix, toMembershipSql(left, right));
      } else if (accept("BETWEEN")) {
        Term low = readOrdering();
        if (peek(0).matchesAny("PRECEDING", "FOLLOWING", "ROW")) {
          // The frame of a window.
          return createTerm(left.start(), DecimalFlow.ANY);
        }
        accept("AND");
        Term high = readOrdering();
        String lowSql = toComparisonSql(left, ">=", low);
        String highSql = toComparisonSql(left, "<=", high);
        left =
            endComparison(
                left,
                prefix,
                lowSql == null && highSql == null
                    ? null
                    : "("
                        + (lowSql == null ? terms.toSql(left) + " >= " + terms.toSql(low) : lowSql)
                        + " AND "
                        + (highSql == null
                            ? terms.toSql(left) + " <= " + terms.toSql(high)
                            : highSql)
                        + ")");
      } else if (accept("IS")) {
        negated = accept("NOT") != (accept("DISTINCT") && accept("FROM"));
        left =
            endComparison(
                left, "(", toComparisonSql(left, negated ? "IS NOT" : "IS", readOrdering()));
      } else {
        String operator = readOperator("==", "=", "!=", "<>");
        if (operator.isEmpty()) {
          return left;
        }
        left = endComparison(left, "(", toComparisonSql(left, operator, readOrdering()));
      }
    }
  }

  private @Nullable String toMembershipSql(Term left, Term right) {
    casts.addUse(left.flow(), Use.EXACT_VALUE);
    if (!editor.getToken(right.start()).isIdentifier()) {
      casts.addUse(right.flow(), Use.EXACT_VALUE);
      return terms.toMembershipSql(left, right);
    }
    List<Column> columns = scopes.listColumns(scope, getName(right.end() - 1));
    columns.forEach(column -> casts.addUse(column.flow(), Use.EXACT_VALUE));
    return terms.toMembershipSql(
        left, columns, "SELECT * FROM " + editor.toMovableSql(right.start(), right.end()));
  }

  private Term readOrdering() {
    Term left = readOperand();
    while (!startsOperator("<>")) {
      String operator = readOperator("<=", ">=", "<", ">");
      if (operator.isEmpty()) {
        break;
      }
      left = endComparison(left, "(", toComparisonSql(left, operator, readOperand()));
    }
    return left;
  }

  private Term endComparison(Term left, String prefix, @Nullable String newSql) {
    if (newSql != null) {
      editor.replaceRange(left.start(), index, prefix + newSql + ")");
    }
    return createTerm(left.start(), DecimalFlow.ANY);
  }

  /** Reads the operators that bind closer than a comparison. */
  private Term readOperand() {
    Term term = readConcatenation();
    while (!readOperator("<<", ">>", "+", "-", "*", "/", "%", "&", "|").isEmpty()) {
      convertToNumber(term);
      convertToNumber(readConcatenation());
      term = createTerm(term.start(), DecimalFlow.ANY);
    }
    if (editor.getToken(term.start() - 1).matchesAny("LIKE", "GLOB", "MATCH")
        || peek(peek(0).matches("NOT") ? 1 : 0).matchesAny("LIKE", "GLOB")) {
      casts.addUse(term.flow(), Use.TEXT_ARGUMENT);
    }
    return term;
  }

  private Term readConcatenation() {
    Term term = readPrimary();
    while (true) {
      if (accept("COLLATE")) {
        index += peek(0).isIdentifier() ? 1 : 0;
        term = createTerm(term.start(), term.flow());
        continue;
      }
      String operator = readOperator("||", "->>", "->");
      if (operator.isEmpty()) {
        return term;
      }
      casts.addUse(term.flow(), Use.TEXT_ARGUMENT);
      Term right = readPrimary();
      if (operator.equals("||")) {
        casts.addUse(right.flow(), Use.TEXT_ARGUMENT);
      } else {
        convertToNumber(right);
      }
      term = createTerm(term.start(), operator.equals("->>") ? DecimalFlow.ANY : DecimalFlow.TEXT);
    }
  }

  private Term readPrimary() {
    int start = index;
    while (peek(0).matchesAny("+", "-", "~")) {
      index++;
    }
    if (!startsTerm()) {
      return createTerm(start, DecimalFlow.ANY);
    }
    Term term =
        peek(0).matches("(")
            ? readParentheses(scope, false)
            : peek(0).matches("CASE") ? readCase() : readAtom();
    if (term.start() == start) {
      return term;
    }
    convertToNumber(term);
    DecimalFlow flow = term.flow();
    boolean isConstant =
        flow.hasOnlyValuesOf(DecimalFlow.OtherValues.CONSTANT_NUMBERS) && !flow.hasVariableText();
    return createTerm(start, isConstant ? flow : DecimalFlow.ANY);
  }

  Term readParentheses(Scope parent, boolean isSource) {
    increaseDepth();
    int start = index++;
    Content content = new DecimalClauses(this, parent, isSource).readContent();
    accept(")");
    depth--;
    List<Term> elements =
        terms.listArguments(new Term(start, index, DecimalFlow.ANY, Form.OTHER, content));
    DecimalFlow flow =
        content.isQuery && content.columns.isEmpty()
            ? DecimalFlow.ANY
            : DecimalFlow.mergeFlows(
                content.isQuery
                    ? content.columns.stream().map(Column::flow)
                    : elements.stream().map(Term::flow));
    return new Term(
        start, index, flow, elements.size() == 1 ? elements.get(0).form() : Form.OTHER, content);
  }

  private Term readAtom() {
    int start = index;
    Token token = editor.getToken(index++);
    if (token.type() == Token.Type.PARAMETER) {
      return new Term(start, index, readPlaceholder(start), Form.PLACEHOLDER, null);
    }
    if (token.matches("NULL")) {
      return createTerm(start, DecimalFlow.NULL);
    }
    if (!token.isIdentifier()) {
      return createTerm(start, DecimalFlow.fromLiteral(token));
    }
    if (peek(0).matches("(")) {
      return readCall(start);
    }
    String qualifier = "";
    while (peek(1).isIdentifier() && accept(".")) {
      qualifier = getName(index++ - 2);
    }
    return new Term(
        start,
        index,
        scopes.resolveColumn(scope, qualifier, getName(index - 1)),
        Form.COLUMN,
        null);
  }

  private DecimalFlow readPlaceholder(int start) {
    int number = editor.getParameterNumber(start);
    Object value = number > 0 && number <= parameters.size() ? parameters.get(number - 1) : null;
    if (value instanceof BigInteger integer) {
      value = new BigDecimal(integer);
    }
    if (!(value instanceof BigDecimal decimal)) {
      return DecimalFlow.fromConstant(value);
    }
    DecimalFlow flow = casts.addPlaceholder(start, decimal);
    String newSql = casts.toSql(start, "?" + number);
    if (newSql != null) {
      editor.replaceRange(start, start + 1, newSql);
    }
    return flow;
  }

  private Term readCall(int start) {
    String name = getName(start);
    List<Term> arguments = terms.listArguments(readParentheses(scope, false));
    int listEnd = index;
    while (peek(0).matchesAny("FILTER", "OVER")
        && (peek(1).matches("(") || (peek(0).matches("OVER") && peek(1).isIdentifier()))) {
      index++;
      if (peek(0).matches("(")) {
        readParentheses(scope, false);
      } else {
        index += startsTerm() ? 1 : 0;
      }
    }
    DecimalFlow flow = DecimalFlow.mergeFlows(arguments.stream().map(Term::flow));
    if (editor.getToken(start + 2).matches("DISTINCT")) {
      casts.addRowComparison(flow);
    }
    if (arguments.isEmpty()) {
      return createTerm(start, DecimalFlow.ANY);
    }
    return createTerm(
        start,
        switch (name) {
          case "coalesce", "ifnull" -> flow;
          case "iif", "if" ->
              DecimalFlow.mergeFlows(
                  IntStream.range(1, arguments.size())
                      .filter(position -> position % 2 == 1 || position == arguments.size() - 1)
                      .mapToObj(position -> arguments.get(position).flow()));
          case "nullif" -> {
            convertOperands(start, arguments.get(0), arguments.subList(1, arguments.size()));
            yield arguments.get(0).flow();
          }
          case "min", "max" -> convertExtremum(start, arguments, flow);
          case "cast" -> convertCastOperand(arguments.get(0), listEnd);
          case "first_value", "last_value", "nth_value", "lag", "lead" ->
              convertWindowArguments(name, arguments);
          default -> convertArguments(name, arguments);
        });
  }

  private DecimalFlow convertExtremum(int start, List<Term> arguments, DecimalFlow flow) {
    Term first = arguments.get(0);
    if (arguments.size() > 1 && flow.hasDecimals()) {
      if (flow.otherValues() == DecimalFlow.OtherValues.ANY) {
        // Otherwise a clamp would store text among the numbers of an untyped column.
        casts.addUse(flow, Use.MIXED_WITH_NUMBERS);
      } else if (flow.hasNumbers()) {
        casts.addUse(flow, Use.CLAMPED);
      }
      editor.replaceRange(start, start + 1, FUNCTION_PREFIX + getName(start));
    } else if (flow.hasOnlyDecimals()) {
      casts.addUse(flow, Use.EXACT_VALUE);
      applyExactCollation(start, first);
    } else if (flow.hasNumbers()) {
      convertToNumber(first);
      return DecimalFlow.ANY;
    } else {
      casts.addUse(flow, Use.EXACT_VALUE);
    }
    return flow;
  }

  private DecimalFlow convertCastOperand(Term operand, int listEnd) {
    String type = Names.normalize(editor.toMovableSql(operand.end(), listEnd));
    if (type.contains("int")) {
      convertToNumber(operand);
      return DecimalFlow.ANY;
    }
    casts.addUse(operand.flow(), Use.EXACT_VALUE);
    if (Stream.of("char", "clob", "text").noneMatch(type::contains)) {
      return DecimalFlow.ANY;
    }
    casts.addUse(operand.flow(), Use.CONVERTED_TO_TEXT);
    return DecimalFlow.TEXT;
  }

  /** Takes a window function that returns its first argument, or its third as the default. */
  private DecimalFlow convertWindowArguments(String name, List<Term> arguments) {
    convertArguments(name, arguments);
    DecimalFlow defaultFlow = arguments.size() > 2 ? arguments.get(2).flow() : DecimalFlow.NULL;
    DecimalFlow flow = DecimalFlow.mergeFlows(Stream.of(arguments.get(0).flow(), defaultFlow));
    return flow.hasDecimals() ? DecimalFlow.ANY : flow;
  }

  private DecimalFlow convertArguments(String name, List<Term> arguments) {
    boolean returnsText = TEXT_FUNCTIONS.contains(name);
    for (Term term : arguments) {
      if (returnsText || Set.of("instr", "length", "like", "glob").contains(name)) {
        casts.addUse(term.flow(), Use.TEXT_ARGUMENT);
      } else if (term.decimal() && term.form() == Form.PLACEHOLDER && name.startsWith("json")) {
        // A JSON number keeps every digit.
        casts.addUse(term.flow(), Use.EXACT_VALUE);
        replaceTerm(term, "json" + terms.toSql(term));
      } else {
        convertToNumber(term);
      }
    }
    return returnsText ? DecimalFlow.TEXT : DecimalFlow.ANY;
  }

  /** Converts the decimals of {@code term} that stay text for another of their uses. */
  private void convertToNumber(Term term) {
    if (casts.hasTextDecimal(term.flow())) {
      replaceTerm(term, DecimalComparisons.toLiteralTypeSql(terms.toSql(term)));
    }
  }

  private Term readCase() {
    increaseDepth();
    int start = index++;
    Term base = startsTerm() ? readEquality() : null;
    List<Term> candidates = new ArrayList<>();
    List<DecimalFlow> results = new ArrayList<>();
    while (peek(0).type() != Token.Type.END && !peek(0).matches(")") && !accept("END")) {
      Token previous = peek(-1);
      if (!startsTerm()) {
        index++;
      } else if (previous.matches("WHEN")) {
        candidates.add(readEquality());
      } else {
        DecimalFlow flow = readEquality().flow();
        if (previous.matchesAny("THEN", "ELSE")) {
          results.add(peek(0).matchesAny("WHEN", "ELSE", "END") ? flow : DecimalFlow.ANY);
        }
      }
    }
    depth--;
    if (base != null && terms.listElements(base).size() == 1) {
      convertOperands(start, base, candidates);
    }
    return createTerm(start, DecimalFlow.mergeFlows(results.stream()));
  }

  /** Rewrites the expression at {@code start}, which compares {@code base} with each candidate. */
  private void convertOperands(int start, Term base, List<Term> candidates) {
    if (!base.decimal() && candidates.stream().noneMatch(Term::decimal)) {
      return;
    }
    casts.addUse(base.flow(), Use.EXACT_VALUE);
    Operand operand = terms.toOperand(base);
    for (Term candidate : candidates) {
      if (base.decimal() || candidate.decimal()) {
        casts.addUse(candidate.flow(), Use.EXACT_VALUE);
        replaceTerm(
            candidate, DecimalComparisons.toConvertedSql(terms.toOperand(candidate), operand));
      }
    }
    applyExactCollation(start, base);
  }

  /** Applies the collation to {@code operand}, only within the expression at {@code start}. */
  private void applyExactCollation(int start, Term operand) {
    replaceTerm(operand, terms.toSql(operand) + DecimalComparisons.EXACT_COLLATION_SQL);
    editor.replaceRange(
        start, index, editor.toMovableSql(start, index) + DecimalComparisons.DEFAULT_COLLATION_SQL);
  }

  boolean startsTerm() {
    Token token = peek(0);
    return token.type() == Token.Type.SYMBOL
        ? token.matchesAny("(", "+", "-", "~")
        : token.type() != Token.Type.END
            && !token.matchesAny(DecimalClauses.KEYWORDS)
            && !token.matchesAny(OTHER_KEYWORDS);
  }

  /** Consumes and returns the first of {@code operators} that comes next, or an empty string. */
  private String readOperator(String... operators) {
    for (String operator : operators) {
      if (startsOperator(operator)) {
        index += operator.length();
        return operator;
      }
    }
    return "";
  }

  /** The tokenizer splits an operator into its characters. */
  private boolean startsOperator(String operator) {
    for (int offset = 0; offset < operator.length(); offset++) {
      if (peek(offset).type() != Token.Type.SYMBOL
          || peek(offset).value().charAt(0) != operator.charAt(offset)) {
        return false;
      }
    }
    return true;
  }

  boolean accept(String keyword) {
    boolean found = peek(0).matches(keyword);
    index += found ? 1 : 0;
    return found;
  }

  Token peek(int distance) {
    return editor.getToken(index + distance);
  }

  Term createTerm(int start, DecimalFlow flow) {
    return new Term(start, index, flow, Form.OTHER, null);
  }

  void replaceTerm(Term term, String newSql) {
    editor.replaceRange(term.start(), term.end(), newSql);
  }

  String getName(int tokenIndex) {
    return Names.normalize(editor.getToken(tokenIndex).value());
  }

  private @Nullable String toComparisonSql(Term left, String operator, Term right) {
    casts.addUse(left.flow(), Use.EXACT_VALUE);
    casts.addUse(right.flow(), Use.EXACT_VALUE);
    return terms.toComparisonSql(left, operator, right);
  }
}
