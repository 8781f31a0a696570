package app.dunhollow.db.tables.sql;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** SQL identifiers. */
public final class Names {
  /** Starts the name of every internal table, trigger and function. */
  public static final String INTERNAL_PREFIX = "_dundb_";

  /**
   * The SQL function that returns 0 except while a local statement runs. With a column id, it also
   * returns 0 if that statement leaves the column unchanged.
   */
  public static final String MODE_FUNCTION = INTERNAL_PREFIX + "mode";

  /** The SQL function that returns whether the running statement is the application's. */
  public static final String IN_APP_STATEMENT_FUNCTION = INTERNAL_PREFIX + "in_app_statement";

  /** The result of {@link #IN_APP_STATEMENT_FUNCTION} in a query; in a write it is 1. */
  public static final int IN_APP_QUERY = 2;

  /** The SQL function that returns a new assigned key. */
  public static final String NEXT_KEY_FUNCTION = INTERNAL_PREFIX + "next_key";

  /** Returns its argument, unless that is too long for a search pattern. */
  public static final String PATTERN_FUNCTION = INTERNAL_PREFIX + "pattern";

  /** The names of a table's rowid, except for those that its columns have. */
  public static final Set<String> ROWID_NAMES = Set.of("rowid", "_rowid_", "oid");

  /** Starts the names of the temporary objects that run an application's trigger. */
  public static final String APP_TRIGGER_PREFIX = INTERNAL_PREFIX + "app_trigger_";

  private Names() {}

  /** Lower-cases ASCII letters only, as SQLite does when it compares names. */
  public static String normalize(String name) {
    char[] characters = name.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      if (characters[index] >= 'A' && characters[index] <= 'Z') {
        characters[index] = Character.toLowerCase(characters[index]);
      }
    }
    return new String(characters);
  }

  /** Quotes with backticks, because SQLite reads an unknown double-quoted name as a string. */
  public static String quote(String name) {
    return "`" + name.replace("`", "``") + "`";
  }

  public static String quoteText(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  /** Joins the SQL that {@code toSql} gives for each of {@code items}. */
  public static <T> String joinSql(
      Collection<T> items, String separator, Function<T, String> toSql) {
    List<String> parts = new ArrayList<>(items.size());
    items.forEach(item -> parts.add(toSql.apply(item)));
    return String.join(separator, parts);
  }

  public static String quoteAll(Collection<String> names) {
    return joinSql(names, ", ", Names::quote);
  }

  /** Returns the sum of the sizes of {@code values} in bytes, as a tree of the least depth. */
  public static String toSizeSql(List<String> values) {
    int middle = values.size() / 2;
    return middle == 0
        ? "ifnull(octet_length(" + values.get(0) + "),0)"
        : "("
            + toSizeSql(values.subList(0, middle))
            + "+"
            + toSizeSql(values.subList(middle, values.size()))
            + ")";
  }
}
