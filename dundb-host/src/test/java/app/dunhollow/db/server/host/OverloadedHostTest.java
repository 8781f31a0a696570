package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.channel.Channel;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Production devices at a host whose queues are long, so that it admits only its minimum. */
class OverloadedHostTest {
  private static final long LONG_DELAY_MILLIS = 1_000;

  private final VirtualFleet fleet = new VirtualFleet(1);
  private final VirtualFleet.VirtualHost host = fleet.hosts.get(0);

  @Test
  void reconnectStormIsShedBeforeItsHandshakesAndAJoinPassesIt() {
    List<VirtualDevice> devices = fleet.foundOfflineGroups(1_000);
    VirtualDevice last = devices.get(devices.size() - 1);
    fleet.waitUntil(() -> host.sessions.countSessions() == 0);
    host.queueDelayMillis = LONG_DELAY_MILLIS;
    devices.forEach(VirtualDevice::start);
    last.writeText("second");
    fleet.scheduler.advanceTime(50);

    VirtualDevice joiner = devices.get(0).startJoiner();
    fleet.scheduler.advanceTime(250);

    assertThat(joiner.replica.getStatus().state()).isEqualTo(JoinState.WRITABLE);
    fleet.scheduler.advanceTime(200);
    assertThat(countRefusals("join")).isZero();
    assertThat(countRefusals("reconnect")).isGreaterThan(800);
    assertThat(host.sessions.countSessions()).isLessThan(200);
    assertThat(host.service.isReady()).isFalse();

    fleet.waitUntil(
        () -> devices.stream().allMatch(device -> device.replica.getStatus().caughtUp()));
    last.awaitReplicated();
    assertThat(countRefusals("reconnect")).isLessThan(5.0 * devices.size());

    host.queueDelayMillis = 0;
    devices.forEach(VirtualDevice::stop);
    joiner.stop();
    fleet.waitUntil(() -> host.readGauge("dundb.loaded.groups") == 0);
    assertThat(host.service.isReady()).isTrue();
    assertThat(host.readGauge("dundb.pending.requests")).isZero();
    fleet.waitUntil(() -> host.transport.getSocketCount() == 0);
  }

  @Test
  void commitsOfConnectedDevicesWaitAndAreNeverRefused() {
    List<VirtualDevice> devices = fleet.foundOfflineGroups(300);
    devices.forEach(VirtualDevice::start);
    fleet.scheduler.advanceTime(5_000);
    host.queueDelayMillis = LONG_DELAY_MILLIS;

    for (int index = 0; index < 5; index++) {
      for (VirtualDevice device : devices) {
        device.writeText("commit " + index);
      }
      fleet.scheduler.advanceTime(30);
    }

    assertThat(
            host.meters.get("dundb.admission.waiting").tag("class", "established").gauge().value())
        .isBetween(250.0, 300.0);
    devices.forEach(VirtualDevice::awaitReplicated);
    assertThat(countRefusals("established") + countRefusals("reconnect")).isZero();
    assertThat(devices.get(299).startJoiner().awaitWritable().texts).hasSize(6);
  }

  @Test
  void streamWhoseDeviceHasGivenUpNeverStarts() {
    AdmissionController controller =
        new AdmissionController(
            fleet.environment,
            new LoadSignals(() -> LONG_DELAY_MILLIS, () -> 0, 1),
            new AdmissionController.FleetState() {});
    fleet.scheduler.advanceTime(10);
    List<Boolean> started = new ArrayList<>();

    for (boolean hasWrite : List.of(false, true)) {
      AdmissionGate gate = new AdmissionGate(controller, fleet.scheduler);
      gate.openStream(
          WorkClass.RECONNECT,
          () -> {
            started.add(hasWrite);
            return Channel.createIgnoringListener();
          });
      if (hasWrite) {
        gate.onMessage(ByteString.EMPTY);
      }
      gate.onClose(StreamListener.CLOSED_BY_PEER);
    }
    fleet.scheduler.advanceTime(100);

    assertThat(started).containsExactly(true);
  }

  private double countRefusals(String label) {
    return host.meters
        .get("dundb.admission.refusals")
        .tag("class", label)
        .functionCounter()
        .count();
  }
}
