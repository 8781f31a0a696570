package app.dunhollow.db.tables.migration;

import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.TokenStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The query of a rebuild in a named migration: {@code SELECT terms FROM table [WHERE condition]}.
 *
 * @param alias the quoted name by which the terms know the table
 * @param condition empty without a WHERE clause
 */
public record CopySelect(List<String> terms, String alias, String condition) {

  /** Returns null unless {@code sql}, which reads only {@code source}, has that form. */
  public static @Nullable CopySelect parse(String sql, CatalogTable source) {
    TokenStream tokens = new TokenStream(sql);
    if (!tokens.accept("SELECT") || tokens.startsWith("DISTINCT")) {
      return null;
    }
    tokens.accept("ALL");
    List<String> terms = new ArrayList<>();
    do {
      int startIndex = tokens.getIndex();
      tokens.skipUntil(",", "FROM");
      List<Token> term = tokens.getTokensFrom(startIndex);
      if (!term.isEmpty() && term.get(term.size() - 1).matches("*")) {
        source.getDefinition().columns().forEach(column -> terms.add(Names.quote(column.id())));
      } else {
        terms.add(tokens.getTextFrom(startIndex));
      }
    } while (tokens.accept(","));
    if (!tokens.accept("FROM")
        || !Names.normalize(tokens.readObjectName()).equals(Names.normalize(source.getName()))) {
      return null;
    }
    boolean hasAlias =
        tokens.accept("AS")
            || (tokens.peek().isIdentifier() && !tokens.peek().matchesAny("WHERE", "ORDER"));
    String alias = hasAlias ? tokens.readName() : source.getName();
    String condition = "";
    if (tokens.accept("WHERE")) {
      int startIndex = tokens.getIndex();
      tokens.skipUntil("ORDER", "UNION");
      condition = tokens.getTextFrom(startIndex);
    }
    return tokens.isAtEnd() || tokens.startsWith("ORDER")
        ? new CopySelect(terms, Names.quote(alias), condition)
        : null;
  }

  /**
   * Returns the column of {@code source} that the term at {@code index} copies unchanged, or null.
   */
  public @Nullable Column findCopiedColumn(int index, CatalogTable source) {
    TokenStream tokens = new TokenStream(terms.get(index));
    Token name = tokens.next();
    name = tokens.accept(".") ? tokens.next() : name;
    if (tokens.accept("AS")
        || (tokens.peek().isIdentifier() && !tokens.peek().matchesAny("ISNULL", "NOTNULL"))) {
      tokens.next();
    }
    String columnId = Names.normalize(name.value());
    if (!name.isIdentifier() || !tokens.isAtEnd()) {
      return null;
    }
    Column column = source.getDefinition().findColumn(columnId);
    return column == null && Names.ROWID_NAMES.contains(columnId) && source.hasAssignedKey()
        ? source.getKeyColumns().get(0)
        : column;
  }
}
