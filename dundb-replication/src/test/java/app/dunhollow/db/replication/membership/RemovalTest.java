package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Removals, demotions and departures between complete replicas, in virtual time. */
class RemovalTest {
  private TestGroup group;

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void removedDeviceKeepsUnsentWritesAndDeliversThemAfterANewInvitation(int hostCount) {
    group = new TestGroup(hostCount, 50);
    TestMachine member = group.addMember();
    group.network.isolateMachine(member.transport);
    member.writeRow("unsent");
    group.founder.removeDevice(member);
    group.founder.writeRow("after the removal");
    group.healAfterQuietPeriod();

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
    group.separateFromFounderAndHosts(members);
    group.founder.removeDevice(members.get(0));
    members.get(0).writeRow("late");
    group.healAfterQuietPeriod();

    assertThat(members.get(0).getStatus().state()).isEqualTo(JoinState.REMOVED);
    assertThat(group.founder.disk.getRows()).contains("late");

    // The donor's own admission follows the late write in its log.
    TestMachine laterAdmin = group.addMember(group.founder, Role.ADMIN);
    group.founder.powerOff();
    assertThat(group.addMember(laterAdmin, Role.READER).disk.getRows()).contains("late");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void readerDiscardsALateWriteThatNoWriterAccepted(int hostCount) {
    group = new TestGroup(hostCount, 50);
    TestMachine writer = group.addMember();
    TestMachine reader = group.addMember(group.founder, Role.READER);
    writer.writeRow("early");
    group.waitUntilQuiet();
    group.separateFromFounderAndHosts(List.of(writer, reader));
    group.founder.removeDevice(writer);
    group.founder.writeRow("new");
    writer.writeRow("late");
    group.assertWithin(20_000, () -> reader.disk.getRows().contains("late"));
    group.healAfterQuietPeriod();

    assertThat(group.founder.disk.getRows()).containsExactly("catalog", "early", "new");
    assertThat(reader.disk.getRows()).isEqualTo(group.founder.disk.getRows());
    assertThat(reader.getStatus().caughtUp()).isTrue();

    assertThat(writer.requestForgetRefusal()).isNotNull();
    writer.replica.join(group.founder.createInvitation());
    group.waitUntilQuiet();
    assertThat(reader.disk.getRows()).contains("late");
  }

  @Test
  void readerBetweenAAttestingWriterAndTheFounderErasesOnlyOnce() {
    group = new TestGroup(0, 50);
    List<TestMachine> writers = group.addMembers(2);
    TestMachine reader = group.addMember(group.founder, Role.READER);
    group.separateFromFounderAndHosts(List.of(writers.get(0), writers.get(1), reader));
    group.founder.removeDevice(writers.get(0));
    writers.get(0).writeRow("late");
    group.waitUntilQuiet();
    writers.get(1).writeRow("through the reader");
    group.network.healLinks(group.founder.transport, reader.transport);
    group.waitUntilQuiet();

    int commitCount = reader.disk.commitCount;
    group.waitUntilQuiet();
    assertThat(reader.disk.commitCount).isEqualTo(commitCount);
    assertThat(group.founder.disk.getRows())
        .containsExactly("catalog", "late", "through the reader");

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
    group.founder.applyEdit(editor -> editor.createRoleChange(memberId, Role.READER));
    group.healAfterQuietPeriod();
    group.founder.writeRow("live");

    group.assertWithin(500, () -> member.disk.getRows().contains("live"));
    assertThat(member.getStatus().state()).isEqualTo(JoinState.READ_ONLY);
    assertThat(member.getStatus().lastError().code()).isEqualTo("WRITES_REFUSED");
    assertThat(member.getStatus().unreplicatedCommitCount()).isEqualTo(1);
    assertThat(group.founder.disk.getRows()).doesNotContain("unsent");

    group.founder.applyEdit(editor -> editor.createRoleChange(memberId, Role.WRITER));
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
    member.applyEdit(MembershipEditor::createLeave);

    member.replica.join(group.founder.createInvitation());
    group.healAfterQuietPeriod();

    member.writeRow("rejoined");
    group.founder.writeRow("by the founder");
    group.assertConvergence(10_000, List.of(group.founder, member));
    assertThat(group.founder.replica.getMembership().getMembers()).hasSize(2);
  }

  @Test
  void clonesThatBothLeftSyncAgainAsAReader() {
    group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    List<TestMachine> clones = List.of(member, group.startClone(member));
    clones.forEach(clone -> group.network.isolateMachine(clone.transport));
    group.waitUntilQuiet();
    Invitation invitation =
        group.founder.createInvitation(new InvitationOptions(Role.READER, 600_000, 0, false));
    for (TestMachine clone : clones) {
      clone.applyEdit(MembershipEditor::createLeave);
      clone.replica.join(invitation);
    }
    group.healAfterQuietPeriod();

    assertThat(clones).allMatch(clone -> clone.getStatus().state() == JoinState.READ_ONLY);
    assertThat(clones).allMatch(clone -> clone.getStatus().replicated());
  }

  @Test
  void departureDeliversEarlierWritesToEveryHost() {
    group = new TestGroup(3, 50);
    TestMachine member = group.addMember();
    group.founder.powerOff();
    group.waitUntilQuiet();
    member.writeRow("last write");
    member.applyEdit(MembershipEditor::createLeave);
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
    group.addMember(group.founder, Role.ADMIN);
    TestMachine inviter = group.addMember(group.founder, Role.ADMIN);
    group.network.isolateMachine(group.founder.transport);
    group.founder.removeDevice(inviter);
    group.founder.applyEdit(MembershipEditor::createLeave);

    group.founder.replica.join(inviter.createInvitation());
    group.healAfterQuietPeriod();

    assertThat(group.founder.getStatus().lastError().code()).isEqualTo("INVITATION_REVOKED");
  }

  @Test
  void staleDeviceDoesNotReinstateARemovedOne() {
    group = new TestGroup(0, 50);
    List<TestMachine> members = group.addMembers(2);
    TestMachine removed = members.get(0);
    TestMachine stale = members.get(1);
    stale.powerOff();
    group.founder.removeDevice(removed);
    group.waitUntilQuiet();
    group.founder.powerOff();
    stale.start();

    assertThat(group.scheduler.runUntil(removed::isWritable, 60_000)).isFalse();
    group.founder.start();
    group.assertWithin(
        10_000, () -> stale.replica.getMembership().isRemoved(removed.identity.getId()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void deviceThatARemovedAdminAdmittedIsTold(int hostCount) {
    group = new TestGroup(hostCount, 50);
    TestMachine admin = group.addMember(group.founder, Role.ADMIN);
    group.separateFromFounderAndHosts(List.of(admin));
    group.founder.removeDevice(admin);
    TestMachine joiner = group.startJoin(admin.createInvitation());
    group.separateFromFounderAndHosts(List.of(joiner));
    group.assertWithin(10_000, joiner::isWritable);

    group.network.healAllLinks();

    group.assertWithin(10_000, () -> joiner.getStatus().state() == JoinState.REMOVED);
  }
}
