package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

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
  @ExpectedToFail("The receiver copies every row into a new table")
  void mergeOfAColumnRenameCopiesNoRow() {
    String sql = "SELECT rootpage FROM sqlite_schema WHERE name = 'costs'";
    second.execute("INSERT INTO costs VALUES (1, 7)");
    String expectedPage = second.query(sql);
    first.execute("ALTER TABLE costs RENAME amount TO price");
    assertSyncedRows("SELECT price FROM costs", "[[7]]");
    assertThat(second.query(sql)).isEqualTo(expectedPage);
  }
}
