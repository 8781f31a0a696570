package app.dunhollow.db.replication.topology;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.invitation.Invitation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** States in which a path or a donor exists, but few machines have a reason to dial it. */
class StalledGroupTest {
  private static final long HEAL_LIMIT_MILLIS = 10_000;
  private static final long JOIN_TIMEOUT_MILLIS = 120_000;

  @Test
  @ExpectedToFail("A hosted device dials no absent member that uses only its own relay")
  void relayedMemberThatReachesNoHostIsDialedByALaterMember() {
    assertLaterMemberDials(true);
  }

  @Test
  void directMemberThatReachesNoHostIsDialedByALaterMember() {
    assertLaterMemberDials(false);
  }

  private static void assertLaterMemberDials(boolean usesRelay) {
    TestGroup group = new TestGroup(3, 450);
    if (usesRelay) {
      group.useRelay();
    }
    TestMachine isolated = group.addMembers(6).get(0);
    group.network.isolateMachine(isolated.transport);
    isolated.powerOff();
    TestMachine neighbor = group.addMembers(6).get(5);
    group.network.isolateMachine(isolated.transport);
    isolated.start();
    group.founder.writeRow("row");
    group.waitUntilQuiet();

    group.network.healLinks(isolated.transport, neighbor.transport);

    group.assertConvergence(HEAL_LIMIT_MILLIS, List.of(group.founder, isolated));
  }

  @Test
  void soleRelayedLinkBetweenMembersOfPartitionedHostsIsFound() {
    assertSoleLinkIsFound(true);
  }

  @Test
  void soleDirectLinkBetweenMembersOfPartitionedHostsIsFound() {
    assertSoleLinkIsFound(false);
  }

  private static void assertSoleLinkIsFound(boolean usesRelay) {
    TestGroup group = new TestGroup(3, 50);
    if (usesRelay) {
      group.useRelay();
    }
    List<TestMachine> members = group.addMembers(11);
    members.subList(6, 11).forEach(TestMachine::powerOff);
    List<TestMachine> minority = new ArrayList<>(members.subList(0, 3));
    minority.add(group.hosts.get(0));
    List<TestMachine> majority = new ArrayList<>(members.subList(3, 6));
    majority.addAll(List.of(group.founder, group.hosts.get(1), group.hosts.get(2)));
    group.partition(minority, majority);
    group.getLink(group.hosts.get(1), group.hosts.get(2)).cut();
    minority.get(0).writeRow("row");
    group.waitUntilQuiet();

    group.network.healLinks(minority.get(0).transport, majority.get(0).transport);

    group.assertConvergence(HEAL_LIMIT_MILLIS, List.of(minority.get(0), group.founder));
  }

  @Test
  void sessionOutlastsThePeersRemovalInTheSnapshotOfItsRejoin() {
    TestGroup group = new TestGroup(0, 450);
    TestMachine original = group.founder;
    TestMachine member = group.addMember();
    original.writeRow("secret");
    original.writeRows("large", 10, 10_000);
    group.waitUntilQuiet();
    original.powerOff();
    TestMachine clone = group.startClone(original);
    group.network.isolateMachine(original.transport);
    original.start();
    clone.removeDevice(member);
    clone.writeRow(TestDisk.DELETE_PREFIX + "secret");
    group.waitUntilQuiet();
    member.replica.join(clone.createInvitation());
    group.waitUntilQuiet();
    member.writeRow("row");

    group.network.healLinks(original.transport, member.transport);

    group.assertWithin(HEAL_LIMIT_MILLIS, () -> original.disk.getRows().contains("row"));
  }

  @Test
  @ExpectedToFail("The restored writer knows no host, and a host dials no device")
  void joinCompletesAfterTheOnlyWriterIsRestoredToBeforeItsHosts() {
    assertJoinAfterRestore(false);
  }

  @Test
  void joinCompletesOnceTheRestoredWriterAddsItsFleetAgain() {
    assertJoinAfterRestore(true);
  }

  private static void assertJoinAfterRestore(boolean addsFleetAgain) {
    TestGroup group = new TestGroup(0, 50);
    group.waitUntilQuiet();
    TestDisk backup = group.founder.disk.copy();
    FleetCredential fleet = group.startSecondFleet();
    group.founder.applyEdit(editor -> editor.createFleetChange(fleet));
    List.of("row", "secret", TestDisk.DELETE_PREFIX + "secret").forEach(group.founder::writeRow);
    group.waitUntilQuiet();
    Invitation invitation = group.founder.createInvitation();
    // A host receives the invitation, but not its snapshot.
    group.scheduler.advanceTime(60);
    group.founder.restartWith(backup);
    if (addsFleetAgain) {
      group.founder.applyEdit(editor -> editor.createFleetChange(fleet));
    }

    TestMachine joiner = group.startJoin(invitation);

    group.assertWithin(JOIN_TIMEOUT_MILLIS, joiner::isWritable);
    assertThat(joiner.disk.getRows()).contains("row");
  }

  @Test
  void joinerThatWasCutOffHasEveryRowWithinTheHealLimit() {
    TestGroup group = new TestGroup(0, 900);
    group.useRelay();
    TestMachine member = group.addMember();
    group.founder.writeRows("row", 20, 1_000);
    TestMachine joiner = group.startJoin(group.founder.createInvitation());
    group.network.isolateMachine(joiner.transport);
    member.writeRow("during the partition");
    group.waitUntilQuiet();

    group.network.healAllLinks();

    group.assertConvergence(HEAL_LIMIT_MILLIS, List.of(group.founder, member, joiner));
    assertThat(joiner.isWritable()).isTrue();
  }

  @Test
  void backlogOfUnderFourSecondsConvergesWithinTheHealLimit() {
    TestGroup group = new TestGroup(0, 900);
    List<TestMachine> devices = List.of(group.addMember(), group.addMember(), group.founder);
    for (TestMachine sender : devices) {
      devices.forEach(
          receiver -> group.getLink(sender, receiver).getBottleneck().setBytesPerSecond(125_000));
    }
    group.network.isolateMachine(devices.get(0).transport);
    devices.get(0).writeRows("row", 45, 10_000);
    group.waitUntilQuiet();

    group.network.healAllLinks();

    group.assertConvergence(HEAL_LIMIT_MILLIS, devices);
  }
}
