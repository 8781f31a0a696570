package app.dunhollow.db.tables.sql;

import app.dunhollow.db.tables.sql.DecimalComparisons.Form;
import app.dunhollow.db.tables.sql.DecimalComparisons.Operand;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The expressions that {@link DecimalPlaceholders} has read, as operands of comparisons. */
final class DecimalTerms {
  /**
   * An expression.
   *
   * @param end the index after its last token
   * @param decimal whether its value, or one in its row, can be a decimal parameter
   * @param content what is in its parentheses, if it is a call, a row, a list or a query
   */
  record Term(int start, int end, boolean decimal, Form form, @Nullable Content content) {}

  /** The terms of the statement, or of one pair of parentheses. */
  static final class Content {
    final List<Term> terms = new ArrayList<>();

    /** The result columns of a query that can be a decimal. */
    final BitSet decimalColumns = new BitSet();

    final Map<Integer, String> columnNames = new HashMap<>();
    int columnCount;
    boolean isQuery;
    boolean isCompound;
    boolean comparesRows;
    final List<Term> decimalResults = new ArrayList<>();
  }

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
  List<Operand> toRow(Term term) {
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
  List<Term> listElements(Term term) {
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
  boolean isElement(Term term) {
    return editor.getToken(term.start() - 1).matchesAny("(", ",")
        && editor.getToken(term.end()).matchesAny(",", ")");
  }

  boolean isConstant(Term term) {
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
