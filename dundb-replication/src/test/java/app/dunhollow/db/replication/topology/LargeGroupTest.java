package app.dunhollow.db.replication.topology;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups without hosts that are too large for a full mesh. */
class LargeGroupTest {
  private static final int MEMBER_COUNT = 24;
  private static final long UPLINK_BYTES_PER_SECOND = 2_500_000;

  private final TestGroup group = new TestGroup(0, 900);
  private final List<TestMachine> members = group.addMembers(MEMBER_COUNT);

  @BeforeEach
  void sortMembersByRank() {
    members.sort(Comparator.comparing(member -> member.identity.getId()));
  }

  /** The root alone would need 11 s or more to send the backlog, after 4.6 s to connect. */
  @ParameterizedTest
  @ValueSource(ints = {1, 6, 12})
  void backlogOfAPartitionIsSharedBetweenUplinks(int sideSize) {
    int bytesPerMember = 100_000;
    members.forEach(
        member -> member.transport.getUplink().setBytesPerSecond(UPLINK_BYTES_PER_SECOND));
    group.founder.powerOff();
    for (int start = sideSize; start < MEMBER_COUNT; start += sideSize) {
      group.partition(members.subList(0, start), members.subList(start, start + sideSize));
    }
    group.waitUntilQuiet();
    members.forEach(
        member -> member.writeRows("row of " + member.identity.getId(), 10, bytesPerMember / 10));
    group.waitUntilQuiet();
    long initialBytes = group.network.getByteCount();
    group.network.healAllLinks();

    group.assertConvergence(10_000, members);
    long minimumBytes = (long) MEMBER_COUNT * (MEMBER_COUNT - sideSize) * bytesPerMember;
    assertThat(group.network.getByteCount() - initialBytes).isLessThan(minimumBytes * 5 / 2);
  }

  @Test
  void singleReturningMemberReceivesItsBacklogOnce() {
    TestMachine returning = members.get(5);
    returning.powerOff();
    group.waitUntilQuiet();
    group.founder.writeRows("row", 10, 100_000);
    group.waitUntilQuiet();
    long initialBytes = countReceivedBytes(returning);
    returning.start();
    group.assertConvergence(5_500, members);
    group.waitUntilQuiet();
    assertThat(countReceivedBytes(returning) - initialBytes).isLessThan(1_200_000);
  }

  @Test
  void twoWorstRankedMembersFindEachOtherWithLimitedAttempts() {
    List<TestMachine> online = members.subList(MEMBER_COUNT - 2, MEMBER_COUNT);
    group.founder.powerOff();
    members.subList(0, MEMBER_COUNT - 2).forEach(TestMachine::powerOff);
    group.partition(online.subList(0, 1), online.subList(1, 2));
    group.waitUntilQuiet();
    online.forEach(member -> member.writeRow("row of " + member.identity.getId()));
    long initialDialCount = online.get(0).transport.getDialCount();
    group.scheduler.advanceTime(100_000);

    assertThat(online.get(0).transport.getDialCount() - initialDialCount).isLessThan(20 * 100);
    group.network.healAllLinks();
    group.assertConvergence(10_000, online);
  }

  @Test
  void memberThatReachesOnlyOneOtherMemberConverges() {
    TestMachine remote = members.get(MEMBER_COUNT - 1);
    group.partition(List.of(remote), members.subList(0, MEMBER_COUNT - 2));
    group.partition(List.of(remote), List.of(group.founder));
    group.waitUntilQuiet();
    remote.writeRow("from the remote member");
    members.get(0).writeRow("from another member");
    // The only link, and three hops between neighbors.
    group.assertConvergence(4 * 900 + 300, members);
  }

  @Test
  void sourceWithFewerEntriesThanItsLimitKeepsItsSessions() {
    group.founder.powerOff();
    group.partition(members.subList(0, 12), members.subList(12, MEMBER_COUNT));
    group.waitUntilQuiet();
    members.forEach(member -> member.writeRows("row of " + member.identity.getId(), 5, 1_000));
    group.waitUntilQuiet();
    group.network.healAllLinks();

    assertThat(
            group.scheduler.runUntil(
                () -> members.stream().anyMatch(member -> member.getStatus().lastError() != null),
                8_000))
        .isFalse();
    group.assertConvergence(0, members);
  }

  @Test
  void connectedGroupKeepsThreeConnectionsPerMember() {
    group.scheduler.advanceTime(120_000);

    assertThat(members.stream().mapToInt(member -> member.transport.getSocketCount()).sum())
        .isLessThanOrEqualTo(3 * MEMBER_COUNT);
  }

  private long countReceivedBytes(TestMachine receiver) {
    return receiver.getReceivedBytes(group.founder)
        + members.stream().mapToLong(receiver::getReceivedBytes).sum();
  }
}
