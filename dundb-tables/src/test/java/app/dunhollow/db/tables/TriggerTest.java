package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.Tokenizer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A trigger runs once, on the writing device, and cannot harm a merge or a transaction. */
class TriggerTest extends TwoDeviceFixture {
  private static final String INSERT = "INSERT INTO chores (title) VALUES ('x')";

  @ParameterizedTest
  @ValueSource(strings = {"ABORT", "FAIL", "ROLLBACK"})
  void raisedErrorUndoesOnlyItsStatement(String policy) {
    first.execute(
        CHORES,
        "CREATE TRIGGER limited AFTER INSERT ON chores WHEN NEW.points > 5 BEGIN SELECT RAISE("
            + policy
            + ", 'too many'); END");
    first.runTransaction(
        transaction -> {
          transaction.execute(ParsedStatement.parse(INSERT), List.of());
          assertThatThrownBy(
                  () ->
                      transaction.execute(
                          ParsedStatement.parse(
                              "INSERT INTO chores VALUES ('a', 'y', 1), ('b', 'z', 6)"),
                          List.of()))
              .hasMessage("too many");
        });

    assertSyncedRows("SELECT title FROM chores", "[[x]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM missing",
        "SELECT NEW.missing",
        "SELECT missing FROM chores",
        "SELECT NEW.rowid",
        "UPDATE '_dundb_visible' SET state = NULL",
        "UPDATE chores SET 'rowid' = 7"
      })
  void invalidTriggerFailsItsWritesButNoMerge(String statement) {
    first.execute(
        CHORES, "CREATE TRIGGER broken AFTER INSERT ON chores BEGIN " + statement + "; END");
    second.execute(CHORES, INSERT);

    assertThatThrownBy(() -> first.execute(INSERT))
        .hasMessageStartingWith("Trigger broken: no such");
    first.execute("DELETE FROM chores");
    assertSyncedRows("SELECT count(*) FROM chores", "[[1]]");
    second.execute("DROP TRIGGER broken", INSERT);
    assertSyncedRows("SELECT count(*) FROM chores", "[[2]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT id FROM (SELECT old.id)                                              | 7
          SELECT d.id + d.size FROM (SELECT abs(old.id), old.id, new.size) AS d       | 9
          WITH d AS (SELECT DISTINCT new.id UNION SELECT id FROM parts) SELECT sum(id) FROM d | 10
          SELECT id FROM (SELECT old.id FROM parts WHERE id = 2)                      | 7
          SELECT id + weight FROM (SELECT old.id, weight FROM parts ORDER BY id DESC LIMIT 1) | 27
          SELECT count(*) FROM (SELECT old.size FROM parts WHERE weight = size)       | 1
          SELECT d.size + w FROM (SELECT ALL old.size, weight w FROM parts WHERE weight = size) d | 11
          SELECT d.size + id FROM (SELECT old.size, new.id WHERE size = 10) d         | 8
          SELECT id FROM (SELECT old.id FROM (SELECT 2 AS id) WHERE id = 2)           | 7
          WITH p AS (SELECT * FROM parts), d AS (SELECT old.id, p.weight FROM p ORDER BY id DESC LIMIT 1) SELECT id + weight FROM d | 27
          """)
  void oldAndNewKeepTheirColumnNamesInASubquery(String query, int expected) {
    first.execute(
        "CREATE TABLE boxes (id INTEGER PRIMARY KEY, size INTEGER)",
        "CREATE TABLE parts (id INTEGER PRIMARY KEY, weight INTEGER)",
        "CREATE TABLE totals (size INTEGER PRIMARY KEY, total INTEGER)",
        "INSERT INTO boxes VALUES (7, 1)",
        "INSERT INTO parts VALUES (1, 10), (2, 20)",
        "INSERT INTO totals VALUES (10, 0)",
        "CREATE TRIGGER resized AFTER UPDATE ON boxes BEGIN UPDATE totals SET total = ("
            + query
            + "); END",
        "UPDATE boxes SET size = 2");
    assertThat(first.query("SELECT total FROM totals")).isEqualTo("[[" + expected + "]]");
  }

  @Test
  void oldKeepsItsColumnNameInASubqueryThatFiltersAViewByThatName() {
    first.execute(
        "CREATE TABLE boxes (id INTEGER PRIMARY KEY)",
        "CREATE TABLE removed (box_id INTEGER PRIMARY KEY)",
        "CREATE VIEW settings AS SELECT 1 AS id",
        "CREATE TRIGGER logged AFTER DELETE ON boxes BEGIN INSERT INTO removed SELECT id FROM (SELECT old.id FROM settings WHERE id = 1); END",
        "INSERT INTO boxes VALUES (7)",
        "DELETE FROM boxes");
    assertThat(first.query("SELECT * FROM removed")).isEqualTo("[[7]]");
  }

  @Test
  @ExpectedToFail("An alias would hide the outer column, and an asterisk prevents a column list")
  void oldKeepsItsColumnNameBesideAnAsteriskInACorrelatedSubquery() {
    first.execute(
        "CREATE TABLE boxes (id INTEGER PRIMARY KEY, total)",
        "CREATE TRIGGER logged AFTER DELETE ON boxes BEGIN UPDATE boxes SET total = (SELECT d.id FROM (SELECT old.id, * FROM (SELECT 1) WHERE id = 1) d); END",
        "INSERT INTO boxes (id) VALUES (1), (7)",
        "DELETE FROM boxes WHERE id = 7");
    assertThat(first.query("SELECT total FROM boxes")).isEqualTo("[[7]]");
  }

  @Test
  void beforeTriggerCannotOutdateItsRow() {
    first.execute(
        CHORES,
        INSERT,
        "CREATE TRIGGER early BEFORE UPDATE ON chores BEGIN UPDATE chores SET points = 2; END");

    assertThatThrownBy(() -> first.execute("UPDATE chores SET points = 1"))
        .hasMessageContaining("use an AFTER trigger");
  }

  @Test
  void chainOfTriggersIsLimited() {
    List<String> schema = new ArrayList<>(List.of("CREATE TABLE t0 (a)"));
    for (int index = 1; index <= 66; index++) {
      schema.add("CREATE TABLE t" + index + " (a)");
      schema.add(
          "CREATE TRIGGER c%1$d AFTER INSERT ON t%1$d BEGIN INSERT INTO t%2$d VALUES (NEW.a + 1); END"
              .formatted(index, index - 1));
    }
    ensureSchema(first, schema.toArray(String[]::new));

    assertThatThrownBy(() -> first.execute("INSERT INTO t66 VALUES (0)"))
        .hasMessageContaining("writing triggers");
    first.execute(
        "INSERT INTO t65 VALUES (0)", "UPDATE t65 SET a = 7 WHERE rowid = last_insert_rowid()");
    assertSyncedRows("SELECT * FROM t0, t65", "[[65, 7]]");
  }

  @Test
  void valuesOfATriggerCountTowardTheStatementsMemory() {
    String values = "randomblob(NEW.points), ".repeat(99);
    first.execute(
        CHORES,
        "CREATE TRIGGER large AFTER INSERT ON chores BEGIN SELECT max(" + values + "0); END",
        INSERT);

    assertThatThrownBy(() -> first.execute("INSERT INTO chores VALUES ('a', 'x', 7000000)"))
        .isInstanceOf(LimitExceededException.class);
  }

  @Test
  void scriptKeepsATriggerInOneStatement() {
    String trigger =
        "CREATE TRIGGER t INSERT ON a BEGIN SELECT CASE WHEN 1 THEN 2 END; SELECT 3; END";

    assertThat(Tokenizer.splitScript("SELECT 1; " + trigger + "; SELECT 4;"))
        .containsExactly("SELECT 1", trigger, "SELECT 4");
    assertThat(Tokenizer.isCompleteScript("CREATE TRIGGER t INSERT ON a BEGIN SELECT 1;"))
        .isFalse();
  }
}
