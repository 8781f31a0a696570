package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Deletes a converged group under faults, and requires that no stale disk brings it back. */
final class DeletionCheck {
  private static final int MAX_STEP_MILLIS = 8_000;
  private static final long RETENTION_MILLIS = TimeUnit.DAYS.toMillis(30);

  private final World world;
  private final SimulatedGroup group;
  private final Choices choices;
  private final RowWorkload rows;
  private final FaultInjector faults;

  DeletionCheck(SimulatedGroup group, Choices choices, RowWorkload rows, FaultInjector faults) {
    this.group = group;
    this.choices = choices;
    this.rows = rows;
    this.faults = faults;
    world = group.world;
  }

  /** Has no effect if no admin is left. */
  void deleteGroup() {
    for (List<SimulatedReplica> component : new FinalCheck(group).getComponents()) {
      Optional<DeviceReplica> admin =
          choices.pickMatching(
              group.getDevices(), device -> component.contains(device) && device.canAdminister());
      if (admin.isPresent()) {
        deleteGroup(admin.get(), component.stream().map(replica -> replica.machine).toList());
        return;
      }
    }
  }

  /**
   * Lets one admin delete the group while another removes it. Returns false if none outranks
   * another.
   */
  boolean deleteAsRemovedAdmin() {
    for (List<SimulatedReplica> component : new FinalCheck(group).getComponents()) {
      List<DeviceReplica> admins =
          group.getDevices().stream()
              .filter(device -> component.contains(device) && device.canAdminister())
              .toList();
      if (admins.size() > 1
          && new MembershipWorkload(group).removeOtherMember(admins.get(0), admins.get(1))) {
        faults.injectFault(Fault.ISOLATION, admins.get(0).machine);
        deleteUnderFaults(admins.get(1));
        healAndWait();
        checkDeletionIsVoid(admins.get(0));
        return true;
      }
    }
    return false;
  }

  private void deleteGroup(DeviceReplica admin, List<SimulatedMachine> machines) {
    SimulatedMachine restored = choices.pickOne(machines);
    restored.saveBackup();
    ErasureRules rules = new ErasureRules(admin);
    deleteUnderFaults(admin);
    checkErasedAfterHeal(machines, rules);
    if (machines.size() > 1) {
      restored.restoreBackup();
      world.recordReplacedDisk(restored, RareState.DELETED_GROUP_RESTORED);
      checkErasedAfterHeal(machines, rules);
    }
    if (listReplicas(machines).stream().map(SimulatedReplica::getId).distinct().count() == 1) {
      // Only a peer's clock can confirm the end of the retention period.
      return;
    }
    world.trace.logEvent("the retention period ends");
    // A host that was added concurrently with the deletion also reports its time to the devices.
    for (SimulatedMachine machine : world.getMachines()) {
      machine.setClockOffsetMillis(FaultInjector.YEAR_MILLIS + RETENTION_MILLIS);
    }
    machines.forEach(SimulatedMachine::crash);
    healAndWait();
    List<SimulatedReplica> replicas = listReplicas(machines);
    Set<MachineId> confirmers = findConfirmers(replicas);
    replicas.stream()
        .filter(replica -> rules.mustEraseAfterRetention(replica, confirmers))
        .forEach(DeletionCheck::checkLogErased);
  }

  private void deleteUnderFaults(DeviceReplica admin) {
    world.trace.logEvent(admin + " deletes the group");
    world.trace.countState(RareState.GROUP_DELETED);
    group.deleted = true;
    admin
        .getDatabase()
        .getEngine()
        .getMembership()
        .editMembership(MembershipEditor::createDeletion);
    for (int step = choices.drawInt(0, 6); step > 0; step--) {
      faults.injectFault(choices.pickOne(Fault.TRANSIENT), choices.pickOne(world.getMachines()));
      rows.writeOnAnyDevice(group);
      world.scheduler.advanceTime(choices.drawLogUniform(MAX_STEP_MILLIS));
    }
  }

  private void checkDeletionIsVoid(DeviceReplica remover) {
    Invariant.DELETION_IS_FINAL.check(
        !remover.reportsDeletion(),
        () -> "An admin whom " + remover + " had removed has deleted the group");
    world.trace.countState(RareState.DELETION_VOIDED);
    FinalCheck.confirmDevicesAndCheck(group);
  }

  private void healAndWait() {
    faults.heal(/* fullNetworkPercent= */ 100, /* machinePercent= */ 100);
    world.scheduler.advanceTime(HealBudget.PROMISED_MILLIS);
    new QuiescenceCheck(world).waitUntilQuiet();
  }

  /** The encrypted log may stay while a machine that the group once had has not confirmed. */
  private void checkErasedAfterHeal(List<SimulatedMachine> machines, ErasureRules rules) {
    healAndWait();
    List<SimulatedReplica> replicas = listReplicas(machines);
    replicas.forEach(DeletionCheck::checkTablesErased);
    Set<MachineId> confirmers = findConfirmers(replicas);
    for (SimulatedReplica replica : replicas) {
      // A device that knows of another disk with its key does not speak for that key.
      Invariant.DELETION_IS_FINAL.check(
          confirmers.contains(replica.getId()) || world.replacedDevices.contains(replica.getId()),
          () -> replica + " has not confirmed the deletion");
    }
    replicas.stream()
        .filter(replica -> rules.mustEraseEarly(replica, confirmers))
        .forEach(DeletionCheck::checkLogErased);
  }

  private static Set<MachineId> findConfirmers(List<SimulatedReplica> replicas) {
    Set<MachineId> confirmers = new HashSet<>();
    for (SimulatedReplica replica : replicas) {
      confirmers.addAll(
          replica.findControlAuthors(
              record -> record.hasDeletion() || record.hasDeletionReceipt()));
    }
    return confirmers;
  }

  private List<SimulatedReplica> listReplicas(List<SimulatedMachine> machines) {
    return group.getReplicas().stream()
        .filter(replica -> machines.contains(replica.machine))
        .toList();
  }

  private static void checkLogErased(SimulatedReplica replica) {
    int commitCount =
        replica.readRecords(RecordType.LOG, LogRecord.parser()).size()
            - replica.readRecords(RecordType.CONTROL, LogRecord.parser()).size();
    Set<ByteString> chunkKeys = replica.readContents().keySet();
    chunkKeys.removeIf(RecordType.LOG::matchesKey);
    Invariant.DELETION_IS_FINAL.check(
        commitCount == 0 && chunkKeys.isEmpty(),
        () -> replica + " keeps " + commitCount + " commits and " + chunkKeys.size() + " objects");
  }

  private static void checkTablesErased(SimulatedReplica replica) {
    Invariant.DELETION_IS_FINAL.check(
        replica.getMembership().isDeleted(), () -> replica + " has not learned of the deletion");
    if (replica instanceof DeviceReplica device) {
      DeviceView view = device.getDatabase().readView();
      Invariant.DELETION_IS_FINAL.check(
          device.reportsDeletion()
              && device.getState() == JoinState.REMOVED
              && view.equals(DeviceView.createEmpty()),
          () -> device + " shows " + view + " with " + device.getStatus());
    }
  }
}
