package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.tables.snapshot.TestSnapshot;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The first device has run a rebuild on the previous release, and the second runs it on this one.
 */
class RebuildAcrossReleasesTest extends TwoDeviceFixture {
  private static final String REPLACE_COSTS =
      "; DROP TABLE costs; ALTER TABLE copy RENAME TO costs";
  private static final String SELECT_COSTS = "SELECT * FROM costs ORDER BY id";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void columnHasTheWritesOfBothDevices(boolean isFirstEarlier) {
    rebuildOnBoth(isFirstEarlier);
    first.execute("UPDATE costs SET price = 10 WHERE id = 1", "INSERT INTO costs VALUES (3, 30)");
    second.execute("UPDATE costs SET price = 20 WHERE id = 2", "INSERT INTO costs VALUES (4, 40)");
    assertSyncedRows(SELECT_COSTS, "[[1, 10], [2, 20], [3, 30], [4, 40]]");

    List<String> expectedConflicts = listConflicts(first);
    first = first.reopen();
    second.execute("UPDATE costs SET price = price + 1");
    assertSyncedRows(SELECT_COSTS, "[[1, 11], [2, 21], [3, 31], [4, 41]]");
    assertThat(listConflicts(first)).isEqualTo(expectedConflicts);
    assertThat(first.dumpDatabase()).isEqualTo(second.dumpDatabase());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlierOfTwoEditsIsListed(boolean isFirstEarlier) {
    rebuildOnBoth(true);
    TestDevice loser = isFirstEarlier ? first : second;
    loser.execute("UPDATE costs SET price = 10 WHERE id = 1");
    clock.wallMillis += 1000;
    (isFirstEarlier ? second : first).execute("UPDATE costs SET price = 20 WHERE id = 1");
    assertSyncedRows(SELECT_COSTS, "[[1, 20], [2, 0]]");
    assertThat(loser.database.listConflicts())
        .map(conflict -> conflict.lostValues().toString())
        .contains("{price=10}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE costs RENAME price TO total",
        "CREATE TABLE copy (id INTEGER PRIMARY KEY, total INTEGER); INSERT INTO copy SELECT * FROM costs"
            + REPLACE_COSTS
      })
  void laterMigrationAppliesOnce(String script) {
    rebuildOnBoth(true);
    executeScript(first, script + "; INSERT INTO costs VALUES (3, 30)");
    executeScript(second, script + "; INSERT INTO costs VALUES (4, 40)");
    assertThat(TestSnapshot.build(first, 100).installInto(second)).isTrue();
    assertSyncedRows(SELECT_COSTS, "[[1, 5], [2, 0], [3, 30], [4, 40]]");
    assertSyncedRows("SELECT sum(total) FROM costs", "[[75]]");
  }

  @Test
  void secondDifferingRebuildAppliesOnce() {
    rebuildOnBoth(true);
    String script =
        "CREATE TABLE copy (id INTEGER PRIMARY KEY, total INTEGER); INSERT INTO copy SELECT id, %s FROM costs"
            + REPLACE_COSTS;
    executeScript(first, script.formatted("0 + price") + "; INSERT INTO costs VALUES (3, 30)");
    executeScript(second, script.formatted("(price)") + "; INSERT INTO costs VALUES (4, 40)");
    assertSyncedRows(SELECT_COSTS, "[[1, 5], [2, 0], [3, 30], [4, 40]]");
  }

  @Test
  @ExpectedToFail("The previous release starts a new table where this one continues the source")
  void permutedKeyKeepsOneTable() {
    first.execute("CREATE TABLE costs (id INTEGER, list TEXT, PRIMARY KEY (list, id))");
    second.receiveFrom(first);
    String script =
        "CREATE TABLE copy (id INTEGER, list TEXT, PRIMARY KEY (id, list)); INSERT INTO copy SELECT %s, list FROM costs"
            + REPLACE_COSTS
            + "; INSERT INTO costs VALUES (%d, 'a')";
    // The addition gives the changes that the previous release derived from the plain term.
    executeScript(first, script.formatted("0 + id", 1));
    executeScript(second, script.formatted("id", 2));
    assertSyncedRows(SELECT_COSTS, "[[1, a], [2, a]]");
  }

  private void rebuildOnBoth(boolean isFirstEarlier) {
    first.execute(
        "CREATE TABLE costs (id INTEGER PRIMARY KEY, amount INTEGER)",
        "INSERT INTO costs VALUES (1, 5), (2, NULL)");
    second.receiveFrom(first);
    for (TestDevice device : isFirstEarlier ? List.of(first, second) : List.of(second, first)) {
      clock.wallMillis += 1000;
      // The addition gives the change that the previous release derived from the plain term.
      String term = device.equals(first) ? "0 + coalesce(amount, 0)" : "coalesce(amount, 0)";
      executeScript(
          device,
          "CREATE TABLE copy (id INTEGER PRIMARY KEY, price INTEGER); INSERT INTO copy SELECT id, "
              + term
              + " FROM costs"
              + REPLACE_COSTS);
    }
  }
}
