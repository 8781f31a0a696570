package app.dunhollow.db.rig.fleetbench.device;

import app.dunhollow.db.replication.fleet.FleetCredential;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The groups and devices of one loop, and which of those are connected. */
final class Population {
  private static final int SMALL_GROUP_BYTES = 1_024;

  /** Lets the device's last message arrive, from which the host takes its cursor. */
  private static final long LINGER_MILLIS = 5;

  private static final long POLL_INTERVAL_MILLIS = 100;

  final List<LoadGroup> groups = new ArrayList<>();
  final List<LoadGroup> joinedGroups = new ArrayList<>();

  /** The busiest writer first. */
  final List<LoadDevice> onlineDevices = new ArrayList<>();

  final List<LoadDevice> offlineDevices = new ArrayList<>();

  private final ShardContext context;
  private final int concurrency;

  /** {@code concurrency} limits the sessions that the setup starts at once. */
  Population(ShardContext context, int concurrency) {
    this.context = context;
    this.concurrency = concurrency;
  }

  /** Founds {@code groupCount} groups, whose devices are then offline. */
  CompletableFuture<Void> foundGroups(FleetCredential credential, int groupCount) {
    List<int[]> deviceIndexes = assignDevices(groupCount);
    Map<Integer, LoadDevice> devices = new HashMap<>();
    return TaskWindow.runTasks(
            context.loop,
            groupCount,
            concurrency,
            (index, onEnd) -> {
              List<LoadDevice> members = new ArrayList<>();
              for (int deviceIndex : deviceIndexes.get(index)) {
                members.add(devices.computeIfAbsent(deviceIndex, key -> new LoadDevice(context)));
              }
              boolean joined =
                  joinedGroups.size() * 100.0 < (index + 1) * context.options.joinedPercent;
              return foundGroup(credential, members, joined, onEnd);
            })
        .thenRun(
            () -> {
              offlineDevices.addAll(devices.values());
              Collections.shuffle(offlineDevices, context.random);
            });
  }

  /**
   * Connects the offline devices once, so that they and their hosts have cursors, except for the
   * {@code skippedCount} that {@link #setOnlineCount} takes first.
   */
  CompletableFuture<Void> createCursors(int skippedCount) {
    return TaskWindow.runTasks(
        context.loop,
        Math.max(0, offlineDevices.size() - skippedCount),
        concurrency,
        (index, onEnd) -> {
          LoadDevice device = offlineDevices.get(index);
          device.connect(
              null,
              () ->
                  context.loop.schedule(
                      LINGER_MILLIS,
                      () -> {
                        device.disconnect();
                        onEnd.run();
                      }));
          return () -> {
            device.disconnect();
            context.reportFailure("A device of the setup did not connect");
          };
        });
  }

  /** Connects or disconnects devices, until {@code totalCount} are online. */
  CompletableFuture<Void> setOnlineCount(int totalCount) {
    while (onlineDevices.size() > totalCount) {
      disconnectWhenReplicated(onlineDevices.remove(onlineDevices.size() - 1));
    }
    int addedCount = totalCount - onlineDevices.size();
    if (addedCount > offlineDevices.size()) {
      context.reportFailure("A thread has too few devices for online; increase --groups");
    }
    return TaskWindow.runTasks(
        context.loop,
        Math.min(addedCount, offlineDevices.size()),
        concurrency,
        (index, onEnd) -> {
          LoadDevice device = offlineDevices.remove(offlineDevices.size() - 1);
          onlineDevices.add(device);
          device.connect(null, onEnd);
          return () -> context.reportFailure("A device that should be online did not connect");
        });
  }

  /** Removes a random device from the offline ones, or returns null if there is none. */
  @Nullable LoadDevice takeOfflineDevice() {
    if (offlineDevices.isEmpty()) {
      return null;
    }
    int lastIndex = offlineDevices.size() - 1;
    Collections.swap(offlineDevices, context.random.nextInt(lastIndex + 1), lastIndex);
    return offlineDevices.remove(lastIndex);
  }

  /** Keeps {@code device} online instead of a random other one, unless that is still writing. */
  void replaceOnlineDevice(LoadDevice device) {
    int index = onlineDevices.isEmpty() ? -1 : context.random.nextInt(onlineDevices.size());
    disconnectDevice(
        index < 0 || onlineDevices.get(index).hasUnreplicatedEntries()
            ? device
            : onlineDevices.set(index, device));
  }

  void disconnectDevice(LoadDevice device) {
    device.disconnect();
    offlineDevices.add(device);
  }

  private void disconnectWhenReplicated(LoadDevice device) {
    if (device.hasUnreplicatedEntries()) {
      context.loop.schedule(POLL_INTERVAL_MILLIS, () -> disconnectWhenReplicated(device));
    } else {
      disconnectDevice(device);
    }
  }

  private Runnable foundGroup(
      FleetCredential credential, List<LoadDevice> devices, boolean joined, Runnable onEnd) {
    int contentBytes =
        context.options.groupBytes > 0
            ? context.options.groupBytes
            : TargetDistributions.drawContentBytes(context.random);
    GroupFounder founder =
        new GroupFounder(credential, devices, joined ? contentBytes : SMALL_GROUP_BYTES);
    groups.add(founder.getGroup());
    if (joined) {
      joinedGroups.add(founder.getGroup());
    }
    founder.uploadGroup(onEnd);
    return () -> {
      if (!founder.cancelUpload()) {
        context.reportFailure("A group of the setup was not replicated");
      }
    };
  }

  /** Returns the distinct devices of each group, by index. */
  private List<int[]> assignDevices(int groupCount) {
    PopulationOptions options = context.options;
    Random random = context.random;
    int[] sizes = new int[groupCount];
    Arrays.setAll(
        sizes,
        index ->
            options.groupSize > 0 ? options.groupSize : TargetDistributions.drawGroupSize(random));
    int membershipCount = Arrays.stream(sizes).sum();
    List<Integer> memberships = new ArrayList<>();
    for (int deviceIndex = 0; memberships.size() < membershipCount; deviceIndex++) {
      int count =
          options.groupsPerDevice > 0
              ? options.groupsPerDevice
              : TargetDistributions.drawGroupsPerDevice(random);
      memberships.addAll(Collections.nCopies(count, deviceIndex));
    }
    Collections.shuffle(memberships, random);
    Iterator<Integer> iterator = memberships.iterator();
    return Arrays.stream(sizes)
        .mapToObj(size -> IntStream.generate(iterator::next).limit(size).distinct().toArray())
        .toList();
  }
}
