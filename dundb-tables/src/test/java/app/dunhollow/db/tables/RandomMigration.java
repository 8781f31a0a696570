package app.dunhollow.db.tables;

import app.dunhollow.db.tables.sql.Names;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/**
 * One step of a random migration history of a table, and the schema after it.
 *
 * @param columns by name, a number that identifies the column for its whole life, and is its
 *     default
 */
record RandomMigration(
    String table, String key, Map<String, Long> columns, List<String> statements) {
  private static final List<String> TABLE_NAMES = List.of("t", "u", "v");
  private static final List<String> COLUMN_NAMES = List.of("a", "b", "c", "d", "e");

  static List<RandomMigration> generateHistory(Random random, int stepCount) {
    Map<String, Long> columns = new TreeMap<>(Map.of("a", -1L, "b", -2L));
    List<RandomMigration> history = new ArrayList<>();
    history.add(new RandomMigration("t", "id", columns, List.of(formatCreate("t", "id", columns))));
    while (history.size() < stepCount) {
      history.add(history.get(history.size() - 1).generateNext(random, history.size()));
    }
    return history;
  }

  private RandomMigration generateNext(Random random, long newNumber) {
    Map<String, Long> next = new TreeMap<>(columns);
    String column = pickOther(random, columns.keySet(), Set.of());
    String unusedName = pickOther(random, COLUMN_NAMES, columns.keySet());
    int choice = random.nextInt(5);
    String alteration;
    if (choice == 0) {
      String name = pickOther(random, TABLE_NAMES, Set.of(table));
      return new RandomMigration(name, key, next, List.of(formatRename(table, name)));
    } else if (choice <= 2) {
      next.put(unusedName, next.remove(column));
      alteration = " RENAME " + column + " TO " + unusedName;
    } else if (columns.size() > 1 + random.nextInt(3)) {
      next.remove(column);
      alteration = " DROP " + column;
    } else {
      next.put(unusedName, newNumber);
      alteration = " ADD " + unusedName + " INTEGER DEFAULT " + newNumber;
    }
    return random.nextBoolean()
        ? new RandomMigration(table, key, next, List.of("ALTER TABLE " + table + alteration))
        : generateRebuild(random, next);
  }

  private RandomMigration generateRebuild(Random random, Map<String, Long> next) {
    RandomMigration step =
        new RandomMigration(table, random.nextBoolean() ? "id" : "number", next, new ArrayList<>());
    String create = formatCreate(table, step.key, next);
    String createCopy = formatCreate("copy", step.key, next);
    String drop = "DROP TABLE " + table;
    String dropCopy = "DROP TABLE copy";
    step.statements.addAll(
        switch (random.nextInt(4)) {
          case 0 ->
              List.of(
                  createCopy, formatCopy(table, "copy", step), drop, formatRename("copy", table));
          case 1 ->
              List.of(
                  formatRename(table, "copy"), create, formatCopy("copy", table, step), dropCopy);
          case 2 ->
              List.of(
                  createCopy,
                  formatCopy(table, "copy", step),
                  formatRename(table, "former"),
                  formatRename("copy", table),
                  "DROP TABLE former");
          default ->
              List.of(
                  formatCreate("copy", key, columns),
                  formatCopy(table, "copy", this),
                  drop,
                  create,
                  formatCopy("copy", table, step),
                  dropCopy);
        });
    return step;
  }

  private String formatCopy(String source, String target, RandomMigration step) {
    Map<String, String> sourceNames = new LinkedHashMap<>(Map.of(step.key, key));
    step.columns.forEach(
        (name, number) ->
            columns.keySet().stream()
                .filter(former -> columns.get(former).equals(number))
                .forEach(former -> sourceNames.put(name, former)));
    return "INSERT INTO %s (%s) SELECT %s FROM %s"
        .formatted(
            target,
            String.join(", ", sourceNames.keySet()),
            String.join(", ", sourceNames.values()),
            source);
  }

  private static String formatCreate(String name, String key, Map<String, Long> columns) {
    return "CREATE TABLE %s (%s INTEGER PRIMARY KEY%s)"
        .formatted(
            name,
            key,
            Names.joinSql(
                columns.keySet(),
                "",
                column -> ", " + column + " INTEGER DEFAULT " + columns.get(column)));
  }

  private static String formatRename(String name, String newName) {
    return "ALTER TABLE " + name + " RENAME TO " + newName;
  }

  private static String pickOther(Random random, Collection<String> names, Set<String> excluded) {
    List<String> candidates = names.stream().filter(name -> !excluded.contains(name)).toList();
    return candidates.get(random.nextInt(candidates.size()));
  }
}
