package app.dunhollow.db.replication.engine;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code caughtUp} and {@code SYNC_STALLED} follow the connections that can deliver entries. */
class CaughtUpStatusTest {
  private static final long TIMEOUT_MILLIS = 120_000;

  @Test
  void deviceIsNotCaughtUpWhileAPeerHasNamedAMissingCommit() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine writer = group.addMember();
    TestMachine member = group.addMember();
    member.powerOff();
    writer.transport.getUplink().setBytesPerSecond(125_000);
    writer.writeRows("large", 1, 3_000_000);
    member.start();
    group.assertWithin(TIMEOUT_MILLIS, () -> member.getStatus().connectedPeerCount() == 2);

    long exchange = member.replica.requestExchange(/* needsMajority= */ true);
    group.assertWithin(TIMEOUT_MILLIS, () -> member.getStatus().isCaughtUpSince(exchange));

    assertThat(member.disk.getRows().size()).isEqualTo(2);
  }

  @Test
  void exchangeWaitsForAPeersSmallWrite() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine writer = group.addMember();
    TestMachine member = group.addMember();
    group.getLink(writer, group.founder).setDelayMillis(400);

    writer.writeRow("row");
    long exchange = member.replica.requestExchange(/* needsMajority= */ true);
    group.assertWithin(TIMEOUT_MILLIS, () -> member.getStatus().isCaughtUpSince(exchange));

    assertThat(member.disk.getRows()).contains("row");
  }

  @Test
  void peersBacklogDelaysCaughtUpUntilItDisconnects() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine writer = group.addMember();
    TestMachine member = group.addMember();
    writer.transport.getUplink().setBytesPerSecond(125_000);
    writer.writeRows("large", 1, 3_000_000);
    group.assertWithin(1_000, () -> !member.getStatus().caughtUp());

    // The session is stalled for a while before it ends.
    group.network.isolateMachine(writer.transport);
    member.replica.requestExchange(/* needsMajority= */ true);
    group.assertWithin(TIMEOUT_MILLIS, () -> member.getStatus().caughtUp());

    assertThat(member.getStatus().connectedPeerCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stalledPeerStillDelaysCaughtUp(boolean backlogReported) {
    TestGroup group = new TestGroup(0, 900);
    TestMachine writer = group.addMember();
    TestMachine member = group.addMember();
    if (backlogReported) {
      writer.transport.getUplink().setBytesPerSecond(125_000);
      writer.writeRows("large", 1, 3_000_000);
      group.assertWithin(2_000, () -> !member.getStatus().caughtUp());
    }
    group.getLink(writer, member).stallAfterBytes(0);
    group.getLink(writer, group.founder).stallAfterBytes(0);
    writer.writeRow("row");
    long exchange = backlogReported ? 0 : member.replica.requestExchange(/* needsMajority= */ true);
    BooleanSupplier isCaughtUp = () -> member.getStatus().isCaughtUpSince(exchange);

    // After 2,000 ms, the session is stalled but not yet suspected.
    assertThat(group.scheduler.runUntil(isCaughtUp, 2_000)).isFalse();

    group.network.healAllLinks();
    group.assertWithin(TIMEOUT_MILLIS, isCaughtUp);
    assertThat(member.disk.getRows().size()).isEqualTo(writer.disk.getRows().size());
  }

  @Test
  void peerThatReceivesNoAnswerDoesNotDelayCaughtUp() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    group.addMember();
    group.getLink(group.founder, member).cut();
    member.writeRow("row");
    group.assertConvergence(TIMEOUT_MILLIS, List.of(member, group.founder));
    group.waitUntilQuiet();

    for (int index = 0; index < 10; index++) {
      long exchange = group.founder.replica.requestExchange(/* needsMajority= */ true);
      group.assertWithin(500, () -> group.founder.getStatus().isCaughtUpSince(exchange));
      group.scheduler.advanceTime(1_000);
    }
  }

  @Test
  void uploadOfOneLargeCommitIsNoStall() {
    TestGroup group = new TestGroup(1, 50);
    group.waitUntilQuiet();
    group.founder.transport.getUplink().setBytesPerSecond(250_000);

    group.founder.writeRows("large", 1, 4_000_000);

    group.assertWithin(
        TIMEOUT_MILLIS,
        () -> {
          assertThat(group.founder.getStatus().lastError()).isNull();
          return group.founder.getStatus().replicated();
        });
  }
}
