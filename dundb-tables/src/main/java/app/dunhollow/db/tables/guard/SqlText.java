package app.dunhollow.db.tables.guard;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.TokenStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The tokens of a statement or of a part of a definition, with their matching parentheses. */
final class SqlText {
  private static final Token NO_TOKEN = new Token(Token.Type.END, "", 0, 0);

  /** Whether another member may have written this text. */
  final boolean isSchema;

  /** Only a trigger's own RAISE is rewritten so that it cannot end the transaction. */
  final boolean allowsRaise;

  private final List<Token> tokens;
  private final int[] lastIndexes;

  SqlText(String sql, boolean isSchema) {
    this(sql, isSchema, false);
  }

  SqlText(String sql, boolean isSchema, boolean allowsRaise) {
    this(readTokens(sql), isSchema, allowsRaise);
  }

  SqlText(List<Token> tokens, boolean isSchema, boolean allowsRaise) {
    this.allowsRaise = allowsRaise;
    this.isSchema = isSchema;
    this.tokens = tokens;
    lastIndexes = new int[tokens.size()];
    Deque<Integer> openIndexes = new ArrayDeque<>();
    for (int index = 0; index < tokens.size(); index++) {
      lastIndexes[index] = index;
      if (tokens.get(index).matches("(")) {
        lastIndexes[index] = tokens.size();
        openIndexes.push(index);
        if (openIndexes.size() > Limits.MAX_PARENTHESIS_DEPTH) {
          throw new InvalidSqlException(
              "Depth of parentheses exceeds the limit " + Limits.MAX_PARENTHESIS_DEPTH);
        }
      } else if (tokens.get(index).matches(")") && !openIndexes.isEmpty()) {
        lastIndexes[openIndexes.pop()] = index;
      }
    }
  }

  /** A definition gets half of the stack, because it must also fit on other members' threads. */
  int scaleHeight(int height) {
    return isSchema ? 2 * height : height;
  }

  int getTokenCount() {
    return tokens.size();
  }

  /** Returns an END token if {@code index} is out of range. */
  Token getToken(int index) {
    return index >= 0 && index < tokens.size() ? tokens.get(index) : NO_TOKEN;
  }

  /**
   * Returns the index of the parenthesis that closes the one at {@code index}, or else {@code
   * index}.
   */
  int getLastIndex(int index) {
    return index < tokens.size() ? lastIndexes[index] : index;
  }

  boolean startsSubquery(int index) {
    return getToken(index).matches("(")
        && getToken(index + 1).matchesAny("SELECT", "VALUES", "WITH");
  }

  private static List<Token> readTokens(String sql) {
    List<Token> tokens = new ArrayList<>();
    for (TokenStream stream = new TokenStream(sql); !stream.isAtEnd(); ) {
      tokens.add(stream.next());
    }
    return tokens;
  }
}
