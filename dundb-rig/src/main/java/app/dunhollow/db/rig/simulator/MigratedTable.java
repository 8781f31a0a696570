package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.tables.schema.CatalogTable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The table of {@link Feature#MIGRATIONS}. Each write adds a row to it and increments one counter,
 * and some then migrate it. Its name and that of its value column always keep their prefixes.
 */
final class MigratedTable {
  static final String NAME_PREFIX = "migrated";

  private static final String VALUE_PREFIX = "value";
  private static final long COUNTER_KEY = -1;
  private static final int MIGRATION_PERCENT = 15;

  private MigratedTable() {}

  static String formatFoundingStatement() {
    return formatCreate(NAME_PREFIX, VALUE_PREFIX);
  }

  /** Returns the row changes of {@code write}, under the names of {@code table}. */
  static List<String> formatChanges(CatalogTable table, Write write) {
    return List.of(
        "INSERT INTO %1$s (id, %2$s) VALUES (%3$d, %3$d)"
            .formatted(table.getName(), getValueColumn(table), write.number()),
        "INSERT INTO %s (id, total) VALUES (%d, 1) ON CONFLICT DO UPDATE SET total = total + 1"
            .formatted(table.getName(), COUNTER_KEY));
  }

  /** Returns the statements of a migration, or none. Concurrent migrations usually differ. */
  static List<String> generateMigration(CatalogTable table, Choices choices) {
    if (!choices.drawPercent(MIGRATION_PERCENT)) {
      return List.of();
    }
    String name = table.getName();
    String alter = "ALTER TABLE " + name;
    String column = getValueColumn(table);
    String newColumn = VALUE_PREFIX + choices.drawInt(1, 3);
    String copy = " SELECT id, " + column + ", total FROM ";
    return switch (choices.drawInt(0, 4)) {
      case 0 ->
          List.of(
              alter
                  + " RENAME TO "
                  + NAME_PREFIX
                  + (name.equals(NAME_PREFIX) ? "_" + choices.drawInt(1, 3) : ""));
      case 1 -> List.of(alter + " RENAME " + column + " TO " + newColumn);
      case 2 ->
          List.of(
              alter
                  + (table.getDefinition().findColumn("extra") == null
                      ? " ADD extra INTEGER DEFAULT 1"
                      : " DROP extra"));
      case 3 ->
          List.of(
              formatCreate("copy", newColumn),
              "INSERT INTO copy" + copy + name,
              "DROP TABLE " + name,
              "ALTER TABLE copy RENAME TO " + name);
      default ->
          List.of(
              alter + " RENAME TO former",
              formatCreate(name, newColumn),
              "INSERT INTO " + name + copy + "former",
              "DROP TABLE former");
    };
  }

  /**
   * Checks the table in the {@code view} of {@code device}. An increment carries its session's
   * running total, which can include the {@code lateWriteCount} predecessors that the device lacks.
   */
  static void checkView(String device, DeviceView view, int lateWriteCount) {
    List<String> names =
        view.tables().keySet().stream().filter(name -> name.startsWith(NAME_PREFIX)).toList();
    Invariant.MIGRATIONS_KEEP_WRITES.check(
        names.size() == 1, () -> device + " has the tables " + view.tables().keySet());
    Map<Long, Map<String, Long>> rows = new TreeMap<>(view.getRows(names.get(0)));
    long total = rows.getOrDefault(COUNTER_KEY, Map.of()).getOrDefault("total", 0L);
    int writeCount = view.writes().cardinality();
    Invariant.INCREMENTS_COUNT_ONCE.check(
        total >= writeCount && total <= (long) writeCount + lateWriteCount,
        () -> device + " has counted " + total + " for " + writeCount + " writes");
    rows.remove(COUNTER_KEY);
    Invariant.MIGRATIONS_KEEP_WRITES.check(
        rows.size() == writeCount
            && view.writes().stream()
                .asLongStream()
                .allMatch(number -> hasValue(rows.getOrDefault(number, Map.of()), number)),
        () -> device + " shows " + rows + " for the writes " + view.writes());
  }

  private static boolean hasValue(Map<String, Long> row, long value) {
    return row.entrySet().stream()
        .anyMatch(cell -> cell.getKey().startsWith(VALUE_PREFIX) && cell.getValue() == value);
  }

  private static String getValueColumn(CatalogTable table) {
    return table.getValueColumns().get(0).name();
  }

  private static String formatCreate(String name, String valueColumn) {
    return "CREATE TABLE %s (id INTEGER PRIMARY KEY, %s INTEGER, total INTEGER COUNTER DEFAULT 0)"
        .formatted(name, valueColumn);
  }
}
