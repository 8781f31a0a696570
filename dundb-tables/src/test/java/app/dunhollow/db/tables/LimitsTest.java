package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.RowCursor;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Input at each limit works and input past it is refused. The build gives this JVM 256 MiB. */
class LimitsTest extends TwoDeviceFixture {
  private static final int MIB = 1024 * 1024;

  @BeforeEach
  void createTable() {
    first.execute("CREATE TABLE items (id TEXT PRIMARY KEY, a, b, c, d, e, f, g, h, i)");
  }

  @Test
  void oversizedStatementsAreRefused() {
    assertRefused(
        "SELECT 1" + " ".repeat(Limits.MAX_STATEMENT_CHARACTERS), Limits.MAX_STATEMENT_CHARACTERS);
    assertRefused(
        "SELECT 1" + ",1".repeat(Limits.MAX_STATEMENT_TOKENS), Limits.MAX_STATEMENT_TOKENS);
    assertRefused(
        "CREATE VIEW v AS SELECT 1" + " ".repeat(Limits.MAX_DEFINITION_CHARACTERS),
        Limits.MAX_DEFINITION_CHARACTERS);
    assertRefused(
        "ALTER TABLE items ADD x" + "x".repeat(Limits.MAX_NAME_CHARACTERS),
        Limits.MAX_NAME_CHARACTERS);
    assertRefused(createWideTable(Limits.MAX_COLUMNS + 1), Limits.MAX_COLUMNS);
  }

  @Test
  void oversizedRowsAndCommitsAreRefused() {
    assertRefused("INSERT INTO items (id) VALUES (hex(zeroblob(4096)))", Limits.MAX_KEY_BYTES);
    assertRefused(
        "INSERT INTO items (id, a) VALUES ('a', randomblob(900000000))", Limits.MAX_ROW_BYTES);
    assertRefused(
        "INSERT INTO items (id, a, b) VALUES ('a', zeroblob(5e6), zeroblob(5e6))",
        Limits.MAX_ROW_BYTES);
  }

  @Test
  void endlessSourceOfAnInsertIsRefusedAtItsLimit() {
    String largeRows = " INTO items (id, a) SELECT n, zeroblob(1e6) FROM numbers";
    assertRefused(withNumbers(-1) + "INSERT" + largeRows, Limits.MAX_COMMIT_BYTES);
    assertRefused(withNumbers(-1) + "REPLACE" + largeRows, Limits.MAX_COMMIT_BYTES);
    assertRefused(withNumbers(-1) + "INSERT OR IGNORE" + largeRows, Limits.MAX_SOURCE_BYTES);
    assertRefused(
        withNumbers(-1) + "INSERT INTO items (id) SELECT n FROM numbers", Limits.MAX_COMMIT_ROWS);
  }

  @Test
  void oversizedResultsAreRefused() {
    assertRefused(withNumbers(-1) + "SELECT n FROM numbers", Limits.MAX_RESULT_BYTES);
    assertRefused("SELECT zeroblob(9e8)", Limits.MAX_RESULT_ROW_BYTES);
    assertThatThrownBy(() -> first.query("SELECT 1" + ", zeroblob(1e7)".repeat(20)))
        .isInstanceOf(LimitExceededException.class)
        .hasMessageContaining("" + Limits.MAX_RESULT_ROW_BYTES);
  }

  @Test
  void statementCannotHoldGigabytesOfNativeMemory() {
    first.execute("CREATE VIEW hidden AS SELECT 1");
    assertThat(first.query("SELECT * FROM hidden")).isEqualTo("[[1]]");
    String values = "length(max(x''" + ", randomblob(8e6)".repeat(99) + "))";
    first.execute("DROP VIEW hidden", "CREATE VIEW hidden AS SELECT " + values);

    assertThatThrownBy(() -> first.query("SELECT * FROM hidden"))
        .hasMessageContaining("" + Limits.MAX_STATEMENT_VALUE_BYTES);
    assertRefused(
        "INSERT INTO items (id, a) VALUES ('a', " + values + ")", Limits.MAX_STATEMENT_VALUE_BYTES);
    assertRefused(
        "WITH big(v) AS MATERIALIZED (SELECT randomblob(8e6)) SELECT 1"
            + ", v".repeat(500)
            + " FROM big",
        Limits.MAX_STATEMENT_VALUE_BYTES);
  }

  @Test
  void concurrentQueriesOfLargeRowsShareTheHeap() throws Exception {
    first.execute(
        withNumbers(4)
            + "INSERT INTO items (id, a) SELECT n, printf('漢%.*c', 5e6, 'x') FROM numbers");
    Callable<Long> countCharacters =
        () -> {
          long characterCount = 0;
          try (RowCursor cursor = first.database.openCursor("SELECT a FROM items", List.of())) {
            for (int index = 0; index < 4; index++) {
              String text = (String) cursor.readRow()[0];
              Thread.sleep(20);
              characterCount += text.length();
            }
          }
          return characterCount;
        };
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      for (Future<Long> count : threads.invokeAll(Collections.nCopies(32, countCharacters))) {
        assertThat(count.get()).isEqualTo(20_000_004);
      }
    } finally {
      threads.shutdown();
    }
  }

  @Test
  void tooManySchemaObjectsAreRefused() {
    List<String> views = new ArrayList<>();
    for (int index = 1; index < Limits.MAX_SCHEMA_OBJECTS; index++) {
      views.add("CREATE VIEW v" + index + " AS SELECT 1");
    }
    first.runTransaction(transaction -> transaction.ensureSchema(views));
    assertRefused("CREATE INDEX by_a ON items (a)", Limits.MAX_SCHEMA_OBJECTS);
  }

  @Test
  void endlessStatementsTimeOut() {
    clock.millisPerReading = 1_000;
    assertThatThrownBy(
            () -> first.query(withNumbers(-1) + "SELECT n FROM numbers WHERE n % 1000 = 0"))
        .hasMessageContaining("limit 30000 ms");
    assertThatThrownBy(
            () ->
                first.execute(
                    withNumbers(-1) + "INSERT INTO items (id) SELECT max(n) FROM numbers"))
        .hasMessageContaining("limit 30000 ms");
    assertThat(first.database.isAborted()).isTrue();
    first.database.rollback();
    assertStillServing();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void oversizedSortIsRefusedLongBeforeItsTimeout() {
    clock.millisPerReading = 10;
    long startMillis = clock.getMonotonicMillis();
    assertThatThrownBy(
            () ->
                first.query(
                    withNumbers(20_000) + "SELECT zeroblob(1e5 + n) FROM numbers ORDER BY -n"))
        .isInstanceOf(LimitExceededException.class)
        .hasMessageContaining("" + Limits.MAX_TEMPORARY_BYTES);
    assertThat(clock.getMonotonicMillis() - startMillis)
        .isLessThan(Limits.MAX_STATEMENT_MILLIS / 2);
  }

  @Test
  void largestCommitReplicates() {
    String values = ", hex(randomblob(14))".repeat(9);
    first.execute(
        withNumbers(Limits.MAX_COMMIT_ROWS)
            + "INSERT INTO items SELECT n"
            + values
            + " FROM numbers");
    assertSyncedRows("SELECT count(*), sum(length(i)) FROM items", "[[100000, 2800000]]");
  }

  @Test
  void largestStatementRowAndTableReplicate() {
    first.execute(
        createWideTable(Limits.MAX_COLUMNS),
        "INSERT INTO wide (id, c1, c399) VALUES ('a', '"
            + "x".repeat(3 * MIB)
            + "', zeroblob(5e6))");
    first.execute("UPDATE wide SET c200 = 7");
    assertThat(first.query("SELECT * FROM (SELECT * FROM wide LIMIT 2) ORDER BY c200"))
        .contains(", 7, ");
    assertSyncedRows("SELECT length(c1), c200, length(c399) FROM wide", "[[3145728, 7, 5000000]]");
  }

  @Test
  void rowThatMergedPastEveryLimitStaysReadableAndEditable(@TempDir Path directory) {
    first.execute("INSERT INTO items (id) VALUES ('a')");
    mergeConcurrentChanges(
        directory,
        5,
        index -> List.of("UPDATE items SET " + "abcde".charAt(index) + " = zeroblob(65e5)"));

    first.execute("UPDATE items SET f = 'edited'");
    try (RowCursor cursor =
        first.database.openCursor("SELECT * FROM items ORDER BY f", List.of())) {
      assertThat(((byte[]) cursor.readRow()[5]).length).isEqualTo(6_500_000);
    }
    assertThatThrownBy(() -> first.execute("UPDATE items SET a = zeroblob(9e6)"))
        .isInstanceOf(LimitExceededException.class)
        .hasMessageContaining("" + Limits.MAX_ROW_BYTES);
    first.execute("UPDATE items SET a = 'small'");
    assertSyncedRows("SELECT a, f FROM items", "[[small, edited]]");
    first.execute("DELETE FROM items");
    assertRefused(
        "INSERT INTO items (id, a, b) VALUES ('a', zeroblob(5e6), zeroblob(5e6))",
        Limits.MAX_ROW_BYTES);
  }

  @Test
  void largeMergedRowStaysEditableUnderChecksThatSearch(@TempDir Path directory) {
    first.execute(
        "CREATE TABLE people (id TEXT PRIMARY KEY, a, b, email CHECK (email LIKE '%_@_%._%' AND instr(email, ' ') = 0 AND trim(email) = email))",
        "INSERT INTO people (id) VALUES ('a')");
    mergeConcurrentChanges(
        directory,
        2,
        index -> List.of("UPDATE people SET " + "ab".charAt(index) + " = zeroblob(5e6)"));

    first.execute("UPDATE people SET email = 'ann@example.org'");

    assertSyncedRows("SELECT email FROM people", "[[ann@example.org]]");
  }

  @Test
  void largeMergedRowStaysEditableUnderTriggersAndDefaultsThatSearch(@TempDir Path directory) {
    first.execute(
        "CREATE TABLE notes (id TEXT PRIMARY KEY, a, b, word, found, code DEFAULT (replace(uuid(), char(45), '')))",
        """
        CREATE TRIGGER search AFTER UPDATE OF word ON notes BEGIN
          UPDATE notes SET found = json_array(
            a LIKE '%' || NEW.word || '%' AND b NOT GLOB NEW.word || '?', instr(b, lower(NEW.word)),
            like(NEW.word, a), a LIKE CASE WHEN 1 THEN '%' END ESCAPE '!', instr(x'00', x''), instr('1.5', 1.5),
            a LIKE '["0%"]' ->> 0, instr(a, NULL)) WHERE id = NEW.id;
        END""",
        "INSERT INTO notes (id) VALUES ('a')");
    mergeConcurrentChanges(
        directory,
        2,
        index -> List.of("UPDATE notes SET " + "ab".charAt(index) + " = hex(zeroblob(8000))"));

    first.execute("UPDATE notes SET word = '00'");

    assertSyncedRows("SELECT found FROM notes", "[[[1,1,0,1,1,1,1,null]]]");
    first.execute("UPDATE notes SET a = hex(zeroblob(2e6))");
    assertThatThrownBy(() -> first.execute("UPDATE notes SET word = hex(zeroblob(20000)) || 1"))
        .isInstanceOf(LimitExceededException.class)
        .hasMessageContaining("pattern");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO audit (found) SELECT `instr(a, word)` FROM main.matches",
        "INSERT INTO derived (id, word) VALUES (1, 0); INSERT INTO audit SELECT id, found FROM derived",
        "INSERT INTO coded (found) VALUES (1); INSERT INTO audit SELECT id, found FROM coded"
      })
  void largeMergedRowStaysEditableIfItsTriggerReachesASearch(String body, @TempDir Path directory) {
    first.execute(
        "CREATE TABLE notes (id TEXT PRIMARY KEY, a, b, word)",
        "CREATE TABLE audit (id TEXT PRIMARY KEY DEFAULT (uuid()), found)",
        "CREATE TABLE coded (id TEXT PRIMARY KEY DEFAULT (replace(uuid(), char(45), '')), found, code DEFAULT (instr(uuid(), char(45))))",
        "CREATE TABLE derived (id TEXT PRIMARY KEY, word, found AS (instr(word, word)))",
        "CREATE VIEW matches AS SELECT instr(a, word) FROM notes",
        "CREATE TRIGGER search AFTER UPDATE OF word ON notes BEGIN " + body + "; END",
        "INSERT INTO notes (id) VALUES ('a')");
    mergeConcurrentChanges(
        directory,
        2,
        index -> List.of("UPDATE notes SET " + "ab".charAt(index) + " = hex(zeroblob(20000))"));

    first.execute("UPDATE notes SET word = '00'");

    assertSyncedRows("SELECT found FROM audit", "[[1]]");
    first.execute(
        "INSERT INTO notes (id, a, word) VALUES ('b', hex(zeroblob(2e6)), hex(zeroblob(20000)) || 1)",
        "CREATE TABLE costly (id TEXT PRIMARY KEY, n DEFAULT (instr(zeroblob(4e6), randomblob(40000))))");
    for (String sql :
        List.of(
            "INSERT INTO audit (found) SELECT * FROM matches",
            "INSERT INTO costly (id) VALUES ('a')")) {
      assertThatThrownBy(() -> first.execute(sql))
          .isInstanceOf(LimitExceededException.class)
          .hasMessageContaining("Size of a computed pattern");
    }
    assertSyncedRows(
        "SELECT sql FROM sqlite_schema WHERE name = 'matches'",
        "[[CREATE VIEW `matches` AS SELECT instr(a, word) FROM notes]]");
  }

  @Test
  void tableThatMergedPastTheColumnLimitShowsEveryColumn(@TempDir Path directory) {
    mergeConcurrentChanges(
        directory,
        6,
        index ->
            List.of(
                createWideTable(Limits.MAX_COLUMNS).replace(", c", ", d" + index + "c"),
                "INSERT INTO wide (id, d%1$dc399) VALUES (%1$d, %1$d)".formatted(index)));

    first.execute("UPDATE wide SET d5c398 = 7", "INSERT OR IGNORE INTO wide SELECT * FROM wide");

    assertThat(
            first.query(
                "SELECT sum(coalesce(d0c399, d1c399, d2c399, d3c399, d4c399, d5c399)), sum(d5c398) FROM wide"))
        .isEqualTo("[[15, 42]]");
  }

  private void mergeConcurrentChanges(
      Path directory, int authorCount, IntFunction<List<String>> getStatements) {
    try (TestCluster authors = new TestCluster(directory, 2, authorCount)) {
      for (int index = 0; index < authorCount; index++) {
        TestDevice author = authors.devices.get(index);
        author.receiveFrom(first);
        author.execute(getStatements.apply(index).toArray(String[]::new));
        first.receiveFrom(author);
      }
    }
  }

  private static String createWideTable(int columnCount) {
    StringBuilder sql = new StringBuilder("CREATE TABLE wide (id TEXT PRIMARY KEY");
    for (int index = 1; index < columnCount; index++) {
      sql.append(", c").append(index);
    }
    return sql + ")";
  }

  private void assertRefused(String sql, long expectedLimit) {
    first.runTransaction(
        transaction ->
            assertThatThrownBy(() -> transaction.execute(ParsedStatement.parse(sql), List.of()))
                .isInstanceOf(LimitExceededException.class)
                .hasMessageContaining(Long.toString(expectedLimit)));
    assertStillServing();
  }

  private void assertStillServing() {
    first.execute("REPLACE INTO items (id) VALUES ('next')");
    assertSyncedRows("SELECT id FROM items", "[[next]]");
  }
}
