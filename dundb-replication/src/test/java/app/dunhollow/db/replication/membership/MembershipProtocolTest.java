package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Membership changes between complete replicas, in virtual time. */
class MembershipProtocolTest {
  private TestGroup group;

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void removedDeviceKeepsUnsentWritesAndDeliversThemAfterANewInvitation(int hostCount) {
    group = new TestGroup(hostCount, 50);
    TestMachine member = group.addMember();
    group.network.isolateMachine(member.transport);
    member.writeRow("unsent");
    removeDevice(group.founder, member);
    group.founder.writeRow("after the removal");
    healAfterQuietPeriod();

    assertThat(member.getStatus().state()).isEqualTo(JoinState.REMOVED);
    assertThat(member.getStatus().unreplicatedCommitCount()).isEqualTo(1);
    assertThat(member.disk.getRows()).containsExactly("catalog", "unsent");
    assertThat(group.founder.disk.getRows()).doesNotContain("unsent");
    assertThatThrownBy(() -> member.writeRow("denied"))
        .isInstanceOf(PermissionDeniedException.class);

    member.replica.join(group.founder.createInvitation());
    group.assertWithin(10_000, member::isWritable);
    group.assertConvergence(10_000, List.of(group.founder, member));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void writeThatAWriterAcceptedBeforeTheRemovalReachesEveryone(int hostCount) {
    group = new TestGroup(hostCount, 50);
    List<TestMachine> members = group.addMembers(2);
    separateFromFounderAndHosts(members);
    removeDevice(group.founder, members.get(0));
    members.get(0).writeRow("late");
    healAfterQuietPeriod();

    assertThat(members.get(0).getStatus().state()).isEqualTo(JoinState.REMOVED);
    assertThat(group.founder.disk.getRows()).contains("late");

    // The donor's own admission follows the late write in its log.
    TestMachine laterAdmin = addMember(group.founder, Role.ADMIN);
    group.founder.powerOff();
    assertThat(addMember(laterAdmin, Role.READER).disk.getRows()).contains("late");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void readerDiscardsALateWriteThatNoWriterAccepted(int hostCount) {
    group = new TestGroup(hostCount, 50);
    TestMachine writer = group.addMember();
    TestMachine reader = addMember(group.founder, Role.READER);
    writer.writeRow("early");
    group.waitUntilQuiet();
    separateFromFounderAndHosts(List.of(writer, reader));
    removeDevice(group.founder, writer);
    group.founder.writeRow("new");
    writer.writeRow("late");
    group.assertWithin(20_000, () -> reader.disk.getRows().contains("late"));
    healAfterQuietPeriod();

    assertThat(group.founder.disk.getRows()).containsExactly("catalog", "early", "new");
    assertThat(reader.disk.getRows()).isEqualTo(group.founder.disk.getRows());
    assertThat(reader.getStatus().caughtUp()).isTrue();
  }

  @Test
  void readerBetweenAVouchingWriterAndTheFounderErasesOnlyOnce() {
    group = new TestGroup(0, 50);
    List<TestMachine> writers = group.addMembers(2);
    TestMachine reader = addMember(group.founder, Role.READER);
    separateFromFounderAndHosts(List.of(writers.get(0), writers.get(1), reader));
    removeDevice(group.founder, writers.get(0));
    writers.get(0).writeRow("late");
    group.waitUntilQuiet();
    writers.get(1).writeRow("through the reader");
    group.network.healLinks(group.founder.transport, reader.transport);
    group.waitUntilQuiet();

    int commitCount = reader.disk.commitCount;
    group.waitUntilQuiet();
    assertThat(reader.disk.commitCount).isEqualTo(commitCount);
    assertThat(group.founder.disk.getRows()).containsExactly("catalog", "through the reader");

    group.network.healAllLinks();
    group.assertConvergence(10_000, List.of(group.founder, writers.get(1), reader));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void demotedWriterKeepsReceivingAndDeliversItsWritesWhenPromoted(int hostCount) {
    group = new TestGroup(hostCount, 50);
    TestMachine member = group.addMember();
    String memberId = member.getStatus().memberId();
    group.network.isolateMachine(member.transport);
    member.writeRow("unsent");
    applyEdit(group.founder, editor -> editor.createRoleChange(memberId, Role.READER));
    healAfterQuietPeriod();
    group.founder.writeRow("live");

    group.assertWithin(500, () -> member.disk.getRows().contains("live"));
    assertThat(member.getStatus().state()).isEqualTo(JoinState.READ_ONLY);
    assertThat(member.getStatus().lastError().code()).isEqualTo("WRITES_REFUSED");
    assertThat(member.getStatus().unreplicatedCommitCount()).isEqualTo(1);
    assertThat(group.founder.disk.getRows()).doesNotContain("unsent");

    applyEdit(group.founder, editor -> editor.createRoleChange(memberId, Role.WRITER));
    group.assertConvergence(10_000, List.of(group.founder, member));
    group.assertWithin(
        10_000, () -> member.getStatus().replicated() && member.getStatus().lastError() == null);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void deviceWhoseDepartureReachedNobodyCanJoinAgain(int hostCount) {
    group = new TestGroup(hostCount, 50);
    TestMachine member = group.addMember();
    group.network.isolateMachine(member.transport);
    member.writeRow("unsent");
    applyEdit(member, MembershipEditor::createLeave);

    member.replica.join(group.founder.createInvitation());
    healAfterQuietPeriod();

    member.writeRow("rejoined");
    group.founder.writeRow("by the founder");
    group.assertConvergence(10_000, List.of(group.founder, member));
    assertThat(group.founder.replica.getMembership().getMembers()).hasSize(2);
  }

  @Test
  void departureDeliversEarlierWritesToEveryHost() {
    group = new TestGroup(3, 50);
    TestMachine member = group.addMember();
    group.founder.powerOff();
    group.waitUntilQuiet();
    member.writeRow("last write");
    applyEdit(member, MembershipEditor::createLeave);
    group.waitUntilQuiet();

    assertThat(member.getStatus().state()).isEqualTo(JoinState.REMOVED);
    assertThat(member.getStatus().unreplicatedCommitCount()).isZero();
    assertThat(group.hosts)
        .allMatch(host -> host.replica.getMembership().isRemoved(member.identity.getId()));
    group.founder.start();
    group.assertWithin(10_000, () -> group.founder.disk.getRows().contains("last write"));
  }

  @Test
  void joinIsRejectedIfTheJoinersUndeliveredRemovalVoidsTheInvitation() {
    group = new TestGroup(3, 50);
    addMember(group.founder, Role.ADMIN);
    TestMachine inviter = addMember(group.founder, Role.ADMIN);
    group.network.isolateMachine(group.founder.transport);
    removeDevice(group.founder, inviter);
    applyEdit(group.founder, MembershipEditor::createLeave);

    group.founder.replica.join(inviter.createInvitation());
    healAfterQuietPeriod();

    assertThat(group.founder.getStatus().lastError().code()).isEqualTo("INVITATION_REVOKED");
  }

  @Test
  void staleDeviceDoesNotReinstateARemovedOne() {
    group = new TestGroup(0, 50);
    List<TestMachine> members = group.addMembers(2);
    TestMachine removed = members.get(0);
    TestMachine stale = members.get(1);
    stale.powerOff();
    removeDevice(group.founder, removed);
    group.waitUntilQuiet();
    group.founder.powerOff();
    stale.start();

    assertThat(group.scheduler.runUntil(removed::isWritable, 60_000)).isFalse();
    group.founder.start();
    group.assertWithin(
        10_000, () -> stale.replica.getMembership().isRemoved(removed.identity.getId()));
  }

  @Test
  void concurrentRemovalsAndAJoinLockNobodyOut() {
    group = new TestGroup(3, 50);
    TestMachine admin = addMember(group.founder, Role.ADMIN);
    List<TestMachine> writers = group.addMembers(3);
    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();
    group.network.isolateMachine(group.founder.transport);
    group.network.isolateMachine(admin.transport);
    removeDevice(group.founder, writers.get(0));
    removeDevice(admin, writers.get(1));
    group.founder.writeRow("by the founder");
    admin.writeRow("by the admin");
    TestMachine joiner = group.startJoin(invitation);
    group.assertWithin(10_000, joiner::isWritable);
    healAfterQuietPeriod();
    admin.writeRow("after the heal");
    joiner.writeRow("by the joiner");

    group.assertWithin(5_000, () -> admin.disk.getRows().contains("by the joiner"));
    group.assertConvergence(5_000, List.of(group.founder, admin, writers.get(2)));
    group.waitUntilQuiet();
    assertThat(List.of(writers.get(0), writers.get(1), joiner))
        .noneMatch(device -> device.disk.getRows().contains("after the heal"));

    assertThat(joiner.getStatus().caughtUp()).isFalse();
    assertThat(joiner.getStatus().lastError()).isEqualTo(ReplicaError.AWAITING_CONFIRMATION);

    applyEdit(admin, editor -> editor.createConfirmation(joiner.identity.getId()));
    group.assertConvergence(5_000, List.of(admin, joiner));
    assertThat(joiner.getStatus().caughtUp()).isTrue();
    assertThat(joiner.getStatus().lastError()).isNull();
  }

  @Test
  void joinerGetsTheKeyThatItsInvitationLostToAnUnconfirmedDevice() {
    group = new TestGroup(3, 50);
    TestMachine removed = group.addMember();
    Invitation revoked = group.founder.createInvitation();
    group.waitUntilQuiet();
    group.network.isolateMachine(group.founder.transport);
    removeDevice(group.founder, removed);
    TestMachine unconfirmed = group.startJoin(revoked);
    healAfterQuietPeriod();
    Invitation invitation = group.founder.createInvitation();
    unconfirmed.restartWith(new TestDisk());
    unconfirmed.replica.join(invitation);
    group.waitUntilQuiet();
    group.founder.writeRow("under a newer key");
    group.waitUntilQuiet();

    group.assertConvergence(10_000, List.of(group.founder, group.startJoin(invitation)));
  }

  @Test
  void hostsAdmitAfterARotationWhileEveryMemberIsOffline() {
    group = new TestGroup(3, 50);
    removeDevice(group.founder, group.addMember());
    Invitation invitation = group.founder.createInvitation();
    group.founder.writeRow("under the new key");
    group.assertWithin(10_000, () -> group.founder.getStatus().replicated());
    group.founder.powerOff();

    TestMachine joiner = group.startJoin(invitation);

    group.assertWithin(1_000, joiner::isWritable);
    assertThat(joiner.disk.getRows()).containsExactly("catalog", "under the new key");
  }

  @Test
  void joinWaitsForTheRecordOfALimitedInvitation() {
    group = new TestGroup(3, 50);
    group.waitUntilQuiet();
    group.network.isolateMachine(group.founder.transport);
    TestMachine joiner =
        group.startJoin(
            group.founder.createInvitation(new InvitationOptions(Role.WRITER, 600_000, 1, false)));
    assertThat(group.scheduler.runUntil(joiner::isWritable, 30_000)).isFalse();

    group.network.healAllLinks();

    group.assertWithin(10_000, joiner::isWritable);
  }

  @Test
  void rowsOfANewMemberReachAPeerThatLacksItsAdmission() {
    group = new TestGroup(0, 50);
    TestMachine peer = group.addMember();
    separateFromFounderAndHosts(List.of(peer));
    TestMachine joiner = group.startJoin(group.founder.createInvitation());
    group.assertWithin(10_000, joiner::isWritable);
    group.founder.powerOff();

    joiner.writeRow("first");

    group.assertConvergence(10_000, List.of(peer, joiner));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void deletionErasesEveryMachineAndIsNotUndone(int hostCount) {
    group = new TestGroup(hostCount, 50);
    List<TestMachine> machines = new ArrayList<>(group.addMembers(2));
    TestMachine stale = machines.get(0);
    Invitation invitation = group.founder.createInvitation();
    group.founder.writeRows("row", 100, 2_000);
    group.waitUntilQuiet();
    group.network.isolateMachine(stale.transport);
    stale.writeRow("offline");
    machines.add(group.founder);
    machines.addAll(group.hosts);
    TestMachine restored = machines.get(machines.size() - 1);
    TestDisk backup = restored.disk.copy();
    assertThat(readStoredBytes(backup).size()).isGreaterThan(200_000);

    applyEdit(group.founder, MembershipEditor::createDeletion);
    group.assertWithin(10_000, () -> group.founder.getStatus().replicated());
    restored.restartWith(backup);
    healAfterQuietPeriod();

    for (TestMachine machine : machines) {
      assertThat(machine.disk.getRows()).isEmpty();
      assertThat(readStoredBytes(machine.disk).size()).isLessThan(10_000);
      assertThat(machine.getStatus().lastError()).isEqualTo(ReplicaError.GROUP_DELETED);
    }
    assertThatThrownBy(() -> stale.writeRow("denied"))
        .isInstanceOf(PermissionDeniedException.class);
    TestMachine joiner = group.startJoin(invitation);
    group.assertWithin(10_000, () -> joiner.getStatus().state() == JoinState.REJECTED);
    assertThat(joiner.getStatus().lastError()).isEqualTo(ReplicaError.GROUP_DELETED);
  }

  @Test
  void groupPastItsQuotaStillRemovesMembersAndRecoversWhenTheQuotaRises() {
    group = new TestGroup(3, 50);
    List<TestMachine> members = group.addMembers(2);
    group.quotaBytes = 10_000;
    group.founder.writeRows("row", 10, 2_000);
    removeDevice(group.founder, members.get(0));
    group.waitUntilQuiet();

    assertThat(group.founder.getStatus().lastError().code()).isEqualTo("QUOTA_EXCEEDED");
    assertThat(group.founder.getStatus().replicated()).isFalse();
    assertThat(members.get(0).getStatus().state()).isEqualTo(JoinState.REMOVED);
    assertThat(members.get(1).disk.getRows()).hasSizeLessThan(6);

    group.quotaBytes = 1_000_000;
    group.assertConvergence(10_000, List.of(group.founder, members.get(1)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void everyMemberFollowsAFleetChangeMadeOffline(int hostCount) {
    group = new TestGroup(hostCount, 50);
    List<TestMachine> members = group.addMembers(2);
    FleetCredential fleet = group.startSecondFleet();
    group.network.isolateMachine(group.founder.transport);
    members.get(0).writeRow("before the change");
    group.waitUntilQuiet();
    members.get(0).powerOff();
    applyEdit(group.founder, editor -> editor.createFleetChange(fleet));
    healAfterQuietPeriod();

    assertThat(members.get(1).replica.getMembership().getHosts())
        .isEqualTo(fleet.getHostList().selectHosts(group.groupId));
    assertThat(group.founder.getStatus().connectedPeerCount()).isEqualTo(1);
    group.hosts.forEach(TestMachine::powerOff);
    Invitation invitation = group.founder.createInvitation();
    group.assertWithin(10_000, () -> group.founder.getStatus().replicated());
    group.founder.powerOff();
    TestMachine joiner = group.startJoin(invitation);
    group.assertWithin(10_000, joiner::isWritable);
    assertThat(joiner.disk.getRows()).containsExactly("before the change", "catalog");
  }

  @Test
  void hostStoresNoRowKeyOrInvitation() {
    group = new TestGroup(1, 50);
    Invitation invitation = group.founder.createInvitation();
    group.founder.writeRows("confidential", 100, 2_000);
    group.assertWithin(10_000, group.startJoin(invitation)::isWritable);
    group.waitUntilQuiet();
    ByteString secret = Bytes.decodeText(invitation.encode().substring(7)).substring(32, 48);
    ByteString contentKey =
        group.founder.replica.getKeyRing().getHeadKeys().get(0).getKey().getSecret();

    String stored = readStoredBytes(group.hosts.get(0).disk).toString(StandardCharsets.ISO_8859_1);

    assertThat(stored.length()).isGreaterThan(200_000);
    assertThat(
            List.of(
                ByteString.copyFromUtf8("confidential"),
                ByteString.copyFromUtf8(invitation.encode()),
                secret,
                invitation.getKey().getSeed(),
                contentKey))
        .noneMatch(bytes -> stored.contains(bytes.toString(StandardCharsets.ISO_8859_1)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void deviceThatARemovedAdminAdmittedIsTold(int hostCount) {
    group = new TestGroup(hostCount, 50);
    TestMachine admin = addMember(group.founder, Role.ADMIN);
    separateFromFounderAndHosts(List.of(admin));
    removeDevice(group.founder, admin);
    TestMachine joiner = group.startJoin(admin.createInvitation());
    separateFromFounderAndHosts(List.of(joiner));
    group.assertWithin(10_000, joiner::isWritable);

    group.network.healAllLinks();

    group.assertWithin(10_000, () -> joiner.getStatus().state() == JoinState.REMOVED);
  }

  @Test
  void backupFromBeforeASecondInvitationGetsTheNewKey() {
    group = new TestGroup(3, 50);
    TestMachine member = group.addMember();
    TestDisk backup = member.disk.copy();
    removeDevice(group.founder, member);
    group.founder.writeRow("under the new key");
    group.waitUntilQuiet();
    member.replica.join(group.founder.createInvitation());
    group.assertWithin(10_000, member::isWritable);

    member.restartWith(backup);

    group.assertConvergence(10_000, List.of(group.founder, member));
  }

  @Test
  void erasedMemberThatPresentsAnOlderInvitationGetsTheNewKey() {
    group = new TestGroup(3, 50);
    Invitation olderInvitation = group.founder.createInvitation();
    removeDevice(group.founder, group.addMember());
    group.founder.writeRow("under the new key");
    TestMachine member = group.addMember();

    member.restartWith(new TestDisk());
    member.replica.join(olderInvitation);

    group.assertWithin(10_000, member::isWritable);
    assertThat(member.disk.getRows()).contains("under the new key");
  }

  private TestMachine addMember(TestMachine inviter, Role role) {
    TestMachine joiner =
        group.startJoin(inviter.createInvitation(new InvitationOptions(role, 600_000, 0, false)));
    group.waitUntilQuiet();
    assertThat(joiner.getStatus().state())
        .isEqualTo(role.canWrite() ? JoinState.WRITABLE : JoinState.READ_ONLY);
    return joiner;
  }

  private void separateFromFounderAndHosts(List<TestMachine> devices) {
    group.partition(devices, group.hosts);
    group.partition(devices, List.of(group.founder));
  }

  private void healAfterQuietPeriod() {
    group.waitUntilQuiet();
    group.network.healAllLinks();
    group.waitUntilQuiet();
  }

  static ByteString readStoredBytes(TestDisk disk) {
    List<ByteString> values = new ArrayList<>();
    disk.scan(ByteString.EMPTY, ByteString.fromHex("ff"), (key, value) -> values.add(value));
    return ByteString.copyFrom(values);
  }

  private static void removeDevice(TestMachine admin, TestMachine device) {
    applyEdit(admin, editor -> editor.createDeviceRemoval(device.identity.getId()));
  }

  static void applyEdit(TestMachine device, Function<MembershipEditor, ByteString> edit) {
    device.replica.appendControl(
        edit.apply(new MembershipEditor(device.replica.getMembership(), device.identity.getId())));
    device.replica.flush();
  }
}
