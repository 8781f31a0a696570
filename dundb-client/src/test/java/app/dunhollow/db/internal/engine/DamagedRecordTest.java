package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.proto.LogItem;
import app.dunhollow.db.replication.proto.SignedEntry;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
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
  @ExpectedToFail("SQLite silently drops all commits after a damaged WAL frame")
  void damagedWalIsKept() throws Exception {
    Path wal = Path.of(writer.file + "-wal");
    founder.stop();
    writer.stop();
    writer.start();
    scheduler.advanceTime(30_000);
    writer.execute(INSERT_UNSENT);
    writer.execute("INSERT INTO files (id) VALUES ('later')");
    byte[] databaseBytes = Files.readAllBytes(writer.file);
    byte[] walBytes = Files.readAllBytes(wal);
    writer.stop();
    walBytes[200] ^= 1;
    Files.write(writer.file, databaseBytes);
    Files.write(wal, walBytes);

    writer.start();

    assertThat(writer.queryColumn(SELECT_ITEMS))
        .satisfiesAnyOf(
            items -> assertThat(items).hasSize(2),
            items -> assertThat(directory).isDirectoryContaining("glob:**-damaged-*"));
  }

  @Test
  @ExpectedToFail("A statement verifies no checksum of the rows that it only reads")
  void copyOfADamagedValueDoesNotReplicate() throws Exception {
    flipBit(writer, "amount-1");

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
  @ExpectedToFail("A group without its gate record cannot be opened")
  void syncContinuesAfterACorruptGateRecord() throws Exception {
    assertSyncAfterCorruption(writer, 'G');
  }

  @Test
  @ExpectedToFail("Peers refuse a stored commit with a wrong signature, and all later ones")
  void writesAfterABadlySignedCommitAreDelivered() throws Exception {
    founder.stop();
    writer.execute(INSERT_UNSENT);
    writer.execute("key", "UPDATE items SET amount = '2' WHERE id = 'unsent'");
    RecordStore store = new RecordStore(writer.database);
    ByteString key = RecordType.LOG.createKey(new EntryLog(store).getEnd() - 1);
    LogItem item = store.getMessage(key, LogItem.parser());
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

  private void assertSyncAfterCorruption(TestDevice device, char recordType) throws SQLException {
    network.isolateMachine(device.transport);
    device.execute(INSERT_UNSENT);
    // Moves the buffered records to _dundb_store.
    device.database.eraseReplacedRecords();
    device.stop();
    try (Connection connection = device.openFile();
        Statement statement = connection.createStatement()) {
      assertThat(
              statement.executeUpdate(
                  "UPDATE _dundb_store SET value = substr(value, 2) WHERE substr(key, 1, 1) = CAST('"
                      + recordType
                      + "' AS BLOB)"))
          .isPositive();
    }
    network.healAllLinks();

    device.start();
    founder.execute("INSERT INTO items (id, amount) VALUES ('food', '2')");
    scheduler.advanceTime(120_000);

    assertAllDevicesHave("food=2", "rent=amount-10", "unsent=1");
  }
}
