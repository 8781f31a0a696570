package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.dataset.Dataset;
import app.dunhollow.db.rig.dataset.DatasetSummary;
import app.dunhollow.db.rig.dataset.DatasetTable;
import app.dunhollow.db.rig.dataset.GeneratedDataset;
import app.dunhollow.db.rig.dataset.RowDigest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** A group of full devices with SQLite, whose joins run beside the load and check every row. */
final class SampleGroup {
  private static final int ROW_COUNT = 500;
  private static final Duration TIMEOUT = Duration.ofSeconds(Population.TIMEOUT_SECONDS);

  private final Path directory;
  private final Dataset dataset;
  private final String expectedDigest;
  private final String invitation;
  private final AtomicInteger joinerCount = new AtomicInteger();

  /** Founds the group; the founder then goes offline. */
  SampleGroup(Path directory, FleetCredential credential, long seed) {
    this.directory = directory;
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
    try (Device founder =
        Device.builder(directory.resolve("founder")).fleetCredential(credential.encode()).open()) {
      Group group = founder.createGroup("sample", dataset.getSchema());
      group.executeBatch(null, statements);
      invitation = group.createInvitation().text();
      group.awaitReplicated(TIMEOUT);
    }
  }

  /** Joins on a new device, and fails unless it then has exactly the expected rows. */
  CompletableFuture<Void> joinGroup(Runnable onWritable) {
    Path dataDirectory = directory.resolve("joiner-" + joinerCount.incrementAndGet());
    return Tasks.runAsync(
        () -> {
          try (Device joiner = Device.builder(dataDirectory).open()) {
            Group group = joiner.joinGroup(invitation);
            group.awaitWritable(TIMEOUT);
            onWritable.run();
            RowDigest digest = new RowDigest();
            for (DatasetTable table : dataset.getTables()) {
              group
                  .query(table.getSelectSql())
                  .rows()
                  .forEach(row -> digest.addRow(table.name(), row.getValues()));
            }
            if (!digest.toHex().equals(expectedDigest)) {
              throw new IllegalStateException("A full device has wrong rows after its join");
            }
          }
        });
  }
}
