package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.tables.snapshot.TestSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The limits of assigned keys, counters, conflicts and merged values that are not solved. */
class OpenLimitTest extends TwoDeviceFixture {
  @Test
  @ExpectedToFail(
      "A 63-bit key without coordination can collide; the loser is listed as OVERWRITTEN")
  void devicesThatDrawTheSameOffsetKeepBothRows(@TempDir Path directory) {
    Random equalOffsets =
        new Random(1) {
          @Override
          public int nextInt() {
            return 7;
          }
        };
    Environment environment = new Environment(clock, equalOffsets, new VirtualScheduler());
    try (TestDevice left = new TestDevice(directory, environment);
        TestDevice right = new TestDevice(directory, environment)) {
      left.execute("CREATE TABLE notes (body)", "INSERT INTO notes VALUES ('left')");
      right.execute("CREATE TABLE notes (body)", "INSERT INTO notes VALUES ('right')");
      left.receiveFrom(right);
      assertThat(left.query("SELECT count(*) FROM notes")).isEqualTo("[[2]]");
    }
  }

  @Test
  @ExpectedToFail("Copies of one process's memory continue the same session total")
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
    assertSyncedRows("SELECT points FROM scores", "[[2]]");
  }

  @Test
  @ExpectedToFail(
      "Beyond 10,000 lost values, one record stands for all of an author's values in a table")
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
  @ExpectedToFail("SQL cannot catch the error of a generated column")
  void generatedColumnThatOverflowsForAMergedValueIsReadable() {
    first.execute("CREATE TABLE readings (amount)");
    second.receiveFrom(first);
    first.execute("ALTER TABLE readings ADD size AS (abs(amount))");
    second.execute("INSERT INTO readings VALUES (-9223372036854775807 - 1)");
    assertSyncedRows("SELECT size FROM readings", "[[null]]");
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
}
