package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.Role;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs random writes, joins with expiring invitations, departures and faults. Meanwhile it destroys
 * devices that report {@code replicated} or may forget the group. Every remaining member must then
 * show every acknowledged write, which also needs that write's key.
 */
final class DeviceLossCheck {
  private static final int MAX_DEVICE_COUNT = 7;
  private static final int MAX_STEP_MILLIS = 20_000;

  private final World world;
  private final Choices choices;
  private final RowWorkload rows;
  private final NetworkFaults network;
  private final ProbeGroup probe;
  private final MembershipWorkload members;
  private final boolean hosted;
  private final List<DeviceReplica> remainingDevices = new ArrayList<>();
  private final Set<MachineId> departedIds = new HashSet<>();
  private boolean diskLost;

  DeviceLossCheck(World world, Choices choices, RowWorkload rows, @Nullable FleetCredential fleet) {
    this.world = world;
    this.choices = choices;
    this.rows = rows;
    hosted = fleet != null;
    network = new NetworkFaults(world);
    probe = new ProbeGroup(world, choices, fleet);
    members = new MembershipWorkload(probe.group);
    remainingDevices.add(probe.founder);
  }

  void runScenario() {
    addTwoWriters();
    for (int stepCount = choices.drawInt(20, 50); stepCount > 0; stepCount--) {
      world.scheduler.advanceTime(choices.drawLogUniform(MAX_STEP_MILLIS));
      choices.pickMatching(remainingDevices, DeviceReplica::isSynced).ifPresent(this::runStep);
    }

    eraseAllButOneMember();

    network.healNetwork();
    world.scheduler.advanceTime(HealBudget.PROMISED_MILLIS);
    Invariant.REPLICATED_SURVIVES_AUTHOR.check(
        world.scheduler.runUntil(
            () -> findMissingWrites().isEmpty(), 3 * ProbeGroup.TIMEOUT_MILLIS),
        () -> "Members do not show the writes " + findMissingWrites());
  }

  private void addTwoWriters() {
    TrackedInvitation invitation = probe.createInvitation(2 * ProbeGroup.TIMEOUT_MILLIS);
    for (DeviceReplica member : List.of(probe.startJoin(invitation), probe.startJoin(invitation))) {
      probe.waitUntil(Invariant.JOIN_COMPLETES, member, "a member", member::isSynced);
      remainingDevices.add(member);
    }
  }

  private void runStep(DeviceReplica device) {
    switch (choices.drawInt(0, 11)) {
      case 0, 1 -> network.partitionMachines();
      case 2, 3 -> network.healNetwork();
      case 4 -> inviteMember(device);
      case 5 -> leaveGroup(device);
      case 6 -> forgetGroup(device);
      case 7 -> destroyIfReplicated(device);
      default -> rows.attemptWrite(device);
    }
  }

  /**
   * The remaining member is a joiner that only the hosts know or, without hosts, the absent
   * founder.
   */
  private void eraseAllButOneMember() {
    network.healNetwork();
    if (!hosted) {
      addTwoWriters();
    }
    List<DeviceReplica> devices =
        remainingDevices.stream()
            .filter(device -> device.isSynced() && isDispensable(device))
            .toList();
    Optional<DeviceReplica> inviter = choices.pickMatching(devices, DeviceReplica::canAdminister);
    if (hosted && inviter.isPresent()) {
      TrackedInvitation invitation =
          members.createInvitation(
              inviter.get(), new InvitationOptions(Role.ADMIN, MAX_STEP_MILLIS, 0, false));
      waitBriefly(() -> inviter.get().getStatus().replicated());
      remainingDevices.add(probe.startJoin(invitation));
    }

    network.cutOffMachines(devices.stream().map(device -> device.machine).toList());
    world.scheduler.advanceTime(choices.drawInt(0, 6 * MAX_STEP_MILLIS));
    for (DeviceReplica device : devices) {
      rows.attemptWrite(device);
      world.scheduler.advanceTime(choices.drawLogUniform(MAX_STEP_MILLIS));
      if (choices.drawPercent(30)) {
        leaveGroup(device);
      }
    }

    if (hosted) {
      network.healNetwork();
      Predicate<DeviceReplica> isReplicated =
          device -> remainingDevices.contains(device) && device.getStatus().replicated();
      while (waitBriefly(() -> devices.stream().anyMatch(isReplicated))) {
        devices.stream()
            .filter(isReplicated)
            .toList()
            .forEach(device -> destroyDevice(device, RareState.REPLICATED_DEVICE_DESTROYED));
      }
    }
    devices.stream().filter(remainingDevices::contains).toList().forEach(this::forgetGroup);
    devices.stream().filter(remainingDevices::contains).toList().forEach(this::destroyIfReplicated);
  }

  private void inviteMember(DeviceReplica inviter) {
    if (inviter.canAdminister() && probe.group.getDevices().size() < MAX_DEVICE_COUNT) {
      InvitationOptions options =
          new InvitationOptions(choices.pickOne(List.of(Role.values())), MAX_STEP_MILLIS, 0, false);
      remainingDevices.add(probe.startJoin(members.createInvitation(inviter, options)));
    }
  }

  private void leaveGroup(DeviceReplica device) {
    if (device.isMember() && isDispensable(device) && members.tryLeave(device)) {
      departedIds.add(device.getId());
    }
  }

  private void forgetGroup(DeviceReplica device) {
    Replica replica = device.getReplica();
    if (!isDispensable(device) || !waitBriefly(replica.whenRevocationsSent()::isDone)) {
      return;
    }

    waitBriefly(replica.prepareForget()::isDone);
    if (replica.findForgetRefusal() == null) {
      destroyDevice(device, RareState.GROUP_FORGOTTEN);
    } else {
      replica.cancelForget();
    }
  }

  /** Without hosts, {@code replicated} means two copies, and so covers the loss of one disk. */
  private void destroyIfReplicated(DeviceReplica device) {
    if (isDispensable(device)
        && (hosted || !diskLost)
        && waitBriefly(() -> device.getStatus().replicated())
        && (hosted || !isOnlyHolderForAbsentAuthor(device))) {
      diskLost = true;
      destroyDevice(device, RareState.REPLICATED_DEVICE_DESTROYED);
    }
  }

  /** Such a write has one copy left, and the status of its holder says nothing about it. */
  private boolean isOnlyHolderForAbsentAuthor(DeviceReplica device) {
    Set<MachineId> absentIds = new HashSet<>(departedIds);
    absentIds.remove(device.getId());
    return WriteLedger.findMissing(device.getHeldWrites(), probe.founder.getHeldWrites())
        .intersects(probe.group.ledger.findWritesBy(absentIds));
  }

  private void destroyDevice(DeviceReplica device, RareState reason) {
    world.trace.logEvent(device + ": " + reason);
    world.trace.countState(reason);
    device.machine.crash();
    remainingDevices.remove(device);
    departedIds.add(device.getId());
  }

  /** Without hosts, the founder is the only machine that every member knows. */
  private boolean isDispensable(DeviceReplica device) {
    return hosted || !device.equals(probe.founder);
  }

  private boolean waitBriefly(BooleanSupplier condition) {
    return world.scheduler.runUntil(condition, HealBudget.PROMISED_MILLIS);
  }

  private Map<DeviceReplica, BitSet> findMissingWrites() {
    Map<DeviceReplica, BitSet> missingWrites = new LinkedHashMap<>();
    for (DeviceReplica device : remainingDevices) {
      BitSet missing =
          WriteLedger.findMissing(probe.group.ledger.getRequiredWrites(), device.getHeldWrites());
      if (device.isMember() && !missing.isEmpty()) {
        missingWrites.put(device, missing);
      }
    }
    return missingWrites;
  }
}
