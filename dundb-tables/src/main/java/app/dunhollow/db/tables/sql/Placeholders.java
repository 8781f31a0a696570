package app.dunhollow.db.tables.sql;

import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.InvalidSqlException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/** The placeholders of a statement, whose parts run as separate statements. */
public final class Placeholders {
  /** Starts the name that a placeholder gets in {@link #getText}; its number follows. */
  private static final String NAME_PREFIX = ":p";

  /** A placeholder that no statement of an application has. */
  public static final String INTERNAL_NAME = NAME_PREFIX + 0;

  private final String sql;
  private final List<Token> tokens;

  /** SQLite's number of each of {@link #tokens}, starting at 1. */
  private final List<Integer> numbers = new ArrayList<>();

  public Placeholders(String sql) {
    this.sql = sql;
    tokens = listTokens(sql);
    Map<String, Integer> numbersByName = new HashMap<>();
    int highest = 0;
    for (Token token : tokens) {
      String name = token.value();
      int next = highest + 1;
      int number =
          name.equals("?")
              ? next
              : name.startsWith("?")
                  ? parseNumber(name)
                  : numbersByName.computeIfAbsent(name, unused -> next);
      numbers.add(number);
      highest = Math.max(highest, number);
    }
  }

  /** Returns the number of the placeholder at {@code index} among the placeholders. */
  int getNumber(int index) {
    return numbers.get(index);
  }

  /** Returns the count of the parameters that the statement up to offset {@code end} takes. */
  public int countParameters(int end) {
    int count = 0;
    for (int index = 0; index < tokens.size() && tokens.get(index).start() < end; index++) {
      count = Math.max(count, numbers.get(index));
    }
    return count;
  }

  /** Returns a part of the statement, in which each placeholder is named after its number. */
  public String getText(int start, int end) {
    return getText(start, end, number -> NAME_PREFIX + number);
  }

  /** Returns the statement with {@code toSql} of each placeholder's number in its place. */
  public String replaceAll(IntFunction<String> toSql) {
    return getText(0, sql.length(), toSql);
  }

  private String getText(int start, int end, IntFunction<String> toSql) {
    StringBuilder text = new StringBuilder();
    int offset = start;
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (token.start() >= start && token.end() <= end) {
        text.append(sql, offset, token.start())
            .append(' ')
            .append(toSql.apply(numbers.get(index)))
            .append(' ');
        offset = token.end();
      }
    }
    return text.append(sql, offset, end).toString();
  }

  /**
   * Returns the original number of each parameter of {@code partSql}, whose placeholders come from
   * {@link #getText}. That of {@link #INTERNAL_NAME} is 0.
   */
  public static List<Integer> listNumbers(String partSql) {
    Set<Integer> partNumbers = new LinkedHashSet<>();
    listTokens(partSql)
        .forEach(
            token ->
                partNumbers.add(Integer.valueOf(token.value().substring(NAME_PREFIX.length()))));
    return new ArrayList<>(partNumbers);
  }

  /** Throws unless {@code parameterCount} equals {@code placeholderCount}. */
  public static void checkCount(int placeholderCount, int parameterCount) {
    if (placeholderCount != parameterCount) {
      throw new InvalidRequestException(
          "The statement has "
              + placeholderCount
              + " placeholders, but "
              + parameterCount
              + " parameters");
    }
  }

  private static int parseNumber(String name) {
    if (!name.matches("\\?0*[1-9][0-9]{0,8}")) {
      throw new InvalidSqlException("The number of placeholder " + name + " is out of range");
    }
    return Integer.parseInt(name.substring(1));
  }

  private static List<Token> listTokens(String text) {
    List<Token> placeholders = new ArrayList<>();
    Tokenizer tokenizer = new Tokenizer(text);
    for (Token token = tokenizer.readToken();
        token.type() != Token.Type.END;
        token = tokenizer.readToken()) {
      if (token.type() == Token.Type.PARAMETER) {
        placeholders.add(token);
      }
    }
    return placeholders;
  }
}
