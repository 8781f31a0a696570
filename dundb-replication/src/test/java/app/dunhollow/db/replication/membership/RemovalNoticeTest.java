package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.replication.JoinState;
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
}
