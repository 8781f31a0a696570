package app.dunhollow.db.replication.engine;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An app's wait until it is caught up, in a group with three hosts. */
class MajorityReadTest {
  private static final long DELAY_MILLIS = 50;
  private static final long ROUND_TRIP_MILLIS = 2 * DELAY_MILLIS;

  private final TestGroup group = new TestGroup(3, DELAY_MILLIS);
  private final TestMachine member = group.addMember();

  /** The member's upstream is cut off from the other hosts, and has not noticed it. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 1", "true, 1", "false, 2", "true, 2"})
  void waitEndsWithEveryReplicatedWrite(boolean restarts, int unreachableHostIndex) {
    TestMachine writer = group.founder;
    group.partition(List.of(writer), List.of(group.hosts.get(0), member));
    group.scheduler.advanceTime(30_000);
    if (restarts) {
      member.powerOff();
    }
    if (unreachableHostIndex > 0) {
      group.partition(List.of(member), List.of(group.hosts.get(unreachableHostIndex)));
    }
    group.partition(group.hosts.subList(0, 1), group.hosts.subList(1, 3));
    writer.writeRow("row");
    group.assertWithin(1_000, () -> writer.getStatus().replicated());
    if (restarts) {
      member.start();
    }

    awaitCaughtUp(2_000);

    assertThat(member.disk.getRows()).contains("row");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitAddsAtMostOneRoundTripAndNoLastingSession(boolean restarts) {
    group.waitUntilQuiet();
    if (restarts) {
      member.powerOff();
      member.start();
    }
    for (long pauseMillis : List.of(0L, 300L, 1_400L, 1_600L, 20_000L)) {
      group.scheduler.advanceTime(pauseMillis);
      awaitCaughtUp(2 * ROUND_TRIP_MILLIS + DELAY_MILLIS);
    }
    group.waitUntilQuiet();

    assertThat(member.getStatus().connectedPeerCount()).isEqualTo(1);
  }

  @Test
  void backlogArrivesOnce() {
    member.powerOff();
    group.founder.writeRows("large", 10, 10_000);
    group.waitUntilQuiet();
    long bytesBefore = countBytesFromHosts();
    member.start();

    awaitCaughtUp(5_000);

    assertThat(countBytesFromHosts() - bytesBefore).isBetween(100_000L, 110_000L);
  }

  @Test
  void waitEndsIfOnlyTheUpstreamIsReachable() {
    group.waitUntilQuiet();
    group.partition(List.of(member), group.hosts.subList(1, 3));

    awaitCaughtUp(4_500);
  }

  @Test
  void exchangeOfAnAppOpenDialsNoSecondHost() {
    group.waitUntilQuiet();
    long bytesBefore = countBytesFromHosts() - member.getReceivedBytes(group.hosts.get(0));

    long exchange = member.replica.requestExchange(/* needsMajority= */ false);
    group.assertWithin(2 * ROUND_TRIP_MILLIS, () -> member.getStatus().isCaughtUpSince(exchange));
    group.waitUntilQuiet();

    assertThat(countBytesFromHosts() - member.getReceivedBytes(group.hosts.get(0)))
        .isEqualTo(bytesBefore);
  }

  private long countBytesFromHosts() {
    return group.hosts.stream().mapToLong(member::getReceivedBytes).sum();
  }

  private void awaitCaughtUp(long timeoutMillis) {
    long exchange = member.replica.requestExchange(/* needsMajority= */ true);
    group.assertWithin(timeoutMillis, () -> member.getStatus().isCaughtUpSince(exchange));
  }
}
