package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.tables.sql.ParsedStatement;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** SQL that would crash or freeze the process, from an application and from a modified peer. */
class SqlGuardTest extends TwoDeviceFixture {
  private static final String CRASH = "length(padl('a', 4294967400))";
  private static final String FREEZE = "instr(hex(zeroblob(3000000)), hex(zeroblob(1500000)) || 1)";
  private static final String NO_PADL = "no such function: padl";
  private static final String TOO_DEEP = "Depth of";
  private static final String TOO_LARGE = "Token count after the expansion";

  /** Maps a query to a part of its error message. */
  private static final Map<String, String> UNSAFE_QUERIES =
      Map.of(
          "SELECT " + CRASH,
          NO_PADL,
          "SELECT * FROM (json_each(1) JOIN json_each(\"PADL\" /**/ ('a', 4294967400)))",
          NO_PADL,
          "WITH a AS (SELECT * FROM b), b AS (SELECT " + CRASH + ") SELECT 1 IN 'a'",
          NO_PADL,
          chainQueries(8, "AS(SELECT*FROM %s" + " UNION SELECT 1".repeat(490) + ")"),
          TOO_DEEP,
          "SELECT*FROM(".repeat(4_900) + "SELECT 1" + ")".repeat(4_900),
          TOO_DEEP,
          chainQueries(2_400, "AS(SELECT*FROM %s)"),
          TOO_DEEP,
          chainQueries(25, "AS(SELECT " + "~".repeat(400) + "x AS x FROM %s)"),
          TOO_DEEP,
          chainQueries(40, "AS(SELECT 1 FROM %1$s, %1$s b)"),
          TOO_LARGE,
          chainQueries(40, "AS(SELECT x + x x FROM %s)"),
          TOO_LARGE,
          chainQueries(40, "(x) AS(SELECT max(t.'x', t.'x') FROM %s t)"),
          TOO_LARGE);

  /** Returns a query with {@code count} common tables, each of which reads the previous one. */
  private static String chainQueries(int count, String definition) {
    StringBuilder sql = new StringBuilder("WITH c0 AS(SELECT points AS x FROM chores)");
    for (int index = 1; index <= count; index++) {
      sql.append(",c" + index + " " + definition.formatted("c" + (index - 1)));
    }
    return sql + "SELECT * FROM c" + count;
  }

  @Test
  void refusesUnsafeQueriesAndViews() {
    first.execute(CHORES);
    UNSAFE_QUERIES.forEach(
        (query, message) -> {
          assertThatThrownBy(() -> first.query(query)).hasMessageContaining(message);
          assertThatThrownBy(() -> first.execute("CREATE VIEW v AS " + query))
              .hasMessageContaining(message);

          String name = "v" + Integer.toHexString(query.hashCode());
          receiveDefinition("CREATE VIEW outer_" + name + " AS SELECT * FROM main." + name);
          receiveDefinition("CREATE VIEW " + name + " AS " + query);
          assertThatThrownBy(() -> first.query("SELECT * FROM outer_" + name))
              .hasMessageContaining(message);
        });
    assertThat(first.query("SELECT name FROM sqlite_master WHERE type = 'view'")).isEqualTo("[]");
  }

  @Test
  void refusesEveryFunctionThatTheDriverAddsExceptTwoAggregates() throws SQLException {
    String list =
        "SELECT name, narg FROM pragma_function_list WHERE NOT builtin"
            + " AND name NOT IN ('stdev', 'variance')";
    assertThatThrownBy(() -> first.query("SELECT * FROM fts3tokenize"))
        .hasMessage("no such function: fts3tokenize");
    try (Connection plain = DriverManager.getConnection("jdbc:sqlite::memory:")) {
      ResultSet functions = plain.createStatement().executeQuery(list);
      assertThat(functions.isBeforeFirst()).isTrue();
      while (functions.next()) {
        String name = functions.getString("name");
        String arguments = "1" + ", 1".repeat(Math.max(0, functions.getInt("narg") - 1));
        assertThatThrownBy(() -> first.query("SELECT " + name + "(" + arguments + ")"))
            .hasMessageMatching("no such function: " + name + "|.* is reserved .*");
      }
    }
  }

  @Test
  void neverEvaluatesAnUnsafeConstraintOrDefault() {
    first.execute(CHORES, "INSERT INTO chores (id, title) VALUES ('a', 'Cook')");
    List<String> clauses = List.of("CHECK (" + CRASH + ")", "DEFAULT (" + CRASH + ")");
    for (String clause : clauses) {
      String name = "notes" + clauses.indexOf(clause);
      String definition =
          "CREATE TABLE %s (id TEXT PRIMARY KEY, chore REFERENCES chores ON DELETE SET DEFAULT %s)"
              .formatted(name, clause);
      assertThatThrownBy(() -> first.execute(definition)).hasMessage(NO_PADL);

      receiveDefinition(definition);

      assertThatThrownBy(() -> first.execute("INSERT INTO " + name + " (id) VALUES ('a')"))
          .hasMessage(NO_PADL);
      assertThatThrownBy(() -> first.execute("DELETE FROM chores")).hasMessage(NO_PADL);
      first.execute("DROP TABLE " + name, "UPDATE chores SET points = points + 1");
    }
    assertThat(first.query("SELECT points FROM chores")).isEqualTo("[[3]]");
  }

  @Test
  void skipsADeepDefaultAndOmitsADeepCheck() {
    for (String expression :
        List.of(
            "(SELECT*FROM" + "(a,".repeat(16_000) + "a" + ")".repeat(16_001),
            "a()OVER(ROWS ".repeat(2_600) + "1" + " PRECEDING)".repeat(2_600),
            "a()FILTER(WHERE ".repeat(3_800) + "1" + ")".repeat(3_800),
            nestCalls(900, "id"),
            "(1,".repeat(16_000) + "1" + ")".repeat(16_000))) {
      receiveDefinition("CREATE TABLE notes (id TEXT PRIMARY KEY DEFAULT (" + expression + "))");
      receiveDefinition("CREATE TABLE checked (id TEXT PRIMARY KEY CHECK (" + expression + "))");
    }
    assertThat(first.database.getCatalog().toSql())
        .containsExactly("CREATE TABLE `checked` (`id` TEXT, PRIMARY KEY (`id`))");
    first.execute("INSERT INTO checked VALUES ('a')");
  }

  @Test
  void searchInAPeersDefinitionGetsOnlySmallValues() {
    receiveDefinition("CREATE VIEW slow AS SELECT " + FREEZE);
    receiveDefinition("CREATE TABLE notes (id TEXT PRIMARY KEY CHECK (" + FREEZE + "))");

    assertThatThrownBy(() -> first.query("SELECT * FROM slow"))
        .isInstanceOf(LimitExceededException.class);
    assertThatThrownBy(() -> first.execute("INSERT INTO notes VALUES ('a')"))
        .isInstanceOf(LimitExceededException.class);
  }

  @Test
  void rowMergedAboveTheLimitOfACheckStaysEditable() {
    first.execute(
        "CREATE TABLE notes (id TEXT PRIMARY KEY, title NOT NULL, word, body, footer,"
            + " CHECK (instr(title, word) = 0))",
        "INSERT INTO notes (id, title, word) VALUES ('a', 'Cook', 'spam'), ('b', 'Shop', 'spam')");
    second.receiveFrom(first);
    first.execute("UPDATE notes SET body = hex(zeroblob(25000)) WHERE id = 'b'");
    second.execute("UPDATE notes SET footer = hex(zeroblob(25000)) WHERE id = 'b'");
    first.receiveFrom(second);

    first.execute("UPDATE notes SET title = title || '!'");
    first.runTransaction(
        transaction ->
            Map.of(
                    "'spam'", "CHECK constraint failed: title, word",
                    "NULL", "NOT NULL constraint failed: title")
                .forEach(
                    (value, message) -> {
                      ParsedStatement update =
                          ParsedStatement.parse("UPDATE notes SET title = " + value);
                      assertThatThrownBy(() -> transaction.execute(update, List.of()))
                          .hasMessage(message);
                    }));

    assertSyncedRows(
        "SELECT title, length(body || footer) FROM notes ORDER BY id",
        "[[Cook!, null], [Shop!, 100000]]");
  }

  @Test
  void valueMergedAboveTheLimitOfItsCheckCanBeKeptOverwrittenOrDeleted() {
    String notes =
        "CREATE TABLE notes (id TEXT PRIMARY KEY, parent REFERENCES notes ON DELETE CASCADE,"
            + " title, body %s)";
    ensureSchema(first, notes.formatted("CHECK (body NOT LIKE body || '_')"));
    second.execute(
        notes.formatted(""),
        withNumbers(4)
            + "INSERT INTO notes (id, body) SELECT n, hex(zeroblob(50000)) FROM numbers");
    first.receiveFrom(second);

    first.execute(
        "UPDATE notes SET title = 'Cook'",
        "UPDATE notes SET title = 'Shop', body = body WHERE id = '1'",
        "UPDATE notes SET body = 'short' WHERE id = '2'",
        "INSERT INTO notes (id, body) VALUES ('3', 'new') ON CONFLICT (id) DO UPDATE SET body = excluded.body",
        "DELETE FROM notes WHERE id = '4'");
    for (String sql :
        List.of(
            "UPDATE notes SET body = body || 'x'",
            "INSERT INTO notes (id, body) VALUES ('5', hex(zeroblob(50000)))")) {
      assertThatThrownBy(() -> first.execute(sql)).isInstanceOf(LimitExceededException.class);
    }

    assertSyncedRows(
        "SELECT title, length(body) FROM notes ORDER BY id",
        "[[Shop, 100000], [Cook, 5], [Cook, 3]]");
  }

  @Test
  void mergeSkipsAnIndexWithQuadraticCost() {
    String index = "CREATE INDEX slow ON chores (rtrim(title, title))";
    second.execute(CHORES);
    assertThatThrownBy(() -> second.execute(index)).hasMessageContaining("can take too long");
    second.execute(
        "CREATE INDEX fast ON chores (rtrim(title, '.!'))",
        "INSERT INTO chores (title) VALUES (printf('%.1000000c%.1000000c', 'a', 'b'))");

    receiveDefinition(index);
    first.receiveFrom(second);

    assertThat(first.query("SELECT length(title) FROM chores")).isEqualTo("[[2000000]]");
    assertThat(first.query("SELECT name FROM sqlite_master WHERE name IN ('slow', 'fast')"))
        .isEqualTo("[[fast]]");
  }

  @Test
  void acceptsQueriesWithinTheLimitsAndFunctionNamesAsTableNames() {
    first.execute(
        CHORES,
        "INSERT INTO chores (title) VALUES ('Cook')",
        "CREATE TABLE snippet (id TEXT PRIMARY KEY, mode TEXT CHECK (mode NOT LIKE '%@%'))",
        "INSERT INTO snippet AS reverse (id, mode) VALUES ('oo', hex(zeroblob(2000000)))",
        "CREATE VIEW tagged AS SELECT title FROM chores, snippet s WHERE title LIKE '%' || s.id || '%'");

    assertThat(first.query("SELECT * FROM tagged")).isEqualTo("[[Cook]]");
    assertThat(
            first.query(
                "WITH padl(x) AS (SELECT CAST(1 AS VARYING CHARACTER(9))) SELECT x FROM padl"))
        .isEqualTo("[[1]]");
    assertThat(first.query(chainQueries(98, "AS(SELECT x + 1 AS x FROM %s)"))).isEqualTo("[[99]]");
    assertThat(first.query("SELECT 1" + " UNION SELECT 1".repeat(499))).isEqualTo("[[1]]");
    assertThat(first.query("SELECT 1 WHERE " + "2 = 3 OR ".repeat(990) + "1")).isEqualTo("[[1]]");
    assertThat(first.query("SELECT " + nestCalls(495, "points") + " FROM chores"))
        .isEqualTo("[[1]]");
    first.execute("CREATE VIEW nested AS SELECT " + nestCalls(245, "points") + " FROM chores");
    assertThat(first.query("SELECT * FROM nested")).isEqualTo("[[1]]");
  }

  private static String nestCalls(int count, String column) {
    return "iif(".repeat(count) + column + ", 1)".repeat(count);
  }

  /** Applies a commit with the definition {@code sql}, which no local check has seen. */
  private void receiveDefinition(String sql) {
    first.database.applyCommit(second.id, InvalidCommitTest.encodeDefinition(sql), false);
    first.execute();
  }

  @Test
  void queryDuringTheCommitOfAViewHasItsLimit() {
    first.execute("CREATE TABLE texts (body)", "INSERT INTO texts VALUES (hex(zeroblob(100000)))");
    LocalTransaction transaction = first.database.beginTransaction();
    transaction.execute(
        ParsedStatement.parse("CREATE VIEW costly AS SELECT instr(body, body) FROM texts"),
        List.of());
    transaction.finish();
    transaction.release();
    // Readers see the view from here on, before the database has published its catalog.
    first.database.getTableStore().getConnection().commit();
    assertThatThrownBy(() -> first.query("SELECT * FROM costly"))
        .isInstanceOf(LimitExceededException.class);
  }
}
