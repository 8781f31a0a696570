package app.dunhollow.db.tables.sql;

import app.dunhollow.db.tables.sql.DecimalComparisons.Form;
import app.dunhollow.db.tables.sql.DecimalComparisons.Operand;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The expressions that {@link DecimalPlaceholders} has read, as operands of comparisons. */
final class DecimalTerms {
  /**
   * An expression.
   *
   * @param end the index after its last token
   * @param flow its values, or those of all elements of its row
   * @param content what is in its parentheses, if it is a call, a row, a list or a query
   */
  record Term(int start, int end, DecimalFlow flow, Form form, @Nullable Content content) {
    boolean decimal() {
      return flow.hasDecimals();
    }
  }

  /** The terms of the statement, or of one pair of parentheses. */
  static final class Content {
    final List<Term> terms = new ArrayList<>();

    /** The result columns of a query. */
    final List<DecimalScopes.Column> columns = new ArrayList<>();

    /** The sources of a parenthesized join. */
    final List<DecimalScopes.Source> sources = new ArrayList<>();

    boolean isQuery;
  }

  /** Whether the current clause selects the rows of tables, before they are grouped. */
  boolean usesIndexes;

  private final StatementEditor editor;

  DecimalTerms(StatementEditor editor) {
    this.editor = editor;
  }

  /** Returns null if the comparison needs no change. */
  @Nullable String toComparisonSql(Term left, String operator, Term right) {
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
  @Nullable String toMembershipSql(Term left, Term right) {
    Content content = right.content();
    if ((!left.decimal() && !right.decimal())
        || content == null
        || !editor.getToken(right.start()).matches("(")) {
      return null;
    }
    if (content.isQuery) {
      return toMembershipSql(
          left, content.columns, editor.toMovableSql(right.start() + 1, right.end() - 1));
    }
    BitSet decimalColumns = new BitSet();
    List<String> constantRows = new ArrayList<>();
    List<String> texts = new ArrayList<>();
    List<String> conditions = new ArrayList<>();
    long length = 0;
    for (Term term : listArguments(right)) {
      if (!left.decimal() && term.flow().hasOnlyValuesOf(DecimalFlow.OtherValues.TEXT)) {
        // These compare by the collation of the left operand.
        texts.add(toSql(term));
      } else if (isConstant(term)) {
        List<Operand> row = toRow(term);
        IntStream.range(0, row.size())
            .filter(position -> row.get(position).decimal())
            .forEach(decimalColumns::set);
        constantRows.add("(" + Names.joinSql(row, ", ", Operand::sql) + ")");
      } else {
        // An aggregate would change its meaning in a subquery.
        String exactSql = toComparisonSql(left, "=", term);
        String equality = exactSql == null ? toSql(left) + " = " + toSql(term) : exactSql;
        length += equality.length();
        StatementEditor.checkLength(length);
        conditions.add(equality);
      }
    }
    if (!constantRows.isEmpty()) {
      conditions.add(
          toMembershipSql(left, decimalColumns, "VALUES " + String.join(", ", constantRows)));
    }
    if (!texts.isEmpty()) {
      conditions.add(toSql(left) + " IN (" + String.join(", ", texts) + ")");
    }
    return conditions.isEmpty() ? null : "(" + String.join(" OR ", conditions) + ")";
  }

  /** Returns null if neither {@code left} nor the {@code columns} of the query have a decimal. */
  @Nullable String toMembershipSql(Term left, List<DecimalScopes.Column> columns, String querySql) {
    BitSet decimalColumns = new BitSet();
    for (int position = 0; position < columns.size(); position++) {
      decimalColumns.set(position, columns.get(position).flow().hasDecimals());
    }
    return left.decimal() || !decimalColumns.isEmpty()
        ? toMembershipSql(left, decimalColumns, querySql)
        : null;
  }

  private String toMembershipSql(Term left, BitSet decimalColumns, String querySql) {
    List<Operand> row = toRow(left);
    for (int position = 0; position < row.size(); position++) {
      if (decimalColumns.get(position)) {
        row.set(position, new Operand(row.get(position).sql(), true, row.get(position).form()));
      }
    }
    return DecimalComparisons.toMembershipSql(row, querySql, usesIndexes);
  }

  /** Returns the scalars of a row value or of a query's first row, or else {@code term} itself. */
  List<Operand> toRow(Term term) {
    List<Operand> row = new ArrayList<>();
    Content query = term.content();
    if (query == null || query.columns.size() < 2 || !editor.getToken(term.start()).matches("(")) {
      listElements(term).forEach(element -> row.add(toOperand(element)));
      return row;
    }
    String querySql = editor.toMovableSql(term.start() + 1, term.end() - 1);
    for (int position = 0; position < query.columns.size(); position++) {
      String sql =
          "(" + DecimalComparisons.toColumnSql(querySql, query.columns.size(), position) + ")";
      StatementEditor.checkLength((long) query.columns.size() * sql.length());
      row.add(new Operand(sql, query.columns.get(position).flow().hasDecimals(), Form.OTHER));
    }
    return row;
  }

  /** Returns the elements of a row value, or else {@code term} itself. */
  List<Term> listElements(Term term) {
    List<Term> elements = listArguments(term);
    return elements.size() > 1 ? elements : List.of(term);
  }

  /** Splits a parenthesized list at its commas. Any other term has no arguments. */
  List<Term> listArguments(Term list) {
    List<Term> arguments = new ArrayList<>();
    Content content = list.content();
    if (content == null || content.isQuery || !editor.getToken(list.start()).matches("(")) {
      return arguments;
    }
    int start = list.start() + 1;
    start += editor.getToken(start).matchesAny("DISTINCT", "ALL") ? 1 : 0;
    for (Term part : content.terms) {
      Token next = editor.getToken(part.end());
      if (next.matchesAny(",", ")", "AS", "ORDER")) {
        arguments.add(
            part.start() == start
                ? part
                : new Term(start, part.end(), DecimalFlow.ANY, Form.OTHER, null));
        start = part.end() + 1;
        if (!next.matches(",")) {
          break;
        }
      }
    }
    return arguments;
  }

  private boolean isConstant(Term term) {
    return IntStream.range(term.start(), term.end())
        .mapToObj(editor::getToken)
        .noneMatch(token -> token.isIdentifier() && !token.matches("NULL"));
  }

  Operand toOperand(Term term) {
    return new Operand(toSql(term), term.decimal(), term.form());
  }

  String toSql(Term term) {
    return "(" + editor.toMovableSql(term.start(), term.end()) + ")";
  }
}
