package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.tables.sql.ParsedStatement;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first device migrates, while the second is offline or runs the old app version. */
class MigrationTest extends TwoDeviceFixture {
  private static final String TASKS =
      "CREATE TABLE tasks (id INTEGER PRIMARY KEY, title TEXT UNIQUE, points INTEGER)";
  private static final String ALL_TASKS = "SELECT * FROM tasks ORDER BY 1";

  @BeforeEach
  void createTasks() {
    first.execute(TASKS, "INSERT INTO tasks VALUES (1, 'Cook', NULL), (2, 'Wash', NULL)");
    second.receiveFrom(first);
    clock.wallMillis += 1000;
  }

  @Test
  void oldAppVersionKeepsItsNamesAndDroppedColumns() {
    ensureSchema(first, TASKS);
    first.execute(
        "ALTER TABLE tasks RENAME TO chores",
        "ALTER TABLE chores RENAME title TO name",
        "ALTER TABLE chores DROP points");
    second.receiveFrom(first);
    ensureSchema(second, TASKS);
    assertThat(second.commits).isEmpty();
    ensureSchema(
        second,
        TASKS.replace(")", ", due TEXT)"),
        "CREATE VIEW titles AS SELECT title FROM tasks ORDER BY id");
    second.execute("INSERT INTO tasks (id, title, points, due) VALUES (3, 'Shop', 5, 'May')");
    first.execute("UPDATE chores SET name = 'Bake' WHERE id = 1");

    assertSyncedRows("SELECT * FROM titles", "[[Bake], [Wash], [Shop]]");
    assertThat(first.query("SELECT * FROM chores WHERE id = 3")).isEqualTo("[[3, Shop, May]]");
    assertThat(second.query("SELECT sum(points) FROM tasks")).isEqualTo("[[5]]");
    assertThat(listConflicts(second)).isEmpty();

    ensureSchema(second, "CREATE TABLE chores (id INTEGER PRIMARY KEY, name TEXT UNIQUE)");
    assertThat(second.dumpDatabase()).isEqualTo(first.dumpDatabase());
  }

  @Test
  void reusedTableNameStartsANewHistory() {
    first.execute(
        "ALTER TABLE tasks RENAME TO archive", TASKS, "INSERT INTO tasks VALUES (1, 'New', 0)");
    second.execute("DELETE FROM tasks WHERE id = 1", "INSERT INTO tasks VALUES (3, 'Shop', 5)");

    assertSyncedRows(ALL_TASKS, "[[1, New, 0]]");
    assertSyncedRows("SELECT id FROM archive ORDER BY id", "[[2], [3]]");
    first.execute("DROP TABLE archive");
    assertSyncedRows(
        "SELECT name FROM sqlite_schema WHERE name IN ('archive', 'tasks')", "[[tasks]]");
  }

  @Test
  void oldAppVersionKeepsAColumnWhoseNameHasAnotherType() {
    ensureSchema(second, TASKS);
    first.execute(
        "ALTER TABLE tasks RENAME points TO score",
        "ALTER TABLE tasks ADD points TEXT DEFAULT 'few'");
    second.receiveFrom(first);
    ensureSchema(second, TASKS);
    second.execute("UPDATE tasks SET points = id");
    first.receiveFrom(second);

    assertThat(first.query("SELECT score, points FROM tasks ORDER BY id"))
        .isEqualTo("[[1, few], [2, few]]");
  }

  @Test
  void onlyMigrationsNeedTheLaterFormats() throws IOException {
    assertThat(getFormats(first)).containsExactly(4, 2);
    first.execute("ALTER TABLE tasks DROP points");
    assertThat(getFormats(first)).containsExactly(5, 3);
  }

  @Test
  void collidingNamesBothSurvive() {
    first.execute("ALTER TABLE tasks RENAME title TO name", "ALTER TABLE tasks RENAME TO chores");
    second.execute(
        "ALTER TABLE tasks ADD name DEFAULT 'Added'",
        CHORES,
        "INSERT INTO chores (title) VALUES ('Shop')");

    assertSyncedRows("SELECT title FROM chores", "[[Shop]]");
    assertThat(listConflicts(first)).containsExactly("TABLE_RENAMED []");
    first.execute(
        "ALTER TABLE " + first.database.listConflicts().get(0).table() + " RENAME TO jobs");
    assertSyncedRows("SELECT name, name$1 FROM jobs WHERE id = 1", "[[Added, Cook]]");
    assertThat(listConflicts(second)).isEmpty();
  }

  @Test
  void computedValuesLoseToEarlierConcurrentEdits() {
    second.execute(
        "UPDATE tasks SET points = 7 WHERE id = 1", "INSERT INTO tasks VALUES (3, 'Shop', 5)");
    clock.wallMillis += 1000;
    first.execute("INSERT INTO tasks VALUES (4, 'Filtered', 0)");
    rebuildTasks(
        first,
        "(id INTEGER PRIMARY KEY, name TEXT, points INTEGER NOT NULL, tag TEXT NOT NULL)",
        "SELECT t.id, title AS name, coalesce(points, 0), 'home' FROM tasks t WHERE id < 4");

    assertSyncedRows(ALL_TASKS, "[[1, Cook, 7, home], [2, Wash, 0, home], [3, Shop, 5, home]]");
    assertThat(listConflicts(second)).isEmpty();
    assertThat(first.commits).noneMatch(LocalTransaction.Output::needsAdmin);
  }

  @Test
  void rebuildReplacesConstraintsAndKeepsConcurrentColumns() {
    first.execute("CREATE UNIQUE INDEX by_points ON tasks (points)");
    rebuildTasks(first, "(id INTEGER PRIMARY KEY, title TEXT, points TEXT)", "SELECT * FROM tasks");
    second.execute("ALTER TABLE tasks ADD due", "UPDATE tasks SET due = 'May'");
    second.receiveFrom(first);
    second.execute("UPDATE tasks SET title = 'Same', points = 1");

    assertSyncedRows("SELECT DISTINCT title, quote(points), due FROM tasks", "[[Same, '1', May]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void foreignKeysFollowARebuildThatStartsWithARename(boolean declared) {
    String notes = "CREATE TABLE notes (task REFERENCES tasks ON DELETE CASCADE)";
    first.execute(notes, "INSERT INTO notes VALUES (1), (2)");
    if (declared) {
      ensureSchema(first, TASKS, notes);
    }
    first.execute(
        "ALTER TABLE tasks RENAME TO former",
        TASKS,
        "INSERT INTO tasks SELECT * FROM former",
        "DROP TABLE former",
        "DELETE FROM tasks WHERE id = 1");

    assertSyncedRows("SELECT * FROM notes", "[[2]]");
  }

  @Test
  void concurrentRebuildsKeepOmittedKeys() {
    for (TestDevice device : List.of(first, second)) {
      rebuildTasks(device, "(title TEXT)", "SELECT title FROM tasks");
      rebuildTasks(device, "(number INTEGER PRIMARY KEY, name TEXT)", "(name) SELECT * FROM tasks");
    }
    assertSyncedRows(ALL_TASKS, "[[1, Cook], [2, Wash]]");
  }

  @Test
  void copyWithAnotherKeyLeavesConcurrentRowsInTheDroppedTable() {
    rebuildTasks(first, "(title TEXT PRIMARY KEY)", "SELECT title FROM tasks");
    second.execute("INSERT INTO tasks VALUES (3, 'Shop', 5)");

    assertSyncedRows(ALL_TASKS, "[[Cook], [Wash]]");
    assertThat(listConflicts(second)).containsExactly("TABLE_DROPPED []");
    assertSyncedRows(
        "SELECT * FROM " + second.database.listConflicts().get(0).table(), "[[3, Shop, 5]]");
  }

  @Test
  void rebuildKeepsTheDefaultOfANotNullColumn() {
    first.execute("ALTER TABLE tasks ADD rank INTEGER NOT NULL DEFAULT -1");
    rebuildTasks(
        first, "(id INTEGER PRIMARY KEY, rank INTEGER NOT NULL)", "SELECT id, rank FROM tasks");
    second.execute("INSERT INTO tasks VALUES (3, 'Shop', 5)");

    assertSyncedRows(ALL_TASKS, "[[1, -1], [2, -1], [3, -1]]");
  }

  @Test
  void onlyMergedViolationsExemptARebuildFromConstraints() {
    String columnsSql = "(id INTEGER PRIMARY KEY, title TEXT UNIQUE)";
    assertThatThrownBy(() -> rebuildTasks(first, columnsSql, "SELECT id, 'Same' FROM tasks"))
        .hasMessageContaining("UNIQUE");
    first.execute("INSERT INTO tasks VALUES (3, 'Shop', 5)");
    second.execute("INSERT INTO tasks VALUES (4, 'Shop', 5)");
    first.receiveFrom(second);
    first.execute(
        "CREATE TABLE copy " + columnsSql,
        "INSERT INTO copy SELECT id, title FROM tasks",
        "DROP TABLE tasks",
        "CREATE UNIQUE INDEX by_title ON copy (title)");

    assertSyncedRows("SELECT count(*) FROM copy", "[[4]]");
    assertThat(listConflicts(second)).containsExactly("DUPLICATE [3]", "DUPLICATE [4]");
    assertThat(first.decodeLastCommit().rows()).isEmpty();
  }

  @Test
  void concurrentWritesFollowTheNameIfTheSourceStaysAsABackup() {
    first.execute(
        "ALTER TABLE tasks RENAME TO backup",
        TASKS,
        "INSERT INTO tasks SELECT * FROM backup",
        "UPDATE sqlite_sequence SET seq = 100 WHERE name = 'tasks'");
    second.execute("DELETE FROM tasks WHERE id = 1");

    assertSyncedRows(ALL_TASKS, "[[2, Wash, null]]");
    assertSyncedRows("SELECT title FROM backup ORDER BY id", "[[Cook], [Wash]]");
  }

  @Test
  void droppedTableWithConcurrentRowsYieldsItsName() {
    first.execute("DROP TABLE tasks");
    second.execute("INSERT INTO tasks VALUES (3, 'Shop', 5)");
    first.receiveFrom(second);
    first.execute("CREATE TABLE tasks (id INTEGER PRIMARY KEY)");

    assertSyncedRows(ALL_TASKS, "[]");
    assertSyncedRows(
        "SELECT title FROM " + second.database.listConflicts().get(0).table(), "[[Shop]]");
  }

  @Test
  void parentCanBeDroppedBeforeItsChild() {
    first.execute("CREATE TABLE notes (task REFERENCES tasks)", "INSERT INTO notes VALUES (1)");
    assertThatThrownBy(() -> first.execute("DROP TABLE tasks")).hasMessageContaining("FOREIGN KEY");
    first.execute("DROP TABLE tasks", "DROP TABLE notes", "ANALYZE");

    assertThat(first.database.getCatalog().getVisibleTables()).isEmpty();
  }

  @Test
  void copyReplicatesAfterItsRebuildIsRolledBack() {
    first.runTransaction(
        transaction -> {
          Consumer<String> execute =
              sql -> transaction.execute(ParsedStatement.parse(sql), List.of());
          execute.accept(TASKS.replace("tasks", "copy"));
          execute.accept("INSERT INTO copy SELECT * FROM tasks");
          transaction.getSavepoints().addSavepoint(this);
          execute.accept("DROP TABLE tasks");
          transaction.getSavepoints().rollBackTo(this);
        });
    assertSyncedRows("SELECT count(*) FROM tasks JOIN copy USING (id, title)", "[[2]]");
  }

  private static void rebuildTasks(TestDevice device, String columnsSql, String sourceSql) {
    device.execute(
        "CREATE TABLE copy " + columnsSql,
        "INSERT INTO copy " + sourceSql,
        "DROP TABLE tasks",
        "ALTER TABLE copy RENAME TO tasks");
  }
}
