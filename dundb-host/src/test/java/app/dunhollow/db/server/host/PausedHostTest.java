package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.JoinState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A short pause ends only the streams of the groups that have changed meanwhile. */
class PausedHostTest {
  private final VirtualFleet fleet = new VirtualFleet(3);
  private final VirtualFleet.VirtualHost host = fleet.hosts.get(0);

  @Test
  void unchangedGroupsKeepTheirStreamsAndLoadNoEngine() {
    List<VirtualDevice> devices =
        fleet.foundOfflineGroups(60).stream()
            .filter(device -> fleet.listOwners(device.groupId).get(0).equals(host))
            .toList();
    devices.forEach(VirtualDevice::start);
    fleet.scheduler.advanceTime(30_000);
    long reconnectCount = host.meters.get("dundb.reconnect.latency").timer().count();
    double loadCount = host.meters.get("dundb.engine.loads").functionCounter().count();

    host.setPaused(true);
    fleet.scheduler.advanceTime(1_000);
    devices.forEach(device -> device.writeText("during the pause"));
    fleet.scheduler.advanceTime(300);
    host.setPaused(false);
    fleet.scheduler.advanceTime(700);

    assertThat(devices)
        .hasSizeGreaterThan(10)
        .allMatch(device -> device.replica.getStatus().replicated());
    fleet.scheduler.advanceTime(10_000);
    assertThat(host.meters.get("dundb.reconnect.latency").timer().count())
        .isEqualTo(reconnectCount);
    assertThat(host.meters.get("dundb.engine.loads").functionCounter().count())
        .isEqualTo(loadCount);
  }

  @Test
  void openStreamOfAMemberThatWasRemovedDuringThePauseAcceptsNoWrite() {
    VirtualDevice founder = VirtualDevice.found(fleet, fleet.credential, "first");
    List<VirtualFleet.VirtualHost> owners = fleet.listOwners(founder.groupId);
    VirtualFleet.VirtualHost paused = owners.get(0);
    VirtualDevice member = founder.startJoiner().awaitWritable();
    fleet.network.cutLinks(founder.transport, paused.transport);
    owners
        .subList(1, 3)
        .forEach(other -> fleet.network.cutLinks(member.transport, other.transport));
    fleet.scheduler.advanceTime(30_000);

    paused.setPaused(true);
    owners
        .subList(1, 3)
        .forEach(other -> fleet.network.setDelayMillis(paused.transport, other.transport, 100));
    fleet.scheduler.advanceTime(1_250);
    founder.removeDevice(member);
    founder.awaitReplicated();
    member.writeText("after the removal");
    fleet.scheduler.advanceTime(25);
    paused.setPaused(false);
    fleet.scheduler.advanceTime(30_000);

    assertThat(founder.texts).containsExactly("first");
    assertThat(member.replica.getStatus().state()).isEqualTo(JoinState.REMOVED);
  }
}
