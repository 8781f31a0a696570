package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An invitation that precedes a removal does not bring the removed member back. */
class OldInvitationTest {
  private final ControlGroup group = new ControlGroup(1);
  private final ControlReplica founder = group.founder;
  private final ControlReplica host = group.hosts.get(0);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void linkThatWasRevokedBeforeItsAuthorsRemovalAdmitsNobody(boolean revokedByRemoval) {
    ControlReplica guest = group.addMember(founder, Role.WRITER);
    ControlReplica member = group.addMember(founder, Role.WRITER);
    IssuedInvitation link =
        member.issueInvitation(new InvitationOptions(Role.WRITER, 1_000, 0, true));
    group.syncThroughHosts(founder, member);
    if (revokedByRemoval) {
      founder.removeDevice(guest);
    } else {
      founder.applyEdit(editor -> editor.createInvitationRevocation(link.invitationId()));
    }
    founder.removeDevice(member);

    ControlReplica linked = group.admitDevice(link.invitation(), host);
    founder.syncFrom(host);

    assertThat(founder.getRoleOf(linked)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void donorRejectsAnInvitationThatTheRemoverLacked(boolean removalArrivesFirst) {
    ControlReplica partner = group.addMember(founder, Role.ADMIN);
    ControlReplica member = group.addMember(founder, Role.WRITER);
    group.syncThroughHosts(founder, partner);
    Invitation invitation = partner.createInvitation(Role.WRITER);
    founder.removeDevice(member);
    group.syncThroughHosts(removalArrivesFirst ? founder : partner, founder, partner);

    assertThat(member.redeemInvitation(invitation, host))
        .isInstanceOfSatisfying(
            AdmissionDecision.Reject.class,
            reject -> assertThat(reject.code()).isEqualTo("INVITATION_REVOKED"));
    assertThat(member.redeemInvitation(partner.createInvitation(Role.WRITER), partner))
        .isInstanceOf(AdmissionDecision.Admit.class);
  }

  @Test
  void offlineInviterRevokesItsInvitationWhenTheRemovalArrives() {
    TestGroup machines = new TestGroup(3, 50);
    TestMachine partner = machines.addMember(machines.founder, Role.ADMIN);
    TestMachine member = machines.addMember();
    machines.network.isolateMachine(partner.transport);
    // The invitation's sequence exceeds the removal's, so only the inviter knows their order.
    IntStream.range(0, 10).forEach(unused -> partner.createInvitation());
    Invitation invitation = partner.createInvitation();
    machines.founder.removeDevice(member);
    machines.healAfterQuietPeriod();

    member.replica.join(invitation);
    machines.waitUntilQuiet();

    assertThat(member.getStatus().state()).isEqualTo(JoinState.REJECTED);
    assertThat(partner.replica.getMembership().isInvitationRevoked(invitation.getId())).isTrue();
  }

  @Test
  void joinerWithAnInvitationThatTheRemoverLackedIsUnconfirmed() {
    ControlReplica partner = group.addMember(founder, Role.ADMIN);
    ControlReplica member = group.addMember(founder, Role.WRITER);
    partner.syncFrom(founder);
    founder.removeDevice(member);
    ControlReplica joiner = group.addMember(partner, Role.WRITER);
    founder.syncFrom(partner);

    founder.appendRecord(
        new FollowUpRevocations(founder.membership, founder.getId()).createNextRecord());

    assertThat(founder.membership.isUnconfirmed(joiner.getId())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deviceThatAConcurrentJoinerAdmittedIsUnconfirmed(boolean linksDevice) {
    ControlReplica guest = group.addMember(founder, Role.WRITER);
    Invitation invitation = founder.createInvitation(Role.WRITER);
    host.syncFrom(founder);
    ControlReplica donor = group.admitDevice(invitation, host);
    ControlReplica joiner =
        linksDevice ? group.linkDevice(donor) : group.admitDevice(invitation, donor);
    founder.removeDevice(guest);
    founder.syncFrom(donor);
    assertThat(founder.membership.isUnconfirmed(joiner.getId())).isTrue();

    founder.applyEdit(editor -> editor.createConfirmation(donor.getId()));
    founder.applyEdit(editor -> editor.createConfirmation(joiner.getId()));

    assertThat(founder.getRoleOf(joiner)).isEqualTo(Role.WRITER);
    assertThat(founder.membership.isUnconfirmed(joiner.getId())).isFalse();
  }

  @Test
  void writeOfAnUnconfirmedAdminsInviteeIsDelivered() {
    TestGroup machines = new TestGroup(1, 50);
    TestMachine guest = machines.addMember();
    Invitation invitation =
        machines.founder.createInvitation(new InvitationOptions(Role.ADMIN, 600_000, 0, false));
    machines.waitUntilQuiet();
    machines.founder.powerOff();
    TestMachine admin = machines.startJoin(invitation);
    machines.assertWithin(60_000, admin::isWritable);
    TestMachine joiner = machines.addMember(admin, Role.WRITER);
    machines.network.isolateMachine(joiner.transport);
    joiner.writeRow("row");
    machines.founder.start();
    machines.founder.removeDevice(guest);
    machines.healAfterQuietPeriod();
    assertThat(machines.founder.replica.getMembership().isUnconfirmed(admin.identity.getId()))
        .isTrue();

    assertThat(machines.founder.disk.getRows())
        .as("founder's rows with the joiner in state %s", joiner.getStatus().state())
        .contains("row");
  }

  @Test
  void adminThatLinkedADeviceUnderAnEarlierMembershipLeaves() {
    ControlReplica member = group.addMember(founder, Role.WRITER);
    group.linkDevice(member);
    founder.syncFrom(member);
    founder.applyEdit(
        editor -> editor.createMemberRemoval(founder.membership.getMemberId(member.getId())));
    member.redeemInvitation(founder.createInvitation(Role.ADMIN), founder);
    assertThat(founder.getRoleOf(member)).isEqualTo(Role.ADMIN);

    member.applyEdit(MembershipEditor::createLeave);

    assertThat(member.getRoleOf(member)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmationOfAnInviterConfirmsNoInvitee(boolean linksDevice) {
    ControlReplica guest = group.addMember(founder, Role.WRITER);
    Invitation adminInvitation = founder.createInvitation(Role.ADMIN);
    host.syncFrom(founder);
    ControlReplica admin = group.admitDevice(adminInvitation, host);
    Invitation invitation =
        linksDevice ? admin.createLinkInvitation() : admin.createInvitation(Role.ADMIN);
    ControlReplica invitee = group.admitDevice(invitation, admin);
    founder.removeDevice(guest);
    founder.syncFrom(admin);

    founder.applyEdit(editor -> editor.createConfirmation(admin.getId()));

    assertThat(founder.membership.isUnconfirmed(invitee.getId())).isTrue();
    assertThat(founder.membership.isInvitationRevoked(invitation.getId())).isTrue();
    founder.applyEdit(editor -> editor.createConfirmation(invitee.getId()));
    assertThat(founder.getRoleOf(invitee)).isEqualTo(Role.ADMIN);
  }

  @Test
  void revocationOfAnInvitationThatTheRemoverLackedConfirmsNoJoiner() {
    ControlReplica partner = group.addMember(founder, Role.ADMIN);
    ControlReplica member = group.addMember(founder, Role.WRITER);
    ControlReplica guest = group.addMember(founder, Role.WRITER);
    founder.removeDevice(guest);
    partner.syncFrom(founder);
    founder.removeDevice(member);
    ControlReplica joiner = group.addMember(partner, Role.WRITER);
    partner.removeDevice(member);

    founder.syncFrom(partner);
    founder.appendFollowUps();

    assertThat(founder.membership.isUnconfirmed(joiner.getId())).isTrue();
    assertThat(founder.membership.isUnconfirmed(partner.getId())).isFalse();
  }

  @Test
  void followUpOfAConcurrentJoinerVoidsNoneOfItsRoleChanges() {
    ControlReplica partner = group.addMember(founder, Role.ADMIN);
    ControlReplica member = group.addMember(founder, Role.WRITER);
    ControlReplica guest = group.addMember(founder, Role.WRITER);
    partner.syncFrom(founder);
    partner.removeDevice(guest);
    ControlReplica linked = group.linkDevice(founder);
    linked.changeRole(member, Role.READER);

    linked.syncFrom(partner);
    linked.appendFollowUps();

    assertThat(linked.getRoleOf(member)).isEqualTo(Role.READER);
  }

  @Test
  void followUpSparesAJoinerThatOutranksTheRemover() {
    ControlReplica partner = group.addMember(founder, Role.ADMIN);
    ControlReplica guest = group.addMember(founder, Role.WRITER);
    partner.syncFrom(founder);
    partner.removeDevice(guest);
    group.syncThroughHosts(partner);
    ControlReplica linked = group.linkDevice(founder);
    linked.changeRole(partner, Role.WRITER);

    founder.syncFrom(linked, partner);
    founder.appendFollowUps();

    assertThat(founder.getRoleOf(partner)).isEqualTo(Role.WRITER);
    assertThat(founder.getRoleOf(linked)).isEqualTo(Role.ADMIN);
  }
}
