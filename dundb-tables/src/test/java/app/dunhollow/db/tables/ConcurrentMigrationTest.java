package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.tables.storage.SqlConnection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The first device migrates, while the second writes or migrates offline. */
class ConcurrentMigrationTest extends TwoDeviceFixture {

  private static final String COSTS = "CREATE TABLE costs (id INTEGER PRIMARY KEY, amount INTEGER)";

  @BeforeEach
  void createCosts() {
    first.execute(COSTS);
    second.receiveFrom(first);
  }

  @Test
  void lateRunOfAnEarlierMigrationUndoesNoDrop() {
    String view = "CREATE VIEW report AS SELECT 'old'";
    first.execute(view);
    first.execute("DROP VIEW report", view.replace("old", "new"));
    clock.wallMillis += 1000;
    second.execute(view);
    assertSyncedRows("SELECT * FROM report", "[[new]]");
  }

  @Test
  void droppedTableYieldsItsNameToAView() {
    first.execute("DROP TABLE costs", "CREATE VIEW costs AS SELECT 5 AS amount");
    second.execute("INSERT INTO costs VALUES (1, 7)");
    assertSyncedRows("SELECT amount FROM costs", "[[5]]");
    assertThat(listConflicts(second)).containsExactly("TABLE_DROPPED []");
    // An earlier release has left the dropped table under its name, and no view.
    SqlConnection connection = second.database.getTableStore().getConnection();
    String tableName = second.database.listConflicts().get(0).table();
    connection.execute("DROP VIEW costs");
    connection.execute("ALTER TABLE `" + tableName + "` RENAME TO costs");
    connection.commit();
    second = second.reopen();
    assertSyncedRows("SELECT costs.amount, id FROM costs, `" + tableName + "`", "[[5, 1]]");
  }

  @Test
  void writeThatMissesAConversionIsConvertedOrListed() {
    first.execute(
        COSTS.replace("costs", "cents"),
        "INSERT INTO cents SELECT id, amount * 100 FROM costs",
        "DROP TABLE costs");
    second.execute("INSERT INTO costs VALUES (1, 7)");
    second.receiveFrom(first);
    assertThat(second)
        .satisfiesAnyOf(
            device -> assertThat(device.query("SELECT amount FROM cents")).isEqualTo("[[700]]"),
            device -> assertThat(listConflicts(device)).isNotEmpty());
  }

  @Test
  void mergeOfAColumnRenameCopiesNoRow() {
    String sql = "SELECT rootpage FROM sqlite_schema WHERE name = 'costs'";
    second.execute("INSERT INTO costs VALUES (1, 7)");
    String expectedPage = second.query(sql);
    first.execute("ALTER TABLE costs RENAME amount TO price");
    assertSyncedRows("SELECT price FROM costs", "[[7]]");
    assertThat(second.query(sql)).isEqualTo(expectedPage);
  }

  @Test
  @ExpectedToFail("The two rebuilds give the column different stored ids, and both columns stay")
  void rebuildOfThePreviousReleaseAppliesOnceWithTheSameOne() {
    String script =
        "CREATE TABLE copy (id INTEGER PRIMARY KEY, price INTEGER); INSERT INTO copy SELECT id, %s FROM costs;"
            + "DROP TABLE costs; ALTER TABLE copy RENAME TO costs; INSERT INTO costs VALUES (%d, 7)";
    // This term gives the change that the previous release derived from the second device's term.
    executeScript(first, script.formatted("0 + coalesce(amount, 0)", 1));
    executeScript(second, script.formatted("coalesce(amount, 0)", 2));
    assertSyncedRows("SELECT price FROM costs", "[[7], [7]]");
  }

  @Test
  @ExpectedToFail("An UPDATE is an ordinary write, which no later arrival is compared with")
  void writeThatMissesAnUpdateOfAllRowsIsConvertedOrListed() {
    first.execute(
        "ALTER TABLE costs RENAME amount TO cents", "UPDATE costs SET cents = cents * 100");
    second.execute("INSERT INTO costs VALUES (1, 7)");
    second.receiveFrom(first);
    assertThat(second)
        .satisfiesAnyOf(
            device -> assertThat(device.query("SELECT cents FROM costs")).isEqualTo("[[700]]"),
            device -> assertThat(listConflicts(device)).isNotEmpty());
  }

  @Test
  @ExpectedToFail("The later rebuild sets all names, also those that it did not change")
  void rebuildUndoesNoConcurrentRename() {
    first.execute("ALTER TABLE costs RENAME amount TO price");
    clock.wallMillis += 1000;
    executeScript(
        second,
        COSTS.replace("costs", "copy")
            + "; INSERT INTO copy SELECT * FROM costs; DROP TABLE costs; ALTER TABLE copy RENAME TO costs");
    assertSyncedRows("SELECT price FROM costs", "[]");
  }

  @Test
  @ExpectedToFail("A merge runs no foreign key action of a local table")
  void mergedDeleteCascadesToALocalChild() {
    first.execute("INSERT INTO costs VALUES (1, 7)");
    second.receiveFrom(first);
    second.execute(
        "CREATE LOCAL TABLE notes (cost REFERENCES costs ON DELETE CASCADE)",
        "INSERT INTO notes VALUES (1)");
    first.execute("DELETE FROM costs");
    second.receiveFrom(first);
    assertThat(second.query("SELECT * FROM notes")).isEqualTo("[]");
  }

  @Test
  void renamedColumnKeepsItsConstraintsAndARollbackRestoresItsName() {
    first.execute(
        "CREATE TABLE tags (id TEXT PRIMARY KEY, name TEXT NOT NULL UNIQUE, size AS (length(name)))",
        "INSERT INTO tags VALUES ('a', 'red')");
    String rename = "ALTER TABLE tags RENAME name TO label; ALTER TABLE tags RENAME id TO code;";
    assertThatThrownBy(() -> executeScript(first, rename + "INSERT INTO tags VALUES ('b', NULL)"))
        .hasMessageContaining("label");
    assertSyncedRows("SELECT id, size FROM tags WHERE name = 'red'", "[[a, 3]]");
    executeScript(first, rename);
    assertSyncedRows("SELECT code, size FROM tags WHERE label = 'red'", "[[a, 3]]");
    assertThatThrownBy(() -> second.execute("INSERT INTO tags VALUES ('b', 'red')"))
        .hasMessageContaining("UNIQUE");
    assertThat(second.database.getTableStore().getConnection().queryValue("PRAGMA integrity_check"))
        .isEqualTo("ok");
  }
}
