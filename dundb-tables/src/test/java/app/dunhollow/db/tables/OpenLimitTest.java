package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.tables.merge.TableConflict;
import app.dunhollow.db.tables.snapshot.TestSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The limits of assigned keys, counters, conflicts and merged values. */
class OpenLimitTest extends TwoDeviceFixture {
  @Test
  void incrementsOfMemoryClonesBothCount(@TempDir Path leftDirectory, @TempDir Path rightDirectory)
      throws IOException {
    first.execute(
        "CREATE TABLE scores (points INTEGER COUNTER DEFAULT 0)", "INSERT INTO scores VALUES (0)");
    for (Path directory : List.of(leftDirectory, rightDirectory)) {
      try (TestDevice clone =
          first.createClone(
              directory, new Environment(clock, new Random(2), new VirtualScheduler()))) {
        clock.wallMillis += 1000;
        clone.execute("UPDATE scores SET points = points + 1");
        second.receiveFrom(clone);
      }
    }
    second.receiveFrom(first);
    assertThat(second.query("SELECT points FROM scores")).isEqualTo("[[2]]");
  }

  @Test
  void snapshotAfterManyConflictsListsNoKnowingOverwrite() {
    first.execute(
        "CREATE TABLE notes (id INTEGER PRIMARY KEY, body)",
        "INSERT INTO notes VALUES (0, 'seen')");
    second.receiveFrom(first);
    first.commits.clear();
    first.execute(withNumbers(10_001) + "INSERT INTO notes SELECT n, 'first' FROM numbers");
    clock.wallMillis += 1000;
    second.execute(
        "UPDATE notes SET body = 'later'",
        withNumbers(10_001) + "INSERT INTO notes SELECT n, 'second' FROM numbers");
    second.receiveFrom(first);
    TestSnapshot.build(second, 100_000).installInto(first);
    assertThat(listConflicts(first).contains("OVERWRITTEN [0]")).isFalse();
  }

  @Test
  void snapshotAfterManyEqualWritesListsNoKnowingOverwrite() {
    first.execute(
        "CREATE TABLE notes (id INTEGER PRIMARY KEY, body)",
        "INSERT INTO notes VALUES (0, 'seen')");
    second.receiveFrom(first);
    first.commits.clear();
    for (TestDevice device : List.of(first, second)) {
      clock.wallMillis += 1000;
      device.execute(withNumbers(15_000) + "INSERT INTO notes SELECT n, 'equal' FROM numbers");
    }
    second.execute("UPDATE notes SET body = 'later' WHERE id = 0");
    second.receiveFrom(first);

    TestSnapshot.build(second, 100_000).installInto(first);

    assertThat(listConflicts(first)).isEmpty();
  }

  @Test
  void restoredDeviceListsALaterIncrementThatASnapshotDiscarded(@TempDir Path directory)
      throws IOException {
    first.execute(
        "CREATE TABLE scores (points INTEGER COUNTER DEFAULT 0)", "INSERT INTO scores VALUES (0)");
    second.receiveFrom(first);
    first.commits.clear();
    try (TestDevice backup =
        first.createClone(
            directory, new Environment(clock, new Random(2), new VirtualScheduler()))) {
      first.execute("UPDATE scores SET points = points + 5");
      clock.wallMillis += 1000;
      second.execute("DELETE FROM scores");
      second.receiveFrom(first);

      TestSnapshot.build(second, 100_000).installInto(backup);

      assertThat(backup.database.listConflicts())
          .extracting(TableConflict::lostValues)
          .containsExactly(Map.of("points", 5L));
    }
  }

  @Test
  void generatedColumnThatOverflowsFailsOnlyItsReadsUntilItIsRepaired() {
    first.execute("CREATE TABLE readings (amount)");
    second.receiveFrom(first);
    first.execute("ALTER TABLE readings ADD size AS (abs(amount))");
    second.execute("INSERT INTO readings VALUES (-9223372036854775807 - 1)");
    assertSyncedRows("SELECT amount FROM readings", "[[-9223372036854775808]]");
    assertThatThrownBy(() -> first.query("SELECT size FROM readings"))
        .hasMessageContaining("integer overflow");
    first.execute("UPDATE readings SET amount = -5");
    assertSyncedRows("SELECT size FROM readings", "[[5]]");
  }

  @Test
  @ExpectedToFail(
      "A merge reads and writes the whole row, which concurrent writes enlarge without a bound")
  void rowMergesWithinABoundedValueSize() {
    first.execute(
        "CREATE TABLE albums (id INTEGER PRIMARY KEY, a, b)", "INSERT INTO albums (id) VALUES (1)");
    second.receiveFrom(first);
    first.commits.clear();
    first.execute("UPDATE albums SET a = zeroblob(5000000)");
    second.execute("UPDATE albums SET b = zeroblob(5000000)");
    // The limit stands for a heap that holds each value, but not their sum.
    second.database.getTableStore().getConnection().setLengthLimit(Limits.MAX_ROW_BYTES);
    assertSyncedRows("SELECT length(a) + length(b) FROM albums", "[[10000000]]");
  }

  @Test
  void dismissalRevealsTheConflictsBeyondTheLimitOfTheList() {
    for (TestDevice device : List.of(first, second)) {
      clock.wallMillis += 1000;
      device.execute(
          "CREATE TABLE notes (id INTEGER PRIMARY KEY, body)",
          withNumbers(10_001)
              + "INSERT INTO notes SELECT n, "
              + clock.wallMillis
              + " FROM numbers");
    }
    first.receiveFrom(second);
    assertThat(listConflicts(first)).hasSize(10_000).endsWith("OVERWRITTEN [10000]");

    first.database.dismissConflict(first.database.listConflicts().get(0).id());
    first.database.commit(new TreeMap<>(Bytes.ORDER));

    assertThat(listConflicts(first)).hasSize(10_000).endsWith("OVERWRITTEN [10001]");
  }

  @Test
  void mergedCounterWrapsAndAPlainColumnKeepsOneIncrement() {
    first.execute(
        "CREATE TABLE scores (points INTEGER COUNTER DEFAULT 0, plain)",
        "INSERT INTO scores VALUES (9223372036854775806, 0)");
    second.receiveFrom(first);
    for (TestDevice device : List.of(first, second)) {
      device.execute("UPDATE scores SET points = points + 1, plain = plain + 1");
    }
    assertSyncedRows("SELECT * FROM scores", "[[-9223372036854775808, 1]]");
  }
}
