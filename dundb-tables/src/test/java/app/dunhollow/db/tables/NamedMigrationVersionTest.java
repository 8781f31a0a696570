package app.dunhollow.db.tables;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A conversion in place, on two devices whose apps have different migrations. */
class NamedMigrationVersionTest extends TwoDeviceFixture {

  private static final String TASKS =
      "CREATE TABLE tasks (id TEXT PRIMARY KEY, duration INTEGER, points INTEGER COUNTER DEFAULT 0)";
  private static final String TO_SECONDS = "UPDATE tasks SET duration = duration * 60;";
  private static final String SCALE_POINTS = "UPDATE tasks SET points = points * 10;";
  private static final String RESET_POINTS = "UPDATE tasks SET points = 0";

  @BeforeEach
  void createTask() {
    ensureSchema(first, TASKS);
    executeSynced("INSERT INTO tasks VALUES ('cat', 1, 1)");
    ensureSchema(second, TASKS);
  }

  @Test
  void writeAfterAnUnrelatedMigrationIsConverted() {
    first.migrate("seconds", TO_SECONDS);
    second.migrate("notes", "CREATE TABLE notes (body)");
    second.execute("INSERT INTO tasks VALUES ('dog', 2, 2)");

    assertFirstRows("SELECT duration FROM tasks ORDER BY id", "[[60], [120]]");
  }

  @Test
  @ExpectedToFail("An app counts as knowing every migration up to the ordinal of its latest")
  void updateAfterAnUnrelatedMigrationReachesAnAddedColumn() {
    first.migrate(
        "seconds", "ALTER TABLE tasks ADD seconds; UPDATE tasks SET seconds = duration * 60");
    second.migrate("notes", "CREATE TABLE notes (body)");
    second.execute("UPDATE tasks SET duration = 2");

    assertFirstRows("SELECT seconds FROM tasks", "[[120]]");
  }

  @Test
  void insertAfterAnUnrelatedMigrationFillsAnAddedColumn() {
    first.migrate(
        "seconds", "ALTER TABLE tasks ADD seconds; UPDATE tasks SET seconds = duration * 60");
    second.migrate("notes", "CREATE TABLE notes (body)");
    second.execute("INSERT INTO tasks VALUES ('dog', 2, 2)");

    assertFirstRows("SELECT seconds FROM tasks ORDER BY id", "[[60], [120]]");
  }

  @Test
  void reorderedStatementsConvertOnce() {
    first.migrate("units", TO_SECONDS + SCALE_POINTS);
    second.migrate("units", SCALE_POINTS + TO_SECONDS);

    assertFirstRows("SELECT duration, points FROM tasks", "[[60, 10]]");
  }

  @ParameterizedTest
  @CsvSource({"units, -1000", "units, 1000", "points, -1000", "points, 1000"})
  void concurrentConversionOfAnotherColumnKeepsThisOne(String otherName, long offsetMillis) {
    first.migrate("units", TO_SECONDS);
    clock.wallMillis += offsetMillis;
    second.migrate(otherName, SCALE_POINTS);
    second.execute("INSERT INTO tasks VALUES ('dog', 2, 20)");

    assertFirstRows("SELECT * FROM tasks ORDER BY id", "[[cat, 60, 10], [dog, 120, 20]]");
  }

  /** Each digit is the index of a data statement; the result must be that of one whole run. */
  @ParameterizedTest
  @CsvSource({
    "01, 10", "12, 2", "23, 32", "23, 423", "42, 2", "0, 50", "05, 50", "1, 6", "01, 6", "2, 7"
  })
  void runsWithDifferentStatementsGiveTheResultOfOne(String firstIndexes, String secondIndexes) {
    List<String> statements =
        List.of(
            TO_SECONDS,
            SCALE_POINTS,
            "INSERT INTO log (note) SELECT id FROM tasks WHERE id = 'cat';",
            "INSERT INTO log (note) SELECT 'all' FROM tasks;",
            "INSERT INTO log (note) SELECT 'other' FROM tasks WHERE id <> 'cat';",
            "UPDATE tasks SET duration = duration + 1;",
            "UPDATE tasks SET points = points * 10, duration = duration * 60;",
            "INSERT INTO log (note) SELECT upper(id) FROM tasks;");
    executeSynced("CREATE TABLE log (note); INSERT INTO tasks VALUES ('dog', 2, 2)");
    String sql =
        "SELECT duration, points, (SELECT group_concat(note ORDER BY note) FROM log) FROM tasks ORDER BY id";
    List<String> resultsOfOneRun = new ArrayList<>();
    for (TestDevice device : List.of(first, second)) {
      String indexes = device == first ? firstIndexes : secondIndexes;
      device.migrate(
          "2", indexes.chars().mapToObj(digit -> statements.get(digit - '0')).collect(joining()));
      resultsOfOneRun.add(device.query(sql));
    }
    exchangeAndMigrate();

    assertThat(first.query(sql)).isIn(resultsOfOneRun).isEqualTo(second.query(sql));
  }

  /** Either device's run of "units" can be the effective one. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE tasks SET duration = duration + 1 WHERE is_long | tasks
          UPDATE tasks SET duration = duration + 0; UPDATE tasks SET duration = duration + is_long | tasks
          CREATE TABLE totals (duration); INSERT INTO totals SELECT duration + is_long FROM tasks | totals
          """)
  void otherStatementRepeatsNoLaterConversionWithAnEditedInput(
      String laterSql, String table, @TempDir Path directory) throws IOException {
    for (int editorIndex = 0; editorIndex < 2; editorIndex++) {
      try (TestCluster cluster =
          new TestCluster(Files.createTempDirectory(directory, "run"), 1, 2)) {
        TestDevice editor = cluster.devices.get(editorIndex);
        TestDevice other = cluster.devices.get(1 - editorIndex);
        editor.execute("CREATE TABLE tasks (duration, is_long)", "INSERT INTO tasks VALUES (1, 1)");
        other.receiveFrom(editor);
        other.migrate("units", TO_SECONDS.replace("duration * 60", "60 * duration"));
        editor.migrate("units", TO_SECONDS);
        editor.migrate("margin", laterSql);
        editor.execute("UPDATE tasks SET is_long = 0");
        for (TestDevice device : List.of(other, editor, other, editor)) {
          cluster.syncDevice(device, cluster.devices);
          device.migrateLateRows();
        }

        assertThat(editor.query("SELECT duration FROM " + table)).isEqualTo("[[61]]");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 61", "-2, 0"})
  void lateEditRepeatsALaterConversionOnlyIfItChangesItsInput(int duration, int expectedTotal) {
    executeSynced("ALTER TABLE tasks ADD bonus DEFAULT 1");
    first.migrate("units", "UPDATE tasks SET duration = iif(duration > 0, 60, 0)");
    first.migrate(
        "total", "ALTER TABLE tasks ADD total; UPDATE tasks SET total = duration + bonus");
    first.execute("UPDATE tasks SET bonus = 0");
    clock.wallMillis += 5_000;
    second.execute("UPDATE tasks SET duration = " + duration);

    assertFirstRows("SELECT total FROM tasks", "[[" + expectedTotal + "]]");
  }

  @Test
  void lateInputOfOneOutputKeepsAnotherWhoseInputResultIsUnchanged() {
    executeSynced("ALTER TABLE tasks ADD bonus DEFAULT 1; ALTER TABLE tasks ADD tag DEFAULT 'a'");
    first.migrate("units", "UPDATE tasks SET duration = iif(duration > 0, 60, 0)");
    first.migrate(
        "total",
        "ALTER TABLE tasks ADD total; ALTER TABLE tasks ADD label; UPDATE tasks SET total = duration + bonus, label = upper(tag)");
    first.execute("UPDATE tasks SET bonus = 0");
    clock.wallMillis += 5_000;
    second.execute("UPDATE tasks SET duration = 2, tag = 'b'");

    assertFirstRows("SELECT total, label FROM tasks", "[[61, B]]");
  }

  /** The other device converts its increment before or after it has received the first run. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateInputOfOneOutputKeepsAConcurrentEditOfAnother(boolean receivesRun) {
    String sql = "UPDATE tasks SET duration = duration * 60, points = points * 10";
    first.migrate("units", sql);
    if (receivesRun) {
      second.receiveFrom(first);
    }
    first.execute("UPDATE tasks SET duration = 7");
    clock.wallMillis += 5_000;
    second.execute("UPDATE tasks SET points = points + 1");
    second.migrate("units", sql);
    second.migrateLateRows();

    assertFirstRows("SELECT duration, points FROM tasks", "[[7, 20]]");
  }

  @ParameterizedTest
  @CsvSource({
    "false, duration, ''",
    "true, duration, ''",
    "true, duration * 60, ''",
    "false, duration * 60, ''",
    "false, duration, ; UPDATE times SET time = time + 1",
    "true, duration, ; UPDATE times SET time = time + 1"
  })
  void lateInputOfADerivedRowKeepsAConcurrentEditOfAnotherValue(
      boolean receivesRun, String term, String laterSql) {
    executeSynced("ALTER TABLE tasks ADD tag DEFAULT 'a'");
    String sql =
        "CREATE TABLE times (id TEXT PRIMARY KEY, time, tag); INSERT INTO times SELECT id, %s, tag FROM tasks%s"
            .formatted(term, laterSql);
    first.migrate("times", sql);
    if (receivesRun) {
      second.receiveFrom(first);
    }
    first.execute("UPDATE times SET time = 7");
    clock.wallMillis += 5_000;
    second.execute("UPDATE tasks SET tag = 'b'");
    second.migrate("times", sql);
    second.migrateLateRows();

    assertFirstRows("SELECT time, tag FROM times", "[[7, b]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, duration FROM tasks WHERE duration > 0",
        "SELECT tasks.id, value FROM tasks, json_each(json_array(duration)) WHERE value > 0"
      })
  void runWithAnOutdatedInputDeletesNoDerivedRow(String query) {
    String sql = "CREATE TABLE times (task_id, duration); INSERT INTO times " + query;
    first.migrate("times", sql);
    second.execute("UPDATE tasks SET duration = 0");
    first.receiveFrom(second);
    first.migrateLateRows();
    clock.wallMillis += 5_000;
    second.execute("UPDATE tasks SET duration = 2");
    second.migrate("times", sql);
    second.execute("UPDATE tasks SET duration = -1");

    assertFirstRows("SELECT task_id, duration FROM times", "[[cat, 2]]");
  }

  @Test
  void rowThatARunAtAHigherStageHasWithdrawnIsDerivedAgain() {
    String sql =
        "CREATE TABLE times (id TEXT PRIMARY KEY); INSERT INTO times SELECT id FROM tasks WHERE duration > 0";
    first.execute("UPDATE tasks SET duration = 0");
    second.migrate("notes", "CREATE TABLE notes (body)");
    second.migrate("times", sql);
    second.receiveFrom(first);
    second.migrateLateRows();
    clock.wallMillis += 5_000;
    first.execute("UPDATE tasks SET duration = 2");
    first.migrate("times", sql);

    assertFirstRows("SELECT id FROM times", "[[cat]]");
  }

  @Test
  void editOutranksACorrectedResultAtTheHighestTimestamp() {
    clock.wallMillis = Long.MAX_VALUE;
    executeSynced("UPDATE tasks SET duration = 2");
    first.migrate("units", TO_SECONDS);
    second.migrate("units", TO_SECONDS.replace("duration * 60", "60 * duration"));
    // The run of the lower id is the effective one.
    TestDevice editor = first.id.compareTo(second.id) < 0 ? first : second;
    TestDevice other = editor == first ? second : first;
    other.receiveFrom(editor);
    other.migrateLateRows();
    editor.execute("UPDATE tasks SET duration = 7");

    assertFirstRows("SELECT duration FROM tasks", "[[7]]");
  }

  /** Each earlier migration of the second device raises the revisions of its run. */
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "3, 0", "4, 0", "2, 1000", "2, -1000"})
  void runsAtDifferentRevisionsKeepAReplacedColumnsName(int migrationCount, long offsetMillis) {
    String sql =
        SCALE_POINTS
            + "ALTER TABLE tasks RENAME duration TO former; ALTER TABLE tasks ADD duration INTEGER; UPDATE tasks SET duration = former * 3; ALTER TABLE tasks DROP former";
    clock.wallMillis += 5_000;
    first.migrate("units", sql);
    clock.wallMillis += offsetMillis;
    for (int index = 0; index < migrationCount; index++) {
      second.migrate("notes-" + index, "CREATE TABLE notes" + index + " (body)");
    }
    second.migrate("units", sql);

    assertFirstRows("SELECT duration, points FROM tasks", "[[3, 10]]");
  }

  /** Three app versions increment and reset one counter, which two migrations convert. */
  @ParameterizedTest
  @MethodSource(Seeds.SOURCE)
  void incrementCountsUnlessAResetSawIt(long seed) {
    Random random = new Random(seed);
    List<TestDevice> devices = List.of(first, second);
    int[] versions = new int[2];
    int[] factors = {30, 3, 1};
    // By device: the increments that it holds, each as its amount, app version and index.
    List<Set<List<Integer>>> held = List.of(new HashSet<>(), new HashSet<>());
    held.forEach(increments -> increments.add(List.of(30, 0, -1)));
    Set<List<Integer>> cancelled = new HashSet<>();
    for (int step = 0; step < 14; step++) {
      int index = random.nextInt(2);
      TestDevice device = devices.get(index);
      clock.wallMillis += 5_000;
      int action = random.nextInt(7);
      if (action == 0 && versions[index] < 2) {
        versions[index]++;
        device.migrate(
            "points-" + versions[index],
            "UPDATE tasks SET points = points * " + (versions[index] == 1 ? 10 : 3));
        ensureSchema(device, TASKS);
      } else if (action == 1) {
        exchangeAndMigrate();
        held.get(0).addAll(held.get(1));
        held.get(1).addAll(held.get(0));
      } else if (action == 2 && !device.query("SELECT points FROM tasks").equals("[[0]]")) {
        device.execute(RESET_POINTS);
        held.get(index).stream()
            .filter(increment -> increment.get(1) <= versions[index])
            .forEach(cancelled::add);
      } else {
        int amount = 1 + random.nextInt(9);
        device.execute("UPDATE tasks SET points = points + " + amount);
        held.get(index).add(List.of(amount * factors[versions[index]], versions[index], step));
      }
    }
    first.migrate("points-1", SCALE_POINTS);
    first.migrate("points-2", "UPDATE tasks SET points = points * 3");

    assertFirstRows(
        "SELECT points FROM tasks",
        "[[%d]]"
            .formatted(
                held.stream()
                    .flatMap(Set::stream)
                    .distinct()
                    .filter(increment -> !cancelled.contains(increment))
                    .mapToInt(increment -> increment.get(0))
                    .sum()));
  }

  @Test
  void resetsOfBothVersionsCancelOnce() {
    first.migrate("points", SCALE_POINTS);
    first.execute(RESET_POINTS);
    second.execute(RESET_POINTS);

    assertFirstRows("SELECT points FROM tasks", "[[0]]");
  }

  @Test
  void resetsAfterTwoRunsCancelEveryIncrement() {
    first.execute("UPDATE tasks SET points = points + 1");
    first.migrate("points", SCALE_POINTS);
    first.execute(RESET_POINTS);
    second.execute("UPDATE tasks SET points = points + 2");
    second.migrate("points", SCALE_POINTS);
    second.execute(RESET_POINTS);

    assertFirstRows("SELECT points FROM tasks", "[[0]]");
  }

  @Test
  void keyUpdateOfAnOlderVersionKeepsNewerIncrements() {
    first.migrate("points", SCALE_POINTS);
    first.execute("UPDATE tasks SET points = points + 5");
    exchangeAndMigrate();
    second.execute("UPDATE tasks SET id = 'lion'");

    assertFirstRows("SELECT id, points FROM tasks", "[[lion, 15]]");
  }

  @Test
  void onlyADeleteHasAFormatThatThePreviousReleaseKeepsForItsUpgrade() {
    first.migrate("seconds", TO_SECONDS);
    assertThat(first.commits).allMatch(commit -> commit.payload().byteAt(0) < 7);

    first.migrate("clear", "DELETE FROM tasks");

    assertThat(first.commits).anyMatch(commit -> commit.payload().byteAt(0) == 7);
    second.receiveFrom(first);
    assertThat(second.query("SELECT id FROM tasks")).isEqualTo("[]");
  }

  private void assertFirstRows(String sql, String expectedRows) {
    exchangeAndMigrate();
    ensureSchema(first);
    assertThat(first.query(sql)).isEqualTo(expectedRows);
  }
}
