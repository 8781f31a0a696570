package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.transport.wire.DialPurpose;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the devices of a slow or returning host ask of the fleet. */
class HostFailoverTest {
  enum Fault {
    SLOW_DISK,
    CUT
  }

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

  @ParameterizedTest
  @EnumSource
  void ownerThatFailsManyAppendsCostsFewSessionsAndStillGetsEveryWrite(Fault fault) {
    List<VirtualDevice> devices =
        fleet.foundOfflineGroups(300).stream().filter(device -> !prefersHost(device)).toList();
    devices.forEach(VirtualDevice::start);
    fleet.scheduler.advanceTime(30_000);
    double loadCount = countOtherEngineLoads();

    switch (fault) {
      case SLOW_DISK -> host.setWriterPaused(true);
      case CUT -> fleet.network.isolateMachine(host.transport);
    }
    devices.forEach(device -> device.writeText("second"));
    fleet.scheduler.advanceTime(200);
    assertThat(devices).allMatch(device -> device.replica.getStatus().replicated());
    fleet.scheduler.advanceTime(2_200);

    // Each of two hosts has a budget, which refills meanwhile, and a session loads both engines.
    assertThat(countOtherEngineLoads() - loadCount)
        .isLessThanOrEqualTo(2 * 2 * 1.25 * MissedAppends.SESSIONS_PER_SECOND);
    host.setWriterPaused(false);
    fleet.network.healAllLinks();
    fleet.awaitSettled(devices);
  }

  @Test
  void ownerThatRefusesManyAppendsFetchesThemWithinSeconds() {
    List<VirtualDevice> devices =
        fleet.foundOfflineGroups(300).stream().filter(device -> !prefersHost(device)).toList();
    devices.forEach(VirtualDevice::start);
    fleet.scheduler.advanceTime(30_000);

    host.storage.full = true;
    devices.forEach(device -> device.writeText("second"));
    fleet.scheduler.advanceTime(200);
    host.storage.full = false;
    fleet.scheduler.advanceTime(8_000);

    assertThat(devices)
        .allMatch(
            device ->
                host.storage
                    .findDigest(device.groupId)
                    .equals(fleet.hosts.get(1).storage.findDigest(device.groupId)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusedDevicesFailOverUnlessTheWholeFleetIsOverloaded(boolean wholeFleet) {
    List<VirtualDevice> devices =
        fleet.foundOfflineGroups(330).stream().filter(this::prefersHost).toList();
    fleet.scheduler.advanceTime(40_000);
    for (VirtualFleet.VirtualHost each : wholeFleet ? fleet.hosts : List.of(host)) {
      each.queueDelayMillis = 1_000;
      each.service
          .getHandshakeAdmission()
          .submitHandshake(
              DialPurpose.DIAL_PURPOSE_JOIN, () -> {}, (retryAfterMillis, fleetWide) -> {});
    }
    fleet.scheduler.advanceTime(2_000);

    devices.forEach(VirtualDevice::start);
    fleet.scheduler.advanceTime(1_000);

    if (wholeFleet) {
      assertThat(fleet.hosts.get(1).meters.get("dundb.admission.refusals").functionCounters())
          .allMatch(counter -> counter.count() == 0);

      fleet.waitUntil(
          () -> devices.stream().allMatch(device -> device.replica.getStatus().caughtUp()));
    }
    assertThat(devices).allMatch(device -> device.replica.getStatus().caughtUp());
  }

  @Test
  void returningOwnerLeavesTheGroupsOfTheOthersOnTheirHeadRecords() {
    List<VirtualDevice> devices =
        fleet.foundOfflineGroups(450).stream().filter(device -> !prefersHost(device)).toList();
    devices.forEach(VirtualDevice::start);
    fleet.scheduler.advanceTime(130_000);
    host.kill();
    fleet.scheduler.advanceTime(10_000);
    devices.forEach(device -> device.writeText("second"));
    fleet.scheduler.advanceTime(10_000);
    double loadCount = countOtherEngineLoads();

    host.start();
    // Its repair then makes no progress.
    host.setWriterPaused(true);
    fleet.waitUntil(() -> fleet.hosts.get(1).service.getPendingRepairCount() > devices.size() / 2);
    devices.forEach(device -> device.writeText("third"));
    fleet.scheduler.advanceTime(500);

    assertThat(devices).allMatch(device -> device.replica.getStatus().replicated());
    assertThat(countOtherEngineLoads() - loadCount).isLessThan(devices.size() / 2.0);
    host.setWriterPaused(false);
    fleet.awaitSettled(devices);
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
                (retryAfterMillis, fleetWide) -> {});
      }
      fleet.scheduler.advanceTime(1);
    }

    // The first second's worth passes as a burst.
    assertThat(startedCount).hasValue(4 * AdmissionController.OPTIONAL_HANDSHAKES_PER_CORE_SECOND);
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

  private double countOtherEngineLoads() {
    return fleet.hosts.stream()
        .skip(1)
        .mapToDouble(each -> each.meters.get("dundb.engine.loads").functionCounter().count())
        .sum();
  }

  private long countReconnects() {
    return fleet.hosts.stream()
        .mapToLong(each -> each.meters.get("dundb.reconnect.latency").timer().count())
        .sum();
  }
}
