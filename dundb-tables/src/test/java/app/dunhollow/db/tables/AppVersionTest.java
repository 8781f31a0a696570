package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.tables.schema.SchemaOverride;
import app.dunhollow.db.tables.schema.SchemaStatement;
import app.dunhollow.db.tables.storage.TableStore;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The first device migrates, while the second has declared an older schema. */
class AppVersionTest extends TwoDeviceFixture {
  private static final String TASKS =
      "CREATE TABLE tasks (id TEXT PRIMARY KEY, color TEXT, title TEXT)";
  private static final String NOTES =
      "CREATE TABLE notes (id TEXT PRIMARY KEY, task TEXT NOT NULL REFERENCES tasks ON DELETE CASCADE)";
  private static final String RENAME_TITLE = "ALTER TABLE tasks RENAME title TO name";
  private static final String DROP_COLOR = "ALTER TABLE tasks DROP color";
  private static final String REPLACE_COLOR =
      "ALTER TABLE tasks ADD code INTEGER; UPDATE tasks SET code = length(color);"
          + DROP_COLOR
          + "; ALTER TABLE tasks RENAME code TO color";
  private static final String EXCHANGE_COLUMNS =
      "CREATE TABLE copy (id TEXT PRIMARY KEY, title TEXT, color TEXT); INSERT INTO copy SELECT id, title, color FROM tasks; DROP TABLE tasks; ALTER TABLE copy RENAME TO tasks";
  private static final String COPY_ALL =
      "CREATE TABLE copy (id TEXT PRIMARY KEY, one TEXT, two TEXT); INSERT INTO copy SELECT * FROM tasks";
  private static final String COPY = "CREATE TABLE copy (id TEXT PRIMARY KEY, name TEXT);";
  private static final String REPLACE_TASKS =
      "; DROP TABLE tasks; ALTER TABLE copy RENAME TO tasks";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        RENAME_TITLE
            + "|"
            + COPY
            + "INSERT INTO copy SELECT \"id\", \"name\" FROM \"tasks\""
            + REPLACE_TASKS
            + "| [[a, Cook]]",
        DROP_COLOR
            + "|"
            + COPY
            + "INSERT INTO copy SELECT * FROM tasks"
            + REPLACE_TASKS
            + "| [[a, Cook]]",
        "ALTER TABLE tasks ADD due |"
            + COPY
            + "INSERT INTO copy SELECT id, title FROM tasks"
            + REPLACE_TASKS
            + "| [[a, Cook]]",
        RENAME_TITLE + "| UPDATE tasks SET color = upper(\"name\") | [[a, COOK, Cook]]",
        REPLACE_COLOR
            + "| ALTER TABLE tasks ADD size; UPDATE tasks SET size = color * 2 | [[a, Cook, 3, 6]]",
        RENAME_TITLE + "| ALTER TABLE tasks DROP name | [[a, red]]",
        RENAME_TITLE + "|" + RENAME_TITLE + "| [[a, red, Cook]]",
        "ALTER TABLE tasks RENAME TO jobs | DROP TABLE IF EXISTS tasks; ALTER TABLE jobs RENAME TO tasks | [[a, red, Cook]]"
      })
  void migrationAfterASkippedVersionUsesTheGroupNames(
      String skippedScript, String script, String expectedRows) {
    declareOnBoth(TASKS);
    migrateFirst(skippedScript);
    executeScript(second, script);
    ensureSchema(first);
    assertSyncedRows("SELECT * FROM tasks", expectedRows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        RENAME_TITLE + "| ALTER TABLE tasks ADD title TEXT | Duplicate column name",
        REPLACE_COLOR + "| ALTER TABLE tasks ADD color TEXT | Duplicate column name",
        "ALTER TABLE tasks RENAME TO jobs |" + TASKS + "| already exists"
      })
  void oldVersionCannotRepeatItsOwnDefinition(String script, String sql, String message) {
    declareOnBoth(TASKS);
    migrateFirst(script);
    assertThatThrownBy(() -> second.execute(sql)).hasMessageContaining(message);
    assertThat(second.query("SELECT id, color, title FROM tasks")).isEqualTo("[[a, red, Cook]]");
  }

  @Test
  void migrationToolReusesANameAfterASkippedVersion() {
    declareOnBoth(TASKS);
    migrateFirst(RENAME_TITLE);
    second = second.reopen();
    second.runTransaction(LocalTransaction::useGroupNames);
    second.execute("ALTER TABLE tasks ADD title TEXT");
    ensureSchema(first);
    assertSyncedRows("SELECT * FROM tasks", "[[a, red, Cook, null]]");
  }

  @Test
  void updateAfterARestartUsesTheDeclaredColumnUntilItsRemoval() {
    declareOnBoth(TASKS);
    migrateFirst(REPLACE_COLOR);
    second = second.reopen();
    second.execute("UPDATE tasks SET color = 'blue'");
    first.receiveFrom(second);
    assertThat(first.query("SELECT color FROM tasks")).isEqualTo("[[3]]");
    assertThat(second.query("SELECT color FROM tasks")).isEqualTo("[[blue]]");

    ensureSchema(second);
    second.execute("UPDATE tasks SET color = color * 2");
    assertSyncedRows("SELECT color FROM tasks", "[[6]]");
  }

  @Test
  @ExpectedToFail(
      "Without a migration tool or a schema statement, the UPDATE equals an old version's")
  void updateAfterASkippedVersionUsesTheGroupColumn() {
    declareOnBoth(TASKS);
    migrateFirst(REPLACE_COLOR);
    second = second.reopen();
    second.execute("UPDATE tasks SET color = color * 2");
    first.receiveFrom(second);
    assertThat(first.query("SELECT color FROM tasks")).isEqualTo("[[6]]");
  }

  @Test
  void runningOldVersionCopiesItsOwnColumns() {
    declareOnBoth(TASKS);
    migrateFirst(EXCHANGE_COLUMNS);
    second.runTransaction(LocalTransaction::useGroupNames);
    executeScript(second, COPY_ALL + "; CREATE TABLE scratch (n); DROP TABLE scratch");
    assertSyncedRows("SELECT * FROM copy", "[[a, red, Cook]]");
    assertThat(second.query("SELECT * FROM tasks")).isEqualTo("[[a, red, Cook]]");
  }

  @Test
  void rebuildBeforeTheDeclarationCopiesTheGroupColumns() {
    declareOnBoth(TASKS);
    migrateFirst(EXCHANGE_COLUMNS);
    second = second.reopen();
    assertThatThrownBy(() -> executeScript(second, COPY_ALL)).hasMessageContaining("two meanings");
    executeScript(second, COPY_ALL + REPLACE_TASKS);
    ensureSchema(first);
    assertSyncedRows("SELECT one, two FROM tasks", "[[Cook, red]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        EXCHANGE_COLUMNS + "|" + COPY_ALL + REPLACE_TASKS + "| [[a, Cook, red]]",
        REPLACE_COLOR + "| UPDATE tasks SET color = color * 2;" + RENAME_TITLE + "| [[a, Cook, 6]]"
      })
  void migrationThatHasUsedADeclaredNameRunsAgain(
      String skippedScript, String script, String expectedRows) {
    declareOnBoth(TASKS);
    migrateFirst(skippedScript);
    assertThatThrownBy(() -> executeScript(second, "SELECT *, color FROM tasks;" + script))
        .hasMessageContaining("two meanings");
    executeScript(second, script);
    ensureSchema(first);
    assertSyncedRows("SELECT * FROM tasks", expectedRows);
  }

  @Test
  void objectThatASkippedVersionDroppedBlocksNoMigration() {
    declareOnBoth(TASKS, "CREATE VIEW colors AS SELECT color FROM tasks");
    migrateFirst("DROP VIEW colors");
    second.execute(DROP_COLOR);
    assertThat(second.query("SELECT * FROM tasks")).isEqualTo("[[a, Cook]]");
  }

  @Test
  void oldVersionKeepsItsNamesAfterOtherStatements() {
    declareOnBoth(TASKS);
    migrateFirst(RENAME_TITLE);
    executeScript(second, COPY + "INSERT INTO copy SELECT id, color FROM tasks");
    second.execute("UPDATE tasks SET title = (SELECT \"name\" FROM copy)");
    second.execute("DROP TABLE copy", "CREATE INDEX by_title ON tasks (title)");
    assertThat(second.query("SELECT title FROM tasks")).isEqualTo("[[red]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE tasks",
        "ALTER TABLE tasks RENAME TO chores",
        "ALTER TABLE tasks RENAME title TO label"
      })
  void formerNameCannotUndoALaterMigration(String sql) {
    declareOnBoth(TASKS);
    migrateFirst(RENAME_TITLE + "; ALTER TABLE tasks RENAME TO jobs");
    assertThatThrownBy(() -> second.execute(sql)).hasMessageContaining("no such table: tasks");
    assertThat(second.query("SELECT title FROM tasks")).isEqualTo("[[Cook]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT", "INSERT OR IGNORE", "INSERT OR REPLACE"})
  void uniqueIndexAcceptsTheDefaultOfAnUnknownColumn(String verb) {
    declareOnBoth(TASKS);
    migrateFirst(
        "ALTER TABLE tasks ADD position INTEGER NOT NULL DEFAULT 0; CREATE UNIQUE INDEX by_position ON tasks (color, position)");
    second.execute(verb + " INTO tasks (id, color) VALUES ('b', 'red'), ('c', 'red')");
    assertSyncedRows("SELECT id FROM tasks ORDER BY id", "[[a], [b], [c]]");
    assertThatThrownBy(() -> second.execute("UPDATE tasks SET position = 1"))
        .hasMessageContaining("UNIQUE");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE UNIQUE INDEX by_color ON tasks (color)",
        "CREATE TRIGGER replace_task AFTER INSERT ON tasks BEGIN DELETE FROM tasks WHERE id <> new.id; END"
      })
  void objectThatARebuildDroppedStaysOnTheOldVersion(String definition) {
    declareOnBoth(TASKS, definition);
    migrateFirst(
        TASKS.replace("tasks", "copy") + "; INSERT INTO copy SELECT * FROM tasks" + REPLACE_TASKS);
    ensureSchema(second, TASKS, definition);
    first.receiveFrom(second);
    first.execute("REPLACE INTO tasks VALUES ('b', 'red', 'Wash')");
    assertSyncedRows("SELECT id FROM tasks ORDER BY id", "[[a], [b]]");
  }

  @Test
  void renameOfARedeclaredColumnKeepsItsValues() {
    declareOnBoth(TASKS, "CREATE UNIQUE INDEX by_title ON tasks (title)");
    migrateFirst(DROP_COLOR);
    ensureSchema(first, TASKS);
    first.execute("UPDATE tasks SET color = 'blue'");
    first.execute("ALTER TABLE tasks RENAME color TO shade");
    ensureSchema(second);
    assertSyncedRows("SELECT shade FROM tasks INDEXED BY by_title", "[[blue]]");
  }

  @Test
  void replacementKeepsItsFormerNameBesideTheReplacedTable() {
    declareOnBoth(TASKS, TASKS.replace("tasks", "jobs"));
    migrateFirst("DROP TABLE jobs; ALTER TABLE tasks RENAME TO jobs");
    ensureSchema(second, TASKS, TASKS.replace("tasks", "jobs"));
    second.execute("INSERT INTO tasks (id) VALUES ('b')");
    first.receiveFrom(second);
    assertThat(first.query("SELECT id FROM jobs ORDER BY id")).isEqualTo("[[a], [b]]");
  }

  @Test
  void replacementKeepsItsFormerNameBesideTheReplacedColumn() {
    declareOnBoth(TASKS);
    migrateFirst(DROP_COLOR + "; ALTER TABLE tasks RENAME title TO color");
    ensureSchema(second, TASKS);
    second.execute("UPDATE tasks SET title = title || color");
    first.receiveFrom(second);
    assertThat(first.query("SELECT * FROM tasks")).isEqualTo("[[a, Cookred]]");
  }

  @Test
  void droppedNameDoesNotReachItsEarlierTable() {
    declareOnBoth(TASKS);
    migrateFirst("ALTER TABLE tasks RENAME TO archive;" + TASKS);
    migrateFirst("DROP TABLE tasks");
    assertThatThrownBy(() -> second.execute("DELETE FROM tasks"))
        .hasMessage("no such table: tasks");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        DROP_COLOR,
        "CREATE TABLE copy (id TEXT PRIMARY KEY, title TEXT, color TEXT); INSERT INTO copy SELECT id, title, color FROM tasks"
            + REPLACE_TASKS
      })
  void oldVersionKeepsItsColumnOrder(String script) {
    declareOnBoth(TASKS);
    migrateFirst(script);
    second.execute("INSERT INTO tasks VALUES ('b', 'blue', 'Wash')");
    assertSyncedRows("SELECT title FROM tasks ORDER BY id", "[[Cook], [Wash]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void triggerOnADroppedColumnBlocksNoNewerVersion(boolean concurrent) {
    declareOnBoth(TASKS);
    first.execute(DROP_COLOR);
    if (!concurrent) {
      second.receiveFrom(first);
    }
    ensureSchema(
        second,
        TASKS,
        "CREATE TRIGGER paint AFTER INSERT ON tasks BEGIN UPDATE tasks SET color = 'blue'; END");
    second.execute("INSERT INTO tasks (id) VALUES ('b')");
    assertThat(second.query("SELECT DISTINCT color FROM tasks")).isEqualTo("[[blue]]");
    first.receiveFrom(second);
    first.execute("INSERT INTO tasks (id) VALUES ('c')");
    assertSyncedRows("SELECT count(*) FROM tasks", "[[3]]");
  }

  @ParameterizedTest
  @CsvSource({
    "DROP TRIGGER logged; %s, logged",
    "DROP TRIGGER logged; %s, renamed",
    "%s; DROP TRIGGER logged, renamed"
  })
  void oldVersionRunsItsTriggerInPlaceOfTheReplacement(String migration, String newName) {
    String trigger =
        "CREATE TRIGGER %s AFTER DELETE ON tasks BEGIN INSERT INTO log VALUES ('%s'); END";
    declareOnBoth(TASKS, "CREATE TABLE log (entry)", trigger.formatted("logged", "old"));
    migrateFirst(migration.formatted(trigger.formatted(newName, "new")));
    second.execute("DELETE FROM tasks");
    assertSyncedRows("SELECT entry FROM log", "[[old]]");
  }

  @Test
  void oldVersionRunsUndeclaredTriggersThatReplaceNothing() {
    String trigger =
        "CREATE TRIGGER %1$s AFTER DELETE ON tasks BEGIN INSERT INTO %2$s VALUES ('%1$s'); END;";
    first.execute(TASKS, "CREATE TABLE log (entry)", trigger.formatted("older", "log"));
    second.receiveFrom(first);
    declareOnBoth(
        TASKS,
        "CREATE TABLE audit (entry)",
        trigger.formatted("dropped", "log"),
        trigger.formatted("kept", "audit"));
    migrateFirst("DROP TRIGGER dropped;" + trigger.formatted("newer", "audit"));
    second.execute("DELETE FROM tasks");
    assertSyncedRows(
        "SELECT * FROM log UNION ALL SELECT * FROM audit ORDER BY 1",
        "[[dropped], [kept], [newer], [older]]");
  }

  @Test
  void triggerThatWasDroppedWithItsTargetBlocksNoOldVersion() {
    declareOnBoth(
        TASKS,
        "CREATE TABLE log (entry)",
        "CREATE TRIGGER logged AFTER DELETE ON tasks BEGIN INSERT INTO log VALUES (1); END");
    migrateFirst("DROP TRIGGER logged; DROP TABLE log");
    second.execute("DELETE FROM tasks");
    assertSyncedRows("SELECT * FROM tasks", "[]");
  }

  @Test
  void tableCanTakeTheNameOfADroppedView() {
    first.execute("CREATE VIEW tasks AS SELECT 1", "DROP VIEW tasks");
    ensureSchema(first, TASKS);
    assertSyncedRows("SELECT * FROM tasks", "[]");
  }

  @Test
  void fileWithTheInitialLayoutMigratesAtTheNextDeclaration() {
    declareOnBoth(TASKS);
    TableStore store = second.database.getTableStore();
    second.runTransaction(
        transaction ->
            store.setOverride(
                new SchemaOverride(store.getCatalog().getOverride().definitions(), true)));
    migrateFirst(DROP_COLOR + "; ALTER TABLE tasks RENAME title TO color");
    // A rollback reloads the catalog from the file, as a restart does.
    second.database.rollback();

    assertThat(second.query("SELECT * FROM tasks")).isEqualTo("[[a, Cook, null]]");
    ensureSchema(second, TASKS);
    assertThat(second.query("SELECT * FROM tasks")).isEqualTo("[[a, red, Cook]]");
  }

  @Test
  void initialLayoutKeepsExchangedNames() {
    String table = "CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, c TEXT)";
    first.execute(table, "INSERT INTO t VALUES (1, 10, 'x')");
    migrateFirst(
        "ALTER TABLE t RENAME c TO b; ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a");
    // The previous release stored this declaration, and left the table with the group's names.
    TableStore store = second.database.getTableStore();
    SchemaOverride declared =
        SchemaOverride.fromDefinitions(List.of(SchemaStatement.parseDefinition(table)));
    store.writeProperty(
        TableStore.OVERRIDE_PROPERTY,
        new SchemaOverride(declared.definitions(), true).toByteString());
    store.getConnection().execute("DROP TABLE _dundb_equal_writes");
    store.getConnection().execute("PRAGMA user_version = 3");
    store.getConnection().commit();
    second = second.reopen();
    first.execute("INSERT INTO t VALUES (2, 20, 'y')");
    second.execute("UPDATE t SET c = 11");
    assertSyncedRows("SELECT c, a FROM t ORDER BY id", "[[11, x], [20, y]]");
    assertThat(second.database.getTableStore().getConnection().queryValue("PRAGMA user_version"))
        .isEqualTo(5L);
  }

  private void declareOnBoth(String... schema) {
    ensureSchema(first, schema);
    first.execute("INSERT INTO tasks (id, color, title) VALUES ('a', 'red', 'Cook')");
    second.receiveFrom(first);
    ensureSchema(second, schema);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "REFERENCES tasks ON DELETE SET NULL | [[n, null]]",
        "DEFAULT 'b' REFERENCES tasks ON DELETE SET DEFAULT | [[n, b]]",
        "REFERENCES tasks | [[n, a]]",
        "NOT NULL | [[n, a]]",
        "REFERENCES tasks ON DELETE CASCADE | []"
      })
  void deleteAfterASkippedVersionUsesTheGroupForeignKeyWithoutARestart(
      String constraint, String expectedRows) {
    declareOnBoth(TASKS, NOTES);
    migrateFirst(
        "INSERT INTO notes VALUES ('n', 'a'); INSERT INTO tasks (id) VALUES ('b'); CREATE TABLE copy (id TEXT PRIMARY KEY, task TEXT "
            + constraint
            + "); INSERT INTO copy SELECT * FROM notes; DROP TABLE notes; ALTER TABLE copy RENAME TO notes");
    ensureSchema(second, TASKS, NOTES);
    second.execute("DELETE FROM tasks WHERE id = 'a'");
    assertSyncedRows("SELECT * FROM notes", expectedRows);
  }

  @Test
  void cascadeOfADroppedColumnDeletesNoRow() {
    declareOnBoth(TASKS, NOTES);
    migrateFirst("INSERT INTO notes VALUES ('n', 'a'); ALTER TABLE notes DROP task");
    second.execute("DELETE FROM tasks");
    assertSyncedRows("SELECT id FROM notes", "[[n]]");
  }

  @Test
  void cascadeThatOnlyANewerVersionDeclaresRuns() {
    String plainNotes = "CREATE TABLE %s (id TEXT PRIMARY KEY, task TEXT)";
    declareOnBoth(TASKS, plainNotes.formatted("notes"));
    migrateFirst(
        "INSERT INTO notes VALUES ('n', 'a');"
            + plainNotes.formatted("copy")
            + "; INSERT INTO copy SELECT * FROM notes; DROP TABLE notes; ALTER TABLE copy RENAME TO notes");
    ensureSchema(second, TASKS, NOTES);
    second.execute("DELETE FROM tasks");
    assertSyncedRows("SELECT id FROM notes", "[]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM log",
        "UPDATE log SET entry = NULL",
        "REPLACE INTO log VALUES (1, 0)"
      })
  void droppedTriggerChangesNoRowWithoutARestart(String write) {
    String log = "CREATE TABLE log (id INTEGER PRIMARY KEY, entry)";
    String trigger = "CREATE TRIGGER cleanup AFTER DELETE ON tasks BEGIN %s; END";
    declareOnBoth(TASKS, log, trigger.formatted(write));
    migrateFirst("INSERT INTO log VALUES (1, 'kept'); DROP TRIGGER cleanup;" + RENAME_TITLE);
    second.execute("DELETE FROM tasks");
    assertSyncedRows("SELECT entry FROM log", "[[kept]]");

    ensureSchema(second, TASKS, log, trigger.formatted("UPDATE log SET entry = 'new trigger'"));
    second.execute("INSERT INTO tasks (id) VALUES ('b')", "DELETE FROM tasks");
    assertSyncedRows("SELECT entry FROM log", "[[new trigger]]");
  }

  private void migrateFirst(String script) {
    executeScript(first, script);
    second.receiveFrom(first);
  }
}
