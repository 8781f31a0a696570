package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.tables.merge.DropRetention;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.snapshot.TestSnapshot;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The races that give a wrong answer with a hand-written migration, each with a named one. */
class NamedMigrationRaceTest extends TwoDeviceFixture {
  private static final String TO_MINUTES =
      "ALTER TABLE t ADD minutes; UPDATE t SET minutes = hours * 60";
  private static final String REBUILD =
      "CREATE TABLE copy (id INTEGER PRIMARY KEY, %s); INSERT INTO copy SELECT id, %s FROM t;"
          + " DROP TABLE t; ALTER TABLE copy RENAME TO t";

  @Test
  void writeThatMissesAnUpdateOfAllRowsIsConverted() {
    executeSynced("CREATE TABLE t (id INTEGER PRIMARY KEY, amount)");
    first.migrate("2", "ALTER TABLE t RENAME amount TO cents; UPDATE t SET cents = cents * 100");
    second.execute("INSERT INTO t VALUES (1, 7)");

    assertMigratedRows("SELECT cents FROM t", "[[700]]");
  }

  @Test
  void updateAfterASkippedVersionUsesTheGroupColumn() {
    String table = "CREATE TABLE t (id INTEGER PRIMARY KEY, color TEXT)";
    String replaceColor =
        "ALTER TABLE t ADD code INTEGER; UPDATE t SET code = length(color);"
            + " ALTER TABLE t DROP color; ALTER TABLE t RENAME code TO color";
    executeSynced(table + "; INSERT INTO t VALUES (1, 'red')");
    ensureSchema(second, table);
    first.migrate("2", replaceColor);
    second.receiveFrom(first);
    second = second.reopen();

    second.migrate("2", replaceColor);
    second.migrate("3", "UPDATE t SET color = color * 2");

    assertMigratedRows("SELECT color FROM t", "[[6]]");
  }

  @Test
  void rebuildWithTheLaterInputWinsIfItsResultIsTheDefault() {
    executeSynced("CREATE TABLE t (id INTEGER PRIMARY KEY, done); INSERT INTO t VALUES (1, 1)");
    second.execute("UPDATE t SET done = 0");

    migrateBoth(REBUILD.formatted("status DEFAULT 'open'", "iif(done, 'done', 'open')"));

    assertMigratedRows("SELECT status FROM t", "[[open]]");
  }

  @Test
  void valueComputedFromASeedLosesToAnInsertIfAbsent() {
    executeSynced("CREATE TABLE t (id INTEGER PRIMARY KEY, amount)");
    first.runTransaction(
        transaction ->
            transaction.seed(
                first.database.parseStatement("INSERT INTO t VALUES (1, NULL)"), List.of()));
    first.migrate("2", REBUILD.formatted("amount NOT NULL", "coalesce(amount, 0)"));
    second.execute("INSERT OR IGNORE INTO t VALUES (1, 7)");

    assertMigratedRows("SELECT amount FROM t", "[[7]]");
  }

  @Test
  void changedDefaultChangesNoRowOfACastTextColumn() {
    executeSynced("CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1)");
    second.execute("INSERT INTO t VALUES (2)");
    first.migrate("2", "ALTER TABLE t ADD size TEXT DEFAULT '1.5'");
    first.migrate("3", REBUILD.formatted("size INTEGER DEFAULT 7", "CAST(size AS INTEGER)"));

    assertMigratedRows("SELECT size FROM t", "[[1], [1]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editsOfTwoConvertedColumnsListNoConflict(boolean usesSnapshot) {
    executeSynced(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, hours, price); INSERT INTO t (id) VALUES (1)");
    clock.wallMillis += 1000;
    first.execute("UPDATE t SET hours = 1");
    clock.wallMillis += 1000;
    second.execute("UPDATE t SET price = 2");

    migrateBoth(
        "ALTER TABLE t ADD minutes; ALTER TABLE t ADD cents;"
            + " UPDATE t SET minutes = hours * 60, cents = price * 100;"
            + " ALTER TABLE t DROP hours; ALTER TABLE t DROP price");
    if (usesSnapshot) {
      assertThat(TestSnapshot.build(first, 100).installInto(second)).isTrue();
    }

    assertMigratedRows("SELECT minutes, cents FROM t", "[[60, 200]]");
  }

  @Test
  @ExpectedToFail("The later rebuild sets all names, also those that it did not change")
  void rebuildUndoesNoConcurrentRename() {
    executeSynced("CREATE TABLE t (id INTEGER PRIMARY KEY, amount); INSERT INTO t VALUES (1, 7)");
    first.migrate("rename", "ALTER TABLE t RENAME amount TO price");
    clock.wallMillis += 1000;
    second.migrate("rebuild", REBUILD.formatted("amount NOT NULL", "amount"));

    assertMigratedRows("SELECT price FROM t", "[[7]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        TO_MINUTES + "; DELETE FROM t WHERE minutes < 120 | minutes",
        "UPDATE t SET hours = hours * 60; DELETE FROM t WHERE hours < 120 | hours"
      })
  void deleteEvaluatesTheConvertedValueOfALateEdit(String script, String column) {
    executeSynced(
        "CREATE TABLE t (id TEXT PRIMARY KEY, hours); INSERT INTO t VALUES ('long', 1), ('short', 1)");
    second.execute("UPDATE t SET hours = iif(id = 'long', 3, 0)");
    clock.wallMillis += 1000;
    first.migrate("2", script);

    TestSnapshot.build(first, 100).installInto(second);

    assertMigratedRows("SELECT id, " + column + " FROM t", "[[long, 180]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateEditReachesTheCopyOfAMovedRow(boolean usesSnapshot) {
    executeSynced(
        "CREATE TABLE t (id TEXT PRIMARY KEY, is_old, note, total INTEGER COUNTER DEFAULT 0); INSERT INTO t VALUES ('edited', 1, 'a', 5), ('kept', 1, 'b', 5), ('deleted', 1, 'c', 5)");
    second.execute(
        "UPDATE t SET note = 'edit', total = total + 1 WHERE id = 'edited'",
        "UPDATE t SET is_old = 0 WHERE id = 'kept'",
        "DELETE FROM t WHERE id = 'deleted'");
    clock.wallMillis += 1000;
    first.migrate(
        "2",
        "CREATE TABLE archive (id TEXT PRIMARY KEY, note, total); INSERT INTO archive SELECT id, note, total FROM t WHERE is_old; DELETE FROM t WHERE is_old");

    if (usesSnapshot) {
      TestSnapshot.build(first, 100).installInto(second);
    }

    exchangeAndMigrate();

    assertSyncedRows("SELECT * FROM archive", "[[edited, edit, 6]]");
    assertSyncedRows("SELECT id FROM t", "[[kept]]");
  }

  @Test
  void deletedRowLeavesTheStateAfterItsRetention() {
    executeSynced(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, is_old, note); INSERT INTO t VALUES (1, 1, 'secret')");
    first.migrate("2", "DELETE FROM t WHERE is_old");
    DropRetention retention = first.database.getDropRetention();
    long endMillis = clock.wallMillis + DropRetention.RETENTION_MILLIS;
    assertThat(retention.findExpiredTable(clock.wallMillis, clock.wallMillis)).isNull();
    ByteString tableId = retention.findExpiredTable(endMillis, endMillis);

    // The second batch finds no further row.
    for (int batch = 0; batch < 2; batch++) {
      first.runTransaction(transaction -> transaction.purgeDroppedRows(retention, tableId));
    }
    exchangeAndMigrate();

    for (TestDevice device : List.of(first, second)) {
      RowState state =
          device
              .database
              .getTableStore()
              .getRows(tableId)
              .readState(RowKeys.encodeKey(List.of(1L)));
      assertThat(state.isVisible()).isFalse();
      assertThat(state.listColumns()).isEmpty();
    }
    assertThat(retention.listRetainedTables()).isEmpty();
  }

  @Test
  void rebuildThatOmitsARowForOutdatedValuesIsReverted() {
    executeSynced(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, amount); INSERT INTO t VALUES (1, 0), (2, 0)");
    second.execute("UPDATE t SET amount = 7 WHERE id = 1");
    clock.wallMillis += 1000;
    first.migrate(
        "2",
        "CREATE TABLE copy (id INTEGER PRIMARY KEY, amount); INSERT INTO copy SELECT * FROM t WHERE amount > 0; DROP TABLE t; ALTER TABLE copy RENAME TO t");

    assertMigratedRows("SELECT * FROM t", "[[1, 7]]");
    assertThat(first.database.findLastChange("t", List.of(1L)).author()).isEqualTo(second.id);
    assertThat(first.database.findLastChange("t", List.of(2L)).author()).isEqualTo(first.id);
  }

  @Test
  void revertedDeleteKeepsAConcurrentIncrement() {
    executeSynced(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, is_old, total INTEGER COUNTER DEFAULT 0);"
            + " INSERT INTO t VALUES (1, 1, 5)");
    first.execute("UPDATE t SET is_old = 0");
    clock.wallMillis += 1000;
    second.migrate("2", "DELETE FROM t WHERE is_old");
    first.execute("UPDATE t SET total = total + 1");
    second.receiveFrom(first);
    second.migrateLateRows();

    assertMigratedRows("SELECT total FROM t", "[[6]]");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void lateEditThatLosesToAnEditOfItsResultIsListed(boolean authorMigrates, boolean usesSnapshot) {
    executeSynced("CREATE TABLE t (id INTEGER PRIMARY KEY, hours); INSERT INTO t VALUES (1, 1)");
    second.execute("UPDATE t SET hours = 2");
    clock.wallMillis += 60_000;
    if (authorMigrates) {
      second.migrate("2", TO_MINUTES);
    }
    first.migrate("2", TO_MINUTES);
    first.execute("UPDATE t SET minutes = 30");

    if (usesSnapshot) {
      TestSnapshot.build(first, 100).installInto(second);
    }
    exchangeAndMigrate();

    assertSyncedRows("SELECT minutes FROM t", "[[30]]");
    assertThat(second.database.listConflicts())
        .extracting(conflict -> conflict.kind() + " " + conflict.lostValues())
        .containsExactly("OVERWRITTEN {hours=2}");
    assertThat(listConflicts(first)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void lateEditIsListedFromASnapshotThatHasIt(boolean authorMigrates, boolean isConverted) {
    executeSynced("CREATE TABLE t (id INTEGER PRIMARY KEY, hours); INSERT INTO t VALUES (1, 1)");
    second.execute("UPDATE t SET hours = 2");
    clock.wallMillis += 60_000;
    first.migrate("2", TO_MINUTES);
    first.execute("UPDATE t SET minutes = 30");
    first.receiveFrom(second);
    if (isConverted) {
      first.migrateLateRows();
    }
    if (authorMigrates) {
      second.migrate("2", TO_MINUTES);
    }

    TestSnapshot.build(first, 100).installInto(second);
    exchangeAndMigrate();

    assertThat(second.database.listConflicts())
        .extracting(conflict -> conflict.kind() + " " + conflict.lostValues())
        .containsExactly("OVERWRITTEN {hours=2}");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void editOfAResultListsNoInputThatItHasSeen(boolean authorMigrates, boolean usesSnapshot) {
    executeSynced("CREATE TABLE t (id INTEGER PRIMARY KEY, hours); INSERT INTO t VALUES (1, 1)");
    second.execute("UPDATE t SET hours = 2");
    first.receiveFrom(second);
    clock.wallMillis += 60_000;
    if (authorMigrates) {
      second.migrate("2", TO_MINUTES);
    }
    first.migrate("2", TO_MINUTES);
    first.execute("UPDATE t SET minutes = 30");

    if (usesSnapshot) {
      TestSnapshot.build(first, 100).installInto(second);
    }
    exchangeAndMigrate();

    assertThat(listConflicts(second)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "total = total + 1 | true  | [[initial, 8]]",
        "total = total + 1 | false | [[initial, 8]]",
        "note = 'edited'   | false | [[edited, 7]]",
        "note = 'edited'   | true  | [[edited, 7]]"
      })
  void revertedDeleteKeepsTheEditOfAThirdDevice(
      String assignment, boolean precedesInput, String expectedRows, @TempDir Path directory) {
    executeSynced(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, is_old, note, total INTEGER COUNTER DEFAULT 0);"
            + " INSERT INTO t VALUES (1, 1, 'initial', 5)");
    first.execute("UPDATE t SET total = total + 2");
    try (TestDevice third =
        new TestDevice(directory, new Environment(clock, new Random(2), new VirtualScheduler()))) {
      third.receiveFrom(first);
      clock.wallMillis += 1000;
      third.execute("UPDATE t SET " + assignment);
      if (precedesInput) {
        clock.wallMillis += 1000;
        second.execute("UPDATE t SET is_old = 2");
      }
      clock.wallMillis += 1000;
      first.execute("UPDATE t SET is_old = 0");
      second.migrate("2", "DELETE FROM t WHERE is_old");
      exchangeAndMigrate();

      third.receiveFrom(second);
      third.receiveFrom(first);
      third.migrateLateRows();
      first.receiveFrom(third);

      assertThat(first.query("SELECT note, total FROM t")).isEqualTo(expectedRows);
      assertThat(third.query("SELECT note, total FROM t")).isEqualTo(expectedRows);
      assertThat(listConflicts(third)).isEmpty();
    }
  }

  @Test
  void concurrentRevertsOfOneDeleteKeepBothEdits(@TempDir Path directory) {
    executeSynced(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, a, b, c); INSERT INTO t VALUES (1, 1, 1, 1)");
    try (TestDevice third =
        new TestDevice(directory, new Environment(clock, new Random(2), new VirtualScheduler()))) {
      third.receiveFrom(first);
      first.execute("UPDATE t SET a = 0");
      third.execute("UPDATE t SET b = 0");
      clock.wallMillis += 1000;
      second.execute("UPDATE t SET c = 2");
      second.migrate("2", "DELETE FROM t WHERE a AND b AND c");
      for (TestDevice device : List.of(first, third)) {
        device.receiveFrom(second);
        device.migrateLateRows();
      }

      first.receiveFrom(third);
      third.receiveFrom(first);
      first.migrateLateRows();
      third.migrateLateRows();

      assertThat(first.query("SELECT a, b, c FROM t")).isEqualTo("[[0, 0, 2]]");
      assertThat(third.query("SELECT a, b, c FROM t")).isEqualTo("[[0, 0, 2]]");
    }
  }

  private void migrateBoth(String script) {
    for (TestDevice device : List.of(first, second)) {
      clock.wallMillis += 1000;
      device.migrate("2", script);
    }
  }

  private void assertMigratedRows(String sql, String expectedRows) {
    exchangeAndMigrate();
    ensureSchema(first);
    ensureSchema(second);
    assertSyncedRows(sql, expectedRows);
    assertThat(listConflicts(first)).isEmpty();
    assertThat(listConflicts(second)).isEmpty();
  }

  @Test
  void writesAfterAnotherMigrationOfTheSameOrdinalAreConverted() {
    executeSynced(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, v, n INTEGER COUNTER DEFAULT 0); INSERT INTO t VALUES (1, 1, 1)");
    first.migrate("units", "UPDATE t SET v = v * 60, n = n * 10");
    clock.wallMillis += 1000;
    second.migrate("other", "CREATE TABLE u (id INTEGER PRIMARY KEY)");
    second.execute("INSERT INTO t VALUES (2, 2, 2)", "UPDATE t SET v = 3, n = n + 2 WHERE id = 1");

    assertMigratedRows("SELECT * FROM t", "[[1, 180, 30], [2, 120, 20]]");
  }

  @Test
  void olderVersionsUpdateOfAKeyKeepsTheIncrementsOfANewerOne() {
    String table = "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER COUNTER DEFAULT 0)";
    executeSynced(table + "; INSERT INTO t VALUES (1, 1)");
    ensureSchema(second, table);
    first.migrate("units", "UPDATE t SET n = n * 10");
    first.execute("UPDATE t SET n = n + 5");
    second.receiveFrom(first);

    second.execute("UPDATE t SET id = 9");
    second.execute("UPDATE t SET n = n + 1");
    exchangeAndMigrate();

    assertThat(first.query("SELECT * FROM t")).isEqualTo("[[9, 25]]");
  }
}
