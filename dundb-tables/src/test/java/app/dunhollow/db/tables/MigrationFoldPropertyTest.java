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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Devices run the same migrations at their own pace, and write in between. Each must show the fold
 * of its writes under the names of the latest migration that it holds.
 */
class MigrationFoldPropertyTest {
  private final Map<TestCluster.Commit, Operation> operations = new HashMap<>();
  private final Map<TestCluster.Commit, Integer> migrationIndexes = new HashMap<>();
  private TestCluster cluster;
  private List<RandomMigration> migrations;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource(Seeds.SOURCE)
  void rowsEqualTheFoldUnderTheLatestNames(long seed, @TempDir Path directory) {
    cluster = new TestCluster(directory, seed, 4);
    migrations = RandomMigration.generateHistory(cluster.random, 200);
    List<TestDevice> writers = cluster.devices.subList(0, 3);
    for (long step = 0; step < 80; step++) {
      TestDevice device = cluster.pickOne(writers);
      cluster.advanceClock();
      if (findMigrationIndex(device) < 0 || cluster.random.nextInt(4) == 0) {
        runMigrations(device, 1 + cluster.random.nextInt(2));
      } else if (cluster.random.nextInt(5) == 0) {
        cluster.syncDevice(device, List.of(cluster.pickOne(writers)));
      } else {
        changeRow(device, 1000 + step);
      }
      assertRowsEqualFold(device, device);
    }
    for (TestDevice device : writers) {
      cluster.syncDevice(device, writers);
      assertRowsEqualFold(device, device);
      assertThat(device.dumpDatabase()).isEqualTo(writers.get(0).dumpDatabase());
    }
    assertThat(TestSnapshot.build(writers.get(0), 100).installInto(cluster.devices.get(3)))
        .isTrue();
    assertRowsEqualFold(cluster.devices.get(3), writers.get(0));
  }

  private void runMigrations(TestDevice device, int count) {
    int firstIndex = findMigrationIndex(device) + 1;
    device.execute(
        migrations.subList(firstIndex, firstIndex + count).stream()
            .flatMap(migration -> migration.statements().stream())
            .toArray(String[]::new));
    assertThat(device.decodeLastCommit().rows()).isEmpty();
    migrationIndexes.put(TestCluster.getLastCommit(device), firstIndex + count - 1);
  }

  private void changeRow(TestDevice device, long value) {
    RandomMigration schema = migrations.get(findMigrationIndex(device));
    List<Operation> history = cluster.listHeld(device, operations);
    long key = cluster.random.nextInt(5);
    String column = cluster.pickOne(List.copyOf(schema.columns().keySet()));
    String condition = " WHERE " + schema.key() + " = " + key;
    Kind kind =
        cluster.pickOne(
            SpecificationFold.foldOperations(history).containsKey(key)
                ? List.of(Kind.UPDATE, Kind.UPDATE, Kind.DELETE)
                : List.of(Kind.INSERT, Kind.INSERT_IF_ABSENT));
    String target =
        " INTO %s (%s, %s) VALUES (%d, %d)"
            .formatted(schema.table(), schema.key(), column, key, value);
    device.execute(
        switch (kind) {
          case UPDATE -> "UPDATE " + schema.table() + " SET " + column + " = " + value + condition;
          case DELETE -> "DELETE FROM " + schema.table() + condition;
          case INSERT -> "INSERT" + target;
          default -> "INSERT OR IGNORE" + target;
        });
    Map<String, Long> values = Map.of(schema.columns().get(column).toString(), value);
    operations.put(
        TestCluster.getLastCommit(device),
        SpecificationFold.createOperation(kind, key, values, device.getLastRowVersion(), history));
  }

  /** {@code device} must show the commits that {@code holder} holds. */
  private void assertRowsEqualFold(TestDevice device, TestDevice holder) {
    RandomMigration schema = migrations.get(findMigrationIndex(holder));
    List<List<Long>> expected = new ArrayList<>();
    SpecificationFold.foldOperations(cluster.listHeld(holder, operations))
        .forEach(
            (key, values) -> {
              List<Long> row = new ArrayList<>(List.of(key));
              schema
                  .columns()
                  .values()
                  .forEach(number -> row.add(values.getOrDefault(number.toString(), number)));
              expected.add(row);
            });
    assertThat(
            device.query(
                "SELECT %s, %s FROM %s ORDER BY 1"
                    .formatted(
                        schema.key(),
                        String.join(", ", schema.columns().keySet()),
                        schema.table())))
        .isEqualTo(expected.toString());
    assertThat(device.database.getCatalog().getAllTables())
        .singleElement()
        .satisfies(table -> assertThat(table.getValueColumns()).hasSize(schema.columns().size()));
  }

  private int findMigrationIndex(TestDevice device) {
    return cluster.listHeld(device, migrationIndexes).stream().reduce(-1, Math::max);
  }
}
