package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import org.junit.jupiter.api.Test;

/** A group whose founder has exceeded the quota, and has then created an invitation. */
class QuotaTest {
  private static final int QUOTA_BYTES = 50_000;
  private static final int COMMIT_BYTES = 20_000;
  private static final int COMMIT_COUNT = 20;

  private final VirtualFleet fleet = new VirtualFleet(3);
  private final VirtualDevice founder =
      VirtualDevice.found(fleet, createCredential(QUOTA_BYTES), "first");
  private final VirtualDevice member = founder.startJoiner().awaitWritable();

  QuotaTest() {
    for (int index = 0; index < COMMIT_COUNT; index++) {
      founder.writeText(index + ".".repeat(COMMIT_BYTES));
    }
    founder.createInvitation(InvitationOptions.DEFAULT);
    fleet.scheduler.advanceTime(10_000);
  }

  @Test
  void removalReachesTheHosts() {
    founder.removeDevice(member);

    fleet.waitUntil(() -> member.replica.getStatus().state() == JoinState.REMOVED);
    assertThat(founder.replica.getStatus().lastError().code()).isEqualTo("QUOTA_EXCEEDED");
    assertThat(founder.replica.getStatus().replicated()).isFalse();
  }

  @Test
  void syncAndJoinResumeWhenTheQuotaIsRaised() {
    VirtualDevice joiner = founder.startJoiner();
    fleet.scheduler.advanceTime(30_000);
    assertThat(joiner.replica.getStatus().state()).isEqualTo(JoinState.AWAITING_FOUNDING_RECORD);

    founder.changeFleet(createCredential(100 * QUOTA_BYTES));

    assertThat(joiner.awaitWritable().texts).hasSize(COMMIT_COUNT + 1);
    founder.awaitReplicated();
    fleet.waitUntil(() -> member.texts.equals(founder.texts));
    fleet.waitUntil(() -> founder.replica.getStatus().lastError() == null);
  }

  @Test
  void refusedCommitsAreNotSentAgainEvenAfterARestart() {
    founder.stop();
    founder.start();
    fleet.scheduler.advanceTime(60_000);

    long sentBytes =
        fleet.hosts.stream()
            .mapToLong(
                host -> fleet.network.getLink(founder.transport, host.transport).getByteCount())
            .sum();
    assertThat(sentBytes).isLessThan(COMMIT_BYTES);
    assertThat(founder.replica.getStatus().lastError().code()).isEqualTo("QUOTA_EXCEEDED");
    assertThat(founder.replica.getStatus().replicated()).isFalse();
  }

  private FleetCredential createCredential(long quotaBytes) {
    return FleetCredential.create(fleet.operator, fleet.hostList, quotaBytes, fleet.random);
  }
}
