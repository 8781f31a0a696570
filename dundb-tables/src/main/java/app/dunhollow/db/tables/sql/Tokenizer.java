package app.dunhollow.db.tables.sql;

import app.dunhollow.db.error.InvalidSqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Splits SQL at the same quotes and comments as SQLite does. The driver has no authorizer, so every
 * guard relies on that agreement.
 */
public final class Tokenizer {
  private static final char BYTE_ORDER_MARK = 0xFEFF;

  private final String sql;
  private int offset;

  public Tokenizer(String sql) {
    this.sql = sql;
  }

  /**
   * Splits {@code script} at its semicolons outside of triggers, and drops the parts that have no
   * token.
   */
  public static List<String> splitScript(String script) {
    List<String> statements = new ArrayList<>();
    splitScript(script, (sql, lineNumber) -> statements.add(sql));
    return statements;
  }

  /** Passes each part to {@code visitor}, with the number of its first line. */
  public static void splitScript(String script, ObjIntConsumer<String> visitor) {
    int lineNumber = 1;
    int countedEnd = 0;
    Tokenizer tokenizer = new Tokenizer(script);
    StatementBoundary boundary = new StatementBoundary();
    for (Token token = tokenizer.readToken();
        token.type() != Token.Type.END;
        token = tokenizer.readToken()) {
      int start = token.start();
      int end = start;
      for (;
          token.type() != Token.Type.END && !boundary.addToken(token);
          token = tokenizer.readToken()) {
        end = token.end();
      }
      for (; countedEnd < start; countedEnd++) {
        lineNumber += script.charAt(countedEnd) == '\n' ? 1 : 0;
      }
      if (end > start) {
        visitor.accept(script.substring(start, end), lineNumber);
      }
    }
  }

  /** Returns whether the last token of {@code script} ends a statement. */
  public static boolean isCompleteScript(String script) {
    Tokenizer tokenizer = new Tokenizer(script);
    StatementBoundary boundary = new StatementBoundary();
    boolean complete = false;
    for (Token token = tokenizer.readToken();
        token.type() != Token.Type.END;
        token = tokenizer.readToken()) {
      complete = boundary.addToken(token);
    }
    return complete;
  }

  public Token readToken() {
    skipSpaceAndComments();
    int start = offset;
    if (offset == sql.length()) {
      return createToken(Token.Type.END, start);
    }
    char first = sql.charAt(offset++);
    if (first == '\'' || first == '"' || first == '`' || first == '[') {
      return readQuoted(
          first == '\'' ? Token.Type.STRING : Token.Type.QUOTED_NAME,
          start,
          first == '[' ? ']' : first);
    }
    if ((first == 'x' || first == 'X') && peek(0) == '\'') {
      int quoteIndex = sql.indexOf('\'', offset + 1);
      offset = quoteIndex < 0 ? sql.length() : quoteIndex + 1;
      return createToken(quoteIndex < 0 ? Token.Type.UNTERMINATED : Token.Type.LITERAL, start);
    }
    if (isDigit(first) || (first == '.' && isDigit(peek(0)))) {
      return readNumber(start);
    }
    boolean parameter = "?:@$#".indexOf(first) >= 0;
    if (!parameter && !isWordCharacter(first)) {
      return createToken(Token.Type.SYMBOL, start);
    }
    while (first == '?' ? isDigit(peek(0)) : isWordCharacter(peek(0))) {
      offset++;
    }
    return createToken(parameter ? Token.Type.PARAMETER : Token.Type.WORD, start);
  }

  private Token readNumber(int start) {
    boolean hexadecimal = peek(0) == 'x' || peek(0) == 'X';
    while (isWordCharacter(peek(0))
        || peek(0) == '.'
        || (!hexadecimal
            && (peek(-1) == 'e' || peek(-1) == 'E')
            && (peek(0) == '+' || peek(0) == '-')
            && isDigit(peek(1)))) {
      offset++;
    }
    return createToken(Token.Type.LITERAL, start);
  }

  private Token readQuoted(Token.Type type, int start, char quote) {
    while (true) {
      offset = sql.indexOf(quote, offset) + 1;
      if (offset == 0) {
        offset = sql.length();
        return createToken(Token.Type.UNTERMINATED, start);
      }
      if (quote == ']' || peek(0) != quote) {
        String single = String.valueOf(quote);
        return new Token(
            type,
            sql.substring(start + 1, offset - 1).replace(single + single, single),
            start,
            offset);
      }
      offset++;
    }
  }

  private void skipSpaceAndComments() {
    while (offset < sql.length()) {
      if (" \t\n\r\f".indexOf(peek(0)) >= 0 || peek(0) == BYTE_ORDER_MARK) {
        offset++;
      } else if (sql.startsWith("--", offset) || sql.startsWith("/*", offset)) {
        String terminator = peek(0) == '-' ? "\n" : "*/";
        int terminatorIndex = sql.indexOf(terminator, offset + 2);
        int end = terminatorIndex < 0 ? sql.length() : terminatorIndex + terminator.length();
        if (peek(0) == '-' && sql.substring(offset, end).trim().contains("\r")) {
          // SQLite would silently read the following lines as part of the comment.
          throw new InvalidSqlException(
              "The comment at character "
                  + (offset + 1)
                  + " has a CR line end, expected LF or CRLF");
        }
        offset = end;
      } else {
        return;
      }
    }
  }

  private Token createToken(Token.Type type, int start) {
    return new Token(type, sql.substring(start, offset), start, offset);
  }

  private char peek(int distance) {
    return offset + distance < sql.length() ? sql.charAt(offset + distance) : 0;
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isWordCharacter(char character) {
    return character >= 0x80
        || character == '_'
        || character == '$'
        || Character.isLetterOrDigit(character);
  }
}
