package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.tables.schema.CatalogTable;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Devices write, upgrade and sync in a random order, by commits and snapshots and under wrong
 * clocks. The result must equal that of SQLite for each version's writes, followed by one run of
 * the next version's migration. Only counters have several writers, so that order is well defined.
 */
class NamedMigrationPropertyTest {

  private static final int DEVICE_COUNT = 4;
  private static final int STEP_COUNT = 120;
  private static final String TASKS =
      "CREATE TABLE tasks (id TEXT PRIMARY KEY, tag TEXT, minutes INTEGER DEFAULT 1, width INTEGER, height INTEGER, points INTEGER COUNTER DEFAULT 0)";

  private static final List<String> INSERT_FORMATS =
      List.of(
          "INSERT INTO tasks (id, tag, points) VALUES ('%d-%d', 't%d', %d)",
          "INSERT OR IGNORE INTO tasks (id, tag, points) VALUES ('%d-%d', 't%d', %d)",
          "INSERT INTO tasks (id, tag, points) VALUES ('%d-%d', 't%d', %d) ON CONFLICT DO UPDATE SET tag = excluded.tag, points = points + excluded.points");

  /** Stands for a rebuild of the table as the earlier steps have left it. */
  private static final String REBUILD = "rebuild";

  /** Each has a write of the version that it starts. */
  private static final List<List<String>> STEPS =
      List.of(
          List.of(
              "UPDATE tasks SET minutes = minutes * 60",
              "UPDATE tasks SET minutes = %2$d WHERE id = '%1$s'"),
          List.of(
              "UPDATE tasks SET minutes = minutes + 1 WHERE tag > 't4'",
              "UPDATE tasks SET minutes = %2$d WHERE id = '%1$s'"),
          List.of(
              "UPDATE tasks SET points = points * 10",
              "UPDATE tasks SET points = points - %2$d WHERE id = '%1$s'"),
          List.of(
              "ALTER TABLE tasks ADD label TEXT DEFAULT 'none'; UPDATE tasks SET label = upper(tag) WHERE tag < 't7'",
              "UPDATE tasks SET label = 'l%2$d' WHERE id = '%1$s'"),
          List.of(
              "ALTER TABLE tasks ADD area INTEGER; UPDATE tasks SET area = width * 100 + height; ALTER TABLE tasks DROP width; ALTER TABLE tasks DROP height",
              ""),
          List.of(
              "CREATE TABLE tags (id INTEGER PRIMARY KEY, task_id TEXT, name TEXT); INSERT INTO tags (task_id, name) SELECT id, tag FROM tasks WHERE tag <> 't0'",
              "UPDATE tags SET name = 'n%2$d' WHERE task_id = '%1$s'"),
          List.of(
              "CREATE TABLE words (task_id TEXT, word TEXT, PRIMARY KEY (task_id, word)); INSERT INTO words SELECT tasks.id, value FROM tasks, json_each(json_array(tag, tag || 'x')) WHERE tag NOT NULL",
              "DELETE FROM words WHERE task_id = '%1$s' AND word LIKE '%%x'"),
          List.of(
              "CREATE TABLE totals (id TEXT PRIMARY KEY, seconds INTEGER); INSERT INTO totals SELECT id, minutes * 2 FROM tasks; UPDATE totals SET seconds = seconds + 1",
              "UPDATE totals SET seconds = %2$d WHERE id = '%1$s'"),
          List.of(
              "ALTER TABLE tasks RENAME minutes TO former; ALTER TABLE tasks ADD minutes INTEGER DEFAULT 1; UPDATE tasks SET minutes = former * 3; ALTER TABLE tasks DROP former",
              "UPDATE tasks SET minutes = %2$d WHERE id = '%1$s'"),
          List.of(
              "CREATE TABLE marks (id TEXT PRIMARY KEY, tag TEXT CHECK (tag > 't2'), code UNIQUE); INSERT OR IGNORE INTO marks SELECT id, tag, id FROM tasks",
              "DELETE FROM marks WHERE id = '%1$s'"),
          List.of(
              "ALTER TABLE tasks RENAME TO jobs; UPDATE jobs SET tag = tag || 'a', minutes = minutes + length(coalesce(id, '')); ALTER TABLE jobs RENAME TO tasks",
              "UPDATE tasks SET tag = 't%2$d' WHERE id = '%1$s'"),
          List.of(REBUILD, "UPDATE tasks SET points = points - %2$d WHERE id = '%1$s'"));

  private final List<String> migrations = new ArrayList<>();
  private final List<List<String>> writeFormats = new ArrayList<>();
  private final List<List<String>> writesByVersion = new ArrayList<>();
  private final int[] versions = new int[DEVICE_COUNT];
  private int areaVersion = Integer.MAX_VALUE;

  private boolean variesStatements;

  @ParameterizedTest
  @MethodSource(Seeds.SOURCE)
  @ValueSource(longs = {169, 203, 233, 339, 471, 580})
  void runsWithOtherStatementsOfEqualEffectCoincide(long seed, @TempDir Path directory)
      throws SQLException {
    variesStatements = true;
    rowsEqualOneRunOnSqlite(seed, directory);
  }

  @ParameterizedTest
  @MethodSource(Seeds.SOURCE)
  void rowsEqualOneRunOnSqlite(long seed, @TempDir Path directory) throws SQLException {
    try (TestCluster cluster = new TestCluster(directory, seed, DEVICE_COUNT)) {
      createHistory(cluster.random);
      cluster.devices.forEach(device -> TwoDeviceFixture.ensureSchema(device, TASKS));
      for (int step = 0; step < STEP_COUNT; step++) {
        cluster.advanceClock();
        runStep(cluster, cluster.random.nextInt(DEVICE_COUNT), step);
      }
      int roundCount = 0;
      upgradeDevice(cluster.devices.get(0), 0, migrations.size());
      do {
        assertThat(++roundCount).as("rounds until no device has a result to commit").isLessThan(8);
        cluster.devices.forEach(device -> cluster.syncDevice(device, cluster.devices));
      } while (!cluster.devices.stream().filter(TestDevice::migrateLateRows).toList().isEmpty());

      try (Connection sqlite = DriverManager.getConnection("jdbc:sqlite::memory:")) {
        runOnSqlite(sqlite);
        for (int index = 0; index < DEVICE_COUNT; index++) {
          TestDevice device = cluster.devices.get(index);
          upgradeDevice(device, index, migrations.size());
          TwoDeviceFixture.ensureSchema(device);
          for (String table :
              device.database.getCatalog().getVisibleTables().stream()
                  .map(CatalogTable::getName)
                  .toList()) {
            String sql =
                "SELECT "
                    + (table.equals("tags") ? "task_id, name" : "*")
                    + " FROM "
                    + table
                    + " ORDER BY 1, 2";
            assertThat(device.query(sql).split("[\\[\\]]", -1))
                .as("%s after %s and %s", table, migrations, writesByVersion)
                .containsExactly(querySqlite(sqlite, sql).split("[\\[\\]]", -1));
          }
        }
      }
    }
  }

  private void createHistory(Random random) {
    List<List<String>> steps = new ArrayList<>(STEPS);
    Collections.shuffle(steps, random);
    List<String> formats =
        new ArrayList<>(
            List.of(
                "UPDATE tasks SET tag = 't%2$d' WHERE id = '%1$s'",
                "UPDATE tasks SET minutes = %2$d WHERE id = '%1$s'",
                "UPDATE tasks SET minutes = %2$d, tag = NULL WHERE id = '%1$s'",
                "INSERT INTO tasks (id, minutes) VALUES ('%1$s', %2$d) ON CONFLICT DO UPDATE SET minutes = excluded.minutes",
                "DELETE FROM tasks WHERE id = '%1$s' AND %2$d < 4"));
    writeFormats.add(List.copyOf(formats));
    writesByVersion.add(new ArrayList<>());
    for (int version = 1, count = 1 + random.nextInt(3); version <= count; version++) {
      List<String> statements = new ArrayList<>();
      for (int stepCount = 1 + random.nextInt(2); stepCount > 0; stepCount--) {
        List<String> step = steps.remove(0);
        statements.add(step.get(0).equals(REBUILD) ? createRebuild(statements) : step.get(0));
        if (step.get(1).isEmpty()) {
          areaVersion = version;
        } else {
          formats.add(step.get(1));
        }
      }
      migrations.add(String.join("; ", statements));
      writeFormats.add(List.copyOf(formats));
      writesByVersion.add(new ArrayList<>());
    }
  }

  private String createRebuild(List<String> earlierStatements) {
    List<String> script = new ArrayList<>(List.of(TASKS));
    script.addAll(migrations);
    script.addAll(earlierStatements);
    try (Connection sqlite = DriverManager.getConnection("jdbc:sqlite::memory:");
        Statement statement = sqlite.createStatement()) {
      statement.executeUpdate(String.join(";", script));
      ResultSet table =
          statement.executeQuery(
              "SELECT sql, (SELECT group_concat(name) FROM pragma_table_info('tasks')) FROM sqlite_master WHERE name = 'tasks'");
      return "%s; INSERT INTO copy SELECT %s FROM tasks; DROP TABLE tasks; ALTER TABLE copy RENAME TO tasks"
          .formatted(
              table.getString(1).replaceFirst("tasks", "copy"),
              table.getString(2).replace("minutes", "minutes + 2").replace("points", "points * 2"));
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  /** The owner of a row, which its key starts with, writes all but its size and its points. */
  private void runStep(TestCluster cluster, int index, int step) {
    TestDevice device = cluster.devices.get(index);
    Random random = cluster.random;
    int version = versions[index];
    int value = random.nextInt(10);
    switch (random.nextInt(12)) {
      case 0 ->
          upgradeDevice(
              device,
              index,
              random.nextInt(3) == 0
                  ? Math.min(version + 1 + random.nextInt(2), migrations.size())
                  : version);
      case 1 -> cluster.installSnapshot(device, cluster.pickOne(cluster.devices));
      case 2, 3 -> cluster.syncDevice(device, List.of(cluster.pickOne(cluster.devices)));
      case 4 -> device.migrateLateRows();
      case 5, 6 ->
          write(
              device,
              version,
              cluster.pickOne(INSERT_FORMATS).formatted(index, step, value, value));
      case 7 ->
          writeRow(
              device,
              index,
              random,
              "",
              "UPDATE tasks SET points = points + %2$d WHERE id = '%1$s'");
      case 8 -> {
        if (version < areaVersion && index < 2) {
          writeRow(
              device,
              index,
              random,
              "",
              "UPDATE tasks SET "
                  + (index == 0 ? "width" : "height")
                  + " = %2$d WHERE id = '%1$s'");
        }
      }
      default ->
          writeRow(device, index, random, index + "-", cluster.pickOne(writeFormats.get(version)));
    }
  }

  /**
   * An app does not write a row that a later version has inserted, which SQLite could not order.
   */
  private void writeRow(
      TestDevice device, int index, Random random, String keyPrefix, String format) {
    String inserts = writesByVersion.subList(0, versions[index] + 1).toString();
    List<String> keys =
        new ArrayList<>(
            List.of(device.query("SELECT id FROM tasks ORDER BY id").split("[\\[\\], ]+", -1)));
    keys.removeIf(
        key ->
            key.isEmpty()
                || !key.startsWith(keyPrefix)
                || !inserts.contains("VALUES ('" + key + "'"));
    if (!keys.isEmpty()) {
      write(
          device,
          versions[index],
          format.formatted(keys.get(random.nextInt(keys.size())), random.nextInt(10)));
    }
  }

  private void write(TestDevice device, int version, String sql) {
    device.migrateLateRows();
    device.execute(sql);
    writesByVersion.get(version).add(sql);
  }

  private void upgradeDevice(TestDevice device, int index, int version) {
    if (version > versions[index]) {
      for (int number = 0; number < version; number++) {
        String script = migrations.get(number);
        if (variesStatements) {
          script =
              "DELETE FROM tasks WHERE 0;".repeat((index + number) % 3)
                  + script.replace(" tasks", " ".repeat(index) + " tasks");
        }
        device.migrate("m" + number, script);
      }
      versions[index] = version;
      TwoDeviceFixture.ensureSchema(device, listSchema(version));
    }
  }

  private String[] listSchema(int version) {
    try (Connection sqlite = DriverManager.getConnection("jdbc:sqlite::memory:");
        Statement statement = sqlite.createStatement()) {
      statement.executeUpdate(TASKS + ";" + String.join(";", migrations.subList(0, version)));
      ResultSet result = statement.executeQuery("SELECT group_concat(sql, ';') FROM sqlite_master");
      return result.getString(1).split(";", -1);
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  private void runOnSqlite(Connection sqlite) throws SQLException {
    try (Statement statement = sqlite.createStatement()) {
      for (int version = 0; version < writesByVersion.size(); version++) {
        statement.executeUpdate(version == 0 ? TASKS : migrations.get(version - 1));
        for (String sql : writesByVersion.get(version)) {
          statement.executeUpdate(sql);
        }
      }
    }
  }

  private static String querySqlite(Connection sqlite, String sql) throws SQLException {
    try (Statement statement = sqlite.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<List<Object>> rows = new ArrayList<>();
      while (result.next()) {
        List<Object> row = new ArrayList<>();
        while (row.size() < result.getMetaData().getColumnCount()) {
          row.add(result.getObject(row.size() + 1));
        }
        rows.add(row);
      }
      return rows.toString();
    }
  }
}
