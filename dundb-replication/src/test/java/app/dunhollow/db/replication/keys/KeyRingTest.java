package app.dunhollow.db.replication.keys;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.membership.ControlGroup;
import app.dunhollow.db.replication.membership.ControlReplica;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyRingTest {
  private final ControlGroup group = new ControlGroup(1);
  private final ControlReplica founder = group.founder;

  @Test
  void revokedInvitationAndHostsOpenNoLaterKey() {
    ByteString oldKeyId = founder.prepareEncryptionKey();
    IssuedInvitation leaked = founder.issueInvitation(InvitationOptions.DEFAULT);
    founder.applyEdit(editor -> editor.createInvitationRevocation(leaked.invitationId()));
    ByteString newKeyId = founder.prepareEncryptionKey();
    Identity host = group.hosts.get(0).identity;

    KeyRing hostWithInvitation =
        new KeyRing(founder.membership, host, List.of(leaked.invitation()));

    assertThat(hostWithInvitation.findKey(oldKeyId)).isNotNull();
    assertThat(hostWithInvitation.findKey(newKeyId)).isNull();
    assertThat(new KeyRing(founder.membership, host, List.of()).getHeadKeys()).isEmpty();
  }

  @Test
  void memberGrantsNoLaterKeyToADeviceWhoseRemovalAHostWithholds() {
    ControlReplica writer = group.addMember(founder, Role.WRITER);
    ControlReplica member = group.addMember(founder, Role.WRITER);
    ControlReplica removed = group.addMember(founder, Role.WRITER);
    ControlGroup.syncAll(founder, writer, member, removed);
    founder.applyEdit(editor -> editor.createDeviceRemoval(removed.identity.getId()));
    writer.syncFrom(founder);
    ByteString rotation = writer.getKeyRing().createRotationRecord(group.random);
    writer.appendRecord(rotation);

    // The rotation is in another chain than the removal, so a host can forward it alone.
    member.membership.addRecord(
        ByteString.fromHex("01".repeat(32)), writer.identity.getId(), rotation);
    member.grantKeys();
    removed.syncFrom(member);

    assertThat(removed.holdsKey(writer.prepareEncryptionKey())).isFalse();
  }

  @Test
  void writerReplacesAKeyThatWasGrantedConcurrentlyWithARemoval() {
    ControlReplica writer = group.addMember(founder, Role.WRITER);
    ControlReplica member = group.addMember(founder, Role.WRITER);
    // This removal revokes the open invitations, so that the writer's key is sealed to none.
    ControlReplica earlier = group.addMember(founder, Role.WRITER);
    founder.applyEdit(editor -> editor.createDeviceRemoval(earlier.identity.getId()));
    ControlGroup.syncAll(founder, writer, member);
    writer.appendRecord(writer.getKeyRing().createRotationRecord(group.random));
    ControlReplica removed = group.addMember(founder, Role.WRITER);
    member.syncFrom(writer);
    member.syncFrom(founder);
    member.grantKeys();
    removed.syncFrom(member);

    founder.applyEdit(editor -> editor.createDeviceRemoval(removed.identity.getId()));
    writer.syncFrom(founder);

    assertThat(removed.holdsKey(writer.prepareEncryptionKey())).isFalse();
  }

  @Test
  void admissionsNeedNeitherRotationNorGrant() {
    ByteString keyId = founder.prepareEncryptionKey();
    ControlReplica member = group.addMember(founder, Role.WRITER);

    assertThat(member.getKeyRing().getEncryptionKeyId()).isEqualTo(keyId);
    assertThat(founder.grantKeys()).isFalse();
  }

  @Test
  void joinerIsGrantedTheKeyWhenAFormerMemberKnowsItsInvitation() {
    Invitation invitation = founder.createInvitation(Role.WRITER);
    ControlReplica former = group.admitDevice(invitation, founder);
    former.applyEdit(MembershipEditor::createLeave);
    founder.syncFrom(former);
    ByteString keyId = founder.prepareEncryptionKey();
    assertThat(founder.grantKeys()).isFalse();

    ControlReplica joiner = group.admitDevice(invitation, founder);
    assertThat(founder.grantKeys()).isTrue();
    ControlGroup.syncAll(founder, joiner, former);

    assertThat(joiner.holdsKey(keyId)).isTrue();
    assertThat(former.holdsKey(keyId)).isFalse();
  }

  @Test
  void invitationKeyOfSmallOrderDoesNotBlockRotation() {
    ControlReplica reader = group.addMember(founder, Role.READER);
    ByteString neutralPoint = ByteString.fromHex("01" + "00".repeat(31));
    reader.applyEdit(
        editor ->
            editor.createInvitation(
                InvitationRecord.newBuilder()
                    .setLinkDevice(true)
                    .setPublicKey(neutralPoint)
                    .build()));
    founder.syncFrom(reader);

    founder.appendRecord(founder.getKeyRing().createRotationRecord(group.random));
    reader.syncFrom(founder);

    assertThat(reader.holdsKey(founder.prepareEncryptionKey())).isTrue();
    assertThat(founder.grantKeys()).isFalse();
  }
}
