package app.dunhollow.db.tables.sql;

import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.storage.MemoryBudget;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A bounded cache of {@link ParsedStatement#parse}. Thread-safe. */
public final class StatementCache {
  private static final int MAX_PARSED_STATEMENTS = 512;
  private static final int MAX_CACHED_SQL_LENGTH = 4 * 1024;

  /** About what one token takes on the heap. */
  private static final long TOKEN_BYTES = 80;

  private final Map<String, ParsedStatement> parsedStatements = new ConcurrentHashMap<>();

  public ParsedStatement parseStatement(String sql) {
    if (parsedStatements.size() > MAX_PARSED_STATEMENTS) {
      parsedStatements.clear();
    }
    return sql.length() > MAX_CACHED_SQL_LENGTH
        ? parseLongStatement(sql)
        : parsedStatements.computeIfAbsent(sql, ParsedStatement::parse);
  }

  private static ParsedStatement parseLongStatement(String sql) {
    try (MemoryBudget.Reservation memory = MemoryBudget.TOKENS.createReservation()) {
      memory.addBytes(TOKEN_BYTES * Math.min(sql.length(), Limits.MAX_STATEMENT_TOKENS));
      return ParsedStatement.parse(sql);
    }
  }
}
