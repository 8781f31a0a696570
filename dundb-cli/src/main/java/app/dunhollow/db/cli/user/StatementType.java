package app.dunhollow.db.cli.user;

import app.dunhollow.db.ScriptStatement;
import app.dunhollow.db.error.InvalidSqlException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How the shell sends a statement, judged by its first keyword. The device validates the rest. */
enum StatementType {
  QUERY,
  /** Starts with WITH, so it is either a query or a write. */
  COMMON_TABLE_EXPRESSION,
  BEGIN,
  COMMIT,
  ROLLBACK,
  WRITE;

  private static final Pattern FIRST_KEYWORD = Pattern.compile("\\w+");
  private static final Pattern SAVEPOINT_CLAUSE = Pattern.compile("(?i)\\bTO\\b");

  static StatementType classify(ScriptStatement statement) {
    Matcher matcher = FIRST_KEYWORD.matcher(statement.sql());
    return switch (matcher.lookingAt() ? matcher.group().toUpperCase(Locale.ROOT) : "") {
      case "SELECT", "VALUES", "EXPLAIN" -> QUERY;
      case "WITH" -> COMMON_TABLE_EXPRESSION;
      case "BEGIN" -> BEGIN;
      case "COMMIT", "END" -> COMMIT;
      case "ROLLBACK" -> {
        if (SAVEPOINT_CLAUSE.matcher(statement.sql()).find()) {
          throw createSavepointRefusal(statement);
        }
        yield ROLLBACK;
      }
      case "SAVEPOINT", "RELEASE" -> throw createSavepointRefusal(statement);
      default -> WRITE;
    };
  }

  private static InvalidSqlException createSavepointRefusal(ScriptStatement statement) {
    return new InvalidSqlException(
        "line "
            + statement.lineNumber()
            + ": Savepoints are not supported; use BEGIN, COMMIT and ROLLBACK");
  }
}
