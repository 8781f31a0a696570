package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.tables.snapshot.TestSnapshot;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The values and conflicts of columns that a migration computes, drops, renames or redefines. */
class MigratedValueTest extends TwoDeviceFixture {
  private static final String CHORES_WITH_FLAGS =
      "CREATE TABLE t (id INTEGER PRIMARY KEY, done, trashed); INSERT INTO t VALUES (1, 1, 0), (2, 0, 1)";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebuildWithTheLaterInputWins(boolean isFirstEditor) {
    assertLaterInputWins(isFirstEditor, "status");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebuildWithTheLaterInputWinsOverAnUnrelatedDefault(boolean isFirstEditor) {
    assertLaterInputWins(isFirstEditor, "status DEFAULT 'other'");
  }

  @Test
  void rebuildWithTheLaterInputWinsIfItsResultIsTheDefault() {
    assertLaterInputWins(false, "status DEFAULT 'open'");
  }

  private void assertLaterInputWins(boolean isFirstEditor, String columnDefinition) {
    executeSynced(CHORES_WITH_FLAGS);
    (isFirstEditor ? first : second).execute("UPDATE t SET done = 0");
    for (TestDevice device : List.of(first, second)) {
      rebuildTable(device, columnDefinition, "iif(done, 'done', 'open') FROM t");
    }
    assertSyncedRows("SELECT status FROM t", "[[open], [open]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowThatAnotherRunFiltersOutIsListed(boolean usesSnapshot) {
    executeSynced(CHORES_WITH_FLAGS);
    second.execute("UPDATE t SET trashed = 0");
    List.of(first, second)
        .forEach(device -> rebuildTable(device, "done", "done FROM t WHERE NOT trashed"));
    if (usesSnapshot) {
      first.receiveFrom(second);
      assertThat(TestSnapshot.build(first, 100).installInto(second)).isTrue();
    } else {
      second.receiveFrom(first);
    }
    assertThat(describeConflicts(second)).containsExactly("DELETED t[2]{trashed=0}");
    assertThat(describeConflicts(first)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebuildConvertsALaterEditToTheDefaultWithoutAConflict(boolean usesSnapshot) {
    executeSynced(CHORES_WITH_FLAGS);
    second.execute("UPDATE t SET done = 1 - done");
    convertOnBoth(true);
    if (usesSnapshot) {
      assertThat(TestSnapshot.build(first, 100).installInto(second)).isTrue();
    }
    assertSyncedRows("SELECT status FROM t", "[[open], [done]]");
    assertThat(describeConflicts(second)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editOfOneRunsResultListsNoEqualResultOfAnother(boolean isFirstEditor) {
    executeSynced(CHORES_WITH_FLAGS);
    executeSynced("UPDATE t SET done = 1");
    convertOnBoth(true);
    (isFirstEditor ? first : second).execute("UPDATE t SET status = 'late'");
    assertSyncedRows("SELECT status FROM t WHERE id = 2", "[[late]]");
    assertThat(describeConflicts(isFirstEditor ? second : first)).isEmpty();
  }

  @Test
  void editDirectlyAfterAConvertedInputIsStillListed() {
    executeSynced(CHORES_WITH_FLAGS);
    first.execute("UPDATE t SET done = 5 WHERE id = 1");
    second.receiveFrom(first);
    first.execute("UPDATE t SET trashed = 7 WHERE id = 1");
    for (TestDevice device : List.of(first, second)) {
      clock.wallMillis += 1000;
      rebuildTable(device, "status, trashed", "iif(done, 'done', 'open'), trashed FROM t");
    }
    second.execute("UPDATE t SET trashed = 8 WHERE id = 1");
    assertSyncedRows("SELECT trashed FROM t WHERE id = 1", "[[8]]");
    assertThat(describeConflicts(first)).containsExactly("OVERWRITTEN t[1]{trashed=7}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void defaultThatAnotherRunOfAnUpdateReplacesIsListed(boolean usesSnapshot) {
    executeSynced(CHORES_WITH_FLAGS);
    second.execute("UPDATE t SET done = 1 - done");
    convertOnBoth(false);
    if (usesSnapshot) {
      assertThat(TestSnapshot.build(first, 100).installInto(second)).isTrue();
    }
    assertSyncedRows("SELECT status FROM t", "[[done], [done]]");
    assertThat(describeConflicts(second)).containsExactly("OVERWRITTEN t[1]{done=0}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedMigrationListsNoSyncedEdit(boolean isRebuild) {
    executeSynced(CHORES_WITH_FLAGS);
    executeSynced("UPDATE t SET done = 0");
    convertOnBoth(isRebuild);
    second.execute("UPDATE t SET status = 'done'");
    assertSyncedRows("SELECT status FROM t", "[[done], [done]]");
    assertThat(describeConflicts(first)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET id = 5 WHERE id = 1",
        "UPDATE t SET id = 3 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 3",
        "REPLACE INTO t (id, name) VALUES (5, 'milk')",
        "INSERT INTO t (name) VALUES ('milk') ON CONFLICT DO UPDATE SET id = 5"
      })
  void updateOfAKeyKeepsDroppedColumns(String script) {
    String parent =
        "CREATE TABLE t (id INTEGER PRIMARY KEY, name UNIQUE, note, uses INTEGER COUNTER DEFAULT 0)";
    String child =
        "CREATE TABLE tags (item REFERENCES t ON UPDATE CASCADE, tag, color, PRIMARY KEY (item, tag))";
    executeSynced(
        parent
            + ";"
            + child
            + "; INSERT INTO t VALUES (1, 'milk', 'cold', 1), (2, 'tea', 'hot', 0); INSERT INTO tags VALUES (1, 'a', 'red')");
    ensureSchema(second, parent, child);
    executeSynced(
        "UPDATE t SET uses = uses + 2; ALTER TABLE t DROP note; ALTER TABLE t DROP uses; ALTER TABLE tags DROP color");
    executeSynced(script);
    assertThat(
            second.query(
                "SELECT name, note, uses, color FROM t LEFT JOIN tags ON item = id ORDER BY name"))
        .isEqualTo("[[milk, cold, 3, red], [tea, hot, 2, null]]");
  }

  @Test
  void newRowUnderAReusedKeyGetsNoDroppedValue() {
    String table = "CREATE TABLE t (id INTEGER PRIMARY KEY, name, note)";
    executeSynced(table + "; INSERT INTO t VALUES (1, 'milk', 'cold')");
    ensureSchema(second, table);
    executeSynced(
        "ALTER TABLE t DROP note; DELETE FROM t; INSERT INTO t VALUES (1, 'tea'); UPDATE t SET id = 2");
    assertThat(second.query("SELECT * FROM t")).isEqualTo("[[2, tea, null]]");
  }

  @Test
  void storedConflictFollowsMigrations() {
    executeSynced(CHORES_WITH_FLAGS);
    second.execute("UPDATE t SET done = 5, trashed = 6 WHERE id = 1");
    clock.wallMillis += 1000;
    executeSynced("UPDATE t SET done = 7, trashed = 7");
    executeSynced(
        "ALTER TABLE t RENAME done TO state; ALTER TABLE t RENAME trashed TO done; ALTER TABLE t RENAME TO u");
    assertThat(describeConflicts(second)).containsExactly("OVERWRITTEN u[1]{state=5, done=6}");
    executeSynced("ALTER TABLE u DROP done; ALTER TABLE u RENAME state TO done");
    second = second.reopen();
    assertThat(describeConflicts(second)).containsExactly("OVERWRITTEN u[1]{done=5, done$1=6}");
  }

  @Test
  void computedValueLosesToAnEditOfARowThatBothDevicesUpserted() {
    String upsert =
        "INSERT INTO t (id, %1$s) VALUES (1, '%2$s') ON CONFLICT DO UPDATE SET %1$s = excluded.%1$s";
    executeSynced("CREATE TABLE t (id INTEGER PRIMARY KEY, lunch, dinner)");
    second.execute(upsert.formatted("dinner", "Pizza"));
    clock.wallMillis += 1000;
    first.execute(upsert.formatted("lunch", "Soup"));
    rebuildTable(first, "lunch, dinner NOT NULL", "lunch, coalesce(dinner, 'none') FROM t");
    assertThat(first.query("SELECT dinner FROM t")).isEqualTo("[[none]]");
    assertThat(TestSnapshot.build(first, 100).installInto(second)).isTrue();
    assertSyncedRows("SELECT lunch, dinner FROM t", "[[Soup, Pizza]]");
  }

  @ParameterizedTest
  @CsvSource({
    "NOT NULL DEFAULT 0, NOT NULL DEFAULT 1, 0",
    "TEXT, TEXT DEFAULT 1, null",
    "DEFAULT (-2), BLOB, -2",
    "INTEGER COUNTER DEFAULT 3, INTEGER COUNTER DEFAULT 4, 3"
  })
  void changedDefaultChangesNoExistingRow(String formerSql, String newSql, String expected) {
    executeSynced("CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1)");
    second.execute("INSERT INTO t VALUES (2)");
    first.execute("ALTER TABLE t ADD flag " + formerSql);
    String expectedRows = "[[%1$s], [%1$s]]".formatted(expected);
    for (int round = 0; round < 2; round++) {
      rebuildTable(first, "flag " + newSql, "flag FROM t");
      assertThat(TestSnapshot.build(first, 100).installInto(second)).isTrue();
      second = second.reopen();
      assertSyncedRows("SELECT flag FROM t", expectedRows);
    }
    second.execute("INSERT INTO t (id) VALUES (3)");
    assertSyncedRows("SELECT count(DISTINCT quote(flag)) FROM t", "[[2]]");
  }

  @Test
  void rowWithoutAValueGetsTheDefaultOnceNullIsRefused() {
    executeSynced("CREATE TABLE t (id INTEGER PRIMARY KEY)");
    second.execute("INSERT INTO t VALUES (2)");
    first.execute("ALTER TABLE t ADD flag");
    rebuildTable(first, "flag DEFAULT 1", "flag FROM t");
    rebuildTable(first, "flag NOT NULL DEFAULT 1", "flag FROM t");
    assertSyncedRows("SELECT flag FROM t", "[[1]]");
  }

  @Test
  void changedDefaultChangesNoRowOfACoalescedColumn() {
    executeSynced("CREATE TABLE t (id INTEGER PRIMARY KEY)");
    second.execute("INSERT INTO t VALUES (2)");
    first.execute("ALTER TABLE t ADD flag DEFAULT 0");
    rebuildTable(first, "flag NOT NULL DEFAULT 1", "coalesce(flag, 0) FROM t");
    assertSyncedRows("SELECT flag FROM t", "[[0]]");
  }

  @Test
  void updateOfAKeyKeepsTheDefaultOfADroppedCounter() {
    String counter = "points INTEGER COUNTER DEFAULT 100";
    executeSynced(
        "CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1); ALTER TABLE t ADD "
            + counter);
    ensureSchema(second, "CREATE TABLE t (id INTEGER PRIMARY KEY, " + counter + ")");
    executeSynced(
        "UPDATE t SET points = points - 5; ALTER TABLE t DROP points; UPDATE t SET id = 2");
    assertThat(second.query("SELECT * FROM t")).isEqualTo("[[2, 95]]");
  }

  @Test
  void valueComputedFromASeedLosesToAnInsertIfAbsent() {
    executeSynced("CREATE TABLE t (id INTEGER PRIMARY KEY, amount)");
    first.runTransaction(
        transaction ->
            transaction.seed(
                first.database.parseStatement("INSERT INTO t VALUES (1, NULL)"), List.of()));
    rebuildTable(first, "amount NOT NULL", "coalesce(amount, 0) FROM t");
    second.execute("INSERT OR IGNORE INTO t VALUES (1, 7)");
    assertSyncedRows("SELECT amount FROM t", "[[7]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editThatAnotherRunRevertsInAnExistingColumnIsListed(boolean isRebuild) {
    executeSynced(CHORES_WITH_FLAGS);
    second.execute("UPDATE t SET done = 0");
    for (TestDevice device : List.of(first, second)) {
      if (isRebuild) {
        rebuildTable(device, "trashed", "iif(done, 2, trashed) FROM t");
      } else {
        executeScript(device, "UPDATE t SET trashed = 2 WHERE done; ALTER TABLE t DROP done");
      }
    }
    assertSyncedRows("SELECT trashed FROM t", "[[2], [1]]");
    assertThat(describeConflicts(second)).containsExactly("OVERWRITTEN t[1]{done=0}");
  }

  @Test
  void revertedEditIsListedWithTheOtherLossesOfItsRow() {
    executeSynced(CHORES_WITH_FLAGS);
    second.execute("UPDATE t SET done = 0");
    String script =
        "ALTER TABLE t ADD status; UPDATE t SET status = 'done' WHERE done; UPDATE t SET trashed = %d WHERE id = 1; ALTER TABLE t DROP done";
    executeScript(second, script.formatted(2));
    clock.wallMillis += 1000;
    executeScript(first, script.formatted(3));
    assertSyncedRows("SELECT status, trashed FROM t WHERE id = 1", "[[done, 3]]");
    assertThat(describeConflicts(second))
        .singleElement()
        .asString()
        .contains("done=0", "trashed=2");
  }

  @ParameterizedTest
  @CsvSource({"false, false, 1000", "true, false, 1000", "true, true, 1000", "true, false, 0"})
  void editOfAnotherColumnListsNoConvertedEdit(
      boolean usesSnapshot, boolean restarts, long delayMillis) {
    executeSynced(CHORES_WITH_FLAGS);
    first.execute("UPDATE t SET trashed = 5");
    second.execute("UPDATE t SET done = 1 WHERE id = 2");
    clock.wallMillis += delayMillis;
    first = restarts ? first.reopen() : first;
    convertOnBoth(false);
    if (usesSnapshot) {
      assertThat(TestSnapshot.build(first, 100).installInto(second)).isTrue();
    }
    assertSyncedRows("SELECT status, trashed FROM t", "[[done, 5], [done, 5]]");
    assertThat(describeConflicts(second)).isEmpty();
  }

  @Test
  void rebuildsThatConvertEditsOfTwoColumnsListNeither() {
    editTwoNullColumns();
    for (TestDevice device : List.of(first, second)) {
      rebuildTable(device, "minutes, cents", "hours * 60, price * 100 FROM t");
    }
    assertBothEditsAreConverted();
  }

  @Test
  @ExpectedToFail("The merge does not know from which column an UPDATE has computed a value")
  void updatesThatConvertEditsOfTwoColumnsListNeither() {
    editTwoNullColumns();
    convertTwoColumnsOnBoth("minutes = hours * 60, cents = price * 100");
    assertBothEditsAreConverted();
  }

  @Test
  void updatesThatRevertEditsOfTwoColumnsListBoth() {
    editTwoNullColumns();
    convertTwoColumnsOnBoth("minutes = iif(price, NULL, 60), cents = iif(hours, NULL, 200)");
    assertSyncedRows("SELECT minutes, cents FROM t", "[[60, 200]]");
    assertThat(describeConflicts(first)).containsExactly("OVERWRITTEN t[1]{hours=1}");
    assertThat(describeConflicts(second)).containsExactly("OVERWRITTEN t[1]{price=2}");
  }

  @Test
  void changedDefaultChangesNoRowOfACastColumn() {
    executeSynced("CREATE TABLE t (id INTEGER PRIMARY KEY)");
    second.execute("INSERT INTO t VALUES (2)");
    first.execute("ALTER TABLE t ADD flag INTEGER DEFAULT 0");
    rebuildTable(first, "flag BOOLEAN NOT NULL DEFAULT 1", "CAST(flag AS BOOLEAN) FROM t");
    assertSyncedRows("SELECT flag FROM t", "[[0]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "TEXT DEFAULT '1.5' | INTEGER DEFAULT 7 | CAST(size AS INTEGER) FROM t | 1",
        "TEXT DEFAULT '1.5' | INTEGER DEFAULT 7 | coalesce(size, 0) FROM t | 1.5",
        "TEXT DEFAULT 'none' | REAL DEFAULT 7 | ifnull(CAST(size AS REAL), 2) FROM t | 0.0",
        "REAL DEFAULT 2 | TEXT DEFAULT 'a' | CAST(size AS VARCHAR(9)) FROM t | '2.0'",
        "REAL DEFAULT -2.5 | TEXT DEFAULT 'a' | CAST(n AS TEXT) FROM (SELECT id, CAST(size AS INT) AS n FROM t) | '-2'"
      })
  void changedDefaultChangesNoRowOfAConvertedColumn(
      String formerType, String type, String querySql, String expectedLiteral) {
    executeSynced("CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1)");
    second.execute("INSERT INTO t VALUES (2)");
    first.execute("ALTER TABLE t ADD size " + formerType);
    rebuildTable(first, "size " + type, querySql);
    assertSyncedRows("SELECT quote(size) FROM t", "[[%1$s], [%1$s]]".formatted(expectedLiteral));
  }

  private void editTwoNullColumns() {
    executeSynced(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, hours, price); INSERT INTO t (id) VALUES (1)");
    clock.wallMillis += 1000;
    first.execute("UPDATE t SET hours = 1");
    clock.wallMillis += 1000;
    second.execute("UPDATE t SET price = 2");
    clock.wallMillis += 1000;
  }

  private void convertTwoColumnsOnBoth(String assignmentsSql) {
    for (TestDevice device : List.of(first, second)) {
      executeScript(
          device,
          "ALTER TABLE t ADD minutes; ALTER TABLE t ADD cents; UPDATE t SET "
              + assignmentsSql
              + "; ALTER TABLE t DROP hours; ALTER TABLE t DROP price");
    }
  }

  private void assertBothEditsAreConverted() {
    assertSyncedRows("SELECT minutes, cents FROM t", "[[60, 200]]");
    assertThat(describeConflicts(first)).isEmpty();
    assertThat(describeConflicts(second)).isEmpty();
  }

  private void convertOnBoth(boolean isRebuild) {
    for (TestDevice device : List.of(first, second)) {
      if (isRebuild) {
        rebuildTable(device, "status DEFAULT 'open'", "iif(done, 'done', 'open') FROM t");
      } else {
        executeScript(
            device,
            "ALTER TABLE t ADD status DEFAULT 'open'; UPDATE t SET status = 'done' WHERE done; ALTER TABLE t DROP done");
      }
    }
  }

  private static void rebuildTable(TestDevice device, String columnsSql, String querySql) {
    device.execute(
        "CREATE TABLE copy (id INTEGER PRIMARY KEY, " + columnsSql + ")",
        "INSERT INTO copy SELECT id, " + querySql,
        "DROP TABLE t",
        "ALTER TABLE copy RENAME TO t");
  }

  private static List<String> describeConflicts(TestDevice device) {
    return device.database.listConflicts().stream()
        .map(
            conflict ->
                conflict.kind()
                    + " "
                    + conflict.table()
                    + conflict.primaryKey()
                    + conflict.lostValues())
        .toList();
  }

  @Test
  void valueComputedFromASeedReachesEveryMemberBesideAnEdit() {
    executeSynced("CREATE TABLE t (id INTEGER PRIMARY KEY, amount, note)");
    first.runTransaction(
        transaction ->
            transaction.seed(
                first.database.parseStatement("INSERT INTO t VALUES (1, NULL, 'a')"), List.of()));
    second.receiveFrom(first);
    second.execute("UPDATE t SET note = 'b'");
    rebuildTable(first, "amount NOT NULL, note", "coalesce(amount, 0), note FROM t");

    assertSyncedRows("SELECT amount, note FROM t", "[[0, b]]");
    assertThat(listConflicts(second)).isEmpty();
  }
}
