package app.dunhollow.db.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.store.RecordType;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots that are older than the invitation, and invalid ones on each way into the tables. */
class SnapshotInstallationTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void installationOverlapsTheDownloadWhenTheInvitationIsNewer(int rotationCount) {
    TestGroup group = new TestGroup(1, 50);
    loadRows(group);
    for (int index = 0; index < rotationCount; index++) {
      Replica replica = group.founder.replica;
      replica.appendControl(replica.getKeyRing().createRotationRecord(group.random));
    }
    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();

    TestMachine joiner = group.startJoin(invitation);
    group.partition(List.of(joiner), List.of(group.founder));
    group.getLink(group.hosts.get(0), joiner).stallAfterBytes(300_000);
    group.scheduler.advanceTime(1_000);

    assertThat(joiner.isWritable()).isFalse();
    assertThat(joiner.disk.getRows()).hasSizeBetween(20, 31);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void invalidSnapshotOlderThanTheInvitationDoesNotOpenTheGate(int hostCount) {
    TestGroup group = new TestGroup(hostCount, 50);
    group.founder.disk.buildsInvalidSnapshots = true;
    loadRows(group);

    TestMachine joiner = group.startJoin(group.founder.createInvitation());

    group.assertWithin(10_000, joiner::isWritable);
    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @Test
  void snapshotThatProvesInvalidAfterItEnteredTheLogIsReplaced() {
    TestGroup group = new TestGroup(1, 50);
    group.founder.disk.buildsInvalidSnapshots = true;
    group.founder.disk.upgraded = true;
    loadRows(group);
    group.founder.writeRow("after the snapshot");
    TestMachine joiner = group.startJoin(group.founder.createInvitation());
    group.waitUntilQuiet();

    joiner.powerOff();
    joiner.disk.upgraded = true;
    joiner.start();

    group.assertWithin(10_000, joiner::isWritable);
    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @Test
  void commitThatArrivesWithTheKeyOfAnInvalidSnapshotWaitsForItsCommits() {
    TestGroup group = new TestGroup(1, 50);
    Invitation invitation = group.founder.createInvitation();
    TestMachine departing = group.startJoin(invitation);
    group.waitUntilQuiet();
    // The departure causes a rotation to a key that the invitation lacks.
    departing.applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
    group.founder.disk.buildsInvalidSnapshots = true;
    loadRows(group);
    group.founder.powerOff();
    TestMachine joiner = group.startJoin(invitation);
    group.waitUntilQuiet();
    joiner.powerOff();
    group.founder.start();
    group.waitUntilQuiet();
    group.founder.writeRow("successor");
    group.waitUntilQuiet();
    group.founder.powerOff();

    joiner.start();

    group.assertWithin(30_000, joiner::isWritable);
    assertThat(joiner.disk.receivedRows).startsWith("catalog").endsWith("successor");
    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @Test
  void memberSkipsAnInvalidLogItemAndGetsItsCommitsFromAnotherPeer() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    TestMachine forwarder = addForwarderOfInvalidSnapshot(group, member);
    group.founder.powerOff();

    member.start();
    member.writeRow("row of the member");
    group.waitUntilQuiet();

    assertThat(member.disk.getRows()).containsOnly("catalog", "row of the member");
    assertThat(member.getStatus().caughtUp()).isFalse();
    assertThat(member.getStatus().lastError().code()).isEqualTo("INVALID_SNAPSHOT");
    assertThat(forwarder.disk.getRows()).contains("row of the member");

    group.founder.start();
    group.assertConvergence(10_000, List.of(group.founder, member));
    group.waitUntilQuiet();
    assertThat(member.getStatus().lastError()).isNull();
  }

  @Test
  void commitsAfterAnInvalidLogItemWaitForItsCommits() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    TestMachine forwarder = addForwarderOfInvalidSnapshot(group, member);
    group.founder.powerOff();
    forwarder.writeRow("successor");

    member.start();
    group.waitUntilQuiet();

    assertThat(member.disk.getRows()).containsOnly("catalog");
    group.founder.start();
    group.partition(List.of(forwarder), List.of(group.founder));
    group.assertWithin(30_000, () -> member.disk.getRows().contains("successor"));
  }

  @Test
  void anotherWriterSuppliesTheCommitsThatTheUpstreamCannot() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    TestMachine admin = group.addMember(group.founder, Role.ADMIN);
    member.powerOff();
    admin.disk.buildsInvalidSnapshots = true;
    loadRows(group);
    group.founder.restartWith(new TestDisk());
    group.founder.disk.acceptsInvalidSnapshots = true;
    group.founder.replica.join(admin.createInvitation());
    group.assertWithin(10_000, group.founder::isWritable);
    member.start();
    group.partition(List.of(member), List.of(admin));
    group.waitUntilQuiet();
    assertThat(member.getStatus().lastError().code()).isEqualTo("INVALID_SNAPSHOT");

    group.network.healAllLinks();

    group.assertConvergence(30_000, List.of(admin, member));
  }

  @Test
  void memberDialsAWriterIfItsHostHasOnlyAnInvalidSnapshot() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine host = group.hosts.get(0);
    TestMachine member = group.addMember();
    addForwarderOfInvalidSnapshot(group, member);
    group.founder.powerOff();
    host.restartWith(new TestDisk());
    group.waitUntilQuiet();
    group.founder.start();
    group.waitUntilQuiet();

    member.start();

    group.assertConvergence(30_000, List.of(group.founder, member));
  }

  @Test
  void laterSnapshotFromAnotherPeerClearsTheError() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    TestMachine forwarder = addForwarderOfInvalidSnapshot(group, member);
    group.partition(List.of(forwarder), List.of(group.founder));
    group.founder.disk.buildsInvalidSnapshots = false;
    group.founder.writeRows("later row", 10, 10_000);
    group.waitUntilQuiet();
    TestMachine validPeer = group.startJoin(group.founder.createInvitation());
    group.partition(List.of(forwarder, member), List.of(validPeer));
    group.assertWithin(1_000, validPeer::isWritable);
    group.founder.powerOff();
    member.start();
    group.waitUntilQuiet();
    assertThat(member.getStatus().lastError().code()).isEqualTo("INVALID_SNAPSHOT");

    group.healAfterQuietPeriod();

    assertThat(member.disk.getRows()).isEqualTo(validPeer.disk.getRows());
    assertThat(member.getStatus().lastError()).isNull();
  }

  @Test
  void invalidOwnSnapshotDoesNotReplaceACorruptEntry() {
    TestGroup group = new TestGroup(0, 50);
    Invitation invitation = group.founder.createInvitation();
    group.founder.writeRows("row", 3, 10);
    group.founder.powerOff();
    group.founder.disk.corruptRecord(RecordType.LOG.createKey(4));
    group.founder.disk.buildsInvalidSnapshots = true;
    group.founder.start();
    TestMachine joiner = group.startJoin(invitation);
    group.assertWithin(30_000, () -> group.founder.disk.builtSnapshotCount > 0);

    group.founder.disk.buildsInvalidSnapshots = false;

    group.assertWithin(30_000, joiner::isWritable);
    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @Test
  void invalidOwnSnapshotDoesNotReplaceTheSnapshotOfAJoin() {
    TestGroup group = new TestGroup(0, 50);
    loadRows(group);
    TestMachine admin = group.addMember(group.founder, Role.ADMIN);
    group.founder.powerOff();
    admin.disk.buildsInvalidSnapshots = true;
    admin.writeRows("later row", 10, 10_000);
    group.waitUntilQuiet();

    TestMachine joiner = group.startJoin(admin.createInvitation());

    group.assertWithin(30_000, joiner::isWritable);
    assertThat(admin.disk.builtSnapshotCount).isPositive();
    assertThat(joiner.disk.getRows()).isEqualTo(admin.disk.getRows());
  }

  @Test
  void keyThatArrivesDuringTheDownloadOpensTheSnapshot() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine founder = group.founder;
    Invitation invitation = founder.createInvitation();
    TestMachine source = group.startJoin(invitation);
    TestMachine keyHolder = group.addMember();
    TestMachine inviter = group.addMember(founder, Role.ADMIN);
    List<TestMachine> founderSide = List.of(founder, source, keyHolder);
    group.partition(List.of(inviter), founderSide);
    TestMachine member = group.startJoin(inviter.createInvitation());
    group.partition(List.of(member), founderSide);
    founder.replica.rotateKey();
    founder.replica.flush();
    group.waitUntilQuiet();
    List.of(inviter, keyHolder).forEach(TestMachine::powerOff);
    loadRows(group);
    source.restartWith(new TestDisk());
    source.replica.join(invitation);
    group.waitUntilQuiet();
    founder.writeRow("after the snapshot");
    founder.writeRows("later", 10, 10_000);
    group.waitUntilQuiet();
    founder.powerOff();
    group.network.healAllLinks();
    group.partition(List.of(source), List.of(keyHolder));
    group.getLink(source, member).getBottleneck().setBytesPerSecond(40_000);
    group.assertWithin(10_000, () -> member.getReceivedBytes(source) > 20_000);

    keyHolder.start();

    group.assertWithin(60_000, () -> member.disk.getRows().contains("after the snapshot"));
    assertThat(member.disk.installedSnapshotCount).isOne();
  }

  private static void loadRows(TestGroup group) {
    group.founder.writeRows("row", 40, 10_000);
    group.waitUntilQuiet();
  }

  /** Stops {@code member} first, so that it lacks the commits of that snapshot. */
  private static TestMachine addForwarderOfInvalidSnapshot(TestGroup group, TestMachine member) {
    member.powerOff();
    group.founder.disk.buildsInvalidSnapshots = true;
    loadRows(group);
    TestMachine forwarder = group.startJoin(group.founder.createInvitation());
    forwarder.disk.acceptsInvalidSnapshots = true;
    group.assertWithin(1_000, forwarder::isWritable);
    return forwarder;
  }
}
