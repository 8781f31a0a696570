package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.query.StatementResult;
import app.dunhollow.db.tables.sql.ParsedStatement;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The INSERTs that DunDB rewrites store what SQLite would store. */
class UpsertTest extends TwoDeviceFixture {
  private static final String ITEMS =
      "CREATE TABLE items (id INTEGER PRIMARY KEY, position INTEGER UNIQUE, title TEXT)";
  private static final String MOVE_ITEMS =
      "INSERT INTO items VALUES (1, 2, 'milk'), (2, 1, 'eggs') ON CONFLICT DO UPDATE"
          + " SET position = excluded.position, title = excluded.title";
  private static final String ADDRESSES =
      "CREATE TABLE addresses (id INTEGER PRIMARY KEY, member, home INTEGER, work INTEGER, city)";
  private static final String INSERT_ADDRESSES =
      "INSERT INTO addresses VALUES (1, 'ann', 1, 0, 'Oslo'), (2, 'ann', 0, 1, 'Rome')";
  private static final String SELECT_CITIES = "SELECT id, city FROM addresses ORDER BY id";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REPLACE INTO expenses (id, price, payer, note) VALUES (1, 2, 951801901061854021, 7)",
        "INSERT INTO expenses VALUES (1, 2, '951801901061854021', 7) ON CONFLICT (id) DO UPDATE"
            + " SET payer = excluded.payer, note = excluded.note, price = excluded.price"
      })
  void integersAfterAGeneratedColumnAreExact(String upsert) {
    first.execute(
        "CREATE TABLE expenses (id INTEGER PRIMARY KEY, price REAL, total REAL AS (price * 2) STORED,"
            + " half REAL AS (price / 4), payer INTEGER, note)",
        "INSERT INTO expenses (id) VALUES (1)");

    first.execute(upsert);

    assertSyncedRows("SELECT * FROM expenses", "[[1, 2.0, 4.0, 0.5, 951801901061854021, 7]]");
  }

  @Test
  void integerKeyWithAConstantDefaultIsAssigned() {
    first.execute(
        "CREATE TABLE notes (id INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL DEFAULT 0, body TEXT)",
        "INSERT OR REPLACE INTO notes (body) VALUES ('a')",
        "INSERT OR REPLACE INTO notes (body) VALUES ('b'), ('c')");

    assertSyncedRows("SELECT body FROM notes WHERE id > 0 ORDER BY id", "[[a], [b], [c]]");
  }

  @Test
  void rowTakesTheUniqueValueThatAnEarlierRowReleased() {
    first.execute(ITEMS, "INSERT INTO items VALUES (1, 1, 'milk')");

    first.execute(MOVE_ITEMS);

    assertSyncedRows("SELECT * FROM items ORDER BY id", "[[1, 2, milk], [2, 1, eggs]]");
  }

  @Test
  void triggerNeverUpdatesARowThatNoLongerConflicts() {
    first.execute(
        ITEMS,
        "CREATE TABLE moves (id INTEGER PRIMARY KEY)",
        "CREATE TRIGGER move AFTER INSERT ON moves BEGIN " + MOVE_ITEMS + "; END",
        "INSERT INTO items VALUES (1, 1, 'milk')");

    first.execute("INSERT INTO moves VALUES (1)");
    assertSyncedRows("SELECT * FROM items ORDER BY id", "[[1, 2, milk], [2, 1, eggs]]");
  }

  @Test
  void conflictTargetSelectsAPartialIndexByItsCondition() {
    first.execute(
        ADDRESSES,
        "CREATE UNIQUE INDEX one_home ON addresses (member) WHERE home",
        "CREATE UNIQUE INDEX one_work ON addresses (member) WHERE (addresses.work)",
        INSERT_ADDRESSES);
    String upsert =
        "INSERT INTO addresses VALUES (3, 'ann', 1, 1, 'Bern') ON CONFLICT (member) %s"
            + " DO UPDATE SET city = excluded.city";

    first.execute(upsert.formatted("WHERE Work"));

    assertSyncedRows(SELECT_CITIES, "[[1, Oslo], [2, Bern]]");
    assertThatThrownBy(() -> first.execute(upsert.formatted("")))
        .isInstanceOf(InvalidSqlException.class);
  }

  @Test
  void conditionOfAPartialIndexHasTheAffinityOfItsColumns() {
    first.execute(
        ADDRESSES,
        "CREATE UNIQUE INDEX one_home ON addresses (member) WHERE home = '1'",
        INSERT_ADDRESSES);

    assertThatThrownBy(() -> first.execute("UPDATE addresses SET home = 1"))
        .isInstanceOf(ConstraintViolationException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"home = 1", "home <> 0", "home = '1'", "ifnull(home, 0) = 1"})
  void upsertMatchesAPartialIndexByTheConvertedValue(String condition) {
    first.execute(
        ADDRESSES,
        "CREATE UNIQUE INDEX one_home ON addresses (member) WHERE " + condition,
        INSERT_ADDRESSES);

    first.execute(
        "INSERT INTO addresses VALUES (3, 'ann', '1', 0, 'Bern'), (4, 'ann', '0', 0, 'Graz')"
            + " ON CONFLICT DO UPDATE SET city = excluded.city");

    assertSyncedRows(SELECT_CITIES, "[[1, Bern], [2, Rome], [4, Graz]]");
  }

  @Test
  void rowUpdatesAnEarlierRowOfTheSameUpsert() {
    first.execute("CREATE TABLE tags (id INTEGER PRIMARY KEY, name TEXT UNIQUE, n INTEGER)");
    String sql =
        "WITH names(name) AS (VALUES (?), (:other), (?1)), steps(step) AS (VALUES (?))"
            + " INSERT INTO tags (name, n) SELECT name, ? FROM names WHERE true ON CONFLICT (name)"
            + " DO UPDATE SET n = n + ? + (SELECT step FROM steps) RETURNING name, n, :other";
    first.runTransaction(
        transaction -> {
          StatementResult result =
              transaction.execute(ParsedStatement.parse(sql), List.of("x", "y", 100, 1, 10));
          assertThat(Arrays.deepToString(result.rows().toArray()))
              .isEqualTo("[[x, 1, y], [y, 1, y], [x, 111, y]]");
          assertThat(result.changedRowCount()).isEqualTo(3);
        });
    assertSyncedRows("SELECT name, n FROM tags ORDER BY id", "[[x, 111], [y, 1]]");
  }

  @Test
  void failedRowUndoesTheEarlierRows() {
    first.execute("CREATE TABLE tags (name UNIQUE, n CHECK (n < 2))");
    first.runTransaction(
        transaction -> {
          ParsedStatement upsert =
              ParsedStatement.parse(
                  "INSERT INTO tags VALUES ('x', 1), ('x', 1) ON CONFLICT DO UPDATE SET n = n + 1");
          assertThatThrownBy(() -> transaction.execute(upsert, List.of()))
              .isInstanceOf(ConstraintViolationException.class);
          transaction.execute(ParsedStatement.parse("INSERT INTO tags VALUES ('y', 0)"), List.of());
        });
    assertSyncedRows("SELECT * FROM tags", "[[y, 0]]");
  }

  @Test
  void restartForALargeValueKeepsTheEarlierRows() {
    first.execute(
        "CREATE TABLE files (name UNIQUE, content)",
        "INSERT INTO files VALUES ('a', 1), ('b', 1), ('b', 3000000)"
            + " ON CONFLICT DO UPDATE SET content = hex(zeroblob(excluded.content))");
    assertSyncedRows(
        "SELECT name, length(content) FROM files ORDER BY 1", "[[a, 1], [b, 6000000]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ON CONFLICT (id) DO UPDATE SET title = 'by id' ON CONFLICT DO UPDATE SET title = 'by position'",
        "ON CONFLICT (position) DO UPDATE SET title = 'by position' ON CONFLICT (id) DO UPDATE SET title = 'by id'"
      })
  void eachRowTakesTheFirstClauseWithWhichItConflicts(String clauses) {
    first.execute(ITEMS, "INSERT INTO items VALUES (1, 1, 'milk'), (2, 2, 'eggs')");
    first.execute(
        "INSERT OR REPLACE INTO items VALUES (1, 7, ''), (8, 2, ''), (3, 3, 'tea') " + clauses);
    first.execute(
        "INSERT OR REPLACE INTO items VALUES (9, 3, '') ON CONFLICT (id) DO UPDATE SET title = ''"
            + " ON CONFLICT DO NOTHING");
    assertSyncedRows(
        "SELECT * FROM items ORDER BY id", "[[1, 1, by id], [2, 2, by position], [3, 3, tea]]");
  }

  @Test
  void rowIsInsertedIfABeforeTriggerEndsItsConflict() {
    first.execute(
        ITEMS,
        "INSERT INTO items VALUES (1, 1, 'milk')",
        "CREATE TRIGGER shift BEFORE INSERT ON items BEGIN UPDATE items SET position = position + 1; END",
        "INSERT INTO items VALUES (2, 1, 'eggs') ON CONFLICT DO UPDATE SET title = excluded.title");
    assertSyncedRows("SELECT * FROM items ORDER BY id", "[[1, 2, milk], [2, 1, eggs]]");
  }

  @Test
  void beforeTriggerSeesTheWrittenRowWithItsDefaults() {
    first.execute(
        "CREATE TABLE tags (id TEXT PRIMARY KEY DEFAULT (uuid()), name UNIQUE, n)",
        "CREATE TABLE audit (tag_id)",
        "CREATE TRIGGER log BEFORE INSERT ON tags BEGIN INSERT INTO audit VALUES (NEW.id); END",
        "INSERT INTO tags (name) VALUES ('x'), ('x') ON CONFLICT DO UPDATE SET n = 2");
    assertSyncedRows(
        "SELECT n FROM audit LEFT JOIN tags ON id = tag_id ORDER BY audit.rowid", "[[2], [null]]");
  }

  @Test
  void replaceUpdatesTheRowThatMatchesByAUniqueKey() {
    first.execute(
        "CREATE TABLE lists (id INTEGER PRIMARY KEY, name TEXT UNIQUE, color, note)",
        "CREATE TABLE entries (list_id REFERENCES lists ON DELETE CASCADE ON UPDATE CASCADE, title)",
        "INSERT INTO lists VALUES (1, 'food', 'red', 'for Sunday')",
        "INSERT INTO entries VALUES (1, 'milk')");
    first.execute(
        "REPLACE INTO lists (name, color) VALUES ('tools', 1), ('tools', 2), ('food', 'blue')",
        "INSERT INTO entries VALUES (last_insert_rowid(), 'eggs')",
        "REPLACE INTO lists (id, name) VALUES (NULL, 'food')");
    assertSyncedRows(
        "SELECT id = 1, color, note FROM lists ORDER BY id",
        "[[1, blue, for Sunday], [0, 2, null]]");
    first.execute("REPLACE INTO lists (id, name) VALUES (2, 'food')");
    assertSyncedRows(
        "SELECT id, note, title FROM lists JOIN entries ON id = list_id ORDER BY title",
        "[[2, for Sunday, eggs], [2, for Sunday, milk]]");
  }

  @Test
  void childrenWithOnlyADeleteActionFollowAReplacedKey() {
    first.execute(
        "CREATE TABLE lists (id INTEGER PRIMARY KEY, name TEXT UNIQUE)",
        "CREATE TABLE covers (id INTEGER PRIMARY KEY REFERENCES lists ON DELETE CASCADE)",
        "CREATE TABLE images (cover_id REFERENCES covers ON DELETE SET NULL ON UPDATE RESTRICT)",
        "INSERT INTO lists VALUES (1, 'food')",
        "INSERT INTO covers VALUES (1)",
        "INSERT INTO images VALUES (1)");

    first.execute("REPLACE INTO lists (id, name) VALUES (2, 'food')");

    assertSyncedRows("SELECT * FROM lists, covers, images", "[[2, food, 2, 2]]");
    assertThatThrownBy(() -> first.execute("UPDATE lists SET id = 3"))
        .isInstanceOf(ConstraintViolationException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id INTEGER PRIMARY KEY, item INTEGER UNIQUE",
        "id TEXT PRIMARY KEY DEFAULT (uuid()), item INTEGER UNIQUE",
        "item INTEGER PRIMARY KEY",
        "item BIGINT PRIMARY KEY"
      })
  void excludedHasTheAffinitiesOfItsColumns(String keySql) {
    first.execute(
        "CREATE TABLE prices ("
            + keySql
            + ", lowest DECIMAL(10, 2), highest REAL, code TEXT, summary)");
    String sql =
        "INSERT INTO prices (item, lowest, highest, code) VALUES (1, ?1, ?1, 7) ON CONFLICT (item) DO UPDATE"
            + " SET lowest = min(lowest, excluded.lowest), highest = max(highest, excluded.highest), code = excluded.code,"
            + " summary = json_array(excluded.code, excluded.lowest, excluded.highest, excluded.lowest = '3')"
            + " WHERE excluded.lowest < 10";
    for (Object price : List.of(new BigDecimal("10.5"), "4.5", new BigDecimal("3.00"))) {
      List<Object> parameters = List.of(price);
      first.runTransaction(
          transaction ->
              transaction.execute(first.database.parseStatement(sql, parameters), parameters));
    }
    assertSyncedRows("SELECT lowest, highest, summary FROM prices", "[[3, 10.5, [\"7\",3,3.0,0]]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "json_array(excluded.doc)",
        "excluded.name = 'ANN'",
        "excluded.name = name",
        "excluded.doc = name",
        "max(excluded.name, 'B')",
        "excluded.size - 1",
        "(SELECT d.size FROM (SELECT excluded.size) d)",
        "(SELECT min(size) FROM (SELECT excluded.size WHERE size UNION SELECT 5))",
        "excluded.size IN ('9223372036854775807')",
        "(SELECT name FROM t WHERE name = excluded.name)",
        "(SELECT size FROM (SELECT excluded.size))",
        "(SELECT size FROM (SELECT (excluded.size)))",
        "(SELECT size FROM (SELECT 1, ((excluded.size) COLLATE NOCASE), 2))",
        "(SELECT size FROM (SELECT excluded.size COLLATE NOCASE WHERE size))",
        "(SELECT size FROM (SELECT (excluded.size) WHERE size))",
        "(SELECT size FROM (SELECT (excluded.size) - 1, (excluded.size, 1) = (1, 1)))",
        "(SELECT size FROM (SELECT excluded.size, * FROM (SELECT 9 AS size) WHERE size > 8))",
        "(SELECT excluded.name = 'ANN' FROM t AS excluded)"
      })
  void excludedValueOfTheDeclaredTypeBehavesAsInSqlite(String expression) throws SQLException {
    String insert = "INSERT INTO t VALUES (1, 'ann', json_object(), 9223372036854775807, NULL)";
    String script =
        "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT COLLATE NOCASE, doc TEXT, size INTEGER, result);%1$s;%1$s ON CONFLICT DO UPDATE SET result = %2$s"
            .formatted(insert, expression);
    executeScript(first, script);
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite::memory:");
        Statement oracle = connection.createStatement()) {
      oracle.executeUpdate(script);
      assertSyncedRows(
          "SELECT result FROM t",
          "[[" + oracle.executeQuery("SELECT result FROM t").getString(1) + "]]");
    }
  }

  @Test
  void uncorrelatedSubqueryOfAnUpsertRunsOnce() {
    first.execute(
        "CREATE TABLE lists (id INTEGER PRIMARY KEY, name TEXT UNIQUE, rank)",
        "INSERT INTO lists VALUES (1, 'a', 1), (2, 'b', 2)");

    first.execute(
        "INSERT INTO lists (name) VALUES ('a'), ('b'), ('c') ON CONFLICT (name) DO UPDATE SET rank = (SELECT max(rank) + 1 FROM lists)");

    assertSyncedRows("SELECT name, rank FROM lists ORDER BY name", "[[a, 3], [b, 3], [c, null]]");
  }

  @Test
  void rowsOfAnUpsertWithASubqueryFindEachOther() {
    first.execute(
        "CREATE TABLE lists (id INTEGER PRIMARY KEY, name TEXT UNIQUE)",
        "INSERT INTO lists VALUES (1, 'a')");

    for (String rows : List.of("('a'), ('a')", "('b'), ('b')")) {
      first.execute(
          "INSERT OR IGNORE INTO lists (name) VALUES "
              + rows
              + " ON CONFLICT DO UPDATE SET name = name || (SELECT '2')");
    }

    assertSyncedRows("SELECT name FROM lists ORDER BY name", "[[a], [a2], [b2]]");
  }

  @Test
  void skippedRowWithAnInvalidValueIsNeitherStoredNorReplicated() {
    first.execute(
        "CREATE TABLE lists (id INTEGER PRIMARY KEY, name TEXT UNIQUE, rank INTEGER NOT NULL) STRICT",
        "INSERT INTO lists VALUES (1, 'a', 1)");
    int commitCount = first.commits.size();

    first.execute(
        "INSERT OR IGNORE INTO lists VALUES (2, 'b', 'text')",
        "INSERT INTO lists VALUES (3, 'a', NULL) ON CONFLICT DO NOTHING");

    assertThat(first.commits).hasSize(commitCount);
    assertSyncedRows("SELECT * FROM lists", "[[1, a, 1]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rank = (SELECT max(rank) + 1 FROM lists)",
        "rank = rank + (SELECT count(*) FROM lists)",
        "rank = (SELECT rank * 2 FROM lists ORDER BY rank DESC)",
        "rank = coalesce((SELECT rank FROM lists WHERE rank > 1), 0) + rank + 1",
        "rank = rank + 1 WHERE NOT EXISTS (SELECT * FROM lists WHERE rank > 1)",
        "(rank, note) = (SELECT max(rank) + 1.5, x'41' FROM lists)",
        "rank = rank + 1, note = iif(rank < 2, NULL, (SELECT sum(rank) FROM lists))",
        "rank = rank + 1, note = (SELECT name FROM lists WHERE name = '1') = 1",
        "rank = (SELECT l.rank + (SELECT max(rank) FROM lists) FROM lists l WHERE l.name = excluded.name)",
        "rank = (SELECT \"rank\" + 1)",
        "rank = (WITH l AS (SELECT rank FROM lists) SELECT max(rank) + 1 FROM l)",
        "rank = (SELECT m + excluded.rank FROM (SELECT 1), (SELECT 3 AS m)) + rank",
        "note = json_array((SELECT json_group_array(2)))"
      })
  void uncorrelatedSubqueryRunsOnceForRowsThatFindEachOther(String assignments)
      throws SQLException {
    assertUpsertBehavesAsInSqlite(assignments);
  }

  @Test
  @ExpectedToFail("Only the row of a scalar subquery is saved for the upsert's later rows")
  void uncorrelatedListRunsOnceForRowsThatFindEachOther() throws SQLException {
    assertUpsertBehavesAsInSqlite("rank = rank + 1 WHERE rank IN (SELECT max(rank) FROM lists)");
  }

  /** Runs the upsert as a statement, and then twice in a trigger. */
  private void assertUpsertBehavesAsInSqlite(String assignments) throws SQLException {
    String script =
        """
        CREATE TABLE lists (id INTEGER PRIMARY KEY, name TEXT UNIQUE, rank DEFAULT 1, note);
        CREATE TABLE calls (step);
        CREATE TRIGGER call AFTER INSERT ON calls BEGIN %1$s; END;
        %1$s;
        INSERT INTO calls VALUES (1), (2)
        """
            .formatted(
                "INSERT INTO lists (name) VALUES ('1'), ('1'), ('b'), ('1'), ('b'), ('1') ON CONFLICT (name) DO UPDATE SET "
                    + assignments);
    String sql = "SELECT group_concat(name || quote(rank) || quote(note) ORDER BY name) FROM lists";
    executeScript(first, script);
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite::memory:");
        Statement oracle = connection.createStatement()) {
      oracle.executeUpdate(script);
      assertSyncedRows(sql, "[[" + oracle.executeQuery(sql).getString(1) + "]]");
    }
  }
}
