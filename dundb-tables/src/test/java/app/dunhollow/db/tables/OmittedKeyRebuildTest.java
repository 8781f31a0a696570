package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.tables.capture.SavepointStack;
import app.dunhollow.db.tables.query.StatementResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A rebuild that omits the assigned key keeps the source's keys, unless the app has read others.
 */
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
  void triggerStoresTheSourceKeys() {
    assertLoggedKeys(
        "CREATE TRIGGER audit AFTER INSERT ON copy BEGIN INSERT INTO log VALUES (new.id); END;"
            + COPY_NAMES,
        "[[1], [2]]");
  }

  @Test
  void insertIntoTheCopyStoresTheSourceKeys() {
    rebuildItems(
        COPY_NAMES + "INSERT INTO copy (name, parent_id) SELECT 'child of ' || id, id FROM copy;");
    assertSyncedRows(
        "SELECT name, parent_id FROM items ORDER BY id",
        "[[a, null], [b, null], [child of 1, 1], [child of 2, 2]]");
  }

  @Test
  void viewReadsTheSourceKeys() {
    assertLoggedKeys(
        COPY_NAMES
            + "CREATE VIEW ids AS SELECT id FROM copy; INSERT INTO log SELECT id FROM ids; DROP VIEW ids;",
        "[[1], [2]]");
  }

  @Test
  void lastInsertRowidIsASourceKey() {
    assertLoggedKeys(COPY_NAMES + "INSERT INTO log VALUES (last_insert_rowid());", "[[2]]");
  }

  @Test
  void nestedTriggerReadsTheSourceKeys() {
    assertLoggedKeys(
        COPY_NAMES
            + "CREATE TRIGGER outer_write AFTER UPDATE ON copy BEGIN INSERT INTO log VALUES (NULL); END;"
            + "CREATE TRIGGER inner_write AFTER INSERT ON log BEGIN UPDATE log SET item_id = (SELECT max(id) FROM copy); END;"
            + "UPDATE copy SET name = upper(name);",
        "[[2], [2]]");
  }

  @Test
  void triggerOfAForeignKeyActionReadsTheSourceKeys() {
    first.execute(
        "CREATE TABLE parents" + COLUMNS,
        "CREATE TABLE children (parent_id REFERENCES parents ON DELETE CASCADE)",
        "INSERT INTO parents (id) VALUES (5)",
        "INSERT INTO children VALUES (5)");
    assertLoggedKeys(
        COPY_NAMES
            + "CREATE TRIGGER audit AFTER DELETE ON children BEGIN INSERT INTO log SELECT id FROM copy; END;"
            + "DELETE FROM parents; DROP TRIGGER audit;",
        "[[1], [2]]");
  }

  @Test
  void updateBySourceKeyChangesItsRow() {
    rebuildItems(
        COPY_NAMES + "UPDATE copy SET name = 'c' WHERE id = 2; SELECT count(id) FROM copy;");
    assertSyncedRows("SELECT id, name FROM items ORDER BY id", "[[1, a], [2, c]]");
  }

  @Test
  void rebuildThatKeepsItsBackupStoresTheSourceKeys() {
    executeScript(
        first,
        "CREATE TABLE copy"
            + COLUMNS
            + ";"
            + COPY_NAMES
            + "INSERT INTO log SELECT id FROM copy; ALTER TABLE items RENAME TO backup; ALTER TABLE copy RENAME TO items");
    assertSyncedRows("SELECT id FROM items JOIN log ON item_id = id ORDER BY id", "[[1], [2]]");
  }

  @Test
  void rebuildThatStartsWithARenameReturnsTheSourceKeys() {
    executeScript(
        first,
        "ALTER TABLE items RENAME TO former; CREATE TABLE items"
            + COLUMNS
            + "; INSERT INTO items (name) SELECT name FROM former RETURNING id; DROP TABLE former");
    assertSyncedRows("SELECT id, name FROM items ORDER BY id", "[[1, a], [2, b]]");
  }

  @Test
  void returnedKeysAndUuidsOfOtherRowsStay() {
    List<Object> returned = new ArrayList<>();
    first.runTransaction(
        transaction -> {
          copyItems(transaction);
          byte[] parameter = {1};
          returned.addAll(
              Arrays.asList(
                  executeSql(
                          transaction,
                          "INSERT INTO log VALUES (uuid() || hex(?)) RETURNING rowid, item_id",
                          (Object) parameter)
                      .rows()
                      .get(0)));
          parameter[0] = 2;
          clock.wallMillis += 5000;
          replaceItems(transaction);
        });
    assertSyncedRows("SELECT rowid, item_id FROM log", List.of(returned).toString());
  }

  @Test
  void copyThatReferencesItselfKeepsTheSourceKeys() {
    first.execute("UPDATE items SET parent_id = 1 WHERE id = 2");
    executeScript(
        first,
        "CREATE TABLE copy (id INTEGER PRIMARY KEY, parent_id REFERENCES copy); INSERT INTO copy (parent_id) SELECT parent_id FROM items; DROP TABLE items");
    assertSyncedRows("SELECT * FROM copy ORDER BY id", "[[1, null], [2, 1]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " DEFERRABLE INITIALLY DEFERRED"})
  void childCanReferenceASourceKeyInTheCopy(String timingSql) {
    rebuildItems(
        "CREATE TABLE children (item_id REFERENCES copy"
            + timingSql
            + ");"
            + COPY_NAMES
            + "INSERT INTO children VALUES (2);");
    assertSyncedRows("SELECT name FROM items JOIN children ON item_id = id", "[[b]]");
  }

  @Test
  void failedReferenceLeavesTheNewKeys() {
    first.execute("CREATE TABLE children (item_id REFERENCES items)");
    first.runTransaction(
        transaction -> {
          copyItems(transaction);
          assertThatThrownBy(() -> executeSql(transaction, "INSERT INTO children VALUES (9)"))
              .isInstanceOf(ConstraintViolationException.class);
        });
    assertSyncedRows("SELECT count(*) FROM copy WHERE id > 2", "[[2]]");
  }

  @Test
  void savepointsKeepTheirEffects() {
    first.runTransaction(
        transaction -> {
          SavepointStack savepoints = transaction.getSavepoints();
          savepoints.addSavepoint("released");
          copyItems(transaction);
          savepoints.releaseSavepoint("released");
          savepoints.addSavepoint("undone");
          executeSql(transaction, "DELETE FROM copy");
          savepoints.rollBackTo("undone");
          executeSql(transaction, "INSERT INTO log SELECT id FROM copy");
          savepoints.addSavepoint("open");
          executeSql(transaction, "DELETE FROM log");
          replaceItems(transaction);
          savepoints.rollBackTo("open");
          assertThatThrownBy(() -> savepoints.rollBackTo("released"))
              .hasMessageContaining("has ended");
          replaceItems(transaction);
        });
    assertSyncedRows("SELECT id FROM items JOIN log ON item_id = id ORDER BY id", "[[1], [2]]");
  }

  @Test
  void copyCanFollowARolledBackOne() {
    first.runTransaction(
        transaction -> {
          transaction.getSavepoints().addSavepoint("start");
          copyItems(transaction);
          executeSql(transaction, "INSERT INTO log VALUES (0)");
          transaction.getSavepoints().rollBackTo("start");
          copyItems(transaction);
          replaceItems(transaction);
        });
    assertSyncedRows("SELECT id FROM items UNION SELECT * FROM log ORDER BY 1", "[[1], [2]]");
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
  void keyOfAnotherTableIsAccepted() {
    first.execute("CREATE TABLE parents" + COLUMNS, "INSERT INTO parents VALUES (5, 'a', NULL)");
    rebuildItems(
        COPY_NAMES
            + "UPDATE copy SET parent_id = (SELECT p.id FROM parents p WHERE p.name = copy.name);");
    assertSyncedRows("SELECT * FROM items ORDER BY id", "[[1, a, 5], [2, b, null]]");
  }

  @Test
  @ExpectedToFail("The query returns new keys before the DROP shows that the copy is a rebuild")
  void rebuildCanQueryTheKeysOfItsCopy() {
    rebuildItems(COPY_NAMES + "SELECT id FROM copy;");
    assertSyncedRows("SELECT id, name FROM items ORDER BY id", "[[1, a], [2, b]]");
  }

  @Test
  void keyReturnedByTheCopyIsRefused() {
    assertThatThrownBy(
            () -> rebuildItems("INSERT INTO copy (name) SELECT name FROM items RETURNING id;"))
        .hasMessageContaining("The rebuild of items would change");
    assertSyncedRows("SELECT id, name FROM items ORDER BY id", "[[1, a], [2, b]]");
  }

  @Test
  void generatedKeyReadByTheApplicationStaysAfterTheRefusedDrop() {
    first.runTransaction(
        transaction -> {
          copyItems(transaction);
          long key = (Long) transaction.getInsertedKeys().rows().get(0)[0];
          transaction.markKeyRead(key);
          executeSql(transaction, "INSERT INTO log VALUES (?)", key);
          assertThatThrownBy(() -> replaceItems(transaction))
              .isInstanceOf(UnsupportedSchemaException.class);
        });
    assertSyncedRows("SELECT name FROM copy JOIN log ON item_id = id", "[[a]]");
    assertSyncedRows("SELECT id FROM items ORDER BY id", "[[1], [2]]");
  }

  @Test
  void rebuildAfterTooManyRecordedBytesIsRefused() {
    String text = "x".repeat(1024 * 1024);
    first.runTransaction(
        transaction -> {
          copyItems(transaction);
          for (int index = 0; index < 64; index++) {
            executeSql(transaction, "SELECT typeof(?)", text);
          }
          assertThatThrownBy(() -> replaceItems(transaction))
              .isInstanceOf(LimitExceededException.class);
        });
    assertSyncedRows("SELECT id FROM items ORDER BY id", "[[1], [2]]");
  }

  private void copyItems(LocalTransaction transaction) {
    executeSql(transaction, "CREATE TABLE copy" + COLUMNS);
    executeSql(transaction, "INSERT INTO copy (name) SELECT name FROM items");
  }

  private void replaceItems(LocalTransaction transaction) {
    executeSql(transaction, "DROP TABLE items");
    executeSql(transaction, "ALTER TABLE copy RENAME TO items");
  }

  private StatementResult executeSql(
      LocalTransaction transaction, String sql, Object... parameters) {
    return transaction.execute(first.database.parseStatement(sql), List.of(parameters));
  }

  private void assertLoggedKeys(String script, String expectedKeys) {
    rebuildItems(script);
    assertSyncedRows("SELECT id FROM items ORDER BY id", "[[1], [2]]");
    assertSyncedRows("SELECT * FROM log ORDER BY 1", expectedKeys);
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
