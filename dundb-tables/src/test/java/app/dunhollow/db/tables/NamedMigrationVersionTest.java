package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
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
  void writeAfterAnUnrelatedMigrationFillsAnAddedColumn() {
    first.migrate(
        "seconds", "ALTER TABLE tasks ADD seconds; UPDATE tasks SET seconds = duration * 60");
    second.migrate("notes", "CREATE TABLE notes (body)");
    second.execute("INSERT INTO tasks VALUES ('dog', 2, 2)");

    assertFirstRows("SELECT seconds FROM tasks ORDER BY id", "[[60], [120]]");
  }

  @Test
  @ExpectedToFail("A statement's rule is identified by the migration's name and its index")
  void reorderedStatementsConvertOnce() {
    first.migrate("units", TO_SECONDS + SCALE_POINTS);
    second.migrate("units", SCALE_POINTS + TO_SECONDS);

    assertFirstRows("SELECT duration, points FROM tasks", "[[60, 10]]");
  }

  @Test
  @ExpectedToFail("The older version's reset is converted like a decrement")
  void resetsOfBothVersionsCancelOnce() {
    first.migrate("points", SCALE_POINTS);
    first.execute(RESET_POINTS);
    second.execute(RESET_POINTS);

    assertFirstRows("SELECT points FROM tasks", "[[0]]");
  }

  @Test
  @ExpectedToFail("Each reset cancels only its own device's result of the conversion")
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
