package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.rig.dataset.Dataset;
import app.dunhollow.db.rig.dataset.DatasetSummary;
import app.dunhollow.db.rig.dataset.DatasetTable;
import app.dunhollow.db.rig.dataset.GeneratedDataset;
import app.dunhollow.db.rig.dataset.RowDigest;
import app.dunhollow.db.rig.fleetbench.device.OperationKind;
import app.dunhollow.db.rig.fleetbench.device.OperationLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Production devices with SQLite and sockets of their own, whose joins run beside the load and
 * check every row. The emulated links do not apply to them. Thread-safe.
 */
final class FullDevices {
  private static final int GROUP_COUNT = 3;
  private static final int ROW_COUNT = 500;
  private static final Duration SETUP_TIMEOUT = Duration.ofSeconds(60);
  private static final String WRITE_TABLE = "CREATE TABLE first_writes (id TEXT PRIMARY KEY)";

  private final Path directory;
  private final Dataset dataset;
  private final String expectedDigest;
  private final Consumer<String> failureHandler;
  private final List<String> invitations = new ArrayList<>();
  private final AtomicInteger joinerCount = new AtomicInteger();

  /** Founds the groups; the founder then goes offline. */
  FullDevices(
      Path directory, FleetCredential credential, long seed, Consumer<String> failureHandler) {
    this.directory = directory;
    this.failureHandler = failureHandler;
    dataset =
        new GeneratedDataset(
            seed,
            ROW_COUNT,
            GeneratedDataset.DEFAULT_TABLE_COUNT,
            GeneratedDataset.DEFAULT_OPERATIONS_PER_ROW);
    expectedDigest = DatasetSummary.compute(dataset).digest();
    List<SqlStatement> statements = new ArrayList<>();
    dataset.forEachCommit(
        operations ->
            operations.forEach(
                operation ->
                    statements.add(new SqlStatement(operation.getSql(), operation.getParams()))));
    List<String> schema = new ArrayList<>(dataset.getSchema());
    schema.add(WRITE_TABLE);
    try (Device founder =
        Device.builder(directory.resolve("founder")).fleetCredential(credential.encode()).open()) {
      while (invitations.size() < GROUP_COUNT) {
        Group group = founder.createGroup("sample", schema);
        group.executeBatch(null, statements);
        invitations.add(group.createInvitation().text());
        if (!group.awaitReplicated(SETUP_TIMEOUT).replicated()) {
          failureHandler.accept("A group of the full devices was not replicated");
        }
      }
    }
  }

  /** Runs the main job on a new device, and records it in {@code operations}, which it locks. */
  void joinGroup(OperationLog operations, long scheduledNanos, int timeoutMillis) {
    OperationLog.Operation join;
    synchronized (operations) {
      join = operations.startOperation(OperationKind.FULL_JOIN, scheduledNanos, timeoutMillis);
    }
    int number = joinerCount.incrementAndGet();
    Path dataDirectory = directory.resolve("joiner-" + number);
    Duration timeout = Duration.ofMillis(timeoutMillis);
    try (Device joiner = Device.builder(dataDirectory).open()) {
      Group group = joiner.joinGroup(invitations.get(number % GROUP_COUNT));
      group.awaitWritable(timeout);
      group.execute("INSERT INTO first_writes VALUES (?)", "joiner-" + number);
      long acknowledgedNanos = System.nanoTime();
      checkRows(group);
      if (group.awaitReplicated(timeout).replicated()) {
        synchronized (operations) {
          join.finish(acknowledgedNanos);
        }
      }
    } catch (DunDbException e) {
      // A timeout leaves the join unfinished.
      if (!e.isRetryable()) {
        failureHandler.accept("A full device failed: " + e);
      }
    } finally {
      Directories.deleteTree(dataDirectory);
    }
  }

  private void checkRows(Group group) {
    RowDigest digest = new RowDigest();
    for (DatasetTable table : dataset.getTables()) {
      group
          .query(table.getSelectSql())
          .rows()
          .forEach(row -> digest.addRow(table.name(), row.getValues()));
    }
    if (!digest.toHex().equals(expectedDigest)) {
      failureHandler.accept("A full device has wrong rows after its join");
    }
  }
}
