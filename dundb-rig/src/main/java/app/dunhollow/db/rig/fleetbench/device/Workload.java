package app.dunhollow.db.rig.fleetbench.device;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.runtime.Cancellable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Starts the operations of one loop at Poisson-distributed times, whether or not earlier ones have
 * ended.
 */
final class Workload {
  private static final int CLASSROOM_DEVICE_COUNT = 300;

  /** A classroom fills within this time, and each joiner stays connected for as long. */
  private static final int CLASSROOM_SECONDS = 60;

  private final ShardContext context;
  private final Population population;

  /** The remaining joins of each classroom that is filling. */
  private final Map<LoadGroup, Integer> classrooms = new HashMap<>();

  private final List<LoadGroup> classroomGroups = new ArrayList<>();
  private final Set<LoadDevice> lingeringDevices = new HashSet<>();
  private int pendingCount;

  Workload(ShardContext context, Population population) {
    this.context = context;
    this.population = population;
  }

  /** Schedules {@code load} between two values of {@link System#nanoTime}. */
  void startLoad(Load load, long startNanos, long endNanos) {
    int timeoutMillis = load.timeoutMillis();
    scheduleArrivals(
        load.joinRate(),
        startNanos,
        endNanos,
        nanos -> joinGroup(drawJoinedGroup(), nanos, timeoutMillis, false));
    scheduleArrivals(
        load.classroomJoinRate(),
        startNanos,
        endNanos,
        nanos -> joinGroup(drawClassroom(load.classroomJoinRate()), nanos, timeoutMillis, true));
    scheduleArrivals(
        load.reconnectRate(), startNanos, endNanos, nanos -> reconnectDevice(nanos, timeoutMillis));
    scheduleArrivals(
        load.commitRate(), startNanos, endNanos, nanos -> commitWrite(nanos, timeoutMillis));
  }

  /** Returns the number of operations that have neither ended nor been abandoned. */
  int getPendingCount() {
    return pendingCount;
  }

  void disconnectJoiners() {
    lingeringDevices.forEach(population::disconnectDevice);
    lingeringDevices.clear();
  }

  private void scheduleArrivals(
      double rate, long previousNanos, long endNanos, LongConsumer action) {
    if (rate == 0) {
      return;
    }
    long firstNanos = previousNanos + drawGapNanos(rate);
    new Runnable() {
      private long nextNanos = firstNanos;

      @Override
      public void run() {
        long nowNanos = System.nanoTime();
        // A late loop takes turns with its packets.
        for (int count = 0; count < 64 && nextNanos < endNanos && nextNanos <= nowNanos; count++) {
          long scheduledNanos = nextNanos;
          nextNanos += drawGapNanos(rate);
          context.loop.execute(() -> action.accept(scheduledNanos));
        }
        if (nextNanos < endNanos) {
          context.loop.schedule(TimeUnit.NANOSECONDS.toMillis(nextNanos - nowNanos), this);
        }
      }
    }.run();
  }

  private long drawGapNanos(double rate) {
    return (long) (context.random.nextExponential() / rate * 1e9);
  }

  private LoadGroup drawJoinedGroup() {
    List<LoadGroup> groups = population.joinedGroups;
    if (groups.isEmpty()) {
      throw new IllegalStateException("A thread has no group to join; increase --joined-percent");
    }
    return groups.get(context.random.nextInt(groups.size()));
  }

  private LoadGroup drawClassroom(double joinRate) {
    if (classroomGroups.size() < joinRate * CLASSROOM_SECONDS / CLASSROOM_DEVICE_COUNT) {
      LoadGroup group = drawJoinedGroup();
      if (classrooms.putIfAbsent(group, CLASSROOM_DEVICE_COUNT) == null) {
        classroomGroups.add(group);
      }
    }
    LoadGroup group = classroomGroups.get(context.random.nextInt(classroomGroups.size()));
    if (classrooms.compute(group, (key, count) -> count == null || count == 1 ? null : count - 1)
        == null) {
      classroomGroups.remove(group);
    }
    return group;
  }

  /** Runs the main job on a new device, which is later one of the offline devices. */
  private void joinGroup(LoadGroup group, long scheduledNanos, int timeoutMillis, boolean lingers) {
    OperationLog.Operation join =
        context.operations.startOperation(OperationKind.JOIN, scheduledNanos, timeoutMillis);
    LoadDevice device = new LoadDevice(context, Identity.generate(context.random));
    LoadMember member = new LoadMember(device, group, true);
    Cancellable timeout = startTimeout(scheduledNanos, timeoutMillis, device::disconnect);
    device.connect(
        join,
        () -> {
          long nowNanos = System.nanoTime();
          join.finish(nowNanos, context.conditions.computeJoinBudgetMillis(group.contentBytes));
          OperationLog.Operation write =
              context.operations.startOperation(OperationKind.FIRST_WRITE, nowNanos, timeoutMillis);
          timeout.cancel();
          Cancellable writeTimeout = startTimeout(nowNanos, timeoutMillis, device::disconnect);
          member.commitWrite(
              nowNanos,
              () -> {
                write.finish(System.nanoTime());
                writeTimeout.cancel();
                disconnectJoiner(device, lingers);
              });
        });
  }

  private void disconnectJoiner(LoadDevice device, boolean lingers) {
    if (!lingers) {
      population.disconnectDevice(device);
      return;
    }
    lingeringDevices.add(device);
    context.loop.schedule(
        TimeUnit.SECONDS.toMillis(CLASSROOM_SECONDS),
        () -> {
          if (lingeringDevices.remove(device)) {
            population.disconnectDevice(device);
          }
        });
  }

  private void reconnectDevice(long scheduledNanos, int timeoutMillis) {
    OperationLog.Operation reconnect =
        context.operations.startOperation(OperationKind.RECONNECT, scheduledNanos, timeoutMillis);
    LoadDevice device = population.takeOfflineDevice();
    if (device == null) {
      throw new IllegalStateException("A thread has no offline device; increase --groups");
    }
    Cancellable timeout =
        startTimeout(scheduledNanos, timeoutMillis, () -> population.disconnectDevice(device));
    device.connect(
        reconnect,
        () -> {
          reconnect.finish(System.nanoTime());
          timeout.cancel();
          population.replaceOnlineDevice(device);
        });
  }

  private void commitWrite(long scheduledNanos, int timeoutMillis) {
    OperationLog.Operation commit =
        context.operations.startOperation(OperationKind.COMMIT, scheduledNanos, timeoutMillis);
    List<LoadDevice> devices = population.onlineDevices;
    if (devices.isEmpty()) {
      // The next phase has begun.
      commit.discard();
      return;
    }
    List<LoadMember> members =
        devices.get(TargetDistributions.drawWriterIndex(context.random, devices.size())).members;
    Cancellable timeout = startTimeout(scheduledNanos, timeoutMillis, () -> {});
    members
        .get(context.random.nextInt(members.size()))
        .commitWrite(
            scheduledNanos,
            () -> {
              commit.finish(System.nanoTime());
              timeout.cancel();
            });
  }

  /** The operation is pending until the result is cancelled, or {@code onTimeout} has run. */
  private Cancellable startTimeout(long scheduledNanos, int timeoutMillis, Runnable onTimeout) {
    pendingCount++;
    Cancellable pending = Cancellable.forAction(() -> pendingCount--);
    Cancellable timer =
        context.loop.schedule(
            timeoutMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - scheduledNanos),
            () -> {
              pending.cancel();
              onTimeout.run();
            });
    return () -> {
      pending.cancel();
      timer.cancel();
    };
  }
}
