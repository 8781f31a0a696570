package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.TokenStream;

/** Recognizes the definitions that the first payload and snapshot formats treat as malformed. */
final class ExtendedSyntax {
  private ExtendedSyntax() {}

  static boolean isUsedBy(Definition definition) {
    if (definition instanceof Definition.Table table
        && (table.hasHiddenKey()
            || !table.constraints().isEmpty()
            || table.columns().stream().anyMatch(Column::isGenerated)
            || !table.listKeyColumns().stream().allMatch(Column::hasExactKeyType))) {
      return true;
    }
    return (definition instanceof Definition.Index index && index.unique())
        || definition instanceof Definition.Trigger
        || definition instanceof Definition.SearchIndex
        || namesRowid(definition.toSql())
        || hasReservedText(definition.toSql());
  }

  private static boolean hasReservedText(String sql) {
    return Names.normalize(sql).contains("from") && new TokenStream(sql).hasReservedText();
  }

  private static boolean namesRowid(String sql) {
    String text = Names.normalize(sql);
    if (!text.contains("rowid") && !text.contains("oid")) {
      return false;
    }
    for (TokenStream tokens = new TokenStream(text); !tokens.isAtEnd(); ) {
      Token token = tokens.next();
      if (token.isIdentifier()
          && (Names.ROWID_NAMES.contains(token.value())
              || (token.value().equals("last_insert_rowid") && tokens.startsWith("(", ")")))) {
        return true;
      }
    }
    return false;
  }
}
