package app.dunhollow.db.replication.topology;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.transport.virtual.VirtualLink;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A device finds the machines that connect it to the rest of its group. */
class MemberSearchTest {
  private final TestGroup group = new TestGroup(3, 50);
  private final TestMachine founder = group.founder;

  @Test
  void newInvitationLeadsAMemberToTheHostsThatReplacedItsOwn() {
    TestMachine member = group.addMember();
    member.powerOff();
    group.partition(List.of(member), List.of(founder));
    group.replaceHosts(3, 3);
    group.waitUntilQuiet();
    group.hosts.forEach(TestMachine::powerOff);
    member.start();
    member.writeRow("from member");
    founder.writeRow("from founder");
    group.waitUntilQuiet();

    member.replica.join(founder.createInvitation());

    group.assertConvergence(10_000, List.of(founder, member));
  }

  @Test
  void founderRestoredToBeforeItsHostsAndMembersConverges() {
    for (long idleMillis = 0; idleMillis < 15_000; idleMillis += 3_000) {
      assertRestoredFounderConverges(false, idleMillis, /* downMillis= */ 20_000);
    }
  }

  @Test
  @ExpectedToFail("A host lists a vanished idle device as connected for up to 17 s")
  void founderThatIsRestoredWithoutAPauseConverges() {
    for (long idleMillis = 0; idleMillis < 15_000; idleMillis += 3_000) {
      assertRestoredFounderConverges(false, idleMillis, /* downMillis= */ 0);
    }
  }

  @Test
  void restoredFounderConvergesAfterItAddsTheFleetAgain() {
    assertRestoredFounderConverges(true, /* idleMillis= */ 0, /* downMillis= */ 0);
  }

  /** {@code idleMillis} shifts the restore within the founder's ping interval. */
  private static void assertRestoredFounderConverges(
      boolean addsFleetAgain, long idleMillis, long downMillis) {
    TestGroup machines = new TestGroup(0, 50);
    machines.waitUntilQuiet();
    TestDisk backup = machines.founder.disk.copy();
    FleetCredential fleet = machines.startSecondFleet();
    machines.founder.applyEdit(editor -> editor.createFleetChange(fleet));
    machines.useRelay();
    TestMachine member = machines.addMember();
    machines.founder.writeRow("before the restore");
    machines.waitUntilQuiet();

    machines.scheduler.advanceTime(idleMillis);
    machines.founder.powerOff();
    machines.scheduler.advanceTime(downMillis);
    machines.founder.restartWith(backup);
    machines.founder.writeRow("after the restore");
    if (addsFleetAgain) {
      machines.founder.applyEdit(editor -> editor.createFleetChange(fleet));
    }

    machines.assertConvergence(10_000, List.of(machines.founder, member));
  }

  @ParameterizedTest
  @ValueSource(longs = {50, 900})
  void memberFromBeforeTheHostsIsFoundAtTheSharedRelay(long delayMillis) {
    TestGroup machines = new TestGroup(0, delayMillis);
    FleetCredential fleet = machines.startSecondFleet();
    machines.useRelay();
    TestMachine earlier = machines.addMember();
    earlier.powerOff();
    machines.founder.applyEdit(editor -> editor.createFleetChange(fleet));
    TestMachine later = machines.addMember();
    machines.founder.powerOff();
    later.writeRow("later");
    machines.scheduler.advanceTime(180_000);

    earlier.start();
    earlier.writeRow("earlier");

    machines.assertConvergence(10_000, List.of(earlier, later));
  }

  @Test
  void hostedDeviceDoesNotDialAnAbsentMemberThatUsesOnlyItsRelay() {
    group.useRelay();
    List<TestMachine> members = List.of(group.addMember(), group.addMember());
    members.get(0).powerOff();
    group.waitUntilQuiet();
    VirtualLink link = group.getLink(members.get(1), members.get(0));
    long initialPacketCount = link.getPacketCount();

    // A process without the group would answer any dial.
    members.get(0).transport.startProcess(members.get(0).identity, group.environment);
    group.waitUntilQuiet();

    assertThat(link.getPacketCount()).isEqualTo(initialPacketCount);
  }

  @ParameterizedTest
  @ValueSource(longs = {50, 900})
  void hostedDeviceFindsEachOfManyAbsentMembersInTime(long delayMillis) {
    group.network.setDefaultDelayMillis(delayMillis);
    List<TestMachine> members = group.addMembers(36);
    members.forEach(TestMachine::powerOff);
    group.partition(members, group.hosts);
    founder.transport.setDirectlyReachable(false);
    group.waitUntilQuiet();

    for (TestMachine member : members.subList(0, 6)) {
      founder.writeRow("row for " + member.identity.getId());
      member.start();
      group.assertConvergence(10_000, List.of(founder, member));
      member.powerOff();
    }
  }

  @Test
  void deviceFindsTheSuccessorsOfItsDrainedHosts() {
    TestGroup fleet = new TestGroup(6, 50);
    TestMachine member = fleet.addMember();
    member.powerOff();
    fleet.partition(List.of(member), List.of(fleet.founder));
    Collections.reverse(fleet.hosts); // The group's own hosts come first.
    fleet.replaceHosts(3, 0);
    fleet.waitUntilQuiet();
    fleet.hosts.subList(0, 3).forEach(TestMachine::powerOff);

    member.start();
    member.writeRow("row");

    fleet.assertConvergence(10_000, List.of(fleet.founder, member));
  }

  @Test
  void soleLinkBetweenTwoPartitionsOfHostsIsFoundAmongManyOfflineMembers() {
    group.addMembers(30).forEach(TestMachine::powerOff);
    TestMachine member = group.addMember();
    group.partition(
        List.of(founder, group.hosts.get(0)),
        List.of(member, group.hosts.get(1), group.hosts.get(2)));
    founder.writeRow("from founder");
    member.writeRow("from member");
    group.scheduler.advanceTime(15_000);

    group.network.healLinks(founder.transport, member.transport);

    group.assertConvergence(10_000, List.of(founder, member));
  }

  @Test
  void soleLinkBetweenTwoIdleTreesIsFoundInTime() {
    TestGroup hostless = new TestGroup(0, 50);
    List<TestMachine> members = hostless.addMembers(20);
    members.sort(Comparator.comparing(member -> member.identity.getId()));
    members.add(0, hostless.founder);
    hostless.partition(members.subList(0, 10), members.subList(10, 21));
    hostless.founder.writeRow("row");
    hostless.scheduler.advanceTime(75_000);

    hostless.network.healLinks(members.get(9).transport, members.get(20).transport);

    hostless.assertConvergence(10_000, members);
  }

  @Test
  void deviceBelowAHostDialsAMemberThatCanDialNobody() {
    TestMachine member = group.addMember();
    member.transport.setDirectlyReachable(false);
    group.partition(List.of(founder), group.hosts);

    founder.writeRow("from founder");
    member.writeRow("from member");

    group.assertConvergence(10_000, List.of(founder, member));
  }
}
