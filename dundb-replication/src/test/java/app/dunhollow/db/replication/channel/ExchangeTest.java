package app.dunhollow.db.replication.channel;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A live session proves nothing about what its peer holds now. */
class ExchangeTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void exchangeEndsAfterOneRoundTripWithAllEarlierWrites(boolean requesterDialed) {
    TestGroup group = new TestGroup(0, 900);
    TestMachine member = group.addMember();
    TestMachine requester = requesterDialed ? member : group.founder;
    TestMachine peer = requesterDialed ? group.founder : member;
    peer.writeRow("arrives first");
    group.scheduler.advanceTime(800);
    peer.writeRows("row", 20, 10);

    long exchange = requester.replica.requestExchange(/* needsMajority= */ true);

    group.assertWithin(1_810, () -> requester.getStatus().isCaughtUpSince(exchange));
    assertThat(requester.disk.getRows()).isEqualTo(peer.disk.getRows());
  }

  @Test
  void requestDirectlyAfterAStartAddsNoRoundTrip() {
    TestGroup group = new TestGroup(3, 900);
    TestMachine member = group.addMember();
    member.restartWith(member.disk.copy());

    long exchange = member.replica.requestExchange(/* needsMajority= */ true);

    group.assertWithin(10_000, () -> member.getStatus().caughtUp());
    assertThat(member.getStatus().isCaughtUpSince(exchange)).isTrue();
  }

  @Test
  void syncTimeIsNeverLaterThanThePeersLatestBatch() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    long writtenAtMillis = group.scheduler.getWallMillis();
    group.founder.writeRow("received");
    group.scheduler.advanceTime(1_000);

    group.network.isolateMachine(member.transport);
    group.founder.writeRow("missed");
    group.waitUntilQuiet();

    assertThat(member.getStatus().caughtUp()).isFalse();
    assertThat(member.getStatus().lastSyncedAtMillis())
        .isBetween(writtenAtMillis - 1_100, writtenAtMillis + 1_000);
  }
}
