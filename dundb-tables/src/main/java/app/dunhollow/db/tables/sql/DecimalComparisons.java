package app.dunhollow.db.tables.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes comparisons in which a decimal, which is text, compares with other text by all of its
 * digits, and with a number as a number.
 */
final class DecimalComparisons {
  /** The forms of an operand that matter for the use of an index. */
  enum Form {
    COLUMN,
    PLACEHOLDER,
    OTHER
  }

  /** A scalar in parentheses; {@code decimal} says whether its value can be a bound decimal. */
  record Operand(String sql, boolean decimal, Form form) {}

  /** Keeps SQLite from passing an operand's collation on to an enclosing comparison. */
  static final String DEFAULT_COLLATION_SQL = " COLLATE BINARY";

  static final String EXACT_COLLATION_SQL = " COLLATE " + DecimalPlaceholders.COLLATION;

  private DecimalComparisons() {}

  /** Compares two scalars or rows. A rounded comparison comes first, which an index can serve. */
  static String toComparisonSql(List<Operand> left, String operator, List<Operand> right) {
    boolean isEquality = Set.of("=", "==", "IS").contains(operator);
    boolean isOrdering = Set.of("<", "<=", ">", ">=").contains(operator);
    StringBuilder filters = new StringBuilder();
    List<String> leftSql = new ArrayList<>();
    List<String> rightSql = new ArrayList<>();
    for (int index = 0; index < left.size(); index++) {
      Operand first = left.get(index);
      Operand second = right.get(index);
      if (isEquality || (isOrdering && index == 0)) {
        filters.append(
            toFilterSql(first, isOrdering ? operator.charAt(0) + "=" : operator, second));
      }
      boolean convertsSecond =
          second.decimal() && !(first.decimal() && second.form() == Form.COLUMN);
      boolean convertsFirst = first.decimal() && !convertsSecond;
      leftSql.add(
          (convertsFirst ? toConvertedSql(first, second) : first.sql())
              + (convertsFirst || convertsSecond ? EXACT_COLLATION_SQL : ""));
      rightSql.add(convertsSecond ? toConvertedSql(second, first) : second.sql());
    }
    return String.format(
        "(%s((%s) %s (%s))%s)",
        filters,
        String.join(", ", leftSql),
        operator,
        String.join(", ", rightSql),
        DEFAULT_COLLATION_SQL);
  }

  /** Tests whether the scalar or row {@code left} is a result of {@code querySql}. */
  static String toMembershipSql(List<Operand> left, String querySql, boolean usesIndexes) {
    // IN applies the affinity of a compound query's last SELECT to both sides.
    String format = "(%s) IN (SELECT * FROM (%s) UNION ALL SELECT %s WHERE 0)";
    // SQLite applies it in place to the values of a group, and so would turn 3.0 into 3.
    String copyFormat = usesIndexes ? "%s" : "coalesce(%s, NULL)";
    String rounded =
        String.format(
            format,
            Names.joinSql(
                left,
                ", ",
                operand ->
                    operand.decimal() ? String.format(copyFormat, operand.sql()) : operand.sql()),
            querySql,
            Names.joinSql(left, ", ", DecimalComparisons::toAffinitySql));
    String exact =
        String.format(
            format,
            Names.joinSql(
                left, ", ", operand -> operand.decimal() ? toExactTextSql(operand) : operand.sql()),
            querySql,
            Names.joinSql(left, ", ", operand -> "NULL"));
    String hasText =
        Names.joinSql(left, " OR ", operand -> operand.decimal() ? toIsTextSql(operand) : "0");
    StringBuilder filters = new StringBuilder();
    // SQLite uses no index for a row and a compound query.
    for (int index = 0; left.size() > 1 && index < left.size(); index++) {
      if (left.get(index).form() == Form.COLUMN) {
        filters
            .append(
                String.format(
                    format,
                    left.get(index).sql(),
                    toColumnSql(querySql, left.size(), index),
                    toAffinitySql(left.get(index))))
            .append(" AND ");
        StatementEditor.checkLength(filters.length());
      }
    }
    return String.format(
        "(%s%s AND iif(%s, %s, 1)%s)", filters, rounded, hasText, exact, DEFAULT_COLLATION_SQL);
  }

  /** Returns a query of the column {@code index} of {@code querySql}. */
  static String toColumnSql(String querySql, int columnCount, int index) {
    String names =
        IntStream.range(0, columnCount)
            .mapToObj(position -> "c" + position)
            .collect(Collectors.joining(", "));
    return "WITH exact_row("
        + names
        + ") AS ("
        + querySql
        + ") SELECT c"
        + index
        + " FROM exact_row";
  }

  /** Returns {@code operand} as text if {@code other} is text, and otherwise as a number. */
  static String toConvertedSql(Operand operand, Operand other) {
    return String.format(
        "iif(%s, CAST(%s AS TEXT), %s)", toIsTextSql(other), operand.sql(), toNumberSql(operand));
  }

  /** Returns text that sorts by the value of {@code operand}, whether that is a number or text. */
  private static String toExactTextSql(Operand operand) {
    return "CAST(" + operand.sql() + " AS TEXT)" + EXACT_COLLATION_SQL;
  }

  /** Converts {@code sql} to the number that a literal would be, unless it is other text. */
  static String toLiteralTypeSql(String sql) {
    return String.format("iif(%1$s = CAST(%1$s AS NUMERIC), %1$s + 0, %1$s)", sql);
  }

  private static String toNumberSql(Operand operand) {
    return "CAST(" + operand.sql() + " AS NUMERIC)";
  }

  private static String toAffinitySql(Operand operand) {
    return operand.decimal() ? "CAST(NULL AS NUMERIC)" : "NULL";
  }

  private static String toIsTextSql(Operand operand) {
    return "typeof(" + operand.sql() + ") = 'text'";
  }

  /** Returns conditions, each followed by AND, that hold for at least the rows of the exact one. */
  private static String toFilterSql(Operand first, String operator, Operand second) {
    String separator = " " + operator + " ";
    if (first.form() == Form.OTHER || second.form() == Form.OTHER) {
      return "";
    }
    if (!first.decimal() && !second.decimal()) {
      return first.sql() + separator + second.sql() + " AND ";
    }
    return (first.form() == Form.COLUMN && second.decimal()
            ? first.sql() + separator + toRoundedSql(second) + " AND "
            : "")
        + (second.form() == Form.COLUMN && first.decimal()
            ? toRoundedSql(first) + separator + second.sql() + " AND "
            : "");
  }

  /** A column can also hold other text, which a numeric affinity keeps, unlike a CAST. */
  private static String toRoundedSql(Operand operand) {
    return operand.form() == Form.PLACEHOLDER
        ? toNumberSql(operand)
        : "(SELECT " + operand.sql() + " UNION ALL SELECT CAST(NULL AS NUMERIC))";
  }
}
