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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What hosts store, admit and erase, in virtual time. */
class HostingTest {
  private TestGroup group;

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
    assertThat(backup.readStoredBytes().size()).isGreaterThan(200_000);

    group.founder.applyEdit(MembershipEditor::createDeletion);
    group.assertWithin(10_000, () -> group.founder.getStatus().replicated());
    restored.restartWith(backup);
    group.healAfterQuietPeriod();

    for (TestMachine machine : machines) {
      assertThat(machine.disk.getRows()).isEmpty();
      assertThat(machine.disk.readStoredBytes().size()).isLessThan(10_000);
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
    group.partition(List.of(group.founder), members);
    group.quotaBytes = 10_000;
    group.founder.writeRows("row", 10, 2_000);
    group.founder.removeDevice(members.get(0));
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
    group.founder.applyEdit(editor -> editor.createFleetChange(fleet));
    group.healAfterQuietPeriod();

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
  void memberInformsEachReplacedFleetWhileTheAuthorIsOffline() {
    group = new TestGroup(3, 50);
    List<TestMachine> members = group.addMembers(2);
    FleetCredential secondFleet = group.startSecondFleet();
    group.founder.applyEdit(editor -> editor.createFleetChange(secondFleet));
    group.waitUntilQuiet();
    List<TestMachine> absent = new ArrayList<>(group.secondFleetHosts);
    absent.add(members.get(1));
    absent.forEach(TestMachine::powerOff);
    FleetCredential thirdFleet = group.startSecondFleet();
    group.founder.applyEdit(editor -> editor.createFleetChange(thirdFleet));
    group.scheduler.advanceTime(30_000);
    group.founder.powerOff();
    group.partition(members.subList(0, 1), members.subList(1, 2));

    absent.forEach(TestMachine::start);
    members.get(0).writeRow("on the third fleet");
    members.get(1).writeRow("on the second fleet");

    group.assertConvergence(10_000, members);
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

    String stored = group.hosts.get(0).disk.readStoredBytes().toString(StandardCharsets.ISO_8859_1);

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
}
