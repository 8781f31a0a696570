package app.dunhollow.db.rig.simulator;

import java.util.List;

/** The tables of the workload, and the SQL of each {@link Write}. */
final class Schema {
  static final String WRITES = "writes";
  static final String ITEMS = "items";
  static final String SCRATCH = "scratch";
  static final int ITEM_COUNT = 4;
  static final int NOTES_TABLE_COUNT = 3;
  static final List<String> INITIAL_COLUMNS = List.of("a", "b");
  static final String ADDED_COLUMN = "c";

  /** The founder creates the first notes table and leaves it empty; any device creates the rest. */
  static final List<String> FOUNDING_STATEMENTS =
      List.of(
          "CREATE TABLE writes (id INTEGER PRIMARY KEY, padding BLOB)",
          "CREATE TABLE items (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER)",
          formatCreateTable(getNotesTable(0)));

  /** The second key column with {@link Feature#TEXT_KEYS}. It has one value. */
  static final String KEY_TEXT_COLUMN = "kind";

  private Schema() {}

  /** Returns the founding statement {@code sql} for {@link Feature#TEXT_KEYS}. */
  static String addKeyText(String sql) {
    return sql.startsWith("CREATE TABLE " + ITEMS)
        ? "CREATE TABLE items (id INTEGER, kind TEXT DEFAULT 'item', a INTEGER, b INTEGER, PRIMARY KEY (id, kind))"
        : sql;
  }

  static String getNotesTable(int index) {
    return "notes_" + index;
  }

  /** Returns the statements of {@code write}, other than the insert of its number. */
  static List<String> formatChange(Write write, boolean addsColumn) {
    int number = write.number();
    String values =
        " INTO items (id, a, b) VALUES (%d, %d, %d)".formatted(write.key(), number, number);
    String condition = " WHERE id = " + write.key();
    String update = "UPDATE items SET " + write.column() + " = " + number + condition;
    return switch (write.kind()) {
      case INSERT_ITEM -> List.of("INSERT" + values);
      case INSERT_ITEM_IF_ABSENT -> List.of("INSERT OR IGNORE" + values);
      case UPDATE_ITEM ->
          addsColumn
              ? List.of("ALTER TABLE items ADD COLUMN " + write.column() + " INTEGER", update)
              : List.of(update);
      case DELETE_ITEM -> List.of("DELETE FROM items" + condition);
      case INSERT_NOTE -> formatCreateAndInsert(getNotesTable(write.key()), number);
      case INSERT_SCRATCH -> formatCreateAndInsert(SCRATCH, number);
      case DROP_SCRATCH -> List.of("DROP TABLE " + SCRATCH);
    };
  }

  private static List<String> formatCreateAndInsert(String table, int number) {
    return List.of(formatCreateTable(table), "INSERT INTO " + table + " VALUES (" + number + ")");
  }

  private static String formatCreateTable(String table) {
    return "CREATE TABLE IF NOT EXISTS " + table + " (id INTEGER PRIMARY KEY)";
  }
}
