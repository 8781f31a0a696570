package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An offline write to a column that a migration reads and drops is listed as a conflict. */
class MissedConversionTest extends TwoDeviceFixture {
  private static final String DROP_EUROS = "ALTER TABLE costs DROP COLUMN euros";
  private static final String CONVERT_COUNTER =
      "ALTER TABLE costs ADD cents INTEGER COUNTER DEFAULT 0; UPDATE costs SET cents = euros * 100;"
          + DROP_EUROS;

  @Test
  @ExpectedToFail("Statements before the transaction's first DDL are not recorded")
  void conversionBeforeTheFirstDdlListsTheWrite() {
    createCosts("euros INTEGER, cents INTEGER");
    second.execute("UPDATE costs SET euros = 77");
    executeScript(first, "UPDATE costs SET cents = euros * 100;" + DROP_EUROS);
    assertLostValues("{euros=77}");
  }

  @Test
  @ExpectedToFail("A read through a generated column is not recorded")
  void conversionThroughAGeneratedColumnListsTheWrite() {
    createCosts("euros INTEGER, total INTEGER AS (euros * 100)");
    second.execute("UPDATE costs SET euros = 77");
    executeScript(
        first,
        "CREATE TABLE copy (id TEXT PRIMARY KEY NOT NULL, cents INTEGER); INSERT INTO copy SELECT id, total FROM costs;"
            + "DROP TABLE costs; ALTER TABLE copy RENAME TO costs");
    assertLostValues("{euros=77}");
  }

  @Test
  @ExpectedToFail("A read through a view is not recorded")
  void conversionThroughAViewListsTheWrite() {
    createCosts("euros INTEGER");
    first.execute("CREATE VIEW totals AS SELECT euros * 100 AS total FROM costs");
    second.execute("UPDATE costs SET euros = 77");
    executeScript(
        first,
        "ALTER TABLE costs ADD cents INTEGER; UPDATE costs SET cents = (SELECT total FROM totals); DROP VIEW totals;"
            + DROP_EUROS);
    assertLostValues("{euros=77}");
  }

  @Test
  @ExpectedToFail("Only the author of the latest increment gets a conflict")
  void incrementBeforeAConvertedOneIsListed() {
    createCosts("euros INTEGER COUNTER DEFAULT 0");
    second.execute("UPDATE costs SET euros = euros + 5");
    clock.wallMillis += 1000;
    first.execute("UPDATE costs SET euros = euros + 50");
    executeScript(first, CONVERT_COUNTER);
    assertLostValues("{euros=5}");
  }

  @Test
  @ExpectedToFail("The conflict has the sum of all increments, including converted ones")
  void convertedIncrementIsNotListed() {
    createCosts("euros INTEGER COUNTER DEFAULT 0");
    first.execute("UPDATE costs SET euros = euros + 50");
    second.receiveFrom(first);
    clock.wallMillis += 1000;
    second.execute("UPDATE costs SET euros = euros + 5");
    executeScript(first, CONVERT_COUNTER);
    assertLostValues("{euros=5}");
  }

  private void createCosts(String columnsSql) {
    first.execute(
        "CREATE TABLE costs (id TEXT PRIMARY KEY NOT NULL, " + columnsSql + ")",
        "INSERT INTO costs (id, euros) VALUES ('a', 1)");
    second.receiveFrom(first);
    clock.wallMillis += 1000;
  }

  private void assertLostValues(String expectedValues) {
    second.receiveFrom(first);
    assertThat(second.database.listConflicts())
        .map(conflict -> conflict.kind() + " " + conflict.lostValues())
        .containsExactly("OVERWRITTEN " + expectedValues);
  }
}
