package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.LimitExceededException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rebuilds that read their source through a subquery, a common table, a view or a join. */
class NestedCopyTest extends TwoDeviceFixture {
  @BeforeEach
  void createItems() {
    first.execute(
        "CREATE TABLE items (id INTEGER PRIMARY KEY, name TEXT, note TEXT)",
        "CREATE TABLE others (id INTEGER PRIMARY KEY, name TEXT)",
        "CREATE VIEW renamed (number, title) AS SELECT id, name FROM items -- comment",
        "CREATE VIEW titles AS SELECT title FROM renamed WHERE number > 0 AND title NOT LIKE '%z%'",
        "INSERT INTO items VALUES (1, 'a', 'x'), (2, 'b', 'y')",
        "INSERT INTO others VALUES (1, 'other')");
    second.receiveFrom(first);
    clock.wallMillis += 1000;
    second.execute(
        "UPDATE items SET name = 'edited' WHERE id = 1",
        "INSERT INTO items (id, name) VALUES (3, 'new')");
    clock.wallMillis += 1000;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO copy SELECT * FROM (SELECT id, name FROM items)",
        "INSERT INTO copy SELECT d.k, note FROM (SELECT note name, name AS note, rowid k FROM items) d",
        "INSERT INTO copy SELECT id, name FROM (SELECT (i.id), i.name COLLATE NOCASE FROM items i)",
        "INSERT INTO copy SELECT id, coalesce(n, '') FROM (SELECT *, CAST(name AS TEXT) n FROM items)",
        "INSERT INTO copy SELECT id, name FROM (SELECT *, row_number() OVER (PARTITION BY name) n FROM items) WHERE n = 1",
        "INSERT INTO copy SELECT id, name FROM (items)",
        "INSERT INTO copy SELECT id, name FROM items 'i'",
        "INSERT INTO copy SELECT i.id, i.name FROM others o JOIN items i ON o.id > 0",
        "INSERT INTO copy SELECT r.* FROM (SELECT 1), json_each('[1]'), (others CROSS JOIN renamed r)",
        "INSERT INTO copy SELECT * FROM renamed",
        "INSERT OR REPLACE INTO copy (label, id) SELECT title, renamed.number FROM main.renamed",
        "INSERT INTO copy WITH d AS MATERIALIZED (SELECT * FROM items) SELECT id, name FROM d",
        "WITH e AS (SELECT k, n FROM d), d (n, k) AS (SELECT name, id FROM items) INSERT INTO copy SELECT * FROM e",
        "WITH items (id, note) AS (SELECT id, name FROM main.items) INSERT INTO copy SELECT id, note FROM items",
        "WITH RECURSIVE d AS (SELECT id, name FROM items WHERE id = 1 UNION ALL SELECT i.id, i.name FROM d, items i WHERE i.id = d.id + 1) INSERT INTO copy SELECT * FROM d",
        "INSERT INTO copy SELECT * FROM renamed; CREATE TABLE notes (id INTEGER PRIMARY KEY, note); INSERT INTO notes SELECT id, note FROM items",
        "INSERT INTO copy (label) SELECT*FROM(SELECT*FROM(SELECT name FROM items))",
        "INSERT INTO copy (label) SELECT name FROM (SELECT d.* FROM (SELECT name, 1 + 1 FROM items) d)",
        "INSERT INTO copy (label) SELECT * FROM titles /* comment */",
        "WITH d (n) AS (SELECT name FROM items) INSERT OR IGNORE INTO copy (label) SELECT * FROM d"
      })
  void offlineWritesReachTheCopy(String script) {
    rebuildItems(script);
    assertThat(first.query("SELECT * FROM items ORDER BY id")).isEqualTo("[[1, a], [2, b]]");
    assertSyncedRows("SELECT id, label FROM items ORDER BY id", "[[1, edited], [2, b], [3, new]]");
    assertThat(listConflicts(second)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO copy (label) SELECT * FROM (SELECT count(*) FROM items)",
        "INSERT INTO copy (label) SELECT count(*) FROM titles",
        "INSERT INTO copy (label) SELECT count(*) FROM items -- comment\n RETURNING 1",
        "WITH d AS (SELECT id, max(name) FROM items) INSERT INTO copy SELECT * FROM d",
        "WITH d AS (SELECT 1) INSERT INTO copy (label) SELECT count(*) FROM items WHERE id IN d",
        "CREATE VIEW total AS SELECT count(*) FROM items; INSERT INTO copy (label) SELECT * FROM total",
        "INSERT INTO copy SELECT id, name FROM (SELECT id + 10 AS id, name FROM items)",
        "INSERT INTO copy SELECT id, name FROM (SELECT o.*, i.* FROM items i JOIN others o USING (id))",
        "WITH items AS (SELECT * FROM others) INSERT INTO copy SELECT id, name FROM items"
      })
  void queryWithoutTheSourceKeyIsNoCopy(String script) {
    rebuildItems(script);
    String expectedRows = first.query("SELECT * FROM items ORDER BY id");
    assertSyncedRows("SELECT * FROM items ORDER BY id", expectedRows);
    assertThat(listConflicts(second)).contains("DELETED [1]", "TABLE_DROPPED []");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM (SELECT id, upper(name) AS name FROM items)",
        "SELECT number, upper(title) FROM renamed",
        "SELECT id, n FROM items JOIN (SELECT id, upper(name) n FROM items) USING (id)"
      })
  void valueThatMissesANestedConversionIsListed(String query) {
    executeScript(
        first,
        "CREATE TABLE copy (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO copy "
            + query
            + "; DROP TABLE items; ALTER TABLE copy RENAME TO items");
    assertSyncedRows("SELECT name FROM items ORDER BY id", "[[edited], [B], [new]]");
    assertThat(listConflicts(second)).containsExactly("OVERWRITTEN [1]", "OVERWRITTEN [3]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OR IGNORE INTO copy SELECT * FROM all_tags",
        "INSERT INTO copy SELECT * FROM (SELECT tags.id, name FROM tags GROUP BY name)",
        "WITH d AS (SELECT *, row_number() OVER (PARTITION BY name) n FROM tags) INSERT INTO copy SELECT id, name FROM d WHERE n = 1"
      })
  void sameDeduplicationOnTwoDevicesKeepsOneRow(String copySql) {
    for (TestDevice device : List.of(first, second)) {
      device.execute(
          "CREATE TABLE tags (id TEXT PRIMARY KEY DEFAULT (uuid()), name TEXT)",
          "CREATE VIEW all_tags AS SELECT * FROM tags",
          "INSERT INTO tags (name) VALUES ('garden')");
    }
    assertSyncedRows("SELECT count(*) FROM tags", "[[2]]");
    for (TestDevice device : List.of(first, second)) {
      device.execute(
          "CREATE TABLE copy (id TEXT PRIMARY KEY, name TEXT UNIQUE)",
          copySql,
          "DROP TABLE tags",
          "ALTER TABLE copy RENAME TO tags");
    }
    assertSyncedRows("SELECT name FROM all_tags", "[[garden]]");
  }

  @Test
  void computedPatternOfAViewStaysLimited() {
    first.execute(
        "CREATE TABLE texts (id TEXT PRIMARY KEY, body TEXT)",
        "CREATE VIEW positions AS SELECT id, instr(body, body) FROM texts",
        "INSERT INTO texts VALUES ('a', hex(zeroblob(100000)))");
    assertThatThrownBy(
            () ->
                first.execute(
                    "CREATE TABLE copy (id TEXT PRIMARY KEY, position)",
                    "INSERT INTO copy SELECT * FROM positions"))
        .isInstanceOf(LimitExceededException.class);
  }

  @Test
  @ExpectedToFail("The view must be inlined to return the key, which would lift its size limit")
  void viewWithAComputedPatternKeepsAnOmittedKey() {
    rebuildItems(
        "CREATE VIEW filtered AS SELECT name FROM items WHERE NOT instr(name, note); INSERT INTO copy (label) SELECT * FROM filtered");
    assertSyncedRows("SELECT id, label FROM items ORDER BY id", "[[1, edited], [2, b], [3, new]]");
  }

  @Test
  void secondReferenceToACommonTableGetsNoKey() {
    rebuildItems(
        "WITH d AS (SELECT length(name) FROM items) INSERT INTO copy (label) SELECT (SELECT count(*) FROM (SELECT DISTINCT * FROM d)) FROM d");
    assertThat(first.query("SELECT label FROM items")).isEqualTo("[[1], [1]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "flags JOIN items USING (id)",
        "flags NATURAL JOIN items; DROP TABLE flags",
        "items JOIN flags USING (id); DROP TABLE flags"
      })
  void joinOnASharedKeyContinuesTheTableWhoseNameItGets(String tailSql) {
    first.execute(
        "CREATE TABLE flags (id INTEGER PRIMARY KEY)", "INSERT INTO flags VALUES (1), (2)");
    rebuildItems("INSERT INTO copy SELECT id, name FROM " + tailSql);
    assertSyncedRows("SELECT id, label FROM items ORDER BY id", "[[1, edited], [2, b], [3, new]]");
  }

  @Test
  void joinUnderANewNameContinuesItsFirstTable() {
    executeScript(
        first,
        "CREATE TABLE copy (id INTEGER PRIMARY KEY, label); INSERT INTO copy SELECT id, items.name FROM items LEFT JOIN others USING (id); DROP TABLE others; DROP TABLE items; CREATE INDEX by_label ON copy (label)");
    assertSyncedRows(
        "SELECT label FROM copy INDEXED BY by_label ORDER BY id", "[[edited], [b], [new]]");
  }

  @Test
  @ExpectedToFail("The second reference would notice a key that is added to the common table")
  void sharedCommonTableKeepsAnOmittedKey() {
    rebuildItems(
        "WITH d AS (SELECT name FROM items) INSERT INTO copy (label) SELECT name FROM d WHERE name IN (SELECT * FROM d)");
    assertSyncedRows("SELECT id, label FROM items ORDER BY id", "[[1, edited], [2, b], [3, new]]");
  }

  @Test
  void commonTableKeepsItsParameters() {
    String sql =
        "WITH d AS (SELECT name FROM items WHERE id > ?) INSERT INTO copy (label) SELECT name || ? FROM d";
    first.runTransaction(
        transaction -> {
          transaction.execute(
              first.database.parseStatement("CREATE TABLE copy (id INTEGER PRIMARY KEY, label)"),
              List.of());
          transaction.execute(first.database.parseStatement(sql), List.of(1, "!"));
          transaction.execute(first.database.parseStatement("DROP TABLE items"), List.of());
        });
    assertThat(first.query("SELECT * FROM copy")).isEqualTo("[[2, b!]]");
  }

  private void rebuildItems(String script) {
    executeScript(
        first,
        "CREATE TABLE copy (id INTEGER PRIMARY KEY, label TEXT);"
            + script
            + "; DROP TABLE items; ALTER TABLE copy RENAME TO items");
  }
}
