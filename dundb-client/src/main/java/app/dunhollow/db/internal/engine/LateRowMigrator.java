package app.dunhollow.db.internal.engine;

import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.tables.GroupDatabase;
import java.util.Random;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the results of the named migrations for rows that arrive after them. Every writer that
 * receives such a row can do that, so each waits for a random time, during which the first one's
 * results usually arrive. Confined to the group's executor.
 */
final class LateRowMigrator {

  private static final Logger LOG = LoggerFactory.getLogger(LateRowMigrator.class);

  private static final int BATCH_ROW_COUNT = 2_000;
  private static final int DELAY_MILLIS_PER_DEVICE = 50;
  private static final int MAX_DELAY_MILLIS = 2_000;
  private static final int RETRY_DELAY_MILLIS = 10_000;

  private final GroupEngine engine;
  private final GroupDatabase database;
  private final Random random;

  /** False only if the backlog was empty at the last check, and has not grown since. */
  private boolean mayHaveRows = true;

  private boolean isScheduled;

  LateRowMigrator(GroupEngine engine, GroupDatabase database, Random random) {
    this.engine = engine;
    this.database = database;
    this.random = random;
    database.getMigrationBacklog().setListener(this::handleAddition);
  }

  /** Call at each change of the status, which can end a join or a snapshot's merge. */
  void scheduleIfDue() {
    if (mayHaveRows
        && !isScheduled
        && isSynced()
        && database.getUncommittedCatalog().getMigrations().hasRules()) {
      int deviceCount = engine.getReplica().getMembership().getDevices().size();
      scheduleBatch(
          random.nextInt(Math.min(MAX_DELAY_MILLIS, DELAY_MILLIS_PER_DEVICE * deviceCount) + 1));
    }
  }

  /** Call before a local transaction, which must not read a row without its results. */
  void migrateAllRows() {
    if (mayHaveRows
        && engine.getReplica().getStatus().state() == JoinState.WRITABLE
        && !database.getMigrationBacklog().isEmpty()) {
      commitResults(Integer.MAX_VALUE);
    }
  }

  boolean isScheduled() {
    return isScheduled;
  }

  private void handleAddition() {
    mayHaveRows = true;
    scheduleIfDue();
  }

  private void scheduleBatch(int delayMillis) {
    isScheduled = true;
    engine
        .getReplica()
        .getExecutor()
        .schedule(delayMillis, () -> engine.getLock().executeIfOpen(this::migrateBatch));
  }

  /** Each batch is a task of its own, so that writes and sync continue in between. */
  private void migrateBatch() {
    int delayMillis = 0;
    try {
      mayHaveRows = !isSynced() || !database.getMigrationBacklog().isEmpty();
      if (!mayHaveRows || !isSynced()) {
        isScheduled = false;
        return;
      }
      if (database.isMergingSnapshot()) {
        delayMillis = MAX_DELAY_MILLIS;
      } else if (engine.getReplica().getStatus().state() == JoinState.WRITABLE) {
        commitResults(BATCH_ROW_COUNT);
      } else {
        discardBacklog();
      }
    } catch (DunDbException e) {
      LOG.warn("Cannot migrate late rows: groupId={}, code={}", engine.getGroupId(), e.getCode());
      delayMillis = RETRY_DELAY_MILLIS;
    }
    scheduleBatch(delayMillis);
  }

  private void commitResults(int maxRowCount) {
    try (EngineTransaction transaction = engine.createBackgroundTransaction()) {
      transaction.migrateLateRows(maxRowCount);
      transaction.commit();
    }
  }

  /** A reader cannot commit results, and every writer gets the same rows. */
  private void discardBacklog() {
    try (EngineTransaction transaction = engine.createBackgroundTransaction()) {
      database.getMigrationBacklog().clear();
      transaction.commit();
    }
  }

  private boolean isSynced() {
    JoinState state = engine.getReplica().getStatus().state();
    return state == JoinState.WRITABLE || state == JoinState.READ_ONLY;
  }
}
