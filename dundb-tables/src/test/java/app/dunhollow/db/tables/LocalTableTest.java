package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.tables.snapshot.TestSnapshot;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Local objects work like replicated ones, and never leave their device. */
class LocalTableTest extends TwoDeviceFixture {
  private static final String DRAFTS =
      "CREATE LOCAL TABLE drafts (id INTEGER PRIMARY KEY, chore TEXT REFERENCES chores ON DELETE CASCADE, body TEXT NOT NULL UNIQUE)";
  private static final String INSERT_CHORE = "INSERT INTO chores VALUES ('a', 'Cook', 1)";
  private static final String INSERT_DRAFT =
      "INSERT INTO drafts (chore, body) VALUES ('a', 'secret')";
  private static final String SELECT_BODIES = "SELECT body FROM drafts";

  @BeforeEach
  void createTables() {
    first.execute(CHORES, INSERT_CHORE);
    second.receiveFrom(first);
    first.execute(DRAFTS, INSERT_DRAFT);
  }

  @Test
  void commitsAndSnapshotsOmitLocalObjects() {
    first.execute(
        "CREATE INDEX by_chore ON drafts (chore)", "CREATE LOCAL VIEW bodies AS " + SELECT_BODIES);
    assertThat(first.commits).hasSize(1);
    first.execute("UPDATE drafts SET body = 'secret 2'", "UPDATE chores SET points = 2");
    assertSyncedRows("SELECT points FROM chores", "[[2]]");

    assertThat(first.query("SELECT * FROM bodies")).isEqualTo("[[secret 2]]");
    assertThat(first.commits.get(1).payload().toStringUtf8())
        .contains("points")
        .doesNotContain("secret");
    assertThat(second.database.getCatalog().toSql()).hasSize(1);
    assertThat(TestSnapshot.build(first, 1_000)).isEqualTo(TestSnapshot.build(second, 1_000));
  }

  @Test
  void constraintsActionsAndTriggersApply() {
    for (String sql :
        List.of(INSERT_DRAFT, "UPDATE drafts SET body = NULL", "UPDATE drafts SET chore = 'b'")) {
      assertThatThrownBy(() -> first.execute(sql)).isInstanceOf(ConstraintViolationException.class);
    }
    first.execute(
        "CREATE LOCAL TRIGGER undo AFTER DELETE ON chores BEGIN INSERT INTO drafts (body) VALUES (old.title); END",
        "DELETE FROM chores");
    assertThat(first.query(SELECT_BODIES)).isEqualTo("[[Cook]]");
  }

  @Test
  void rowsAndIndexesSurviveAReplay() {
    ensureSchema(
        first, CHORES, DRAFTS, "CREATE VIRTUAL TABLE search USING fts5(body, content=drafts)");
    assertThat(first.query("SELECT * FROM search('secret')")).isEqualTo("[[secret]]");
    first.database.clearForReplay();
    first.receiveFrom(first);
    assertThat(
            first.query(
                "SELECT title FROM search('secret') JOIN drafts USING (body) JOIN chores ON chores.id = chore"))
        .isEqualTo("[[Cook]]");
  }

  @Test
  void rowsSurviveMigrations() {
    first.execute(
        "ALTER TABLE drafts RENAME TO notes",
        "ALTER TABLE notes RENAME body TO content",
        "ALTER TABLE notes ADD rank INTEGER NOT NULL DEFAULT 3",
        "ALTER TABLE notes DROP chore");
    ensureSchema(
        first,
        CHORES,
        "CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY, rank INTEGER, pinned DEFAULT 0)");
    first.execute("INSERT INTO notes (rank) VALUES (4)");
    ensureSchema(first, CHORES);
    assertThat(first.query("SELECT content, rank, pinned FROM notes ORDER BY id"))
        .isEqualTo("[[secret, 3, 0], [null, 4, 0]]");

    first.execute(
        "CREATE LOCAL TABLE copy (content)",
        "INSERT INTO copy SELECT content FROM notes",
        "DROP TABLE notes",
        "ALTER TABLE copy RENAME TO notes");
    assertThat(first.query("SELECT * FROM notes ORDER BY rowid")).isEqualTo("[[secret], [null]]");
    assertThat(first.commits).hasSize(1);
  }

  @Test
  void localTableKeepsItsNameAgainstAReplicatedOne() {
    second.execute(
        "CREATE TABLE drafts (id INTEGER PRIMARY KEY, body TEXT)",
        "INSERT INTO drafts (body) VALUES ('shared')",
        "CREATE TRIGGER copied AFTER UPDATE ON drafts BEGIN UPDATE chores SET title = new.body; END");
    first.receiveFrom(second);
    first.execute("UPDATE drafts SET body = 'secret 2'");

    assertSyncedRows("SELECT title FROM chores", "[[Cook]]");
    assertThat(first.query(SELECT_BODIES)).isEqualTo("[[secret 2]]");
    assertThat(second.query(SELECT_BODIES)).isEqualTo("[[shared]]");
    assertThat(listConflicts(first)).containsExactly("TABLE_RENAMED []");
    first.execute(
        "UPDATE " + first.database.listConflicts().get(0).table() + " SET body = 'edited'",
        "DROP TABLE drafts");
    assertSyncedRows("SELECT body, title FROM drafts, chores", "[[edited, edited]]");
  }

  @Test
  void replicatedObjectsCannotUseLocalOnes() {
    String trigger =
        "CREATE TRIGGER copied AFTER INSERT ON chores BEGIN UPDATE chores SET title = (SELECT body FROM drafts); END";
    for (String sql :
        List.of(
            trigger,
            "CREATE VIEW bodies AS " + SELECT_BODIES,
            "CREATE TRIGGER cleared AFTER INSERT ON chores BEGIN UPDATE drafts SET body = ''; END")) {
      assertThatThrownBy(() -> first.execute(sql)).hasMessageContaining("use CREATE LOCAL");
    }
    assertThatThrownBy(() -> ensureSchema(first, DRAFTS.replace("LOCAL", "")))
        .hasMessageContaining("local object");
    second.execute(trigger);
    first.receiveFrom(second);
    assertThatThrownBy(() -> first.execute("INSERT INTO chores (title) VALUES ('Sweep')"))
        .hasMessageContaining("local object drafts");
  }
}
