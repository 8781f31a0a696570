package app.dunhollow.db.rig.fleetbench.device;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The groups and devices of one loop, and which of those are connected. */
final class Population {
  /** Lets the device's last message arrive, from which the host takes its cursor. */
  private static final long LINGER_MILLIS = 500;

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

  /** Founds the groups of {@code plan}, whose devices are then offline. */
  CompletableFuture<Void> foundGroups(PopulationPlan plan) {
    Map<MachineId, LoadDevice> devices = new LinkedHashMap<>();
    return TaskWindow.runTasks(
            context.loop,
            plan.getGroupCount(),
            concurrency,
            (index, onEnd) -> {
              List<LoadDevice> members = new ArrayList<>();
              for (Identity key : plan.listKeys(index)) {
                members.add(
                    devices.computeIfAbsent(key.getId(), id -> new LoadDevice(context, key)));
              }
              return foundGroup(plan, index, members, onEnd);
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
    CompletableFuture<Void> offline = new CompletableFuture<>();
    return TaskWindow.runTasks(
            context.loop,
            Math.max(0, offlineDevices.size() - skippedCount),
            concurrency,
            (index, onEnd) -> {
              LoadDevice device = offlineDevices.get(index);
              device.connect(
                  null,
                  () -> {
                    context.loop.schedule(LINGER_MILLIS, device::disconnect);
                    onEnd.run();
                  });
              return () -> {
                device.disconnect();
                context.reportFailure("A device of the setup did not connect");
              };
            })
        .thenCompose(
            unused -> {
              context.loop.schedule(2 * LINGER_MILLIS, () -> offline.complete(null));
              return offline;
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
      PopulationPlan plan, int groupIndex, List<LoadDevice> devices, Runnable onEnd) {
    InitialLog log = plan.createLog(groupIndex);
    GroupFounder founder = new GroupFounder(log, devices);
    groups.add(log.group);
    if (plan.isJoined(groupIndex)) {
      joinedGroups.add(log.group);
    }
    if (plan.isImported(groupIndex)) {
      founder.markImported();
      context.loop.execute(onEnd);
    } else {
      founder.uploadGroup(onEnd);
    }
    return () -> {
      if (!founder.cancelUpload()) {
        context.reportFailure("A group of the setup was not replicated");
      }
    };
  }
}
