package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.membership.wire.RecoveryKeyRecord;
import app.dunhollow.db.replication.membership.wire.RecoveryRecord;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery key that is added after the founding, used and replaced. */
class RecoveryTest {
  private TestGroup group = new TestGroup(3, 50);

  @Test
  void eachRecoveryRestoresTheMemberAndRemovesTheLostDevice() {
    Invitation key = createKey(group.founder, null);
    String memberId = group.founder.getStatus().memberId();
    TestMachine lost = group.founder;
    for (int index = 0; index < 3; index++) {
      lost.writeRow("row-" + index);
      group.waitUntilQuiet();
      lost.powerOff();

      TestMachine replacement = group.startJoin(key);
      group.assertWithin(2_000, replacement::isWritable);
      replacement.removeDevice(lost);

      assertThat(replacement.disk.getRows()).isEqualTo(lost.disk.getRows());
      assertThat(replacement.replica.getMembership().getMembers())
          .containsExactly(
              new MemberView(
                  memberId, Role.ADMIN, List.of(replacement.identity.getId()), List.of()));
      lost = replacement;
    }
  }

  @Test
  void diskOfARecoveredDeviceHasTheContentKeysButNotTheRecoveryKey() {
    Invitation key = createKey(group.founder, null);
    group.founder.writeRow("row");
    ByteString contentKeyId = group.founder.replica.getKeyRing().getEncryptionKeyId();
    group.waitUntilQuiet();
    group.founder.powerOff();

    TestMachine replacement = joinAndWait(key);

    TestDisk disk = replacement.disk.copy();
    Machine machine = new Machine(replacement.identity, group.environment, null);
    ReplicaState stored = new ReplicaState(machine, group.groupId, disk, disk);
    assertThat(stored.getGate().getInvitations())
        .noneMatch(invitation -> invitation.getKey().getId().equals(key.getKey().getId()));
    assertThat(stored.getKeyRing().findKey(contentKeyId)).isNotNull();
  }

  @Test
  void recoveredDeviceOutranksAnEarlierOneAlsoAfterItsOwnRemoval() {
    Invitation key = createKey(group.founder, null);
    TestMachine first = joinAndWait(key);
    TestMachine second = joinAndWait(key);
    assertThatThrownBy(() -> first.removeDevice(second)).hasMessageContaining("recovery key");
    assertThatThrownBy(() -> group.founder.removeDevice(first))
        .hasMessageContaining("recovery key");
    second.removeDevice(first);
    group.assertWithin(30_000, () -> first.getStatus().state() == JoinState.REMOVED);

    first.replica.join(key);
    group.assertWithin(30_000, first::isWritable);
    first.removeDevice(second);

    group.assertWithin(30_000, () -> second.getStatus().state() == JoinState.REMOVED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void keyTakesEffectOnceTheWitnessesStoreIt(int hostCount) {
    group = new TestGroup(hostCount, 50);
    TestMachine admin = group.addMember(group.founder, Role.ADMIN);
    isolateDevice(group.founder, List.of(admin));
    Invitation key = createKey(group.founder, null);
    group.waitUntilQuiet();
    assertThat(isActive(key, group.founder)).isFalse();

    group.healAfterQuietPeriod();
    admin.replica.join(key);

    assertThat(admin.getStatus().memberId()).isEqualTo(group.founder.getStatus().memberId());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void keyThatTheWitnessesStoreFirstWinsAndOutlastsItsAuthor(int hostCount) {
    group = new TestGroup(hostCount, 50);
    TestMachine admin = group.addMember(group.founder, Role.ADMIN);
    TestMachine tablet = joinAndWait(group.founder.createInvitation(OwnDeviceRemovalTest.LINK));
    isolateDevice(group.founder, List.of(admin, tablet));
    Invitation lateKey = createKey(group.founder, null);
    group.founder.removeDevice(tablet);

    Invitation key = createKey(tablet, null);
    group.healAfterQuietPeriod();

    assertThat(tablet.getStatus().state()).isEqualTo(JoinState.REMOVED);
    assertThat(isActive(key, group.founder)).isTrue();
    assertThat(joinAndWait(lateKey).getStatus().state()).isEqualTo(JoinState.REJECTED);
  }

  @Test
  void hostsThatHaveEndorsedOneKeyEndorseNoOther() {
    ControlGroup records = new ControlGroup(1);
    ControlReplica phone = records.founder;
    ControlReplica tablet = records.admitDevice(phone.createLinkInvitation(), phone);
    List<MachineId> keys = new ArrayList<>();
    for (ControlReplica device : List.of(tablet, phone)) {
      IssuedInvitation key =
          IssuedInvitation.createRecoveryKey(
              device.membership,
              new Endpoint(device.getId(), List.of()),
              List.of(),
              records.recoveryInvitation,
              records.random);
      device.appendRecord(key.controlRecord());
      keys.add(key.invitation().getKey().getId());
    }
    phone.applyEdit(editor -> editor.createDeviceRemoval(tablet.getId()));

    for (ControlReplica device : List.of(tablet, phone)) {
      records.hosts.forEach(host -> host.syncFrom(device));
      records.hosts.forEach(ControlReplica::reviewRevocations);
    }
    records.hosts.forEach(phone::syncFrom);

    assertThat(phone.membership.getRecoveryKey()).isEqualTo(keys.get(0));
  }

  @Test
  void firstKeyNeedsTheFoundersMemberAndAReplacementThePresentKey() {
    TestMachine admin = group.addMember(group.founder, Role.ADMIN);
    assertThatThrownBy(() -> createKey(admin, null)).hasMessageContaining("founder's member");
    createKey(group.founder, null);
    assertThatThrownBy(() -> createKey(group.founder, null)).hasMessageContaining("is waiting");
    group.waitUntilQuiet();

    assertThatThrownBy(() -> createKey(group.founder, null)).hasMessageContaining("needs that key");
    assertThatThrownBy(() -> createKey(group.founder, admin.createInvitation()))
        .hasMessageContaining("not the recovery key");
  }

  @Test
  void replacedKeyAdmitsNobodyAndReadsNothingNew() {
    TestMachine writer = group.addMember();
    Invitation leakedKey = createKey(group.founder, null);
    group.waitUntilQuiet();
    isolateDevice(writer, List.of(group.founder));
    writer.replica.join(leakedKey);
    createKey(writer, leakedKey);
    writer.removeDevice(group.founder);

    Invitation key = createKey(group.founder, leakedKey);
    group.healAfterQuietPeriod();
    group.founder.writeRow("secret");

    Membership membership = group.founder.replica.getMembership();
    assertThat(membership.getRole(writer.identity.getId())).isEqualTo(Role.WRITER);
    KeyRing leakedKeys =
        new KeyRing(membership, Identity.generate(group.random), List.of(leakedKey));
    assertThat(leakedKeys.findKey(group.founder.replica.getKeyRing().getEncryptionKeyId()))
        .isNull();
    assertThat(joinAndWait(leakedKey).getStatus().state()).isEqualTo(JoinState.REJECTED);
    List.of(group.founder, writer).forEach(TestMachine::powerOff);
    assertThat(joinAndWait(key).disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @Test
  void recoveryRestoresTheAdminRoleOfADemotedFounder() {
    group.addMember(group.founder, Role.ADMIN);
    Invitation key = createKey(group.founder, null);
    group.waitUntilQuiet();
    group.founder.changeRole(group.founder, Role.READER);

    TestMachine replacement = joinAndWait(key);

    assertThat(replacement.replica.getMembership().getMembers().get(0))
        .isEqualTo(
            new MemberView(
                group.founder.getStatus().memberId(),
                Role.ADMIN,
                List.of(replacement.identity.getId(), group.founder.identity.getId()),
                List.of()));
  }

  @Test
  void recordsWithoutTheKeysSignatureHaveNoEffect() {
    TestMachine admin = group.addMember(group.founder, Role.ADMIN);
    Membership membership = admin.replica.getMembership();
    ControlRecord.Builder record =
        membership.createRecordBuilder(
            membership.getResolution().findAuthority(admin.identity.getId()));
    RecoveryKeyRecord.Builder proposal =
        RecoveryKeyRecord.newBuilder()
            .setPublicKey(Identity.generate(group.random).getId().bytes());
    admin.replica.appendControl(record.setRecoveryKey(proposal).build().toByteString());
    admin.replica.flush();
    group.waitUntilQuiet();
    Invitation key = createKey(group.founder, null);
    group.waitUntilQuiet();
    List<MemberView> expected = membership.getMembers();
    ByteString keyRecordId = membership.getResolution().findRecoveryKey().source.id;

    admin.replica.appendControl(
        record.setRecoveryKey(proposal.setPreviousRecord(keyRecordId)).build().toByteString());
    admin.replica.appendControl(
        record
            .setRecovery(RecoveryRecord.newBuilder().setKeyRecord(keyRecordId))
            .build()
            .toByteString());
    admin.replica.flush();
    group.waitUntilQuiet();

    assertThat(isActive(key, admin)).isTrue();
    assertThat(membership.getMembers()).isEqualTo(expected);
  }

  @Test
  void recoveryOnAMemberOpensTheSharesOfTheRecoveryKey() {
    Invitation recoveryKey = createKey(group.founder, null);
    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();
    TestMachine member = group.startJoin(invitation);
    group.network.isolateMachine(group.founder.transport);
    group.waitUntilQuiet();
    assertThat(member.isWritable()).isTrue();
    group.founder.applyEdit(
        editor -> editor.createInvitationRevocation(Bytes.encodeText(invitation.getId())));
    group.founder.writeRow("row");
    group.healAfterQuietPeriod();
    group.founder.powerOff();
    assertThat(member.disk.getRows()).doesNotContain("row");

    member.replica.recoverAdmin(recoveryKey);

    assertThat(member.disk.getRows()).contains("row");
  }

  @Test
  void recoveryKeyAdmitsADeviceThatUsedItAndForgotTheGroup() {
    Invitation key = createKey(group.founder, null);
    group.waitUntilQuiet();
    TestMachine device = joinAndWait(key);
    device.removeDevice(device);
    group.waitUntilQuiet();
    device.restartWith(new TestDisk());

    device.replica.join(key);
    group.waitUntilQuiet();

    assertThat(device.isWritable()).isTrue();
    assertThat(group.founder.replica.getMembership().getRole(device.identity.getId()))
        .isEqualTo(Role.ADMIN);
  }

  private Invitation createKey(TestMachine device, Invitation presentKey) {
    IssuedInvitation issued =
        IssuedInvitation.createRecoveryKey(
            device.replica.getMembership(),
            device.transport.getEndpoint(),
            device.replica.getKeyRing().getHeadKeys(),
            presentKey,
            group.random);
    device.replica.appendControl(issued.controlRecord());
    device.replica.flush();
    return issued.invitation();
  }

  private TestMachine joinAndWait(Invitation invitation) {
    TestMachine joiner = group.startJoin(invitation);
    group.waitUntilQuiet();
    return joiner;
  }

  private void isolateDevice(TestMachine device, List<TestMachine> otherDevices) {
    group.partition(List.of(device), group.hosts);
    group.partition(List.of(device), otherDevices);
  }

  private static boolean isActive(Invitation key, TestMachine observer) {
    return key.isRecoveryKeyOf(observer.replica.getMembership());
  }
}
