package app.dunhollow.db.replication.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bytes that a device exchanges after an outage. Handshakes are not counted. */
class ReconnectTest {
  private TestGroup group;
  private TestMachine member;

  @ParameterizedTest
  @ValueSource(ints = {50, 900})
  void missedCommitsArriveOnceWithinTwoRoundTrips(int delayMillis) {
    startGroup(delayMillis, 3);
    for (int round = 0; round < 3; round++) {
      disconnectMember();
      group.founder.writeRows("round " + round, 10, 4_000);
      group.waitUntilQuiet();
      long initialBytes = countBytes();
      group.network.healAllLinks();

      group.assertConvergence(1_000 + 4L * delayMillis, List.of(group.founder, member));
      group.scheduler.advanceTime(10_000);
      assertThat(countBytes() - initialBytes).isLessThan(50_000);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 110})
  void emptyReconnectIsIndependentOfTheAuthorCount(int authorCount) {
    startGroup(50, authorCount);
    disconnectMember();

    long initialBytes = countBytes();
    group.network.healAllLinks();

    group.assertWithin(1_200, () -> member.getStatus().caughtUp());
    group.scheduler.advanceTime(10_000);
    assertThat(countBytes() - initialBytes).isLessThan(1_000);
  }

  @Test
  void fallbackHostsThatWereDialedBeforeTheOutageSendNoDuplicates() {
    startGroup(50, 3);
    disconnectMember();
    group.network.healAllLinks();
    group.scheduler.advanceTime(1_500);
    group.partition(List.of(member), group.hosts.subList(1, 3));
    group.scheduler.advanceTime(3_000);
    disconnectMember();
    group.founder.writeRows("missed", 10, 4_000);
    group.waitUntilQuiet();
    long initialBytes = countBytes();

    group.network.healAllLinks();

    group.assertConvergence(1_200, List.of(group.founder, member));
    group.scheduler.advanceTime(10_000);
    assertThat(countBytes() - initialBytes).isLessThan(50_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {14, 28})
  void memberCatchesUpWithAnEqualFounderForAtMostOneSmallFrontier(int authorCount) {
    startGroup(0, 50, authorCount);
    member.transport.setDirectlyReachable(false);
    disconnectMember();
    long initialBytes = countBytes(group.founder);

    group.network.healAllLinks();

    group.assertWithin(1_200, () -> member.getStatus().caughtUp());
    assertThat(countBytes(group.founder) - initialBytes).isLessThan(1_600);
  }

  @Test
  void slowDeviceStoresAndShowsABacklogInParts() {
    startGroup(1, 3);
    group.network.blockDatagrams();
    disconnectMember();
    group.founder.writeRows("missed", 12, 20_000);
    group.waitUntilQuiet();
    Set<Integer> visibleRowCounts = new HashSet<>();
    member.disk.onApply =
        () -> {
          member.cpuMillis += 300;
          visibleRowCounts.add(member.disk.getRows().size());
        };

    group.network.healAllLinks();

    group.assertConvergence(5_000, List.of(group.founder, member));
    assertThat(visibleRowCounts).hasSizeGreaterThan(2);
  }

  @Test
  void deviceForwardsNoEntriesBetweenHostsThatReachEachOther() {
    startGroup(50, 3);
    disconnectMember();
    group.network.healAllLinks();
    group.scheduler.advanceTime(3_000);
    TestMachine fallbackHost = group.hosts.get(1);
    group.network.setDelayMillis(member.transport, fallbackHost.transport, 60);
    long initialBytes = fallbackHost.getReceivedBytes(member);

    group.founder.writeRows("new", 10, 4_000);

    group.assertConvergence(1_000, List.of(group.founder, member));
    group.waitUntilQuiet();
    assertThat(fallbackHost.getReceivedBytes(member) - initialBytes).isLessThan(4_000);
  }

  private void startGroup(int delayMillis, int authorCount) {
    startGroup(3, delayMillis, authorCount);
    group.founder.transport.setDirectlyReachable(false);
  }

  private void startGroup(int hostCount, int delayMillis, int authorCount) {
    group = new TestGroup(hostCount, delayMillis);
    List<TestMachine> authors = group.addMembers(authorCount);
    authors.forEach(author -> author.writeRow("row of " + author.identity.getId()));
    member = group.addMember();
    authors.forEach(TestMachine::powerOff);
  }

  private void disconnectMember() {
    group.network.isolateMachine(member.transport);
    group.waitUntilQuiet();
  }

  private long countBytes() {
    return group.hosts.stream().mapToLong(this::countBytes).sum();
  }

  private long countBytes(TestMachine peer) {
    return member.getReceivedBytes(peer) + peer.getReceivedBytes(member);
  }
}
