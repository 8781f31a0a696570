package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.TokenStream;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the integers of an upsert's {@code excluded} row exact. SQLite 3.51 converts them to REAL
 * by the declared index of each REAL column, although generated columns shift the stored index. So
 * the BEFORE INSERT trigger saves each such integer, and the upsert reads it back.
 */
public final class ExcludedIntegers {
  /** Takes a column id and a value to save, or only the id to read the saved integer or NULL. */
  public static final String FUNCTION = Names.INTERNAL_PREFIX + "excluded_integer";

  private ExcludedIntegers() {}

  /** Returns the statements of the BEFORE INSERT trigger of {@code table}. */
  public static String toTriggerSql(CatalogTable table) {
    return Names.joinSql(
        listConvertedColumns(table),
        "",
        id -> "SELECT " + FUNCTION + "(" + Names.quoteText(id) + ", NEW." + Names.quote(id) + ");");
  }

  /** Returns the ON CONFLICT clauses {@code sql} with exact references to {@code excluded}. */
  static String rewriteReferences(String sql, CatalogTable table) {
    List<String> columnIds = listConvertedColumns(table);
    StringBuilder text = new StringBuilder();
    int offset = 0;
    for (TokenStream tokens = new TokenStream(sql); !tokens.isAtEnd(); ) {
      Token first = tokens.next();
      if (Names.normalize(first.value()).equals("excluded") && tokens.accept(".")) {
        Token name = tokens.next();
        String id = Names.normalize(name.value());
        if (columnIds.contains(id)) {
          // A subquery can have another table of that name, so the values must be equal.
          text.append(sql, offset, first.start())
              .append(
                  String.format(
                      " iif(%1$s = %2$s(%3$s) + 0.0, %2$s(%3$s), %1$s)",
                      "excluded." + Names.quote(id), FUNCTION, Names.quoteText(id)));
          offset = name.end();
        }
      }
    }
    return text + sql.substring(offset);
  }

  private static List<String> listConvertedColumns(CatalogTable table) {
    List<Column> stored = table.getDefinition().listOrdinaryColumns();
    List<String> columnIds = new ArrayList<>();
    for (int index = 0; index < stored.size(); index++) {
      if (table.getDefinition().columns().get(index).affinity() == Affinity.REAL
          && stored.get(index).affinity() != Affinity.REAL) {
        columnIds.add(stored.get(index).id());
      }
    }
    return columnIds;
  }
}
