package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.tables.snapshot.TestSnapshot;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Devices edit rows, run a named migration's DELETE on their own copies, and sync in a random order
 * by commits and snapshots. A row whose final values do not match the DELETE must keep its
 * children, its increments and its references, and every edit, without a conflict.
 */
class NamedDeletePropertyTest {
  private static final int DEVICE_COUNT = 4;
  private static final int LIST_COUNT = 3;
  private static final int STEP_COUNT = 40;
  private static final int HISTORIES_PER_SEED = 4;
  private static final String[] SCHEMA = {
    "CREATE TABLE lists (id INTEGER PRIMARY KEY, is_archived INTEGER, title TEXT, points INTEGER COUNTER DEFAULT 0)",
    "CREATE TABLE items (id INTEGER PRIMARY KEY, list_id INTEGER REFERENCES lists ON DELETE CASCADE, title TEXT, points INTEGER COUNTER DEFAULT 0)",
    "CREATE TABLE pins (id INTEGER PRIMARY KEY, item_id INTEGER REFERENCES items ON DELETE SET NULL)"
  };

  private static final String DELETE = "DELETE FROM lists WHERE is_archived;";
  private static final String DERIVE =
      "CREATE TABLE names (id INTEGER PRIMARY KEY, title TEXT); INSERT INTO names SELECT id, title FROM lists;";
  private static final String CONVERT = "UPDATE items SET points = points * 10;";
  private static final List<String> SCRIPTS =
      List.of(
          DELETE,
          DELETE + DERIVE,
          DERIVE + DELETE,
          CONVERT + DELETE,
          DELETE + CONVERT,
          DELETE
              + "ALTER TABLE items RENAME list_id TO list; ALTER TABLE items RENAME list TO list_id");

  /** The expected state of the rows with one id. Each column but the counter has one writer. */
  private static final class ExpectedRows {
    boolean isArchived = true;
    boolean wasUnarchived;
    boolean isDeletedByApp;
    final Map<String, String> titles = new HashMap<>(Map.of("lists", "-", "items", "-"));
    final Map<String, Integer> points = new HashMap<>(Map.of("lists", 0, "items", 0));
  }

  private final Map<Integer, ExpectedRows> expectedRows = new TreeMap<>();
  private final Set<TestDevice> upgradedDevices = new HashSet<>();
  private final Map<TestDevice, Set<TestCluster.Commit>> logs = new HashMap<>();
  private String script = "";
  private final List<String> history = new ArrayList<>();

  @ParameterizedTest
  @MethodSource(Seeds.SOURCE)
  void rowThatNoLongerMatchesKeepsEveryWrite(long seed, @TempDir Path directory) {
    for (int index = 0; index < HISTORIES_PER_SEED; index++) {
      try (TestCluster cluster =
          new TestCluster(directory, seed * HISTORIES_PER_SEED + index, DEVICE_COUNT)) {
        new NamedDeletePropertyTest().checkHistory(cluster);
      }
    }
  }

  private void checkHistory(TestCluster cluster) {
    TestDevice founder = cluster.devices.get(0);
    founder.execute(SCHEMA);
    script = cluster.pickOne(SCRIPTS);
    history.add(script);
    for (int id = 0; id < LIST_COUNT; id++) {
      String insert = cluster.pickOne(List.of("INSERT", "INSERT OR IGNORE"));
      founder.execute(
          insert + " INTO lists VALUES (%d, 1, '-', 0)".formatted(id),
          insert + " INTO items VALUES (%1$d, %1$d, '-', 5)".formatted(id),
          insert + " INTO pins VALUES (%1$d, %1$d)".formatted(id));
      ExpectedRows expected = new ExpectedRows();
      expected.points.put("items", script.contains(CONVERT) ? 50 : 5);
      expectedRows.put(id, expected);
    }
    for (TestDevice device : cluster.devices) {
      receiveCommits(device, founder);
      TwoDeviceFixture.ensureSchema(device, SCHEMA);
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      cluster.advanceClock();
      runStep(cluster, cluster.random.nextInt(DEVICE_COUNT), step);
    }
    founder.migrate("purge", script);
    int roundCount = 0;
    do {
      assertThat(++roundCount).as("rounds until no device has a result to commit").isLessThan(8);
      cluster.devices.forEach(
          device -> cluster.devices.forEach(peer -> receiveCommits(device, peer)));
    } while (!cluster.devices.stream().filter(TestDevice::migrateLateRows).toList().isEmpty());

    for (TestDevice device : cluster.devices) {
      TwoDeviceFixture.ensureSchema(device);
      assertThat(device.dumpDatabase()).as("after %s", history).isEqualTo(founder.dumpDatabase());
    }
    expectedRows.forEach((id, expected) -> checkRows(cluster, id, expected));
  }

  private void runStep(TestCluster cluster, int index, int step) {
    TestDevice device = cluster.devices.get(index);
    Random random = cluster.random;
    int peerIndex = random.nextInt(DEVICE_COUNT);
    TestDevice peer = cluster.devices.get(peerIndex);
    switch (random.nextInt(12)) {
      case 0 -> {
        if (upgradedDevices.add(device)) {
          history.add(index + " migrates");
          device.migrate("purge", script);
          TwoDeviceFixture.ensureSchema(device);
        }
      }
      case 1 -> {
        history.add(index + " installs the snapshot of " + peerIndex);
        installSnapshot(device, peer);
      }
      case 2, 3 -> {
        history.add(index + " receives from " + peerIndex);
        receiveCommits(device, peer);
      }
      case 4 -> {
        history.add(index + " migrates late rows");
        device.migrateLateRows();
      }
      default -> writeRow(device, index, random, step);
    }
  }

  private void writeRow(TestDevice device, int index, Random random, int step) {
    device.migrateLateRows();
    int id = random.nextInt(LIST_COUNT);
    ExpectedRows expected = expectedRows.get(id);
    String table = random.nextBoolean() ? "lists" : "items";
    int operation = random.nextInt(3);
    if (device.query("SELECT 1 FROM items JOIN lists USING (id) WHERE id = " + id).equals("[]")) {
      return;
    }
    String sql;
    if (operation == 0 && index == id) {
      expected.isArchived = !expected.isArchived && random.nextInt(3) == 0;
      expected.wasUnarchived = true;
      sql = "UPDATE lists SET is_archived = " + (expected.isArchived ? 1 : 0);
    } else if (operation == 0 && step % 10 == 0) {
      expected.isDeletedByApp = true;
      sql = "DELETE FROM lists";
    } else if (operation == 1 && index == (id + table.charAt(0)) % DEVICE_COUNT) {
      expected.titles.put(table, "t" + step);
      sql = "UPDATE %s SET title = 't%d'".formatted(table, step);
    } else {
      boolean isConverted =
          table.equals("items") && script.contains(CONVERT) && !upgradedDevices.contains(device);
      expected.points.merge(table, (step + 1) * (isConverted ? 10 : 1), Integer::sum);
      sql = "UPDATE %s SET points = points + %d".formatted(table, step + 1);
    }
    history.add(index + ": " + sql + " WHERE id = " + id);
    device.execute(sql + " WHERE id = " + id);
  }

  private void checkRows(TestCluster cluster, int id, ExpectedRows expected) {
    TestDevice device = cluster.devices.get(0);
    if (expected.isDeletedByApp) {
      assertThat(device.query("SELECT id FROM lists WHERE id = " + id))
          .as("the list %d that an app has deleted, after %s", id, history)
          .isEqualTo("[]");
    } else if (!expected.isArchived) {
      assertThat(
              device.query(
                  "SELECT is_archived, lists.title, lists.points, items.title, items.points, pins.id FROM lists LEFT JOIN items ON list_id = lists.id LEFT JOIN pins ON item_id = items.id WHERE lists.id = "
                      + id))
          .as("the list %d after %s", id, history)
          .isEqualTo(
              "[[0, %s, %d, %s, %d, %d]]",
              expected.titles.get("lists"),
              expected.points.get("lists"),
              expected.titles.get("items"),
              expected.points.get("items"),
              id);
      if (script.contains(DERIVE)) {
        assertThat(device.query("SELECT count(*) FROM names WHERE id = " + id))
            .as("the rows derived from the list %d after %s", id, history)
            .isEqualTo("[[1]]");
      }
      assertThat(
              cluster.devices.stream()
                  .flatMap(author -> TwoDeviceFixture.listConflicts(author).stream()))
          .as("the conflicts after %s", history)
          .doesNotContain("DELETED [" + id + "]", "OVERWRITTEN [" + id + "]");
    } else if (!expected.wasUnarchived) {
      assertThat(
              device.query(
                  "SELECT id FROM lists WHERE id = %1$d UNION ALL SELECT id FROM items WHERE id = %1$d UNION ALL SELECT id FROM pins WHERE item_id = %1$d"
                      .formatted(id)))
          .as("the list %d that has always matched, after %s", id, history)
          .isEqualTo("[]");
      if (script.startsWith(DERIVE)) {
        assertThat(device.query("SELECT title FROM names WHERE id = " + id))
            .as("the copy of the deleted list %d after %s", id, history)
            .isEqualTo("[[%s]]", expected.titles.get("lists"));
      }
    }
  }

  /** Returns the commits that {@code device} holds, in causal order. */
  private Set<TestCluster.Commit> getLog(TestDevice device) {
    Set<TestCluster.Commit> log = logs.computeIfAbsent(device, unused -> new LinkedHashSet<>());
    device.commits.forEach(output -> log.add(new TestCluster.Commit(device.id, output)));
    return log;
  }

  private void receiveCommits(TestDevice receiver, TestDevice sender) {
    for (TestCluster.Commit commit : List.copyOf(getLog(sender))) {
      if (getLog(receiver).add(commit)) {
        receiver.database.applyCommit(commit.author(), commit.output().payload(), true);
      }
    }
    receiver.database.commit(new TreeMap<>(Bytes.ORDER));
  }

  private void installSnapshot(TestDevice receiver, TestDevice sender) {
    Set<TestCluster.Commit> covered = getLog(sender);
    TestSnapshot.build(sender, 100)
        .installInto(
            receiver,
            installer ->
                getLog(receiver).stream()
                    .filter(commit -> !covered.contains(commit))
                    .forEach(
                        commit ->
                            installer.addConcurrentCommit(
                                commit.author(), commit.output().payload())));
    getLog(receiver).addAll(covered);
  }
}
