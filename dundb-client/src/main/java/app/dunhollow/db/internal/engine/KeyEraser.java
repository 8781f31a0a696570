package app.dunhollow.db.internal.engine;

import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.membership.Retention;
import app.dunhollow.db.replication.proto.CheckpointState;
import app.dunhollow.db.replication.state.CheckpointStore;
import app.dunhollow.db.tables.merge.TombstoneScan;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the keys of deleted rows by their hashes, unless they are numbers or UUIDs. The most
 * senior admin's devices do so after each new checkpoint, because no demotion can void their
 * commits.
 */
final class KeyEraser {
  private static final Logger LOG = LoggerFactory.getLogger(KeyEraser.class);

  private final GroupEngine engine;

  /**
   * The start of the checkpoints' period at the latest scan or else at the first status; or null.
   */
  private @Nullable Long periodStartMillis;

  private boolean scanning;

  KeyEraser(GroupEngine engine) {
    this.engine = engine;
  }

  /** Call on the group's executor. */
  void handleStatus(ReplicaStatus status) {
    // After a failure, reading the checkpoints would load the replica before the rollback.
    if (status.lastError() != null
        || status.state() != JoinState.WRITABLE
        || status.featureLevel().level() < Retention.LEVEL) {
      return;
    }
    Replica replica = engine.getReplica();
    CheckpointState checkpoints = replica.getCheckpoints();
    if (periodStartMillis == null || checkpoints.getPendingCount() == 0) {
      periodStartMillis = checkpoints.getPeriodStartMillis();
    } else if (periodStartMillis != checkpoints.getPeriodStartMillis() && !scanning) {
      periodStartMillis = checkpoints.getPeriodStartMillis();
      TombstoneScan scan = new TombstoneScan(engine.getDatabase().getCatalog());
      if (scan.hasNext()
          && CheckpointStore.listSeniorDevices(replica.getMembership()).contains(replica.getId())) {
        scanning = true;
        engine.getLock().executeIfOpen(() -> continueScan(scan));
      }
    }
  }

  /** Commits the next batch of {@code scan}. Call on the group's executor. */
  static CompletableFuture<CommitReceipt> eraseBatch(GroupEngine engine, TombstoneScan scan) {
    try (EngineTransaction transaction = engine.createBackgroundTransaction()) {
      transaction.eraseKeys(scan);
      return transaction.commitAsync(false);
    }
  }

  /** Each batch is a task of its own, so that writes and sync continue in between. */
  private void continueScan(TombstoneScan scan) {
    scanning = false;
    try {
      CompletableFuture<CommitReceipt> commit = eraseBatch(engine, scan);
      scanning = scan.hasNext();
      // After a failure, the next checkpoint starts another scan.
      var unused =
          commit.whenComplete(
              (result, failure) -> {
                scanning = failure == null && scan.hasNext();
                if (scanning) {
                  engine.getLock().executeIfOpen(() -> continueScan(scan));
                }
              });
    } catch (DunDbException e) {
      LOG.warn("Cannot erase deleted keys: groupId={}, code={}", engine.getGroupId(), e.getCode());
    }
  }
}
