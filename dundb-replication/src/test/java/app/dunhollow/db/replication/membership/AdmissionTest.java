package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.log.Entry;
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
  void writerDefersAnUnknownInvitationAndAnAdminInvitation() {
    ControlReplica writer = group.addMember(founder, Role.WRITER);
    Invitation adminInvitation = founder.createInvitation(Role.ADMIN);
    writer.syncFrom(founder);

    assertThat(joiner.redeemInvitation(adminInvitation, writer))
        .isEqualTo(new AdmissionDecision.Defer());
    assertThat(joiner.redeemInvitation(founder.createInvitation(Role.WRITER), writer))
        .isEqualTo(new AdmissionDecision.Defer());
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

  @Test
  void fullGroupRejectsAJoinerAndCanStillRotateAndGrantKeys() {
    ControlGroup fullGroup = new ControlGroup(2);
    ControlReplica admin = fullGroup.founder;
    ControlReplica offline = fullGroup.addMember(admin, Role.WRITER);
    Invitation invitation = admin.createInvitation(Role.READER);
    AdmissionDecision decision = null;
    for (int deviceCount = 2; deviceCount <= AdmissionRequest.MAX_DEVICE_COUNT; deviceCount++) {
      MachineId joiner = Identity.generate(fullGroup.random).getId();
      decision =
          admin.membership.decideAdmission(
              admin.getId(), joiner, invitation.createJoinProof(joiner), List.of(), 0);
      if (decision instanceof AdmissionDecision.Admit admit) {
        admin.appendRecord(admit.controlRecord());
      }
    }
    List.of(
            offline.getKeyRing().createRotationRecord(fullGroup.random),
            offline.getKeyRing().createRotationRecord(fullGroup.random))
        .forEach(offline::appendRecord);
    admin.syncFrom(offline);

    assertThat(admin.membership.getDevices()).hasSize(AdmissionRequest.MAX_DEVICE_COUNT);
    assertThat(((AdmissionDecision.Reject) decision).code()).isEqualTo("LIMIT_EXCEEDED");
    assertThat(
            List.of(
                admin.getKeyRing().createGrantRecord(fullGroup.random).size(),
                admin.getKeyRing().createRotationRecord(fullGroup.random).size()))
        .allMatch(size -> size <= Entry.MAX_CONTROL_BYTES);
  }
}
