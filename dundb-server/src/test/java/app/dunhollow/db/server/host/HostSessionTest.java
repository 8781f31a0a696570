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
    assertThat(listHostsWithLoadedGroup()).hasSize(3);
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
