package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.TokenStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The SELECT of a possible {@link TableCopy}.
 *
 * @param source the first table after FROM
 * @param alias its lower-case alias, or null
 * @param termsSql the text between SELECT and FROM
 * @param tailSql the text after the source and its alias
 * @param terms the results, in which the source's columns replace an asterisk
 * @param isPlain whether the query has no quantifier, join, grouping, order or compound
 */
record CopyQuery(
    CatalogTable source,
    @Nullable String alias,
    String termsSql,
    String tailSql,
    List<CopyTerm> terms,
    boolean isPlain) {

  /** The keywords that can follow a table without an alias. */
  private static final String[] CLAUSES =
      "WHERE GROUP HAVING WINDOW ORDER LIMIT UNION INTERSECT EXCEPT JOIN NATURAL LEFT RIGHT FULL INNER CROSS INDEXED NOT RETURNING"
          .split(" ");

  /** Returns null unless {@code sql} selects from a table. */
  static @Nullable CopyQuery parse(String sql, Catalog catalog) {
    TokenStream tokens = new TokenStream(sql);
    if (!tokens.accept("SELECT")) {
      return null;
    }
    boolean hasQuantifier = tokens.accept("DISTINCT") || tokens.accept("ALL");
    List<String> texts = new ArrayList<>();
    do {
      int startIndex = tokens.getIndex();
      tokens.skipUntil(",", "FROM");
      texts.add(tokens.getTextFrom(startIndex));
    } while (tokens.accept(","));
    String termsSql = tokens.getTextFrom(1);
    CatalogTable source =
        tokens.accept("FROM") && !tokens.startsWith("(")
            ? catalog.findTable(tokens.readObjectName())
            : null;
    if (source == null) {
      return null;
    }
    Set<String> qualifiers = new HashSet<>(Set.of(Names.normalize(source.getName())));
    String alias = null;
    if (tokens.accept("AS")
        || (tokens.peek().isIdentifier() && !tokens.peek().matchesAny(CLAUSES))) {
      alias = Names.normalize(tokens.readName());
      qualifiers.add(alias);
    }
    String tailSql = sql.substring(tokens.peek().start());
    if (tokens.accept("WHERE")) {
      tokens.skipUntil("GROUP", "ORDER", "UNION", "INTERSECT", "EXCEPT");
    }
    return new CopyQuery(
        source,
        alias,
        termsSql,
        tailSql,
        expandTerms(texts, source, qualifiers),
        !hasQuantifier && tokens.isAtEnd());
  }

  /** Returns a query that compiles only if this one aggregates all rows into one. */
  String toAggregateProbeSql() {
    TokenStream tail = new TokenStream(tailSql);
    tail.skipUntil("GROUP", "HAVING", "WINDOW", "ORDER", "LIMIT", "UNION", "INTERSECT", "EXCEPT");
    return toSql(
        termsSql,
        Names.quote(source.getName()),
        tail.getTextFrom(0)
            + (tail.startsWith("HAVING") ? " " : " HAVING 1 ")
            + tail.readRemainingText());
  }

  /** Adds the source's key as the first result, or NULL if {@code target} already has that key. */
  String toKeyedSql(CatalogTable target) {
    return toSql(
        String.format(
            "CASE WHEN %1$s.%2$s NOT IN (SELECT %3$s.%4$s FROM %3$s) THEN %1$s.%2$s END, %5$s",
            getQualifierSql(),
            source.getRowNumberColumn(),
            Names.quote(target.getName()),
            target.getRowNumberColumn(),
            termsSql),
        Names.quote(source.getName()),
        tailSql);
  }

  /** Reads the source by its key, and not in the order in which this device received the rows. */
  String toOrderedSql() {
    // OFFSET stops SQLite from removing the order of the subquery.
    return toSql(
        termsSql,
        String.format(
            "(SELECT * FROM %s ORDER BY %s LIMIT -1 OFFSET 0)",
            Names.quote(source.getName()), Names.quoteAll(source.getDefinition().keyIds())),
        tailSql);
  }

  /** Returns whether the only condition compares the keys of the source and {@code target}. */
  boolean matchesKeyOf(CatalogTable target) {
    Set<String> keyIds = new HashSet<>(Names.ROWID_NAMES);
    keyIds.addAll(source.getDefinition().keyIds());
    keyIds.addAll(target.getDefinition().keyIds());
    TokenStream tail = new TokenStream(tailSql);
    boolean matches = tail.accept("WHERE");
    while (matches && !tail.isAtEnd()) {
      Token token = tail.next();
      matches =
          tail.accept(".")
              || token.matchesAny("=", "==", "IS", "AND", "(", ")", ",")
              || keyIds.contains(Names.normalize(token.value()));
    }
    return matches;
  }

  private String getQualifierSql() {
    return Names.quote(alias == null ? source.getName() : alias);
  }

  private String toSql(String resultsSql, String sourceSql, String clausesSql) {
    return String.format(
        "SELECT %s FROM %s AS %s %s", resultsSql, sourceSql, getQualifierSql(), clausesSql);
  }

  private static List<CopyTerm> expandTerms(
      List<String> texts, CatalogTable source, Set<String> qualifiers) {
    List<CopyTerm> terms = new ArrayList<>();
    for (String text : texts) {
      TokenStream tokens = new TokenStream(text);
      if (text.equals("*")
          || (!tokens.isAtEnd()
              && qualifiers.contains(Names.normalize(tokens.next().value()))
              && tokens.accept(".", "*"))) {
        for (Column column : source.getDefinition().columns()) {
          terms.add(new CopyTerm(Names.quote(column.id()), source, qualifiers));
        }
      } else {
        terms.add(new CopyTerm(text, source, qualifiers));
      }
    }
    return terms;
  }
}
