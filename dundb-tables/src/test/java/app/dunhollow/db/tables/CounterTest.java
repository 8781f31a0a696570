package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.tables.snapshot.TestSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CounterTest extends TwoDeviceFixture {
  private static final String ADD_FIVE = "UPDATE scores SET points = points + 5";
  private static final String POINTS = "SELECT points FROM scores";

  @BeforeEach
  void createScores() {
    first.execute(
        "CREATE TABLE scores (id INTEGER PRIMARY KEY)",
        "INSERT INTO scores VALUES (1)",
        "ALTER TABLE scores ADD points INTEGER COUNTER DEFAULT 100");
    second.receiveFrom(first);
    clock.wallMillis += 1000;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(points, week) = (0, 1)",
        "(week, points) = (max(1, 0), 0)",
        "week = 1, (points) = (0)",
        "points = ((0))"
      })
  void concurrentResetsInParenthesesCancelOnce(String assignments) {
    assertConcurrentAssignments(assignments, "[[0]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(week, points) = (0, points - 100)", "points = (0) + points - 100"})
  void concurrentDecrementsBesideALiteralZeroBothCount(String assignments) {
    assertConcurrentAssignments(assignments, "[[-100]]");
  }

  private void assertConcurrentAssignments(String assignments, String expectedRows) {
    first.execute("ALTER TABLE scores ADD week INTEGER");
    second.receiveFrom(first);
    first.execute("UPDATE scores SET " + assignments);
    second.execute("UPDATE scores SET " + assignments);
    assertSyncedRows(POINTS, expectedRows);
  }

  @Test
  void incrementsOfAClonedDiskAllCount(@TempDir Path directory) throws IOException {
    first.execute(ADD_FIVE);
    try (TestDevice clone =
        first.createClone(
            directory, new Environment(clock, new Random(2), new VirtualScheduler()))) {
      for (TestDevice device : List.of(first, second, clone)) {
        device.execute(ADD_FIVE);
      }
      assertThat(TestSnapshot.build(clone, 100).installInto(first)).isTrue();
      second.receiveFrom(clone);
    }
    assertSyncedRows(POINTS, "[[120]]");
    assertThat(listConflicts(first)).isEmpty();
    assertThat(listConflicts(second)).isEmpty();
  }

  @Test
  void incrementCountsAfterAReplayWithoutTheDevicesEarlierOnes() {
    second.execute(ADD_FIVE);
    second.database.clearForReplay();
    second.receiveFrom(first);
    second.execute(ADD_FIVE);
    first.receiveFrom(second);

    assertThat(first.query(POINTS)).isEqualTo("[[110]]");
  }

  @Test
  void concurrentDeleteIsAConflictWithTheSumOfTheIncrements() {
    first.execute(ADD_FIVE);
    second.receiveFrom(first);
    second.execute(ADD_FIVE);
    first.execute("DELETE FROM scores");

    assertSyncedRows(POINTS, "[]");
    assertThat(listConflicts(second)).containsExactly("DELETED [1]");
    assertThat(second.database.listConflicts().get(0).lostValues()).isEqualTo(Map.of("points", 5L));
  }

  @Test
  void deleteAfterAnIncrementIsNoConflict() {
    second.execute(ADD_FIVE);
    first.receiveFrom(second);
    first.execute("DELETE FROM scores");

    assertSyncedRows(POINTS, "[]");
    assertThat(listConflicts(second)).isEmpty();
  }

  @Test
  void concurrentDropIsAConflict() {
    second.execute(ADD_FIVE);
    first.execute("DROP TABLE scores");
    second.receiveFrom(first);

    assertThat(listConflicts(second)).containsExactly("DELETED [1]");
  }

  @Test
  void appVersionThatDeclaresAPlainIntegerStillIncrements() {
    ensureSchema(second, "CREATE TABLE scores (id INTEGER PRIMARY KEY, points INTEGER DEFAULT 0)");
    second.execute(ADD_FIVE);
    ensureSchema(first, "CREATE TABLE scores (id INTEGER PRIMARY KEY, points INT)");
    first.execute(ADD_FIVE, "INSERT INTO scores (id) VALUES (2)");

    assertSyncedRows(POINTS + " ORDER BY id", "[[110], [100]]");
  }

  @Test
  void incrementsSurviveARebuildIntoAPlainColumn() {
    first.execute(
        ADD_FIVE,
        "CREATE TABLE copy (id INTEGER PRIMARY KEY, points)",
        "INSERT INTO copy SELECT id, 2 * points FROM scores",
        "DROP TABLE scores",
        "ALTER TABLE copy RENAME TO scores");
    second.execute(ADD_FIVE);
    assertSyncedRows(POINTS, "[[215]]");

    for (String value : List.of("3", "null", "0.5")) {
      second.execute("UPDATE scores SET points = " + value);
      assertSyncedRows(POINTS, "[[" + value + "]]");
    }
  }

  @Test
  void initialValueOfAnInsertIfAbsentCountsOnce() {
    for (TestDevice device : List.of(first, second)) {
      device.execute("INSERT OR IGNORE INTO scores VALUES (2, 30)", ADD_FIVE);
    }
    assertSyncedRows(POINTS + " WHERE id = 2", "[[40]]");
  }

  @Test
  void onlyIncrementsNeedTheLaterFormats() throws IOException {
    assertThat(getFormats(first)).containsExactly(1, 1);
    first.execute(ADD_FIVE);
    assertThat(getFormats(first)).containsExactly(5, 3);
  }

  @Test
  void incrementCanArriveBeforeItsColumn() {
    first.execute("ALTER TABLE scores ADD bonus INTEGER COUNTER DEFAULT 0");
    first.execute("UPDATE scores SET bonus = 3");
    second.database.applyCommit(
        first.id, TestCluster.getLastCommit(first).output().payload(), false);

    assertSyncedRows("SELECT bonus FROM scores", "[[3]]");
  }

  @Test
  void counterHoldsOnlyIntegers() {
    for (String value : List.of("NULL", "'many'", "0.5", "points + 9223372036854775807")) {
      assertThatThrownBy(() -> first.execute("UPDATE scores SET points = " + value))
          .isInstanceOf(ConstraintViolationException.class)
          .hasMessageContaining("scores.points");
    }
    for (String column :
        List.of(
            "n INTEGER COUNTER",
            "n INTEGER COUNTER DEFAULT 0.5",
            "n INTEGER COUNTER DEFAULT 0 PRIMARY KEY")) {
      assertThatThrownBy(() -> first.execute("CREATE TABLE other (" + column + ")"))
          .hasMessageContaining("a counter");
    }
    assertSyncedRows(POINTS, "[[100]]");
  }

  @Test
  void damagedCounterIsNotCommitted() {
    first.execute(ADD_FIVE);
    first.database.getTableStore().getConnection().execute("UPDATE scores SET points = 9");

    assertThatThrownBy(() -> first.execute(ADD_FIVE)).hasMessageContaining("checksum");
  }
}
