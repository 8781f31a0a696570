package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import org.junit.jupiter.api.Test;

/** A member redeems another invitation. */
class MemberRedemptionTest {
  private final TestGroup group = new TestGroup(0, 50);

  @Test
  void readerGetsTheErrorWhenTheRecordOfAWriterInvitationArrives() {
    TestMachine reader = group.addMember(group.founder, Role.READER);

    reader.replica.join(group.founder.createInvitation());
    group.waitUntilQuiet();

    assertThat(reader.getStatus().lastError().message())
        .contains("ask an admin", reader.getStatus().memberId());
    assertThat(reader.getStatus().state()).isEqualTo(JoinState.READ_ONLY);
  }

  @Test
  void readerRedeemsAnInvitationBeforeItLearnsOfItsRemoval() {
    TestMachine reader = group.addMember(group.founder, Role.READER);
    group.network.isolateMachine(reader.transport);
    group.founder.removeDevice(reader);

    reader.replica.join(
        group.founder.createInvitation(new InvitationOptions(Role.READER, 600_000, 0, false)));
    group.healAfterQuietPeriod();

    assertThat(group.founder.replica.getMembership().getRole(reader.identity.getId()))
        .isEqualTo(Role.READER);
  }

  @Test
  void repeatingTheOriginalJoinKeepsADeferredInvitation() {
    Invitation original = group.founder.createInvitation();
    TestMachine member = group.startJoin(original);
    group.waitUntilQuiet();
    group.network.isolateMachine(member.transport);
    group.founder.removeDevice(member);
    member.replica.join(group.founder.createInvitation());

    member.replica.join(original);
    group.healAfterQuietPeriod();

    assertThat(member.getStatus().state()).isEqualTo(JoinState.WRITABLE);
    assertThat(group.founder.replica.getMembership().isWriter(member.identity.getId())).isTrue();
  }

  @Test
  void readerIsToldToAskForARoleChange() {
    TestMachine reader = group.addMember(group.founder, Role.READER);
    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();

    assertThatThrownBy(() -> reader.replica.join(invitation))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContainingAll("ask an admin", reader.getStatus().memberId());
    assertThat(reader.getStatus().state()).isEqualTo(JoinState.READ_ONLY);
  }

  @Test
  void writerGetsTheErrorWhenTheRecordOfAnAdminInvitationArrives() {
    TestMachine writer = group.addMember();
    writer.replica.join(
        group.founder.createInvitation(new InvitationOptions(Role.ADMIN, 600_000, 0, false)));
    group.waitUntilQuiet();
    assertThat(writer.getStatus().lastError())
        .extracting(ReplicaError::message)
        .asString()
        .contains("ask an admin");

    group.founder.changeRole(writer, Role.ADMIN);
    group.waitUntilQuiet();

    assertThat(writer.getStatus().lastError()).isNull();
  }

  @Test
  void linkToAnotherMemberIsRefused() {
    TestMachine writer = group.addMember();
    Invitation link = group.founder.createInvitation(OwnDeviceRemovalTest.LINK);
    group.waitUntilQuiet();

    assertThatThrownBy(() -> writer.replica.join(link))
        .hasMessageContaining("remove it from the group first");
  }

  @Test
  void linkToAnotherMemberIsRejectedAfterTheDeviceForgotTheGroup() {
    TestMachine tablet = group.addMember(group.founder, Role.ADMIN);
    TestMachine reader = group.addMember(group.founder, Role.READER);
    tablet.restartWith(new TestDisk());

    tablet.replica.join(reader.createInvitation(OwnDeviceRemovalTest.LINK));
    group.waitUntilQuiet();

    assertThat(tablet.getStatus().state()).isEqualTo(JoinState.REJECTED);
    assertThat(tablet.getStatus().lastError().code()).isEqualTo("INVALID_REQUEST");
  }

  @Test
  void invitationThatGrantsNothingNewChangesNothing() {
    Invitation invitation = group.founder.createInvitation();
    TestMachine member = group.startJoin(invitation);
    group.waitUntilQuiet();
    member.replica.join(group.founder.createInvitation());
    group.waitUntilQuiet();
    group.founder.changeRole(member, Role.READER);
    group.waitUntilQuiet();
    assertThat(member.getStatus().lastError()).isNull();

    member.replica.join(invitation);

    assertThat(member.getStatus().state()).isEqualTo(JoinState.READ_ONLY);
  }
}
