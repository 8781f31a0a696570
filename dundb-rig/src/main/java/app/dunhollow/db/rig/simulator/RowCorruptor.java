package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.JoinState;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Damages the tables in a device's file, and tries to pass the damage on in a commit or a snapshot.
 * Both must fail. The other checks then apply to the rebuilt tables without any exemption.
 */
final class RowCorruptor {
  private static final String FIRST_ITEM = " WHERE id = (SELECT min(id) FROM items)";

  /** Damage that the checksum of an item reveals. */
  private static final List<String> ITEM_DAMAGE =
      List.of(
          "UPDATE items SET a = (a | 8) - (a & 8)" + FIRST_ITEM,
          "UPDATE items SET id = id | 64" + FIRST_ITEM);

  /** Damage that only a read of all tables reveals. */
  private static final List<String> TABLE_DAMAGE =
      List.of(
          "DELETE FROM writes WHERE id = (SELECT max(id) FROM writes)",
          "DELETE FROM _dundb_hidden",
          "UPDATE _dundb_visible SET state = zeroblob(length(state))",
          "DELETE FROM _dundb_schema WHERE change = (SELECT max(change) FROM _dundb_schema)");

  private RowCorruptor() {}

  static void corruptRows(World world, Choices choices) {
    choices
        .pickMatching(
            choices.pickOne(world.groups).getDevices(),
            replica ->
                replica.device.isHealthy()
                    && !replica.getStore().hasUncommittedRows()
                    && replica
                        .getDatabase()
                        .getEngine()
                        .getReader()
                        .getTableNames()
                        .contains(Schema.ITEMS))
        .ifPresent(replica -> corruptRows(replica, choices));
  }

  private static void corruptRows(DeviceReplica replica, Choices choices) {
    World world = replica.device.world;
    boolean damagesItem = choices.drawPercent(50);
    String damageSql = choices.pickOne(damagesItem ? ITEM_DAMAGE : TABLE_DAMAGE);
    DeviceDatabase database = replica.getDatabase();
    if (database.changeFile(damageSql) == 0) {
      return;
    }
    world.trace.logEvent(replica + " is damaged by " + damageSql);
    world.trace.countState(RareState.ROWS_DAMAGED);
    replica.group.damagedMachines.add(replica.getId());

    boolean commits =
        damagesItem && replica.getState() == JoinState.WRITABLE && choices.drawPercent(60);
    AtomicBoolean refused = new AtomicBoolean();
    replica.expectsStorageFailure = commits;
    replica.device.getRuntime().runTask(() -> refused.set(isRefused(database, commits)));
    replica.expectsStorageFailure = false;
    Invariant.DAMAGE_STAYS_LOCAL.check(
        refused.get(),
        () -> replica + " made a " + (commits ? "commit" : "snapshot") + " after " + damageSql);

    // Tasks that precede the queued rebuild publish the same failure again.
    replica.damageError = commits ? replica.getStatus().lastError() : null;
    world.scheduler.advanceTime(0);
    replica.damageError = null;
    replica.observeAgain();
  }

  private static boolean isRefused(DeviceDatabase database, boolean commits) {
    try {
      if (commits) {
        var unused =
            database
                .getEngine()
                .runTransaction(
                    null, transaction -> transaction.execute("UPDATE items SET b = -1 - a"));
      } else {
        database.encodeSnapshot();
      }
      return false;
    } catch (StorageException e) {
      return e.isDamage();
    }
  }
}
