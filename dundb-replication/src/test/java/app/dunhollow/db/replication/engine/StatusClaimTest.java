package app.dunhollow.db.replication.engine;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.Role;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A confirmed write reaches the remaining members, and a caught-up device lacks none. */
class StatusClaimTest {
  private static final long TIMEOUT_MILLIS = 60_000;

  @Test
  void writeSurvivesTheDemotionOfItsOnlyHolder() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine author = group.addMember();
    TestMachine holder = group.addMember();
    group.separateFromFounderAndHosts(List.of(author, holder));
    writeReplicatedRow(group, author);
    author.powerOff();
    group.founder.removeDevice(author);
    group.founder.changeRole(holder, Role.READER);
    group.healAfterQuietPeriod();
    assertThat(holder.getStatus().lastError().code()).isEqualTo("WRITES_REFUSED");
    assertThat(holder.requestForgetRefusal()).contains("last copy");
    group.founder.changeRole(holder, Role.WRITER);
    group.waitUntilQuiet();

    assertThat(group.founder.disk.getRows()).contains("row");
  }

  @Test
  void removedAuthorsWriteSurvivesAFleetChange() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine author = group.addMember();
    group.partition(List.of(group.founder), group.hosts);
    group.partition(List.of(group.founder), List.of(author));
    writeReplicatedRow(group, author);
    author.powerOff();
    group.founder.removeDevice(author);
    FleetCredential fleet = group.startSecondFleet();
    group.founder.applyEdit(editor -> editor.createFleetChange(fleet));
    group.healAfterQuietPeriod();

    assertThat(group.founder.disk.getRows()).contains("row");
  }

  @Test
  void removedAuthorsWriteSurvivesTheReplacementOfItsHost() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine author = group.addMember();
    List<TestMachine> minority = List.of(author, group.hosts.get(0));
    group.partition(minority, List.of(group.founder, group.hosts.get(1), group.hosts.get(2)));
    author.writeRow("row");
    group.founder.removeDevice(author);
    group.waitUntilQuiet();
    group.partition(minority, group.replaceHosts(1, 1));
    group.healAfterQuietPeriod();
    // A host's repair queue repeats this handover until it succeeds.
    var unused = minority.get(1).replica.syncWithHosts(host -> true, List.of());
    group.waitUntilQuiet();

    assertThat(group.founder.disk.getRows()).contains("row");
  }

  @ParameterizedTest
  @CsvSource({"0, 50", "1, 50", "3, 1", "3, 50"})
  void writeBeforeAnOfflineDepartureIsReadableByANewAdmin(int hostCount, long delayMillis) {
    TestGroup group = new TestGroup(hostCount, delayMillis);
    TestMachine author = group.addMember();
    group.addMember().applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
    group.network.isolateMachine(author.transport);
    author.writeRow("row");
    author.applyEdit(MembershipEditor::createLeave);
    author.powerOff();
    TestMachine admin = group.addMember(group.founder, Role.ADMIN);
    group.founder.applyEdit(MembershipEditor::createLeave);
    group.healAfterQuietPeriod();
    author.start();
    group.waitUntilQuiet();

    assertThat(admin.disk.getRows()).contains("row");
    assertThat(author.requestForgetRefusal()).isNull();
  }

  @Test
  void departureDuringAShortOutageWaitsForTheMembersThatJoinedMeanwhile() {
    TestGroup group = new TestGroup(3, 1);
    TestMachine author = group.addMember();
    group.addMember().applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();

    group.network.isolateMachine(author.transport);
    author.writeRow("row");
    author.applyEdit(MembershipEditor::createLeave);
    TestMachine admin =
        group.startJoin(
            group.founder.createInvitation(new InvitationOptions(Role.ADMIN, 600_000, 0, false)));
    group.assertWithin(1_000, admin::isWritable);
    group.founder.powerOff();
    group.network.healAllLinks();
    group.assertWithin(TIMEOUT_MILLIS, () -> author.getStatus().delivered());
    group.waitUntilQuiet();

    assertThat(admin.disk.getRows()).contains("row");
  }

  @Test
  void writeIsReadableByAMemberThatAPartitionedHostAdmitted() {
    TestGroup group = new TestGroup(3, 50);
    Invitation invitation =
        group.founder.createInvitation(new InvitationOptions(Role.WRITER, 100_000, 0, false));
    group.waitUntilQuiet();
    List<TestMachine> majority = List.of(group.founder, group.hosts.get(1), group.hosts.get(2));
    TestMachine joiner = group.startJoin(invitation);
    group.partition(majority, List.of(joiner, group.hosts.get(0)));
    group.assertWithin(TIMEOUT_MILLIS, joiner::isWritable);
    group.scheduler.advanceTime(120_000);
    group.founder.writeRow("row");
    group.waitUntilQuiet();
    assertThat(group.founder.getStatus().replicated()).isFalse();
    assertThat(group.founder.getStatus().lastError().message()).contains("every host");
    group.network.healAllLinks();
    group.partition(List.of(group.founder), List.of(joiner, group.hosts.get(0)));
    group.assertWithin(TIMEOUT_MILLIS, () -> group.founder.getStatus().replicated());
    group.founder.powerOff();
    group.waitUntilQuiet();

    assertThat(joiner.disk.getRows()).contains("row");
  }

  @Test
  void membersConvergePastTheQuota() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine member = group.addMember();
    group.quotaBytes = 10_000;
    group.founder.writeRows("large", 3, 10_000);
    group.waitUntilQuiet();

    assertThat(member.disk.getRows()).hasSize(4);
  }

  @Test
  void inviterServesAJoinPastTheQuota() {
    TestGroup group = new TestGroup(3, 50);
    group.waitUntilQuiet();
    group.quotaBytes = 10_000;
    group.founder.writeRows("large", 3, 10_000);
    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();

    TestMachine joiner = group.startJoin(invitation);

    group.assertWithin(TIMEOUT_MILLIS, joiner::isWritable);
    assertThat(joiner.disk.getRows()).hasSize(4);
  }

  @Test
  void joinerWritesWithoutAWriteThatNoReachableMachineHolds() {
    TestGroup group = new TestGroup(0, 50);
    List<TestMachine> writers = group.addMembers(2);
    group.separateFromFounderAndHosts(writers);
    writeReplicatedRow(group, writers.get(0));
    writers.forEach(TestMachine::powerOff);

    TestMachine joiner = group.addMember();
    joiner.writeRow("joiner");
    assertThat(joiner.disk.getRows()).doesNotContain("row");

    writers.get(1).start();
    group.healAfterQuietPeriod();
    assertThat(joiner.disk.getRows())
        .contains("row", "joiner")
        .isEqualTo(writers.get(1).disk.getRows());
  }

  @Test
  @ExpectedToFail("A host learns of a cut only after it has missed the other hosts' pings")
  void caughtUpJoinerHasEveryReplicatedWrite() {
    assertCaughtUpJoinerHasReplicatedWrite(/* awaitDetection= */ false, /* waits= */ false);
  }

  @Test
  void caughtUpJoinerHasEveryReplicatedWriteAfterAWait() {
    assertCaughtUpJoinerHasReplicatedWrite(/* awaitDetection= */ false, /* waits= */ true);
  }

  @Test
  void caughtUpJoinerHasEveryReplicatedWriteOnceItsHostHasNoticedTheCut() {
    assertCaughtUpJoinerHasReplicatedWrite(/* awaitDetection= */ true, /* waits= */ false);
  }

  private void assertCaughtUpJoinerHasReplicatedWrite(boolean awaitDetection, boolean waits) {
    TestGroup group = new TestGroup(3, 50);
    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();
    group.partition(
        group.hosts.subList(0, 1), List.of(group.founder, group.hosts.get(1), group.hosts.get(2)));
    writeReplicatedRow(group, group.founder);
    if (awaitDetection) {
      group.assertWithin(
          TIMEOUT_MILLIS, () -> group.hosts.get(0).getStatus().connectedPeerCount() < 2);
    }
    group.founder.powerOff();
    TestMachine joiner = group.startJoin(invitation);
    long exchange = waits ? joiner.replica.requestExchange(/* needsMajority= */ true) : 0;
    group.assertWithin(TIMEOUT_MILLIS, () -> joiner.getStatus().isCaughtUpSince(exchange));

    assertThat(joiner.disk.getRows()).contains("row");
  }

  @Test
  void authorAndOnlyHolderCannotBothForget() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine author = group.addMember();
    TestMachine holder = group.addMember();
    group.founder.powerOff();
    writeReplicatedRow(group, author);
    group.waitUntilQuiet();
    assertThat(author.requestForgetRefusal()).isNull();
    assertThat(holder.requestForgetRefusal()).isNull();
    holder.powerOff();
    group.waitUntilQuiet();

    assertThat(author.requestForgetRefusal()).contains("Only this device has 1 of its commits");
    group.founder.start();
    group.waitUntilQuiet();
    assertThat(author.requestForgetRefusal()).isNull();
    assertThat(group.founder.disk.getRows()).contains("row");
  }

  @Test
  void writeThatAPresentWriterBuiltOnIsDeliveredByAReader() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine author = group.addMember();
    TestMachine writer = group.addMember();
    TestMachine reader = group.addMember(group.founder, Role.READER);
    group.separateFromFounderAndHosts(List.of(author, writer, reader));
    author.writeRow("insert");
    group.waitUntilQuiet();
    writer.writeRow("update");
    group.waitUntilQuiet();
    author.powerOff();
    writer.powerOff();

    group.founder.removeDevice(author);
    group.healAfterQuietPeriod();

    assertThat(group.founder.disk.getRows()).contains("insert", "update");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void removedAuthorMayForgetOnlyOnceEveryMemberHasItsKey(boolean keyHolderLeaves) {
    TestGroup group = new TestGroup(3, 50);
    TestMachine author = group.addMember();
    // This departure makes the author's next write create a key.
    group.addMember().applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
    List<TestMachine> minority = List.of(author, group.hosts.get(0));
    group.partition(minority, List.of(group.founder, group.hosts.get(1), group.hosts.get(2)));
    TestMachine admin =
        group.startJoin(
            group.founder.createInvitation(new InvitationOptions(Role.ADMIN, 600_000, 0, false)));
    group.partition(minority, List.of(admin));
    group.waitUntilQuiet();
    group.founder.powerOff();
    admin.removeDevice(author);
    author.writeRow("row");
    group.waitUntilQuiet();
    group.network.healAllLinks();
    // The founder leaves through a host that lacks the key record, so it grants the key to nobody.
    List<TestMachine> majority = List.of(author, admin, group.hosts.get(0), group.hosts.get(1));
    group.partition(majority, List.of(group.founder, group.hosts.get(2)));
    group.waitUntilQuiet();
    assertThat(author.getStatus().state()).isEqualTo(JoinState.REMOVED);

    assertThat(author.requestForgetRefusal()).contains("lacks the key");
    group.founder.start();
    if (keyHolderLeaves) {
      group.founder.applyEdit(MembershipEditor::createLeave);
      group.waitUntilQuiet();
      group.founder.powerOff();
    }
    group.network.healAllLinks();
    group.scheduler.advanceTime(600_000);

    if (keyHolderLeaves) {
      assertThat(author.requestForgetRefusal()).contains("lacks the key");
      author.replica.join(admin.createInvitation());
      group.waitUntilQuiet();
    }
    assertThat(author.requestForgetRefusal()).isNull();
    assertThat(admin.disk.getRows()).contains("row");
  }

  @Test
  void replicatedWriteIsReadableAfterItsOnlyKeyHolderLeavesThroughAPartitionedHost() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine author = group.addMember();
    group.addMember().applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
    List<TestMachine> majority = List.of(author, group.hosts.get(0), group.hosts.get(1));
    group.partition(majority, List.of(group.founder, group.hosts.get(2)));
    writeReplicatedRow(group, author);
    author.powerOff();

    TestMachine admin =
        group.startJoin(
            group.founder.createInvitation(new InvitationOptions(Role.ADMIN, 600_000, 0, false)));
    group.partition(majority, List.of(admin));
    group.waitUntilQuiet();
    group.founder.applyEdit(MembershipEditor::createLeave);
    group.healAfterQuietPeriod();

    assertThat(admin.disk.getRows())
        .as("rows with last error %s", admin.getStatus().lastError())
        .contains("row");
  }

  @Test
  void caughtUpDeviceHasAStandbyPeersLaterWrite() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine writer = group.addMember();
    TestMachine member = group.addMember();
    member.powerOff();
    member.start();
    group.assertWithin(TIMEOUT_MILLIS, () -> member.getStatus().connectedPeerCount() == 2);
    group.scheduler.advanceTime(1_000);
    writer.transport.getUplink().setBytesPerSecond(125_000);
    writer.writeRows("large", 1, 1_000_000);
    group.scheduler.advanceTime(1_000);

    long exchange = member.replica.requestExchange(/* needsMajority= */ true);
    group.assertWithin(TIMEOUT_MILLIS, () -> member.getStatus().isCaughtUpSince(exchange));

    assertThat(member.getStatus().connectedPeerCount()).as("connected peer count").isEqualTo(2);
    assertThat(member.disk.getRows().size()).as("row count").isEqualTo(2);
  }

  private static void writeReplicatedRow(TestGroup group, TestMachine author) {
    author.writeRow("row");
    group.assertWithin(TIMEOUT_MILLIS, () -> author.getStatus().replicated());
  }
}
