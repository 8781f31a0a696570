package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.tables.merge.TableConflict;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.SqlConnection;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupDatabaseTest extends TwoDeviceFixture {
  @Test
  void manyInsertsMergeWithARowOrATombstoneAmongThem() {
    first.execute(CHORES);
    second.receiveFrom(first);
    for (String prefix : List.of("a", "b")) {
      second.execute(
          withNumbers(50)
              + "INSERT INTO chores SELECT '"
              + prefix
              + "' || n, 'bulk', 0 FROM numbers");
    }
    clock.wallMillis += 1_000;
    first.execute("INSERT INTO chores VALUES ('a7', 'later', 1), ('b7', 'deleted', 2)");
    first.execute("DELETE FROM chores WHERE id = 'b7'");

    assertSyncedRows("SELECT count(*), sum(points) FROM chores", "[[99, 1]]");
  }

  @Test
  void constraintsAndCaptureReturnAfterALargeMerge() {
    first.execute(CHORES, "INSERT INTO chores VALUES ('a', 'dishes', 1)");
    second.receiveFrom(first);
    second.execute(withNumbers(1_000) + "INSERT INTO chores SELECT n, 'bulk', 0 FROM numbers");
    first.receiveFrom(second);

    assertThatThrownBy(() -> first.execute("INSERT INTO chores VALUES ('b', NULL, 1)"))
        .isInstanceOf(ConstraintViolationException.class);
    first.execute("INSERT INTO chores VALUES ('b', 'sweep', 1)");

    assertSyncedRows("SELECT count(*), sum(points) FROM chores", "[[1002, 2]]");
  }

  @Test
  void commitTellsWhetherItNeedsAMissingDefinition() {
    ByteString creation = capturePayload(CHORES, "INSERT INTO chores VALUES ('a', 'dishes', 1)");
    ByteString update = capturePayload("UPDATE chores SET points = 2");

    assertThat(second.database.hasUndefinedTable(first.id, creation)).isFalse();
    assertThat(second.database.hasUndefinedTable(first.id, update)).isTrue();
    assertThat(second.database.hasUndefinedTable(first.id, ByteString.EMPTY)).isFalse();
    second.database.applyCommit(first.id, creation, false);
    assertThat(second.database.hasUndefinedTable(first.id, update)).isFalse();
  }

  @Test
  void rowsWithoutTheirDefinitionAppearWhenTheTableIsCreatedAgain() {
    capturePayload(CHORES);
    second.database.applyCommit(
        first.id, capturePayload("INSERT INTO chores VALUES ('a', 'dishes', 1)"), false);

    second.execute(CHORES);

    assertThat(second.query("SELECT title FROM chores")).hasToString("[[dishes]]");
  }

  @Test
  void concurrentCreationsShareOneHistory() {
    first.execute(CHORES, "INSERT INTO chores VALUES ('a', 'dishes', 2)");
    clock.wallMillis += 1_000;
    second.execute(
        "CREATE TABLE Chores (id TEXT PRIMARY KEY, room, title TEXT)",
        "INSERT INTO chores VALUES ('b', 'hall', 'sweep')");

    assertSyncedRows(
        "SELECT * FROM chores ORDER BY id", "[[a, dishes, 2, null], [b, sweep, 1, hall]]");
  }

  @Test
  void updatesMergeByCellAndTheLoserKeepsItsValueAsAConflict() {
    first.execute(CHORES, "INSERT INTO chores (title) VALUES ('dishes')");
    second.receiveFrom(first);
    first.execute("UPDATE chores SET title = 'lost', points = 5");
    clock.wallMillis += 1_000;
    second.execute("UPDATE chores SET title = 'won'");

    assertSyncedRows("SELECT title, points, length(id) FROM chores", "[[won, 5, 36]]");
    assertThat(first.database.listConflicts())
        .singleElement()
        .extracting(TableConflict::lostValues)
        .isEqualTo(Map.of("title", "lost"));
    assertThat(second.database.listConflicts()).isEmpty();
  }

  @Test
  void constraintsApplyLocallyAndCascadesReplicate() {
    first.execute(
        CHORES,
        "CREATE TABLE steps (id INTEGER PRIMARY KEY, chore TEXT REFERENCES chores ON DELETE CASCADE)",
        "CREATE INDEX by_chore ON steps (chore)",
        "INSERT INTO chores VALUES ('a', 'dishes', 2)",
        "INSERT INTO steps VALUES (1, 'a')");
    for (String sql :
        List.of(
            "UPDATE chores SET title = NULL",
            "UPDATE chores SET points = -1",
            "INSERT INTO steps VALUES (2, 'x')",
            "INSERT INTO steps VALUES ('text', 'a')")) {
      assertThatThrownBy(() -> first.execute(sql)).isInstanceOf(ConstraintViolationException.class);
    }
    second.receiveFrom(first);
    first.execute("DELETE FROM chores");
    second.execute("INSERT INTO steps VALUES (2, 'a') RETURNING id");

    assertSyncedRows("SELECT * FROM steps", "[[2, a]]");
    assertThat(second.database.listConflicts())
        .extracting(TableConflict::kind)
        .containsExactly(TableConflict.Kind.ORPHAN);
  }

  @Test
  void replaceKeepsUnnamedColumnsAndSeedsReviveNothing() {
    first.execute(
        CHORES,
        "INSERT INTO chores VALUES ('a', 'old', 7), ('b', 'old', 7)",
        "ALTER TABLE chores ADD room TEXT DEFAULT 'hall'");
    first.execute(
        "REPLACE INTO chores (id, title) VALUES ('a', 'new')", "DELETE FROM chores WHERE id = 'b'");
    clock.wallMillis += 1_000;
    second.runTransaction(
        transaction -> {
          transaction.ensureSchema(List.of(CHORES));
          transaction.seed(
              ParsedStatement.parse(
                  "INSERT INTO chores VALUES ('a', 's', 0), ('b', 's', 0), ('c', 's', 0)"),
              List.of());
        });

    assertSyncedRows("SELECT * FROM chores", "[[a, new, 7, hall], [c, s, 0, hall]]");
  }

  @Test
  void rollbackDiscardsUncommittedSchemaAndRows() {
    first.execute(CHORES, "INSERT INTO chores VALUES ('a', 'discarded', 1)");
    second.database.applyCommit(first.id, first.commits.get(0).payload(), false);

    second.database.rollback();

    second.execute(CHORES, "INSERT INTO chores VALUES ('b', 'kept', 1)");
    assertThat(second.query("SELECT title FROM chores")).isEqualTo("[[kept]]");
  }

  @Test
  void failedTransactionKeepsEarlierUncommittedChanges() {
    first.execute(CHORES, "INSERT INTO chores VALUES ('a', 'kept', 1)");
    second.database.applyCommit(first.id, first.commits.get(0).payload(), false);
    assertThatThrownBy(
            () ->
                second.execute(
                    "UPDATE chores SET title = 'undone'", "UPDATE chores SET points = -1"))
        .isInstanceOf(ConstraintViolationException.class);
    second.execute();
    assertThat(second.query("SELECT title FROM chores")).isEqualTo("[[kept]]");
  }

  @Test
  void clearErasesRowsFromTheDisk() throws IOException {
    first.execute(
        CHORES, withNumbers(1_000) + "INSERT INTO chores SELECT n, 'confidential', 1 FROM numbers");
    first.execute("DELETE FROM chores WHERE id < '5'");
    assertThat(readDatabaseFiles()).contains("confidential");
    first.database.clear();
    first.execute();
    assertThat(readDatabaseFiles()).doesNotContain("confidential");
    first.receiveFrom(first);
    assertThat(first.query("SELECT title FROM chores WHERE id IN ('1', '7')"))
        .isEqualTo("[[confidential]]");
  }

  @Test
  void queriesNeitherWaitForNorSeeAnOpenTransaction() {
    first.execute(CHORES, "INSERT INTO chores VALUES ('a', 'committed', 1)");
    first.runTransaction(
        transaction -> {
          transaction.execute(ParsedStatement.parse("UPDATE chores SET title = 'open'"), List.of());
          assertThat(first.query("SELECT title FROM chores")).isEqualTo("[[committed]]");
        });
  }

  @Test
  void lastChangeNamesItsAuthorAndTime() {
    first.execute(CHORES, "INSERT INTO chores VALUES ('a', 'old', 1)");
    second.receiveFrom(first);
    clock.wallMillis += 1_000;
    second.execute("UPDATE chores SET title = 'new'");
    first.receiveFrom(second);
    assertThat(first.database.findLastChange("chores", List.of("a")))
        .extracting(Version::author, Version::timestamp)
        .containsExactly(second.id, clock.wallMillis);
    assertThat(first.database.listConflicts()).isEmpty();
  }

  @Test
  void openingCheckpointsTheCommitsOfAKilledProcess() throws IOException {
    first.execute(CHORES, "INSERT INTO chores VALUES ('a', 'recovered', 1)");
    Path copy = Files.copy(first.file, first.file.resolveSibling("killed.db"));
    Files.copy(Path.of(first.file + "-wal"), Path.of(copy + "-wal"));
    assertThat(copy).content(StandardCharsets.ISO_8859_1).doesNotContain("recovered");

    Environment environment = new Environment(clock, new Random(1), new VirtualScheduler());
    try (SqlConnection unused = new SqlConnection(copy, false, environment)) {
      assertThat(copy).content(StandardCharsets.ISO_8859_1).contains("recovered");
    }
  }

  @Test
  void largeLocalCommitIsCheckpointedInTheBackground(@TempDir Path otherDirectory)
      throws IOException {
    VirtualScheduler scheduler = new VirtualScheduler();
    first.execute("CREATE TABLE notes (id INTEGER PRIMARY KEY, body BLOB)");
    try (TestDevice device =
        first.createClone(otherDirectory, new Environment(clock, new Random(1), scheduler))) {
      device.execute(
          "INSERT INTO notes WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 1000) SELECT id, zeroblob(5000) FROM ids");
      assertThat(Files.size(device.file)).isLessThan(1_000_000);

      scheduler.advanceTime(1_000);

      assertThat(Files.size(device.file)).isGreaterThan(5_000_000);
    }
  }

  private String readDatabaseFiles() throws IOException {
    return Files.readString(first.file, StandardCharsets.ISO_8859_1)
        + Files.readString(Path.of(first.file + "-wal"), StandardCharsets.ISO_8859_1);
  }

  private ByteString capturePayload(String... statements) {
    LocalTransaction transaction = first.database.beginTransaction();
    for (String sql : statements) {
      transaction.execute(first.database.parseStatement(sql), List.of());
    }
    ByteString payload = transaction.finish().payload();
    transaction.release();
    return payload;
  }
}
