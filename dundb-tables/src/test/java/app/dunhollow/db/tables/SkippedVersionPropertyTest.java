package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An app's versions change the rules and the names of its tables by migrations. A device that skips
 * from an earlier version to the last must get from that version's migration what SQLite gets.
 */
class SkippedVersionPropertyTest {

  private static final int HISTORIES_PER_SEED = 6;

  /** The schema of one app version. */
  private static final class AppSchema {
    String parent = "lists";
    String parentKey = "id";
    String reference = "ON DELETE CASCADE";
    String note = "TEXT";
    String constraint = "";
    String threshold = "1";
    boolean hasTrigger = true;
    boolean hasUniqueIndex = true;

    String defineItems(String name) {
      return "CREATE TABLE %s (id TEXT PRIMARY KEY, list_id TEXT %s, size INTEGER, note %s%s)"
          .formatted(
              name,
              reference.isEmpty()
                  ? ""
                  : "REFERENCES %s (%s) %s".formatted(parent, parentKey, reference),
              note,
              constraint);
    }

    String defineTrigger() {
      return "CREATE TRIGGER cleanup AFTER DELETE ON " + parent + " BEGIN DELETE FROM log; END";
    }

    String defineView() {
      return "CREATE VIEW archived AS SELECT %s AS list_id FROM %s WHERE is_archived >= %s"
          .formatted(parentKey, parent, threshold);
    }

    List<String> listStatements() {
      List<String> statements =
          new ArrayList<>(
              List.of(
                  "CREATE TABLE %s (%s TEXT PRIMARY KEY, is_archived INTEGER)"
                      .formatted(parent, parentKey),
                  defineItems("items"),
                  "CREATE TABLE log (id TEXT PRIMARY KEY, entry TEXT)",
                  defineView()));
      if (hasTrigger) {
        statements.add(defineTrigger());
      }
      if (hasUniqueIndex) {
        statements.add("CREATE UNIQUE INDEX by_entry ON log (entry)");
      }
      return statements;
    }
  }

  @ParameterizedTest
  @MethodSource(Seeds.SOURCE)
  void migrationAfterSkippedVersionsEqualsThatOfSqlite(long seed, @TempDir Path directory)
      throws SQLException {
    for (int index = 0; index < HISTORIES_PER_SEED; index++) {
      try (Connection sqlite = DriverManager.getConnection("jdbc:sqlite::memory:")) {
        checkHistory(new Random(seed * HISTORIES_PER_SEED + index), directory, sqlite, true);
      }
    }
  }

  /** The other declared rules still apply in a running process, so its migration only deletes. */
  @ParameterizedTest
  @MethodSource(Seeds.SOURCE)
  void deleteInARunningProcessRemovesNoRowThatSqliteKeeps(long seed, @TempDir Path directory)
      throws SQLException {
    for (int index = 0; index < HISTORIES_PER_SEED; index++) {
      try (Connection sqlite = DriverManager.getConnection("jdbc:sqlite::memory:")) {
        checkHistory(new Random(seed * HISTORIES_PER_SEED + index), directory, sqlite, false);
      }
    }
  }

  private static void checkHistory(
      Random random, Path directory, Connection sqlite, boolean restarts) throws SQLException {
    random.nextLong();
    Environment environment = new Environment(new TestClock(), random, new VirtualScheduler());
    AppSchema schema = new AppSchema();
    List<String> history = new ArrayList<>(schema.listStatements());
    history.add("INSERT INTO lists VALUES ('home', 0), ('trip', 1), ('old', 2)");
    history.add(
        "INSERT INTO items VALUES ('cat', 'home', 1, 'a'), ('map', 'trip', 2, 'b'), ('box', 'old', 3, 'c')");
    history.add("INSERT INTO log VALUES ('first', 'x')");
    try (TestDevice current = new TestDevice(directory, environment)) {
      TestDevice skipping = new TestDevice(directory, environment);
      current.execute(history.toArray(String[]::new));
      int declaredVersion = random.nextInt(2);
      for (int version = 0, count = 2 + random.nextInt(4); version < count; version++) {
        if (version == declaredVersion) {
          skipping.receiveFrom(current);
          TwoDeviceFixture.ensureSchema(skipping, schema.listStatements().toArray(String[]::new));
        }
        List<String> migration = changeSchema(random, schema, version);
        current.execute(migration.toArray(String[]::new));
        history.addAll(migration);
      }
      skipping.receiveFrom(current);
      if (!restarts) {
        String delete = "DELETE FROM %s WHERE is_archived = 2".formatted(schema.parent);
        String expected = runOnSqlite(sqlite, history, List.of(delete));
        try (skipping) {
          skipping.execute(delete);
          current.receiveFrom(skipping);
        }
        for (String id : List.of("box", "first")) {
          assertThat(
                  current.query("SELECT id FROM items UNION ALL SELECT id FROM log").contains(id)
                      || !expected.contains(id))
              .as("row %s exists after %s", id, history)
              .isTrue();
        }
        return;
      }
      List<String> last = createLastMigration(random, schema);
      String expected = runOnSqlite(sqlite, history, last);
      try (TestDevice restarted = skipping.reopen()) {
        restarted.execute(last.toArray(String[]::new));
        current.receiveFrom(restarted);
      }
      assertThat(
              current.query(
                  "SELECT id, list_id, size, note FROM items UNION ALL SELECT id, entry, 0, 0 FROM log ORDER BY id"))
          .as("%s, then %s", history, last)
          .isEqualTo(expected);
    }
  }

  private static List<String> changeSchema(Random random, AppSchema schema, int version) {
    String formerParent = schema.parent;
    switch (random.nextInt(9)) {
      case 0 -> {
        schema.parent = "boards" + version;
        return List.of("ALTER TABLE " + formerParent + " RENAME TO " + schema.parent);
      }
      case 1 -> {
        String formerKey = schema.parentKey;
        schema.parentKey = "code" + version;
        return List.of(
            "ALTER TABLE %s RENAME %s TO %s".formatted(formerParent, formerKey, schema.parentKey));
      }
      case 2 -> {
        schema.hasTrigger = false;
        return List.of("DROP TRIGGER IF EXISTS cleanup");
      }
      case 3 -> {
        schema.hasUniqueIndex = false;
        return List.of("DROP INDEX IF EXISTS by_entry");
      }
      case 4 -> {
        schema.threshold = schema.threshold.equals("1") ? "2" : "1";
        return List.of("DROP VIEW archived", schema.defineView());
      }
      case 5 ->
          schema.note =
              pickOne(random, "TEXT", "TEXT DEFAULT 'new'", "TEXT COLLATE NOCASE DEFAULT 'A'");
      case 6 ->
          schema.constraint =
              pickOne(random, "", ", UNIQUE (size)", ", CHECK (size < 5 OR note = 'z')");
      default -> schema.reference = pickOne(random, "ON DELETE CASCADE", "ON DELETE SET NULL", "");
    }
    return rebuildItems(schema);
  }

  private static List<String> rebuildItems(AppSchema schema) {
    return List.of(
        schema.defineItems("new_items"),
        "INSERT INTO new_items SELECT id, list_id, size, note FROM items",
        "DROP TABLE items",
        "ALTER TABLE new_items RENAME TO items");
  }

  private static List<String> createLastMigration(Random random, AppSchema schema) {
    List<List<String>> steps =
        new ArrayList<>(
            List.of(
                List.of("DELETE FROM %s WHERE is_archived = 2".formatted(schema.parent)),
                List.of(
                    "DELETE FROM %s WHERE %s IN (SELECT list_id FROM archived)"
                        .formatted(schema.parent, schema.parentKey)),
                List.of("INSERT OR REPLACE INTO log VALUES ('second', 'x')"),
                List.of("INSERT OR IGNORE INTO items (id, size) VALUES ('pen', 1), ('cup', 9)"),
                List.of("DELETE FROM items WHERE note = 'A'"),
                rebuildItems(schema)));
    Collections.shuffle(steps, random);
    return steps.stream().limit(1 + random.nextInt(3)).flatMap(List::stream).toList();
  }

  private static String runOnSqlite(Connection sqlite, List<String> history, List<String> last)
      throws SQLException {
    try (Statement statement = sqlite.createStatement()) {
      statement.execute("PRAGMA foreign_keys = ON");
      for (String sql : Stream.concat(history.stream(), last.stream()).toList()) {
        statement.execute(sql);
      }
      ResultSet result =
          statement.executeQuery(
              "SELECT id, list_id, size, note FROM items UNION ALL SELECT id, entry, 0, 0 FROM log ORDER BY id");
      List<List<Object>> rows = new ArrayList<>();
      while (result.next()) {
        rows.add(
            Arrays.asList(
                result.getObject(1),
                result.getObject(2),
                result.getObject(3),
                result.getObject(4)));
      }
      return rows.toString();
    }
  }

  private static String pickOne(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
