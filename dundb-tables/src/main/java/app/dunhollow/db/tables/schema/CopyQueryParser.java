package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.schema.CopyQuery.FromItem;
import app.dunhollow.db.tables.schema.CopyQuery.Layout;
import app.dunhollow.db.tables.schema.CopyQuery.Nested;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ResultColumn;
import app.dunhollow.db.tables.sql.StatementNames;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.TokenStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds a {@link CopyQuery} for each table that a SELECT reads in its FROM clause, directly or
 * through subqueries, common tables and views. Of a compound query, it reads the first SELECT.
 */
final class CopyQueryParser {
  /** SQLite's limit on the tables of a join. */
  private static final int MAX_SOURCE_COUNT = 64;

  /** SQLite's highest limit on the results of a query, which nested asterisks can multiply. */
  private static final int MAX_RESULT_COUNT = 32_767;

  /** Above the guard's limit on the levels of queries, because a view is two levels here. */
  private static final int MAX_DEPTH = 256;

  private static final String CLAUSES =
      "WHERE GROUP HAVING WINDOW ORDER LIMIT UNION INTERSECT EXCEPT RETURNING )";
  private static final String[] WHERE_ENDS = CLAUSES.split(" ");
  private static final String[] ITEM_ENDS = (CLAUSES + " , JOIN").split(" ");

  /** The keywords that can follow a table without an alias. */
  private static final String[] NON_ALIASES =
      (CLAUSES + " JOIN NATURAL LEFT RIGHT FULL INNER CROSS INDEXED NOT ON USING").split(" ");

  /** The common tables of one WITH clause, by their lower-case names. */
  private record Scope(Map<String, CommonTable> tables, TokenStream start, @Nullable Scope outer) {}

  private static final class CommonTable {
    final Scope scope;

    /** The tokens after the name. */
    final TokenStream definition;

    /** Null before the first reference, and empty for a recursive one. */
    @Nullable List<Nested> queries;

    CommonTable(Scope scope, TokenStream definition) {
      this.scope = scope;
      this.definition = definition;
    }
  }

  private record Source(CatalogTable table, FromItem item, boolean isFirst) {}

  private final Catalog catalog;
  private int depth;

  private CopyQueryParser(Catalog catalog) {
    this.catalog = catalog;
  }

  /**
   * Reads the query from the offset {@code queryStart} to the end of {@code sql}, which can start
   * with a WITH clause. The result has the order of the FROM clause.
   */
  static List<CopyQuery> listQueries(String sql, int queryStart, Catalog catalog) {
    TokenStream tokens = new TokenStream(sql);
    Scope scope = readCommonTables(tokens, null);
    while (tokens.peek().start() < queryStart) {
      tokens.next();
    }
    return new CopyQueryParser(catalog).readQuery(tokens, scope);
  }

  private static Scope readCommonTables(TokenStream tokens, @Nullable Scope outer) {
    Scope scope = new Scope(new HashMap<>(), tokens.copyStream(), outer);
    if (tokens.accept("WITH", "RECURSIVE") || tokens.accept("WITH")) {
      do {
        String name = Names.normalize(tokens.next().value());
        scope.tables().put(name, new CommonTable(scope, tokens.copyStream()));
        tokens.skipUntil("AS");
        tokens.skipUntil("(");
        tokens.skipTerm();
      } while (tokens.accept(","));
    }
    return scope;
  }

  private static @Nullable CommonTable findCommonTable(Scope innermost, String name) {
    for (Scope scope = innermost; scope != null; scope = scope.outer()) {
      if (scope.tables().containsKey(name)) {
        return scope.tables().get(name);
      }
    }
    return null;
  }

  private List<CopyQuery> readQuery(TokenStream tokens, Scope outer) {
    Scope scope = readCommonTables(tokens, outer);
    int resultsStart = tokens.peek().end();
    if (!tokens.accept("SELECT")) {
      return List.of();
    }
    boolean hasQuantifier = tokens.accept("DISTINCT") || tokens.accept("ALL");
    List<ResultColumn> results = new ArrayList<>();
    List<List<Token>> asterisks = new ArrayList<>();
    do {
      ResultColumn result = ResultColumn.readFrom(tokens);
      results.add(result);
      if (result.isAsterisk()) {
        asterisks.add(result.tokens());
      }
    } while (tokens.accept(","));
    int resultsEnd = tokens.peek().start();
    if (!tokens.accept("FROM")) {
      return List.of();
    }
    List<Source> sources = new ArrayList<>();
    boolean hasJoin = readItems(tokens, scope, sources, 0) > 1;
    TokenStream tail = tokens.copyStream();
    boolean hasCondition = tokens.accept("WHERE");
    tokens.skipUntil(WHERE_ENDS);
    int havingOffset = tokens.startsWith("HAVING") ? -1 : tokens.peek().start();
    if (hasCondition) {
      tokens.skipUntil("GROUP", "ORDER", "UNION", "INTERSECT", "EXCEPT", ")");
    }
    Layout layout = new Layout(resultsStart, resultsEnd, asterisks, hasJoin, tail, havingOffset);
    boolean isPlain = !hasQuantifier && !hasJoin && (tokens.isAtEnd() || tokens.startsWith(")"));
    List<CopyQuery> queries = new ArrayList<>();
    for (Source source : sources.subList(0, Math.min(sources.size(), MAX_SOURCE_COUNT))) {
      queries.add(createQuery(source, results, layout, isPlain));
    }
    return queries;
  }

  /** Adds the items of a join to {@code sources}, and their count to {@code precedingCount}. */
  private int readItems(TokenStream tokens, Scope scope, List<Source> sources, int precedingCount) {
    int itemCount = precedingCount;
    depth++;
    do {
      TokenStream content = tokens.copyStream();
      if (depth > MAX_DEPTH || sources.size() >= MAX_SOURCE_COUNT) {
        itemCount++;
      } else if (content.accept("(") && !content.peek().matchesAny("SELECT", "VALUES", "WITH")) {
        itemCount = readItems(content, scope, sources, itemCount);
      } else {
        readItem(tokens, scope, sources, itemCount++ == 0);
      }
      tokens.skipUntil(ITEM_ENDS);
    } while (tokens.accept(",") || tokens.accept("JOIN"));
    depth--;
    return itemCount;
  }

  private void readItem(TokenStream tokens, Scope scope, List<Source> sources, boolean isFirst) {
    int startIndex = tokens.getIndex();
    int start = tokens.peek().start();
    TokenStream subquery = tokens.copyStream();
    String name = "";
    CatalogTable table = null;
    List<Nested> queries = new ArrayList<>();
    if (subquery.accept("(")) {
      tokens.skipTerm();
      readQuery(subquery, scope)
          .forEach(query -> queries.add(new Nested(query, query.names(), -1, null)));
    } else {
      name = Names.normalize(tokens.readObjectName());
      CommonTable common =
          tokens.getIndex() == startIndex + 1 ? findCommonTable(scope, name) : null;
      if (common != null) {
        queries.addAll(readCommonTable(name, common));
      } else if (catalog.findDefinition(name) instanceof Definition.View view) {
        queries.addAll(readView(view, scope));
      } else {
        table = catalog.findTable(name);
      }
    }
    int end = start + tokens.getTextFrom(startIndex).length();
    boolean hasAlias =
        tokens.accept("AS")
            || tokens.peek().type() == Token.Type.STRING
            || (tokens.peek().isIdentifier() && !tokens.peek().matchesAny(NON_ALIASES));
    String qualifier = hasAlias ? Names.normalize(tokens.next().value()) : name;
    if (table != null) {
      sources.add(new Source(table, new FromItem(start, end, qualifier, hasAlias, null), isFirst));
    }
    for (Nested nested : queries) {
      FromItem item = new FromItem(start, end, qualifier, hasAlias, nested);
      sources.add(new Source(nested.query().source(), item, isFirst));
    }
  }

  private List<Nested> readCommonTable(String name, CommonTable table) {
    if (table.queries != null) {
      return table.queries;
    }
    table.queries = List.of();
    TokenStream tokens = table.definition;
    int startIndex = tokens.getIndex();
    int start = tokens.peek().start();
    List<String> names = tokens.startsWith("(") ? tokens.readNameList() : List.of();
    int namesEnd = start + tokens.getTextFrom(startIndex).length() - 1;
    tokens.skipUntil("(");
    tokens.next();
    List<Nested> queries = new ArrayList<>();
    for (CopyQuery body : readQuery(tokens, table.scope)) {
      CopyQuery query =
          new CopyQuery(
              body.source(),
              body.item(),
              body.layout(),
              body.terms(),
              body.names(),
              body.isPlain() && canAddColumn(name, table.scope));
      if (names.isEmpty()) {
        queries.add(new Nested(query, query.names(), -1, null));
      } else if (names.size() == query.terms().size()) {
        queries.add(new Nested(query, names, namesEnd, null));
      }
    }
    table.queries = queries;
    return queries;
  }

  /**
   * Returns false if a second reference to the common table {@code name} could notice a new column.
   */
  private static boolean canAddColumn(String name, Scope scope) {
    int occurrenceCount = 0;
    boolean readsAllColumns = false;
    for (TokenStream tokens = scope.start().copyStream(); !tokens.isAtEnd(); ) {
      Token token = tokens.next();
      occurrenceCount +=
          Names.normalize(token.value()).equals(name) && !tokens.startsWith(".") ? 1 : 0;
      readsAllColumns |=
          token.matches("NATURAL") || (token.matches("*") && tokens.peek().matchesAny(",", "FROM"));
    }
    return occurrenceCount <= 2 || !readsAllColumns;
  }

  private List<Nested> readView(Definition.View view, Scope scope) {
    for (String name : StatementNames.listNames(view.body())) {
      if (findCommonTable(scope, name) != null && catalog.findDefinition(name) != null) {
        // As a subquery, the view would read that common table.
        return List.of();
      }
    }
    TokenStream body = new TokenStream(view.body());
    body.skipUntil("AS");
    body.next();
    String sql =
        String.format(
            "WITH %1$s %2$s (%3$s) SELECT * FROM %1$s",
            Names.quote("source view"), body.getTextFrom(0), body.readRemainingText());
    List<Nested> queries = new ArrayList<>();
    readQuery(new TokenStream(sql), scope)
        .forEach(query -> queries.add(new Nested(query, query.names(), -1, sql)));
    return queries;
  }

  private static CopyQuery createQuery(
      Source source, List<ResultColumn> results, Layout layout, boolean isPlain) {
    FromItem item = source.item();
    Nested nested = item.nested();
    Set<String> qualifiers = new HashSet<>(Set.of(item.qualifier()));
    List<String> itemNames = new ArrayList<>();
    List<CopyTerm> itemTerms = new ArrayList<>();
    if (nested == null) {
      qualifiers.add(Names.normalize(source.table().getName()));
      for (Column column : source.table().getDefinition().columns()) {
        ResultColumn result = ResultColumn.readFrom(new TokenStream(Names.quote(column.id())));
        itemNames.add(column.id());
        itemTerms.add(new CopyTerm(result, source.table(), null, qualifiers));
      }
    } else {
      itemNames.addAll(nested.names());
      itemTerms.addAll(nested.query().terms());
    }
    List<CopyTerm> terms = new ArrayList<>();
    List<String> names = new ArrayList<>();
    // Another item's asterisk has unknown names, which take precedence over later ones.
    boolean hasUnknownNames = false;
    for (ResultColumn result : results) {
      int startIndex = names.size();
      boolean isBare = result.tokens().size() == 1;
      boolean selectsItem =
          result.isAsterisk()
              && (isBare
                  ? source.isFirst()
                  : item.qualifier().equals(Names.normalize(result.tokens().get(0).value())));
      if (selectsItem && terms.size() < MAX_RESULT_COUNT) {
        terms.addAll(itemTerms);
        names.addAll(itemNames);
      } else {
        terms.add(new CopyTerm(result, source.table(), nested, qualifiers));
        names.add(result.name());
      }
      if (hasUnknownNames) {
        names.subList(startIndex, names.size()).replaceAll(name -> "");
      }
      hasUnknownNames |= result.isAsterisk() && (!selectsItem || (isBare && layout.hasJoin()));
    }
    boolean hasPlainItem =
        nested == null
            || (nested.query().isPlain() && new HashSet<>(itemNames).size() == itemNames.size());
    return new CopyQuery(source.table(), item, layout, terms, names, isPlain && hasPlainItem);
  }
}
