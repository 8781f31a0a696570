package app.dunhollow.db.tables.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A comparison of a column with placeholders or literals, by an operator, BETWEEN or IN. */
final class ColumnComparison {
  private static final Set<String> OPERATORS = Set.of("=", "==", "<", "<=", ">", ">=");
  private static final Map<String, String> MIRRORED_OPERATORS =
      Map.of("<", ">", "<=", ">=", ">", "<", ">=", "<=");

  private final List<Token> tokens;
  private final List<Token> column = new ArrayList<>();
  private final List<Token> operands = new ArrayList<>();
  private String operator = "";
  private boolean negated;
  private int index;

  private ColumnComparison(List<Token> tokens, int index) {
    this.tokens = tokens;
    this.index = index;
  }

  /**
   * Returns the comparison at {@code index}, where an expression must start, or null. The last of
   * {@code tokens} has the type END.
   */
  static @Nullable ColumnComparison parse(List<Token> tokens, int index) {
    ColumnComparison comparison = new ColumnComparison(tokens, index);
    return comparison.readComparison() && comparison.isAtEnd() ? comparison : null;
  }

  List<Token> getOperands() {
    return operands;
  }

  /** Returns the offset in the statement's text at which the comparison ends. */
  int getEndOffset() {
    return tokens.get(index - 1).end();
  }

  /**
   * Returns an expression that compares text by all of its digits. It starts with a rounded
   * comparison that holds for at least those rows, and that an index can serve.
   */
  String toExactSql(Function<Token, String> toSql, Function<Token, String> toNumberSql) {
    String name = Names.joinSql(column, ".", toSql);
    String inclusive = operator.equals("<") || operator.equals(">") ? operator + "=" : operator;
    String rounded =
        operator.equals("IN")
            // IN ignores the affinity of a list's terms, but not that of a query.
            ? String.format(
                "(%1$s IN (SELECT CAST(column1 AS NUMERIC) FROM (VALUES (%2$s))) OR %3$s)",
                name, Names.joinSql(operands, "), (", toSql), toComparisonSql(name, "IN", toSql))
            : toComparisonSql(name, inclusive, toNumberSql);
    return String.format(
        " (%s(%s AND iif(typeof(%s) = 'text', %s, %s)))",
        negated ? "NOT " : "",
        rounded,
        name,
        toComparisonSql(name + " COLLATE " + DecimalPlaceholders.COLLATION, operator, toSql),
        toComparisonSql(name, operator, toNumberSql));
  }

  private String toComparisonSql(String left, String operatorSql, Function<Token, String> toSql) {
    return left
        + " "
        + operatorSql
        + " "
        + (operator.equals("IN")
            ? "(" + Names.joinSql(operands, ", ", toSql) + ")"
            : Names.joinSql(operands, " AND ", toSql));
  }

  private boolean readComparison() {
    if (readOperand()) {
      boolean isComplete = readOperator() && readColumn();
      operator = MIRRORED_OPERATORS.getOrDefault(operator, operator);
      return isComplete;
    }
    if (!readColumn()) {
      return false;
    }
    negated = accept("NOT");
    if (accept("BETWEEN")) {
      operator = "BETWEEN";
      return readOperand() && accept("AND") && readOperand();
    }
    if (accept("IN")) {
      operator = "IN";
      boolean isValid = accept("(") && readOperand();
      while (isValid && accept(",")) {
        isValid = readOperand();
      }
      return isValid && accept(")");
    }
    return !negated && readOperator() && readOperand();
  }

  private boolean readOperator() {
    if (accept("IS")) {
      operator = "IS";
      negated = accept("NOT") != (accept("DISTINCT") && accept("FROM"));
      return true;
    }
    // The tokenizer splits an operator into its characters.
    while (operator.length() < 2 && tokens.get(index).matchesAny("=", "<", ">", "!")) {
      operator += tokens.get(index++).value();
    }
    negated = operator.equals("<>") || operator.equals("!=");
    operator = negated ? "=" : operator;
    return OPERATORS.contains(operator);
  }

  private boolean readColumn() {
    do {
      if (!tokens.get(index).isIdentifier() || tokens.get(index).matchesAny("CASE", "NOT")) {
        return false;
      }
      column.add(tokens.get(index++));
    } while (accept("."));
    return true;
  }

  private boolean readOperand() {
    Token.Type type = tokens.get(index).type();
    return (type == Token.Type.PARAMETER || type == Token.Type.LITERAL)
        && operands.add(tokens.get(index++));
  }

  /** Returns whether the next token does not continue the last operand. */
  private boolean isAtEnd() {
    Token next = tokens.get(index);
    return next.type() == Token.Type.SYMBOL ? next.matchesAny(",", ")") : !next.matches("COLLATE");
  }

  private boolean accept(String keyword) {
    boolean found = tokens.get(index).matches(keyword);
    index += found ? 1 : 0;
    return found;
  }
}
