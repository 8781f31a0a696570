package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.tables.sql.ParsedStatement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a merge does to UNIQUE, to a CHECK over several columns, and to a tree. */
class MergedConstraintTest extends TwoDeviceFixture {
  @Test
  void duplicatesStayEditableAndAreReportedUntilRepaired() {
    first.execute(
        "CREATE TABLE tags (id TEXT PRIMARY KEY, name TEXT UNIQUE COLLATE NOCASE, color)",
        "CREATE TABLE uses (tag REFERENCES tags (name) ON DELETE CASCADE)");
    second.receiveFrom(first);
    first.execute("INSERT INTO tags VALUES ('a', 'home', 1), ('c', NULL, 1), ('d', NULL, 1)");
    second.execute("INSERT INTO tags VALUES ('b', 'home', 2)", "INSERT INTO uses VALUES ('home')");

    assertSyncedRows("SELECT id FROM tags WHERE name = 'home' ORDER BY id", "[[a], [b]]");
    assertThat(listConflicts(second)).containsExactly("DUPLICATE [a]", "DUPLICATE [b]");
    assertThatThrownBy(() -> first.execute("UPDATE tags SET name = 'HOME' WHERE id = 'c'"))
        .hasMessage("UNIQUE constraint failed: tags.name");
    first.execute("UPDATE tags SET name = name, color = 3 WHERE id = 'a'");
    assertSyncedRows("SELECT count(*) FROM tags", "[[4]]");

    first.execute("DELETE FROM tags WHERE id = 'b'");
    assertSyncedRows("SELECT tag, color FROM uses JOIN tags ON tag = name", "[[home, 3]]");
    assertThat(listConflicts(second)).isEmpty();
  }

  @Test
  void uniqueKeysFindRowsWithAssignedKeys() {
    String upsert =
        "INSERT INTO words (word) VALUES ('a') ON CONFLICT DO UPDATE SET uses = uses + 1";
    first.execute(
        "CREATE TABLE words (word TEXT UNIQUE ON CONFLICT REPLACE, uses DEFAULT 1)",
        upsert,
        upsert,
        "INSERT INTO words VALUES ('b', 5), ('b', 6)",
        "INSERT OR IGNORE INTO words VALUES ('b', 7)");

    assertSyncedRows("SELECT * FROM words ORDER BY word", "[[a, 2], [b, 6]]");
  }

  @Test
  void uniqueIndexNeedsUniqueRowsExceptInADeclaredSchema() {
    String index = "CREATE UNIQUE INDEX by_title ON chores (title)";
    first.execute(
        CHORES,
        "CREATE UNIQUE INDEX by_id ON chores (id)",
        "INSERT INTO chores VALUES ('a', 'x', 1), ('b', 'x', 1)");

    assertThatThrownBy(() -> first.execute(index)).hasMessageContaining("UNIQUE constraint failed");
    ensureSchema(first, CHORES, index);
    assertThat(listConflicts(first)).containsExactly("DUPLICATE [a]", "DUPLICATE [b]");
  }

  @Test
  void columnsOfOneCheckReplicateTogether() {
    first.execute(
        "CREATE TABLE spans (id TEXT PRIMARY KEY, title, low)",
        "ALTER TABLE spans ADD high CHECK (low < high)",
        "INSERT INTO spans VALUES ('a', 'old', 1, 9)");
    second.receiveFrom(first);
    first.execute("UPDATE spans SET low = 7, title = 'new'");
    clock.wallMillis += 10;
    second.execute("UPDATE spans SET high = 3");

    assertSyncedRows("SELECT title, low, high FROM spans", "[[new, 1, 3]]");
    assertThat(first.database.listConflicts().get(0).lostValues()).containsEntry("low", 7L);
    assertThatThrownBy(() -> second.execute("UPDATE spans SET low = 5"))
        .hasMessage("CHECK constraint failed: low, high");
  }

  @Test
  void concurrentMovesThatCloseACycleAreReported() {
    first.execute(
        "CREATE TABLE nodes (id TEXT PRIMARY KEY, parent REFERENCES nodes)",
        "INSERT INTO nodes VALUES ('root', 'root'), ('a', 'root'), ('b', 'root'), ('leaf', 'a')");
    second.receiveFrom(first);
    first.execute("UPDATE nodes SET parent = 'b' WHERE id = 'a'");
    second.execute("UPDATE nodes SET parent = 'a' WHERE id = 'b'");
    assertThat(listConflicts(first)).isEmpty();

    first.receiveFrom(second);
    assertThat(listConflicts(first)).containsExactlyInAnyOrder("CYCLE [a]", "CYCLE [b]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUE",
        "'title' COLLATE NOCASE DESC",
        "CASE WHEN title COLLATE NOCASE = 'x' THEN 1 END"
      })
  void unusualIndexTermsAreEnforcedAndMerge(String term) {
    first.execute(
        CHORES,
        "CREATE UNIQUE INDEX single ON chores (" + term + ")",
        "INSERT INTO chores VALUES ('a', 'x', 1)");
    String insert = "INSERT INTO chores VALUES ('b', 'X', 1)";
    second.execute(CHORES, insert);

    assertThatThrownBy(() -> first.execute(insert))
        .hasMessageStartingWith("UNIQUE constraint failed");
    first.receiveFrom(second);
    assertThat(listConflicts(first)).containsExactly("DUPLICATE [a]", "DUPLICATE [b]");
  }

  @Test
  void seedYieldsToARowWithItsUniqueValue() {
    first.execute(
        "CREATE TABLE tags (id TEXT PRIMARY KEY, name UNIQUE ON CONFLICT REPLACE, code UNIQUE)",
        "INSERT INTO tags VALUES ('a', 'home', 1)");
    ParsedStatement seed =
        ParsedStatement.parse(
            "INSERT INTO tags VALUES ('b', 'home', 2), ('c', 'work', 1), ('d', 'shop', 3)");

    first.runTransaction(transaction -> transaction.seed(seed, List.of()));

    assertSyncedRows("SELECT id FROM tags ORDER BY id", "[[a], [d]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CAST(pin AS TEXT) <> ''",
        "CASE WHEN pin > 0 THEN 1 END",
        "pin COLLATE nocase NOT LIKE 'x'"
      })
  void keywordInACheckConnectsNoColumn(String check) {
    first.execute(
        "CREATE TABLE cards (id INTEGER PRIMARY KEY, text, `end`, nocase, `like`, pin CHECK ("
            + check
            + "))",
        "INSERT INTO cards VALUES (1, 0, 0, 0, 0, 1)");
    second.receiveFrom(first);
    first.execute("UPDATE cards SET text = 1, `end` = 1, nocase = 1, `like` = 1");
    clock.wallMillis += 1000;
    second.execute("UPDATE cards SET pin = 2");
    assertSyncedRows("SELECT * FROM cards", "[[1, 1, 1, 1, 1, 2]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"used <= quota", "used <= 10"})
  void counterThatMergesPastItsCheckIsListedUntilRepaired(String check) {
    first.execute(
        "CREATE TABLE budgets (id INTEGER PRIMARY KEY, used INTEGER COUNTER DEFAULT 0, quota, CHECK ("
            + check
            + "))",
        "INSERT INTO budgets VALUES (1, 0, 10), (2, 0, 10)");
    second.receiveFrom(first);
    first.execute("UPDATE budgets SET used = used + 8");
    second.execute("UPDATE budgets SET used = used + 7 WHERE id = 1");
    assertSyncedRows("SELECT used FROM budgets ORDER BY id", "[[15], [8]]");
    assertThat(listConflicts(first)).containsExactly("CHECK_FAILED [1]");
    assertThat(listConflicts(second)).containsExactly("CHECK_FAILED [1]");
    first.execute("UPDATE budgets SET used = used - 5");
    assertThat(listConflicts(first)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"body ->> 'due'", "json_extract(body, '$.due')"})
  void mergedTextThatIsNoJsonReadsAsNull(String expression) {
    first.execute(
        "CREATE TABLE memos (id INTEGER PRIMARY KEY, body)",
        "INSERT INTO memos VALUES (1, '{due: 5}')");
    second.receiveFrom(first);
    first.execute("ALTER TABLE memos ADD due AS (" + expression + ")");
    second.execute("INSERT INTO memos VALUES (2, 'plain text')");
    assertSyncedRows("SELECT id, due FROM memos ORDER BY id", "[[1, 5], [2, null]]");
    assertThatThrownBy(() -> first.execute("INSERT INTO memos VALUES (3, 'plain text')"))
        .hasMessageContaining("malformed JSON");
  }

  @Test
  void writeCannotEnlargeAnOversizedMergedRow() {
    first.execute(
        "CREATE TABLE albums (id INTEGER PRIMARY KEY, a, b, c)",
        "INSERT INTO albums (id) VALUES (1)");
    second.receiveFrom(first);
    first.execute("UPDATE albums SET a = zeroblob(5000000)");
    second.execute("UPDATE albums SET b = zeroblob(5000000)");
    first.receiveFrom(second);
    assertThatThrownBy(() -> first.execute("UPDATE albums SET c = zeroblob(5000000)"))
        .isInstanceOf(LimitExceededException.class);
    first.execute("UPDATE albums SET a = NULL, c = zeroblob(5000100)");
    assertSyncedRows("SELECT length(b), length(c) FROM albums", "[[5000000, 5000100]]");
  }
}
