package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.membership.KeyLinks;
import app.dunhollow.db.replication.membership.MembershipEditor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Restores the backup of a lost phone under a new key. The old key is removed before the restore,
 * concurrently with the link, or after it.
 */
final class RestoredKeyCheck {
  private static final int MAX_STEP_MILLIS = 2_000;
  private static final long CONFIRMATION_TIMEOUT_MILLIS = TimeUnit.MINUTES.toMillis(5);

  private enum RemovalTime {
    BEFORE_RESTORE,
    DURING_LINK,
    AFTER_LINK
  }

  private final World world;
  private final Choices choices;
  private final RowWorkload rows;
  private final ProbeGroup probe;
  private final DeviceReplica founder;
  private final RemovalTime removalTime;
  private final DeviceReplica lost;
  private final DeviceReplica restored;
  private final MachineId newId;

  /** Ends with the lost phone stopped, and its backup on a device that has yet to start. */
  RestoredKeyCheck(
      World world, Choices choices, RowWorkload rows, @Nullable FleetCredential fleet) {
    this.world = world;
    this.choices = choices;
    this.rows = rows;
    probe = new ProbeGroup(world, choices, fleet);
    founder = probe.founder;
    removalTime = choices.pickOne(List.of(RemovalTime.values()));
    lost = probe.startJoin(probe.createInvitation(TimeUnit.DAYS.toMillis(1)));
    probe.waitUntil(Invariant.JOIN_COMPLETES, lost, "a member", lost::isSynced);
    rows.attemptWrite(lost);
    SimulatedDevice.Backup backup = lost.device.createBackup();
    rows.attemptWrite(lost);
    waitForAllWrites(founder);
    lost.machine.crash();
    SimulatedDevice device = SimulatedDevice.create(world, lost.machine.identity, backup);
    newId = device.addKey();
    restored = device.findReplica(probe.group).orElseThrow();
  }

  void runScenario() {
    String memberId = requireNonNull(founder.getMembership().getMemberId(lost.getId()));
    if (removalTime == RemovalTime.BEFORE_RESTORE) {
      removeOldKey(founder);
      world.scheduler.advanceTime(HealBudget.PROMISED_MILLIS);
    }
    startUnderFaults();
    probe.waitUntil(
        Invariant.RESTORE_KEEPS_MEMBER,
        restored,
        "known under its new key",
        () -> hasSwitchedKey() && (isUnconfirmed() || founder.getMembership().isWriter(newId)));
    if (removalTime == RemovalTime.AFTER_LINK) {
      removeOldKey(choices.pickOne(List.of(founder, restored)));
    } else {
      confirmNewKey();
    }

    lost.machine.start();
    probe.waitUntil(Invariant.EQUAL_MEMBERSHIP, lost, "removed", () -> !lost.isMember());
    Invariant.RESTORE_KEEPS_MEMBER.check(
        restored.isMember() && memberId.equals(restored.getStatus().memberId()),
        () -> restored + " is not member " + memberId + ": " + restored.getStatus());
    List<DeviceReplica> members = List.of(founder, restored);
    members.forEach(rows::attemptWrite);
    members.forEach(this::waitForAllWrites);
    MembershipChecker.checkEqualMembership(List.copyOf(members));
    world.trace.countState(RareState.RESTORED_KEY_LINKED);
  }

  /** The device starts offline. It writes and restarts while links heal in a random order. */
  private void startUnderFaults() {
    List<SimulatedMachine> machines = new ArrayList<>(world.hosts);
    machines.addAll(
        world.devices.subList(world.devices.indexOf(founder.device), world.devices.size()));
    NetworkFaults faults = new NetworkFaults(world);
    machines.forEach(machine -> faults.cutOffMachines(List.of(machine)));
    restored.machine.start();
    rows.attemptWrite(restored);
    if (removalTime == RemovalTime.DURING_LINK) {
      removeOldKey(founder);
    }
    for (int stepCount = choices.drawInt(0, 20); stepCount > 0; stepCount--) {
      world.network.healLinks(
          choices.pickOne(machines).transport, choices.pickOne(machines).transport);
      Invariant.RESTORE_KEEPS_MEMBER.check(
          !world.scheduler.runUntil(this::hasSwitchedEarly, choices.drawInt(1, MAX_STEP_MILLIS)),
          () -> restored + " uses its new key before any peer has stored the link");
      if (choices.drawPercent(15)) {
        restored.machine.crash();
        restored.machine.start();
      }
      if (choices.drawPercent(30)) {
        rows.attemptWrite(restored);
      }
    }
    faults.healNetwork();
  }

  private void removeOldKey(DeviceReplica author) {
    world.trace.logEvent(author + " removes " + lost);
    probe.group.revocations.recordTarget(lost.getId());
    probe.group.revocationWritten = true;
    author.getReplica().removeDevice(lost.getId());
  }

  private void confirmNewKey() {
    rows.attemptWrite(founder);
    probe.waitUntil(
        Invariant.LATE_LINK_NEEDS_ADMIN,
        restored,
        "awaiting a confirmation",
        () -> ReplicaError.AWAITING_LINK_CONFIRMATION.equals(restored.getStatus().lastError()));
    Machine process = restored.getReplica().getMachine();
    KeyRing keys =
        new KeyRing(
            founder.getMembership(), process.identity(), List.of(), process.listIdentities());
    Invariant.LATE_LINK_NEEDS_ADMIN.check(
        isUnconfirmed()
            && keys.findKey(requireNonNull(founder.getReplica().getKeyRing().getEncryptionKeyId()))
                == null,
        () -> restored + " is a member, or has the content key, without a confirmation");
    founder
        .getReplica()
        .appendControl(
            new MembershipEditor(founder.getMembership(), founder.getId())
                .createConfirmation(newId));
    // Until the device holds both records, a host that lacks the confirmation can stop it again.
    Invariant.RESTORE_KEEPS_MEMBER.check(
        world.scheduler.runUntil(
            () -> restored.isMember() && restored.getMembership().isRemoved(lost.getId()),
            CONFIRMATION_TIMEOUT_MILLIS),
        () -> restored + " has not resumed after its confirmation: " + restored.getStatus());
    world.trace.countState(RareState.RESTORED_KEY_CONFIRMED);
  }

  private void waitForAllWrites(DeviceReplica device) {
    probe.waitUntil(
        Invariant.NO_LOST_WRITE,
        device,
        "holding every acknowledged write",
        () ->
            WriteLedger.findMissing(probe.group.ledger.getRequiredWrites(), device.getHeldWrites())
                .isEmpty());
  }

  private boolean isUnconfirmed() {
    return MembershipChecker.listUnconfirmed(founder.getMembership()).contains(newId);
  }

  private boolean hasSwitchedKey() {
    return restored.getReplica().getId().equals(newId);
  }

  /** A device that is told of its old key's removal switches at once. */
  private boolean hasSwitchedEarly() {
    if (!hasSwitchedKey() || removalTime != RemovalTime.AFTER_LINK) {
      return false;
    }
    List<SimulatedReplica> peers = probe.group.getReplicas();
    peers.remove(restored);
    return !new KeyLinks(probe.group.readMembership(peers)).isKnown(newId);
  }
}
