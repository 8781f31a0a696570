package app.dunhollow.db.tables.sql;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes decimal parameters compare as numbers. A decimal is bound as text, so that a TEXT column
 * keeps all of its digits, but SQLite orders text after every number. So a placeholder gets a CAST
 * unless its value is stored or returned as it is. That would round the text of a column too, so a
 * {@link ColumnComparison} also compares by {@link #COLLATION}. See journal/bound-values.md.
 */
public final class DecimalPlaceholders {
  /** What happens to the terms of a clause or of a parenthesized list. */
  private enum Context {
    ASSIGNMENTS,
    RESULT,
    IN_LIST,
    OPERAND
  }

  /** The collation that orders the texts of numbers by their exact values. */
  public static final String COLLATION = "exact_decimal";

  /** The decimal digits that a REAL always preserves. */
  private static final int REAL_PRECISION = 15;

  private static final Token NO_TOKEN = new Token(Token.Type.END, "", 0, 0);

  private final List<Token> tokens = new ArrayList<>();
  private final Deque<Context> outerContexts = new ArrayDeque<>();
  private final Map<String, Integer> numbersByName = new HashMap<>();
  private final Map<Token, Integer> numbersByToken = new HashMap<>();
  private final Map<Token, BigDecimal> decimalsByToken = new HashMap<>();

  /** The depth in parentheses of each BETWEEN that lacks its AND. */
  private final Deque<Integer> betweenDepths = new ArrayDeque<>();

  private Context context = Context.OPERAND;
  private int highestNumber;

  private DecimalPlaceholders(String sql) {
    for (TokenStream stream = new TokenStream(sql); !stream.isAtEnd(); ) {
      tokens.add(stream.next());
    }
    tokens.add(NO_TOKEN);
  }

  /** Returns the statement to run for {@code sql} with {@code parameters}. */
  public static String addCasts(String sql, List<? extends @Nullable Object> parameters) {
    for (Object parameter : parameters) {
      if (toDecimal(parameter) != null) {
        return new DecimalPlaceholders(sql).rewriteStatement(sql, parameters);
      }
    }
    return sql;
  }

  private String rewriteStatement(String sql, List<? extends @Nullable Object> parameters) {
    for (Token token : tokens) {
      if (token.type() == Token.Type.PARAMETER) {
        int number = assignNumber(token.value());
        numbersByToken.put(token, number);
        if (number > 0 && number <= parameters.size()) {
          decimalsByToken.computeIfAbsent(token, unused -> toDecimal(parameters.get(number - 1)));
        }
      }
    }
    StringBuilder output = new StringBuilder();
    int copiedEnd = 0;
    boolean startsExpression = false;
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      ColumnComparison comparison = startsExpression ? ColumnComparison.parse(tokens, index) : null;
      updateContext(index);
      startsExpression = precedesExpression(index);
      if (token.start() < copiedEnd) {
        continue;
      }
      if (comparison != null
          && comparison.getOperands().stream().anyMatch(decimalsByToken::containsKey)) {
        output.append(sql, copiedEnd, token.start()).append(toExactSql(sql, comparison));
        copiedEnd = comparison.getEndOffset();
        continue;
      }
      BigDecimal value = decimalsByToken.get(token);
      if (value == null || (startsResult(index) && endsTerm(index))) {
        continue;
      }
      boolean isListTerm =
          context == Context.IN_LIST && getToken(index - 1).matchesAny("(", ",") && endsTerm(index);
      // Rounding would make different values equal.
      if (!isExactAsNumber(value) && (isListTerm || isEqualityOperand(index))) {
        continue;
      }
      // IN ignores the affinity of a CAST, so a TEXT column needs the text too.
      output
          .append(sql, copiedEnd, token.start())
          .append(" CAST(" + token.value() + " AS NUMERIC)");
      output.append(isListTerm ? ", ?" + numbersByToken.get(token) : "");
      copiedEnd = token.end();
    }
    return output.append(sql, copiedEnd, sql.length()).toString();
  }

  private String toExactSql(String sql, ColumnComparison comparison) {
    Function<Token, String> toSql =
        token ->
            token.type() == Token.Type.PARAMETER && token.value().equals("?")
                ? "?" + numbersByToken.get(token)
                : sql.substring(token.start(), token.end());
    return comparison.toExactSql(
        toSql,
        token ->
            decimalsByToken.containsKey(token)
                ? "CAST(" + toSql.apply(token) + " AS NUMERIC)"
                : toSql.apply(token));
  }

  /** Returns whether no operator binds the term after {@code index} as closely as a comparison. */
  private boolean precedesExpression(int index) {
    Token token = tokens.get(index);
    if (token.matches("BETWEEN")) {
      betweenDepths.push(outerContexts.size());
    } else if (token.matches("AND")) {
      return !betweenDepths.remove(outerContexts.size());
    }
    return token.matchesAny(
            "(",
            "OR",
            "WHERE",
            "ON",
            "HAVING",
            "CASE",
            "WHEN",
            "THEN",
            "ELSE",
            "SELECT",
            "DISTINCT",
            "BY",
            "RETURNING")
        || (token.matches("NOT") && !getToken(index - 1).matches("IS"))
        || (token.matches(",") && context != Context.ASSIGNMENTS);
  }

  private void updateContext(int index) {
    Token token = tokens.get(index);
    if (token.matches("(")) {
      Token previous = getToken(index - 1);
      boolean isResult =
          startsResult(previous.matchesAny("COALESCE", "IFNULL") ? index - 1 : index);
      outerContexts.push(context);
      context =
          isResult ? Context.RESULT : previous.matches("IN") ? Context.IN_LIST : Context.OPERAND;
    } else if (token.matches(")") && !outerContexts.isEmpty()) {
      context = outerContexts.pop();
    } else if (token.matches("SET")) {
      context = Context.ASSIGNMENTS;
    } else if (token.matchesAny("SELECT", "VALUES")) {
      context = outerContexts.isEmpty() ? Context.RESULT : Context.OPERAND;
    } else if (token.matchesAny("FROM", "WHERE") && !getToken(index - 1).matches("DISTINCT")) {
      context = Context.OPERAND;
    }
  }

  /** Returns the number of the next {@code placeholder}, by SQLite's rules. */
  private int assignNumber(String placeholder) {
    int number;
    if (placeholder.equals("?")) {
      number = highestNumber + 1;
    } else if (placeholder.matches("\\?[0-9]{1,9}")) {
      number = Integer.parseInt(placeholder.substring(1));
    } else {
      number = numbersByName.computeIfAbsent(placeholder, name -> highestNumber + 1);
    }
    highestNumber = Math.max(highestNumber, number);
    return number;
  }

  private boolean startsResult(int index) {
    boolean followsAssignment =
        getToken(index - 1).matches("=") && getToken(index - 3).matchesAny("SET", ",");
    return (context == Context.RESULT || context == Context.ASSIGNMENTS)
        && (followsAssignment
            || getToken(index - 1).matchesAny("(", ",", "SELECT", "VALUES", "THEN", "ELSE"));
  }

  private boolean endsTerm(int index) {
    Token next = getToken(index + 1);
    return next.type() == Token.Type.SYMBOL
        ? next.matchesAny(",", ")")
        : !next.matchesAny("IN", "IS", "NOT", "BETWEEN");
  }

  /** The tokenizer splits an operator into its characters. */
  private boolean isEqualityOperand(int index) {
    boolean followsInequality = getToken(index - 2).matchesAny("<", ">");
    return getToken(index - 1).matches(followsInequality ? ">" : "=")
        || getToken(index - 1).matchesAny("IS", "NOT")
        || getToken(index + 1).matchesAny("=", "!", "IS")
        || (getToken(index + 1).matches("<") && getToken(index + 2).matches(">"));
  }

  private Token getToken(int index) {
    return index >= 0 && index < tokens.size() ? tokens.get(index) : NO_TOKEN;
  }

  private static boolean isExactAsNumber(BigDecimal value) {
    if (value.scale() == 0) {
      // Beyond 64 bits, the neighbours of an integer round to the same REAL.
      return value.unscaledValue().bitLength() < Long.SIZE;
    }
    return value.stripTrailingZeros().precision() <= REAL_PRECISION
        || value.compareTo(BigDecimal.valueOf(value.longValue())) == 0
        || (Double.isFinite(value.doubleValue())
            && value.compareTo(BigDecimal.valueOf(value.doubleValue())) == 0);
  }

  private static @Nullable BigDecimal toDecimal(@Nullable Object parameter) {
    if (parameter instanceof BigInteger integer) {
      return new BigDecimal(integer);
    }
    return parameter instanceof BigDecimal decimal ? decimal : null;
  }
}
