package app.dunhollow.db.internal;

import app.dunhollow.db.InvitationOptions;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.DaemonThreads;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.ResourceStack;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.internal.engine.CommitReceipt;
import app.dunhollow.db.internal.engine.EngineListener;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.internal.files.GroupFiles;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.engine.ReplicaRouter;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.tables.storage.SqlErrors;
import app.dunhollow.db.transport.virtual.VirtualNetwork;
import app.dunhollow.db.transport.virtual.VirtualTransport;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;

/**
 * Runs one small join between two temporary engines on a virtual network, in the background. In a
 * new JVM, most of the first join's time would otherwise go to loading classes and native
 * libraries. It runs once per process, on a device without groups; journal/cold-start.md has the
 * measurements.
 */
final class JoinWarmUp {
  private static final AtomicBoolean STARTED = new AtomicBoolean();
  private static final long VIRTUAL_STEP_MILLIS = 2_000;
  private static final List<String> SCHEMA =
      List.of(
          "CREATE TABLE items (id TEXT PRIMARY KEY, name TEXT NOT NULL, size INTEGER, weight REAL)",
          "CREATE INDEX items_by_size ON items (size)");
  private static final String INSERT_ROWS =
      "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < ?)"
          + " INSERT INTO items SELECT uuid(), 'item ' || uuid(), n, n / 3.0 FROM numbers";

  /** Cells, NULLs and tombstones take other branches than inserted values do. */
  private static final List<String> EDITS =
      List.of(
          "UPDATE items SET name = 'the edited item, ' || size, weight = NULL WHERE size % 3 = 0",
          "DELETE FROM items WHERE size % 10 = 0");

  /** Enough for the JVM to compile the installation of a snapshot. */
  private static final int ROW_COUNT = 5_000;

  private final Path directory;
  private final ResourceStack resources = new ResourceStack();
  private volatile @Nullable Thread thread;
  private volatile boolean cancelled;

  JoinWarmUp(Path directory) {
    this.directory = directory;
  }

  void startOnce() {
    if (!STARTED.getAndSet(true)) {
      thread = DaemonThreads.startThread("dundb-warm-up", this::runAndCleanUp);
    }
  }

  /** Skips the remaining steps, which would only compete with real work. */
  void cancel() {
    cancelled = true;
  }

  /** Returns after the temporary files are gone. */
  void close() {
    cancel();
    try {
      if (thread != null) {
        thread.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns whether the temporary joiner reached its first write. */
  boolean runAndCleanUp() {
    try (resources) {
      return runJoin();
    }
  }

  private boolean runJoin() {
    loadSqlite();
    if (cancelled) {
      return false;
    }
    VirtualScheduler scheduler = new VirtualScheduler();
    Environment environment = new Environment(scheduler, new Random(0), scheduler);
    VirtualNetwork network = new VirtualNetwork(scheduler, environment.random());
    Machine machine = createMachine("founder", network, environment);
    Founding founding =
        Founding.create(
            machine.identity(), machine.network().getLocalAddresses(), null, environment.random());
    GroupEngine founder = openEngine("founder", machine, founding.getGroupId());
    if (cancelled) {
      return false;
    }
    founder.foundGroup(founding, "Warm-up", SCHEMA);
    insertRows(founder, ROW_COUNT);
    CommitReceipt.awaitReceipt(
        founder.runTransaction(null, transaction -> EDITS.forEach(transaction::execute)));
    String invitation = founder.getMembership().createInvitation(InvitationOptions.DEFAULT).text();
    if (scheduler.runUntil(() -> cancelled, VIRTUAL_STEP_MILLIS)) {
      return false;
    }
    insertRows(founder, 1);
    GroupEngine joiner =
        openEngine("joiner", createMachine("joiner", network, environment), founding.getGroupId());
    joiner.joinGroup(Invitation.parse(invitation));
    if (scheduler.runUntil(() -> cancelled, VIRTUAL_STEP_MILLIS)) {
      return false;
    }
    insertRows(joiner, 1);
    return true;
  }

  /** Comes first, because the opening thread is meanwhile loading the cryptography and Netty. */
  private static void loadSqlite() {
    try {
      new SQLiteConfig().createConnection("jdbc:sqlite::memory:").close();
    } catch (SQLException e) {
      throw SqlErrors.toStorageException(e);
    }
  }

  private GroupEngine openEngine(String name, Machine machine, GroupId groupId) {
    GroupFiles files = new GroupFiles(directory.resolve(name));
    files.recoverGroups().forEach(files::deleteGroup);
    resources.addResource(() -> files.deleteGroup(groupId));
    GroupEngine engine =
        new GroupEngine(
            machine, groupId, files.getDatabaseFile(groupId), store -> store, EngineListener.NONE);
    resources.addResource(engine::close);
    machine.network().acceptStreams(new ReplicaRouter(id -> engine.getReplica()));
    return engine;
  }

  private static Machine createMachine(
      String name, VirtualNetwork network, Environment environment) {
    Identity identity = Identity.generate(environment.random());
    VirtualTransport transport =
        network.attach(identity.getId(), List.of(Address.parse(name + ".invalid:1")));
    return new Machine(identity, environment, transport.startProcess(identity, environment));
  }

  private static void insertRows(GroupEngine engine, int rowCount) {
    CommitReceipt.awaitReceipt(
        engine.runTransaction(null, transaction -> transaction.execute(INSERT_ROWS, rowCount)));
  }
}
