package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.InvitationOptions;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.TestDevices;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.core.state.ReplicatedState;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.engine.ReplicaRouter;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.tables.GroupDatabase;
import app.dunhollow.db.transport.virtual.VirtualNetwork;
import app.dunhollow.db.transport.virtual.VirtualTransport;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.ReflectionSupport;

/** A founder and a writer with real files, on a virtual network and in virtual time. */
abstract class VirtualGroupFixture {
  static final int PAGE_BYTES = 4_096;
  static final String SELECT_ITEMS = "SELECT id || '=' || amount FROM items ORDER BY id";

  @TempDir Path directory;
  final VirtualScheduler scheduler = new VirtualScheduler();

  /** Each reading of the monotonic clock advances it by this much. */
  long clockStepMillis;

  private final Clock clock =
      new Clock() {
        private long offsetMillis;

        @Override
        public long getWallMillis() {
          return scheduler.getWallMillis();
        }

        @Override
        public long getMonotonicMillis() {
          offsetMillis = clockStepMillis == 0 ? 0 : offsetMillis + clockStepMillis;
          return scheduler.getMonotonicMillis() + offsetMillis;
        }
      };

  final Environment environment = new Environment(clock, new Random(1), scheduler);
  final VirtualNetwork network = new VirtualNetwork(scheduler, environment.random());
  final List<TestDevice> devices = new ArrayList<>();
  Founding founding;
  TestDevice founder;
  TestDevice writer;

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

  void assertAllDevicesHave(Object... items) {
    for (TestDevice device : devices) {
      assertThat(device.queryColumn(SELECT_ITEMS))
          .as("rows of %s", device.file)
          .containsExactly(items);
      assertThat(device.engine.getStatus().lastError()).isNull();
    }
  }

  /** Changes a bit of the amount in the file of the running {@code device}. */
  static void flipAmountBit(TestDevice device) throws SQLException {
    try (Connection connection = device.openFile();
        Statement statement = connection.createStatement()) {
      statement.executeUpdate("UPDATE items SET amount = 'amount-90'");
    }
    assertThat(device.queryColumn(SELECT_ITEMS)).containsExactly("rent=amount-90");
  }

  static void zeroPage(Path file, long pageNumber) throws IOException {
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      output.seek((pageNumber - 1) * PAGE_BYTES);
      output.write(new byte[PAGE_BYTES]);
    }
  }

  TestDevice joinGroup() {
    return joinGroup(InvitationOptions.DEFAULT);
  }

  TestDevice joinGroup(InvitationOptions options) {
    TestDevice joiner = new TestDevice();
    joiner
        .openEngine(0)
        .joinGroup(
            Invitation.parse(founder.engine.getMembership().createInvitation(options).text()));
    scheduler.advanceTime(30_000);
    return joiner;
  }

  final class TestDevice {
    Identity identity = Identity.generate(environment.random());
    Environment deviceEnvironment = environment;
    final List<Address> addresses = List.of(Address.parse("device-" + devices.size() + ":1"));
    final Path file = directory.resolve(devices.size() + ".db");
    VirtualTransport transport;
    GroupEngine engine;
    GroupDatabase database;
    Runnable afterMerge = () -> {};
    Runnable afterSnapshotStart = () -> {};
    Runnable afterSnapshotCheckStart = () -> {};

    /** A store commit with more bytes fails. */
    long freeBytes = Long.MAX_VALUE;

    TestDevice() {
      devices.add(this);
    }

    GroupEngine openEngine(long restoredAtMillis) {
      transport = network.attach(identity.getId(), addresses);
      Machine machine =
          new Machine(identity, deviceEnvironment, transport.startProcess(identity, environment))
              .withDiskCreatedAt(restoredAtMillis);
      engine =
          new GroupEngine(
              machine,
              founding.getGroupId(),
              file,
              store -> {
                database = (GroupDatabase) store;
                return limitSpace(store);
              },
              this::interceptMerges,
              EngineListener.NONE);
      machine.network().acceptStreams(new ReplicaRouter(groupId -> engine.getReplica()));
      return engine;
    }

    private GroupStore limitSpace(GroupStore store) {
      return (GroupStore)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {GroupStore.class},
              (proxy, method, arguments) -> {
                if (method.getName().equals("getFreeBytes")) {
                  return freeBytes;
                }
                if (method.getName().equals("commit")
                    && arguments[0] instanceof Map<?, ?> changes
                    && changes.values().stream()
                            .mapToLong(value -> ((ByteString) value).size())
                            .sum()
                        > freeBytes) {
                  throw StorageException.forFullDisk("The disk is full", null);
                }
                return ReflectionSupport.invokeMethod(
                    method, store, arguments == null ? new Object[0] : arguments);
              });
    }

    private ReplicatedState interceptMerges(ReplicatedState tables) {
      return (ReplicatedState)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {ReplicatedState.class},
              (proxy, method, arguments) -> {
                Object result =
                    ReflectionSupport.invokeMethod(
                        method, tables, arguments == null ? new Object[0] : arguments);
                if (method.getName().equals("applyCommit")) {
                  afterMerge.run();
                } else if (method.getName().equals("beginSnapshot")) {
                  afterSnapshotStart.run();
                } else if (method.getName().equals("beginSnapshotCheck")) {
                  afterSnapshotCheckStart.run();
                }
                return result;
              });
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

    /** Submits {@code bodies} as batches while the executor is taken, and then runs them. */
    List<CompletableFuture<CommitReceipt>> runQueuedBatches(
        List<Consumer<EngineTransaction>> bodies) {
      List<CompletableFuture<CommitReceipt>> receipts =
          engine
              .getReplica()
              .getExecutor()
              .callExclusively(
                  () ->
                      bodies.stream().map(body -> engine.runBatch(null, List.of(), body)).toList());
      scheduler.advanceTime(30_000);
      return receipts;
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
