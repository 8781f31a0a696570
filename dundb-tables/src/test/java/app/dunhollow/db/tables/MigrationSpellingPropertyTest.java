package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.error.UnsupportedSchemaException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two devices take random turns at a history of migrations, and so skip app versions. A third
 * writes offline, with an old version. Each migration gives SQLite's result, at the latest after a
 * refusal without effect, and each offline value is visible or listed as a conflict.
 */
class MigrationSpellingPropertyTest extends TwoDeviceFixture {
  private static final int STEP_COUNT = 6;
  private static final int FIRST_OFFLINE_KEY = 100;
  private static final List<String> COPY_TERMS =
      List.of("%s", "\"%s\"", "(%s)", "%s alias", "CAST(%s AS TEXT)", "coalesce(%s, '') AS alias");

  /** Each replaces the FROM clause of a copy, whose table is {@code $1}. */
  private static final List<String> FROM_CLAUSES =
      List.of(
          "FROM $1",
          "FROM (SELECT * FROM $1)",
          "FROM (WITH inner_rows AS (SELECT s.* FROM $1 s) SELECT * FROM inner_rows) AS d");

  /** Each takes the table, the new column definitions, the copied columns and their terms. */
  private static final List<String> REBUILDS =
      List.of(
          "CREATE TABLE tmp (%2$s); INSERT INTO tmp (%3$s) SELECT %4$s FROM %1$s; DROP TABLE %1$s; ALTER TABLE tmp RENAME TO %1$s",
          "ALTER TABLE %1$s RENAME TO tmp; CREATE TABLE %1$s (%2$s); INSERT INTO %1$s (%3$s) SELECT %4$s FROM tmp; DROP TABLE tmp",
          "CREATE TABLE tmp (%2$s); INSERT INTO tmp (%3$s) SELECT %4$s FROM %1$s; ALTER TABLE %1$s RENAME TO former; ALTER TABLE tmp RENAME TO %1$s; DROP TABLE former",
          "CREATE TABLE tmp (%2$s); INSERT INTO tmp (%3$s) SELECT %4$s FROM %1$s; DROP TABLE %1$s; CREATE TABLE %1$s (%2$s); INSERT INTO %1$s SELECT * FROM tmp; DROP TABLE tmp");

  /** One app version. {@code columns} has the names in their order, by each column's first name. */
  private record AppSchema(String table, Map<String, String> columns) {
    String toColumnsSql() {
      return "id INTEGER PRIMARY KEY, " + String.join(" TEXT, ", columns.values()) + " TEXT";
    }

    String toSql() {
      return "CREATE TABLE " + table + " (" + toColumnsSql() + ")";
    }
  }

  /** {@code convertedIds} are the first names of the columns from which it computes values. */
  private record Migration(String script, AppSchema result, Set<String> convertedIds) {}

  @ParameterizedTest
  @MethodSource(Seeds.SOURCE)
  void migrationsGiveSqliteResultsAndKeepOfflineValues(long seed, @TempDir Path directory)
      throws SQLException {
    Random random = new Random(seed);
    Random clauseRandom = new Random(~seed);
    AppSchema schema = new AppSchema("t", new LinkedHashMap<>());
    List.of("a", "b", "c").forEach(name -> schema.columns().put(name, name));
    try (TestDevice offline =
            new TestDevice(
                directory, new Environment(clock, new Random(2), new VirtualScheduler()));
        Connection connection = DriverManager.getConnection("jdbc:sqlite::memory:");
        Statement oracle = connection.createStatement()) {
      String script =
          schema.toSql() + "; INSERT INTO t VALUES (1, 'p', 'q', 'r'), (2, 's', 'u', 'v')";
      oracle.executeUpdate(script);
      executeScript(first, script);
      syncAll(offline);
      List.of(first, second, offline).forEach(device -> ensureSchema(device, schema.toSql()));
      AppSchema present = schema;
      AppSchema offlineSchema = schema;
      for (int step = 0; step < STEP_COUNT; step++) {
        clock.wallMillis += 1000;
        if (random.nextInt(3) == 0
            || Collections.disjoint(offlineSchema.columns().keySet(), present.columns().keySet())) {
          offlineSchema = present;
          ensureSchema(offline, present.toSql());
        }
        Map<String, String> written = writeOffline(offline, offlineSchema, step);
        written.keySet().retainAll(present.columns().keySet());
        Migration migration = generateMigration(random, present, "n" + step);
        TestDevice author = pickAuthor(random);
        String authorScript =
            migration.script().replaceAll("FROM (\\w+)", pickElement(clauseRandom, FROM_CLAUSES));
        runMigration(
            author, new Migration(authorScript, migration.result(), migration.convertedIds()));
        oracle.executeUpdate(migration.script());
        present = migration.result();
        syncAll(offline);
        String sql =
            "SELECT * FROM "
                + present.table()
                + " WHERE id < "
                + FIRST_OFFLINE_KEY
                + " ORDER BY id";
        assertThat(author.query(sql)).as(migration.script()).isEqualTo(queryOracle(oracle, sql));
        checkOfflineValues(author, offline, migration, written, FIRST_OFFLINE_KEY + step);
      }
    }
  }

  private TestDevice pickAuthor(Random random) {
    if (random.nextBoolean()) {
      second = second.reopen();
    }
    return random.nextBoolean() ? first : second;
  }

  private static void runMigration(TestDevice author, Migration migration) {
    List<String> expected = author.dumpDatabase();
    try {
      executeScript(author, migration.script());
    } catch (UnsupportedSchemaException e) {
      assertThat(e).hasMessageContaining("two meanings");
      assertThat(author.dumpDatabase()).isEqualTo(expected);
      ensureSchema(author);
      executeScript(author, migration.script());
    }
    ensureSchema(author, migration.result().toSql());
  }

  /** Returns the inserted values by their columns' first names. */
  private static Map<String, String> writeOffline(TestDevice device, AppSchema schema, int step) {
    Map<String, String> values = new LinkedHashMap<>();
    schema.columns().keySet().forEach(id -> values.put(id, "offline " + id + " " + step));
    device.execute(
        String.format(
            "INSERT INTO %s (id, %s) VALUES (%d, '%s')",
            schema.table(),
            String.join(", ", schema.columns().values()),
            FIRST_OFFLINE_KEY + step,
            String.join("', '", values.values())));
    return values;
  }

  private static void checkOfflineValues(
      TestDevice author,
      TestDevice offline,
      Migration migration,
      Map<String, String> written,
      int key) {
    List<Object> listedValues = new ArrayList<>();
    offline
        .database
        .listConflicts()
        .forEach(conflict -> listedValues.addAll(conflict.lostValues().values()));
    written.forEach(
        (id, value) -> {
          String name = migration.result().columns().get(id);
          if (migration.convertedIds().contains(id)) {
            assertThat(listedValues).as(migration.script()).contains(value);
          } else if (name != null) {
            String sql =
                "SELECT " + name + " FROM " + migration.result().table() + " WHERE id = " + key;
            assertThat(author.query(sql)).as(migration.script()).isEqualTo("[[" + value + "]]");
            assertThat(listedValues).as(migration.script()).doesNotContain(value);
          }
        });
  }

  private static Migration generateMigration(Random random, AppSchema schema, String newName) {
    Map<String, String> columns = new LinkedHashMap<>(schema.columns());
    String id = pickElement(random, new ArrayList<>(columns.keySet()));
    AppSchema result = new AppSchema(schema.table(), columns);
    Set<String> convertedIds = Set.of();
    String template;
    switch (random.nextInt(9)) {
      case 0 -> {
        template = "ALTER TABLE %1$s RENAME TO %3$s";
        result = new AppSchema(newName, columns);
      }
      case 1 -> {
        template = "ALTER TABLE %1$s RENAME %2$s TO %3$s";
        columns.put(id, newName);
      }
      case 2 -> {
        template =
            "ALTER TABLE %1$s ADD %3$s TEXT; UPDATE %1$s SET %3$s = upper(\"%2$s\"); ALTER TABLE %1$s DROP %2$s";
        columns.remove(id);
        columns.put(newName, newName);
        convertedIds = Set.of(id);
      }
      case 3 -> {
        template =
            "CREATE TABLE tmp ("
                + result.toColumnsSql()
                + "); INSERT INTO tmp SELECT * FROM %1$s; DROP TABLE %1$s; ALTER TABLE tmp RENAME TO %1$s";
      }
      default -> {
        return generateRebuild(random, schema, newName);
      }
    }
    return new Migration(
        String.format(template, schema.table(), schema.columns().get(id), newName),
        result,
        convertedIds);
  }

  private static Migration generateRebuild(Random random, AppSchema schema, String newName) {
    List<String> ids = new ArrayList<>(schema.columns().keySet());
    Collections.shuffle(ids, random);
    if (ids.size() > 2 && random.nextInt(4) == 0) {
      ids.remove(0);
    }
    Map<String, String> columns = new LinkedHashMap<>();
    List<String> terms = new ArrayList<>(List.of("id"));
    Set<String> convertedIds = new HashSet<>();
    for (String id : ids) {
      String name = schema.columns().get(id);
      String targetName = random.nextInt(3) == 0 ? newName + "_" + terms.size() : name;
      boolean isConverted = random.nextInt(6) == 0;
      terms.add(String.format(isConverted ? "%s || '!'" : pickElement(random, COPY_TERMS), name));
      columns.put(isConverted && !targetName.equals(name) ? targetName : id, targetName);
      if (isConverted) {
        convertedIds.add(id);
      }
    }
    AppSchema result = new AppSchema(schema.table(), columns);
    String script =
        String.format(
            pickElement(random, REBUILDS),
            schema.table(),
            result.toColumnsSql(),
            "id, " + String.join(", ", columns.values()),
            String.join(", ", terms));
    return new Migration(script, result, convertedIds);
  }

  private static String pickElement(Random random, List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private void syncAll(TestDevice offline) {
    List<TestDevice> devices = List.of(first, second, offline);
    for (TestDevice receiver : devices) {
      devices.stream()
          .filter(author -> !author.id.equals(receiver.id))
          .forEach(receiver::receiveFrom);
    }
  }

  private static String queryOracle(Statement oracle, String sql) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    try (ResultSet result = oracle.executeQuery(sql)) {
      while (result.next()) {
        List<String> row = new ArrayList<>();
        while (row.size() < result.getMetaData().getColumnCount()) {
          row.add(result.getString(row.size() + 1));
        }
        rows.add(row);
      }
    }
    return rows.toString();
  }
}
