package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.membership.Role;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets two devices of the founder race: each adds a recovery key and removes the other. The key
 * that takes effect then recovers the member.
 */
final class OwnershipCheck {
  private static final long LIFETIME_MILLIS = TimeUnit.DAYS.toMillis(1);
  private static final int MAX_STEP_MILLIS = 2_000;

  private final World world;
  private final Choices choices;
  private final RowWorkload rows;
  private final ProbeGroup probe;
  private final Set<MachineId> activeKeys = new HashSet<>();

  OwnershipCheck(World world, Choices choices, RowWorkload rows, @Nullable FleetCredential fleet) {
    this.world = world;
    this.choices = choices;
    this.rows = rows;
    probe = new ProbeGroup(world, choices, fleet);
  }

  void runScenario() {
    DeviceReplica phone = probe.founder;
    String memberId = requireNonNull(phone.getStatus().memberId());
    // A limited invitation names the hosts, and the credential's host list may be outdated.
    world.scheduler.advanceTime(HealBudget.PROMISED_MILLIS);
    DeviceReplica tablet = addDevice(new InvitationOptions(Role.ADMIN, LIFETIME_MILLIS, 1, true));
    DeviceReplica admin = addDevice(new InvitationOptions(Role.ADMIN, LIFETIME_MILLIS, 0, false));
    MembershipChecker.waitForClosure(probe, admin, tablet.getLastInvitation());
    // A removal voids the admissions that its author has not seen.
    for (DeviceReplica device : List.of(phone, tablet)) {
      probe.waitUntil(
          Invariant.EQUAL_MEMBERSHIP,
          device,
          "aware of " + admin,
          () -> device.getMembership().isWriter(admin.getId()));
    }

    List<Invitation> keys = runRace(phone, tablet);
    List<DeviceReplica> survivors =
        Stream.of(phone, tablet).filter(DeviceReplica::isMember).toList();
    Invariant.WITNESSES_DECIDE.check(
        survivors.size() == 1 && activeKeys.size() == 1,
        () -> "Expected one device and one recovery key: " + survivors + ", " + activeKeys);
    DeviceReplica survivor = survivors.get(0);
    MembershipChecker.checkEqualMembership(List.of(survivor, admin));

    probe.group.revocations.recordTarget(admin.getId());
    keys.stream()
        .filter(key -> key.isRecoveryKeyOf(admin.getMembership()))
        .forEach(admin.getReplica()::recoverAdmin);
    admin.getReplica().removeDevice(survivor.getId());
    rows.attemptWrite(admin);
    probe.waitUntil(Invariant.RECOVERY_OUTRANKS, survivor, "removed", () -> !survivor.isMember());
    Invariant.RECOVERY_OUTRANKS.check(
        memberId.equals(admin.getStatus().memberId()), () -> admin + " is not member " + memberId);
    world.trace.countState(
        survivor.equals(tablet) ? RareState.JUNIOR_DEVICE_WON : RareState.SENIOR_DEVICE_WON);
  }

  private DeviceReplica addDevice(InvitationOptions options) {
    DeviceReplica device =
        probe.startJoin(
            new MembershipWorkload(probe.group).createInvitation(probe.founder, options));
    probe.waitUntil(Invariant.JOIN_COMPLETES, device, "a member", device::isSynced);
    return device;
  }

  /** Both write while every link is cut. The links then heal one by one, in a random order. */
  private List<Invitation> runRace(DeviceReplica phone, DeviceReplica tablet) {
    List<SimulatedMachine> machines =
        probe.group.getReplicas().stream().map(replica -> replica.machine).toList();
    NetworkFaults faults = new NetworkFaults(world);
    machines.forEach(machine -> faults.cutOffMachines(List.of(machine)));
    List<Invitation> keys = List.of(writeClaims(phone, tablet), writeClaims(tablet, phone));
    for (int stepCount = choices.drawInt(0, 20); stepCount > 0; stepCount--) {
      world.network.healLinks(
          choices.pickOne(machines).transport, choices.pickOne(machines).transport);
      observeKeys(choices.drawInt(1, MAX_STEP_MILLIS));
    }
    faults.healNetwork();
    observeKeys(ProbeGroup.TIMEOUT_MILLIS);
    return keys;
  }

  private Invitation writeClaims(DeviceReplica author, DeviceReplica target) {
    Replica replica = author.getReplica();
    IssuedInvitation key =
        IssuedInvitation.createRecoveryKey(
            author.getMembership(),
            author.machine.transport.getEndpoint(),
            replica.getKeyRing().getHeadKeys(),
            null,
            choices.createRandom());
    world.trace.logEvent(author + " adds the recovery key " + key + " and removes " + target);
    probe.group.revocations.recordTarget(target.getId());
    replica.appendControl(key.controlRecord());
    replica.removeDevice(target.getId());
    return key.invitation();
  }

  /** Requires that no two keys are ever in effect, on any devices. */
  private void observeKeys(int durationMillis) {
    boolean conflicting =
        world.scheduler.runUntil(
            () -> {
              probe.group.getDevices().stream()
                  .map(replica -> replica.getMembership().getRecoveryKey())
                  .filter(Objects::nonNull)
                  .forEach(activeKeys::add);
              return activeKeys.size() > 1;
            },
            durationMillis);
    Invariant.WITNESSES_DECIDE.check(
        !conflicting, () -> "Two recovery keys took effect: " + activeKeys);
  }
}
