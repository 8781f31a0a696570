package app.dunhollow.db.replication.topology;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TopologyTest {
  @ParameterizedTest
  @CsvSource({
    "3, false, 1000",
    "3, false, 3600000",
    "3, true, 2000",
    "3, true, 60000",
    "0, true, 1000",
    "0, true, 60000"
  })
  void silentPartitionHealsWithinTenSeconds(
      int hostCount, boolean bestMachineIsDown, long partitionMillis) {
    TestGroup group = new TestGroup(hostCount, 900);
    List<TestMachine> members = group.addMembers(8);
    if (bestMachineIsDown) {
      (hostCount == 0 ? group.founder : group.hosts.get(0)).powerOff();
      group.waitUntilQuiet();
    }
    List<TestMachine> firstSide = new ArrayList<>(members.subList(0, 4));
    firstSide.addAll(group.hosts);
    firstSide.add(group.founder);
    group.partition(firstSide, members.subList(4, 8));
    writeOnEach(members, 1, 0);
    group.scheduler.advanceTime(partitionMillis);

    group.network.healAllLinks();

    group.assertConvergence(10_000, members);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void backlogOfAPartitionIsNotSentByEveryMember(int hostCount) {
    TestGroup group = new TestGroup(hostCount, 900);
    List<TestMachine> members = group.addMembers(24);
    group.founder.powerOff();
    List<TestMachine> firstSide = new ArrayList<>(members.subList(0, 12));
    firstSide.addAll(group.hosts);
    group.partition(firstSide, members.subList(12, 24));
    group.waitUntilQuiet();
    writeOnEach(members, 10, 10_000);
    group.waitUntilQuiet();
    long initialBytes = group.network.getByteCount();

    group.network.healAllLinks();

    group.assertConvergence(10_000, members);
    long minimumBytes = (24L + hostCount) * 12 * 10 * 10_000;
    assertThat(group.network.getByteCount() - initialBytes).isLessThan(2 * minimumBytes);
  }

  @Test
  void chainOfMembersConverges() {
    TestGroup group = new TestGroup(0, 50);
    List<TestMachine> members = group.addMembers(9);
    group.founder.powerOff();
    for (int index = 2; index < members.size(); index++) {
      group.partition(List.of(members.get(index)), members.subList(0, index - 1));
    }
    writeOnEach(members, 1, 0);

    group.assertConvergence(10_000, members);
  }

  @Test
  void deviceConnectsHostsThatAreSplitFromEachOther() {
    TestGroup group = new TestGroup(3, 50);
    List<TestMachine> members = group.addMembers(2);
    group.partition(
        List.of(group.hosts.get(0), members.get(0)),
        List.of(group.hosts.get(1), group.hosts.get(2), members.get(1)));
    group.partition(List.of(group.founder), members);
    writeOnEach(members, 1, 0);

    group.assertConvergence(10_000, members);
  }

  @Test
  void largeGroupConvergesWithoutItsBestRankedMembers() {
    TestGroup group = new TestGroup(0, 50);
    List<TestMachine> members = group.addMembers(60);
    members.sort(Comparator.comparing(member -> member.identity.getId()));
    group.founder.powerOff();
    members.subList(0, 40).forEach(TestMachine::powerOff);
    writeOnEach(members.subList(40, 60), 1, 0);

    group.assertConvergence(10_000, members.subList(40, 60));
  }

  @Test
  void hostThatOnlyHearsTheOtherHostsReportsThemAsUnreachable() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine member = group.addMember();
    TestMachine firstHost = group.hosts.get(0);
    List<TestMachine> otherHosts = group.hosts.subList(1, 3);
    otherHosts.forEach(host -> group.getLink(firstHost, host).cut());
    group.partition(List.of(member), List.of(firstHost, group.founder));
    member.writeRow("first");
    group.founder.writeRow("second");
    group.waitUntilQuiet();

    member.writeRow("third");

    group.assertConvergence(10_000, List.of(member, group.founder));
  }

  @Test
  void suspectedJoinTransferDoesNotStandInForADial() {
    TestGroup group = new TestGroup(0, 450);
    TestMachine joiner = group.startJoin(group.founder.createInvitation());
    group.founder.writeRows("row", 10, 20_000);
    group.assertWithin(10_000, joiner::isWritable);
    joiner.replica.flush();
    group.getLink(joiner, group.founder).cut();
    joiner.powerOff();
    group.scheduler.advanceTime(5_000);
    group.founder.transport.setDirectlyReachable(false);
    group.founder.writeRow("late");

    joiner.start();
    group.network.healAllLinks();

    group.assertConvergence(10_000, List.of(joiner, group.founder));
  }

  @Test
  void membersThatDialedEachOtherDoNotReturnEntries() {
    TestGroup group = new TestGroup(0, 900);
    TestMachine member = group.addMember();
    group.partition(List.of(member), List.of(group.founder));
    group.waitUntilQuiet();
    group.network.healAllLinks();
    group.scheduler.advanceTime(4_000);
    long initialBytes = member.getReceivedBytes(group.founder);

    member.writeRows("row", 1, 6_000);
    group.assertConvergence(2_000, List.of(member, group.founder));
    group.scheduler.advanceTime(2_000);

    assertThat(member.getReceivedBytes(group.founder) - initialBytes).isLessThan(3_000);
  }

  @Test
  void memberBehindAOneWayLinkDoesNotCountAsConnected() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine member = group.addMember();

    group.getLink(group.founder, member).cut();
    group.waitUntilQuiet();

    assertThat(group.founder.getStatus().connectedPeerCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWayCutEndsCaughtUp(boolean towardMember) {
    TestGroup group = new TestGroup(0, 900);
    TestMachine member = group.addMember();
    assertThat(member.getStatus().caughtUp()).isTrue();

    (towardMember ? group.getLink(group.founder, member) : group.getLink(member, group.founder))
        .cut();

    group.assertWithin(
        5_000, () -> !member.getStatus().caughtUp() && !group.founder.getStatus().caughtUp());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void idleGroupWritesNothingAndSendsOnlyHeartbeats(int hostCount) {
    TestGroup group = new TestGroup(hostCount, 50);
    List<TestMachine> machines = group.addMembers(3);
    writeOnEach(machines, 20, 1_000);
    machines.add(group.founder);
    machines.addAll(group.hosts);
    group.waitUntilQuiet();
    machines.forEach(machine -> machine.disk.commitCount = 0);
    group.messageBytes = 0;
    LongSupplier packetCount =
        () ->
            machines.stream()
                .mapToLong(
                    peer ->
                        group.getLink(peer, machines.get(0)).getPacketCount()
                            + group.getLink(machines.get(0), peer).getPacketCount())
                .sum();
    long initialCount = packetCount.getAsLong();

    group.scheduler.advanceTime(600_000);

    assertThat(machines).allMatch(machine -> machine.disk.commitCount == 0);
    assertThat(group.messageBytes).isZero();
    // Without hosts, the limit is 1,000 packets for each of the three other members.
    assertThat(packetCount.getAsLong() - initialCount)
        .isLessThanOrEqualTo(hostCount > 0 ? 999 : 3_000);
  }

  @Test
  void hostsBecomeIdleAfterTheLastDeviceLeaves() {
    TestGroup group = new TestGroup(3, 50);
    group.waitUntilQuiet();
    assertThat(group.hosts).noneMatch(host -> host.replica.closeIfIdle());

    group.founder.powerOff();
    group.waitUntilQuiet();

    assertThat(group.hosts).allMatch(host -> host.replica.closeIfIdle());
  }

  private static void writeOnEach(List<TestMachine> devices, int rowCount, int rowBytes) {
    devices.forEach(
        device -> device.writeRows("row of " + device.identity.getId(), rowCount, rowBytes));
  }
}
