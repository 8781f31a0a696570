package app.dunhollow.db.tables.sql;

import app.dunhollow.db.error.InvalidSqlException;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/** Refuses the tokens with which a statement could reach outside the application's own schema. */
final class TokenGuard {
  private static final char NO_BREAK_SPACE = 0xA0;
  private static final List<String> RESERVED_PREFIXES =
      List.of(Names.INTERNAL_PREFIX, "sqlite_", "pragma_");
  private static final Set<String> RESERVED_NAMES =
      Set.of("dbstat", "load_extension", "fts3_tokenizer", "rtreecheck");

  private static final Set<String> CONNECTION_FUNCTIONS = Set.of("changes", "total_changes");
  private static final Set<String> ALLOWED_NAMES =
      Set.of("sqlite_master", "sqlite_schema", "sqlite_version");

  private final String sql;
  private final List<Token> tokens;
  private boolean hasFromClause;
  private int depth;

  /** The depths of parentheses at which a comma can separate row sources. */
  private final BitSet sourceListDepths = new BitSet();

  private boolean hasReservedText;

  /** The caller appends each token that has passed {@link #checkToken} to {@code tokens}. */
  TokenGuard(String sql, List<Token> tokens) {
    this.sql = sql;
    this.tokens = tokens;
  }

  void checkToken(Token token) {
    if (token.type() == Token.Type.UNTERMINATED) {
      throw new InvalidSqlException(
          "Syntax error at character " + (token.start() + 1) + ": unterminated quote");
    }
    // SQLite would read the parentheses, with any quotes in them, as part of the parameter's name.
    if (token.type() == Token.Type.PARAMETER
        && (sql.startsWith("(", token.end()) || sql.startsWith("::", token.end()))) {
      throw new InvalidSqlException("Tcl-style parameter names are not supported; use ?");
    }
    if (token.matches(")")
        && tokens.size() > 1
        && tokens.get(tokens.size() - 1).matches("(")
        && CONNECTION_FUNCTIONS.contains(Names.normalize(tokens.get(tokens.size() - 2).value()))) {
      throw new InvalidSqlException(
          tokens.get(tokens.size() - 2).value()
              + "() would describe internal statements; use RETURNING or the statement's row count");
    }
    if (token.type() == Token.Type.WORD && token.value().indexOf(NO_BREAK_SPACE) >= 0) {
      throw new InvalidSqlException(
          "The word at character "
              + (token.start() + 1)
              + " contains a no-break space (U+00A0); use a plain space, or quote the name");
    }

    hasFromClause |= token.matches("FROM");
    if ((token.isIdentifier() || token.type() == Token.Type.STRING) && isReserved(token.value())) {
      // SQLite accepts a string where it expects a name.
      if (token.isIdentifier() || canStartTableName(sourceListDepths.get(depth))) {
        throw new InvalidSqlException(
            "The name "
                + Names.normalize(token.value())
                + " is reserved for internal use; to use it as text, pass it as a parameter");
      }
      hasReservedText |= canStartTableName(hasFromClause);
    }
    trackSourceLists(token);
  }

  /**
   * Returns whether a string has passed that the first payload format treats as a reserved name.
   */
  boolean hasReservedText() {
    return hasReservedText;
  }

  private static boolean isReserved(String text) {
    String name = Names.normalize(text);
    return RESERVED_NAMES.contains(name)
        || (RESERVED_PREFIXES.stream().anyMatch(name::startsWith)
            && !ALLOWED_NAMES.contains(name)
            && name.indexOf(' ') < 0);
  }

  private void trackSourceLists(Token token) {
    if (token.matches("(")) {
      sourceListDepths.set(
          depth + 1,
          sourceListDepths.get(depth)
              && tokens.get(tokens.size() - 1).matchesAny("FROM", "JOIN", ",", "("));
      depth++;
    } else if (token.matches(")")) {
      depth = Math.max(0, depth - 1);
    } else if (token.matchesAny("FROM", "JOIN")) {
      sourceListDepths.set(depth);
    } else if (token.matchesAny("SELECT", "VALUES", "SET", "WHERE", "HAVING", "ORDER")) {
      sourceListDepths.clear(depth);
    }
  }

  /** The target of a write needs no check here, because only the catalog can resolve it. */
  private boolean canStartTableName(boolean inSourceList) {
    if (tokens.isEmpty()) {
      return false;
    }
    Token previous = tokens.get(tokens.size() - 1);
    return previous.matchesAny("FROM", "JOIN", "IN", ".", "TABLE", "VIEW", "INDEX", "EXISTS", "ON")
        || (inSourceList && previous.matchesAny(",", "("));
  }
}
