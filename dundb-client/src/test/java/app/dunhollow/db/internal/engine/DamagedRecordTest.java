package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.InvitationOptions;
import app.dunhollow.db.Role;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.proto.SignedEntry;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Damage must neither strand the intact writes of a device nor reach its peers. */
class DamagedRecordTest extends VirtualGroupFixture {
  private static final String INSERT_UNSENT =
      "INSERT INTO items (id, amount) VALUES ('unsent', '1')";

  @Test
  void damagedValueIsRepairedBeforeItIsRead() throws Exception {
    restartWithChangedBit("amount-1");

    assertThat(writer.queryColumn(SELECT_ITEMS)).containsExactly("rent=amount-10");
  }

  @Test
  void damagedValueOfALargeFileIsRepairedInTheBackground() throws Exception {
    writer.execute("CREATE LOCAL TABLE cache (content BLOB)");
    for (int index = 0; index < 18; index++) {
      writer.execute("INSERT INTO cache VALUES (zeroblob(1000000))");
    }

    restartWithChangedBit("amount-1");
    scheduler.advanceTime(1);

    assertThat(writer.queryColumn(SELECT_ITEMS)).containsExactly("rent=amount-10");
  }

  @Test
  void damagedIndexDoesNotMisdirectAnUpdate() throws Exception {
    founder.execute("CREATE INDEX by_amount ON items (upper(amount))");

    restartWithChangedBit("AMOUNT-1");
    writer.execute("UPDATE items SET amount = 'wrong' WHERE upper(amount) = 'AMOUNT-90'");

    assertAllDevicesHave("rent=amount-10");
  }

  @Test
  @ExpectedToFail("A statement verifies no checksum of the rows that it only reads")
  void valueThatIsDamagedWhileTheGroupIsOpenDoesNotReplicate() throws Exception {
    flipAmountBit(writer);

    writer.runQueuedBatches(
        List.of(
            transaction ->
                transaction.execute(
                    "INSERT INTO items (id, amount) SELECT 'copy', amount FROM items")));

    assertThat(founder.queryColumn(SELECT_ITEMS)).doesNotContain("copy=amount-90");
  }

  @Test
  void syncContinuesAfterACorruptManifest() throws Exception {
    founder.execute("INSERT INTO files VALUES ('large', randomblob(40000))");
    TestDevice joiner = joinGroup();
    founder.execute("INSERT INTO files (id) VALUES ('later')");
    assertSyncAfterCorruption(joiner, 'M');
  }

  @Test
  void snapshotWithACorruptManifestIsReceivedAgain() throws Exception {
    founder.execute("INSERT INTO files VALUES ('large', 'hidden from the reader')");
    founder.execute("UPDATE files SET content = randomblob(40000)");
    TestDevice reader = joinGroup(InvitationOptions.DEFAULT.withRole(Role.READER));

    corruptFirstRecord(reader, 'M');
    reader.start();
    assertThat(new RecordStore(reader.database).findBytes(RecordType.SNAPSHOT.createKey(1)))
        .as("state that the next snapshot would inherit")
        .isNull();
    founder.execute("INSERT INTO items (id, amount) VALUES ('food', '2')");
    scheduler.advanceTime(120_000);

    assertThat(reader.queryColumn(SELECT_ITEMS)).containsExactly("food=2", "rent=amount-10");
    assertThat(reader.engine.getStatus().lastError()).isNull();
    assertThat(reader.engine.getStatus().caughtUp()).isTrue();
  }

  @Test
  void unsentWriteSurvivesTheLossOfBothGateRecords() throws Exception {
    founder.stop();
    writer.execute(INSERT_UNSENT);
    writer.database.eraseReplacedRecords();
    writer.stop();
    try (Connection connection = writer.openFile();
        Statement statement = connection.createStatement()) {
      statement.executeUpdate(
          "DELETE FROM _dundb_store WHERE substr(key, 1, 1) = CAST('G' AS BLOB)");
    }

    founder.start();
    writer.start();
    scheduler.advanceTime(120_000);

    assertAllDevicesHave("rent=amount-10", "unsent=1");
  }

  @Test
  void headerWithAChangedWriteVersionAcceptsWrites() throws Exception {
    writer.stop();
    byte[] content = Files.readAllBytes(writer.file);
    content[18] ^= 4;
    Files.write(writer.file, content);

    writer.start();
    writer.execute(INSERT_UNSENT);

    assertAllDevicesHave("rent=amount-10", "unsent=1");
  }

  @Test
  void syncContinuesAfterACorruptGateRecord() throws Exception {
    assertSyncAfterCorruption(writer, 'G');
  }

  @Test
  void writesAfterABadlySignedCommitAreDelivered() throws Exception {
    founder.stop();
    writer.execute(INSERT_UNSENT);
    writer.execute("key", "UPDATE items SET amount = '2' WHERE id = 'unsent'");
    RecordStore store = new RecordStore(writer.database);
    ByteString key = RecordType.LOG.createKey(new EntryLog(store).getEnd() - 1);
    LogRecord item = store.getMessage(key, LogRecord.parser());
    SignedEntry entry =
        SignedEntry.parseFrom(item.getEntry()).toBuilder()
            .setSignature(writer.identity.signHash(item.getHash()))
            .build();
    store.putMessage(key, item.toBuilder().setEntry(entry.toByteString()).build());
    store.commit();
    writer.stop();

    writer.start();
    founder.start();
    scheduler.advanceTime(120_000);

    assertAllDevicesHave("rent=amount-10", "unsent=2");
  }

  /** Restarts the writer with the last character of {@code text} changed from 1 to 9. */
  private void restartWithChangedBit(String text) throws IOException {
    writer.stop();
    byte[] content = Files.readAllBytes(writer.file);
    content[new String(content, StandardCharsets.ISO_8859_1).indexOf(text) + text.length() - 1] ^=
        8;
    Files.write(writer.file, content);
    writer.start();
  }

  private void assertSyncAfterCorruption(TestDevice device, char recordType) throws SQLException {
    network.isolateMachine(device.transport);
    device.execute(INSERT_UNSENT);
    corruptFirstRecord(device, recordType);
    network.healAllLinks();

    device.start();
    founder.execute("INSERT INTO items (id, amount) VALUES ('food', '2')");
    scheduler.advanceTime(120_000);

    assertAllDevicesHave("food=2", "rent=amount-10", "unsent=1");
  }

  private static void corruptFirstRecord(TestDevice device, char recordType) throws SQLException {
    // Moves the buffered records to _dundb_store.
    device.database.eraseReplacedRecords();
    device.stop();
    try (Connection connection = device.openFile();
        Statement statement = connection.createStatement()) {
      assertThat(
              statement.executeUpdate(
                  "UPDATE _dundb_store SET value = substr(value, 2) WHERE key = (SELECT min(key) FROM _dundb_store WHERE key >= CAST('"
                      + recordType
                      + "' AS BLOB))"))
          .isPositive();
    }
  }
}
