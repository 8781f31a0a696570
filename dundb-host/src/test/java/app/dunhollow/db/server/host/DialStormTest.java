package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.transport.virtual.Impairments;
import app.dunhollow.db.transport.virtual.VirtualLink;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What each production device costs three hosts in a fault, in packets, sockets and sessions. */
class DialStormTest {
  private static final Logger LOG = LoggerFactory.getLogger(DialStormTest.class);
  private static final int DEVICE_COUNT = 120;
  private static final Impairments LOSSY = new Impairments(0.15, 1, 0, 0);

  /** Each count is per device. */
  private record Cost(
      double upPackets, double upBytes, double downPackets, double sockets, double streams) {
    Cost subtract(Cost earlier) {
      return new Cost(
          upPackets - earlier.upPackets,
          upBytes - earlier.upBytes,
          downPackets - earlier.downPackets,
          sockets - earlier.sockets,
          streams - earlier.streams);
    }
  }

  private final VirtualFleet fleet = new VirtualFleet(3);
  private List<VirtualDevice> devices = List.of();

  @ParameterizedTest
  @CsvSource({"20000, 0.05, 6.5", "120000, 1.1, 10"})
  void outageCostsOnePacketAtATimeAndOnlyALongOneANewSession(
      int outageMillis, double maxStreamCount, double maxPacketCount) {
    connectDevices(DEVICE_COUNT);
    Cost first =
        measureCost(
            () -> {
              forEachLink(
                  fleet.hosts,
                  (device, host) -> fleet.network.cutLinks(device.transport, host.transport));
              fleet.scheduler.advanceTime(10_000);
            });
    Cost later = measureCost(() -> fleet.scheduler.advanceTime(outageMillis - 10_000));
    double openSocketCount = averageOverDevices(device -> device.transport.getSocketCount());
    long[] healMillis = new long[1];
    Cost heal = measureCost(() -> healMillis[0] = healAndAwaitDevices());

    assertThat(first.upPackets).isLessThan(19);
    assertThat(later.upPackets / (outageMillis / 1_000.0 - 10)).isLessThan(1.3);
    assertThat(later.upBytes / (outageMillis / 1_000.0 - 10)).isLessThan(50);
    assertThat(openSocketCount).isLessThan(5.5);
    assertThat(healMillis[0]).isLessThan(1_300);
    assertThat(heal.streams).isLessThan(maxStreamCount);
    assertThat(heal.upPackets + heal.downPackets).isLessThan(maxPacketCount);
  }

  @Test
  void overloadedHostsAdmitAStormAtTheirRateWithFewRefusals() {
    connectDevices(900);
    forEachLink(
        fleet.hosts, (device, host) -> fleet.network.cutLinks(device.transport, host.transport));
    fleet.scheduler.advanceTime(60_000);
    fleet.hosts.forEach(host -> host.queueDelayMillis = 1_000);
    long[] healMillis = new long[1];
    Cost heal = measureCost(() -> healMillis[0] = healAndAwaitDevices());

    // Each host admits 300 handshakes and streams a second, and has about 300 devices.
    assertThat(healMillis[0]).isLessThan(6_500);
    assertThat(heal.streams).isLessThan(1.1);
    assertThat(heal.upPackets + heal.downPackets).isLessThan(22);
  }

  @Test
  void lostHostAndItsReturnMoveEachOfItsDevicesOnce() {
    connectDevices(DEVICE_COUNT);
    Cost idle = measureCost(() -> fleet.scheduler.advanceTime(30_000));
    Cost loss =
        measureCost(
            () -> {
              fleet.network.isolateMachine(fleet.hosts.get(0).transport);
              fleet.scheduler.advanceTime(30_000);
            });
    Cost heal =
        measureCost(
            () -> {
              fleet.network.healAllLinks();
              fleet.scheduler.advanceTime(30_000);
            });

    assertThat(loss.streams).isLessThan(0.45);
    assertThat(loss.upPackets - idle.upPackets).isLessThan(17);
    assertThat(heal.streams).isLessThan(0.45);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 2", "1, 3", "12, 1", "12, 2", "12, 3"})
  void keptSessionIsCaughtUpOnlyAfterItsBacklogDespiteLoss(int commitCount, int lossSeed) {
    connectDevices(lossSeed);
    VirtualDevice writer = devices.get(0);
    VirtualDevice reader = writer.startJoiner().awaitWritable();
    fleet.scheduler.advanceTime(40_000);
    devices = List.of(reader);
    double streamCount = readCost().streams;
    forEachLink(
        fleet.hosts, (device, host) -> fleet.network.cutLinks(device.transport, host.transport));
    for (int index = 0; index < commitCount; index++) {
      writer.writeText(index + "x".repeat(150));
    }
    fleet.scheduler.advanceTime(20_000);
    reader.writeText("offline");
    assertThat(reader.replica.getStatus().caughtUp()).isFalse();
    forEachLink(
        fleet.hosts,
        (device, host) ->
            fleet.network.getLink(host.transport, device.transport).setImpairments(LOSSY));

    fleet.network.healAllLinks();

    assertThat(fleet.scheduler.runUntil(() -> reader.replica.getStatus().caughtUp(), 10_000))
        .isTrue();
    assertThat(reader.texts).containsAll(writer.texts);
    reader.awaitReplicated();
    assertThat(readCost().streams).isEqualTo(streamCount);
  }

  @Test
  void hostThatKeepsItsMajorityTellsItsDevicesOfALossGradually() {
    connectDevices(1_500);
    VirtualFleet.VirtualHost survivor = fleet.hosts.get(1);
    devices =
        devices.stream()
            .filter(device -> fleet.listOwners(device.groupId).get(0).equals(survivor))
            .toList();
    VirtualFleet.VirtualHost lost = fleet.hosts.get(0);
    ToLongFunction<VirtualDevice> hasDialedLostHost =
        device ->
            Math.min(1, fleet.network.getLink(device.transport, lost.transport).getPacketCount());

    fleet.network.isolateMachine(lost.transport);
    fleet.waitUntil(() -> averageOverDevices(hasDialedLostHost) > 0);
    fleet.scheduler.advanceTime(100);

    assertThat(averageOverDevices(hasDialedLostHost)).isLessThan(0.5);
    fleet.scheduler.advanceTime(3_000);
    assertThat(averageOverDevices(hasDialedLostHost)).isOne();
  }

  private void connectDevices(int count) {
    fleet.hosts.forEach(host -> host.sessions.followPeerModes());
    devices = fleet.foundOfflineGroups(count);
    for (VirtualDevice device : devices) {
      device.start();
      fleet.scheduler.advanceTime(7);
    }
    fleet.scheduler.advanceTime(40_000);
  }

  /** Returns the milliseconds until every device has caught up, and then waits for a second. */
  private long healAndAwaitDevices() {
    long startMillis = fleet.scheduler.getMonotonicMillis();
    fleet.network.healAllLinks();
    while (!devices.stream().allMatch(device -> device.replica.getStatus().caughtUp())) {
      assertThat(fleet.scheduler.getMonotonicMillis() - startMillis).isLessThan(60_000);
      fleet.scheduler.advanceTime(50);
    }
    long healMillis = fleet.scheduler.getMonotonicMillis() - startMillis;
    fleet.scheduler.advanceTime(1_000);
    return healMillis;
  }

  private void forEachLink(
      List<VirtualFleet.VirtualHost> hosts,
      BiConsumer<VirtualDevice, VirtualFleet.VirtualHost> action) {
    devices.forEach(device -> hosts.forEach(host -> action.accept(device, host)));
  }

  private Cost measureCost(Runnable action) {
    Cost before = readCost();
    action.run();
    Cost cost = readCost().subtract(before);
    LOG.info("{}", cost);
    return cost;
  }

  private Cost readCost() {
    return new Cost(
        averageOverLinks(true, VirtualLink::getPacketCount),
        averageOverLinks(true, VirtualLink::getByteCount),
        averageOverLinks(false, VirtualLink::getPacketCount),
        averageOverDevices(device -> device.transport.getDialCount()),
        fleet.hosts.stream()
                .mapToDouble(host -> host.meters.get("dundb.reconnect.latency").timer().count())
                .sum()
            / devices.size());
  }

  private double averageOverLinks(boolean upward, ToLongFunction<VirtualLink> count) {
    return averageOverDevices(
        device ->
            fleet.hosts.stream()
                .map(
                    host ->
                        upward
                            ? fleet.network.getLink(device.transport, host.transport)
                            : fleet.network.getLink(host.transport, device.transport))
                .mapToLong(count)
                .sum());
  }

  private double averageOverDevices(ToLongFunction<VirtualDevice> count) {
    return devices.stream().mapToLong(count).average().orElseThrow();
  }
}
