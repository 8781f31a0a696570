package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.tables.merge.TableConflict;
import app.dunhollow.db.tables.snapshot.TestSnapshot;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each acknowledged value is visible, was replaced by an author who held it, or is listed on its
 * author's device. Devices exchange commits in causal order and snapshots, and one is restored.
 */
class LostValuePropertyTest {
  private static final int STEP_COUNT = 60;
  private static final int BACKUP_STEP = 20;
  private static final int RESTORE_STEP = 30;

  /** The column of a write that creates or deletes a row. */
  private static final String ROW = "row";

  /** An increment's {@code value} is a power of two that no other has; a delete's is null. */
  private record Write(String table, long key, String column, Long value) {}

  private record Commit(
      int deviceIndex,
      MachineId author,
      ByteString payload,
      List<Write> writes,
      Set<ByteString> seenPayloads) {}

  /** The commits that each device holds, in arrival order. */
  private final List<Map<ByteString, Commit>> logs = new ArrayList<>();

  private TestCluster cluster;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource(Seeds.SOURCE)
  void noValueIsLostSilently(long seed, @TempDir Path directory, @TempDir Path backupDirectory)
      throws IOException {
    cluster = new TestCluster(directory, seed, 4);
    for (TestDevice device : cluster.devices) {
      logs.add(new LinkedHashMap<>());
      device.execute(
          "CREATE TABLE flags (id INTEGER PRIMARY KEY, a, b)",
          "CREATE TABLE tags (id INTEGER PRIMARY KEY)",
          "CREATE TABLE scores (id INTEGER PRIMARY KEY, points INTEGER COUNTER DEFAULT 0)");
    }
    runSteps(0, BACKUP_STEP);
    Map<ByteString, Commit> backupLog = new LinkedHashMap<>(logs.get(0));
    TestDevice backup =
        cluster
            .devices
            .get(0)
            .createClone(
                backupDirectory,
                new Environment(cluster.clock, cluster.random, new VirtualScheduler()));
    runSteps(BACKUP_STEP, RESTORE_STEP);
    syncDevice(1, 0, false);
    cluster.devices.set(0, backup).close();
    logs.set(0, backupLog);
    backup.switchKey();
    runSteps(RESTORE_STEP, STEP_COUNT);
    syncAllDevices();
    logs.get(0)
        .values()
        .forEach(commit -> commit.writes().forEach(write -> checkWrite(commit, write)));

    commitWrites(1, "UPDATE flags SET a = 9, b = 9", List.of());
    commitWrites(1, "DELETE FROM tags", List.of());
    commitWrites(1, "DELETE FROM scores", List.of());
    for (int index = 0; index < logs.size(); index++) {
      syncDevice(index, 1, false);
    }
    for (int index = 0; index < logs.size(); index++) {
      for (TableConflict conflict : cluster.devices.get(index).database.listConflicts()) {
        assertThat(hasConcurrentChange(index, conflict))
            .as("%s of device %s", conflict, index)
            .isTrue();
      }
    }
  }

  /**
   * Returns whether a write of the device to the conflict's row was concurrent with a different
   * one.
   */
  private boolean hasConcurrentChange(int deviceIndex, TableConflict conflict) {
    List<Commit> commits = new ArrayList<>(logs.get(deviceIndex).values());
    commits.removeIf(
        commit ->
            commit.writes().stream()
                .noneMatch(
                    write ->
                        write.table().equals(conflict.table())
                            && conflict.primaryKey().equals(List.of(write.key()))));
    return commits.stream()
        .filter(own -> own.deviceIndex() == deviceIndex)
        .anyMatch(
            own ->
                commits.stream()
                    .anyMatch(
                        other ->
                            !other.writes().equals(own.writes())
                                && !other.seenPayloads().contains(own.payload())
                                && !own.seenPayloads().contains(other.payload())));
  }

  private void runSteps(int firstStep, int endStep) {
    for (int step = firstStep; step < endStep; step++) {
      int index = cluster.random.nextInt(logs.size());
      cluster.clock.wallMillis = 1_000_000 + step * 10L + cluster.random.nextInt(100);
      changeRow(index, 1L << step);
      if (cluster.random.nextInt(3) == 0) {
        syncDevice(cluster.random.nextInt(logs.size()), index, cluster.random.nextBoolean());
      }
    }
  }

  private void changeRow(int index, long increment) {
    String table = cluster.pickOne(List.of("flags", "flags", "tags", "scores"));
    long key = cluster.random.nextInt(2);
    long value = cluster.random.nextInt(2);
    String where = " WHERE id = " + key;
    if (readValue(index, table, key, ROW) == null) {
      List<Write> writes = new ArrayList<>(List.of(new Write(table, key, ROW, 1L)));
      String values = " (id) VALUES (" + key + ")";
      if (table.equals("flags")) {
        writes = List.of(new Write(table, key, "a", value), new Write(table, key, "b", 0L));
        values = " VALUES (" + key + ", " + value + ", 0)";
      }
      commitWrites(
          index,
          cluster.pickOne(List.of("INSERT", "INSERT OR IGNORE")) + " INTO " + table + values,
          writes);
    } else if (table.equals("tags") || cluster.random.nextInt(4) == 0) {
      commitWrites(
          index, "DELETE FROM " + table + where, List.of(new Write(table, key, ROW, null)));
    } else if (table.equals("scores")) {
      commitWrites(
          index,
          "UPDATE scores SET points = points + " + increment + where,
          List.of(new Write(table, key, "points", increment)));
    } else {
      String column = cluster.pickOne(List.of("a", "b"));
      commitWrites(
          index,
          "UPDATE flags SET " + column + " = " + value + where,
          List.of(new Write(table, key, column, value)));
    }
  }

  private void commitWrites(int index, String sql, List<Write> writes) {
    TestDevice device = cluster.devices.get(index);
    device.commits.clear();
    device.execute(sql);
    for (LocalTransaction.Output output : device.commits) {
      logs.get(index)
          .put(
              output.payload(),
              new Commit(
                  index,
                  device.getAuthor(),
                  output.payload(),
                  writes,
                  Set.copyOf(logs.get(index).keySet())));
    }
  }

  private void syncAllDevices() {
    for (int index = 1; index < 2 * logs.size(); index++) {
      syncDevice(index % logs.size(), (index - 1) % logs.size(), cluster.random.nextBoolean());
    }
  }

  private void syncDevice(int receiverIndex, int senderIndex, boolean usesSnapshot) {
    TestDevice receiver = cluster.devices.get(receiverIndex);
    Map<ByteString, Commit> log = logs.get(receiverIndex);
    List<Commit> missing = new ArrayList<>(logs.get(senderIndex).values());
    missing.removeIf(commit -> log.containsKey(commit.payload()));
    if (usesSnapshot) {
      TestSnapshot.build(cluster.devices.get(senderIndex), 100)
          .installInto(
              receiver,
              installer ->
                  log.values().stream()
                      .filter(commit -> !logs.get(senderIndex).containsKey(commit.payload()))
                      .forEach(
                          commit ->
                              installer.addConcurrentCommit(commit.author(), commit.payload())));

    } else {
      missing.forEach(
          commit -> receiver.database.applyCommit(commit.author(), commit.payload(), false));
      receiver.database.commit(new TreeMap<>(Bytes.ORDER));
    }
    missing.forEach(commit -> log.put(commit.payload(), commit));
  }

  private void checkWrite(Commit commit, Write write) {
    if (write.value() == null
        || containsValue(readValue(0, write.table(), write.key(), write.column()), write)
        || logs.get(0).values().stream()
            .anyMatch(
                later ->
                    later.seenPayloads().contains(commit.payload())
                        && later.writes().stream()
                            .anyMatch(other -> replacesWrite(other, write)))) {
      return;
    }
    assertThat(cluster.devices.get(commit.deviceIndex()).database.listConflicts())
        .as("%s of device %s", write, commit.deviceIndex())
        .anyMatch(
            conflict ->
                conflict.table().equals(write.table())
                    && conflict.primaryKey().equals(List.of(write.key()))
                    && (write.column().equals(ROW)
                        || containsValue((Long) conflict.lostValues().get(write.column()), write)));
  }

  private static boolean replacesWrite(Write later, Write write) {
    return later.table().equals(write.table())
        && later.key() == write.key()
        && (later.column().equals(ROW)
            || (later.column().equals(write.column()) && !write.column().equals("points")));
  }

  private static boolean containsValue(Long value, Write write) {
    return value != null
        && (write.column().equals("points")
            ? (value & write.value()) != 0
            : value.equals(write.value()));
  }

  private Long readValue(int index, String table, long key, String column) {
    String rows =
        cluster
            .devices
            .get(index)
            .query(
                "SELECT "
                    + (column.equals(ROW) ? "1" : column)
                    + " FROM "
                    + table
                    + " WHERE id = "
                    + key);
    return rows.equals("[]") ? null : Long.valueOf(rows.substring(2, rows.length() - 2));
  }
}
