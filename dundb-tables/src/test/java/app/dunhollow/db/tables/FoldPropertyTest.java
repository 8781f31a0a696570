package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.tables.SpecificationFold.Kind;
import app.dunhollow.db.tables.SpecificationFold.Operation;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.sql.ParsedStatement;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** After every write and sync, a device's rows must equal the fold of the commits that it holds. */
class FoldPropertyTest {
  private static final List<String> COLUMNS = List.of("a", "b", "c", "d");

  /** Not a column: identifies the insert of a row in the fold. */
  private static final String INSERT_ID = "insert id";

  private record ColumnDefinition(Version version, String name, long defaultValue) {}

  private final Map<TestCluster.Commit, List<Operation>> operations = new HashMap<>();
  private final Map<TestCluster.Commit, ColumnDefinition> definitions = new HashMap<>();
  private TestCluster cluster;
  private long nextValue = 100;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource(Seeds.SOURCE)
  void rowsEqualTheFoldInAnyArrivalOrder(long seed, @TempDir Path directory) {
    cluster = new TestCluster(directory, seed, 4);
    List<TestDevice> writers = cluster.devices.subList(0, 3);
    for (int step = 0; step < 120; step++) {
      TestDevice device = cluster.pickOne(writers);
      cluster.advanceClock();
      if (cluster.random.nextInt(5) == 0) {
        cluster.syncDevice(device, List.of(cluster.pickOne(writers)));
      } else if (getDefaults(device).isEmpty() || cluster.random.nextInt(10) == 0) {
        defineColumn(device);
      } else {
        changeRow(device);
      }
      assertRowsEqualFold(device);
    }
    Map<Long, Map<String, Long>> droppedRows =
        SpecificationFold.foldOperations(getHistory(writers.get(0)));
    writers.get(0).execute("DROP TABLE items");
    for (TestDevice device : cluster.devices) {
      cluster.syncDevice(device, writers);
      assertOnlyUnseenInsertsRemain(device, droppedRows);
      device.database.restrictDrops(Set.of());
      device.execute();
      assertRowsEqualFold(device);
    }
    assertThat(operations).hasSizeGreaterThan(20);
  }

  private void defineColumn(TestDevice device) {
    String column = cluster.pickOne(COLUMNS);
    Map<String, Long> defaults = getDefaults(device);
    if (defaults.containsKey(column)) {
      return;
    }
    String definition = column + " INTEGER DEFAULT " + ++nextValue;
    device.execute(
        defaults.isEmpty()
            ? "CREATE TABLE items (id INTEGER PRIMARY KEY, " + definition + ")"
            : "ALTER TABLE items ADD " + definition);
    Version version = device.decodeLastCommit().schemaChanges().get(0).version();
    definitions.put(
        TestCluster.getLastCommit(device), new ColumnDefinition(version, column, nextValue));
  }

  private void changeRow(TestDevice device) {
    long key = cluster.random.nextInt(4);
    List<Operation> history = getHistory(device);
    boolean exists = SpecificationFold.foldOperations(history).containsKey(key);
    Map<String, Long> row = getDefaults(device);
    String column = cluster.pickOne(List.copyOf(row.keySet()));
    row.put(column, ++nextValue);
    row.put(INSERT_ID, nextValue);
    int commitCount = device.commits.size();
    List<Kind> kinds = runRandomStatement(device, key, column, exists);
    if (kinds.isEmpty()
        || (kinds.contains(Kind.SEED) && history.stream().anyMatch(held -> held.key() == key))) {
      assertThat(device.commits).hasSize(commitCount);
      return;
    }
    assertThat(device.commits).hasSize(commitCount + 1);
    Version version = device.getLastRowVersion();
    assertThat(version.timestamp()).isGreaterThanOrEqualTo(cluster.clock.wallMillis);
    for (Kind kind : List.of(Kind.INSERT, Kind.UPDATE, Kind.DELETE)) {
      assertThat(version).isGreaterThan(SpecificationFold.findLatest(history, key, kind));
    }
    Map<String, Long> assigned = Map.of(column, nextValue);
    operations.put(
        TestCluster.getLastCommit(device),
        kinds.stream()
            .map(
                kind ->
                    SpecificationFold.createOperation(
                        kind, key, kind == Kind.UPDATE ? assigned : row, version, history))
            .toList());
  }

  /** Returns the operations that the specification assigns to the statement. */
  private List<Kind> runRandomStatement(
      TestDevice device, long key, String column, boolean exists) {
    String insert = " INTO items (id, " + column + ") VALUES (" + key + ", " + nextValue + ")";
    String assignment = " SET " + column + " = " + nextValue;
    switch (cluster.random.nextInt(7)) {
      case 0 -> {
        device.execute("INSERT OR IGNORE" + insert);
        return exists ? List.of() : List.of(Kind.INSERT_IF_ABSENT);
      }
      case 1 -> {
        device.execute("INSERT" + insert + " ON CONFLICT DO UPDATE" + assignment);
        return exists ? List.of(Kind.UPDATE) : List.of(Kind.INSERT_IF_ABSENT, Kind.UPDATE);
      }
      case 2 -> {
        device.execute("REPLACE" + insert);
        return List.of(exists ? Kind.UPDATE : Kind.INSERT);
      }
      case 3 -> {
        device.runTransaction(
            transaction -> transaction.seed(ParsedStatement.parse("INSERT" + insert), List.of()));
        return List.of(Kind.SEED);
      }
      case 4 -> {
        // Like an ORM, the UPDATE also names the columns that it does not change.
        StringBuilder update = new StringBuilder("UPDATE items" + assignment);
        getDefaults(device).keySet().stream()
            .filter(other -> !other.equals(column))
            .forEach(other -> update.append(", " + other + " = " + other));
        device.execute(exists ? update + " WHERE id = " + key : "INSERT" + insert);
        return List.of(exists ? Kind.UPDATE : Kind.INSERT);
      }
      default -> {
        device.execute("DELETE FROM items WHERE id = " + key);
        return exists ? List.of(Kind.DELETE) : List.of();
      }
    }
  }

  private void assertOnlyUnseenInsertsRemain(
      TestDevice device, Map<Long, Map<String, Long>> droppedRows) {
    Map<Long, Map<String, Long>> rows = SpecificationFold.foldOperations(getHistory(device));
    droppedRows
        .values()
        .forEach(
            dropped ->
                rows.values().removeIf(row -> row.get(INSERT_ID).equals(dropped.get(INSERT_ID))));
    assertTable(device, !rows.isEmpty(), rows);
  }

  private void assertRowsEqualFold(TestDevice device) {
    assertTable(
        device,
        !getDefaults(device).isEmpty(),
        SpecificationFold.foldOperations(getHistory(device)));
  }

  private void assertTable(
      TestDevice device, boolean exists, Map<Long, Map<String, Long>> expectedRows) {
    if (!exists) {
      assertThat(device.database.getCatalog().getVisibleTables()).isEmpty();
      return;
    }
    Map<String, Long> defaults = getDefaults(device);
    List<List<Long>> expected = new ArrayList<>();
    expectedRows.forEach(
        (key, values) -> {
          List<Long> row = new ArrayList<>(List.of(key));
          defaults.forEach((column, value) -> row.add(values.getOrDefault(column, value)));
          expected.add(row);
        });
    assertThat(device.query("SELECT * FROM items ORDER BY id")).isEqualTo(expected.toString());
  }

  /** Returns the columns in order, each with the default of its earliest definition. */
  private Map<String, Long> getDefaults(TestDevice device) {
    Map<String, Long> defaults = new LinkedHashMap<>();
    cluster.getHeldCommits(device).stream()
        .map(definitions::get)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparing(ColumnDefinition::version))
        .forEach(column -> defaults.putIfAbsent(column.name(), column.defaultValue()));
    return defaults;
  }

  private List<Operation> getHistory(TestDevice device) {
    return cluster.getHeldCommits(device).stream()
        .flatMap(commit -> operations.getOrDefault(commit, List.of()).stream())
        .toList();
  }
}
