package app.dunhollow.db.tables.sql;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A bounded cache of {@link ParsedStatement#parse}. Thread-safe. */
public final class StatementCache {
  private static final int MAX_PARSED_STATEMENTS = 512;
  private static final int MAX_CACHED_SQL_LENGTH = 4 * 1024;

  private final Map<String, ParsedStatement> parsedStatements = new ConcurrentHashMap<>();

  public ParsedStatement parseStatement(String sql) {
    if (parsedStatements.size() > MAX_PARSED_STATEMENTS) {
      parsedStatements.clear();
    }
    return sql.length() > MAX_CACHED_SQL_LENGTH
        ? ParsedStatement.parse(sql)
        : parsedStatements.computeIfAbsent(sql, ParsedStatement::parse);
  }
}
