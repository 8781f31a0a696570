package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LoadSheddingTest {
  private final VirtualFleet fleet = new VirtualFleet(1);
  private final VirtualFleet.VirtualHost host = fleet.hosts.get(0);

  @Test
  void reconnectStormIsShedAndEveryDeviceRecovers() {
    List<VirtualDevice> devices = fleet.foundOfflineGroups(LoadShedder.MAX_REQUEST_COUNT);
    VirtualDevice last = fleet.foundOfflineGroups(1).get(0);
    host.setTaskDelayMillis(300);

    devices.forEach(VirtualDevice::start);
    last.start();
    last.writeText("second");
    fleet.waitUntil(() -> last.replica.getStatus().lastError() != null);

    assertThat(last.replica.getStatus().lastError().code()).isEqualTo(LoadShedder.OVERLOADED_CODE);
    assertThat(host.readGauge("dundb.pending.requests")).isEqualTo(devices.size());
    assertThat(host.service.isReady()).isFalse();
    last.awaitReplicated();
    assertThat(devices).allMatch(device -> device.replica.getStatus().caughtUp());
    assertThat(countRefusals("host_overloaded")).isOne();
    assertThat(host.service.isReady()).isTrue();

    devices.forEach(VirtualDevice::stop);
    last.stop();
    fleet.waitUntil(() -> host.readGauge("dundb.loaded.groups") == 0);
    assertThat(host.readGauge("dundb.pending.requests")).isZero();
    assertThat(host.transport.getSocketCount()).isZero();
  }

  @Test
  void floodOfOneGroupLeavesRoomForAnother() {
    List<VirtualDevice> founders = fleet.foundOfflineGroups(2);
    host.setTaskDelayMillis(300);

    for (int index = 0; index < LoadShedder.MAX_REQUEST_COUNT; index++) {
      founders.get(0).startJoiner();
    }
    founders.get(1).startJoiner();
    fleet.scheduler.advanceTime(200);

    assertThat(countRefusals("group_overloaded"))
        .isEqualTo(LoadShedder.MAX_REQUEST_COUNT - LoadShedder.MAX_GROUP_REQUEST_COUNT);
    assertThat(countRefusals("host_overloaded")).isZero();
    assertThat(host.readGauge("dundb.pending.requests"))
        .isEqualTo(LoadShedder.MAX_GROUP_REQUEST_COUNT + 1);
  }

  private double countRefusals(String reason) {
    return host.meters.get("dundb.refusals").tag("reason", reason).counter().count();
  }
}
