package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.state.DeletionProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletions by an admin and by a former admin, with and without hosts. */
@ParameterizedClass
@ValueSource(ints = {0, 3})
class DeletionTest {
  private static final int ROW_BYTES = 2_000;
  private static final int ROW_COUNT = 50;

  private final TestGroup group;
  private final TestMachine admin;
  private final TestMachine writer;
  private final List<TestMachine> machines = new ArrayList<>();

  DeletionTest(int hostCount) {
    group = new TestGroup(hostCount, 50);
    group.founder.writeRows("row", ROW_COUNT, ROW_BYTES);
    group.waitUntilQuiet();
    admin = group.addMember();
    writer = group.addMember();
    group.founder.changeRole(admin, Role.ADMIN);
    group.waitUntilQuiet();
    machines.addAll(List.of(group.founder, admin, writer));
    machines.addAll(group.hosts);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerAdminsDeletionThroughAStaleDeviceLosesNothing(boolean demoted) {
    assertThat(writer.disk.installedSnapshotCount).isPositive();
    group.partition(List.of(admin, writer), group.hosts);
    group.partition(List.of(admin, writer), List.of(group.founder));
    group.founder.applyEdit(
        editor ->
            demoted
                ? editor.createRoleChange(admin.getStatus().memberId(), Role.WRITER)
                : editor.createDeviceRemoval(admin.identity.getId()));
    writer.writeRow("offline");
    admin.applyEdit(MembershipEditor::createDeletion);
    group.assertWithin(20_000, () -> writer.disk.getRows().isEmpty());
    writer.restartWith(writer.disk.copy());
    admin.powerOff();

    group.network.healAllLinks();

    assertThat(group.scheduler.runUntil(() -> !group.founder.isWritable(), 30_000)).isFalse();
    assertRestored("offline");
  }

  @Test
  void removalThatArrivesAfterEveryOtherMachineAcceptedTheDeletionRestoresTheGroup() {
    deleteWhileRemoverIsOffline();

    group.network.healAllLinks();
    group.waitUntilQuiet();

    assertRestored("while the founder was offline");
    group.assertWithin(10_000, group.startJoin(group.founder.createInvitation())::isWritable);
  }

  @Test
  void formerAdminCannotForceAnErasureByRemovingTheOthers() {
    group.network.isolateMachine(admin.transport);
    TestDisk backup = group.founder.disk.copy();
    group.network.isolateMachine(group.founder.transport);
    group.founder.applyEdit(MembershipEditor::createLeave);
    group.network.healLinks(group.founder.transport, admin.transport);
    group.waitUntilQuiet();
    writer.writeRow("last");
    group.founder.restartWith(backup);
    group.network.healAllLinks();
    group.network.isolateMachine(admin.transport);
    group.founder.removeDevice(admin);
    group.founder.applyEdit(MembershipEditor::createDeletion);
    group.waitUntilQuiet();

    assertThat(writer.disk.getRows()).isEmpty();
    assertThat(machines).noneMatch(DeletionTest::isErased);
  }

  @Test
  void removalAfterTheRetentionPeriodRefillsTheErasedMachines() {
    TestMachine second = group.addMember();
    machines.add(second);
    deleteWhileRemoverIsOffline();
    passRetentionPeriod();
    assertThat(isErased(second)).isTrue();
    assertThat(group.hosts).allMatch(DeletionTest::isErased);

    group.network.healAllLinks();
    group.waitUntilQuiet();

    assertRestored("while the founder was offline");
    group.assertConvergence(10_000, List.of(writer, second));
  }

  @Test
  void deviceThatReachedOnlyTheDeleterKeepsItsCommitsPastTheRetentionPeriod() {
    group.partition(List.of(admin, writer), group.hosts);
    group.partition(List.of(admin, writer), List.of(group.founder));
    deleteWhileRemoverIsOffline();
    passRetentionPeriod();
    admin.powerOff();

    group.network.healAllLinks();
    group.waitUntilQuiet();

    assertRestored("while the founder was offline");
  }

  @Test
  void writerKeepsItsCommitsWhileNoThirdPartyConfirmsAFormerFoundersDeletion() {
    TestDisk backup = group.founder.disk.copy();
    group.network.isolateMachine(writer.transport);
    group.founder.applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
    group.network.isolateMachine(group.founder.transport);
    group.founder.restartWith(backup);
    group.network.healLinks(group.founder.transport, writer.transport);
    writer.writeRow("last");
    group.founder.applyEdit(MembershipEditor::createDeletion);
    group.assertWithin(30_000, () -> writer.disk.getRows().isEmpty());
    group.waitUntilQuiet();
    passRetentionPeriod();
    group.founder.powerOff();

    group.network.healAllLinks();

    group.assertWithin(30_000, () -> admin.disk.getRows().contains("last"));
  }

  @Test
  void logsStayUntilTheHostsHaveConfirmed() {
    group.partition(List.of(group.founder, admin, writer), group.hosts);

    group.founder.applyEdit(MembershipEditor::createDeletion);
    group.waitUntilQuiet();

    assertThat(isErased(writer)).isEqualTo(group.hosts.isEmpty());
  }

  @Test
  void receiptOfTheRemoversUndetectedCloneLosesNothing() {
    group.startClone(group.founder);
    deleteWhileRemoverIsOffline();

    group.network.healAllLinks();
    group.waitUntilQuiet();

    assertRestored("while the founder was offline");
  }

  @Test
  void detectedCloneDoesNotAcknowledgeForTheRemover() {
    TestMachine clone = group.startClone(group.founder);
    machines.add(clone);
    group.founder.writeRow("by the original");
    group.assertConvergence(20_000, List.of(group.founder, clone));
    deleteWhileRemoverIsOffline();
    passRetentionPeriod();

    group.network.healAllLinks();
    group.waitUntilQuiet();

    assertRestored("while the founder was offline");
  }

  @ParameterizedTest
  @CsvSource({"0, 31", "-31, 0", "400, 0"})
  void clockJumpOfOneMachineErasesNothing(int initialErrorDays, int laterErrorDays) {
    TestMachine machine = group.hosts.isEmpty() ? admin : group.hosts.get(0);
    machine.clockErrorMillis = TimeUnit.DAYS.toMillis(initialErrorDays);
    machines.remove(writer);
    writer.powerOff();
    admin.applyEdit(MembershipEditor::createDeletion);
    group.waitUntilQuiet();

    machine.powerOff();
    machine.clockErrorMillis = TimeUnit.DAYS.toMillis(laterErrorDays);
    machine.start();
    group.waitUntilQuiet();

    assertThat(machines).noneMatch(DeletionTest::isErased);
    machine.clockErrorMillis = 0;
    passRetentionPeriod();
    assertThat(machines).allMatch(DeletionTest::isErased);
  }

  @Test
  void clockOfARemovedDeviceConfirmsNoClockJump() {
    group.founder.removeDevice(writer);
    group.waitUntilQuiet();
    admin.applyEdit(MembershipEditor::createDeletion);
    group.waitUntilQuiet();

    for (TestMachine machine : List.of(admin, writer)) {
      machine.powerOff();
      machine.clockErrorMillis = TimeUnit.DAYS.toMillis(31);
      machine.start();
    }
    group.scheduler.advanceTime(600_000);

    assertThat(isErased(admin)).isFalse();
  }

  @Test
  void absentDeviceDelaysOnlyTheErasureOfTheLog() {
    machines.remove(writer);
    writer.powerOff();
    admin.applyEdit(MembershipEditor::createDeletion);
    group.waitUntilQuiet();
    assertThat(machines).allMatch(machine -> machine.disk.getRows().isEmpty());
    assertThat(machines).noneMatch(DeletionTest::isErased);

    passRetentionPeriod();
    assertThat(machines).allMatch(DeletionTest::isErased);

    writer.start();
    group.waitUntilQuiet();
    assertThat(isErased(writer)).isTrue();
    assertThat(machines).allMatch(DeletionTest::isErased);
  }

  @Test
  void everyWriterOfALargeGroupErasesItsLogAfterTheRetentionPeriod() {
    List<TestMachine> members = group.addMembers(9);
    machines.addAll(members);
    members.forEach(member -> member.writeRow("by " + member.identity.getId()));
    machines.remove(writer);
    writer.powerOff();
    group.founder.applyEdit(MembershipEditor::createDeletion);
    group.waitUntilQuiet();

    passRetentionPeriod();

    assertThat(machines).allMatch(DeletionTest::isErased);
  }

  @Test
  void peerThatHadToProveItsMembershipConfirmsTheStartOfTheRetentionPeriod() {
    TestMachine reader = group.addMember(group.founder, Role.READER);
    reader.powerOff();
    TestMachine laterAdmin = group.addMember(group.founder, Role.ADMIN);
    machines.forEach(TestMachine::powerOff);
    machines.clear();
    machines.addAll(List.of(reader, laterAdmin));
    reader.start();
    group.waitUntilQuiet();
    laterAdmin.applyEdit(MembershipEditor::createDeletion);
    group.waitUntilQuiet();
    assertThat(reader.getStatus().lastError()).isEqualTo(ReplicaError.GROUP_DELETED);
    assertThat(isErased(reader)).isFalse();

    passRetentionPeriod();

    assertThat(isErased(reader)).isTrue();
  }

  private void deleteWhileRemoverIsOffline() {
    group.network.isolateMachine(group.founder.transport);
    group.founder.removeDevice(admin);
    writer.writeRow("while the founder was offline");
    admin.applyEdit(MembershipEditor::createDeletion);
    group.waitUntilQuiet();
    assertThat(writer.getStatus().lastError()).isEqualTo(ReplicaError.GROUP_DELETED);
  }

  private void passRetentionPeriod() {
    machines.forEach(TestMachine::powerOff);
    group.scheduler.advanceTime(DeletionProgress.RETENTION_MILLIS);
    machines.forEach(TestMachine::start);
    group.waitUntilQuiet();
  }

  private void assertRestored(String expectedRow) {
    writer.writeRow("restored");
    group.assertConvergence(10_000, List.of(group.founder, writer));
    assertThat(writer.disk.getRows()).contains(expectedRow).hasSizeGreaterThan(ROW_COUNT);
    assertThat(writer.getStatus().lastError()).isNull();
    assertThat(group.hosts).noneMatch(DeletionTest::isErased);
  }

  private static boolean isErased(TestMachine machine) {
    return machine.disk.readStoredBytes().size() < ROW_COUNT * ROW_BYTES / 4;
  }
}
