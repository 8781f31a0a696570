package app.dunhollow.db.replication.topology;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.replication.CorruptRecords;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.transport.virtual.Impairments;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Heals that miss the 10-second limit of promise 4; docs/guarantees.md lists them. */
class LateHealTest {
  private static final long LIMIT_MILLIS = 10_000;
  private static final long MEASUREMENT_TIMEOUT_MILLIS = 300_000;

  @Test
  void twoMembersFindEachOtherAmongManyAbsentOnes() {
    TestGroup group = new TestGroup(0, 50);
    List<TestMachine> members = addRankedMembers(group, 80);
    List<TestMachine> online = members.subList(78, 80);
    online.get(0).transport.setDirectlyReachable(false);
    group.founder.powerOff();
    members.subList(0, 78).forEach(TestMachine::powerOff);

    // The sample is random, so a single heal can meet the limit.
    for (int index = 0; index < 20; index++) {
      group.partition(online.subList(0, 1), online.subList(1, 2));
      online.get(0).writeRow("row" + index);
      group.scheduler.advanceTime(60_000);
      group.network.healAllLinks();
      assertTimelyConvergence(group, online);
    }
  }

  @Test
  void largeCommitArrivesInTimeSoonAfterTheDelayHasRisen() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine member = group.addMember();
    List<TestMachine> devices = List.of(group.founder, member);
    for (int index = 0; index < 140; index++) {
      if (index == 80) {
        for (TestMachine host : group.hosts) {
          devices.forEach(
              device -> group.network.setDelayMillis(device.transport, host.transport, 900));
        }
      }
      group.founder.writeRows("small" + index, 1, 400);
      group.scheduler.advanceTime(100);
    }

    group.founder.writeRows("large", 1, 130_000);
    int rowCount = group.founder.disk.getRows().size();
    for (long millis = 0; millis < LIMIT_MILLIS; millis += 100) {
      group.founder.writeRows("later" + millis, 1, 400);
      group.scheduler.advanceTime(100);
    }

    assertThat(member.disk.getRows().size()).isGreaterThanOrEqualTo(rowCount);
  }

  @Test
  void hostedDeviceWithARelayDialsAMemberThatCannotDialIt() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine member = group.addMember();
    moveToUnreachableRelay(group, member);
    group.partition(List.of(group.founder), group.hosts);

    member.writeRow("row");

    assertTimelyConvergence(group, List.of(group.founder, member));
  }

  @Test
  void idleDeviceThatLostTheFounderDialsAMemberThatCannotDialIt() {
    TestGroup group = new TestGroup(0, 50);
    List<TestMachine> members = addRankedMembers(group, 12);
    moveToUnreachableRelay(group, members.get(11));
    group.founder.powerOff();
    members.subList(0, 10).forEach(TestMachine::powerOff);

    members.get(10).writeRow("row");

    assertTimelyConvergence(group, members.subList(10, 12));
  }

  @Test
  void isolatedDeviceFindsItsOnlyReachablePeer() {
    TestGroup group = new TestGroup(0, 50);
    List<TestMachine> members = addRankedMembers(group, 40);
    TestMachine isolated = members.get(39);
    moveToUnreachableRelay(group, members.get(0));
    moveToUnreachableRelay(group, isolated);

    // The delay depends on the peer's index in the probe order.
    for (int index = 10; index < 20; index++) {
      group.network.isolateMachine(isolated.transport);
      isolated.writeRow("row" + index);
      group.scheduler.advanceTime(60_000);
      group.network.healLinks(isolated.transport, members.get(index).transport);
      assertTimelyConvergence(group, List.of(isolated, members.get(index)));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {50, 900})
  void writeConvergesAlthoughNoPeerHoldsItsCorruptRecord(long delayMillis) {
    TestGroup group = new TestGroup(0, delayMillis);
    TestMachine member = group.addMember();
    group.network.isolateMachine(member.transport);
    member.writeRow("row");
    CorruptRecords.restartWithCorruptRecord(member, CorruptRecords.findLastItemKey(member));

    group.network.healAllLinks();

    assertTimelyConvergence(group, List.of(group.founder, member));
  }

  @Test
  @ExpectedToFail("In background mode, the interval between dials doubles up to 5 min")
  void deviceInBackgroundModeConverges() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine member = group.addMember();
    member.transport.setDirectlyReachable(false);
    member.setForeground(false);
    group.network.isolateMachine(member.transport);
    group.founder.writeRow("row");
    group.scheduler.advanceTime(600_000);

    group.network.healAllLinks();

    assertTimelyConvergence(group, List.of(group.founder, member));
  }

  @Test
  @ExpectedToFail("Dials and handshakes add to the 9 s that the path takes")
  void chainOfTenSlowHopsConverges() {
    TestGroup group = new TestGroup(0, 900);
    List<TestMachine> members = addRankedMembers(group, 11);
    members.forEach(member -> group.network.isolateMachine(member.transport));
    members.forEach(member -> member.writeRow("row of " + member.identity.getId()));
    group.scheduler.advanceTime(60_000);

    for (int index = 1; index < members.size(); index++) {
      group.network.healLinks(members.get(index - 1).transport, members.get(index).transport);
    }

    assertTimelyConvergence(group, members);
  }

  @Test
  void fortyWritersWithoutHostsConvergeOnLossyLinks() {
    TestGroup group = new TestGroup(0, 900);
    List<TestMachine> members = addRankedMembers(group, 39);
    members.add(group.founder);
    for (TestMachine sender : members) {
      sender.transport.getUplink().setBytesPerSecond(625_000);
      members.forEach(
          receiver ->
              group.getLink(sender, receiver).setImpairments(new Impairments(0.03, 1, 0, 0)));
    }
    members.forEach(member -> group.network.isolateMachine(member.transport));
    members.forEach(member -> member.writeRows("row of " + member.identity.getId(), 5, 1_000));
    group.waitUntilQuiet();

    group.network.healAllLinks();

    assertTimelyConvergence(group, members);
  }

  @Test
  @ExpectedToFail("Over TCP, connections and their slow start take further round trips")
  void fortyWritersConvergeWithoutUdp() {
    assertConvergenceWithoutUdp(/* hasSlowStartAndBacklog= */ true);
  }

  @Test
  void fortyWritersConvergeWithoutUdpOrSlowStart() {
    assertConvergenceWithoutUdp(/* hasSlowStartAndBacklog= */ false);
  }

  private static void assertConvergenceWithoutUdp(boolean hasSlowStartAndBacklog) {
    TestGroup group = new TestGroup(3, 900);
    group.network.blockDatagrams();
    if (hasSlowStartAndBacklog) {
      group.network.emulateSlowStart(14_480);
    }
    group.useRelay();
    List<TestMachine> members = group.addMembers(40);
    members.forEach(member -> group.network.isolateMachine(member.transport));
    if (hasSlowStartAndBacklog) {
      members.get(0).writeRows("backlog", 500, 4_000);
    }
    members.forEach(member -> member.writeRows("row of " + member.identity.getId(), 5, 1_000));
    group.waitUntilQuiet();

    group.network.healAllLinks();

    assertTimelyConvergence(group, members);
  }

  @Test
  @ExpectedToFail("In a group of over 64 devices, a device below a host dials no member")
  void hostedDeviceOfAClassroomDialsAMemberThatCannotDialIt() {
    TestGroup group = new TestGroup(1, 50);
    group.addMembers(64).forEach(TestMachine::powerOff);
    TestMachine member = group.addMember();
    member.transport.setDirectlyReachable(false);

    group.partition(List.of(group.founder), group.hosts);
    member.writeRow("row");

    group.assertConvergence(LIMIT_MILLIS, List.of(group.founder, member));
  }

  private static List<TestMachine> addRankedMembers(TestGroup group, int memberCount) {
    List<TestMachine> members = group.addMembers(memberCount);
    members.sort(Comparator.comparing(member -> member.identity.getId()));
    return members;
  }

  /** Leaves {@code device} idle and able to dial, with an address that no peer can dial. */
  private static void moveToUnreachableRelay(TestGroup group, TestMachine device) {
    Address relay = Address.parse("relay+tcp://relay:1");
    group.network.setRelayRunning(relay, false);
    device.powerOff();
    device.transport.setAddresses(List.of(relay));
    device.start();
    group.scheduler.advanceTime(180_000);
  }

  private static void assertTimelyConvergence(TestGroup group, List<TestMachine> devices) {
    long startMillis = group.scheduler.getMonotonicMillis();
    group.assertConvergence(MEASUREMENT_TIMEOUT_MILLIS, devices);
    assertThat(group.scheduler.getMonotonicMillis() - startMillis)
        .as("milliseconds until convergence")
        .isLessThanOrEqualTo(LIMIT_MILLIS);
  }
}
