package app.dunhollow.db.tables.sql;

import app.dunhollow.db.tables.Limits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The tokens of a statement, in which nested ranges can be replaced from the inside out. */
final class StatementEditor {
  private record Replacement(int endIndex, String sql) {}

  private static final Token NO_TOKEN = new Token(Token.Type.END, "", 0, 0);

  private final String sql;
  private final List<Token> tokens = new ArrayList<>();
  private final Map<Integer, Integer> parameterNumbers = new HashMap<>();
  private final NavigableMap<Integer, Replacement> replacements = new TreeMap<>();
  private long replacementLength;
  private boolean numbersAllPlaceholders;

  StatementEditor(String sql) {
    this.sql = sql;
    TokenStream stream = new TokenStream(sql);
    Placeholders placeholders = new Placeholders(sql);
    while (!stream.isAtEnd()) {
      Token token = stream.next();
      if (token.type() == Token.Type.PARAMETER) {
        parameterNumbers.put(tokens.size(), placeholders.getNumber(parameterNumbers.size()));
      }
      tokens.add(token);
    }
  }

  /** Returns a token of the type END for an {@code index} outside of the statement. */
  Token getToken(int index) {
    return index >= 0 && index < tokens.size() ? tokens.get(index) : NO_TOKEN;
  }

  /** Returns the number that SQLite gives the placeholder at {@code index}, or 0 if it is none. */
  int getParameterNumber(int index) {
    return parameterNumbers.getOrDefault(index, 0);
  }

  /** Replaces a range of tokens, which contains or avoids each range replaced so far. */
  void replaceRange(int startIndex, int endIndex, String newSql) {
    Map<Integer, Replacement> nested = replacements.subMap(startIndex, endIndex);
    nested.values().forEach(replacement -> replacementLength -= replacement.sql().length());
    nested.clear();
    replacementLength += newSql.length();
    checkLength(replacementLength);
    replacements.put(startIndex, new Replacement(endIndex, " " + newSql + " "));
  }

  static void checkLength(long characterCount) {
    Limits.checkLimit(
        "Statement length in characters, with its exact comparisons of decimals",
        characterCount,
        Limits.MAX_STATEMENT_CHARACTERS);
  }

  void clearReplacements() {
    replacements.clear();
    replacementLength = 0;
  }

  /** Returns the edited range with numbered placeholders, so that it can be moved or repeated. */
  String toMovableSql(int startIndex, int endIndex) {
    return toSql(startIndex, endIndex, true);
  }

  /** Call if a replacement names a later placeholder, which would renumber the anonymous ones. */
  void numberAllPlaceholders() {
    numbersAllPlaceholders = true;
  }

  String toSql() {
    return replacements.isEmpty() ? sql : toSql(0, tokens.size(), numbersAllPlaceholders);
  }

  private String toSql(int startIndex, int endIndex, boolean numbersAll) {
    StringBuilder output = new StringBuilder();
    for (int index = startIndex; index < endIndex; ) {
      Token token = tokens.get(index);
      Replacement replacement = replacements.get(index);
      output.append(
          sql, index == startIndex ? token.start() : tokens.get(index - 1).end(), token.start());
      if (replacement != null) {
        output.append(replacement.sql());
      } else if (token.type() == Token.Type.PARAMETER
          && (numbersAll || !token.value().equals("?"))) {
        output.append('?').append(getParameterNumber(index));
      } else {
        output.append(sql, token.start(), token.end());
      }
      index = replacement == null ? index + 1 : replacement.endIndex();
    }
    return output.toString();
  }
}
