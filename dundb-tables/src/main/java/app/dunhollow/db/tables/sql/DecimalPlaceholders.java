package app.dunhollow.db.tables.sql;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.sql.DecimalComparisons.Form;
import app.dunhollow.db.tables.sql.DecimalComparisons.Operand;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes decimal parameters compare as numbers. A decimal is bound as text, so that a TEXT column
 * keeps all of its digits, but SQLite orders text after every number. So this class follows each
 * decimal through the expressions and queries that return it unchanged, and replaces the
 * comparisons that it reaches by {@link DecimalComparisons}. It leaves invalid SQL to SQLite. See
 * journal/bound-values.md.
 */
public final class DecimalPlaceholders {
  /**
   * An expression.
   *
   * @param end the index after its last token
   * @param decimal whether its value, or one in its row, can be a decimal parameter
   * @param content what is in its parentheses, if it is a call, a row, a list or a query
   */
  private record Term(int start, int end, boolean decimal, Form form, @Nullable Content content) {}

  /** The terms of the statement, or of one pair of parentheses. */
  private static final class Content {
    final List<Term> terms = new ArrayList<>();

    /** The result columns of a query that can be a decimal. */
    final BitSet decimalColumns = new BitSet();

    final Map<Integer, String> columnNames = new HashMap<>();
    int columnCount;
    boolean isQuery;
    boolean isCompound;
  }

  /** The collation that orders the texts of numbers by their exact values. */
  public static final String COLLATION = "exact_decimal";

  private static final String[] CLAUSE_KEYWORDS = {
    "SELECT",
    "VALUES",
    "SET",
    "FROM",
    "WHERE",
    "BY",
    "HAVING",
    "LIMIT",
    "ON",
    "RETURNING",
    "UNION",
    "EXCEPT",
    "INTERSECT"
  };
  private static final String[] OTHER_KEYWORDS = {
    "ALL", "AND", "AS", "DISTINCT", "ELSE", "JOIN", "MATERIALIZED", "NOT", "OR", "THEN", "WHEN"
  };

  /** A query can precede or follow the uses of its columns, so each pass follows one more. */
  private static final int MAX_PASS_COUNT = 10;

  /** Bounds the stack of the recursive descent. */
  private static final int MAX_DEPTH = 250;

  private final StatementEditor editor;
  private final List<? extends @Nullable Object> parameters;

  /** The names of the result columns that can be a decimal, in any query of the statement. */
  private final Set<String> decimalNames = new HashSet<>();

  private int index;
  private int depth;

  private DecimalPlaceholders(String sql, List<? extends @Nullable Object> parameters) {
    editor = new StatementEditor(sql);
    this.parameters = parameters;
  }

  /** Returns the statement to run for {@code sql} with {@code parameters}. */
  public static String addCasts(String sql, List<? extends @Nullable Object> parameters) {
    for (Object parameter : parameters) {
      if (isDecimal(parameter)) {
        return new DecimalPlaceholders(sql, parameters).rewriteStatement();
      }
    }
    return sql;
  }

  private String rewriteStatement() {
    int nameCount = -1;
    for (int pass = 0; pass < MAX_PASS_COUNT && nameCount < decimalNames.size(); pass++) {
      nameCount = decimalNames.size();
      index = 0;
      editor.clearReplacements();
      readContent();
    }
    return editor.toSql();
  }

  /** Reads up to the closing parenthesis, or the end. */
  private Content readContent() {
    Content content = new Content();
    String clause = "";
    int column = 0;
    while (peek(0).type() != Token.Type.END && !peek(0).matches(")")) {
      Token previous = peek(-1);
      if (peek(0).matchesAny(CLAUSE_KEYWORDS)) {
        clause = peek(0).value().toUpperCase(Locale.ROOT);
        content.isCompound |= peek(0).matchesAny("UNION", "EXCEPT", "INTERSECT");
        content.isQuery |= peek(0).matchesAny("SELECT", "VALUES");
        column = 0;
      }
      column += peek(0).matches(",") ? 1 : 0;
      if (!startsTerm()) {
        index++;
      } else if (clause.equals("SET") && previous.matchesAny("SET", ",")) {
        readOperand();
        accept("=");
      } else {
        Term term = readEquality();
        addTerm(content, clause, column, term);
        content.terms.add(term);
      }
    }
    content.columnNames.forEach(
        (position, name) -> {
          if (content.decimalColumns.get(position)) {
            decimalNames.add(name);
          }
        });
    return content;
  }

  private void addTerm(Content content, String clause, int column, Term term) {
    Token previous = editor.getToken(term.start() - 1);
    if (clause.equals("SELECT")) {
      content.columnCount = column + 1;
      if (term.decimal()) {
        content.decimalColumns.set(column);
      }
      if (term.form() == Form.COLUMN && !content.isCompound) {
        content.columnNames.put(column, getName(term));
      }
    } else if (clause.equals("VALUES") && previous.matchesAny("VALUES", ",")) {
      List<Term> row = listElements(term);
      content.columnCount = row.size();
      for (int position = 0; position < row.size(); position++) {
        content.columnNames.putIfAbsent(position, "column" + (position + 1));
        if (row.get(position).decimal()) {
          content.decimalColumns.set(position);
        }
      }
    } else if (clause.equals("BY") && term.decimal()) {
      // The ORDER BY of a compound query must name its columns.
      replaceTerm(
          term,
          content.isCompound
              ? toSql(term) + DecimalComparisons.EXACT_COLLATION_SQL
              : DecimalComparisons.toExactTextSql(toOperand(term)));
    } else if (previous.matchesAny("AS", "MATERIALIZED")
        && term.content() != null
        && !content.terms.isEmpty()) {
      // A common table expression, which can have a column list.
      Content header = content.terms.get(content.terms.size() - 1).content();
      for (int position = 0; header != null && position < header.terms.size(); position++) {
        if (term.content().decimalColumns.get(position)) {
          decimalNames.add(getName(header.terms.get(position)));
        }
      }
    }
  }

  private Term readEquality() {
    Term left = readOrdering();
    while (true) {
      boolean negated = peek(1).matchesAny("IN", "BETWEEN") && accept("NOT");
      String prefix = negated ? "(NOT " : "(";
      if (accept("IN")) {
        Term right = readPrimary();
        left = endComparison(left, prefix, toMembershipSql(left, right));
      } else if (accept("BETWEEN")) {
        Term low = readOrdering();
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
                        + (lowSql == null ? toSql(left) + " >= " + toSql(low) : lowSql)
                        + " AND "
                        + (highSql == null ? toSql(left) + " <= " + toSql(high) : highSql)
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
    return createTerm(left.start(), false);
  }

  /** Reads the operators that bind closer than a comparison. They convert text by themselves. */
  private Term readOperand() {
    Term term = readPrimary();
    while (true) {
      if (accept("COLLATE")) {
        index += peek(0).isIdentifier() ? 1 : 0;
        term = createTerm(term.start(), term.decimal());
      } else if (!readOperator("||", "->>", "->", "<<", ">>", "+", "-", "*", "/", "%", "&", "|")
          .isEmpty()) {
        readPrimary();
        term = createTerm(term.start(), false);
      } else {
        return term;
      }
    }
  }

  private Term readPrimary() {
    int start = index;
    while (peek(0).matchesAny("+", "-", "~")) {
      index++;
    }
    boolean hasSign = index > start;
    if (!startsTerm()) {
      return createTerm(start, false);
    }
    Limits.checkLimit("Nesting depth of a statement with a decimal", ++depth, MAX_DEPTH);
    Term term =
        peek(0).matches("(")
            ? readParentheses()
            : peek(0).matches("CASE") ? readCase() : readAtom();
    depth--;
    return hasSign ? createTerm(start, false) : term;
  }

  private Term readParentheses() {
    int start = index++;
    Content content = readContent();
    accept(")");
    if (content.isQuery) {
      return new Term(start, index, !content.decimalColumns.isEmpty(), Form.OTHER, content);
    }
    boolean decimal = false;
    for (Term term : content.terms) {
      decimal |= term.decimal() && isElement(term);
    }
    boolean isSingle = content.terms.size() == 1 && isElement(content.terms.get(0));
    return new Term(
        start, index, decimal, isSingle ? content.terms.get(0).form() : Form.OTHER, content);
  }

  private Term readAtom() {
    int start = index;
    Token token = editor.getToken(index++);
    if (token.type() == Token.Type.PARAMETER) {
      int number = editor.getParameterNumber(start);
      boolean decimal =
          number > 0 && number <= parameters.size() && isDecimal(parameters.get(number - 1));
      return new Term(start, index, decimal, Form.PLACEHOLDER, null);
    }
    if (!token.isIdentifier()) {
      return createTerm(start, false);
    }
    if (peek(0).matches("(")) {
      return readCall(start);
    }
    while (peek(1).isIdentifier() && accept(".")) {
      index++;
    }
    return new Term(
        start, index, decimalNames.contains(Names.normalize(peek(-1).value())), Form.COLUMN, null);
  }

  private Term readCall(int start) {
    String name = Names.normalize(editor.getToken(start).value());
    Content content = requireNonNull(readParentheses().content());
    List<Term> arguments = new ArrayList<>(content.terms);
    arguments.removeIf(term -> !isElement(term));
    boolean decimal = arguments.stream().anyMatch(Term::decimal);
    boolean compares = decimal && convertArguments(name, arguments);
    while (peek(0).matchesAny("FILTER", "OVER")
        && (peek(1).matches("(") || (peek(0).matches("OVER") && peek(1).isIdentifier()))) {
      index++;
      readPrimary();
    }
    if (compares) {
      editor.replaceRange(
          start,
          index,
          editor.toMovableSql(start, index) + DecimalComparisons.DEFAULT_COLLATION_SQL);
    }
    return new Term(
        start,
        index,
        compares || (decimal && Set.of("coalesce", "ifnull", "iif", "if").contains(name)),
        Form.OTHER,
        content);
  }

  /** Returns whether the function {@code name} compares its {@code arguments}, and returns one. */
  private boolean convertArguments(String name, List<Term> arguments) {
    if (name.equals("nullif") && arguments.size() == 2) {
      convertOperands(arguments.get(0), arguments.subList(1, 2));
      return true;
    }
    if (name.equals("min") || name.equals("max")) {
      Operand variable =
          arguments.stream()
              .filter(term -> !term.decimal() && !isConstant(term))
              .findFirst()
              .map(this::toOperand)
              .orElse(null);
      for (Term term : arguments) {
        Operand operand = toOperand(term);
        replaceTerm(
            term,
            variable == null
                ? DecimalComparisons.toExactTextSql(operand)
                : (term.decimal()
                        ? DecimalComparisons.toConvertedSql(operand, variable)
                        : operand.sql())
                    + DecimalComparisons.EXACT_COLLATION_SQL);
      }
      return true;
    }
    for (Term term : arguments) {
      // For text, abs returns a REAL, and the JSON functions make a string.
      if (term.decimal() && term.form() == Form.PLACEHOLDER && name.equals("abs")) {
        replaceTerm(term, DecimalComparisons.toNumberSql(toOperand(term)));
      } else if (term.decimal() && term.form() == Form.PLACEHOLDER && name.startsWith("json")) {
        replaceTerm(term, "json" + toSql(term));
      }
    }
    return false;
  }

  private Term readCase() {
    int start = index++;
    Term base = startsTerm() ? readEquality() : null;
    List<Term> candidates = new ArrayList<>();
    boolean decimal = false;
    while (peek(0).type() != Token.Type.END && !peek(0).matches(")") && !accept("END")) {
      Token previous = peek(-1);
      if (!startsTerm()) {
        index++;
      } else if (previous.matches("WHEN")) {
        candidates.add(readEquality());
      } else {
        decimal |= readEquality().decimal() && previous.matchesAny("THEN", "ELSE");
      }
    }
    if (base != null
        && listElements(base).size() == 1
        && (base.decimal() || candidates.stream().anyMatch(Term::decimal))) {
      convertOperands(base, candidates);
      editor.replaceRange(
          start,
          index,
          editor.toMovableSql(start, index) + DecimalComparisons.DEFAULT_COLLATION_SQL);
    }
    return createTerm(start, decimal);
  }

  /** Prepares the comparisons of {@code base} with each of {@code candidates}. */
  private void convertOperands(Term base, List<Term> candidates) {
    Operand operand = toOperand(base);
    for (Term candidate : candidates) {
      if (base.decimal() || candidate.decimal()) {
        replaceTerm(candidate, DecimalComparisons.toConvertedSql(toOperand(candidate), operand));
      }
    }
    replaceTerm(base, operand.sql() + DecimalComparisons.EXACT_COLLATION_SQL);
  }

  /** Returns null if the comparison needs no change. */
  private @Nullable String toComparisonSql(Term left, String operator, Term right) {
    if ((!left.decimal() && !right.decimal()) || right.start() == right.end()) {
      return null;
    }
    List<Operand> leftRow = toRow(left);
    List<Operand> rightRow = toRow(right);
    return leftRow.size() == rightRow.size()
        ? DecimalComparisons.toComparisonSql(leftRow, operator, rightRow)
        : null;
  }

  /** Returns null if the IN needs no change. */
  private @Nullable String toMembershipSql(Term left, Term right) {
    Content content = right.content();
    if ((!left.decimal() && !right.decimal())
        || content == null
        || content.terms.isEmpty()
        || !editor.getToken(right.start()).matches("(")) {
      return null;
    }
    BitSet decimalColumns = new BitSet();
    StringBuilder sql = new StringBuilder();
    if (content.isQuery) {
      decimalColumns.or(content.decimalColumns);
      sql.append(editor.toMovableSql(right.start() + 1, right.end() - 1));
    } else if (!content.terms.stream().allMatch(this::isElement)) {
      return null;
    } else if (isConstant(right)) {
      for (Term term : content.terms) {
        List<Operand> row = toRow(term);
        IntStream.range(0, row.size())
            .filter(position -> row.get(position).decimal())
            .forEach(decimalColumns::set);
        sql.append(sql.length() == 0 ? "VALUES (" : ", (")
            .append(Names.joinSql(row, ", ", Operand::sql))
            .append(')');
      }
    } else {
      // An aggregate would change its meaning in a subquery.
      for (Term term : content.terms) {
        String equality = toComparisonSql(left, "=", term);
        sql.append(sql.length() == 0 ? "(" : " OR ")
            .append(equality == null ? toSql(left) + " = " + toSql(term) : equality);
        StatementEditor.checkLength(sql.length());
      }
      return sql + ")";
    }
    List<Operand> row = toRow(left);
    for (int position = 0; position < row.size(); position++) {
      if (decimalColumns.get(position)) {
        row.set(position, new Operand(row.get(position).sql(), true, row.get(position).form()));
      }
    }
    return DecimalComparisons.toMembershipSql(row, sql.toString());
  }

  /** Returns the scalars of a row value or of a query's first row, or else {@code term} itself. */
  private List<Operand> toRow(Term term) {
    List<Operand> row = new ArrayList<>();
    Content query = term.content();
    if (query == null || query.columnCount < 2 || !editor.getToken(term.start()).matches("(")) {
      listElements(term).forEach(element -> row.add(toOperand(element)));
      return row;
    }
    String querySql = editor.toMovableSql(term.start() + 1, term.end() - 1);
    for (int position = 0; position < query.columnCount; position++) {
      String sql =
          "(" + DecimalComparisons.toColumnSql(querySql, query.columnCount, position) + ")";
      StatementEditor.checkLength((long) query.columnCount * sql.length());
      row.add(new Operand(sql, query.decimalColumns.get(position), Form.OTHER));
    }
    return row;
  }

  /** Returns the elements of a row value, or else {@code term} itself. */
  private List<Term> listElements(Term term) {
    Content content = term.content();
    if (content == null || content.isQuery || !editor.getToken(term.start()).matches("(")) {
      return List.of(term);
    }
    List<Term> elements = new ArrayList<>();
    int start = term.start() + 1;
    for (Term part : content.terms) {
      if (editor.getToken(part.end()).matches(",") || part.end() == term.end() - 1) {
        elements.add(
            part.start() == start ? part : new Term(start, part.end(), false, Form.OTHER, null));
        start = part.end() + 1;
      }
    }
    return elements.size() > 1 ? elements : List.of(term);
  }

  /** Returns whether {@code term} is a whole element of a list, instead of a part of one. */
  private boolean isElement(Term term) {
    return editor.getToken(term.start() - 1).matchesAny("(", ",")
        && editor.getToken(term.end()).matchesAny(",", ")");
  }

  private boolean isConstant(Term term) {
    return IntStream.range(term.start(), term.end())
        .mapToObj(editor::getToken)
        .noneMatch(token -> token.isIdentifier() && !token.matches("NULL"));
  }

  private boolean startsTerm() {
    Token token = peek(0);
    return token.type() == Token.Type.SYMBOL
        ? token.matchesAny("(", "+", "-", "~")
        : token.type() != Token.Type.END
            && !token.matchesAny(CLAUSE_KEYWORDS)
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

  private boolean accept(String keyword) {
    boolean found = peek(0).matches(keyword);
    index += found ? 1 : 0;
    return found;
  }

  private Token peek(int distance) {
    return editor.getToken(index + distance);
  }

  private Term createTerm(int start, boolean decimal) {
    return new Term(start, index, decimal, Form.OTHER, null);
  }

  private void replaceTerm(Term term, String newSql) {
    editor.replaceRange(term.start(), term.end(), newSql);
  }

  private String getName(Term term) {
    return Names.normalize(editor.getToken(term.end() - 1).value());
  }

  private Operand toOperand(Term term) {
    return new Operand(toSql(term), term.decimal(), term.form());
  }

  private String toSql(Term term) {
    return "(" + editor.toMovableSql(term.start(), term.end()) + ")";
  }

  private static boolean isDecimal(@Nullable Object parameter) {
    return parameter instanceof BigDecimal || parameter instanceof BigInteger;
  }
}
