package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.Conflict;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import app.dunhollow.db.tables.capture.LocalTransaction;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Damage to the file of a device that has unsent writes, in virtual time. */
class TableRepairTest extends VirtualGroupFixture {
  private static final String PAYMENT_SCRIPT =
      "UPDATE items SET amount = 'paid'; INSERT INTO files (id) VALUES ('receipt')";

  @Test
  void rebuildKeepsTheReadableRowsOfLocalTables() throws Exception {
    writer.execute("CREATE LOCAL TABLE drafts (body TEXT)");
    writer.execute(
        "INSERT INTO drafts SELECT value || printf('%3000s', '') FROM json_each('[\"first\", \"damaged\", \"last\"]')");
    writer.stop();
    zeroPage(
        writer.file,
        Files.readString(writer.file, StandardCharsets.ISO_8859_1).indexOf("damaged") / PAGE_BYTES
            + 1);
    writer.start();

    String query = "SELECT trim(body) FROM drafts ORDER BY rowid";
    assertThat(writer.queryColumn(query)).containsExactly("first", "last");
    assertThat(directory).isDirectoryContaining("glob:**-damaged-*");
    assertAllDevicesHave("rent=amount-10");
  }

  @Test
  void rebuildKeepsLocalRowsBetweenTwoDamagedPages() throws Exception {
    writer.execute("CREATE LOCAL TABLE drafts (body TEXT)");
    for (String body : List.of("first", "damaged", "middle", "damaged", "last")) {
      writer.execute("INSERT INTO drafts VALUES (printf('%-3000s', '" + body + "'))");
    }
    writer.stop();
    for (int count = 0; count < 2; count++) {
      zeroPage(
          writer.file,
          Files.readString(writer.file, StandardCharsets.ISO_8859_1).indexOf("damaged") / PAGE_BYTES
              + 1);
    }

    writer.start();

    assertThat(writer.queryColumn("SELECT trim(body) FROM drafts ORDER BY rowid"))
        .containsExactly("first", "middle", "last");
  }

  @Test
  void unsentWriteSurvivesAnOutdatedFirstPage() throws Exception {
    founder.stop();
    writer.stop();
    byte[] firstPage = Arrays.copyOf(Files.readAllBytes(writer.file), PAGE_BYTES);
    writer.start();
    writer.execute("INSERT INTO files VALUES ('large', randomblob(40000))");
    writer.stop();
    Files.write(writer.file, firstPage, StandardOpenOption.WRITE);

    writer.start();
    founder.start();
    scheduler.advanceTime(120_000);

    assertThat(founder.queryColumn("SELECT length(content) FROM files")).containsExactly(40_000L);
  }

  @Test
  void rowsOfLostCommitsSurviveADamagedIndexOfTheirTable() throws Exception {
    founder.stop();
    long position = new EntryLog(new RecordStore(writer.database)).getEnd() + 1;
    writer.execute("INSERT INTO items VALUES ('unsent', '1', hex(randomblob(4000)))");
    RecordStore store = new RecordStore(writer.database);
    store.deleteRecord(RecordType.LOG.createKey(position));
    store.commit();
    writer.stop();
    zeroPage(writer.file, writer.findRootPage("sqlite_autoindex_items_1"));

    writer.start();
    founder.start();
    scheduler.advanceTime(120_000);

    assertAllDevicesHave("rent=amount-10", "unsent=1");
  }

  @Test
  void transactionWithALostCommitAndALostRowIsNotDeliveredInPart() throws Exception {
    founder.stop();
    long position = new EntryLog(new RecordStore(writer.database)).getEnd() + 1;
    writer.execute(
        "INSERT INTO files SELECT value, randomblob(3000) FROM json_each('[\"a\", \"b\", \"c\"]')");
    RecordStore store = new RecordStore(writer.database);
    store.deleteRecord(RecordType.LOG.createKey(position));
    store.commit();
    writer.stop();
    zeroPage(
        writer.file,
        writer.queryFile(
            "SELECT max(pageno) FROM dbstat WHERE name = 'files' AND pagetype = 'leaf'"));

    writer.start();
    founder.start();
    scheduler.advanceTime(120_000);

    assertThat(founder.queryColumn("SELECT count(*) FROM files")).containsExactly(0L);
    assertThat(writer.engine.getReader().getConflicts())
        .extracting(Conflict::primaryKey)
        .containsExactlyInAnyOrder(List.of("a"), List.of("b"));
  }

  @Test
  void onlyTheIncompleteTransactionOfSeveralLostCommitsIsWithheld() throws Exception {
    loseCommitsAndRootPage(
        "files",
        "INSERT INTO items (id, amount) VALUES ('a', '1'), ('b', '1')",
        "UPDATE items SET amount = 'paid' WHERE id = 'rent'; INSERT INTO files (id) VALUES ('receipt')",
        "UPDATE items SET amount = '2' WHERE id IN ('a', 'b')");
    assertAllDevicesHave("a=2", "b=2", "rent=amount-10");
    assertThat(writer.engine.getReader().getConflicts())
        .extracting(Conflict::lostValues)
        .containsExactly(Map.of("amount", "paid"));
  }

  @Test
  void transactionWhoseValueAWithheldOneOverwroteIsWithheldToo() throws Exception {
    loseCommitsAndRootPage(
        "files",
        "INSERT INTO items (id, amount) VALUES ('a', '1'), ('b', '1')",
        "UPDATE items SET amount = '2' WHERE id = 'a'; INSERT INTO files (id) VALUES ('receipt')");
    assertAllDevicesHave("rent=amount-10");
    assertThat(writer.engine.getReader().getConflicts()).hasSize(2);
  }

  @Test
  void transactionThatUpdatedAWithheldRowIsWithheldToo() throws Exception {
    loseCommitsAndRootPage(
        "files",
        "INSERT INTO items (id, amount) VALUES ('a', '1'); INSERT INTO files (id) VALUES ('receipt')",
        "UPDATE items SET amount = '2' WHERE id = 'a'; INSERT INTO items (id, amount) VALUES ('b', '1')");
    assertAllDevicesHave("rent=amount-10");
    assertThat(writer.engine.getReader().getConflicts()).hasSize(2);
  }

  @Test
  void transactionWithALostTombstoneIsWithheldWithItsSchemaChange() throws Exception {
    loseCommitsAndRootPage(
        "_dundb_hidden",
        "CREATE TABLE archive (id TEXT PRIMARY KEY); INSERT INTO archive SELECT id FROM items; DELETE FROM items");
    assertAllDevicesHave("rent=amount-10");
    assertThat(founder.database.getCatalog().findTable("archive")).isNull();
    assertThat(writer.engine.getReader().getConflicts())
        .extracting(Conflict::table)
        .containsExactly("archive");
  }

  @Test
  void manifestsOfReplicatedTransactionsAreDeleted() throws Exception {
    for (int count = 0; count < 3; count++) {
      writer.execute("INSERT INTO files (id) VALUES (uuid()), (uuid())");
    }
    writer.stop();
    assertThat(
            writer.queryFile("SELECT count(*) FROM _dundb_properties WHERE name GLOB 'manifest:*'"))
        .isZero();
  }

  @Test
  void destroyedManifestsWithholdOnlyTheTransactionsThatNeedALostRow() throws Exception {
    loseCommits(
        null,
        "INSERT INTO items (id, amount) VALUES ('a', '1'); INSERT INTO files (id) VALUES ('receipt')",
        "UPDATE items SET amount = '2' WHERE id = 'a'; INSERT INTO items (id, amount) VALUES ('b', '1')",
        "UPDATE items SET amount = 'paid' WHERE id = 'rent'");
    zeroPage(writer.file, writer.findRootPage("_dundb_properties"));

    zeroRootPageAndSync("files");

    assertAllDevicesHave("rent=paid");
    assertThat(writer.engine.getReader().getConflicts()).hasSize(2);
  }

  @Test
  @ExpectedToFail("Only the commit and the manifest name a tombstone's transaction")
  void transactionWithADestroyedManifestAndTombstoneIsNotDeliveredInPart() throws Exception {
    loseCommits(null, "DELETE FROM items; INSERT INTO items (id, amount) VALUES ('a', '1')");
    zeroPage(writer.file, writer.findRootPage("_dundb_properties"));

    zeroRootPageAndSync("_dundb_hidden");

    assertThat(founder.queryColumn(SELECT_ITEMS)).containsExactly("rent=amount-10");
  }

  @Test
  void transactionWithADestroyedManifestIsNotDeliveredInPart() throws Exception {
    loseCommits(null, PAYMENT_SCRIPT);
    zeroPage(writer.file, writer.findRootPage("_dundb_properties"));

    zeroRootPageAndSync("files");

    assertThat(founder.queryColumn(SELECT_ITEMS)).containsExactly("rent=amount-10");
  }

  @Test
  @ExpectedToFail("The release with file format 3 stored no manifests")
  void transactionOfAnEarlierReleaseIsNotDeliveredInPart() throws Exception {
    loseCommits(null, PAYMENT_SCRIPT);
    try (Connection connection = writer.openFile();
        Statement statement = connection.createStatement()) {
      statement.executeUpdate("DELETE FROM _dundb_properties WHERE name GLOB 'manifest:*'");
    }

    zeroRootPageAndSync("files");

    assertThat(founder.queryColumn(SELECT_ITEMS)).containsExactly("rent=amount-10");
  }

  @Test
  void retryOfAWithheldTransactionRunsAgain() throws Exception {
    loseCommits("payment", PAYMENT_SCRIPT);
    zeroRootPageAndSync("files");
    assertAllDevicesHave("rent=amount-10");

    runScript("payment", PAYMENT_SCRIPT);
    assertAllDevicesHave("rent=paid");

    runScript(null, "UPDATE items SET amount = 'refunded'");
    runScript("payment", PAYMENT_SCRIPT);
    assertAllDevicesHave("rent=refunded");
  }

  @Test
  void retryOfADestroyedSingleChangeRunsAgain() throws Exception {
    String script = "INSERT INTO files (id) VALUES ('receipt')";
    loseCommits("upload", script);
    zeroRootPageAndSync("files");

    runScript("upload", script);

    assertThat(founder.queryColumn("SELECT id FROM files WHERE id = 'receipt'")).hasSize(1);
  }

  /** Runs each of {@code scripts} as an unsent transaction, damages the file, and syncs. */
  private void loseCommitsAndRootPage(String tableName, String... scripts) throws Exception {
    loseCommits(null, scripts);
    zeroRootPageAndSync(tableName);
  }

  private void runScript(String idempotencyKey, String script) {
    Consumer<EngineTransaction> body =
        transaction -> List.of(script.split(";", -1)).forEach(transaction::execute);
    if (idempotencyKey == null) {
      writer.runQueuedBatches(List.of(body));
    } else {
      assertThat(writer.engine.runTransaction(idempotencyKey, body)).isCompleted();
      scheduler.advanceTime(30_000);
    }
  }

  /** Runs {@code scripts} offline, deletes their commits, and leaves both devices stopped. */
  private void loseCommits(String idempotencyKey, String... scripts) {
    founder.stop();
    long startPosition = new EntryLog(new RecordStore(writer.database)).getEnd() + 1;
    for (String script : scripts) {
      runScript(idempotencyKey, script);
    }
    // The stop stores the log record of the last commit.
    writer.stop();
    writer.start();
    RecordStore store = new RecordStore(writer.database);
    for (int index = 0; index < scripts.length; index++) {
      store.deleteRecord(RecordType.LOG.createKey(startPosition + index));
    }
    store.deleteRecords(RecordType.UNSIGNED);
    store.commit();
    writer.stop();
  }

  private void zeroRootPageAndSync(String tableName) throws Exception {
    zeroPage(writer.file, writer.findRootPage(tableName));
    writer.start();
    founder.start();
    scheduler.advanceTime(120_000);
  }

  @Test
  void unsentTableSurvivesTheLossOfTheRecentRecords() throws Exception {
    founder.stop();
    writer.database.eraseReplacedRecords();
    writer.execute("CREATE TABLE notes (id TEXT PRIMARY KEY)");
    writer.execute("INSERT INTO notes VALUES ('unsent')");
    writer.stop();
    zeroPage(writer.file, writer.findRootPage("_dundb_recent"));

    writer.start();
    founder.start();
    scheduler.advanceTime(120_000);

    assertThat(founder.queryColumn("SELECT id FROM notes")).containsExactly("unsent");
  }

  @Test
  void flippedBitDoesNotEnterASnapshot() throws Exception {
    flipAmountBit(founder);

    founder.execute("INSERT INTO files VALUES ('large', randomblob(40000))");
    joinGroup();

    assertAllDevicesHave("rent=amount-10");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM items",
        "DELETE FROM items; DELETE FROM _dundb_visible",
        "DELETE FROM _dundb_schema WHERE instr(change, CAST('default-10' AS BLOB))",
        "PRAGMA writable_schema = 1; UPDATE sqlite_master SET sql = replace(sql, 'amount', 'amouot')",
        "UPDATE _dundb_properties SET value = 'Hole' WHERE name = 'name'"
      })
  void missingOrChangedRecordDoesNotEnterASnapshot(String damageSql) throws Exception {
    founder.stop();
    try (Connection connection = founder.openFile();
        Statement statement = connection.createStatement()) {
      assertThat(statement.executeUpdate(damageSql)).isPositive();
    }
    founder.start();

    founder.execute("INSERT INTO files VALUES ('large', randomblob(40000))");

    assertThat(joinGroup().engine.getReader().getGroupName()).isEqualTo("Home");
    assertAllDevicesHave("rent=amount-10");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE items SET amount = amount || '!'",
        "UPDATE items SET id = 'lease'",
        "DELETE FROM items WHERE amount > 'amount-5'"
      })
  void changeOfADamagedRowIsRefused(String sql) throws Exception {
    flipAmountBit(writer);

    assertThatThrownBy(() -> writer.execute(sql)).isInstanceOf(StorageException.class);
    assertThat(writer.queryColumn(SELECT_ITEMS)).containsExactly("rent=amount-10");
    writer.execute("UPDATE items SET amount = amount || '0'");

    assertAllDevicesHave("rent=amount-100");
  }

  @Test
  void mergeIntoAZeroedPageKeepsUnsentWritesConflictsAndIdempotencyKeys() throws Exception {
    network.isolateMachine(writer.transport);
    writer.execute("UPDATE items SET note = 'loses'");
    founder.execute("UPDATE items SET note = 'wins'");
    network.healAllLinks();
    scheduler.advanceTime(30_000);
    founder.stop();
    writer.execute("key-1", "INSERT INTO items (id, amount) VALUES ('unsent', '1')");
    List<Conflict> conflicts = writer.engine.getReader().getConflicts();
    assertThat(conflicts).hasSize(1);
    writer.stop();
    zeroPage(writer.file, writer.findRootPage("items"));
    founder.start();
    founder.execute("INSERT INTO items (id, amount) VALUES ('food', '2')");

    writer.start();
    scheduler.advanceTime(30_000);

    assertThat(writer.engine.getStatus().caughtUp()).isTrue();
    writer.execute("key-1", "INSERT INTO items (id, amount) VALUES ('repeated', '1')");
    assertAllDevicesHave("food=2", "rent=amount-10", "unsent=1");
    assertThat(writer.engine.getReader().getConflicts()).isEqualTo(conflicts);
  }

  @Test
  void divergedTablesAreRebuilt() {
    makeTablesDiverge(writer);

    founder.execute("INSERT INTO files VALUES ('large', randomblob(40000))");

    assertAllDevicesHave("rent=amount-10");
  }

  @Test
  void divergedTablesOfASmallGroupAreRebuilt() {
    makeTablesDiverge(writer);

    founder.execute("INSERT INTO files (id) VALUES ('small')");
    scheduler.advanceTime(2 * 86_400_000L);

    assertAllDevicesHave("rent=amount-10");
  }

  @Test
  void divergedAuthorOfASnapshotRebuildsItsTablesAndThatSnapshot() {
    makeTablesDiverge(founder);

    founder.execute("INSERT INTO files VALUES ('first', randomblob(40000))");
    joinGroup();

    assertAllDevicesHave("rent=amount-10");
  }

  @Test
  void failedRebuildIsRepeatedAfterARestart() throws Exception {
    Path obstacle = Files.createDirectories(Path.of(writer.file + "-rebuild", "obstacle"));
    makeTablesDiverge(writer);
    founder.execute("INSERT INTO files VALUES ('large', randomblob(40000))");
    assertThat(writer.queryColumn(SELECT_ITEMS)).containsExactly("rent=wrong");
    founder.stop();
    writer.stop();
    Files.delete(obstacle);

    writer.start();

    assertThat(writer.queryColumn(SELECT_ITEMS)).containsExactly("rent=amount-10");
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 3_000, 300_000})
  void backupWithAnOlderDatabaseThanWalIsRebuilt(int byteCount) throws Exception {
    Path wal = Path.of(founder.file + "-wal");
    founder.stop();
    founder.start();
    founder.execute("UPDATE items SET amount = 'amount-20'");
    byte[] database = Files.readAllBytes(founder.file);
    founder.execute("INSERT INTO files VALUES ('first', randomblob(" + byteCount + "))");
    founder.stop();
    founder.start();
    founder.execute("INSERT INTO files VALUES ('second', randomblob(" + byteCount + "))");
    byte[] laterWal = Files.readAllBytes(wal);
    founder.stop();
    Files.write(founder.file, database);
    Files.write(wal, laterWal);

    assertThat(founder.openEngine(scheduler.getWallMillis()).resumeGroup()).isTrue();
    founder.execute("INSERT INTO files VALUES ('third', randomblob(40000))");
    joinGroup();

    assertAllDevicesHave("rent=amount-20");
    for (TestDevice device : devices) {
      assertThat(device.queryColumn("SELECT id FROM files ORDER BY id"))
          .containsExactly("first", "second", "third");
    }
  }

  @Test
  void unsentWritesSurviveAZeroedPageOfTheLog() throws Exception {
    founder.stop();
    List<String> expected = new ArrayList<>();
    for (int index = 100; index < 400; index++) {
      writer.execute("INSERT INTO items (id, amount) VALUES ('" + index + "', 'unsent')");
      expected.add(index + "=unsent");
    }
    expected.add("rent=amount-10");
    writer.stop();
    zeroPage(
        writer.file,
        writer.queryFile(
            "SELECT pageno FROM dbstat WHERE name = '_dundb_store' AND pagetype = 'leaf' ORDER BY path LIMIT 1 OFFSET 5"));

    writer.start();
    assertThat(writer.queryColumn(SELECT_ITEMS)).isEqualTo(expected);
    founder.start();
    scheduler.advanceTime(30_000);
    joinGroup();

    assertAllDevicesHave(expected.toArray());
    assertThat(writer.engine.getStatus().replicated()).isTrue();
    assertThat(directory).isDirectoryContaining("glob:**.db-damaged-*");

    founder.engine.getMembership().editMembership(MembershipEditor::createDeletion);
    scheduler.advanceTime(30_000);

    assertThat(directory).isDirectoryNotContaining("glob:**.db-damaged-*");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "items",
        "sqlite_autoindex_items_1",
        "sqlite_autoindex__dundb_store_1",
        "_dundb_ids",
        "_dundb_schema",
        "_dundb_visible",
        "_dundb_hidden",
        "_dundb_properties",
        "_dundb_recent"
      })
  void zeroedRootPageIsRepaired(String name) throws Exception {
    founder.execute("INSERT INTO files VALUES ('large', randomblob(40000))");
    founder.stop();
    writer.execute("INSERT INTO items (id, amount) VALUES ('unsent', '1')");
    writer.stop();
    zeroPage(writer.file, writer.findRootPage(name));

    writer.start();
    founder.start();
    founder.execute("INSERT INTO items (id, amount) VALUES ('food', '2')");

    assertAllDevicesHave("food=2", "rent=amount-10", "unsent=1");
  }

  /** Changes a row, with valid checksums, in a commit that never enters the log. */
  private void makeTablesDiverge(TestDevice device) {
    LocalTransaction transaction = device.database.beginTransaction();
    transaction.execute(
        device.database.parseStatement("UPDATE items SET amount = 'wrong'"), List.of());
    assertThat(transaction.finish()).isNotNull();
    transaction.release();
    device.database.commit(new TreeMap<>(Bytes.ORDER));
  }
}
