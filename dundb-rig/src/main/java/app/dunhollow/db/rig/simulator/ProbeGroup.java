package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.Role;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A new group of new devices, on the hosts as the seed has left them. It has no earlier fault, so
 * its checks need no exemption.
 */
final class ProbeGroup {
  static final int TIMEOUT_MILLIS = 40_000;

  final SimulatedGroup group;
  final DeviceReplica founder;
  private final World world;

  /** Stops all other devices for good, so no check of another group may follow. */
  ProbeGroup(World world, Choices choices, @Nullable FleetCredential fleet) {
    this.world = world;
    resetWorld(world);
    SimulatedDevice device = startDevice();
    group = device.foundGroup(fleet, choices, choices.createRandom());
    founder = device.findReplica(group).orElseThrow();
  }

  /** Stops all devices, and ends the faults of the hosts and the network. */
  static void resetWorld(World world) {
    world.devices.forEach(SimulatedDevice::crash);
    // A majority of correctly dated owners must admit without the operator.
    int toleratedCount = world.hostList == null || world.hostList.getHosts().size() < 3 ? 0 : 1;
    if (world.hosts.stream().filter(SimulatedHost::hasFutureDiskTime).count() > toleratedCount) {
      world.hosts.forEach(SimulatedHost::correctDiskTime);
    }
    for (SimulatedHost host : world.hosts) {
      host.setClockOffsetMillis(0);
      host.recover();
    }
    new NetworkFaults(world).healNetwork();
    // Until their next polls, the hosts remember each other's clocks, which may all have been
    // wrong.
    world.scheduler.advanceTime(HealBudget.PROMISED_MILLIS);
  }

  TrackedInvitation createInvitation(long lifetimeMillis) {
    return new MembershipWorkload(group)
        .createInvitation(founder, new InvitationOptions(Role.WRITER, lifetimeMillis, 0, false));
  }

  DeviceReplica startJoin(TrackedInvitation invitation) {
    DeviceReplica joiner = startDevice().addReplica(group);
    joiner.redeemInvitation(invitation);
    return joiner;
  }

  void waitUntil(
      Invariant invariant, DeviceReplica device, String expectedState, BooleanSupplier condition) {
    invariant.check(
        world.scheduler.runUntil(condition, TIMEOUT_MILLIS),
        () -> device + " is not " + expectedState + ": " + device.getStatus());
  }

  void waitUntilReplicated() {
    world.scheduler.advanceTime(0);
    waitUntil(
        Invariant.TIMELY_CONVERGENCE,
        founder,
        "replicated",
        () -> founder.getStatus().replicated());
  }

  private SimulatedDevice startDevice() {
    SimulatedDevice device =
        SimulatedDevice.create(
            world, world.generateIdentity(), SimulatedDevice.Backup.createEmpty());
    device.start();
    return device;
  }
}
