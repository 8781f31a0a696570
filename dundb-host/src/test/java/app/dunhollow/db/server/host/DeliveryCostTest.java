package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.join.FanOutPacer;
import app.dunhollow.db.server.host.VirtualFleet.VirtualHost;
import org.junit.jupiter.api.Test;

/** The packets that a commit costs the connected members of its group. */
class DeliveryCostTest {
  private final VirtualFleet fleet = new VirtualFleet(3);
  private final VirtualDevice founder = VirtualDevice.found(fleet, fleet.credential, "first");
  private final VirtualDevice member = founder.startJoiner().awaitWritable();
  private final VirtualHost upstream = fleet.listOwners(founder.groupId).get(0);

  @Test
  void memberSendsOnlyAnAcknowledgementPerDelivery() {
    // As in production, heartbeats of the host replace most pings of the member.
    upstream.sessions.followPeerModes();
    member.stop();
    member.start();
    fleet.scheduler.advanceTime(60_000);
    long startCount = countSentPackets();

    writeCommits(10, 5_000);

    assertThat(member.texts).isEqualTo(founder.texts);
    assertThat(countSentPackets() - startCount).isLessThanOrEqualTo(10 + 50 / 15 + 1);
  }

  @Test
  void reconnectAfterDeliveriesCostsTheMemberNoMoreBytes() {
    fleet.scheduler.advanceTime(60_000);
    countReconnectBytes();
    long idleBytes = countReconnectBytes();

    writeCommits(3, 5_000);

    assertThat(countReconnectBytes()).isLessThanOrEqualTo(idleBytes + 16);
  }

  @Test
  void largeGroupGetsItsFirstCommitAtOnceAndTheNextInBatches() {
    fleet.scheduler.advanceTime(60_000);
    timeDelivery();
    long smallGroupMillis = timeDelivery();
    for (int count = 0; count < 2 * FanOutPacer.MIN_PACED_SESSION_COUNT; count++) {
      founder.startJoiner().awaitWritable();
    }
    fleet.scheduler.advanceTime(60_000);
    assertThat(timeDelivery()).isLessThanOrEqualTo(smallGroupMillis);
    long startCount = countSentPackets();

    writeCommits(40, 21);
    fleet.scheduler.advanceTime(200);

    assertThat(member.texts).isEqualTo(founder.texts);
    assertThat(countSentPackets() - startCount).isLessThanOrEqualTo(40 / 3);
  }

  @Test
  void logOfALargeGroupStaysLoadedBetweenCommitsAndIsThenFreed() {
    for (int count = 0; count < 10; count++) {
      VirtualDevice joiner = founder.startJoiner().awaitWritable();
      joiner.writeText("joiner " + count);
      joiner.awaitReplicated();
      joiner.stop();
    }
    fleet.scheduler.advanceTime(60_000);
    VirtualHost owner = fleet.listOwners(founder.groupId).get(1);

    writeCommits(1, HostedGroup.CACHE_MILLIS / 2);
    assertThat(owner.readGauge("dundb.loaded.groups")).isEqualTo(1);
    fleet.scheduler.advanceTime(HostedGroup.CACHE_MILLIS);
    assertThat(owner.readGauge("dundb.loaded.groups")).isZero();
  }

  private void writeCommits(int commitCount, long intervalMillis) {
    for (int count = 0; count < commitCount; count++) {
      founder.writeText("write " + founder.texts.size());
      fleet.scheduler.advanceTime(intervalMillis);
    }
  }

  private long timeDelivery() {
    long startMillis = fleet.scheduler.getMonotonicMillis();
    writeCommits(1, 0);
    fleet.waitUntil(() -> member.texts.equals(founder.texts));
    long deliveryMillis = fleet.scheduler.getMonotonicMillis() - startMillis;
    fleet.scheduler.advanceTime(5_000);
    return deliveryMillis;
  }

  private long countReconnectBytes() {
    member.stop();
    fleet.scheduler.advanceTime(5_000);
    long startBytes = fleet.network.getLink(member.transport, upstream.transport).getByteCount();
    member.start();
    fleet.scheduler.advanceTime(1_000);
    return fleet.network.getLink(member.transport, upstream.transport).getByteCount() - startBytes;
  }

  private long countSentPackets() {
    return fleet.network.getLink(member.transport, upstream.transport).getPacketCount();
  }
}
