package app.dunhollow.db.replication.membership;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.invitation.AccountInvitations;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.RecoveryKey;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.wire.JoinProof;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of registrations and direct links, also against modified machines. */
class AccountKeyTest {
  private final ControlGroup group = new ControlGroup(1);
  private final ControlReplica founder = group.founder;
  private final ControlReplica host = group.hosts.get(0);
  private final Invitation key = generateKey();

  @BeforeEach
  void raiseLevel() {
    founder.applyEdit(editor -> editor.createLevelRecord(AccountKeys.LEVEL));
  }

  @ParameterizedTest
  @EnumSource(Role.class)
  void keyRestoresItsMemberAfterOtherRemovalsAndARoleChange(Role role) {
    ControlReplica phone = group.addMember(founder, Role.WRITER);
    Invitation restore = register(phone, key);
    founder.syncFrom(phone);
    founder.removeDevice(group.addMember(founder, Role.WRITER));
    founder.changeRole(phone, role);
    founder.appendFollowUps();
    ByteString keyId = founder.prepareEncryptionKey();
    host.syncFrom(founder);

    ControlReplica restored = group.admitDevice(restore, host);

    assertThat(host.getRoleOf(restored)).isEqualTo(role);
    assertThat(host.membership.getMemberId(restored.getId()))
        .isEqualTo(host.membership.getMemberId(phone.getId()));
    assertThat(host.membership.isUnconfirmed(restored.getId())).isFalse();
    assertThat(restored.holdsKey(keyId)).isTrue();
  }

  @Test
  void registrationEndsOnlyWithItsAuthor() {
    ControlReplica phone = group.addMember(founder, Role.WRITER);
    Invitation byPhone = register(phone, key);
    ControlReplica laptop = group.linkDevice(phone);
    Invitation byLaptop = register(laptop, key);

    laptop.removeDevice(phone);
    host.syncFrom(laptop);

    assertEnded(byPhone, host);
    assertThat(host.getRoleOf(group.admitDevice(byLaptop, host))).isEqualTo(Role.WRITER);
    assertThat(derivesKey(laptop, key)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thiefsKeyEndsWithHisDevice(boolean removerKnowsIt) {
    ControlReplica phone = group.addMember(founder, Role.ADMIN);
    group.linkDevice(phone);
    founder.syncFrom(phone);
    Invitation restore = register(phone, key);
    if (removerKnowsIt) {
      founder.syncFrom(phone);
    }

    founder.removeDevice(phone);
    founder.syncFrom(phone);

    assertEnded(restore, founder);
    assertThat(derivesKey(founder, key)).isFalse();
  }

  @Test
  void departureEndsTheKey() {
    ControlReplica phone = group.addMember(founder, Role.WRITER);
    Invitation restore = register(phone, key);

    phone.applyEdit(MembershipEditor::createLeave);
    founder.syncFrom(phone);

    assertEnded(restore, founder);
    assertThat(derivesKey(founder, key)).isFalse();
  }

  @Test
  void replacedKeyIsVoidAlsoThroughTheRegistrationOfASeniorDevice() {
    ControlReplica writer = group.addMember(founder, Role.WRITER);
    Invitation restore = register(founder, key);
    ControlReplica junior = group.linkDevice(group.linkDevice(founder));

    revokeKey(junior);
    writer.syncFrom(junior);

    assertEnded(restore, writer);
    assertThat(derivesKey(writer, key)).isFalse();
  }

  @Test
  void replacedKeyStaysVoidAfterAPromotion() {
    ControlReplica phone = group.addMember(founder, Role.WRITER);
    Invitation restore = register(phone, key);
    revokeKey(phone);
    founder.syncFrom(phone);

    founder.changeRole(phone, Role.ADMIN);

    assertEnded(restore, founder);
  }

  @Test
  void proofOfARemovedDeviceFitsNoOtherRegistration() {
    ControlReplica phone = group.addMember(founder, Role.WRITER);
    Invitation first = register(phone, key);
    ControlReplica stolen = group.admitDevice(first, phone);
    ControlReplica laptop = group.linkDevice(phone);
    Invitation second = register(laptop, key);
    Invitation stored = AccountInvitations.parseStored(first.withProofFor(stolen.getId()).encode());
    phone.removeDevice(stolen);
    host.syncFrom(phone, laptop);

    ByteString proof = stored.createJoinProof(stolen.getId(), 1);
    assertThat(decide(host, stolen.getId(), proof)).isInstanceOf(AdmissionDecision.Reject.class);
    ByteString replayed =
        RefusedInputException.parseInput(JoinProof.parser(), proof).toBuilder()
            .setInvitationId(second.getId())
            .build()
            .toByteString();
    assertThat(decide(host, stolen.getId(), replayed)).isInstanceOf(AdmissionDecision.Reject.class);
    assertThat(decide(host, stolen.getId(), first.createJoinProof(stolen.getId(), 1)))
        .isInstanceOf(AdmissionDecision.Admit.class);
  }

  @Test
  void readerCannotAdmitWithAnAccountKey() {
    ControlReplica reader = group.addMember(founder, Role.READER);
    Invitation restore = register(reader, key);

    assertThat(group.createDevice().redeemInvitation(restore, reader))
        .isInstanceOf(AdmissionDecision.Defer.class);
    assertThat(reader.getRoleOf(forceAdmission(restore, reader))).isNull();
  }

  @Test
  void directLinkSurvivesAConcurrentRemovalOfAnotherMemberButNotOfItsAuthor() {
    ControlReplica phone = group.addMember(founder, Role.READER);
    ControlReplica stolen = group.addMember(founder, Role.WRITER);
    ControlReplica laptop = linkDirectly(phone);
    ControlReplica accomplice = linkDirectly(stolen);

    founder.removeDevice(stolen);
    founder.syncFrom(phone, stolen);
    founder.appendFollowUps();

    assertThat(founder.getRoleOf(laptop)).isEqualTo(Role.READER);
    assertThat(founder.membership.isUnconfirmed(laptop.getId())).isFalse();
    assertThat(founder.getRoleOf(accomplice)).isNull();
  }

  private Invitation generateKey() {
    return RecoveryKey.generate(group.random).toInvitation(group.founding);
  }

  private Invitation register(ControlReplica device, Invitation accountKey) {
    MachineId publicKey = accountKey.getKey().getId();
    AccountKeys keys = new AccountKeys(device.membership, device.getId());
    device.appendRecord(
        keys.createRegistration(publicKey, device.getKeyRing().getHeadKeys(), group.random));
    return AccountInvitations.forRegistration(
        AccountInvitations.describeDonors(device.membership, device.getId()),
        requireNonNull(keys.findRegistrationId(publicKey)),
        accountKey);
  }

  private void revokeKey(ControlReplica device) {
    device.appendRecord(
        requireNonNull(
            new AccountKeys(device.membership, device.getId())
                .createRevocation(Set.of(key.getKey().getId()))));
  }

  private ControlReplica linkDirectly(ControlReplica inviter) {
    ControlReplica device = group.createDevice();
    new AccountLinks(inviter.membership, inviter.getId())
        .linkDevice(device.getId(), FeatureSet.ALL, group.environment, inviter::appendRecord);
    return device;
  }

  /** An unmodified donor refuses, and a modified one's admission has no effect. */
  private void assertEnded(Invitation restore, ControlReplica donor) {
    assertThat(group.createDevice().redeemInvitation(restore, donor))
        .isInstanceOf(AdmissionDecision.Reject.class);
    assertThat(donor.getRoleOf(forceAdmission(restore, donor))).isNull();
  }

  private ControlReplica forceAdmission(Invitation restore, ControlReplica donor) {
    ControlReplica device = group.createDevice();
    device.joinWithoutVote(restore, donor, 0);
    return device;
  }

  private static AdmissionDecision decide(
      ControlReplica donor, MachineId joiner, ByteString proof) {
    return donor.membership.decideAdmission(donor.getId(), joiner, proof, List.of(), 0);
  }

  private static boolean derivesKey(ControlReplica writer, Invitation accountKey) {
    ByteString keyId = writer.prepareEncryptionKey();
    return new KeyRing(writer.membership, accountKey.getKey(), List.of()).findKey(keyId) != null;
  }
}
