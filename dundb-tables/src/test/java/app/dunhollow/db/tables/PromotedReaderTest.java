package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.tables.capture.SchemaScope;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The second device has declared a new schema as a reader, which could not run its migration. */
class PromotedReaderTest extends TwoDeviceFixture {
  private static final String RENAME = "ALTER TABLE tasks RENAME name TO title;";
  private static final String ADD = "ALTER TABLE tasks ADD size DEFAULT 1;";
  private static final String TAGS = "CREATE TABLE tags (name TEXT PRIMARY KEY);";
  private static final String INDEX = "CREATE INDEX by_title ON tasks (title)";

  @BeforeEach
  void declareAsReader() {
    first.execute(
        "CREATE TABLE tasks (id INTEGER PRIMARY KEY, name)",
        "INSERT INTO tasks VALUES (1, 'Cook')");
    second.receiveFrom(first);
    List<String> schema =
        List.of("CREATE TABLE tasks (id INTEGER PRIMARY KEY, title, size DEFAULT 1)", TAGS, INDEX);
    second.runTransaction(transaction -> transaction.ensureSchema(schema, SchemaScope.DEVICE));
  }

  @ParameterizedTest
  @ValueSource(strings = {RENAME + ADD + TAGS, ADD + TAGS + RENAME, TAGS + RENAME + ADD})
  void migrationRunsAtTheNextStart(String script) {
    second = second.reopen();
    executeScript(second, script + INDEX);
    assertSyncedRows("SELECT title, size FROM tasks LEFT JOIN tags", "[[Cook, 1]]");
  }

  @Test
  void migrationToolSeesTheGroupSchema() {
    second = second.reopen();
    second.runTransaction(LocalTransaction::useGroupNames);
    assertSyncedRows("SELECT * FROM tasks", "[[1, Cook]]");
  }

  @Test
  void repeatableStatementKeepsTheDeclarations() {
    second = second.reopen();
    second.execute(TAGS.replace("TABLE", "TABLE IF NOT EXISTS"), "SELECT title FROM tasks");
    assertThat(second.commits).isEmpty();
  }
}
