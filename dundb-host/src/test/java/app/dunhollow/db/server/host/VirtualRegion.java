package app.dunhollow.db.server.host;

import app.dunhollow.db.replication.JoinState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Three hosts, one per zone, and production devices with a region's rates of joins, reconnects and
 * commits per connected device. Operations start whether or not earlier ones have ended.
 */
final class VirtualRegion {
  static final int CONNECTED_DEVICE_COUNT = 300;
  static final long TIMEOUT_MILLIS = 15_000;

  /** A region has 7,500 reconnects and as many commits a second for 550,000 connected devices. */
  private static final long RECONNECT_INTERVAL_MILLIS =
      1_000L * 550 * 2 / 15 / CONNECTED_DEVICE_COUNT;

  /** With classrooms, at half of the peak. */
  private static final long JOIN_INTERVAL_MILLIS = RECONNECT_INTERVAL_MILLIS * 15 / 2;

  private static final long POLL_INTERVAL_MILLIS = 100;

  /**
   * The operations that started in one interval.
   *
   * @param latenciesMillis has {@link #TIMEOUT_MILLIS} for an unfinished one
   */
  record Interval(List<Long> latenciesMillis, double packetsPerDeviceSecond) {
    long getPercentileMillis(int percent) {
      return latenciesMillis.stream()
          .sorted()
          .skip((latenciesMillis.size() - 1L) * percent / 100)
          .findFirst()
          .orElseThrow();
    }

    double getUnfinishedFraction() {
      return latenciesMillis.stream().filter(millis -> millis >= TIMEOUT_MILLIS).count()
          / (double) latenciesMillis.size();
    }
  }

  final VirtualFleet fleet = new VirtualFleet(3, true);
  private final List<VirtualDevice> onlineDevices = new ArrayList<>();
  private final Set<VirtualDevice> startedDevices = new LinkedHashSet<>();
  private final Queue<VirtualDevice> offlineDevices = new ArrayDeque<>();
  private final List<VirtualFleet.VirtualHost> unreachableHosts = new ArrayList<>();
  private List<Long> latenciesMillis = new ArrayList<>();
  private int commitCount;

  VirtualRegion() {
    fleet.hosts.forEach(host -> host.sessions.followPeerModes());
    fleet.network.setDefaultDelayMillis(50);
    for (VirtualFleet.VirtualHost first : fleet.hosts) {
      for (VirtualFleet.VirtualHost second : fleet.hosts) {
        fleet.network.setDelayMillis(first.transport, second.transport, 1);
      }
    }
    offlineDevices.addAll(fleet.foundOfflineGroups(3 * CONNECTED_DEVICE_COUNT / 2));
    while (onlineDevices.size() < CONNECTED_DEVICE_COUNT) {
      VirtualDevice device = offlineDevices.remove();
      device.start();
      configureLinks(device);
      onlineDevices.add(device);
      fleet.scheduler.advanceTime(50);
    }
    repeatAction(RECONNECT_INTERVAL_MILLIS, this::reconnectDevice);
    repeatAction(RECONNECT_INTERVAL_MILLIS, this::commitWrite);
    repeatAction(JOIN_INTERVAL_MILLIS, this::joinGroup);
    fleet.scheduler.advanceTime(10_000);
  }

  /** Limits the packets that reach each host, for the third of the devices that it serves. */
  void limitHosts(double packetsPerDeviceSecond, long queueMillis) {
    long packetsPerSecond = (long) (packetsPerDeviceSecond * CONNECTED_DEVICE_COUNT / 3);
    fleet.hosts.forEach(
        host -> host.transport.getReceiveQueue().setLimits(packetsPerSecond, queueMillis));
  }

  /** Cuts the first host off from all other machines. */
  void cutZone() {
    unreachableHosts.add(fleet.hosts.get(0));
    fleet.network.isolateMachine(fleet.hosts.get(0).transport);
  }

  /** Cuts all devices off from all hosts. */
  void cutDevices() {
    unreachableHosts.addAll(fleet.hosts);
    startedDevices.forEach(this::cutUnreachableHosts);
  }

  void healLinks() {
    unreachableHosts.clear();
    fleet.network.healAllLinks();
  }

  /** The latencies are complete {@link #TIMEOUT_MILLIS} after this method returns. */
  Interval runInterval(long durationMillis) {
    latenciesMillis = new ArrayList<>();
    long packetCount = countOfferedPackets();
    fleet.scheduler.advanceTime(durationMillis);
    Interval interval =
        new Interval(
            latenciesMillis,
            (countOfferedPackets() - packetCount) * 1e3 / durationMillis / CONNECTED_DEVICE_COUNT);
    latenciesMillis = new ArrayList<>();
    return interval;
  }

  private void reconnectDevice() {
    VirtualDevice device = offlineDevices.remove();
    device.start();
    configureLinks(device);
    measureOperation(
        () -> device.replica.getStatus().caughtUp(),
        () -> {
          onlineDevices.add(device);
          disconnectDevice(
              onlineDevices.stream()
                  .filter(each -> each.replica.getStatus().replicated())
                  .findFirst()
                  .orElse(device));
        },
        () -> disconnectDevice(device));
  }

  private void commitWrite() {
    VirtualDevice device = onlineDevices.get(fleet.random.nextInt(onlineDevices.size()));
    device.writeText("commit " + commitCount++);
    measureOperation(
        () -> !startedDevices.contains(device) || device.replica.getStatus().replicated(),
        () -> {},
        () -> {});
  }

  private void joinGroup() {
    VirtualDevice joiner = offlineDevices.element().startJoiner();
    configureLinks(joiner);
    measureOperation(
        () -> joiner.replica.getStatus().state() == JoinState.WRITABLE,
        () -> fleet.scheduler.schedule(TIMEOUT_MILLIS, () -> stopDevice(joiner)),
        () -> stopDevice(joiner));
  }

  private void disconnectDevice(VirtualDevice device) {
    onlineDevices.remove(device);
    offlineDevices.add(device);
    stopDevice(device);
  }

  private void stopDevice(VirtualDevice device) {
    startedDevices.remove(device);
    device.stop();
  }

  /** A tenth of the devices have no UDP. */
  private void configureLinks(VirtualDevice device) {
    startedDevices.add(device);
    cutUnreachableHosts(device);
    if (device.key.getId().bytes().byteAt(0) % 10 == 0) {
      fleet.hosts.forEach(
          host -> fleet.network.getLink(device.transport, host.transport).blockDatagramsAfter(0));
    }
  }

  private void cutUnreachableHosts(VirtualDevice device) {
    unreachableHosts.forEach(host -> fleet.network.cutLinks(device.transport, host.transport));
  }

  private void measureOperation(BooleanSupplier isFinished, Runnable onFinish, Runnable onTimeout) {
    List<Long> results = latenciesMillis;
    long startMillis = fleet.scheduler.getMonotonicMillis();
    new Runnable() {
      @Override
      public void run() {
        long elapsedMillis = fleet.scheduler.getMonotonicMillis() - startMillis;
        if (elapsedMillis >= TIMEOUT_MILLIS || (elapsedMillis > 0 && isFinished.getAsBoolean())) {
          results.add(elapsedMillis);
          (elapsedMillis >= TIMEOUT_MILLIS ? onTimeout : onFinish).run();
        } else {
          fleet.scheduler.schedule(POLL_INTERVAL_MILLIS, this);
        }
      }
    }.run();
  }

  private void repeatAction(long intervalMillis, Runnable action) {
    fleet.scheduler.schedule(
        intervalMillis,
        () -> {
          action.run();
          repeatAction(intervalMillis, action);
        });
  }

  private long countOfferedPackets() {
    return fleet.hosts.stream()
        .mapToLong(host -> host.transport.getReceiveQueue().getOfferedPacketCount())
        .sum();
  }
}
