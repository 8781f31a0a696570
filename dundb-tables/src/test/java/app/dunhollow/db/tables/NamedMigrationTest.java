package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.tables.capture.MigrationStatement;
import app.dunhollow.db.tables.snapshot.TestSnapshot;
import app.dunhollow.db.tables.sql.Tokenizer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NamedMigrationTest extends TwoDeviceFixture {

  private static final String TASKS =
      "CREATE TABLE tasks (id TEXT PRIMARY KEY, is_urgent INTEGER, tag TEXT, minutes INTEGER, points INTEGER COUNTER DEFAULT 0)";
  private static final String ADD_PRIORITY =
      "ALTER TABLE tasks ADD priority TEXT; UPDATE tasks SET priority = iif(is_urgent, 'high', 'normal');";
  private static final String SCALE_POINTS = "UPDATE tasks SET points = points * 10;";
  private static final String TO_SECONDS = "UPDATE tasks SET minutes = minutes * 60;";
  private static final String COPY_TAGS =
      "CREATE TABLE tags (id INTEGER PRIMARY KEY, task_id TEXT, name TEXT); INSERT INTO tags (task_id, name) SELECT id, tag FROM tasks WHERE tag NOT NULL;";
  private static final String LISTS =
      """
      CREATE TABLE lists (id TEXT PRIMARY KEY, title TEXT, is_archived INTEGER);
      CREATE TABLE items (id TEXT PRIMARY KEY, list_id TEXT REFERENCES lists ON DELETE CASCADE, amount INTEGER COUNTER DEFAULT 0);
      CREATE TABLE pins (id TEXT PRIMARY KEY, item_id TEXT REFERENCES items ON DELETE SET NULL);
      INSERT INTO lists VALUES ('trip', 'Trip', 1), ('old', 'Old', 1);
      INSERT INTO items VALUES ('map', 'trip', 1), ('box', 'old', 1);
      INSERT INTO pins VALUES ('top', 'map'), ('low', 'box');
      UPDATE items SET amount = amount + 2
      """;

  @BeforeEach
  void createTask() {
    ensureSchema(first, TASKS);
    first.execute("INSERT INTO tasks VALUES ('cat', 0, 'pets', 2, 5)");
    second.receiveFrom(first);
    ensureSchema(second, TASKS);
  }

  @Test
  void secondRunChangesNothing() {
    String script = ADD_PRIORITY + SCALE_POINTS + COPY_TAGS;
    assertThat(first.migrate("2", script)).isTrue();
    first.execute("UPDATE tasks SET priority = 'low'");
    clock.wallMillis += 60_000;
    assertThat(second.migrate("2", script)).isTrue();

    assertMigratedRows(
        "SELECT priority, points, (SELECT count(*) FROM tags) FROM tasks", "[[low, 50, 1]]");
    assertThat(first.migrate("2", script)).isFalse();
    assertThat(listConflicts(first)).isEmpty();
    assertThat(listConflicts(second)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "name TEXT UNIQUE, detail) | tag, minutes | [[null], [null], [pets], [pets], [walk]]",
        "name TEXT NOT NULL UNIQUE, detail) | tag, id | [[pets], [pets], [walk]]",
        "name TEXT NOT NULL COLLATE NOCASE UNIQUE, detail) | tag, 1 | [[pets], [walk]]",
        "name NOT NULL, detail); CREATE UNIQUE INDEX names ON tags (name COLLATE NOCASE) | tag, id | [[pets], [walk]]",
        "name TEXT NOT NULL, detail) | tag, id | [[pets], [pets], [pets], [pets], [walk]]"
      })
  void insertOrIgnoreSkipsViolations(String columns, String results, String expectedNames) {
    first.execute(
        "INSERT INTO tasks (id, tag, minutes) VALUES ('fish', 'pets', 3), ('bird', 'Pets', 4), ('rent', NULL, 5)");
    first.migrate(
        "2",
        "CREATE TABLE tags (id INTEGER PRIMARY KEY, %s; INSERT OR IGNORE INTO tags (name, detail) SELECT %s FROM tasks"
            .formatted(columns, results));
    second.execute(
        "INSERT INTO tasks (id, tag, minutes) VALUES ('dog', 'pets', 6), ('park', 'walk', 7), ('tax', NULL, 5)");

    assertMigratedRows("SELECT lower(name) FROM tags ORDER BY 1", expectedNames);
    assertThat(listConflicts(first)).isEmpty();
  }

  @Test
  void distinctAppliesToAFunctionOfTheKey() {
    first.migrate(
        "2", "CREATE TABLE tags (name); INSERT INTO tags SELECT DISTINCT length(id) FROM tasks");
    second.execute("INSERT INTO tasks (id) VALUES ('dog')");

    assertMigratedRows("SELECT name FROM tags", "[[3]]");
  }

  @Test
  void rowOfSeveralSourcesOutlastsTheDeleteOfOne() {
    executeSynced("INSERT INTO tasks (id, tag) VALUES ('dog', 'pets')");
    first.migrate(
        "2",
        "CREATE TABLE tags (name TEXT PRIMARY KEY, task_id); INSERT OR IGNORE INTO tags SELECT tag, id FROM tasks");
    second.execute("DELETE FROM tasks WHERE id = 'dog'");

    assertMigratedRows("SELECT name FROM tags", "[[pets]]");
  }

  @Test
  void insertOrIgnoreSkipsTheUniqueValueOfAnEarlierRow() {
    executeSynced(
        "CREATE TABLE tags (id INTEGER PRIMARY KEY, name TEXT UNIQUE); INSERT INTO tags (name) VALUES ('pets')");
    first.migrate("2", "INSERT OR IGNORE INTO tags (name) SELECT tag FROM tasks");

    assertMigratedRows("SELECT name FROM tags", "[[pets]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "id TEXT PRIMARY KEY, name TEXT UNIQUE, size) | id, name, size | id, tag, minutes | [[2], [3], [7]]",
        "id INTEGER PRIMARY KEY, name, size); CREATE UNIQUE INDEX names ON t (lower(name)) | name, size | tag, minutes | [[2], [7]]",
        "name, size, code AS (upper(name)) UNIQUE) | name, size | tag, minutes | [[2], [7]]",
        "name, size); CREATE UNIQUE INDEX names ON t (name) WHERE size < 3 | name, size | tag, minutes | [[2], [3], [6], [7]]",
        "name UNIQUE, size, is_long UNIQUE) | name, size, is_long | tag, minutes, minutes > 2 | [[2], [3]]",
        "name, size CHECK (size BETWEEN 3 AND 6)) | name, size | tag, minutes | [[3], [6]]",
        "size, bound DEFAULT 4, CHECK (size < bound)) | size | minutes | [[2], [3]]",
        "size, half AS (size / 2) CHECK (half = 3)) | size | minutes | [[6], [7]]",
        "id INTEGER PRIMARY KEY, size INTEGER) STRICT | size | iif(minutes > 3, tag, minutes) | [[2], [3]]"
      })
  void insertOrIgnoreObservesEveryConstraint(
      String definition, String columns, String results, String expectedSizes) {
    first.execute("INSERT INTO tasks (id, tag, minutes) VALUES ('eel', 'Pets', 3)");
    first.migrate(
        "2",
        "CREATE TABLE t (%s; INSERT OR IGNORE INTO t (%s) SELECT %s FROM tasks"
            .formatted(definition, columns, results));
    second.execute(
        "INSERT INTO tasks (id, tag, minutes) VALUES ('dog', 'pets', 6), ('park', 'walk', 7)");

    assertMigratedRows("SELECT size FROM t ORDER BY size", expectedSizes);
    assertThat(listConflicts(first)).isEmpty();
  }

  @Test
  void checkThatFailsForALateRowIsListed() {
    first.execute("UPDATE tasks SET tag = '[1]'");
    first.migrate(
        "2",
        "CREATE TABLE t (list CHECK (json_array_length(list) > 0)); INSERT OR IGNORE INTO t SELECT tag FROM tasks");
    second.execute("INSERT INTO tasks (id, tag) VALUES ('dog', '{'), ('eel', '[]')");
    first.receiveFrom(second);
    first.migrateLateRows();

    assertThat(listConflicts(first)).containsExactly("MIGRATION_FAILED [dog]");
    assertMigratedRows("SELECT list FROM t", "[[[1]]]");
  }

  @Test
  void checkWithAComputedPatternStaysLimited() {
    first.execute("UPDATE tasks SET tag = hex(zeroblob(100000))");

    assertThatThrownBy(
            () ->
                first.migrate(
                    "2",
                    "CREATE TABLE t (name CHECK (instr(name, name || 1))); INSERT OR IGNORE INTO t SELECT tag FROM tasks"))
        .isInstanceOf(LimitExceededException.class);
  }

  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void collationOfDistinctIsFoundWithoutRunningTheQuery() {
    first.execute("DELETE FROM tasks");

    assertThat(
            first.migrate(
                "2",
                "CREATE TABLE t (name); WITH RECURSIVE endless(n) AS MATERIALIZED (SELECT 1 UNION ALL SELECT n FROM endless) INSERT INTO t SELECT DISTINCT tag FROM endless CROSS JOIN tasks"))
        .isTrue();
  }

  @Test
  void defaultRowsSkipTheUniqueValuesOfEarlierRows() {
    executeSynced(
        "CREATE TABLE tags (id INTEGER PRIMARY KEY, name TEXT UNIQUE); INSERT INTO tags (name) VALUES ('pets')");
    String script = "INSERT OR IGNORE INTO tags (name) VALUES ('pets'), ('walk'), ('walk')";
    first.migrate("2", script);
    second.migrate("2", script);

    assertMigratedRows("SELECT name FROM tags ORDER BY name", "[[pets], [walk]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT DISTINCT tag FROM tasks | 3",
        "SELECT DISTINCT tag COLLATE NOCASE FROM tasks | 2",
        "SELECT DISTINCT tag COLLATE RTRIM FROM tasks | 2",
        "SELECT DISTINCT label FROM tasks | 2",
        "SELECT DISTINCT label COLLATE BINARY FROM tasks | 3",
        "SELECT label FROM tasks UNION SELECT upper(tag) FROM tasks | 2",
        "SELECT DISTINCT iif(minutes, 2, 2.0) FROM tasks | 1"
      })
  void distinctUsesTheCollation(String query, int expectedCount) {
    first.execute("INSERT INTO tasks (id, tag) VALUES ('bird', 'Pets')");
    String script =
        "ALTER TABLE tasks ADD label COLLATE NOCASE; UPDATE tasks SET label = tag; CREATE TABLE tags (name); INSERT INTO tags "
            + query;
    first.migrate("2", script);
    second.execute("INSERT INTO tasks (id, tag) VALUES ('dog', 'pets ')");
    second.migrate("2", script);

    assertMigratedRows("SELECT count(*) FROM tags", "[[" + expectedCount + "]]");
  }

  @Test
  void lateRowsAndEditsAreMigrated() {
    first.migrate("2", ADD_PRIORITY + SCALE_POINTS + TO_SECONDS + COPY_TAGS);
    second.execute(
        "UPDATE tasks SET is_urgent = 1, points = points + 1, tag = 'home', minutes = 3",
        "INSERT INTO tasks VALUES ('dog', 0, 'walk', 10, 1)");
    exchangeAndMigrate();

    assertThat(
            first.query(
                "SELECT priority, points, minutes, name FROM tasks JOIN tags ON task_id = tasks.id ORDER BY tasks.id"))
        .isEqualTo("[[high, 60, 180, home], [normal, 10, 600, walk]]");
    assertThat(listConflicts(first)).isEmpty();
    assertThat(listConflicts(second)).isEmpty();
  }

  @Test
  void oldAppVersionKeepsItsUnitsAndMigratesItsOwnWrites() {
    first.migrate("2", SCALE_POINTS + TO_SECONDS + ADD_PRIORITY);
    exchangeAndMigrate();
    ensureSchema(second, TASKS);
    second.execute(
        "UPDATE tasks SET minutes = minutes + 1, points = points + 1",
        "INSERT INTO tasks (id, is_urgent, minutes, points) VALUES ('dog', 1, 1, 1)");
    first.receiveFrom(second);

    String sql = "SELECT minutes, points, priority FROM tasks ORDER BY id";
    assertThat(second.query(sql)).isEqualTo("[[3, 6, normal], [1, 1, high]]");
    assertThat(first.query(sql)).isEqualTo("[[180, 60, normal], [60, 10, high]]");
    assertThat(first.migrateLateRows()).isFalse();
    assertThat(second.migrate("2", "")).isFalse();
    ensureSchema(second, TASKS);
    assertThat(second.query(sql)).isEqualTo(first.query(sql));
    assertThat(listConflicts(second)).isEmpty();
  }

  @Test
  void writesOfTheNewVersionAreNotMigrated() {
    first.migrate("2", ADD_PRIORITY + COPY_TAGS + TO_SECONDS);
    first.execute(
        "UPDATE tasks SET is_urgent = 1, tag = 'other'",
        "INSERT INTO tasks (id, tag, minutes) VALUES ('dog', 'walk', 7)");
    second.migrate("2", ADD_PRIORITY + COPY_TAGS + TO_SECONDS);
    assertMigratedRows(
        "SELECT priority, minutes FROM tasks ORDER BY id", "[[normal, 120], [null, 7]]");

    first.execute("DELETE FROM tasks");
    assertMigratedRows("SELECT name FROM tags", "[[pets]]");
  }

  @Test
  void laterEditOfTheOldVersionReplacesAnEditAndListsIt() {
    first.migrate("2", TO_SECONDS);
    first.execute("UPDATE tasks SET minutes = 90");
    clock.wallMillis += 60_000;
    second.execute("UPDATE tasks SET minutes = 5");
    exchangeAndMigrate();

    assertThat(first.query("SELECT minutes FROM tasks")).isEqualTo("[[300]]");
    assertThat(listConflicts(first)).containsExactly("OVERWRITTEN [cat]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "label = 'mine' | [[mine, 180]]",
        "tag = 'other' | [[PETS, 180]]",
      })
  void lateInputOfOneResultLeavesAnotherAlone(String assignment, String expectedRows) {
    first.migrate(
        "2",
        "ALTER TABLE tasks ADD label; ALTER TABLE tasks ADD seconds; UPDATE tasks SET label = upper(tag), (seconds) = (minutes * 60)");
    first.execute("UPDATE tasks SET " + assignment);
    clock.wallMillis += 60_000;
    second.execute("UPDATE tasks SET minutes = 3");

    assertMigratedRows("SELECT label, seconds FROM tasks", expectedRows);
    assertThat(listConflicts(first)).isEmpty();
  }

  @Test
  void resetCancelsOnlyTheConvertedIncrementsThatItSaw() {
    first.migrate("2", SCALE_POINTS);
    first.execute("UPDATE tasks SET points = 0");
    first.execute("UPDATE tasks SET points = points + 3");
    second.execute("UPDATE tasks SET points = points + 1");
    second.migrate("2", SCALE_POINTS);
    assertMigratedRows("SELECT points FROM tasks", "[[13]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM tasks", "UPDATE tasks SET tag = NULL"})
  void lateChangeRemovesTheDerivedRow(String sql) {
    first.migrate("2", COPY_TAGS);
    second.execute(sql);
    assertMigratedRows("SELECT name FROM tags", "[]");
  }

  /** D deletes the source row, N clears its tag, I inserts its key again, and M migrates. */
  @ParameterizedTest
  @CsvSource({
    "DMI, 0",
    "DMID, 0",
    "DMIDI, 0",
    "DMG, 0",
    "NMDI, 0",
    "NMR, 0",
    "NMDID, 0",
    "MDI, 1",
    "MR, 1",
    "MDID, 1",
    "MDIDI, 1",
    "MDG, 1"
  })
  void outdatedRunAddsNoRowForAKeyThatWasInsertedAgain(String steps, int expectedCount) {
    String insert = "INTO tasks (id, tag) VALUES ('cat', 'new')";
    for (int index = 0; index < steps.length(); index++) {
      clock.wallMillis += 1000;
      switch (steps.charAt(index)) {
        case 'D' -> first.execute("DELETE FROM tasks");
        case 'N' -> first.execute("UPDATE tasks SET tag = NULL");
        case 'I' -> first.execute("INSERT " + insert);
        case 'G' -> first.execute("INSERT OR IGNORE " + insert);
        case 'R' -> first.execute("DELETE FROM tasks", "INSERT " + insert);
        default -> first.migrate("2", COPY_TAGS);
      }
    }
    second.migrate("2", COPY_TAGS);
    TestSnapshot.build(first, 100).installInto(second);

    assertMigratedRows("SELECT count(*) FROM tags", "[[" + expectedCount + "]]");
  }

  @Test
  void deletedResultDoesNotReturn() {
    first.migrate("2", COPY_TAGS);
    first.execute("DELETE FROM tags");
    clock.wallMillis += 60_000;
    second.execute("UPDATE tasks SET tag = 'home'");
    second.migrate("2", COPY_TAGS);
    assertMigratedRows("SELECT name FROM tags", "[]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "id INTEGER PRIMARY KEY, name TEXT | INSERT INTO t (name) SELECT DISTINCT tag FROM tasks | [[pets]]",
        "id TEXT PRIMARY KEY DEFAULT (uuid()), name TEXT UNIQUE | INSERT OR IGNORE INTO t (name) SELECT tag FROM tasks | [[pets]]",
        "name TEXT PRIMARY KEY | INSERT INTO t SELECT tag FROM tasks WHERE true ON CONFLICT DO NOTHING | [[pets]]",
        "name TEXT | INSERT INTO t SELECT value FROM tasks, json_each(json_array(tasks.id, tag)) | [[cat], [dog], [pets], [pets]]",
        "name TEXT | INSERT INTO t SELECT id FROM tasks UNION ALL SELECT tag FROM tasks | [[cat], [dog], [pets], [pets]]",
        "id INTEGER PRIMARY KEY, name TEXT | INSERT INTO t (name) VALUES ('a'), ('a') | [[a], [a]]"
      })
  void repeatedInsertsCoincide(String columns, String insert, String expectedRows) {
    String script = "CREATE TABLE t (" + columns + ");" + insert;
    first.migrate("2", script);
    second.execute("INSERT INTO tasks (id, tag) VALUES ('dog', 'pets')");
    second.migrate("2", script);
    assertMigratedRows("SELECT name FROM t ORDER BY name", expectedRows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE copy (%s); INSERT INTO copy SELECT %s FROM tasks t; DROP TABLE tasks; ALTER TABLE copy RENAME TO tasks",
        "ALTER TABLE tasks RENAME TO former; CREATE TABLE tasks (%s); INSERT INTO tasks SELECT %s FROM former AS t; DROP TABLE former"
      })
  void rebuildConvertsLateRows(String template) {
    String script =
        template.formatted(
            "id TEXT PRIMARY KEY, label TEXT, minutes REAL NOT NULL, kind TEXT NOT NULL",
            "id, t.tag AS label, minutes / 4.0 hours, 'task'");
    first.migrate("2", script);
    second.execute(
        "UPDATE tasks SET minutes = 1, tag = 'home'",
        "INSERT INTO tasks (id, minutes) VALUES ('dog', 3)");
    exchangeAndMigrate();

    assertThat(first.query("SELECT * FROM tasks ORDER BY id"))
        .isEqualTo("[[cat, home, 0.25, task], [dog, null, 0.75, task]]");
    assertThat(listConflicts(second)).isEmpty();
  }

  @Test
  void splitContinuesTheTableThatKeepsTheName() {
    String script =
        """
        CREATE TABLE labels (id TEXT PRIMARY KEY, tag TEXT); INSERT INTO labels SELECT id, tag FROM tasks;
        CREATE TABLE copy (id TEXT PRIMARY KEY, minutes INTEGER); INSERT INTO copy SELECT id, minutes FROM tasks;
        DROP TABLE tasks; ALTER TABLE copy RENAME TO tasks
        """;
    first.migrate("2", script);
    second.execute("INSERT INTO tasks (id, tag, minutes) VALUES ('dog', 'walk', 3)");
    second.migrate("2", script);
    assertMigratedRows(
        "SELECT * FROM tasks JOIN labels USING (id) ORDER BY id",
        "[[cat, 2, pets], [dog, 3, walk]]");
  }

  @Test
  void conversionKeepsIndexesAndTriggers() {
    first.execute(
        "CREATE INDEX by_minutes ON tasks (minutes)",
        "CREATE TRIGGER reward AFTER UPDATE OF minutes ON tasks BEGIN UPDATE tasks SET points = points + 1; END");
    first.migrate("2", TO_SECONDS + "UPDATE tasks SET minutes = minutes + 1 WHERE tag = 'pets'");
    assertThat(first.query("SELECT minutes, points FROM tasks INDEXED BY by_minutes"))
        .isEqualTo("[[121, 5]]");
    first.execute("UPDATE tasks SET minutes = 0");
    assertThat(first.query("SELECT points FROM tasks")).isEqualTo("[[6]]");
  }

  @Test
  void deleteUsesTheForeignKeyOfTheSkippedMigration() {
    executeScript(first, LISTS);
    second.receiveFrom(first);
    ensureSchema(second, Tokenizer.splitScript(LISTS).subList(0, 3).toArray(String[]::new));
    first.migrate(
        "2",
        "CREATE TABLE copy (id TEXT PRIMARY KEY, list_id TEXT REFERENCES lists ON DELETE SET NULL); INSERT INTO copy SELECT id, list_id FROM items; DROP TABLE items; ALTER TABLE copy RENAME TO items");
    second.receiveFrom(first);
    second.migrate("3", "DELETE FROM lists WHERE is_archived");
    assertMigratedRows("SELECT id, list_id FROM items ORDER BY id", "[[box, null], [map, null]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteForOutdatedValuesIsReverted(boolean usesSnapshot) {
    executeScript(first, LISTS);
    second.receiveFrom(first);
    first.execute("UPDATE lists SET is_archived = 0 WHERE id = 'trip'");
    first.migrate("2", "DELETE FROM lists WHERE is_archived");
    clock.wallMillis += 60_000;
    second.migrate("2", "DELETE FROM lists WHERE is_archived");
    if (usesSnapshot) {
      TestSnapshot.build(second, 100)
          .installInto(
              first,
              installer ->
                  first
                      .commits
                      .subList(first.commits.size() - 2, first.commits.size())
                      .forEach(
                          commit -> installer.addConcurrentCommit(first.id, commit.payload())));
      first.migrateLateRows();
    }

    assertMigratedRows(
        "SELECT title, amount, pins.id FROM lists JOIN items ON list_id = lists.id JOIN pins ON item_id = items.id",
        "[[Trip, 3, top]]");
    assertMigratedRows(
        "SELECT (SELECT count(*) FROM lists), (SELECT count(*) FROM items), count(item_id) FROM pins",
        "[[1, 1, 1]]");
    assertThat(listConflicts(first)).isEmpty();
  }

  @Test
  void failureForALateRowIsListed() {
    first.execute("UPDATE tasks SET tag = '[1]'");
    first.migrate(
        "2", "ALTER TABLE tasks ADD size INTEGER; UPDATE tasks SET size = json_array_length(tag)");
    second.execute("INSERT INTO tasks (id, tag) VALUES ('dog', '{')");
    first.receiveFrom(second);
    first.migrateLateRows();

    assertThat(listConflicts(first)).containsExactly("MIGRATION_FAILED [dog]");
    second.execute("UPDATE tasks SET tag = '[1, 2]' WHERE id = 'dog'");
    assertMigratedRows("SELECT size FROM tasks ORDER BY id", "[[1], [2]]");
  }

  @Test
  void backlogSurvivesARestart() {
    first.migrate("2", TO_SECONDS);
    second.execute("UPDATE tasks SET minutes = 3");
    first.receiveFrom(second);
    first = first.reopen();

    assertThat(first.migrateLateRows()).isTrue();
    assertThat(first.query("SELECT minutes FROM tasks")).isEqualTo("[[180]]");
  }

  @Test
  void parametersApplyToLateRows() {
    List<MigrationStatement> statements =
        List.of(
            new MigrationStatement(
                "UPDATE tasks SET tag = ?2 || tag || hex(?3), minutes = minutes -?1",
                List.of(-2, "it's ", new byte[] {-1})));
    first.runTransaction(transaction -> transaction.runMigration("2", statements));
    second.execute("INSERT INTO tasks (id, tag, minutes) VALUES ('dog', 'walk', 3)");
    exchangeAndMigrate();
    assertThat(first.query("SELECT tag, minutes FROM tasks ORDER BY id"))
        .isEqualTo("[[it's petsFF, 4], [it's walkFF, 5]]");
  }

  @Test
  void resultsCanExceedTheLimitOfATransaction() {
    for (int part = 0; part < 2; part++) {
      first.execute(
          withNumbers(51_000)
              + "INSERT INTO tasks (id, minutes) SELECT '"
              + part
              + "-' || n, 1 FROM numbers");
    }
    first.migrate("2", TO_SECONDS);
    ensureSchema(second);
    second.receiveFrom(first);
    assertThat(second.query("SELECT sum(minutes) FROM tasks")).isEqualTo("[[6120120]]");
    assertThat(second.migrateLateRows()).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "UPDATE tasks SET tag = uuid() | call uuid()",
        "UPDATE tasks SET minutes = abs(random()) | call random()",
        "UPDATE tasks SET tag = datetime('now') | read the time",
        "UPDATE tasks SET tag = date() | read the time",
        "UPDATE tasks SET tag = strftime('%Y') | read the time",
        "UPDATE tasks SET tag = date(tag, 'localtime') | read the time",
        "UPDATE tasks SET tag = CURRENT_TIMESTAMP | read the time",
        "UPDATE tasks SET minutes = (SELECT max(minutes) FROM tasks) | read tasks in a join",
        "UPDATE tasks SET tag = name FROM t WHERE name = id | read t in a join",
        "UPDATE tasks SET tag = other.tag FROM tasks AS other | read tasks in a join",
        "UPDATE tasks SET id = upper(id) | update the key",
        "DELETE FROM tasks WHERE tag NOT IN (SELECT name FROM t) | read t in a join",
        "DELETE FROM tasks WHERE id NOT IN (SELECT min(id) FROM tasks GROUP BY tag) | read tasks in a join",
        "INSERT INTO t (name) SELECT count(*) FROM tasks | use count",
        "INSERT INTO t (name) SELECT max(tag) FROM tasks | use max",
        "INSERT INTO t (name) SELECT row_number() OVER () FROM tasks | use OVER",
        "INSERT INTO t (name) SELECT tag FROM tasks LIMIT 1 | use LIMIT",
        "INSERT INTO t (name) SELECT a.tag FROM tasks a JOIN tasks b ON a.id < b.id | read tasks in a join",
        "INSERT INTO t (name) SELECT a.tag FROM tasks a JOIN json_each('[1]') ON true, tasks b | read tasks in a join",
        "INSERT INTO t (name) SELECT tag FROM tasks UNION ALL SELECT 'none' | read tasks in a join",
        "INSERT INTO t (name) SELECT (SELECT 1 + max(minutes)) FROM tasks | use max",
        "INSERT INTO t (name) SELECT tag FROM json_each('[1]') LEFT JOIN tasks ON minutes = value | read tasks in a join",
        "INSERT INTO t (name) SELECT tag FROM tasks RIGHT JOIN json_each('[1]') ON minutes = value | use RIGHT JOIN",
        "UPDATE OR IGNORE tasks SET minutes = -1 | select the rows with WHERE",
        "REPLACE INTO t (name) SELECT tag FROM tasks | replace rows",
        "INSERT INTO tasks (id) SELECT tag FROM tasks | into that table",
        "ALTER TABLE t RENAME TO u; CREATE TABLE t (name, at DEFAULT CURRENT_TIMESTAMP); INSERT INTO t (name) SELECT tag FROM tasks | which is no constant",
        "CREATE TABLE u (name TEXT PRIMARY KEY); INSERT INTO u SELECT DISTINCT tag COLLATE NOCASE FROM tasks | such as lower(value)",
        "CREATE LOCAL TABLE drafts (body) | local object",
        "SELECT 1 | return rows"
      })
  void refusalNamesTheCauseAndChangesNothing(String script, String message) {
    assertThatThrownBy(() -> first.migrate("2", "CREATE TABLE t (name TEXT);" + script))
        .isInstanceOf(UnsupportedSchemaException.class)
        .hasMessageContaining(message);
    assertThat(first.database.getCatalog().getMigrations().listNames()).isEmpty();
    assertThat(first.query("SELECT name FROM sqlite_master WHERE name = 't'")).isEqualTo("[]");
  }

  private void assertMigratedRows(String sql, String expectedRows) {
    exchangeAndMigrate();
    ensureSchema(first);
    ensureSchema(second);
    assertSyncedRows(sql, expectedRows);
  }
}
