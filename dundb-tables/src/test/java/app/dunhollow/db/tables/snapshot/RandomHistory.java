package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.tables.TestDevice;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import java.util.List;
import java.util.Random;

/** Writes seeded statements of every kind on several devices, and exchanges their commits. */
final class RandomHistory {
  static final String NOTES =
      "CREATE TABLE IF NOT EXISTS notes (id TEXT PRIMARY KEY, a TEXT, b REAL DEFAULT 1.5, c)";
  static final String LINKS =
      "CREATE TABLE IF NOT EXISTS links (id INTEGER, part BLOB DEFAULT x'0001', a, b INTEGER, c, PRIMARY KEY (id, part))";
  private static final List<String> VALUES =
      List.of(
          "NULL",
          "7",
          "-9223372036854775807",
          "0.1",
          "1e300",
          "'12'",
          "''",
          "'Buy milk,  eggs '",
          "'牛乳 🥛'",
          "x'00ff'",
          "uuid()");

  private final Random random;
  private final VirtualScheduler scheduler;

  RandomHistory(Random random, VirtualScheduler scheduler) {
    this.random = random;
    this.scheduler = scheduler;
  }

  /** Exchanges are not causally closed, so rows can precede their table, column or insert. */
  void writeCommits(List<TestDevice> authors) {
    writeCommits(authors, 20 * authors.size());
  }

  void writeCommits(List<TestDevice> authors, int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      scheduler.advanceTime(random.nextInt(3));
      TestDevice author = selectElement(authors);
      if (random.nextInt(5) == 0) {
        author.receiveFrom(selectElement(authors));
      } else {
        author.execute(generateStatement(author.database.getCatalog()));
      }
    }
  }

  private String generateStatement(Catalog catalog) {
    String name = selectElement(List.of("notes", "links"));
    CatalogTable table = catalog.findTable(name);
    if (table == null) {
      return name.equals("notes") ? NOTES : LINKS;
    }
    int key = random.nextInt(8);
    String column = selectElement(table.getValueColumns()).name();
    String value = selectElement(VALUES);
    String target = " INTO %s (id, %s) VALUES (%d, %s)".formatted(name, column, key, value);
    String newColumn = "extra" + random.nextInt(3);
    return switch (random.nextInt(8)) {
      case 0 -> "INSERT OR IGNORE" + target;
      case 1 -> "REPLACE" + target;
      case 2 ->
          "INSERT INTO %s (id) SELECT %d WHERE NOT EXISTS (SELECT 1 FROM %1$s WHERE id = %2$d)"
              .formatted(name, key);
      case 3 ->
          random.nextInt(8) == 0
              ? "DROP TABLE " + name
              : "DELETE FROM " + name + " WHERE id = " + key;
      default ->
          random.nextInt(10) == 0 && table.getDefinition().findColumn(newColumn) == null
              ? "ALTER TABLE " + name + " ADD COLUMN " + newColumn + " TEXT DEFAULT 'none'"
              : "UPDATE %s SET %s = %s WHERE id %% 4 = %d".formatted(name, column, value, key % 4);
    };
  }

  <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
