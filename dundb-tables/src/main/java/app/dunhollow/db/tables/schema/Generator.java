package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.TokenStream;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The expression of a generated column. See journal/generated-columns.md.
 *
 * @param sql the parenthesized expression
 * @param stored whether the column is declared STORED, which only an export follows
 * @param inputIds the columns that {@code sql} names
 */
public record Generator(String sql, boolean stored, List<String> inputIds) {
  /** Returns this generator with those of {@code columnIds} as inputs that its expression names. */
  Generator withInputs(Set<String> columnIds) {
    Set<String> namedIds = listNames(sql);
    namedIds.retainAll(columnIds);
    return new Generator(sql, stored, List.copyOf(namedIds));
  }

  Generator withExpression(UnaryOperator<String> rewrite) {
    return new Generator(
        rewrite.apply(sql),
        stored,
        List.copyOf(listNames(rewrite.apply(Names.quoteAll(inputIds)))));
  }

  String toSql() {
    return " GENERATED ALWAYS AS " + sql + (stored ? " STORED" : "");
  }

  /** Returns the lower-case identifiers of {@code expression} that can name a column. */
  static Set<String> listNames(String expression) {
    TokenStream tokens = new TokenStream("(" + expression + ")");
    tokens.skipUntil();
    return TableParser.listNames(tokens.getTokensFrom(0));
  }
}
