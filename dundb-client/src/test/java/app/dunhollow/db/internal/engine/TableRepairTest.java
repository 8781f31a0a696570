package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.Conflict;
import app.dunhollow.db.InvitationOptions;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.TestDevices;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.engine.ReplicaRouter;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.tables.GroupDatabase;
import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.transport.virtual.VirtualNetwork;
import app.dunhollow.db.transport.virtual.VirtualTransport;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to the file of a device that has unsent writes, in virtual time. */
class TableRepairTest {
  private static final int PAGE_BYTES = 4_096;
  private static final String SELECT_ITEMS = "SELECT id || '=' || amount FROM items ORDER BY id";

  @TempDir Path directory;
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final Environment environment = new Environment(scheduler, new Random(1), scheduler);
  private final VirtualNetwork network = new VirtualNetwork(scheduler, environment.random());
  private final List<TestDevice> devices = new ArrayList<>();
  private Founding founding;
  private TestDevice founder;
  private TestDevice writer;

  @BeforeEach
  void foundGroup() {
    founder = new TestDevice();
    founding = Founding.create(founder.identity, founder.addresses, null, environment.random());
    founder
        .openEngine(0)
        .foundGroup(
            founding,
            "Home",
            List.of(
                "CREATE TABLE items (id TEXT PRIMARY KEY, amount TEXT DEFAULT 'default-10', note TEXT)",
                "CREATE TABLE files (id TEXT PRIMARY KEY, content BLOB)"));
    founder.execute("INSERT INTO items (id, amount) VALUES ('rent', 'amount-10')");
    writer = joinGroup();
  }

  @AfterEach
  void closeEngines() {
    devices.forEach(device -> device.engine.close());
  }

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
    assertThatThrownBy(() -> writer.queryColumn(query)).isInstanceOf(StorageException.class);
    assertThat(writer.queryColumn(query)).containsExactly("first", "last");
    assertThat(directory).isDirectoryContaining("glob:**-damaged-*");
    assertAllDevicesHave("rent=amount-10");
  }

  @Test
  void flippedBitDoesNotEnterASnapshot() throws Exception {
    flipBit(founder, "amount-1");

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
    flipBit(writer, "amount-1");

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

  private void assertAllDevicesHave(Object... items) {
    for (TestDevice device : devices) {
      assertThat(device.queryColumn(SELECT_ITEMS))
          .as("rows of %s", device.file)
          .containsExactly(items);
      assertThat(device.engine.getStatus().lastError()).isNull();
    }
  }

  /** Restarts {@code device} with the last character of {@code text} changed from 1 to 9. */
  private static void flipBit(TestDevice device, String text) throws IOException {
    device.stop();
    byte[] content = Files.readAllBytes(device.file);
    content[new String(content, StandardCharsets.ISO_8859_1).indexOf(text) + text.length() - 1] ^=
        8;
    Files.write(device.file, content);
    device.start();
    assertThat(device.queryColumn(SELECT_ITEMS)).containsExactly("rent=amount-90");
  }

  private static void zeroPage(Path file, long pageNumber) throws IOException {
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      output.seek((pageNumber - 1) * PAGE_BYTES);
      output.write(new byte[PAGE_BYTES]);
    }
  }

  private TestDevice joinGroup() {
    TestDevice joiner = new TestDevice();
    joiner
        .openEngine(0)
        .joinGroup(
            Invitation.parse(
                founder.engine.getMembership().createInvitation(InvitationOptions.DEFAULT).text()));
    scheduler.advanceTime(30_000);
    return joiner;
  }

  private final class TestDevice {
    final Identity identity = Identity.generate(environment.random());
    final List<Address> addresses = List.of(Address.parse("device-" + devices.size() + ":1"));
    final Path file = directory.resolve(devices.size() + ".db");
    VirtualTransport transport;
    GroupEngine engine;
    GroupDatabase database;

    TestDevice() {
      devices.add(this);
    }

    GroupEngine openEngine(long restoredAtMillis) {
      transport = network.attach(identity.getId(), addresses);
      Machine machine =
          new Machine(identity, environment, transport.startProcess(identity, environment))
              .withDiskCreatedAt(restoredAtMillis);
      engine =
          new GroupEngine(
              machine,
              founding.getGroupId(),
              file,
              store -> {
                database = (GroupDatabase) store;
                return store;
              },
              EngineListener.NONE);
      machine.network().acceptStreams(new ReplicaRouter(groupId -> engine.getReplica()));
      return engine;
    }

    void start() {
      assertThat(openEngine(0).resumeGroup()).isTrue();
    }

    void stop() {
      engine.close();
      transport.killProcess();
    }

    void execute(String sql) {
      execute(null, sql);
    }

    void execute(String idempotencyKey, String sql) {
      assertThat(engine.runTransaction(idempotencyKey, transaction -> transaction.execute(sql)))
          .isCompleted();
      scheduler.advanceTime(30_000);
    }

    List<Object> queryColumn(String sql) {
      return TestDevices.getFirstColumn(engine.getReader().runQuery(SqlStatement.of(sql)));
    }

    Connection openFile() throws SQLException {
      return DriverManager.getConnection("jdbc:sqlite:" + file);
    }

    long findRootPage(String name) throws SQLException {
      return queryFile("SELECT rootpage FROM sqlite_master WHERE name = '" + name + "'");
    }

    long queryFile(String sql) throws SQLException {
      try (Connection connection = openFile();
          Statement statement = connection.createStatement()) {
        return statement.executeQuery(sql).getLong(1);
      }
    }
  }
}
