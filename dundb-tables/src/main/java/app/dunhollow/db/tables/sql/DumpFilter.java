package app.dunhollow.db.tables.sql;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Removes from the output of sqlite3's .dump or .schema what describes the file instead of the app.
 */
public final class DumpFilter {
  private static final Pattern SHADOW_SUFFIX =
      Pattern.compile("_(config|content|data|docsize|idx)$");

  private final Set<String> virtualTables = new HashSet<>();

  /** Returns whether SQLite or Android creates the table {@code name} for itself. */
  public static boolean isSystemTable(String name) {
    return Names.normalize(name).startsWith("sqlite_")
        || Names.normalize(name).equals("android_metadata");
  }

  /** Takes the next statement. Returns it, its equivalent, or null if it can be skipped. */
  public @Nullable String filterStatement(String sql) {
    Tokenizer tokenizer = new Tokenizer(sql);
    Token first = tokenizer.readToken();
    Token second = tokenizer.readToken();
    if (first.matches("ANALYZE")
        || (first.matches("PRAGMA") && second.matchesAny("FOREIGN_KEYS", "WRITABLE_SCHEMA"))) {
      return null;
    }
    if (!second.matchesAny("TABLE", "VIRTUAL", "INTO", "FROM")) {
      return sql;
    }
    Token name = tokenizer.readToken();
    while (name.matchesAny("TABLE", "IF", "NOT", "EXISTS")) {
      name = tokenizer.readToken();
    }
    String table = Names.normalize(name.value());
    if (second.matches("VIRTUAL")) {
      virtualTables.add(table);
    } else if (first.matches("INSERT") && name.matchesAny("SQLITE_SCHEMA", "SQLITE_MASTER")) {
      String definition = readLastString(tokenizer);
      return definition.startsWith("CREATE VIRTUAL TABLE") ? filterStatement(definition) : sql;
    }
    Matcher suffix = SHADOW_SUFFIX.matcher(table);
    boolean isShadow = suffix.find() && virtualTables.contains(table.substring(0, suffix.start()));
    return isShadow || isSystemTable(table) ? null : sql;
  }

  private static String readLastString(Tokenizer tokenizer) {
    String text = "";
    for (Token token = tokenizer.readToken();
        token.type() != Token.Type.END;
        token = tokenizer.readToken()) {
      text = token.type() == Token.Type.STRING ? token.value() : text;
    }
    return text;
  }
}
