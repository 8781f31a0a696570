package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.replication.membership.Retention;

/** The admins' calls of {@link Feature#COMPACTION}. */
final class CompactionWorkload {
  private static final int MAX_RETENTION_SECONDS = 20;

  private CompactionWorkload() {}

  /**
   * Lets the first admin that can do so give the group of {@code device} a short retention period.
   */
  static void setRetentionOnce(DeviceReplica device) {
    World world = device.group.world;
    Choices choices = world.features.get(Feature.COMPACTION);
    if (choices != null && !device.group.hasRetention && canCompact(device)) {
      device.group.hasRetention = true;
      long seconds = choices.drawLogUniform(MAX_RETENTION_SECONDS - 1) + 1L;
      world.trace.logEvent(device + " sets a retention of " + seconds + " s");
      device
          .machine
          .getRuntime()
          .runTask(() -> device.getDatabase().getEngine().getMembership().setRetention(seconds));
    }
  }

  static void purgeOnAnyAdmin(World world, Choices choices) {
    choices
        .pickMatching(choices.pickOne(world.groups).getDevices(), CompactionWorkload::canCompact)
        .ifPresent(CompactionWorkload::purge);
  }

  static void purge(DeviceReplica admin) {
    admin.group.world.trace.logEvent(admin + " purges");
    admin.group.world.trace.countState(RareState.PURGE_REQUESTED);
    admin
        .machine
        .getRuntime()
        .runTask(() -> admin.getDatabase().getEngine().getMembership().purge());
  }

  static boolean canCompact(DeviceReplica device) {
    return device.canAdminister()
        && device.getMembership().getFeatureLevel() >= Retention.LEVEL
        && !device.getMembership().hasUnknownRecord();
  }
}
