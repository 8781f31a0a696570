package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.fleet.FleetCredential;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Destroys a device as soon as it reports {@code replicated} or may forget the group. The remaining
 * member must then show its write, which also needs the write's key.
 */
final class AuthorLossCheck {
  /** Covers the timeouts of the replication and of the join. */
  private static final int LIFETIME_MILLIS = 2 * ProbeGroup.TIMEOUT_MILLIS;

  private final World world;
  private final Choices choices;
  private final RowWorkload rows;
  private final NetworkFaults network;
  private final ProbeGroup probe;
  private final boolean hosted;

  AuthorLossCheck(World world, Choices choices, RowWorkload rows, @Nullable FleetCredential fleet) {
    this.world = world;
    this.choices = choices;
    this.rows = rows;
    hosted = fleet != null;
    network = new NetworkFaults(world);
    probe = new ProbeGroup(world, choices, fleet);
  }

  void runScenario() {
    TrackedInvitation invitation = probe.createInvitation(LIFETIME_MILLIS);
    if (hosted) {
      loseFounderAfterExpiry(invitation);
    } else {
      forgetOnAuthorAndHolder(invitation);
    }
  }

  /** The founder replaces the key without knowing the member that the hosts have admitted. */
  private void loseFounderAfterExpiry(TrackedInvitation invitation) {
    DeviceReplica founder = probe.founder;
    probe.waitUntilReplicated();
    world.scheduler.advanceTime(HealBudget.PROMISED_MILLIS);
    List<SimulatedMachine> founderSide = new ArrayList<>(List.of(founder.machine));
    if (choices.drawPercent(50)) {
      MachineId donor = choices.pickOne(probe.group.listOwners());
      world.hosts.stream().filter(host -> !host.getId().equals(donor)).forEach(founderSide::add);
    }
    DeviceReplica member = probe.startJoin(invitation);
    network.cutOffMachines(founderSide);
    world.scheduler.advanceTime(LIFETIME_MILLIS + HealBudget.PROMISED_MILLIS);
    if (!member.isSynced()) {
      // A new or restored host admits nobody while it is cut off.
      return;
    }

    int number = writeOn(founder);
    BooleanSupplier isSafe =
        choices.drawPercent(50) ? () -> founder.getStatus().replicated() : () -> mayForget(founder);
    if (!world.scheduler.runUntil(isSafe, ProbeGroup.TIMEOUT_MILLIS)) {
      network.healNetwork();
      probe.waitUntil(Invariant.TIMELY_CONVERGENCE, founder, "replicated", isSafe);
    }
    founder.machine.crash();
    network.healNetwork();
    waitForWrite(member, number);
  }

  /** Without hosts, only the founder, which is offline, stays in the group. */
  private void forgetOnAuthorAndHolder(TrackedInvitation invitation) {
    List<DeviceReplica> members = List.of(probe.startJoin(invitation), probe.startJoin(invitation));
    for (DeviceReplica member : members) {
      probe.waitUntil(Invariant.JOIN_COMPLETES, member, "a member", member::isSynced);
    }
    world.scheduler.advanceTime(HealBudget.PROMISED_MILLIS);
    network.cutOffMachines(List.of(probe.founder.machine));
    int number = writeOn(choices.pickOne(members));

    world.scheduler.advanceTime(ProbeGroup.TIMEOUT_MILLIS);
    if (choices.drawPercent(50)) {
      forgetConcurrently(members);
    } else {
      members.forEach(member -> forgetConcurrently(List.of(member)));
    }
    network.healNetwork();
    waitForWrite(probe.founder, number);
  }

  private void forgetConcurrently(List<DeviceReplica> devices) {
    List<CompletableFuture<Void>> replies =
        devices.stream().map(device -> device.getReplica().prepareForget()).toList();
    world.scheduler.runUntil(
        () -> replies.stream().allMatch(CompletableFuture::isDone), ProbeGroup.TIMEOUT_MILLIS);
    for (DeviceReplica device : devices) {
      if (mayForget(device)) {
        device.machine.crash();
      } else {
        device.getReplica().cancelForget();
      }
    }
  }

  private int writeOn(DeviceReplica author) {
    int number = probe.group.ledger.getNextNumber();
    rows.attemptWrite(author);
    world.scheduler.advanceTime(0);
    return number;
  }

  private static boolean mayForget(DeviceReplica device) {
    return device.getReplica().findForgetRefusal() == null;
  }

  private void waitForWrite(DeviceReplica member, int number) {
    probe.waitUntil(
        Invariant.REPLICATED_SURVIVES_AUTHOR,
        member,
        "showing write " + number,
        () -> member.getHeldWrites().get(number));
  }
}
