package app.dunhollow.db.replication.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.Role;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The commits of a former writer, on machines that can get them only from a reader. */
class FormerWriterTest {
  private static final long TIMEOUT_MILLIS = 60_000;

  @Test
  void noCommitIsVisibleWithoutTheFoundersFirst() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine senior = group.addMember(group.founder, Role.ADMIN);
    TestMachine junior = group.addMember(group.founder, Role.ADMIN);
    TestMachine forwarder = group.addMember(group.founder, Role.READER);
    TestMachine erased = group.addMember(group.founder, Role.READER);
    senior.writeRow("needs the catalog");
    group.founder.applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
    // A void deletion leaves one reader with an empty log.
    group.partition(List.of(senior, forwarder), List.of(group.founder, junior, erased));
    senior.removeDevice(junior);
    junior.applyEdit(MembershipEditor::createDeletion);
    group.waitUntilQuiet();
    List.of(group.founder, senior, junior, forwarder, erased).forEach(TestMachine::powerOff);
    group.scheduler.advanceTime(TimeUnit.DAYS.toMillis(31));
    erased.start();
    group.waitUntilQuiet();
    group.network.healAllLinks();

    forwarder.start();
    group.waitUntilQuiet();

    assertThat(erased.getStatus().state()).isEqualTo(JoinState.READ_ONLY);
    assertThat(erased.disk.getRows()).isIn(Set.of(), senior.disk.getRows());
    senior.start();
    group.assertConvergence(TIMEOUT_MILLIS, List.of(senior, forwarder, erased));
  }

  @Test
  void gateWaitsForTheFormerWritersCommitsThatTheInviterHeld() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine inviter = group.addMember(group.founder, Role.ADMIN);
    TestMachine reader = group.addMember(group.founder, Role.READER);
    TestMachine demoted = group.addMember();
    group.separateFromFounderAndHosts(List.of(inviter, reader, demoted));
    group.founder.changeRole(demoted, Role.READER);
    demoted.writeRow("accepted by the inviter");
    group.assertConvergence(TIMEOUT_MILLIS, List.of(demoted, inviter, reader));
    demoted.powerOff();
    // The reader passes the invitation to the host, but cannot attest the commit.
    group.network.healLinks(reader.transport, group.hosts.get(0).transport);
    group.waitUntilQuiet();
    Invitation invitation = inviter.createInvitation();
    group.waitUntilQuiet();
    inviter.powerOff();

    TestMachine joiner = group.startJoin(invitation);
    group.waitUntilQuiet();
    assertThat(invitation.isRecordedIn(group.hosts.get(0).replica.getMembership())).isTrue();
    group.network.healAllLinks();
    inviter.start();

    group.assertWithin(TIMEOUT_MILLIS, joiner::isWritable);
    assertThat(joiner.disk.getRows()).contains("accepted by the inviter");
  }

  @Test
  void gateDoesNotWaitForARefusedCommitThatOnlyTheInvitingReaderHeld() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine demoted = group.addMember();
    TestMachine reader = group.addMember(group.founder, Role.READER);
    group.separateFromFounderAndHosts(List.of(demoted, reader));
    // A removal would revoke the concurrent link.
    group.founder.changeRole(demoted, Role.READER);
    demoted.writeRow("late");
    group.assertConvergence(TIMEOUT_MILLIS, List.of(demoted, reader));
    Invitation link = reader.createInvitation(new InvitationOptions(Role.READER, 600_000, 0, true));
    group.healAfterQuietPeriod();

    TestMachine linked = group.startJoin(link);

    group.assertWithin(TIMEOUT_MILLIS, () -> linked.getStatus().state() == JoinState.READ_ONLY);
    assertThat(linked.disk.getRows()).containsExactly("catalog");
  }

  @Test
  void acceptedCommitBypassesAnUpstreamThatIsAReader() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine admin = group.addMember(group.founder, Role.ADMIN);
    TestMachine removed = group.addMember();
    TestMachine offline = group.addMember();
    group.founder.changeRole(group.founder, Role.READER);
    group.waitUntilQuiet();
    group.partition(List.of(admin, group.founder), List.of(removed, offline));
    admin.removeDevice(removed);
    removed.writeRows("accepted", 10, 100_000);
    group.assertConvergence(TIMEOUT_MILLIS, List.of(removed, offline));
    removed.powerOff();
    group.network.healLinks(offline.transport, group.founder.transport);
    group.waitUntilQuiet();

    group.healAfterQuietPeriod();

    group.assertConvergence(TIMEOUT_MILLIS, List.of(admin, offline));
  }

  @Test
  void hostConfirmsARefusedCommitOnceAWriterHasForwardedIt() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine demoted = group.addMember();
    TestMachine writer = group.addMember();
    group.separateFromFounderAndHosts(List.of(demoted, writer));
    group.founder.changeRole(demoted, Role.READER);
    demoted.writeRow("late");
    group.assertConvergence(TIMEOUT_MILLIS, List.of(demoted, writer));
    writer.powerOff();
    group.healAfterQuietPeriod();
    assertThat(demoted.getStatus().replicated()).isFalse();

    writer.start();

    group.assertWithin(TIMEOUT_MILLIS, () -> demoted.getStatus().replicated());
  }

  @Test
  void readerDoesNotSendItsOldCommitThatASnapshotContains() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine demoted = group.addMember();
    TestMachine stale = group.addMember();
    demoted.writeRow("old");
    group.waitUntilQuiet();
    group.network.isolateMachine(stale.transport);
    demoted.writeRows("large", 2, 20_000);
    group.waitUntilQuiet();
    demoted.restartWith(new TestDisk());
    demoted.replica.join(group.founder.createInvitation());
    group.waitUntilQuiet();
    assertThat(demoted.disk.installedSnapshotCount).isOne();
    group.founder.changeRole(demoted, Role.READER);
    group.waitUntilQuiet();
    demoted.disk.receivedRows.clear();
    // The snapshot omits the ancestors of its tips, so the stale peer sends the old commit.
    group.network.healAllLinks();
    group.separateFromFounderAndHosts(List.of(demoted, stale));
    group.assertWithin(TIMEOUT_MILLIS, () -> demoted.disk.receivedRows.contains("old"));
    stale.powerOff();
    group.healAfterQuietPeriod();
    group.founder.powerOff();

    group.hosts.get(0).restartWith(new TestDisk());
    group.waitUntilQuiet();
    group.founder.start();
    group.waitUntilQuiet();

    demoted.createInvitation(new InvitationOptions(Role.READER, 600_000, 0, true));
    group.waitUntilQuiet();
    assertThat(demoted.getStatus().replicated()).isTrue();
  }

  @Test
  void hostConfirmsRefusedCommitsThatPrecedeTheTipOfItsSnapshot() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine host = group.hosts.get(0);
    TestMachine demoted = group.addMember();
    demoted.writeRows("row", 3, 7_000);
    group.waitUntilQuiet();
    group.founder.changeRole(demoted, Role.READER);
    TestMachine writer = group.addMember();
    assertThat(writer.disk.installedSnapshotCount).isOne();
    group.founder.powerOff();
    // Both upload to the empty host, and the snapshot arrives before the commits that it contains.
    group.getLink(demoted, host).setDelayMillis(60);
    List.of(demoted, writer).forEach(TestMachine::powerOff);

    host.restartWith(new TestDisk());
    List.of(demoted, writer).forEach(TestMachine::start);
    group.waitUntilQuiet();

    demoted.createInvitation(new InvitationOptions(Role.READER, 600_000, 0, true));
    group.waitUntilQuiet();
    assertThat(demoted.getStatus().replicated()).isTrue();
  }
}
