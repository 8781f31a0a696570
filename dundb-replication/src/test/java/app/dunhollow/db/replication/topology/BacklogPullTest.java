package app.dunhollow.db.replication.topology;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.feature.FeatureSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A receiver takes each range of a backlog from one neighbor. */
class BacklogPullTest {
  private static final int ROW_COUNT = 40;
  private static final int ROW_BYTES = 10_000;

  private final TestGroup group = new TestGroup(0, 50);

  @Test
  void overlappingBacklogsArriveOnceAndInCausalOrder() {
    List<TestMachine> members = group.addMembers(2);
    TestMachine receiver = members.get(0);
    TestMachine second = members.get(1);
    startOverlappingTransfers(receiver, second);

    group.assertWithin(
        6_000,
        () -> {
          Set<String> rows = receiver.disk.getRows();
          long firstCount = rows.stream().filter(row -> row.startsWith("first")).count();
          if (rows.stream().anyMatch(row -> row.startsWith("second"))) {
            assertThat(firstCount).isEqualTo(ROW_COUNT);
          }
          return rows.equals(second.disk.getRows());
        });
    assertThat(receiver.getReceivedBytes(second)).isLessThan(ROW_COUNT * ROW_BYTES * 11L / 10);
  }

  /** Each end sees the other's dial before the answer to its own. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void authorSendsItsBacklogOnceToAPeerThatItHasDialedToo(boolean hasGreaterId) {
    TestGroup slow = new TestGroup(0, 900);
    List<TestMachine> members = slow.addMembers(2);
    members.sort(Comparator.comparing(member -> member.identity.getId()));
    TestMachine author = members.get(hasGreaterId ? 1 : 0);
    TestMachine receiver = members.get(hasGreaterId ? 0 : 1);
    slow.founder.powerOff();
    slow.network.isolateMachine(author.transport);
    author.writeRows("row", ROW_COUNT, ROW_BYTES);
    slow.waitUntilQuiet();
    long initialBytes = receiver.getReceivedBytes(author);

    slow.network.healAllLinks();
    slow.assertConvergence(8_000, members);
    slow.waitUntilQuiet();

    assertThat(receiver.getReceivedBytes(author) - initialBytes)
        .isLessThan(ROW_COUNT * ROW_BYTES * 11L / 10);
  }

  @Test
  void waitingStreamTakesOverFromASourceThatIsCutOff() {
    List<TestMachine> members = group.addMembers(2);
    TestMachine receiver = members.get(0);
    startOverlappingTransfers(receiver, members.get(1));
    group.scheduler.advanceTime(1_500);
    assertThat(receiver.disk.getRows()).noneMatch(row -> row.startsWith("second"));

    group.founder.powerOff();

    group.assertConvergence(4_000, members);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void membersWithoutTheFeatureConverge(int oldMemberInterval) {
    TestGroup mixed = new TestGroup(0, 50, FeatureSet.ALL.withMaxLevel(1));
    List<TestMachine> members = mixed.addMembers(12);
    for (int index = 0; index < members.size(); index++) {
      TestMachine member = members.get(index);
      member.features = index % oldMemberInterval == 0 ? FeatureSet.NONE : member.features;
      member.restartWith(member.disk);
      mixed.network.isolateMachine(member.transport);
      member.writeRows("row of " + index, 5, ROW_BYTES);
    }
    mixed.waitUntilQuiet();
    mixed.network.healAllLinks();

    mixed.assertConvergence(10_000, members);
    mixed.waitUntilQuiet();
    assertThat(members).allMatch(member -> member.getStatus().caughtUp());
  }

  @Test
  void membersSendEachOtherNothingWhileTheSameHostsConnectThem() {
    TestGroup hosted = new TestGroup(3, 50);
    List<TestMachine> members = hosted.addMembers(10);
    hosted.hosts.get(0).powerOff();
    members.get(0).writeRow("row that makes the hosts miss the third");
    hosted.waitUntilQuiet();
    assertThat(members).allMatch(member -> member.getStatus().connectedPeerCount() > 2);
    long initialBytes = countBytesBetween(members);

    members.get(0).writeRows("row", 10, 1_000);

    hosted.assertConvergence(1_000, members);
    assertThat(countBytesBetween(members)).isEqualTo(initialBytes);
  }

  /** The founder slowly sends its rows, which {@code second} holds before rows of its own. */
  private void startOverlappingTransfers(TestMachine receiver, TestMachine second) {
    group.network.isolateMachine(receiver.transport);
    group.founder.writeRows("first", ROW_COUNT, ROW_BYTES);
    group.waitUntilQuiet();
    group.network.cutLinks(group.founder.transport, second.transport);
    second.writeRows("second", ROW_COUNT - 1, ROW_BYTES);
    group.waitUntilQuiet();
    group.getLink(group.founder, receiver).getBottleneck().setBytesPerSecond(125_000);
    group.network.healLinks(group.founder.transport, receiver.transport);
    group.assertWithin(5_000, () -> receiver.disk.getRows().size() > 1);
    group.network.healLinks(second.transport, receiver.transport);
  }

  private static long countBytesBetween(List<TestMachine> members) {
    return members.stream()
        .mapToLong(receiver -> members.stream().mapToLong(receiver::getReceivedBytes).sum())
        .sum();
  }
}
