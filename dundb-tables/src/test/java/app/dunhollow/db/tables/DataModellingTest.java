package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.Tokenizer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs each recipe of docs/data-modelling.md. Its SQL blocks are read from that page. */
class DataModellingTest extends TwoDeviceFixture {
  private static List<String> documentedStatements;

  @BeforeAll
  static void readDocumentedStatements() throws IOException {
    documentedStatements =
        Pattern.compile("```sql\n(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(Path.of("../docs/data-modelling.md")))
            .results()
            .flatMap(block -> Tokenizer.splitScript(block.group(1)).stream())
            .toList();
  }

  @Test
  void renamedColumnShowsTheLatestEditOfEitherVersion() {
    String table = findStatement("CREATE TABLE walks");
    shareStatements(table, "INSERT INTO walks VALUES ('a', 30)");
    ensureSchema(second, table, findStatement("CREATE VIEW walk_hours"));
    executeLater(second, findStatement("UPDATE walks"), 1.5, "a");
    assertSyncedRows("SELECT minutes FROM walks", "[[90]]");

    executeLater(first, "UPDATE walks SET minutes = 120");
    assertSyncedRows("SELECT hours FROM walk_hours", "[[2.0]]");
  }

  @Test
  void detailAppliesUntilAnOldVersionEditsTheValue() {
    shareStatements("CREATE TABLE visits (id TEXT PRIMARY KEY, day TEXT)");
    ensureSchema(
        second, findStatement("CREATE TABLE visits"), findStatement("CREATE VIEW visit_times"));
    String upsert = findStatement("INSERT INTO visits");
    executeLater(second, upsert, "a", "2030-01-01 09:00");
    assertSyncedRows("SELECT day FROM visits", "[[2030-01-01]]");

    executeLater(first, "UPDATE visits SET day = '2030-02-02'");
    executeLater(second, upsert, "a", "2030-01-01 10:00");
    assertSyncedRows("SELECT starts_at FROM visit_times", "[[2030-01-01 10:00]]");

    executeLater(first, "UPDATE visits SET day = '2030-03-03'");
    assertSyncedRows("SELECT starts_at FROM visit_times", "[[2030-03-03]]");
  }

  @Test
  void upsertsOfANaturalKeyGiveOneRowWithBothColumns() {
    shareStatements("CREATE TABLE menus (day TEXT PRIMARY KEY, lunch TEXT, dinner TEXT)");
    String upsert = findStatement("INSERT INTO menus");
    executeLater(first, upsert.replace("dinner", "lunch"), "Monday", "soup");
    executeLater(second, upsert, "Monday", "rice");

    assertSyncedRows("SELECT * FROM menus", "[[Monday, soup, rice]]");
  }

  @Test
  void rowPerEventCountsBothIncrements() {
    shareStatements("CREATE TABLE awards (id TEXT PRIMARY KEY DEFAULT (uuid()), points INTEGER)");
    executeLater(first, "INSERT INTO awards (points) VALUES (5) RETURNING id");
    executeLater(second, "INSERT INTO awards (points) VALUES (5) RETURNING id");

    assertSyncedRows("SELECT sum(points) FROM awards", "[[10]]");
  }

  /** Votes and paragraphs have the same form. */
  @Test
  void rowPerElementGivesTheUnion() {
    shareStatements("CREATE TABLE tags (chore_id TEXT, tag TEXT, PRIMARY KEY (chore_id, tag))");
    executeLater(first, "INSERT INTO tags VALUES ('a', 'daily'), ('a', 'home')");
    executeLater(second, "INSERT INTO tags VALUES ('a', 'home'), ('a', 'urgent')");

    assertSyncedRows("SELECT tag FROM tags ORDER BY tag", "[[daily], [home], [urgent]]");
  }

  @Test
  void concurrentRunsOfListItemsStayTogether() {
    shareStatements("CREATE TABLE items (id TEXT PRIMARY KEY, position TEXT NOT NULL)");
    String append = "INSERT INTO items SELECT ?, position_between(max(position), NULL) FROM items";
    String insertBefore =
        "INSERT INTO items SELECT ?1, position_between((SELECT max(position) FROM items WHERE position < next.position), position) FROM items AS next WHERE id = ?2";
    List.of("A", "B", "C").forEach(id -> executeLater(first, append, id));
    second.receiveFrom(first);
    for (int number = 1; number <= 50; number++) {
      executeLater(first, insertBefore, "x" + number, "C");
      executeLater(second, insertBefore, "y" + number, "C");
    }
    executeLater(
        second,
        "UPDATE items SET position = position_between(NULL, (SELECT min(position) FROM items)) WHERE id = ?",
        "B");
    first.receiveFrom(second);
    second.receiveFrom(first);

    String xs =
        IntStream.rangeClosed(1, 50).mapToObj(number -> "x" + number).collect(Collectors.joining());
    String ys = xs.replace('x', 'y');
    String sql = "SELECT group_concat(id, '' ORDER BY position) FROM items";
    assertThat(first.query(sql))
        .isEqualTo(second.query(sql))
        .isIn("[[BA" + xs + ys + "C]]", "[[BA" + ys + xs + "C]]");
  }

  @Test
  void numericPositionsMigrateToText() {
    shareStatements(
        "CREATE TABLE items (id TEXT PRIMARY KEY, rank REAL)",
        "INSERT INTO items VALUES ('a', -2), ('b', 0.5), ('c', 0.5), ('d', 10)");
    first.migrate(
        "positions",
        "ALTER TABLE items ADD position TEXT; UPDATE items SET position = printf('%!023.12f', rank + 1000) || id");
    first.execute(
        "INSERT INTO items (id, position) SELECT 'x', position_between(min(position), max(position)) FROM items WHERE id IN ('b', 'c')");

    assertSyncedRows("SELECT group_concat(id, '' ORDER BY position) FROM items", "[[abxcd]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'b', 'a' | lower does not sort before upper",
        "'a', 'a' | lower does not sort before upper",
        "1.5, NULL | lower is neither TEXT nor NULL",
        "NULL, '' | upper is empty",
        "NULL | the argument count is 1"
      })
  void invalidBoundsOfAPositionAreRefused(String arguments, String message) {
    assertThatThrownBy(() -> first.execute("SELECT position_between(" + arguments + ")"))
        .isInstanceOf(InvalidSqlException.class)
        .hasMessageContaining(message);
  }

  @Test
  void earliestRequestGetsTheBooking() {
    shareStatements("CREATE TABLE requests (id TEXT PRIMARY KEY, requested_at INTEGER)");
    executeLater(first, "INSERT INTO requests VALUES ('c', 1), ('a', 2)");
    executeLater(second, "INSERT INTO requests VALUES ('b', 1)");

    assertSyncedRows("SELECT id FROM requests ORDER BY requested_at, id LIMIT 1", "[[b]]");
  }

  @Test
  void undoneSoftDeleteKeepsAConcurrentEdit() {
    shareStatements(
        "CREATE TABLE notes (id TEXT PRIMARY KEY, body TEXT, deleted_at INTEGER)",
        "INSERT INTO notes (id) VALUES ('a')");
    executeLater(first, "UPDATE notes SET body = 'edited'");
    executeLater(second, "UPDATE notes SET deleted_at = 1");
    second.receiveFrom(first);
    executeLater(second, "UPDATE notes SET deleted_at = NULL");

    assertSyncedRows("SELECT body FROM notes WHERE deleted_at ISNULL", "[[edited]]");
  }

  @Test
  void seedRestoresNeitherAnEditedNorADeletedRow() {
    shareStatements("CREATE TABLE lists (id TEXT PRIMARY KEY, title TEXT)");
    ParsedStatement seed =
        ParsedStatement.parse("INSERT INTO lists VALUES ('a', 'Groceries'), ('b', 'Tools')");
    first.runTransaction(transaction -> transaction.seed(seed, List.of()));
    first.execute("UPDATE lists SET title = 'Food'", "DELETE FROM lists WHERE id = 'b'");
    clock.wallMillis += 1_000;
    second.runTransaction(transaction -> transaction.seed(seed, List.of()));

    assertSyncedRows("SELECT title FROM lists", "[[Food]]");
  }

  private void shareStatements(String... statements) {
    first.execute(statements);
    second.receiveFrom(first);
  }

  private void executeLater(TestDevice device, String sql, Object... parameters) {
    clock.wallMillis += 1_000;
    device.runTransaction(
        transaction -> transaction.execute(ParsedStatement.parse(sql), List.of(parameters)));
  }

  private static String findStatement(String prefix) {
    List<String> matches =
        documentedStatements.stream().filter(sql -> sql.startsWith(prefix)).toList();
    assertThat(matches).hasSize(1);
    return matches.get(0);
  }
}
