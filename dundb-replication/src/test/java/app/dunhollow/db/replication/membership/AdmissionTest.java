package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private final ControlGroup group = new ControlGroup(1);
  private final ControlReplica founder = group.founder;
  private final ControlReplica joiner = group.createDevice();

  @Test
  void expiryIsCheckedAtAdmissionOnly() {
    Invitation invitation = founder.createInvitation(Role.READER);
    long expiresAtMillis = founder.membership.getInvitations().get(0).expiresAtMillis();

    assertThat(decideAt(invitation, expiresAtMillis - 1))
        .isInstanceOf(AdmissionDecision.Admit.class);
    assertRejected(decideAt(invitation, expiresAtMillis), "INVITATION_EXPIRED");
    joiner.redeemInvitation(invitation, founder);
    assertThat(decideAt(invitation, expiresAtMillis))
        .isEqualTo(new AdmissionDecision.AlreadyAdmitted());
  }

  @Test
  void revocationRejectsLaterJoinersAndKeepsEarlierOnes() {
    IssuedInvitation issued = founder.issueInvitation(InvitationOptions.DEFAULT);
    ControlReplica earlier = group.admitDevice(issued.invitation(), founder);

    founder.applyEdit(editor -> editor.createInvitationRevocation(issued.invitationId()));

    assertRejected(joiner.redeemInvitation(issued.invitation(), founder), "INVITATION_REVOKED");
    assertThat(founder.membership.getRole(earlier.getId())).isEqualTo(Role.WRITER);
    assertThat(founder.membership.getInvitations())
        .singleElement()
        .matches(view -> view.revoked() && view.useCount() == 1);
  }

  @Test
  void replayedProofDoesNotReadmitADeviceThatLeft() {
    Invitation invitation = founder.createInvitation(Role.WRITER);
    ControlReplica staleHost = group.hosts.get(0);
    staleHost.syncFrom(founder);
    joiner.redeemInvitation(invitation, founder);
    joiner.applyEdit(MembershipEditor::createLeave);
    joiner.redeemInvitation(invitation, staleHost);
    founder.syncFrom(joiner);

    assertThat(founder.membership.isRemoved(joiner.getId())).isTrue();
    assertRejected(joiner.redeemInvitation(invitation, founder), "INVITATION_REVOKED");
  }

  @Test
  void concurrentAdmissionsOfOneDeviceCreateOneMember() {
    Invitation invitation = founder.createInvitation(Role.WRITER);
    group.hosts.forEach(host -> host.syncFrom(founder));
    group.hosts.forEach(host -> joiner.redeemInvitation(invitation, host));

    assertThat(joiner.membership.getMembers())
        .hasSize(2)
        .isEqualTo(group.hosts.get(1).membership.getMembers());
  }

  @Test
  void writerParksAnUnknownInvitationAndAnAdminInvitation() {
    ControlReplica writer = group.addMember(founder, Role.WRITER);
    Invitation adminInvitation = founder.createInvitation(Role.ADMIN);
    writer.syncFrom(founder);

    assertThat(joiner.redeemInvitation(adminInvitation, writer))
        .isEqualTo(new AdmissionDecision.Park());
    assertThat(joiner.redeemInvitation(founder.createInvitation(Role.WRITER), writer))
        .isEqualTo(new AdmissionDecision.Park());
    assertThatThrownBy(() -> writer.createInvitation(Role.READER))
        .isInstanceOf(PermissionDeniedException.class);
  }

  private AdmissionDecision decideAt(Invitation invitation, long wallMillis) {
    return founder.membership.decideAdmission(
        founder.getId(),
        joiner.getId(),
        invitation.createJoinProof(joiner.getId()),
        List.of(),
        wallMillis);
  }

  private static void assertRejected(AdmissionDecision decision, String expectedCode) {
    assertThat(decision)
        .isInstanceOfSatisfying(
            AdmissionDecision.Reject.class,
            reject -> assertThat(reject.code()).isEqualTo(expectedCode));
  }
}
