package app.dunhollow.db.tables.migration;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.TokenStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a data statement of a named migration unless it is a deterministic function of one row.
 */
public final class RuleGuard {

  private static final String ORDINARY_WRITE = "write it in an ordinary transaction on one device";

  private static final Set<String> RANDOM_FUNCTIONS =
      Set.of(
          "random",
          "randomblob",
          "uuid",
          "position_between",
          "last_insert_rowid",
          "sqlite_version");
  private static final Set<String> TIME_FUNCTIONS =
      Set.of("date", "time", "datetime", "julianday", "unixepoch", "strftime", "timediff");
  private static final Set<String> CLOCK_ARGUMENTS = Set.of("now", "localtime", "utc");
  private static final Set<String> AGGREGATES =
      Set.of(
          "avg",
          "count",
          "group_concat",
          "json_group_array",
          "json_group_object",
          "jsonb_group_array",
          "jsonb_group_object",
          "median",
          "percentile",
          "percentile_cont",
          "percentile_disc",
          "stdev",
          "string_agg",
          "sum",
          "total",
          "variance");

  /** One level of parentheses. */
  private static final class Scope {
    final String function;
    boolean isSubquery;
    boolean isInSourceList;
    boolean hasSource;
    boolean hasOuterJoin;
    @Nullable String aggregate;
    int argumentCount;

    Scope(String function, boolean isSubquery) {
      this.function = function;
      this.isSubquery = isSubquery;
    }
  }

  private final Predicate<String> isTable;
  private final Deque<Scope> scopes = new ArrayDeque<>();
  private final List<String> sourceNames = new ArrayList<>();
  private int selectCount;
  private boolean isDistinct;

  /**
   * Checks {@code sql}: an UPDATE, a DELETE, or the query of an INSERT.
   *
   * @param isTable whether a lower-case name belongs to a table or a view
   */
  public RuleGuard(String sql, Predicate<String> isTable) {
    this.isTable = isTable;
    scopes.push(new Scope("", false));
    Token previous = new Token(Token.Type.END, "", 0, 0);
    TokenStream tokens = new TokenStream(sql);
    while (!tokens.isAtEnd()) {
      if (tokens.accept("DISTINCT", "FROM") || tokens.accept("MAIN", ".")) {
        continue;
      }
      Token token = tokens.next();
      checkDeterminism(token, tokens.peek());
      checkRowSource(previous, token, tokens.peek());
      trackScopes(previous, token, tokens.peek());
      previous = token;
    }
    if (selectCount > 0
        && !sourceNames.isEmpty()
        && (sourceNames.size() != selectCount || new HashSet<>(sourceNames).size() > 1)) {
      throw createJoinRefusal(sourceNames.get(sourceNames.size() - 1));
    }
  }

  /** Returns the table that the outermost query reads, or null. */
  public @Nullable String findSourceName() {
    return sourceNames.isEmpty() ? null : sourceNames.get(0);
  }

  /** Returns whether the query removes duplicates among the results of different rows. */
  public boolean isDistinct() {
    return isDistinct;
  }

  public static UnsupportedSchemaException createRefusal(String cause, String alternative) {
    return new UnsupportedSchemaException("A named migration cannot " + cause + "; " + alternative);
  }

  private void checkDeterminism(Token token, Token next) {
    String name = Names.normalize(token.value());
    if (token.isIdentifier() && next.matches("(") && RANDOM_FUNCTIONS.contains(name)) {
      throw createRefusal(
          "call " + name + "(), which gives each device another result",
          "derive the value from the row, or omit a key with DEFAULT (uuid()), which then derives from the source row");
    }
    if (token.matchesAny("CURRENT_TIMESTAMP", "CURRENT_DATE", "CURRENT_TIME")
        || (token.type() != Token.Type.WORD
            && CLOCK_ARGUMENTS.contains(name)
            && TIME_FUNCTIONS.contains(getScope().function))) {
      throw createClockRefusal();
    }
    if (!getScope().isSubquery
        && ((token.isIdentifier() && next.matches("(") && AGGREGATES.contains(name))
            || token.matchesAny("GROUP", "HAVING", "LIMIT", "EXCEPT", "INTERSECT")
            || (token.matches("OVER")
                && (next.matches("(") || next.type() == Token.Type.WORD)
                && !next.matchesAny("FROM", "WHERE", "IS", "AND", "OR")))) {
      throw createAggregateRefusal(token.value());
    }
  }

  private void checkRowSource(Token previous, Token token, Token next) {
    Scope scope = getScope();
    String name = Names.normalize(token.value());
    boolean isSource =
        previous.matches("IN")
            || (scope.isInSourceList && previous.matchesAny("FROM", "JOIN", ",", "("));
    if (isSource && token.type() != Token.Type.SYMBOL && !next.matches(".") && isTable.test(name)) {
      if (scopes.size() > 1
          || previous.matches("IN")
          || scope.hasOuterJoin
          || (selectCount == 0 && !sourceNames.isEmpty())) {
        throw createJoinRefusal(name);
      }
      sourceNames.add(name);
    }
    // An outer join can return a row that depends on all of the table's rows.
    if (scopes.size() == 1 && scope.isInSourceList) {
      boolean isJoin = next.matchesAny("JOIN", "OUTER");
      if (isJoin && token.matchesAny("RIGHT", "FULL")) {
        throw createAggregateRefusal(token.value() + " JOIN");
      }
      scope.hasOuterJoin |= isJoin && token.matches("LEFT");
    }
  }

  private void trackScopes(Token previous, Token token, Token next) {
    Scope scope = getScope();
    if (token.matches("(")) {
      Scope inner =
          new Scope(
              previous.isIdentifier() ? Names.normalize(previous.value()) : "",
              scope.isSubquery || next.matchesAny("SELECT", "WITH", "VALUES"));
      inner.isInSourceList = scope.isInSourceList && previous.matchesAny("FROM", "JOIN", ",", "(");
      inner.argumentCount = next.matches(")") ? 0 : 1;
      scopes.push(inner);
    } else if (token.matches(")") && scopes.size() > 1) {
      checkClosedScope(scopes.pop());
    } else if (token.matches(",")) {
      scope.argumentCount++;
    } else if (token.matchesAny("FROM", "JOIN")) {
      scope.isInSourceList = true;
      scope.hasSource = true;
    } else if (token.matchesAny("SELECT", "SET", "WHERE", "ORDER", "GROUP")) {
      scope.hasOuterJoin = false;
      scope.isInSourceList = false;
    }
    if (scopes.size() == 1) {
      selectCount += token.matches("SELECT") ? 1 : 0;
      isDistinct |=
          (previous.matches("SELECT") && token.matches("DISTINCT"))
              || (token.matches("UNION") && !next.matches("ALL"));
    }
  }

  private void checkClosedScope(Scope call) {
    if (TIME_FUNCTIONS.contains(call.function)
        && call.argumentCount <= (call.function.equals("strftime") ? 1 : 0)) {
      throw createClockRefusal();
    }
    boolean isAggregate =
        AGGREGATES.contains(call.function)
            || (call.argumentCount == 1 && List.of("min", "max").contains(call.function));
    String aggregate = isAggregate ? call.function : call.hasSource ? null : call.aggregate;
    // In a subquery without FROM, an aggregate of an outer column aggregates the outer query.
    if (aggregate != null) {
      if (!getScope().isSubquery) {
        throw createAggregateRefusal(aggregate);
      }
      getScope().aggregate = aggregate;
    }
  }

  private Scope getScope() {
    return requireNonNull(scopes.peek());
  }

  private static UnsupportedSchemaException createClockRefusal() {
    return createRefusal(
        "read the time or the time zone, which differ between devices",
        "use a literal or a column of the row");
  }

  private static UnsupportedSchemaException createAggregateRefusal(String word) {
    return createRefusal(
        "use " + word + ", whose result depends on the rows that a device holds",
        "compute it in a view, or " + ORDINARY_WRITE);
  }

  static UnsupportedSchemaException createJoinRefusal(String tableName) {
    return createRefusal(
        "read " + tableName + " in a join or a subquery, because devices hold different rows",
        "join in a view, or " + ORDINARY_WRITE);
  }
}
