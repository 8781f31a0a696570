package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.tables.sql.ParsedStatement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys that an INSERT omits, tables without a key, and keys of any declared type. */
class AssignedKeyTest extends TwoDeviceFixture {
  private static final String NOTES =
      "CREATE TABLE notes (id INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL, body TEXT)";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO notes (body) VALUES ('a')",
        "INSERT INTO notes VALUES (NULL, 'a')",
        "INSERT INTO notes DEFAULT VALUES",
        "INSERT OR ABORT INTO `notes` (`id`,`body`) VALUES (nullif(0, 0),'a')",
        "INSERT OR IGNORE INTO notes SELECT NULL, 'a'",
        "REPLACE INTO notes(body) VALUES ('a')",
        "INSERT INTO notes AS n (rowid, body) VALUES (NULL, 'a') RETURNING id"
      })
  void offlineInsertsInOneMillisecondKeepAllRows(String insert) {
    first.execute(NOTES, insert, insert);
    second.execute(NOTES, insert);

    assertSyncedRows("SELECT count(*), min(id = rowid) FROM notes", "[[3, 1]]");
    assertThat(first.database.listConflicts()).isEmpty();
  }

  @Test
  void keyOfATableWithoutRowidTakesItsConstantDefault() {
    String definition =
        "CREATE TABLE %s (id INTEGER PRIMARY KEY DEFAULT 1 CHECK (id = 1), theme TEXT)";
    // Earlier versions stored the definition without the table option.
    first.execute(
        definition.formatted("stored"), definition.formatted("created") + " WITHOUT ROWID");
    ensureSchema(first, definition.formatted("stored") + " WITHOUT ROWID");
    first.execute(
        "INSERT INTO stored (theme) VALUES ('dark')",
        "INSERT INTO created (theme) VALUES ('dark')",
        "REPLACE INTO created (theme) VALUES ('light')");
    assertSyncedRows("SELECT * FROM stored, created", "[[1, dark, 1, light]]");
  }

  @Test
  void keysGrowWithTimeAndUnderAClockThatMovesBack() {
    first.execute(NOTES, "INSERT INTO notes (body) VALUES ('a'), ('b')");
    clock.wallMillis += 2_000;
    second.execute(NOTES, "INSERT INTO notes (body) VALUES ('c')");
    clock.wallMillis = 0;
    second.execute("INSERT INTO notes (body) VALUES ('d')");
    clock.wallMillis = Long.MAX_VALUE;
    first.execute("INSERT INTO notes (body) VALUES ('e')");

    assertSyncedRows("SELECT body FROM notes ORDER BY id", "[[a], [b], [c], [d], [e]]");
  }

  @Test
  void lastInsertRowidBelongsToTheTransaction() {
    first.execute(
        NOTES,
        "INSERT INTO notes (body) VALUES ('a')",
        "INSERT INTO notes (body) VALUES (last_insert_rowid())");

    assertSyncedRows("SELECT a.body FROM notes a JOIN notes b ON a.id = b.body", "[[a]]");
    assertThatThrownBy(() -> first.execute("SELECT last_insert_rowid()"))
        .hasMessageContaining("same transaction");
  }

  @Test
  void seedNeedsAFixedKey() {
    first.execute(NOTES);
    ParsedStatement seed = ParsedStatement.parse("INSERT INTO notes (body) VALUES ('a')");

    assertThatThrownBy(() -> first.runTransaction(transaction -> transaction.seed(seed, List.of())))
        .hasMessageContaining("fixed primary key");
  }

  @Test
  void tableWithoutAKeyMergesByItsHiddenKey() {
    first.execute("CREATE TABLE log (oid, level)", "INSERT INTO log VALUES ('a', 1), ('a', 1)");
    second.receiveFrom(first);
    first.execute(
        "ALTER TABLE log ADD note",
        "UPDATE log SET level = 2 WHERE rowid = (SELECT min(rowid) FROM log)");
    second.execute("UPDATE log SET oid = 'b'", "INSERT INTO log VALUES ('c', 3)");

    assertSyncedRows(
        "SELECT * FROM log ORDER BY level", "[[b, 1, null], [b, 2, null], [c, 3, null]]");
    assertSyncedRows("SELECT rowid FROM log", first.query("SELECT rowid FROM log"));
    first.execute("DROP TABLE log");
    second.receiveFrom(first);
    assertThat(second.database.getCatalog().getVisibleTables()).isEmpty();
  }

  @Test
  void keysOfOtherTypesFollowTheirAffinity() {
    first.execute(
        "CREATE TABLE typed (id UUID PRIMARY KEY)",
        "CREATE TABLE untyped (id PRIMARY KEY)",
        "INSERT INTO typed VALUES ('7'), ('2024-01-31'), (x'01'), ('1e')",
        "INSERT INTO untyped VALUES (7), ('7')");

    assertSyncedRows(
        "SELECT quote(id) FROM typed ORDER BY id", "[[7], ['1e'], ['2024-01-31'], [X'01']]");
    assertSyncedRows("SELECT quote(id) FROM untyped ORDER BY id", "[[7], ['7']]");
    assertThatThrownBy(() -> first.execute("INSERT INTO typed VALUES ('1.5')"))
        .hasMessageContaining("INTEGER, TEXT or BLOB");
  }

  @Test
  void onlyAnExtendedDefinitionNeedsTheNewPayloadFormat() {
    first.execute(NOTES, "INSERT INTO notes (body) VALUES ('a')");
    first.execute("CREATE TABLE log (line)");
    first.execute("INSERT INTO log VALUES ('a')");
    assertThat(first.commits)
        .extracting(commit -> (int) commit.payload().byteAt(0))
        .containsExactly(1, 4, 1);

    second.database.applyCommit(first.id, first.commits.get(1).payload().substring(1), false);
    second.execute();
    assertThat(listConflicts(second)).containsExactly("INVALID_COMMIT []");
  }

  @Test
  void textReferencesANumericKey() {
    first.execute(
        "CREATE TABLE parents (id NUMERIC COMMENT 'a key' PRIMARY KEY)",
        "CREATE TABLE children (parent TEXT REFERENCES parents ON DELETE CASCADE)",
        "INSERT INTO parents VALUES (1)",
        "INSERT INTO children VALUES ('01')",
        "DELETE FROM parents");

    assertSyncedRows("SELECT count(*) FROM children", "[[0]]");
  }
}
