package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A host involves the group's other hosts only when they have something to do. */
class HostSessionTest {
  private final VirtualFleet fleet = new VirtualFleet(3);
  private final VirtualDevice founder;
  private final VirtualFleet.VirtualHost upstream;

  HostSessionTest() {
    fleet.scheduler.advanceTime(5_000);
    founder = fleet.foundOfflineGroups(1).get(0);
    fleet.waitUntil(() -> listHostsWithLoadedGroup().isEmpty());
    founder.start();
    fleet.scheduler.advanceTime(5_000);
    upstream = listHostsWithLoadedGroup().get(0);
  }

  @Test
  void reconnectLoadsTheGroupOnOneHostAndAWriteOnAll() {
    assertThat(founder.replica.getStatus().caughtUp()).isTrue();
    assertThat(listHostsWithLoadedGroup()).hasSize(1);

    founder.writeText("second");

    assertThat(fleet.scheduler.runUntil(() -> founder.replica.getStatus().replicated(), 200))
        .isTrue();
    fleet.scheduler.advanceTime(ReplicationSender.SPARE_DELAY_MILLIS);
    assertThat(listHostsWithLoadedGroup()).hasSize(3);
  }

  @Test
  void equalSummariesSpareAReconnectTheSyncAfterARestartButNotAJoin() {
    founder.stop();
    upstream.kill();
    upstream.start();
    fleet.scheduler.advanceTime(10_000);

    founder.start();
    fleet.scheduler.advanceTime(2_000);
    assertThat(founder.replica.getStatus().caughtUp()).isTrue();
    assertThat(listHostsWithLoadedGroup()).containsExactly(upstream);

    founder.startJoiner().awaitWritable();
    fleet.scheduler.advanceTime(
        HeadReplica.ADMISSION_DELAY_MILLIS + ReplicationSender.SPARE_DELAY_MILLIS);
    assertThat(listHostsWithLoadedGroup()).hasSize(3);
  }

  @Test
  void writeSoonAfterTheEndOfASyncIsReplicatedAtOnce() {
    for (int index = 0; index < 3; index++) {
      founder.writeText("write " + index);
      assertThat(fleet.scheduler.runUntil(() -> founder.replica.getStatus().replicated(), 300))
          .isTrue();
      founder.replica.close();
      fleet.scheduler.advanceTime(200);
      founder.stop();
      founder.start();
    }
  }

  @Test
  void settledHostConfirmsAWriteWhoseFirstConfirmationWasLost() {
    founder.writeText("second");
    fleet.scheduler.advanceTime(25);
    founder.stop();
    fleet.scheduler.advanceTime(30_000);
    fleet.awaitSettled(List.of(founder));

    founder.start();

    assertThat(founder.replica.getStatus().replicated()).isFalse();
    assertThat(fleet.scheduler.runUntil(() -> founder.replica.getStatus().replicated(), 1_000))
        .isTrue();
  }

  @Test
  void idleDeviceReceivesWritesFromTheOtherSideOfAHostSplit() {
    fleet.hosts.forEach(host -> fleet.network.cutLinks(upstream.transport, host.transport));
    VirtualDevice joiner = founder.startJoiner();
    fleet.network.cutLinks(upstream.transport, joiner.transport);

    joiner.awaitWritable().writeText("second");

    assertThat(fleet.scheduler.runUntil(() -> founder.texts.contains("second"), 10_000)).isTrue();
  }

  private List<VirtualFleet.VirtualHost> listHostsWithLoadedGroup() {
    return fleet.hosts.stream().filter(host -> host.readGauge("dundb.loaded.groups") > 0).toList();
  }
}
