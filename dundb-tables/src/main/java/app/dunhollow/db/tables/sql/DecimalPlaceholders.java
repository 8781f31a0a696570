package app.dunhollow.db.tables.sql;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.sql.DecimalCasts.Reason;
import app.dunhollow.db.tables.sql.DecimalComparisons.Form;
import app.dunhollow.db.tables.sql.DecimalComparisons.Operand;
import app.dunhollow.db.tables.sql.DecimalTerms.Content;
import app.dunhollow.db.tables.sql.DecimalTerms.Term;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes decimal parameters compare as numbers. A decimal is bound as text, so that a TEXT column
 * keeps all of its digits, but SQLite orders text after every number. So this class follows each
 * decimal through the expressions and queries that return it unchanged, and replaces the
 * comparisons that it reaches by {@link DecimalComparisons}. Where it cannot follow one, {@link
 * DecimalCasts} makes it a number. It leaves invalid SQL to SQLite. See journal/bound-values.md.
 */
public final class DecimalPlaceholders {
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

  /** The functions that read or return an argument's text as it is. */
  private static final Set<String> TEXT_FUNCTIONS =
      Set.of(
          "coalesce ifnull iif if concat concat_ws format printf group_concat string_agg hex instr length lower upper ltrim rtrim trim quote replace substr substring like glob"
              .split(" ", -1));

  /** A query can precede or follow the uses of its columns, so each pass follows one more. */
  private static final int MAX_PASS_COUNT = 10;

  /** Bounds the stack of the recursive descent. */
  private static final int MAX_DEPTH = 250;

  private final StatementEditor editor;
  private final List<? extends @Nullable Object> parameters;

  private final DecimalTerms terms;
  private final DecimalScopes scopes;
  private final DecimalCasts casts;

  private int index;
  private int depth;

  private DecimalPlaceholders(String sql, List<? extends @Nullable Object> parameters) {
    editor = new StatementEditor(sql);
    terms = new DecimalTerms(editor);
    scopes = new DecimalScopes(editor);
    casts = new DecimalCasts(editor);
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
    int findingCount = -1;
    for (int pass = 0;
        pass < MAX_PASS_COUNT && findingCount < scopes.countFindings() + casts.countFindings();
        pass++) {
      findingCount = scopes.countFindings() + casts.countFindings();
      index = 0;
      editor.clearReplacements();
      readContent();
    }
    return editor.toSql();
  }

  /** Reads up to the closing parenthesis, or the end. */
  private Content readContent() {
    Content content = new Content();
    Token opener = peek(-2);
    scopes.openScope(index);
    String clause = "";
    int column = 0;
    while (peek(0).type() != Token.Type.END && !peek(0).matches(")")) {
      Token previous = peek(-1);
      if (peek(0).matchesAny(CLAUSE_KEYWORDS)) {
        clause = peek(0).value().toUpperCase(Locale.ROOT);
        content.isCompound |= peek(0).matchesAny("UNION", "EXCEPT", "INTERSECT");
        content.comparesRows |=
            depth > 0
                && peek(0).matchesAny("UNION", "EXCEPT", "INTERSECT")
                && !peek(1).matches("ALL");
        content.isQuery |= peek(0).matchesAny("SELECT", "VALUES");
        column = 0;
      }
      if (previous.matches("SELECT") && peek(0).matches("*") && peek(1).matches("FROM")) {
        content.decimalColumns.or(scopes.getDecimalColumns(index + 2));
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
            scopes.addColumn(name);
          }
        });
    for (Term result : content.decimalResults) {
      if (content.comparesRows) {
        casts.addTerm(result, Reason.ROW_COMPARISON);
      } else if (opener.matchesAny("FROM", "JOIN", "AS", "MATERIALIZED")) {
        casts.addTerm(result, Reason.DERIVED_TABLE);
      }
    }
    scopes.closeScope();
    return content;
  }

  private void addTerm(Content content, String clause, int column, Term term) {
    Token previous = editor.getToken(term.start() - 1);
    if (previous.matches("DISTINCT")) {
      content.comparesRows |= depth > 0;
      if (!content.isQuery) {
        casts.addTerm(term, Reason.ROW_COMPARISON);
      }
    }
    if (previous.matches("JOIN") || (clause.equals("FROM") && previous.matchesAny("FROM", ","))) {
      scopes.addSource(term.start(), term.end());
      casts.addTerm(term, Reason.DERIVED_TABLE);
    } else if (clause.equals("SELECT")) {
      content.columnCount = column + 1;
      if (term.decimal()) {
        content.decimalResults.add(term);
        content.decimalColumns.set(column);
      }
      if (term.form() == Form.COLUMN && !content.isCompound) {
        content.columnNames.put(column, getName(term));
      }
    } else if (clause.equals("VALUES") && previous.matchesAny("VALUES", ",")) {
      List<Term> row = terms.listElements(term);
      content.columnCount = row.size();
      for (int position = 0; position < row.size(); position++) {
        content.columnNames.putIfAbsent(position, "column" + (position + 1));
        if (row.get(position).decimal()) {
          content.decimalResults.add(row.get(position));
          content.decimalColumns.set(position);
        }
      }
    } else if (clause.equals("BY") && term.form() != Form.COLUMN) {
      casts.addTerm(term, Reason.NUMERIC_USE);
      // A literal is the position of a result.
      String position = editor.getToken(term.start()).value();
      content.comparesRows |=
          position.matches("[1-9][0-9]{0,4}")
              && previous.matchesAny("BY", ",")
              && content.decimalColumns.get(Integer.parseInt(position) - 1);
    } else if (clause.equals("BY")
        && content.isQuery
        && (term.decimal() || isDecimalResult(content, term))) {
      content.comparesRows |= content.isCompound;
      // The ORDER BY of a compound query must name its columns.
      replaceTerm(
          term,
          content.isCompound
              ? terms.toSql(term) + DecimalComparisons.EXACT_COLLATION_SQL
              : DecimalComparisons.toExactTextSql(terms.toOperand(term)));
    } else if (previous.matchesAny("AS", "MATERIALIZED")
        && term.content() != null
        && !content.terms.isEmpty()) {
      // A common table expression, which can have a column list.
      Term name = content.terms.get(content.terms.size() - 1);
      scopes.addCommonTable(name.start(), term.content().decimalColumns);
      Content header = name.content();
      for (int position = 0; header != null && position < header.terms.size(); position++) {
        if (term.content().decimalColumns.get(position)) {
          scopes.addColumn(getName(header.terms.get(position)));
        }
      }
    }
  }

  private boolean isDecimalResult(Content query, Term name) {
    return name.end() == name.start() + 1
        && query.decimalColumns.stream()
            .anyMatch(column -> getName(name).equals(query.columnNames.get(column)));
  }

  private Term readEquality() {
    Term left = readOrdering();
    while (true) {
      boolean negated = peek(1).matchesAny("IN", "BETWEEN") && accept("NOT");
      String prefix = negated ? "(NOT " : "(";
      if (accept("IN")) {
        Term right = readPrimary();
        left = endComparison(left, prefix, terms.toMembershipSql(left, right));
      } else if (accept("BETWEEN")) {
        Term low = readOrdering();
        if (peek(0).matchesAny("PRECEDING", "FOLLOWING", "ROW")) {
          // The frame of a window.
          return createTerm(left.start(), false);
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
    if (editor.getToken(start).matches("+") || peek(0).matchesAny("PRECEDING", "FOLLOWING")) {
      casts.addTerm(term, Reason.NUMERIC_USE);
    }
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
      decimal |= term.decimal() && terms.isElement(term);
    }
    boolean isSingle = content.terms.size() == 1 && terms.isElement(content.terms.get(0));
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
      if (decimal && casts.needsCast(start, requireNonNull(parameters.get(number - 1)))) {
        editor.replaceRange(start, index, "CAST(?" + number + " AS NUMERIC)");
      }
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
    return new Term(start, index, scopes.isDecimalColumn(index - 1), Form.COLUMN, null);
  }

  private Term readCall(int start) {
    String name = Names.normalize(editor.getToken(start).value());
    Content content = requireNonNull(readParentheses().content());
    List<Term> arguments = new ArrayList<>(content.terms);
    arguments.removeIf(term -> !terms.isElement(term));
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
      Term variable =
          arguments.stream()
              .filter(term -> !terms.isConstant(term))
              .min(Comparator.comparing(Term::decimal))
              .orElse(null);
      if (variable != null && arguments.size() == 1) {
        casts.addTerm(variable, Reason.ROW_COMPARISON);
      }
      Operand other = variable == null ? null : terms.toOperand(variable);
      for (Term term : arguments) {
        Operand operand = terms.toOperand(term);
        replaceTerm(
            term,
            other == null
                ? DecimalComparisons.toExactTextSql(operand)
                : (term.decimal() && !term.equals(variable)
                        ? DecimalComparisons.toConvertedSql(operand, other)
                        : operand.sql())
                    + DecimalComparisons.EXACT_COLLATION_SQL);
      }
      return true;
    }
    for (Term term : arguments) {
      if (!term.decimal() || TEXT_FUNCTIONS.contains(name)) {
        continue;
      }
      if (term.form() == Form.PLACEHOLDER && name.startsWith("json")) {
        // A JSON number keeps every digit.
        replaceTerm(term, "json" + terms.toSql(term));
      } else if (term.form() == Form.COLUMN && name.startsWith("json")) {
        replaceTerm(term, DecimalComparisons.toNumberSql(terms.toOperand(term)));
      } else {
        casts.addTerm(term, Reason.NUMERIC_USE);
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
        && terms.listElements(base).size() == 1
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
    Operand operand = terms.toOperand(base);
    for (Term candidate : candidates) {
      if (base.decimal() || candidate.decimal()) {
        replaceTerm(
            candidate, DecimalComparisons.toConvertedSql(terms.toOperand(candidate), operand));
      }
    }
    replaceTerm(base, operand.sql() + DecimalComparisons.EXACT_COLLATION_SQL);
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

  private static boolean isDecimal(@Nullable Object parameter) {
    return parameter instanceof BigDecimal || parameter instanceof BigInteger;
  }

  private @Nullable String toComparisonSql(Term left, String operator, Term right) {
    casts.addComparedTerm(left);
    casts.addComparedTerm(right);
    return terms.toComparisonSql(left, operator, right);
  }
}
