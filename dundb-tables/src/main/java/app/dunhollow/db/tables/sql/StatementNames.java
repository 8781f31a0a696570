package app.dunhollow.db.tables.sql;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The names in SQL text, whatever they resolve to. */
public final class StatementNames {

  private StatementNames() {}

  /** Returns the lower-case identifiers of {@code sql}, and its strings, which can be names too. */
  public static Set<String> listNames(String sql) {
    Set<String> names = new HashSet<>();
    visitTokens(
        sql,
        token -> {
          if (token.isIdentifier() || token.type() == Token.Type.STRING) {
            names.add(Names.normalize(token.value()));
          }
        });
    return names;
  }

  /** Returns the tokens of {@code sql}, without quotes and in lower case. */
  public static List<String> listTokens(String sql) {
    List<String> tokens = new ArrayList<>();
    visitTokens(sql, token -> tokens.add(Names.normalize(token.value())));
    return tokens;
  }

  public static boolean containsAny(String sql, Set<String> names) {
    return !names.isEmpty() && !Collections.disjoint(listNames(sql), names);
  }

  /** Returns whether a query in {@code sql} has an asterisk as a result. */
  public static boolean selectsAllColumns(String sql) {
    for (TokenStream tokens = new TokenStream(sql); !tokens.isAtEnd(); ) {
      if (tokens.next().matchesAny("SELECT", "DISTINCT", "ALL", ",", ".") && tokens.accept("*")) {
        return true;
      }
    }
    return false;
  }

  /**
   * Puts the lower-case {@code names} in backticks where {@code statement} has them in double
   * quotes, so that SQLite cannot read them as strings.
   */
  public static ParsedStatement replaceDoubleQuotes(ParsedStatement statement, Set<String> names) {
    StringBuilder sql = new StringBuilder(statement.sql());
    visitTokens(
        statement.sql(),
        token -> {
          int shift = sql.length() - statement.sql().length();
          if (statement.sql().startsWith("\"", token.start())
              && names.contains(Names.normalize(token.value()))) {
            sql.replace(token.start() + shift, token.end() + shift, Names.quote(token.value()));
          }
        });
    return statement.sql().contentEquals(sql) ? statement : statement.withSql(sql.toString());
  }

  private static void visitTokens(String sql, Consumer<Token> visitor) {
    Tokenizer tokenizer = new Tokenizer(sql);
    for (Token token = tokenizer.readToken();
        token.type() != Token.Type.END;
        token = tokenizer.readToken()) {
      visitor.accept(token);
    }
  }
}
