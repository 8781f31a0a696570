package app.dunhollow.db.internal.engine;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.replication.ConfirmedClock;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.tables.GroupDatabase;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On an admin's device, deletes the rows of dropped tables and of a migration's DELETE once their
 * retention has ended. It acts only while the device is caught up, so that it knows of a demotion
 * that has voided the drop.
 */
final class DropPurger {
  private static final Logger LOG = LoggerFactory.getLogger(DropPurger.class);
  private static final long CHECK_INTERVAL_MILLIS = TimeUnit.HOURS.toMillis(1);

  private final GroupEngine engine;
  private final GroupDatabase database;
  private final Machine machine;
  private long checkedAtMillis;
  private int checkedDropCount;

  DropPurger(GroupEngine engine, GroupDatabase database, Machine machine) {
    this.engine = engine;
    this.database = database;
    this.machine = machine;
  }

  /**
   * Call on the group's executor. An idle group has no timer, so it purges at its next activity.
   */
  void handleStatus(ReplicaStatus status) {
    ConfirmedClock.Interval now = machine.confirmedClock().readInterval();
    int dropCount =
        database.getCatalog().getDroppedTables().size()
            + (database.getCatalog().getMigrations().hasDeletes() ? 1 : 0);
    if (!status.caughtUp() || dropCount == 0 || now == null) {
      return;
    }
    if (dropCount != checkedDropCount
        || Math.abs(now.earliestMillis() - checkedAtMillis) >= CHECK_INTERVAL_MILLIS) {
      checkedDropCount = dropCount;
      checkedAtMillis = now.earliestMillis();
      engine.getLock().executeIfOpen(this::purgeBatch);
    }
  }

  /** Each batch is a task of its own, so that writes and sync continue in between. */
  private void purgeBatch() {
    Replica replica = engine.getReplica();
    try {
      if (replica.getStatus().caughtUp()
          && !database.getDropRetention().listRetainedTables().isEmpty()
          && replica.getMembership().getRole(replica.getId()) == Role.ADMIN) {
        try (EngineTransaction transaction = new EngineTransaction(engine, () -> {})) {
          boolean hasPurged =
              transaction.purgeDroppedRows(requireNonNull(machine.confirmedClock().readInterval()));
          // A failed flush is reported in the status, and the next check repeats the batch.
          var unused =
              transaction
                  .commitAsync(false)
                  .thenRun(
                      () -> {
                        if (hasPurged) {
                          engine.getLock().executeIfOpen(this::purgeBatch);
                        }
                      });
        }
      }
    } catch (DunDbException e) {
      LOG.warn("Cannot purge dropped rows: groupId={}, code={}", engine.getGroupId(), e.getCode());
    }
  }
}
