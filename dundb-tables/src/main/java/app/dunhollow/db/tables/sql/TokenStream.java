package app.dunhollow.db.tables.sql;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.Limits;
import java.util.ArrayList;
import java.util.List;

/**
 * The tokens of exactly one statement, with a read position. Construction refuses a statement that
 * names anything outside the application's own schema.
 */
public final class TokenStream {

  private final String sql;
  private final List<Token> tokens;
  private final boolean hasReservedText;
  private int index;

  public TokenStream(String sql) {
    this(sql, true);
  }

  /** Reads a statement that DunDB has generated from checked text, and so can have its names. */
  public static TokenStream forGeneratedSql(String sql) {
    return new TokenStream(sql, false);
  }

  private TokenStream(String sql, boolean checksTokens) {
    Limits.checkLimit(
        "Statement length in characters", sql.length(), Limits.MAX_STATEMENT_CHARACTERS);
    if (sql.indexOf(0) >= 0 || !Parameters.isValidText(sql)) {
      throw new InvalidSqlException(
          "The statement contains a NUL character or an unpaired surrogate");
    }
    this.sql = sql;
    tokens = new ArrayList<>();
    Tokenizer tokenizer = new Tokenizer(sql);
    TokenGuard guard = new TokenGuard(sql, tokens);
    StatementBoundary boundary = new StatementBoundary();
    boolean ended = false;
    Token token = tokenizer.readToken();
    for (; token.type() != Token.Type.END; token = tokenizer.readToken()) {
      if (boundary.addToken(token)) {
        ended = true;
      } else if (ended) {
        throw new InvalidSqlException(
            "The text has more than one statement; pass each statement separately");
      } else {
        if (checksTokens) {
          guard.checkToken(token);
        }
        tokens.add(token);
        Limits.checkLimit("Statement length in tokens", tokens.size(), Limits.MAX_STATEMENT_TOKENS);
      }
    }
    tokens.add(token);
    hasReservedText = guard.hasReservedText();
  }

  private TokenStream(TokenStream original) {
    sql = original.sql;
    tokens = original.tokens;
    hasReservedText = original.hasReservedText;
    index = original.index;
  }

  /** Returns a stream of the same tokens, whose read position starts at this one's. */
  public TokenStream copyStream() {
    return new TokenStream(this);
  }

  /** See {@link TokenGuard#hasReservedText}. */
  public boolean hasReservedText() {
    return hasReservedText;
  }

  public Token peek() {
    return tokens.get(index);
  }

  public Token next() {
    if (isAtEnd()) {
      throw createSyntaxError("more input");
    }
    return tokens.get(index++);
  }

  public boolean isAtEnd() {
    return peek().type() == Token.Type.END;
  }

  public int getIndex() {
    return index;
  }

  public boolean containsKeyword(String keyword) {
    return tokens.stream().anyMatch(token -> token.matches(keyword));
  }

  /** Returns whether {@code keywords} come next, in that order. */
  public boolean startsWith(String... keywords) {
    for (int offset = 0; offset < keywords.length; offset++) {
      if (!tokens.get(index + offset).matches(keywords[offset])) {
        return false;
      }
    }
    return true;
  }

  /** Consumes {@code keywords} if they come next, in that order. */
  public boolean accept(String... keywords) {
    boolean found = startsWith(keywords);
    index += found ? keywords.length : 0;
    return found;
  }

  public void expect(String... keywords) {
    if (!accept(keywords)) {
      throw createSyntaxError(String.join(" ", keywords));
    }
  }

  public void expectEnd() {
    if (!isAtEnd()) {
      throw createSyntaxError("the end of the statement");
    }
  }

  public String readName() {
    if (!peek().isIdentifier() && peek().type() != Token.Type.STRING) {
      throw createSyntaxError("a name");
    }
    Limits.checkLimit(
        "Name length in characters", peek().value().length(), Limits.MAX_NAME_CHARACTERS);
    return next().value();
  }

  /** Reads the name of a table, index or view, which only {@code main} may qualify. */
  public String readObjectName() {
    String name = readName();
    if (!accept(".")) {
      return name;
    }
    if (!Names.normalize(name).equals("main")) {
      throw new InvalidSqlException("Unknown database " + name + "; a group has only main");
    }
    return readName();
  }

  /** Reads names in parentheses, and returns them in lower case. */
  public List<String> readNameList() {
    List<String> names = new ArrayList<>();
    expect("(");
    do {
      names.add(Names.normalize(readName()));
    } while (accept(","));
    expect(")");
    return names;
  }

  /** Skips one token, or everything in parentheses. */
  public void skipTerm() {
    int depth = 0;
    do {
      Token token = next();
      depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
    } while (depth > 0);
    if (depth < 0) {
      throw new InvalidSqlException("Syntax error: unbalanced parentheses");
    }
  }

  /** Skips to the end, or to the next of {@code keywords} outside parentheses. */
  public void skipUntil(String... keywords) {
    while (!isAtEnd() && !peek().matchesAny(keywords)) {
      // The FROM of this operator does not start a clause.
      if (!accept("DISTINCT", "FROM")) {
        skipTerm();
      }
    }
  }

  /** Returns the tokens from {@code startIndex} up to the read position. */
  public List<Token> getTokensFrom(int startIndex) {
    return tokens.subList(startIndex, index);
  }

  /** Returns the source of {@link #getTokensFrom}. */
  public String getTextFrom(int startIndex) {
    return startIndex == index
        ? ""
        : sql.substring(tokens.get(startIndex).start(), tokens.get(index - 1).end());
  }

  /** Like {@link #getTextFrom}, but without the table names that qualify column names. */
  public String getUnqualifiedTextFrom(int startIndex) {
    StringBuilder text = new StringBuilder();
    int offset = tokens.get(startIndex).start();
    for (int position = startIndex + 1; position < index; position++) {
      if (tokens.get(position).matches(".") && tokens.get(position - 1).start() >= offset) {
        text.append(sql, offset, tokens.get(position - 1).start()).append(' ');
        offset = tokens.get(position).end();
      }
    }
    return text.append(sql, offset, tokens.get(index - 1).end()).toString();
  }

  /** Consumes and returns the rest of the statement. */
  public String readRemainingText() {
    int startIndex = index;
    skipUntil();
    return getTextFrom(startIndex);
  }

  public InvalidSqlException createSyntaxError(String expected) {
    return new InvalidSqlException(
        "Syntax error at character " + (peek().start() + 1) + ": expected " + expected);
  }
}
