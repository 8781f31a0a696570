package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.proto.LogItem;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Deletes a converged group under faults, and requires that no stale disk brings it back. */
final class DeletionCheck {
  private static final int MAX_STEP_MILLIS = 8_000;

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

  private void deleteGroup(DeviceReplica admin, List<SimulatedMachine> machines) {
    SimulatedMachine restored = choices.pickOne(machines);
    restored.saveBackup();
    world.trace.logEvent(admin + " deletes the group");
    world.trace.countState(RareState.GROUP_DELETED);
    group.deleted = true;
    admin
        .getDatabase()
        .getEngine()
        .getMembership()
        .editMembership(MembershipEditor::createDeletion);
    for (int step = choices.drawInt(0, 6); step > 0; step--) {
      faults.injectFault(choices.pickOne(Fault.TRANSIENT), choices.pickOne(machines));
      choices
          .pickMatching(group.getDevices(), device -> device.machine.isResponsive())
          .ifPresent(rows::attemptWrite);
      world.scheduler.advanceTime(choices.drawLogUniform(MAX_STEP_MILLIS));
    }
    checkErasedAfterHeal(machines);
    if (machines.size() > 1) {
      world.trace.logEvent(restored + " is restored from before the deletion");
      world.trace.countState(RareState.DELETED_GROUP_RESTORED);
      restored.restoreBackup();
      checkErasedAfterHeal(machines);
    }
  }

  private void checkErasedAfterHeal(List<SimulatedMachine> machines) {
    faults.heal(/* fullNetworkPercent= */ 100, /* machinePercent= */ 100);
    world.scheduler.advanceTime(HealBudget.PROMISED_MILLIS);
    new QuiescenceCheck(world).waitUntilQuiet();
    group.getReplicas().stream()
        .filter(replica -> machines.contains(replica.machine))
        .forEach(DeletionCheck::checkErased);
  }

  private static void checkErased(SimulatedReplica replica) {
    Invariant.DELETION_IS_FINAL.check(
        replica.getMembership().isDeleted(), () -> replica + " has not learned of the deletion");
    int commitCount =
        replica.readRecords(RecordType.LOG, LogItem.parser()).size()
            - replica.readRecords(RecordType.CONTROL, LogItem.parser()).size();
    List<ByteString> chunkKeys = new ArrayList<>();
    new RecordStore(replica.getStore())
        .scanBytes(RecordType.CHUNK, 0, (key, chunk) -> chunkKeys.add(key));
    Invariant.DELETION_IS_FINAL.check(
        commitCount == 0 && chunkKeys.isEmpty(),
        () -> replica + " keeps " + commitCount + " commits and " + chunkKeys.size() + " chunks");
    if (replica instanceof DeviceReplica device) {
      Invariant.DELETION_IS_FINAL.check(
          device.reportsDeletion()
              && device.getState() == JoinState.REMOVED
              && device.observe().equals(DeviceView.createEmpty()),
          () -> device + " shows " + device.observe() + " with " + device.getStatus());
    }
  }
}
