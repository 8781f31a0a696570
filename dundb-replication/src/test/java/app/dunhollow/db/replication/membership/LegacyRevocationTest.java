package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.membership.wire.RevocationRecord;
import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stored legacy records keep their outcome, and a device repeats the removal that they undid. */
class LegacyRevocationTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void adminRepeatsARemovalThatALegacyPromotionUndid(boolean concurrent) {
    ControlGroup group = new ControlGroup(1);
    ControlReplica founder = group.founder;
    ControlReplica phone = group.addMember(founder, Role.WRITER);
    ControlReplica tablet = group.linkDevice(phone);
    tablet.applyEdit(editor -> convertToLegacy(editor.createDeviceRemoval(phone.getId())));
    founder.syncFrom(concurrent ? phone : tablet);
    RoleGrant role = founder.membership.getResolution().findAuthority(tablet.getId()).role();
    RevocationRecord.Builder promotion =
        RevocationRecord.newBuilder().addRoleGrants(role.id).setNewRole(Role.ADMIN.toCode());
    role.dependents.forEach(record -> promotion.addSeen(((RecordNode) record).id));
    founder.appendRecord(
        founder.createUncheckedRecord().setLegacyRevocation(promotion).build().toByteString());
    founder.syncFrom(tablet);
    assertThat(founder.getRoleOf(phone)).isEqualTo(Role.ADMIN);
    Invitation invitation = founder.createInvitation(Role.WRITER);
    ControlReplica host = group.hosts.get(0);
    host.syncFrom(founder);
    ControlReplica joiner = group.admitDevice(invitation, host);
    FollowUpRevocations followUps = new FollowUpRevocations(founder.membership, founder.getId());

    founder.appendRecord(followUps.createNextRecord());

    assertThat(founder.getRoleOf(phone)).isNull();
    assertThat(founder.getRoleOf(tablet)).isEqualTo(Role.ADMIN);
    assertThat(followUps.createNextRecord()).isNull();
    founder.syncFrom(host);
    assertThat(founder.membership.isUnconfirmed(joiner.getId())).isFalse();
    assertThat(founder.membership.isInvitationRevoked(invitation.getId())).isFalse();
  }

  @Test
  void invitationThatALegacyRemovalMissedKeepsItsMembersAndAdmitsNoMore() {
    ControlGroup group = new ControlGroup(1);
    ControlReplica founder = group.founder;
    ControlReplica guest = group.addMember(founder, Role.WRITER);
    ControlReplica partner = group.addMember(founder, Role.ADMIN);
    Invitation invitation = partner.createInvitation(Role.WRITER);
    founder.applyEdit(editor -> convertToLegacy(editor.createDeviceRemoval(guest.getId())));
    founder.syncFrom(partner);

    assertThat(new FollowUpRevocations(founder.membership, founder.getId()).createNextRecord())
        .isNull();
    assertThat(guest.redeemInvitation(invitation, founder))
        .isInstanceOf(AdmissionDecision.Reject.class);
  }

  static ByteString convertToLegacy(ByteString payload) {
    ControlRecord record = Membership.parseRecord(payload);
    return record.toBuilder().setLegacyRevocation(record.getRevocation()).build().toByteString();
  }
}
