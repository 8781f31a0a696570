package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.TokenStream;
import java.util.Set;

/**
 * Gives the values of an upsert's {@code excluded} row the affinities of their columns. SQLite
 * applies them before its first index lookup, and so not before a conflict of the rowid.
 */
final class ExcludedAffinities {
  private ExcludedAffinities() {}

  /**
   * Returns the ON CONFLICT clauses {@code upsertSql} with converted references to {@code
   * excluded}.
   */
  static String convertReferences(String upsertSql, CatalogTable table) {
    if (!table.hasAssignedKey() || !ResultAliases.canNameResults(upsertSql, Set.of("excluded"))) {
      return upsertSql;
    }
    String sql = ResultAliases.addAliases(upsertSql, Set.of("excluded"), name -> null);
    TextEdits edits = new TextEdits();
    for (TokenStream tokens = new TokenStream(sql); !tokens.isAtEnd(); ) {
      int startIndex = tokens.getIndex();
      TokenStream part = tokens.copyStream();
      tokens.skipUntil("SET", ",", "WHERE", "ON", "RETURNING");
      // An assignment to the same column converts the value anyway.
      boolean needsConversion =
          tokens.getIndex() - startIndex != 5 || !assignsSameColumn(part.copyStream());
      while (needsConversion && part.getIndex() < tokens.getIndex()) {
        Token token = part.next();
        if (isExcluded(token) && part.accept(".")) {
          Token name = part.next();
          Column column = table.getDefinition().findColumn(Names.normalize(name.value()));
          if (column != null) {
            edits.replaceRange(
                token.start(),
                name.end(),
                column.affinity().toConversionSql("excluded." + Names.quote(column.id())));
          }
        } else if (isExcluded(token)
            && token.isIdentifier()
            && table.getDefinition().findColumn("excluded") == null) {
          // A subquery has a table of that name.
          return upsertSql;
        }
      }
      if (!tokens.isAtEnd()) {
        tokens.next();
      }
    }
    return edits.applyTo(sql);
  }

  private static boolean assignsSameColumn(TokenStream tokens) {
    String name = Names.normalize(tokens.next().value());
    return tokens.accept("=")
        && isExcluded(tokens.next())
        && tokens.accept(".")
        && name.equals(Names.normalize(tokens.next().value()));
  }

  private static boolean isExcluded(Token token) {
    return Names.normalize(token.value()).equals("excluded");
  }
}
