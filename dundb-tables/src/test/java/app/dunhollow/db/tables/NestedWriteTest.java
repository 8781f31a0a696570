package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.ConstraintViolationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The writes of triggers and foreign key actions do not share the state of the outer statement. */
class NestedWriteTest extends TwoDeviceFixture {
  private static final String FOLDERS =
      "CREATE TABLE folders (id TEXT PRIMARY KEY, title TEXT UNIQUE,"
          + " parent_id TEXT REFERENCES folders ON UPDATE CASCADE ON DELETE CASCADE)";
  private static final String INSERT_FOLDERS =
      "INSERT INTO folders VALUES ('a', 'Home', NULL), ('b', 'Garden', 'a')";

  @Test
  void lastInsertedKeyIsRestoredAfterANestedTrigger() {
    executeScript(
        first,
        """
        CREATE TABLE members (id INTEGER PRIMARY KEY);
        CREATE TABLE lists (id INTEGER PRIMARY KEY);
        CREATE TABLE items (list_id);
        CREATE TABLE audit (id INTEGER PRIMARY KEY);
        CREATE TRIGGER add_list AFTER INSERT ON members BEGIN
          INSERT INTO lists VALUES (2); INSERT INTO items VALUES (last_insert_rowid()); END;
        CREATE TRIGGER audit_list AFTER INSERT ON lists BEGIN INSERT INTO audit VALUES (3); END;
        INSERT INTO members VALUES (1);
        INSERT INTO items VALUES (last_insert_rowid());
        """);
    assertSyncedRows("SELECT * FROM items ORDER BY rowid", "[[2], [1]]");
  }

  @Test
  void lastInsertedKeyIsRestoredForARestart() {
    executeScript(
        first,
        """
        CREATE TABLE notes (id INTEGER PRIMARY KEY);
        CREATE TABLE files (note_id, size);
        CREATE TABLE audit (content);
        CREATE TRIGGER audit_file AFTER INSERT ON files BEGIN
          INSERT INTO audit VALUES (hex(zeroblob(NEW.size))); END;
        INSERT INTO notes VALUES (1);
        INSERT INTO files VALUES (last_insert_rowid(), 3000000);
        """);
    assertSyncedRows("SELECT note_id FROM files", "[[1]]");
  }

  @Test
  void cascadeFiresNoTriggerForAColumnOfTheOuterUpdate() {
    first.execute(
        FOLDERS,
        "CREATE TABLE renames (folder_id)",
        "CREATE TRIGGER log AFTER UPDATE OF title ON folders BEGIN INSERT INTO renames VALUES (NEW.id); END",
        INSERT_FOLDERS,
        "UPDATE folders SET id = 'z', title = 'House' WHERE id = 'a'");
    assertSyncedRows("SELECT * FROM renames", "[[z]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REPLACE INTO folders VALUES ('c', 'Home', 'a')",
        "UPDATE OR REPLACE folders SET title = 'Home' WHERE id = 'b'"
      })
  void replaceNeverDeletesItsOwnRow(String sql) {
    first.execute(FOLDERS, INSERT_FOLDERS);
    assertViolation(sql, "FOREIGN KEY");
    assertSyncedRows("SELECT id FROM folders ORDER BY 1", "[[a], [b]]");
  }

  @Test
  void rowThatATriggerSkipsExemptsNoOtherRowFromItsConstraints() {
    executeScript(
        first,
        """
        CREATE TABLE stock (quantity CHECK (quantity >= 0), credit CHECK (credit >= 0));
        CREATE TABLE orders (quantity CHECK (quantity >= 0));
        CREATE TRIGGER spend BEFORE INSERT ON orders BEGIN
          UPDATE OR IGNORE stock SET credit = credit - 1; END;
        INSERT INTO stock VALUES (1, 0);
        """);
    assertViolation("INSERT INTO orders VALUES (-5)", "CHECK");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OR IGNORE INTO renames VALUES ('household')",
        "INSERT OR IGNORE INTO renames VALUES ('work')",
        "REPLACE INTO renames VALUES ('work')"
      })
  void cascadeInheritsNoConflictPolicy(String sql) {
    executeScript(
        first,
        """
        CREATE TABLE tags (name TEXT PRIMARY KEY);
        CREATE TABLE labels (note, tag TEXT PRIMARY KEY CHECK (length(tag) < 5)
          REFERENCES tags ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED);
        CREATE TABLE renames (name);
        CREATE TRIGGER rename_tag AFTER INSERT ON renames BEGIN
          DELETE FROM tags WHERE name = NEW.name; UPDATE tags SET name = NEW.name; END;
        INSERT INTO tags VALUES ('home');
        INSERT INTO labels VALUES (1, 'home');
        """);
    assertThatThrownBy(
            () ->
                first.execute(
                    "INSERT INTO labels VALUES (2, 'work')",
                    sql,
                    "DELETE FROM labels WHERE note = 2"))
        .isInstanceOf(ConstraintViolationException.class);
    assertSyncedRows("SELECT * FROM labels", "[[1, home]]");
  }

  @Test
  void ignoreInAnAfterTriggerSkipsOnlyTheOtherTriggersOfItsRow() {
    executeScript(
        first,
        """
        CREATE TABLE notes (id INTEGER PRIMARY KEY, body, draft);
        CREATE TABLE audit (note_id);
        CREATE VIRTUAL TABLE search USING fts5(body, content='notes');
        CREATE TRIGGER log AFTER INSERT ON notes BEGIN INSERT INTO audit VALUES (NEW.id); END;
        CREATE TRIGGER skip AFTER INSERT ON notes BEGIN SELECT RAISE(IGNORE) WHERE NEW.draft; END;
        """);
    String search = "SELECT rowid FROM search('milk') ORDER BY 1";
    assertSyncedRows(search, "[]");
    first.execute("INSERT INTO notes VALUES (1, 'milk', 1), (2, 'milk', 0)");
    assertSyncedRows(search, "[[1], [2]]");
    assertSyncedRows("SELECT * FROM audit", "[[2]]");
  }

  @Test
  void integerKeyKeepsItsAffinityInATrigger() {
    executeScript(
        first,
        """
        CREATE TABLE posts (id INTEGER PRIMARY KEY);
        CREATE TRIGGER protect BEFORE DELETE ON posts WHEN OLD.id = '2' BEGIN
          SELECT RAISE(ABORT, 'protected'); END;
        INSERT INTO posts VALUES (2);
        """);
    assertViolation("DELETE FROM posts", "protected");
  }

  @Test
  void foreignKeyComparesWithTheCollationOfItsParent() {
    executeScript(
        first,
        """
        CREATE TABLE members (email TEXT COLLATE NOCASE UNIQUE);
        CREATE TABLE posts (author TEXT REFERENCES members (email) ON UPDATE SET NULL ON DELETE CASCADE);
        INSERT INTO members VALUES ('Ann');
        INSERT INTO posts VALUES ('Ann'), ('ANN');
        UPDATE members SET email = lower(email);
        """);
    assertSyncedRows("SELECT * FROM posts ORDER BY 1", "[[ANN], [Ann]]");
    first.execute("DELETE FROM members");
    assertSyncedRows("SELECT * FROM posts", "[]");
  }

  private void assertViolation(String sql, String message) {
    assertThatThrownBy(() -> first.execute(sql))
        .isInstanceOf(ConstraintViolationException.class)
        .hasMessageContaining(message);
  }
}
