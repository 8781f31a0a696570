package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.tables.capture.LocalTransaction;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A rebuild that omits the assigned key is refused exactly if it has used the temporary keys. */
class OmittedKeyRebuildTest extends TwoDeviceFixture {
  private static final String COLUMNS = " (id INTEGER PRIMARY KEY, name TEXT, parent_id INTEGER)";
  private static final String COPY_NAMES = "INSERT INTO copy (name) SELECT name FROM items;";

  @BeforeEach
  void createItems() {
    first.execute(
        "CREATE TABLE items" + COLUMNS,
        "CREATE TABLE log (item_id INTEGER)",
        "INSERT INTO items (id, name) VALUES (1, 'a'), (2, 'b')");
  }

  @Test
  void keyReadByATriggerIsRefused() {
    assertRebuildIsRefused(
        "CREATE TRIGGER audit AFTER INSERT ON copy BEGIN INSERT INTO log VALUES (new.id); END;"
            + COPY_NAMES);
  }

  @Test
  void keyReadByAnInsertIntoTheCopyIsRefused() {
    assertRebuildIsRefused(
        COPY_NAMES + "INSERT INTO copy (name, parent_id) SELECT 'child', id FROM copy;");
  }

  @Test
  void keyReadThroughAViewIsRefused() {
    assertRebuildIsRefused(
        COPY_NAMES
            + "CREATE VIEW ids AS SELECT id FROM copy; INSERT INTO log SELECT id FROM ids; DROP VIEW ids;");
  }

  @Test
  void keyReadByLastInsertRowidIsRefused() {
    assertRebuildIsRefused(COPY_NAMES + "INSERT INTO log VALUES (last_insert_rowid());");
  }

  @Test
  void keyReadByANestedTriggerIsRefused() {
    assertRebuildIsRefused(
        COPY_NAMES
            + "CREATE TRIGGER outer_write AFTER UPDATE ON copy BEGIN INSERT INTO log VALUES (NULL); END;"
            + "CREATE TRIGGER inner_write AFTER INSERT ON log BEGIN UPDATE log SET item_id = (SELECT max(id) FROM copy); END;"
            + "UPDATE copy SET name = upper(name);");
  }

  @Test
  void keyReturnedByTheCopyIsRefused() {
    assertRebuildIsRefused("INSERT INTO copy (name) SELECT name FROM items RETURNING id;");
  }

  @Test
  void triggersThatReadNoTemporaryKeyAreAccepted() {
    rebuildItems(
        "CREATE TRIGGER on_insert AFTER INSERT ON copy BEGIN INSERT INTO log VALUES (0); END;"
            + "CREATE TRIGGER on_delete AFTER DELETE ON copy BEGIN INSERT INTO log VALUES (old.id); END;"
            + COPY_NAMES);
    assertSyncedRows("SELECT id, name FROM items ORDER BY id", "[[1, a], [2, b]]");
  }

  @Test
  void lastInsertRowidOfAnotherTableIsAccepted() {
    first.execute("CREATE TABLE parents" + COLUMNS);
    rebuildItems(
        COPY_NAMES
            + "INSERT INTO parents VALUES (5, 'a', NULL); INSERT INTO log VALUES (last_insert_rowid());");
    assertSyncedRows("SELECT * FROM log", "[[5]]");
  }

  @Test
  @ExpectedToFail("Another table's id counts as a use of the temporary keys")
  void keyOfAnotherTableIsAccepted() {
    first.execute("CREATE TABLE parents" + COLUMNS, "INSERT INTO parents VALUES (5, 'a', NULL)");
    rebuildItems(
        COPY_NAMES
            + "UPDATE copy SET parent_id = (SELECT p.id FROM parents p WHERE p.name = copy.name);");
    assertSyncedRows("SELECT * FROM items ORDER BY id", "[[1, a, 5], [2, b, null]]");
  }

  @Test
  @ExpectedToFail("A temporary key that the application binds as a parameter is not detected")
  void generatedKeyStoredByTheApplicationIsRefused() {
    assertThatThrownBy(() -> first.runTransaction(this::rebuildWithGeneratedKey))
        .isInstanceOf(UnsupportedSchemaException.class);
  }

  private void rebuildWithGeneratedKey(LocalTransaction transaction) {
    executeSql(transaction, "CREATE TABLE copy" + COLUMNS);
    executeSql(transaction, "INSERT INTO copy (name) SELECT name FROM items");
    executeSql(
        transaction, "INSERT INTO log VALUES (?)", transaction.getInsertedKeys().rows().get(0));
    executeSql(transaction, "DROP TABLE items");
    executeSql(transaction, "ALTER TABLE copy RENAME TO items");
  }

  private void executeSql(LocalTransaction transaction, String sql, Object... parameters) {
    transaction.execute(first.database.parseStatement(sql), List.of(parameters));
  }

  private void assertRebuildIsRefused(String script) {
    assertThatThrownBy(() -> rebuildItems(script))
        .isInstanceOf(UnsupportedSchemaException.class)
        .hasMessageContaining("has used the new keys of copy");
    assertSyncedRows("SELECT id, name FROM items ORDER BY id", "[[1, a], [2, b]]");
    assertSyncedRows("SELECT * FROM log", "[]");
  }

  private void rebuildItems(String script) {
    executeScript(
        first,
        "CREATE TABLE copy"
            + COLUMNS
            + ";"
            + script
            + "DROP TABLE items; ALTER TABLE copy RENAME TO items");
  }
}
