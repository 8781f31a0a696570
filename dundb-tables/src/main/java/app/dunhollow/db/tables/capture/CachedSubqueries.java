package app.dunhollow.db.tables.capture;

import app.dunhollow.db.tables.sql.InsertSource;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.TokenStream;
import app.dunhollow.db.tables.storage.SqlConnection;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the uncorrelated subqueries of an upsert once, as SQLite does, although each of its
 * rows runs as a separate statement. The first evaluation saves the subquery's row by the {@link
 * SubqueryRowFunction}. An IN list is not saved; SQLite may read that from an index for each row
 * too.
 */
final class CachedSubqueries {

  /** SQLite passes at most 100 arguments to a function. */
  private static final int MAX_COLUMN_COUNT = 98;

  private final SqlConnection connection;
  private final boolean isInTrigger;
  private int subqueryCount;

  private CachedSubqueries(SqlConnection connection, boolean isInTrigger) {
    this.connection = connection;
    this.isInTrigger = isInTrigger;
  }

  /** Returns the {@code statements} for one row of an upsert, with their subqueries cached. */
  static List<String> rewriteStatements(
      SqlConnection connection, List<String> statements, boolean isInTrigger) {
    List<String> rewritten = new ArrayList<>(statements);
    rewritten.replaceAll(new CachedSubqueries(connection, isInTrigger)::rewriteStatement);
    return rewritten;
  }

  private String rewriteStatement(String sql) {
    TokenStream tokens = TokenStream.forGeneratedSql(sql);
    tokens.skipUntil("INSERT", "REPLACE");
    String commonTablesSql = sql.substring(0, tokens.peek().start());
    while (!tokens.isAtEnd() && !tokens.accept("DO", "UPDATE")) {
      tokens.skipTerm();
    }
    if (tokens.isAtEnd()) {
      return sql;
    }
    int start = tokens.peek().start();
    tokens.skipUntil("RETURNING");
    int end = tokens.isAtEnd() ? sql.length() : tokens.peek().start();
    return sql.substring(0, start)
        + rewriteExpressions(sql.substring(start, end), commonTablesSql)
        + sql.substring(end);
  }

  /** {@code sql} has balanced parentheses. */
  private String rewriteExpressions(String sql, String commonTablesSql) {
    StringBuilder text = new StringBuilder();
    int offset = 0;
    boolean isInSourceList = false;
    Token previous = new Token(Token.Type.END, "", 0, 0);
    for (TokenStream tokens = TokenStream.forGeneratedSql(sql); !tokens.isAtEnd(); ) {
      Token first = tokens.peek();
      int startIndex = tokens.getIndex();
      boolean isQuery =
          tokens.startsWith("(", "SELECT")
              || tokens.startsWith("(", "WITH")
              || tokens.startsWith("(", "VALUES");
      if (!tokens.accept("DISTINCT", "FROM")) {
        tokens.skipTerm();
      }
      // A saved value would lose its JSON subtype, and a common table can hide a table's name.
      if (first.matches("(") && !Names.normalize(previous.value()).startsWith("json")) {
        String term = tokens.getTextFrom(startIndex);
        boolean isTable =
            previous.matches("IN") || (isInSourceList && previous.matchesAny("FROM", "JOIN", ","));
        String cached =
            isQuery && !isTable
                ? cacheSubquery(term, previous.matches("EXISTS"), commonTablesSql)
                : null;
        String inner = term.substring(1, term.length() - 1);
        if (cached != null || !TokenStream.forGeneratedSql(inner).startsWith("WITH")) {
          text.append(sql, offset, first.start())
              .append(
                  cached == null ? "(" + rewriteExpressions(inner, commonTablesSql) + ")" : cached);
          offset = first.start() + term.length();
        }
      }
      isInSourceList =
          first.matches("FROM")
              || (isInSourceList && !first.matchesAny("WHERE", "GROUP", "ORDER", "SELECT"));
      previous = first;
    }
    return text + sql.substring(offset);
  }

  /** Returns null if {@code subquery} is correlated, and so does not compile by itself. */
  private @Nullable String cacheSubquery(
      String subquery, boolean isExists, String commonTablesSql) {
    String querySql = isExists ? "SELECT 1 WHERE EXISTS " + subquery : "SELECT * FROM " + subquery;
    String probeSql = toProbeSql(querySql);
    if (!connection.canCompile(commonTablesSql + probeSql)) {
      return null;
    }
    for (int columnCount = 1; columnCount <= MAX_COLUMN_COUNT; columnCount++) {
      List<String> names = InsertSource.listColumnNames(columnCount);
      String nullsSql = " UNION ALL SELECT " + Names.joinSql(names, ", ", name -> "NULL");
      if (connection.canCompile(commonTablesSql + probeSql + nullsSql)) {
        return toCachedSql(querySql, names, subqueryCount++);
      }
    }
    return null;
  }

  /** A scalar subquery has the value of its first row, and the affinity of its last SELECT. */
  private static String toCachedSql(String querySql, List<String> names, int number) {
    String read = SubqueryRowFunction.startCall(SubqueryRowFunction.READ, number);
    String namesSql = String.join(", ", names);
    return String.format(
        "(WITH _dundb_first (%s) AS MATERIALIZED (%s LIMIT %s) SELECT %s WHERE %s) UNION ALL SELECT * FROM _dundb_first WHERE %s)",
        namesSql,
        querySql,
        SubqueryRowFunction.startCall(SubqueryRowFunction.START, number) + ")",
        Names.joinSql(names, ", ", name -> read + ", " + names.indexOf(name) + ")"),
        read,
        SubqueryRowFunction.startCall(SubqueryRowFunction.SAVE, number) + ", " + namesSql + ")");
  }

  /**
   * Returns {@code sql} without a trigger's values, which are constant for its statement. SQLite
   * would take an unknown name in double quotes for a string.
   */
  private String toProbeSql(String sql) {
    StringBuilder text = new StringBuilder();
    int offset = 0;
    for (TokenStream tokens = TokenStream.forGeneratedSql(sql); !tokens.isAtEnd(); ) {
      Token token = tokens.next();
      if (isInTrigger && token.matches("NEW") && tokens.accept(".")) {
        text.append(sql, offset, token.start()).append(" NULL ");
        offset = tokens.next().end();
      } else if (token.type() == Token.Type.QUOTED_NAME) {
        text.append(sql, offset, token.start()).append(Names.quote(token.value()));
        offset = token.end();
      }
    }
    return text + sql.substring(offset);
  }
}
