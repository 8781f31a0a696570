package app.dunhollow.db.tables.guard;

import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.InsertPlan;
import app.dunhollow.db.tables.schema.InsertRewriter;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.StatementCache;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A bounded cache of {@link SqlGuard#checkStatement} for one connection. */
public final class GuardCache {
  private static final int MAX_STATEMENT_COUNT = 400;
  private static final int MAX_CACHED_SQL_LENGTH = 16 * 1024;

  /** What SQLite runs for a statement, and the value size up to which that is safe. */
  public record CheckedStatement(InsertPlan plan, int maxValueBytes) {
    public CheckedStatement(String sql, int maxValueBytes) {
      this(InsertPlan.forStatement(sql), maxValueBytes);
    }
  }

  private final Map<String, CheckedStatement> statementsBySql = new HashMap<>();
  private @Nullable Catalog checkedCatalog;

  /** See {@link SqlGuard#checkUnconstrainedStatement}. It is rarely needed, so it is not cached. */
  public static int checkUnconstrainedStatement(ParsedStatement statement, Catalog catalog) {
    return StatementCache.callWithTokenMemory(
        statement.sql(), () -> SqlGuard.checkUnconstrainedStatement(statement, catalog));
  }

  public CheckedStatement checkStatement(ParsedStatement statement, Catalog catalog) {
    if (catalog != checkedCatalog || statementsBySql.size() > MAX_STATEMENT_COUNT) {
      statementsBySql.clear();
      checkedCatalog = catalog;
    }
    String sql = statement.sql();
    CheckedStatement checked = statementsBySql.get(sql);
    if (checked == null) {
      SqlGuard guard = new SqlGuard(catalog);
      checked =
          StatementCache.callWithTokenMemory(
              sql,
              () ->
                  new CheckedStatement(
                      InsertRewriter.rewriteStatement(
                          statement, catalog, guard::isSafe, InsertPlan::toBufferRowSql),
                      guard.checkStatement(statement)));
      if (sql.length() <= MAX_CACHED_SQL_LENGTH) {
        statementsBySql.put(sql, checked);
      }
    }
    return checked;
  }
}
