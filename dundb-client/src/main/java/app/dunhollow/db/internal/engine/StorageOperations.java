package app.dunhollow.db.internal.engine;

import app.dunhollow.db.GroupStorage;
import app.dunhollow.db.error.BusyException;
import app.dunhollow.db.replication.StorageStatus;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.state.CheckpointStore;
import app.dunhollow.db.tables.merge.TombstoneScan;
import app.dunhollow.db.tables.schema.Catalog;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Reports what one group stores, and ends the retention of its deleted values. */
public final class StorageOperations {
  private static final long STATUS_TIMEOUT_SECONDS = 10;
  private static final int MAX_STATUS_ATTEMPTS = 5;

  private final GroupEngine engine;
  private final Replica replica;

  public StorageOperations(GroupEngine engine) {
    this.engine = engine;
    replica = engine.getReplica();
  }

  /** Waits for the report of a connected host. {@code file} is the group's database. */
  public GroupStorage getStorage(Path file) {
    StorageStatus status = awaitStatus();
    Long erasedBeforeMillis = status.erasedBeforeMillis();
    return new GroupStorage(
        file.toFile().length()
            + file.resolveSibling(file.getFileName() + "-wal").toFile().length()
            + engine.getAttachments().countLocalBytes(),
        status.hostedBytes(),
        status.quotaBytes(),
        status.retentionSeconds(),
        erasedBeforeMillis == null || !engine.getAttachments().hasSwept()
            ? null
            : Instant.ofEpochMilli(erasedBeforeMillis));
  }

  /** Appends the purge. The most senior admin first deletes the rows that dropped tables retain. */
  public void purge() {
    engine
        .getLock()
        .runExclusively(
            () -> {
              replica.checkWritable();
              replica.checkRetentionChange("A purge");
            });
    boolean hasRows = true;
    while (hasRows) {
      hasRows = engine.getLock().callExclusively(this::deleteDroppedRows);
    }
    TombstoneScan scan =
        engine
            .getLock()
            .callExclusively(() -> new TombstoneScan(engine.getDatabase().getCatalog()));
    while (scan.hasNext()) {
      engine
          .getLock()
          .runExclusively(() -> CommitReceipt.awaitReceipt(KeyEraser.eraseBatch(engine, scan)));
    }
    engine.getMembership().purge();
  }

  private StorageStatus awaitStatus() {
    for (int attempt = 1; ; attempt++) {
      try {
        return engine
            .getLock()
            .callExclusively(replica::requestStorageStatus)
            .get(STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      } catch (InterruptedException
          | CancellationException
          | ExecutionException
          | TimeoutException e) {
        if (e instanceof InterruptedException) {
          Thread.currentThread().interrupt();
        }
        // A reload of the group cancels the request.
        if (!(e instanceof CancellationException) || attempt == MAX_STATUS_ATTEMPTS) {
          throw new BusyException(
              "Cannot get the storage report: groupId=" + engine.getGroupId() + ", cause=" + e);
        }
      }
    }
  }

  /** Deletes one batch, and returns whether there was one. */
  private boolean deleteDroppedRows() {
    ByteString tableId = findPurgeableTable();
    if (tableId == null) {
      return false;
    }
    try (EngineTransaction transaction = engine.createBackgroundTransaction()) {
      transaction.purgeDroppedRows(tableId);
      CommitReceipt.awaitReceipt(transaction.commitAsync(false));
      return true;
    }
  }

  /** Returns a table whose retained rows no change of another device can restore, or null. */
  private @Nullable ByteString findPurgeableTable() {
    Membership membership = replica.getMembership();
    // A more senior admin may have demoted this one, which voids a drop but no deletion of rows.
    if (!CheckpointStore.listSeniorDevices(membership).contains(replica.getId())) {
      return null;
    }
    // An absent writer's edit restores a row that a migration has deleted.
    boolean hasOtherWriter =
        membership.getDevices().stream()
            .anyMatch(
                device -> !device.id().equals(replica.getId()) && membership.isWriter(device.id()));
    Catalog catalog = engine.getDatabase().getCatalog();
    return engine.getDatabase().getDropRetention().listRetainedTables().stream()
        .filter(
            id ->
                !hasOtherWriter
                    || catalog.getDroppedTables().stream()
                        .anyMatch(table -> table.getId().equals(id)))
        .findFirst()
        .orElse(null);
  }
}
