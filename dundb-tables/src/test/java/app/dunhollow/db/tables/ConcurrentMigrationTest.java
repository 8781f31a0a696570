package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.tables.storage.SqlConnection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The first device migrates, while the second writes or migrates offline. */
class ConcurrentMigrationTest extends TwoDeviceFixture {

  private static final String COSTS = "CREATE TABLE costs (id INTEGER PRIMARY KEY, amount INTEGER)";

  private static final String REBUILD_COSTS =
      COSTS.replace("costs", "copy")
          + "; INSERT INTO copy SELECT * FROM costs; DROP TABLE costs; ALTER TABLE copy RENAME TO costs";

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void updateConvertsNoWriteOfAnOldVersion(boolean isOnline) {
    ensureSchema(second, COSTS);
    first.execute(
        "ALTER TABLE costs RENAME amount TO cents", "UPDATE costs SET cents = cents * 100");
    if (isOnline) {
      second.receiveFrom(first);
    }
    second.execute("INSERT INTO costs (id, amount) VALUES (1, 7)");
    ensureSchema(second);
    assertSyncedRows("SELECT cents FROM costs", "[[7]]");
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
  @ExpectedToFail("An UPDATE of a counter is an increment, and those of both runs count")
  void twoRunsConvertACounterOnce() {
    executeSynced("CREATE TABLE scores (points INTEGER COUNTER); INSERT INTO scores VALUES (5)");
    first.execute("UPDATE scores SET points = points * 10");
    second.execute("UPDATE scores SET points = points * 10");
    assertSyncedRows("SELECT points FROM scores", "[[50]]");
  }

  @Test
  void rebuildOverSeveralTransactionsReportsEachConcurrentWrite() {
    first.execute("INSERT INTO costs VALUES (1, 5)");
    second.receiveFrom(first);
    first.execute(COSTS.replace("costs", "copy"), "INSERT INTO copy SELECT * FROM costs");
    first.execute("DROP TABLE costs");
    second.execute("UPDATE costs SET amount = 6", "INSERT INTO costs VALUES (2, 7)");
    assertSyncedRows("SELECT * FROM costs", "[[2, 7]]");
    assertThat(listConflicts(second)).containsExactly("DELETED [1]", "TABLE_DROPPED []");
  }

  @Test
  @ExpectedToFail("The later rebuild sets all names, also those that it did not change")
  void rebuildUndoesNoConcurrentRename() {
    first.execute("ALTER TABLE costs RENAME amount TO price");
    clock.wallMillis += 1000;
    executeScript(second, REBUILD_COSTS);
    assertSyncedRows("SELECT price FROM costs", "[]");
  }

  @Test
  void laterOfTwoDifferentMigrationsNamesTheColumn() {
    first.execute("ALTER TABLE costs RENAME amount TO price", "INSERT INTO costs VALUES (1, 7)");
    ensureSchema(first, COSTS.replace("amount", "price"));
    clock.wallMillis += 1000;
    executeScript(second, REBUILD_COSTS);
    assertSyncedRows("SELECT * FROM costs", "[[1, 7]]");
    assertThat(first.query("SELECT price FROM costs")).isEqualTo("[[7]]");
    assertThat(second.query("SELECT amount FROM costs")).isEqualTo("[[7]]");
  }

  @Test
  void rebuildDropsAnIndexWithoutAnAdmin() {
    first.execute("CREATE INDEX by_amount ON costs (amount)");
    executeScript(first, REBUILD_COSTS);
    assertThat(first.commits).noneMatch(LocalTransaction.Output::needsAdmin);
    assertSyncedRows("SELECT name FROM sqlite_schema WHERE name = 'by_amount'", "[]");
  }

  @Test
  void localChildOutlastsAMergedDelete() {
    first.execute("INSERT INTO costs VALUES (1, 7)");
    second.receiveFrom(first);
    second.execute(
        "CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY, cost REFERENCES costs ON DELETE CASCADE)",
        "INSERT INTO notes VALUES (5, 1)");
    first.execute("DELETE FROM costs");
    second.receiveFrom(first);
    assertThat(listConflicts(second)).containsExactly("ORPHAN [5]");

    first.execute("INSERT INTO costs VALUES (1, 8)");
    second.receiveFrom(first);
    assertThat(second.query("SELECT amount FROM notes JOIN costs ON cost = costs.id"))
        .isEqualTo("[[8]]");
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

  @Test
  void renameThatInvalidatesAStoredColumnKeepsLaterColumns() {
    first.execute(
        "ALTER TABLE costs ADD total AS (amount * 2) STORED",
        "ALTER TABLE costs ADD buyer",
        "ALTER TABLE costs ADD note",
        "INSERT INTO costs VALUES (1, 7, 'Ann', 'gift')");
    clock.wallMillis += 1000;
    executeScript(second, REBUILD_COSTS.replace("amount", "price"));
    assertSyncedRows("SELECT price, buyer, note FROM costs", "[[7, Ann, gift]]");
    executeScript(second, "ALTER TABLE costs RENAME price TO amount");
    assertSyncedRows("SELECT total, buyer, note FROM costs", "[[14, Ann, gift]]");
  }
}
