package app.dunhollow.db.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The bytes that a device of a hosted group exchanges after an outage. Handshakes are not counted.
 */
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

  private void startGroup(int delayMillis, int authorCount) {
    group = new TestGroup(3, delayMillis);
    List<TestMachine> authors = group.addMembers(authorCount);
    authors.forEach(author -> author.writeRow("row of " + author.identity.getId()));
    member = group.addMember();
    authors.forEach(TestMachine::powerOff);
    group.founder.transport.setDirectlyReachable(false);
  }

  private void disconnectMember() {
    group.network.isolateMachine(member.transport);
    group.waitUntilQuiet();
  }

  private long countBytes() {
    return group.hosts.stream()
        .mapToLong(
            host ->
                group.getLink(host, member).getByteCount()
                    + group.getLink(member, host).getByteCount())
        .sum();
  }
}
