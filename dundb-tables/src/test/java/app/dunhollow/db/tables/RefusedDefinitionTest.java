package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.tables.merge.PayloadEncoder;
import app.dunhollow.db.tables.schema.SchemaChange;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A receiver that accepts the commits of {@code second}, but not a late one of {@code first}. */
class RefusedDefinitionTest extends TwoDeviceFixture {
  private TestDevice receiver;

  @BeforeEach
  void openReceiver(@TempDir Path directory) {
    receiver =
        new TestDevice(directory, new Environment(clock, new Random(2), new VirtualScheduler()));
    first.execute("CREATE TABLE items (id TEXT PRIMARY KEY, title TEXT)");
    second.receiveFrom(first);
    receiver.receiveFrom(first);
  }

  @AfterEach
  void closeReceiver() {
    receiver.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          notes | CREATE TABLE notes (id TEXT PRIMARY KEY, body TEXT UNIQUE)
          items | ALTER TABLE items ADD body TEXT
          items | ALTER TABLE items RENAME title TO body
          notes | ALTER TABLE items RENAME TO notes; ALTER TABLE notes ADD body TEXT
          items | CREATE TABLE copy (id TEXT PRIMARY KEY, body TEXT); INSERT INTO copy SELECT id, title FROM items; DROP TABLE items; ALTER TABLE copy RENAME TO items
          """)
  void acceptedRowIsVisibleWithoutTheCommitThatDefinedIt(String table, String refusedSql) {
    second.execute("INSERT INTO items (id) VALUES ('earlier')");
    first.execute(refusedSql.split(";"));
    second.receiveFrom(first);
    second.execute("INSERT INTO " + table + " (id, body) VALUES ('a', 'accepted')");

    receiver.receiveFrom(second);

    assertThat(receiver.query("SELECT id, body FROM " + table + " WHERE id = 'a'"))
        .isEqualTo("[[a, accepted]]");
    receiver.receiveFrom(first);
    assertThat(receiver.dumpDatabase()).isEqualTo(second.dumpDatabase());
    assertThat(receiver.database.getCatalog().getChanges())
        .isEqualTo(first.database.getCatalog().getChanges());
  }

  @Test
  void onlyTheFirstCommittedWriteOfATableRepeatsItsDefinition() {
    LocalTransaction discarded = second.database.beginTransaction();
    discarded.execute(
        second.database.parseStatement("INSERT INTO items (id) VALUES ('a')"), List.of());
    discarded.finish();
    discarded.rollback();

    second.execute("INSERT INTO items (id) VALUES ('a')");
    assertThat(second.decodeLastCommit().dependencies()).hasSize(1);
    second.execute("INSERT INTO items (id) VALUES ('b')");
    assertThat(second.decodeLastCommit().dependencies()).isEmpty();
  }

  @Test
  void dropIsInvalidAsADependency() {
    first.execute("DROP TABLE items");
    List<SchemaChange> drop = first.decodeLastCommit().schemaChanges();
    PayloadEncoder encoder = new PayloadEncoder(second.id);
    encoder.setDependencies(drop);

    receiver.database.applyCommit(second.id, encoder.finishPayload(null, List.of()), false);
    receiver.execute();

    assertThat(receiver.query("SELECT count(*) FROM items")).isEqualTo("[[0]]");
    assertThat(listConflicts(receiver)).singleElement().asString().startsWith("INVALID_COMMIT");
  }

  @Test
  void repeatedRowChangesNothingWhereItsInsertHasArrived() {
    executeSynced(
        "CREATE TABLE r (id INTEGER PRIMARY KEY, a, b); INSERT INTO r VALUES (1, 1, 1), (2, 1, 1)");
    first.execute("UPDATE r SET b = 5 WHERE id = 1", "DELETE FROM r WHERE id = 2");
    second.runTransaction(
        transaction -> {
          transaction.setRepeatedAuthors(author -> true);
          transaction.execute(second.database.parseStatement("UPDATE r SET a = 2"), List.of());
        });

    assertThat(second.decodeLastCommit().rows()).allMatch(row -> row.repeatedState() != null);
    assertSyncedRows("SELECT * FROM r", "[[1, 2, 5]]");
    assertThat(listConflicts(first)).isEmpty();
    assertThat(listConflicts(second)).containsExactly("DELETED [2]");
  }
}
