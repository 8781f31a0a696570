package app.dunhollow.db.tables.sql;

import java.util.HashSet;
import java.util.Set;

/**
 * Tells the columns of an expression from the keywords, types and collations that have their names.
 */
public final class Operands {
  private Operands() {}

  /** Returns the lower-case identifiers that are operands of {@code expression}. */
  public static Set<String> listNames(String expression) {
    Set<String> names = new HashSet<>();
    boolean expectsOperand = true;
    for (TokenStream tokens = new TokenStream(expression); !tokens.isAtEnd(); ) {
      Token token = tokens.next();
      if (!expectsOperand) {
        if (token.matches("AS")) {
          tokens.skipUntil(")");
        } else if (token.matches("COLLATE")) {
          tokens.next();
        } else {
          expectsOperand = !token.matchesAny(")", "END", "ISNULL", "NOTNULL", "NOT", "NULL");
        }
      } else if (token.type() == Token.Type.SYMBOL) {
        expectsOperand = !token.matches(")");
      } else if (!token.matchesAny("NOT", "CASE", "WHEN", "DISTINCT", "FROM")
          && !tokens.peek().matchesAny("(", ".")) {
        expectsOperand = false;
        if (token.isIdentifier()) {
          names.add(Names.normalize(token.value()));
        }
      }
    }
    return names;
  }
}
