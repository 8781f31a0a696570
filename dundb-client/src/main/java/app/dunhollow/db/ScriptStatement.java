package app.dunhollow.db;

import app.dunhollow.db.tables.sql.DumpFilter;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.Tokenizer;
import java.util.ArrayList;
import java.util.List;

/**
 * A statement of a SQL file.
 *
 * @param sql the text, without comments before or after it
 * @param lineNumber its first line, counted from 1
 */
public record ScriptStatement(String sql, int lineNumber) {
  /**
   * Like {@link SqlStatement#splitScript}, with line numbers. If {@code script} only creates and
   * fills tables, as the output of sqlite3's {@code .dump} and {@code .schema} does, the result
   * omits its PRAGMAs and the internal tables of SQLite and Android.
   */
  public static List<ScriptStatement> parseScript(String script) {
    List<ScriptStatement> statements = new ArrayList<>();
    Tokenizer.splitScript(
        script, (sql, lineNumber) -> statements.add(new ScriptStatement(sql, lineNumber)));
    DumpFilter filter = new DumpFilter();
    List<ScriptStatement> filtered = new ArrayList<>();
    boolean hasDefinition = false;
    for (ScriptStatement statement : statements) {
      String sql = filter.filterStatement(statement.sql());
      if (sql != null) {
        Tokenizer tokenizer = new Tokenizer(sql);
        Token keyword = tokenizer.readToken();
        if (!keyword.matchesAny("BEGIN", "COMMIT", "CREATE", "INSERT")
            || tokenizer.readToken().matches("OR")) {
          return statements;
        }
        hasDefinition |= keyword.matches("CREATE");
        filtered.add(new ScriptStatement(sql, statement.lineNumber()));
      }
    }
    return hasDefinition ? filtered : statements;
  }
}
