package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.replication.fleet.FleetCredential;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The actions of the {@link Feature}s that a seed enables. */
final class FeatureWorkload {
  /**
   * A silent cut is detected after 60 s, and dials back off to 5 min; once for each of two hops.
   */
  private static final long BACKGROUND_TIMEOUT_MILLIS = 720_000;

  private static final int MAX_BACKGROUND_OUTAGE_MILLIS = 120_000;

  private final World world;
  private final RowWorkload rows;
  private final FaultInjector faults;
  private final @Nullable FleetOperator fleet;

  FeatureWorkload(
      World world, RowWorkload rows, FaultInjector faults, @Nullable FleetOperator fleet) {
    this.world = world;
    this.rows = rows;
    this.faults = faults;
    this.fleet = fleet;
  }

  /** Follows each step of the base workload. */
  void runStep() {
    runAction(Feature.SECOND_GROUP, 60, this::runSecondGroupStep);
    runAction(Feature.CORRUPTION, 10, choices -> RecordCorruptor.corruptRecord(world, choices));
    runAction(Feature.DAMAGED_ROWS, 5, choices -> RowCorruptor.corruptRows(world, choices));
    runAction(Feature.BLOCKED_UDP, 3, world.packetFaults::blockDatagrams);
    runAction(Feature.NAT_REBINDING, 20, world.packetFaults::rebindNat);
    runAction(Feature.BACKGROUND_MODE, 10, this::switchMode);
    runAction(
        Feature.UNKNOWN_FORMATS,
        10,
        choices -> choices.pickOne(world.devices).release.markOutdated(choices));
    runAction(
        Feature.INVALID_SNAPSHOTS,
        20,
        choices -> choices.pickOne(world.devices).release.invalidateNextSnapshot(choices));
    runAction(Feature.MIXED_RELEASES, 10, world.releases::changeRelease);
    runAction(Feature.COMPACTION, 4, choices -> CompactionWorkload.purgeOnAnyAdmin(world, choices));
    if (fleet != null) {
      runAction(
          Feature.OVERLOADED_HOSTS,
          15,
          choices -> choices.pickOne(world.hosts).overload.start(choices));
      runAction(Feature.FLEET_CHANGES, 5, fleet::changeFleet);
    }
  }

  /** Runs the scenarios that start from converged groups. */
  void runFinalScenarios() {
    world.findChoices(Feature.BACKGROUND_MODE).ifPresent(this::healInBackground);
    world.findChoices(Feature.DELETION).ifPresent(this::deleteGroup);
    // These come last, because they stop the devices of the other groups.
    FleetCredential credential = fleet == null ? null : fleet.getCredential();
    if (credential != null && world.scenario.hostCount() > 1) {
      world
          .findChoices(Feature.STALE_HOST)
          .ifPresent(choices -> new StaleHostCheck(world, choices, rows, credential).runScenario());
    }
    world
        .findChoices(Feature.INVITATION_EXPIRY)
        .ifPresent(choices -> new ExpiryCheck(world, choices, credential).runScenario());
    world
        .findChoices(Feature.OWNERSHIP)
        .ifPresent(choices -> new OwnershipCheck(world, choices, rows, credential).runScenario());
    world
        .findChoices(Feature.RESTORED_KEYS)
        .ifPresent(choices -> new RestoredKeyCheck(world, choices, rows, credential).runScenario());
    world
        .findChoices(Feature.AUTHOR_LOSS)
        .ifPresent(choices -> new AuthorLossCheck(world, choices, rows, credential).runScenario());
    world
        .findChoices(Feature.DEVICE_LOSS)
        .ifPresent(choices -> new DeviceLossCheck(world, choices, rows, credential).runScenario());
    world
        .findChoices(Feature.NAMED_MIGRATIONS)
        .ifPresent(choices -> new NamedMigrationCheck(world, choices, credential).runScenario());
    world
        .findChoices(Feature.COMPACTION)
        .filter(choices -> choices.drawPercent(30))
        .ifPresent(choices -> new CheckpointCheck(world, choices, rows, credential).runScenario());
    world
        .findChoices(Feature.ACCOUNTS)
        .ifPresent(choices -> new AccountCheck(world, choices, credential).runScenario());
    world
        .findChoices(Feature.ATTACHMENTS)
        .ifPresent(choices -> new AttachmentCheck(world, choices, fleet).runScenario());
  }

  private void deleteGroup(Choices choices) {
    DeletionCheck check = new DeletionCheck(choices.pickOne(world.groups), choices, rows, faults);
    if (choices.drawPercent(30) || !check.deleteAsRemovedAdmin()) {
      check.deleteGroup();
    }
  }

  private void runAction(Feature feature, int percent, Consumer<Choices> action) {
    world.findChoices(feature).filter(choices -> choices.drawPercent(percent)).ifPresent(action);
  }

  private void runSecondGroupStep(Choices choices) {
    if (world.groups.size() == 1) {
      FleetCredential credential =
          fleet == null || choices.drawPercent(30) ? null : fleet.getCredential();
      choices
          .pickMatching(world.devices, SimulatedDevice::isHealthy)
          .ifPresent(founder -> founder.foundGroup(credential, choices, choices.createRandom()));
      return;
    }
    SimulatedGroup group = world.groups.get(1);
    MembershipWorkload members = new MembershipWorkload(group);
    if (choices.drawPercent(25)) {
      choices
          .pickMatching(
              world.devices, device -> device.isHealthy() && device.findReplica(group).isEmpty())
          .ifPresent(members::inviteDevice);
    } else if (world.scenario.changesMembership() && choices.drawPercent(10)) {
      members.changeMembership();
    } else if (fleet != null
        && world.features.containsKey(Feature.FLEET_CHANGES)
        && choices.drawPercent(10)) {
      members.addFleet(fleet.getCredential());
    } else {
      rows.writeOnAnyDevice(group);
    }
  }

  private void switchMode(Choices choices) {
    choices
        .pickMatching(world.devices, SimulatedDevice::isResponsive)
        .ifPresent(device -> device.setForeground(choices.drawPercent(25)));
  }

  /** The 10 seconds do not apply to devices that stay in the background, but they must converge. */
  private void healInBackground(Choices choices) {
    world.devices.forEach(device -> device.setForeground(choices.drawPercent(30)));
    faults.injectFault(Fault.PARTITION, choices.pickOne(world.getMachines()));
    for (int writeCount = choices.drawInt(1, 3); writeCount > 0; writeCount--) {
      rows.writeOnAnyDevice(choices.pickOne(world.groups));
    }
    world.scheduler.advanceTime(choices.drawLogUniform(MAX_BACKGROUND_OUTAGE_MILLIS));
    new NetworkFaults(world).healNetwork();
    world.trace.countState(RareState.HEAL_IN_BACKGROUND);
    new ConvergenceCheck(world).awaitWithinTimeout(BACKGROUND_TIMEOUT_MILLIS);
    world.devices.forEach(device -> device.setForeground(true));
    new QuiescenceCheck(world).waitUntilQuiet();
  }
}
