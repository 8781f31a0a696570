package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RemovalNoticeTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void deviceThatHoldsTheRemovalOfItsRemoverLearnsOfItsOwnRemoval(int hostCount) {
    TestGroup group = new TestGroup(hostCount, 50);
    TestMachine remover = group.addMember(group.founder, Role.ADMIN);
    TestMachine target = group.addMember(group.founder, Role.READER);
    group.partition(List.of(group.founder, target), group.hosts);
    group.partition(List.of(group.founder, target), List.of(remover));
    remover.removeDevice(target);
    group.founder.removeDevice(remover);
    group.waitUntilQuiet();
    assertThat(target.replica.getMembership().isRemoved(remover.identity.getId())).isTrue();
    target.powerOff();
    group.healAfterQuietPeriod();
    assertThat(group.founder.replica.getMembership().isRemoved(target.identity.getId())).isTrue();
    // The hosts stored the receipts before the removal of the remover, and the founder after it.
    group.founder.powerOff();

    target.start();

    group.assertWithin(10_000, () -> target.getStatus().state() == JoinState.REMOVED);
  }

  @Test
  void deviceThatWasRestoredToBeforeItsReadmissionResumesAfterAnOutdatedNotice() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine device = group.addMember();
    TestMachine outdated = group.addMember();
    TestDisk backup = device.disk.copy();
    group.founder.removeDevice(device);
    group.waitUntilQuiet();
    group.network.isolateMachine(outdated.transport);
    group.founder.writeRow("row");
    device.replica.join(group.founder.createInvitation());
    group.assertWithin(10_000, device::isWritable);

    device.powerOff();
    group.network.isolateMachine(group.founder.transport);
    group.network.healLinks(device.transport, outdated.transport);
    device.disk = backup;
    device.start();
    group.assertWithin(10_000, () -> device.getStatus().state() == JoinState.REMOVED);
    group.network.healAllLinks();

    group.assertWithin(10_000, device::isWritable);
    device.writeRow("own");
    group.assertConvergence(10_000, List.of(group.founder, device, outdated));
  }

  @Test
  void joinerOfAnUnconfirmedInviterLearnsOfItsRemoval() {
    TestGroup group = new TestGroup(1, 50);
    Invitation revoked =
        group.founder.createInvitation(new InvitationOptions(Role.WRITER, 600_000, 0, true));
    group.waitUntilQuiet();
    group.network.isolateMachine(group.founder.transport);
    // Only a legacy revocation excludes the invitations of an unconfirmed device.
    group.founder.applyEdit(
        editor ->
            LegacyRevocationTest.convertToLegacy(
                editor.createInvitationRevocation(Bytes.encodeText(revoked.getId()))));
    group.founder.powerOff();
    TestMachine inviter = group.startJoin(revoked);
    group.assertWithin(10_000, inviter::isWritable);
    TestMachine joiner = group.addMember(inviter, Role.WRITER);

    group.founder.start();
    group.healAfterQuietPeriod();

    assertThat(group.founder.replica.getMembership().isUnconfirmed(inviter.identity.getId()))
        .isTrue();
    assertThat(joiner.getStatus().state()).isEqualTo(JoinState.REMOVED);
  }

  @Test
  void confirmationOfAnInterruptedRejoinOpensTheGateOnlyWithTheInvitersRows() {
    TestMachine device = confirmInterruptedRejoin(new TestGroup(1, 50));

    assertThat(device.disk.getRows()).contains("row");
  }

  @Test
  void deviceConvergesAfterTheConfirmationOfAnInterruptedRejoin() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine device = confirmInterruptedRejoin(group);

    device.writeRow("own");

    group.assertConvergence(10_000, List.of(group.founder, device));
    assertThat(group.founder.disk.getRows()).contains("row", "own");
  }

  /** Returns a former member as soon as it is writable again. Its inviter held "row". */
  private static TestMachine confirmInterruptedRejoin(TestGroup group) {
    TestMachine host = group.hosts.get(0);
    TestMachine member = group.addMember();
    TestMachine device =
        group.startJoin(
            member.createInvitation(new InvitationOptions(Role.WRITER, 600_000, 0, true)));
    group.assertWithin(10_000, device::isWritable);
    group.waitUntilQuiet();
    group.network.isolateMachine(device.transport);
    member.applyEdit(MembershipEditor::createLeave);
    group.healAfterQuietPeriod();
    assertThat(device.getStatus().state()).isEqualTo(JoinState.REMOVED);

    group.founder.writeRow("row");
    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();
    group.network.isolateMachine(group.founder.transport);
    group.founder.applyEdit(
        editor -> editor.createInvitationRevocation(Bytes.encodeText(invitation.getId())));
    device.replica.join(invitation);
    group.assertWithin(
        10_000, () -> host.replica.getMembership().getRole(device.identity.getId()) != null);
    device.powerOff();
    group.healAfterQuietPeriod();
    device.start();
    group.assertWithin(10_000, () -> device.getStatus().state() == JoinState.REJECTED);

    group.founder.applyEdit(editor -> editor.createConfirmation(device.identity.getId()));
    group.assertWithin(300_000, device::isWritable);
    return device;
  }
}
