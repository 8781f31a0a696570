package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.tables.sql.ParsedStatement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rename must not change what a view, a trigger or a constraint does. */
class RenameReferenceTest extends TwoDeviceFixture {
  private static final List<String> QUERIES =
      List.of(
          "SELECT a, \"A\" + t.a, main.t.[a], 'a' FROM main.t",
          "SELECT x.a, other.a FROM t x JOIN other ON x.a < other.a",
          "SELECT t.a, s.a FROM other AS t, t AS s",
          "SELECT a, (SELECT a FROM t) FROM other",
          "SELECT (SELECT a FROM other), (SELECT a + n FROM third) FROM t",
          "SELECT a FROM (SELECT a FROM t) WHERE a IN (SELECT a FROM t)",
          "SELECT t.a FROM (SELECT t.a FROM t) t",
          "SELECT a FROM other UNION ALL SELECT a FROM t",
          "WITH t (a) AS (SELECT 5) SELECT t.a, a FROM t",
          "WITH c AS (SELECT a FROM t), d (a) AS (SELECT a FROM c) SELECT a FROM d",
          "SELECT -a AS a, desc a2 FROM t ORDER BY a",
          "SELECT CASE WHEN end THEN desc END, a IS DISTINCT FROM end FROM t ORDER BY desc DESC",
          "SELECT sum(a) OVER (PARTITION BY end ORDER BY a), t FROM (t CROSS JOIN third)");

  @BeforeEach
  void createTables() {
    first.execute(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, a UNIQUE CHECK (a > 0), desc, end, parent REFERENCES t (a) ON DELETE CASCADE, CHECK (a < end))",
        "CREATE TABLE other (id INTEGER PRIMARY KEY, a)",
        "CREATE TABLE third (n, t)",
        "INSERT INTO t VALUES (1, 2, 3, 4, NULL), (2, 6, 7, 8, 2)",
        "INSERT INTO other VALUES (1, 50)",
        "INSERT INTO third VALUES (100, 200)");
  }

  @Test
  void viewsKeepTheirRows() {
    Map<String, String> expectedRows = new LinkedHashMap<>();
    for (String query : QUERIES) {
      String view = "view" + expectedRows.size();
      first.execute("CREATE VIEW " + view + " AS " + query);
      expectedRows.put("SELECT * FROM " + view, first.query(query));
    }
    renameEverything(first);
    expectedRows.forEach(this::assertSyncedRows);
  }

  @Test
  void concurrentTriggerAndSearchIndexFollowTheRename() {
    second.receiveFrom(first);
    renameEverything(second);
    clock.wallMillis += 1000;
    first.execute(
        "CREATE VIRTUAL TABLE search USING fts5(desc, content='t', content_rowid='id')",
        """
        CREATE TRIGGER on_other AFTER INSERT ON other BEGIN
          INSERT INTO t (id, a) SELECT id, a FROM other WHERE a = new.a ON CONFLICT (id) DO UPDATE SET desc = excluded.a + t.a + a;
          UPDATE t SET (a, end) = (other.a, other.a + 1) FROM other WHERE other.id = t.id AND t.id = 2;
        END""",
        "CREATE TRIGGER on_t AFTER UPDATE OF a ON t WHEN new.a > old.a BEGIN UPDATE other SET a = a + old.a WHERE id = 1; END");
    second.receiveFrom(first);
    second.execute("INSERT INTO other VALUES (2, 10)");

    assertSyncedRows(
        "SELECT b, details, finish, a FROM u, other WHERE number = 2 AND id = 1",
        "[[10, 22, 11, 56]]");
    assertSyncedRows("SELECT rowid FROM search('details:22')", "[[2]]");
  }

  @Test
  void constraintsStillApply() {
    first.execute("CREATE UNIQUE INDEX by_desc ON t (desc DESC) WHERE end > 0");
    renameEverything(first);
    for (String assignment : List.of("b = 0", "b = 2", "b = 9", "details = 3", "parent = 5")) {
      assertThatThrownBy(() -> first.execute("UPDATE u SET " + assignment + " WHERE number = 2"))
          .hasMessageContaining("constraint failed");
    }
    first.execute("DELETE FROM u WHERE number = 1");
    assertSyncedRows("SELECT * FROM u", "[]");
  }

  @Test
  void invalidAlterationHasNoEffect() {
    first.execute(
        "CREATE VIEW inner_view AS SELECT n FROM third",
        "CREATE VIEW outer_view AS SELECT n FROM inner_view",
        "CREATE INDEX by_desc ON t (desc)");
    List<String> expected = first.dumpDatabase();
    Map.of(
            "t RENAME TO other",
            "already exists",
            "t RENAME a TO END",
            "Duplicate column name",
            "t RENAME a TO _rowid_",
            "reserved",
            "t RENAME missing TO b",
            "no such column",
            "t DROP id",
            "key column",
            "t DROP a",
            "foreign key of t references it",
            "t DROP end",
            "constraint uses it",
            "t DROP desc",
            "index by_desc uses it",
            "third DROP n",
            "view inner_view uses it",
            "third RENAME n TO m",
            "invalidate view outer_view")
        .forEach(
            (sql, message) ->
                first.runTransaction(
                    transaction ->
                        assertThatThrownBy(
                                () ->
                                    transaction.execute(
                                        ParsedStatement.parse("ALTER TABLE " + sql), List.of()))
                            .hasMessageContaining(message)));
    assertThat(first.dumpDatabase()).isEqualTo(expected);
  }

  @Test
  void checkThatARenameInvalidatesDoesNotFailTheMerge() {
    second.receiveFrom(first);
    first.execute("ALTER TABLE other ADD end", "ALTER TABLE other RENAME end TO finish");
    second.execute("ALTER TABLE other ADD match CHECK (CASE WHEN 1 THEN match END)");
    assertSyncedRows("SELECT a, match, finish FROM other", "[[50, null, null]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT -a a FROM t ORDER BY a LIMIT 1",
        "SELECT id FROM t WHERE EXISTS (SELECT 1 FROM json_each('[6]') WHERE value = \"a\")"
      })
  void viewAndTriggerResolveNamesAsSqliteDoes(String query) {
    String expectedRows = first.query(query);
    first.execute(
        "CREATE VIEW result AS " + query,
        "CREATE TRIGGER on_other AFTER DELETE ON other BEGIN UPDATE third SET n = ("
            + query
            + "); END",
        "ALTER TABLE t RENAME a TO b",
        "DELETE FROM other");
    assertSyncedRows("SELECT * FROM result", expectedRows);
    assertSyncedRows("SELECT n FROM third", expectedRows);
  }

  @Test
  void renameThatInvalidatesATriggerIsRefused() {
    first.execute(
        "CREATE TRIGGER on_third AFTER INSERT ON third BEGIN SELECT a FROM (SELECT * FROM t); END");
    assertThatThrownBy(() -> first.execute("ALTER TABLE t RENAME a TO b"))
        .hasMessageContaining("invalidate trigger on_third");
  }

  @Test
  void concurrentViewKeepsItsOrderByAnAlias() {
    second.receiveFrom(first);
    second.execute("CREATE VIEW result AS SELECT -a a FROM t ORDER BY a LIMIT 1");
    first.execute("ALTER TABLE t RENAME a TO b");
    assertSyncedRows("SELECT * FROM result", "[[-6]]");
  }

  @Test
  void localViewFollowsTheRenameOfAReplicatedTable() {
    second.receiveFrom(first);
    second.execute("CREATE LOCAL VIEW result AS SELECT n FROM third");
    first.execute("ALTER TABLE third RENAME TO fourth");
    second.receiveFrom(first);
    assertThat(second.query("SELECT * FROM result")).isEqualTo("[[100]]");
  }

  @Test
  void localViewFollowsNoRenameTwiceInAReplay() {
    first.execute("CREATE LOCAL VIEW result AS SELECT n, t FROM third");
    executeScript(
        first,
        "ALTER TABLE third RENAME n TO m; ALTER TABLE third RENAME t TO n; ALTER TABLE third RENAME m TO t");
    first.database.clearForReplay();
    first.receiveFrom(first);
    assertThat(first.query("SELECT * FROM result")).isEqualTo("[[100, 200]]");
  }

  @Test
  void localObjectsReturnAfterARebuildOverSeveralTransactions() {
    String index = "CREATE LOCAL INDEX by_n ON third (n)";
    first.execute(index, "CREATE UNIQUE INDEX unique_n ON third (n)");
    second.receiveFrom(first);
    second.execute(
        index,
        "CREATE LOCAL VIEW result AS SELECT n FROM third INDEXED BY by_n",
        "CREATE LOCAL TABLE notes (n REFERENCES third (n))",
        "INSERT INTO notes VALUES (NULL)");
    first.execute("ALTER TABLE third RENAME TO former");
    second.receiveFrom(first);
    second = second.reopen();
    first.execute("CREATE TABLE third (n UNIQUE)", "INSERT INTO third SELECT n + 1 FROM former");
    first.execute("DROP TABLE former");
    assertThat(first.query("SELECT n FROM third INDEXED BY by_n")).isEqualTo("[[101]]");
    second.receiveFrom(first);
    assertThat(second.query("SELECT * FROM result")).isEqualTo("[[101]]");
    second.execute("INSERT INTO notes VALUES (101)");
    assertThat(second.query("SELECT count(*) FROM notes")).isEqualTo("[[2]]");
  }

  @Test
  void localTriggerOutlastsARebuildOverSeveralTransactions() {
    first.execute(
        "CREATE LOCAL TABLE audit (n)",
        "CREATE LOCAL TRIGGER on_insert AFTER INSERT ON third BEGIN INSERT INTO audit VALUES (new.n); END");
    first.execute("CREATE TABLE copy (n)", "INSERT INTO copy SELECT n FROM third");
    first.execute("DROP TABLE third", "ALTER TABLE copy RENAME TO third");
    first.execute("INSERT INTO third VALUES (5)");
    assertThat(first.query("SELECT * FROM audit")).isEqualTo("[[5]]");
  }

  @Test
  void localViewOfARenamedTableDoesNotMoveToItsFormerName() {
    first.execute("ALTER TABLE third RENAME TO archive", "CREATE TABLE third (n)");
    first.execute("CREATE LOCAL VIEW result AS SELECT n FROM archive");
    first.execute(
        "DROP TABLE archive", "CREATE TABLE archive (n)", "INSERT INTO archive VALUES (5)");
    assertThat(first.query("SELECT * FROM result")).isEqualTo("[[5]]");
  }

  @Test
  void localViewFollowsAColumnThatARebuildRenames() {
    second.receiveFrom(first);
    for (TestDevice device : List.of(first, second)) {
      device.execute("CREATE LOCAL VIEW result AS SELECT n FROM third");
    }
    executeScript(
        first,
        "CREATE TABLE copy (m); INSERT INTO copy SELECT n FROM third; DROP TABLE third; ALTER TABLE copy RENAME TO third");
    assertSyncedRows("SELECT * FROM result", "[[100]]");
  }

  private static void renameEverything(TestDevice device) {
    device.execute(
        "ALTER TABLE t RENAME COLUMN a TO b",
        "ALTER TABLE t RENAME desc TO details",
        "ALTER TABLE t RENAME TO u",
        "ALTER TABLE u RENAME end TO finish",
        "ALTER TABLE u RENAME id TO number");
  }
}
