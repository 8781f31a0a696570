package app.dunhollow.db.tables.sql;

import java.util.List;

/**
 * A result of a SELECT.
 *
 * @param sql the text of {@code tokens}, which exclude the alias
 * @param name the lower-case name by which an enclosing query reads it
 */
public record ResultColumn(String sql, List<Token> tokens, String name) {
  /** The keywords after which a name is an operand, and so no alias. */
  private static final String[] OPERATORS =
      "AND OR NOT IS IN FROM LIKE GLOB MATCH REGEXP ESCAPE COLLATE OVER".split(" ");

  public static ResultColumn readFrom(TokenStream stream) {
    int startIndex = stream.getIndex();
    stream.skipUntil(
        ",", "FROM", "WHERE", "GROUP", "ORDER", "LIMIT", ")", "UNION", "INTERSECT", "EXCEPT");
    List<Token> aliased = stream.getTokensFrom(startIndex);
    List<Token> tokens = removeAlias(aliased);
    if (tokens.isEmpty()) {
      return new ResultColumn("", tokens, "");
    }
    int length = tokens.get(tokens.size() - 1).end() - tokens.get(0).start();
    String sql = stream.getTextFrom(startIndex).substring(0, length);
    String name =
        tokens.size() < aliased.size()
            ? aliased.get(aliased.size() - 1).value()
            : getImplicitName(tokens, sql);
    return new ResultColumn(sql, tokens, Names.normalize(name));
  }

  public boolean isAsterisk() {
    return !tokens.isEmpty() && tokens.get(tokens.size() - 1).matches("*");
  }

  /** Returns the name of a column in any parentheses and collations, or else {@code sql}. */
  private static String getImplicitName(List<Token> tokens, String sql) {
    String name = "";
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (token.matches("COLLATE")) {
        index++;
      } else if (token.isIdentifier() && (name.isEmpty() || tokens.get(index - 1).matches("."))) {
        name = token.value();
      } else if (name.isEmpty() ? !token.matches("(") : !token.matchesAny(".", ")")) {
        return sql;
      }
    }
    return name;
  }

  private static List<Token> removeAlias(List<Token> term) {
    if (term.size() < 2) {
      return term;
    }
    Token last = term.get(term.size() - 1);
    Token previous = term.get(term.size() - 2);
    if (previous.matches("AS")) {
      return term.subList(0, term.size() - 2);
    }
    boolean isAlias =
        (last.isIdentifier() || last.type() == Token.Type.STRING)
            && !last.matchesAny("END", "NULL", "ISNULL", "NOTNULL")
            && !previous.matchesAny(OPERATORS)
            && (previous.type() != Token.Type.SYMBOL || previous.matches(")"));
    return isAlias ? term.subList(0, term.size() - 1) : term;
  }
}
