package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ResultColumn;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.TokenStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives a result such as {@code old.id} or {@code excluded.id} in a derived table its name as an
 * alias, before an expression replaces the reference.
 */
public final class ResultAliases {
  private static final String[] CLAUSE_KEYWORDS =
      "SELECT FROM WHERE GROUP HAVING ORDER LIMIT SET".split(" ", -1);

  /** The statement, or one pair of parentheses. */
  private static final class Scope {
    /** The end offset of each result that needs an alias, by its name. */
    final Map<String, Integer> resultEnds = new HashMap<>();

    /** The unqualified names after those results, in which SQLite could resolve an alias. */
    final Set<String> bareNames = new HashSet<>();

    final Set<String> sourceColumns = new HashSet<>();

    /** Whether a bare name can be a column of an enclosing query. */
    boolean canCorrelate;

    boolean lacksAlias;
    int startOffset;
    boolean namesColumns;
    String clause = "";
  }

  private final String sql;
  private final Set<String> qualifiers;
  private final Function<String, @Nullable CatalogTable> findTable;
  private final List<Token> tokens = new ArrayList<>();
  private final Deque<Scope> outerScopes = new ArrayDeque<>();
  private final Map<Integer, String> insertions = new TreeMap<>();
  private Scope scope = new Scope();
  private boolean hasUnnamedResult;

  private ResultAliases(
      String sql, Set<String> qualifiers, Function<String, @Nullable CatalogTable> findTable) {
    this.qualifiers = qualifiers;
    this.sql = sql;
    this.findTable = findTable;
  }

  /** Returns whether {@link #addAliases} keeps the name of every such result in {@code sql}. */
  static boolean canNameResults(String sql, Set<String> qualifiers) {
    return !parseSql(sql, qualifiers, name -> null).hasUnnamedResult;
  }

  private static ResultAliases parseSql(
      String sql, Set<String> qualifiers, Function<String, @Nullable CatalogTable> findTable) {
    ResultAliases aliases = new ResultAliases(sql, qualifiers, findTable);
    for (TokenStream stream = new TokenStream(sql); !stream.isAtEnd(); ) {
      aliases.tokens.add(stream.next());
    }
    for (int index = 0; index < aliases.tokens.size(); index++) {
      aliases.readToken(index);
    }
    return aliases;
  }

  public static String addAliases(
      String sql, Set<String> qualifiers, Function<String, @Nullable CatalogTable> findTable) {
    ResultAliases aliases = parseSql(sql, qualifiers, findTable);
    StringBuilder text = new StringBuilder();
    int offset = 0;
    for (Map.Entry<Integer, String> insertion : aliases.insertions.entrySet()) {
      text.append(sql, offset, insertion.getKey()).append(insertion.getValue());
      offset = insertion.getKey();
    }
    return text + sql.substring(offset);
  }

  private void readToken(int index) {
    Token token = getToken(index);
    Token previous = getToken(index - 1);
    boolean startsSource = scope.clause.equals("from") && previous.matchesAny("FROM", "JOIN", ",");
    if (token.matches("(")) {
      outerScopes.push(scope);
      scope = new Scope();
      scope.namesColumns = startsSource || previous.matchesAny("AS", "MATERIALIZED");
      // A common table is resolved where it is used.
      scope.canCorrelate = !startsSource || outerScopes.element().canCorrelate;
      scope.startOffset = token.end();
    } else if (token.matches(")") && !outerScopes.isEmpty()) {
      finishSelect();
      if (scope.lacksAlias) {
        addColumnList(token.start());
      }
      outerScopes.element().bareNames.addAll(scope.bareNames);
      scope = outerScopes.pop();
    } else if (token.matchesAny("UNION", "EXCEPT", "INTERSECT")) {
      finishSelect();
    } else if (token.matchesAny(CLAUSE_KEYWORDS) && !previous.matches("DISTINCT")) {
      if (scope.namesColumns && scope.clause.equals("select")) {
        scope.bareNames.clear();
      }
      scope.clause = getName(index);
    } else if (token.isIdentifier() && !previous.matches(".")) {
      CatalogTable table = startsSource ? findTable.apply(getName(index)) : null;
      if (table != null) {
        table.getDefinition().columns().forEach(column -> scope.sourceColumns.add(column.id()));
      }
      readName(index);
    }
  }

  private void readName(int index) {
    String name = getName(index);
    Token previous = getToken(index - 1);
    if (!getToken(index + 1).matches(".")) {
      scope.bareNames.add(name);
      if (scope.clause.equals("order")
          && previous.matchesAny("BY", ",")
          && scope.resultEnds.containsKey(name)) {
        // An alias takes precedence over a column only if it is the whole term.
        insertions.put(getToken(index).start(), "+");
      }
    } else if (qualifiers.contains(name)) {
      readReference(index);
    }
  }

  /** Records a reference that is a whole result. SQLite ignores its parentheses and COLLATE. */
  private void readReference(int index) {
    int startIndex = index;
    int endIndex = skipCollations(index + 3);
    Scope owner = scope;
    for (Scope outer : outerScopes) {
      if (!getToken(startIndex - 1).matches("(") || !getToken(endIndex).matches(")")) {
        break;
      }
      owner = outer;
      startIndex--;
      endIndex = skipCollations(endIndex + 1);
    }
    if (owner.namesColumns
        && owner.clause.equals("select")
        && getToken(startIndex - 1).matchesAny("SELECT", "DISTINCT", "ALL", ",")
        && (getToken(endIndex).matchesAny(CLAUSE_KEYWORDS)
            || getToken(endIndex).matchesAny(",", ")", "UNION", "EXCEPT", "INTERSECT"))) {
      owner.resultEnds.putIfAbsent(getName(index + 2), getToken(endIndex - 1).end());
    }
  }

  private int skipCollations(int startIndex) {
    int index = startIndex;
    while (getToken(index).matches("COLLATE")) {
      index += 2;
    }
    return index;
  }

  /** Adds the aliases that cannot hide a column of an enclosing query. */
  private void finishSelect() {
    scope.bareNames.removeAll(scope.sourceColumns);
    scope.resultEnds.forEach(
        (name, offset) -> {
          if (scope.canCorrelate && scope.bareNames.contains(name)) {
            scope.lacksAlias = true;
          } else {
            insertions.put(offset, " AS " + Names.quote(name));
          }
        });
    scope.resultEnds.clear();
    scope.namesColumns = false;
  }

  /**
   * Names the results of the query that ends at {@code endOffset} from outside, unless it has an
   * asterisk.
   */
  private void addColumnList(int endOffset) {
    TokenStream query = new TokenStream(sql.substring(scope.startOffset, endOffset));
    query.skipUntil("SELECT");
    if (!query.accept("SELECT", "DISTINCT") && !query.accept("SELECT", "ALL")) {
      query.next();
    }
    List<String> names = new ArrayList<>();
    do {
      ResultColumn result = ResultColumn.readFrom(query);
      if (result.isAsterisk()) {
        hasUnnamedResult = true;
        return;
      }
      names.add(result.name());
    } while (query.accept(","));
    insertions.put(scope.startOffset, "WITH `named results` (" + Names.quoteAll(names) + ") AS (");
    insertions.merge(endOffset, ") SELECT * FROM `named results`", String::concat);
  }

  private String getName(int index) {
    return Names.normalize(getToken(index).value());
  }

  private Token getToken(int index) {
    return index >= 0 && index < tokens.size()
        ? tokens.get(index)
        : new Token(Token.Type.END, "", 0, 0);
  }
}
