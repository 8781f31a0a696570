package app.dunhollow.db.tables.sql;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Removes from the output of sqlite3's .dump or .schema what describes the file instead of the app.
 */
public final class DumpFilter {
  private final Set<String> shadowTables = new HashSet<>();

  /** Returns whether SQLite or Android creates the table {@code name} for itself. */
  private static boolean isSystemTable(String name) {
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
      addShadowTables(table, tokenizer);
    } else if (first.matches("INSERT") && name.matchesAny("SQLITE_SCHEMA", "SQLITE_MASTER")) {
      String definition = readLastString(tokenizer);
      return definition.startsWith("CREATE VIRTUAL TABLE") ? filterStatement(definition) : sql;
    }
    return isInternalTable(table) ? null : sql;
  }

  /** Returns whether {@code name} is a system table, or part of a virtual table taken so far. */
  public boolean isInternalTable(String name) {
    return isSystemTable(name) || shadowTables.contains(Names.normalize(name));
  }

  /** Adds the tables that FTS5 creates for the index {@code table} with these {@code arguments}. */
  private void addShadowTables(String table, Tokenizer arguments) {
    Set<String> suffixes = new HashSet<>(Set.of("config", "content", "data", "docsize", "idx"));
    String option = "";
    for (Token token = arguments.readToken();
        token.type() != Token.Type.END;
        token = arguments.readToken()) {
      if (token.matches("=")) {
        String value = arguments.readToken().value();
        if (option.equals("content")) {
          suffixes.remove("content");
        } else if (option.equals("columnsize") && value.equals("0")) {
          suffixes.remove("docsize");
        }
      }
      option = Names.normalize(token.value());
    }
    suffixes.forEach(suffix -> shadowTables.add(table + "_" + suffix));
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
