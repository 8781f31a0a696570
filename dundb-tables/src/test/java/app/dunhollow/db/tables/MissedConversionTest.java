package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.tables.snapshot.TestSnapshot;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** An offline write to a column that a migration reads and drops is listed as a conflict. */
class MissedConversionTest extends TwoDeviceFixture {
  private static final String DROP_EUROS = "ALTER TABLE costs DROP COLUMN euros";
  private static final String CONVERT_COUNTER =
      "ALTER TABLE costs ADD cents INTEGER COUNTER DEFAULT 0; UPDATE costs SET cents = euros * 100;"
          + DROP_EUROS;

  @Test
  void conversionBeforeTheFirstDdlListsTheWrite() {
    createCosts("euros INTEGER, cents INTEGER");
    second.execute("UPDATE costs SET euros = 77");
    executeScript(first, "UPDATE costs SET cents = euros * 100;" + DROP_EUROS);
    assertLostValues("{euros=77}");
  }

  @Test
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
  void incrementBeforeAConvertedOneIsListed() {
    createCosts("euros INTEGER COUNTER DEFAULT 0");
    second.execute("UPDATE costs SET euros = euros + 5");
    clock.wallMillis += 1000;
    first.execute("UPDATE costs SET euros = euros + 50");
    executeScript(first, CONVERT_COUNTER);
    assertLostValues("{euros=5}");
  }

  @Test
  void convertedIncrementIsNotListed() {
    createCosts("euros INTEGER COUNTER DEFAULT 0");
    first.execute("UPDATE costs SET euros = euros + 50");
    second.receiveFrom(first);
    clock.wallMillis += 1000;
    second.execute("UPDATE costs SET euros = euros + 5");
    executeScript(first, CONVERT_COUNTER);
    assertLostValues("{euros=5}");
  }

  @Test
  void onlyTheUnconvertedPartOfASessionIsListed() throws IOException {
    createCosts("euros INTEGER COUNTER DEFAULT 0");
    second.execute("UPDATE costs SET euros = euros + 50");
    first.receiveFrom(second);
    second.execute("UPDATE costs SET euros = euros - 5");
    executeScript(first, CONVERT_COUNTER);
    assertThat(TestSnapshot.build(first, 100).installInto(second)).isTrue();
    assertLostValues("{euros=-5}");
  }

  @Test
  void insertedCounterIsListedWithItsIncrements() {
    createCosts("euros INTEGER COUNTER DEFAULT 0");
    second.execute("INSERT INTO costs VALUES ('b', 2)");
    second.execute("UPDATE costs SET euros = euros + 5 WHERE id = 'b'");
    executeScript(first, CONVERT_COUNTER);
    assertLostValues("{euros=7}");
  }

  @Test
  void unconvertedResetIsListed() {
    createCosts("euros INTEGER COUNTER DEFAULT 0");
    second.execute("UPDATE costs SET euros = 0");
    executeScript(first, CONVERT_COUNTER);
    assertLostValues("{euros=0}");
  }

  @Test
  void syncedIncrementsAboveTheLimitOfSumsAreNotListed() {
    convertSyncedCounters(10_100);
    second.receiveFrom(first);
    assertThat(listConflicts(second)).isEmpty();
  }

  @Test
  void deleteListsNoConvertedIncrementAboveTheLimitOfSums() {
    convertSyncedCounters(10_100);
    // These keys are the last ones in text order.
    second.execute(
        "DELETE FROM costs WHERE id = '9998'",
        "UPDATE costs SET euros = euros + 1 WHERE id = '9999'");
    second.receiveFrom(first);
    assertThat(listConflicts(second)).containsExactly("OVERWRITTEN [9999]");
  }

  @Test
  void noConvertedIncrementIsListedAboveTheLimitOfSums() {
    convertSyncedCounters(12_000);
    second.execute("UPDATE costs SET euros = euros + 1 WHERE id LIKE '%0'");
    second.receiveFrom(first);
    assertThat(listConflicts(second).size()).isEqualTo(1_200);
  }

  @Test
  void snapshotOfARebuildListsOnlyTheUnconvertedAmountAboveTheLimitOfSums() {
    syncCounters(10_100);
    executeScript(
        first,
        "CREATE TABLE copy (id TEXT PRIMARY KEY NOT NULL, cents INTEGER); INSERT INTO copy SELECT id, euros * 100 FROM costs;"
            + "DROP TABLE costs; ALTER TABLE copy RENAME TO costs; INSERT INTO costs VALUES ('later', 1)");
    second.execute("UPDATE costs SET euros = euros + 2 WHERE id = '9999'");

    assertThat(TestSnapshot.build(first, 100_000).installInto(second)).isTrue();

    assertLostValues("{euros=2}");
    assertSyncedRows("SELECT sum(cents) FROM costs", "[[5050601]]");
  }

  private void convertSyncedCounters(int rowCount) {
    syncCounters(rowCount);
    executeScript(first, CONVERT_COUNTER);
  }

  private void syncCounters(int rowCount) {
    createCosts("euros INTEGER COUNTER DEFAULT 0");
    second.execute(withNumbers(rowCount) + "INSERT INTO costs SELECT n, 0 FROM numbers");
    second.execute("UPDATE costs SET euros = euros + 5");
    first.receiveFrom(second);
  }

  @Test
  void conversionByATriggerListsTheWrite() {
    createCosts("euros INTEGER, cents INTEGER, converted INTEGER");
    first.execute(
        "CREATE TRIGGER convert AFTER UPDATE OF converted ON costs BEGIN UPDATE costs SET cents = new.euros * 100; END");
    second.execute("UPDATE costs SET euros = 77");
    executeScript(first, "UPDATE costs SET converted = 1; DROP TRIGGER convert;" + DROP_EUROS);
    assertLostValues("{euros=77}");
  }

  @Test
  void generatedColumnThatReplacesItsInputListsTheWrite() {
    createCosts("euros INTEGER, total INTEGER AS (euros * 100)");
    second.execute("UPDATE costs SET euros = 77");
    executeScript(
        first,
        "CREATE TABLE copy (id TEXT PRIMARY KEY NOT NULL, euros INTEGER); INSERT INTO copy SELECT id, total FROM costs; DROP TABLE costs");
    assertLostValues("{euros=77}");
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
