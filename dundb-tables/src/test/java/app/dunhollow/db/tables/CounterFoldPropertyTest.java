package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.tables.SpecificationFold.Kind;
import app.dunhollow.db.tables.SpecificationFold.Operation;
import app.dunhollow.db.tables.snapshot.TestSnapshot;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Counters must equal the fold, whatever the order and the duplicates of commits and snapshots. */
class CounterFoldPropertyTest {
  private final Map<TestCluster.Commit, List<Operation>> operations = new HashMap<>();
  private TestCluster cluster;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource(Seeds.SOURCE)
  void eachIncrementCountsOnce(long seed, @TempDir Path directory) {
    cluster = new TestCluster(directory, seed, 3);
    cluster.devices.forEach(
        device ->
            device.execute(
                "CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER COUNTER DEFAULT 7, b INTEGER COUNTER DEFAULT 7)"));
    for (int step = 0; step < 60; step++) {
      TestDevice device = cluster.pickOne(cluster.devices);
      cluster.advanceClock();
      if (cluster.random.nextInt(4) > 0) {
        changeRow(device);
      } else {
        TestDevice sender = cluster.pickOne(cluster.devices);
        if (cluster.random.nextInt(4) == 0) {
          assertThat(TestSnapshot.build(sender, 100).installInto(device)).isTrue();
          assertRowsEqualFold(
              device,
              Stream.concat(listHistory(device).stream(), listHistory(sender).stream())
                  .distinct()
                  .toList());
        }
        cluster.syncDevice(device, List.of(sender));
      }
      assertRowsEqualFold(device, listHistory(device));
    }
  }

  private void changeRow(TestDevice device) {
    long key = cluster.random.nextInt(4);
    long amount = (1L + cluster.random.nextInt(1000)) * cluster.pickOne(List.of(1, -1));
    String column = cluster.pickOne(List.of("a", "b"));
    List<Operation> history = listHistory(device);
    String insert = " INTO t (id, %s) VALUES (%d, %d)".formatted(column, key, amount);
    String assignment = " SET %1$s = %1$s + %2$d".formatted(column, amount);
    String upsert = "INSERT" + insert + " ON CONFLICT DO UPDATE" + assignment;
    boolean exists = SpecificationFold.foldOperations(history).containsKey(key);
    int choice = cluster.random.nextInt(6);
    Map<String, Long> values = Map.of(column, amount);
    Map<Kind, Map<String, Long>> effects;
    if (choice == 0) {
      device.execute(exists ? "DELETE FROM t WHERE id = " + key : "INSERT" + insert);
      effects = Map.of(exists ? Kind.DELETE : Kind.INSERT, values);
    } else if (choice <= 2) {
      device.execute(
          exists ? "UPDATE t" + assignment + " WHERE id = " + key : "INSERT OR IGNORE" + insert);
      effects = Map.of(exists ? Kind.INCREMENT : Kind.INSERT_IF_ABSENT, values);
    } else {
      device.execute(upsert);
      effects =
          exists
              ? Map.of(Kind.INCREMENT, values)
              : Map.of(Kind.INSERT_IF_ABSENT, Map.of(column, 0L), Kind.INCREMENT, values);
    }
    operations.put(
        TestCluster.getLastCommit(device),
        effects.keySet().stream()
            .map(
                kind ->
                    SpecificationFold.createOperation(
                        kind, key, effects.get(kind), device.getLastRowVersion(), history))
            .toList());
  }

  private static void assertRowsEqualFold(TestDevice device, List<Operation> history) {
    List<List<Long>> expected = new ArrayList<>();
    SpecificationFold.foldOperations(history)
        .forEach(
            (key, values) ->
                expected.add(
                    List.of(
                        key,
                        SpecificationFold.getCounter(values, "a", 7),
                        SpecificationFold.getCounter(values, "b", 7))));
    assertThat(device.query("SELECT * FROM t ORDER BY id")).isEqualTo(expected.toString());
  }

  private List<Operation> listHistory(TestDevice device) {
    return cluster.listHeld(device, operations).stream().flatMap(List::stream).toList();
  }
}
