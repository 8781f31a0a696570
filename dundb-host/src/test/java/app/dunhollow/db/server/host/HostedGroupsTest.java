package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.HostList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HostedGroupsTest {
  private final VirtualFleet fleet = new VirtualFleet(1);
  private final VirtualFleet.VirtualHost host = fleet.hosts.get(0);

  @Test
  void idleGroupsAreUnloadedAndAJoinLoadsOnlyItsOwn() {
    VirtualDevice first = VirtualDevice.found(fleet, fleet.credential, "first");
    VirtualDevice second = VirtualDevice.found(fleet, fleet.credential, "second");
    fleet.scheduler.advanceTime(20 * HostedGroup.QUIET_MILLIS);
    assertThat(host.readGauge("dundb.loaded.groups")).isEqualTo(2);

    first.stop();
    second.stop();
    fleet.waitUntil(() -> host.readGauge("dundb.loaded.groups") == 0);

    assertThat(second.startJoiner().awaitWritable().texts).containsExactly("second");
    assertThat(host.readGauge("dundb.loaded.groups")).isOne();
    assertThat(host.meters.get("dundb.join.latency").timer().count()).isOne();
  }

  @Test
  void groupOfAnotherOperatorIsNeitherStoredNorCached() {
    Identity otherOperator = Identity.generate(fleet.random);
    HostList otherList = HostList.create(otherOperator, 1, fleet.hostList.getHosts(), List.of());
    VirtualDevice stranger =
        VirtualDevice.found(
            fleet, FleetCredential.create(otherOperator, otherList, 1 << 20, fleet.random), "text");

    fleet.scheduler.advanceTime(VirtualFleet.TIMEOUT_MILLIS);
    assertThat(stranger.replica.getStatus().replicated()).isFalse();
    stranger.stop();
    fleet.scheduler.advanceTime(HostedGroup.QUIET_MILLIS);

    assertThat(host.storage.getGroupCount()).isZero();
    assertThat(host.readGauge("dundb.loaded.groups")).isZero();
  }
}
