package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.transport.wire.DialPurpose;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** What the devices of a slow or returning host ask of the fleet. */
class HostFailoverTest {
  private final VirtualFleet fleet = new VirtualFleet(3);
  private final VirtualFleet.VirtualHost host = fleet.hosts.get(0);

  @Test
  void writerLeavesAnUpstreamWhoseTasksAreSlow() {
    VirtualDevice device = startDevicesOfHost(12).get(0);
    host.setTaskDelayMillis(1_500);

    device.writeText("second");

    assertThat(fleet.scheduler.runUntil(() -> device.replica.getStatus().replicated(), 2_500))
        .isTrue();
  }

  @Test
  void lostHostCostsEachOfItsDevicesOneSessionAndOtherDevicesNone() {
    List<VirtualDevice> devices = fleet.foundOfflineGroups(60);
    devices.forEach(VirtualDevice::start);
    fleet.scheduler.advanceTime(30_000);
    long sessionCount = countReconnects();

    fleet.network.isolateMachine(host.transport);
    fleet.scheduler.advanceTime(10_000);

    assertThat(devices).allMatch(device -> device.replica.getStatus().caughtUp());
    assertThat(countReconnects() - sessionCount)
        .isEqualTo(devices.stream().filter(this::prefersHost).count());
  }

  @Test
  void optionalHandshakesAreAdmittedAtAFixedRate() {
    AtomicInteger startedCount = new AtomicInteger();

    for (int millis = 0; millis < 3_000; millis++) {
      for (int index = 0; index < 10; index++) {
        host.service
            .getHandshakeAdmission()
            .submitHandshake(
                DialPurpose.DIAL_PURPOSE_OPTIONAL,
                startedCount::incrementAndGet,
                retryAfterMillis -> {});
      }
      fleet.scheduler.advanceTime(1);
    }

    // The first second's worth passes as a burst.
    assertThat(startedCount).hasValue(4 * AdmissionController.OPTIONAL_HANDSHAKES_PER_SECOND);
    assertThat(host.service.isReady()).isTrue();
  }

  private List<VirtualDevice> startDevicesOfHost(int groupCount) {
    List<VirtualDevice> devices =
        fleet.foundOfflineGroups(groupCount).stream().filter(this::prefersHost).toList();
    devices.forEach(VirtualDevice::start);
    fleet.scheduler.advanceTime(30_000);
    return devices;
  }

  private boolean prefersHost(VirtualDevice device) {
    return fleet.listOwners(device.groupId).get(0).equals(host);
  }

  private long countReconnects() {
    return fleet.hosts.stream()
        .mapToLong(each -> each.meters.get("dundb.reconnect.latency").timer().count())
        .sum();
  }
}
