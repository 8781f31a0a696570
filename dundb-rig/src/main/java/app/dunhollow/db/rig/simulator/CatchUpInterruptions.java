package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.staging.MergeStaging;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Lets a device write or crash between two slices of a snapshot's verification or staged merge. The
 * slices take no virtual time, so no step of the workload falls between them by chance.
 */
final class CatchUpInterruptions {
  private static final int MAX_SKIPPED_TASK_COUNT = 12;
  private static final int CRASH_PERCENT = 30;
  private static final int MAX_STAGING_INTERRUPTION_COUNT = 4;

  private final World world;

  /** Null while a scenario allows no further write. */
  private @Nullable RowWorkload rows;

  private @Nullable SimulatedDevice verifyingDevice;
  private @Nullable MergeStaging staging;

  CatchUpInterruptions(World world) {
    this.world = world;
  }

  void setWorkload(@Nullable RowWorkload newRows) {
    rows = newRows;
  }

  void recordVerificationStart(SimulatedDevice device, MergeStaging deviceStaging) {
    verifyingDevice = device;
    staging = deviceStaging;
    if (world.features.containsKey(Feature.STAGED_MERGES)) {
      deviceStaging.setMinStagedBytes(1);
    }
  }

  /** Runs the tasks of the next {@code durationMillis}. A heal's budget allows for no crash. */
  void advanceTime(long durationMillis, boolean mayCrash) {
    Choices choices = world.features.get(Feature.INTERRUPTED_CATCH_UP);
    Choices stagingChoices = world.features.get(Feature.STAGED_MERGES);
    RowWorkload workload = rows;
    long endMillis = world.scheduler.getMonotonicMillis() + durationMillis;
    verifyingDevice = null;
    while (world.scheduler.runUntil(
        () ->
            (choices != null || stagingChoices != null)
                && workload != null
                && verifyingDevice != null,
        endMillis - world.scheduler.getMonotonicMillis())) {
      SimulatedDevice device = requireNonNull(verifyingDevice);
      MergeStaging deviceStaging = requireNonNull(staging);
      if (choices != null) {
        interruptDevice(device, requireNonNull(workload), choices, mayCrash);
      }
      if (stagingChoices != null && world.scheduler.runUntil(deviceStaging::isMerging, 0)) {
        for (int count = stagingChoices.drawInt(0, MAX_STAGING_INTERRUPTION_COUNT);
            count > 0 && deviceStaging.isMerging();
            count--) {
          world.trace.countState(RareState.INTERRUPTED_STAGED_MERGE);
          interruptDevice(device, requireNonNull(workload), stagingChoices, mayCrash);
        }
      }
      verifyingDevice = null;
    }
  }

  private void interruptDevice(
      SimulatedDevice device, RowWorkload workload, Choices choices, boolean mayCrash) {
    AtomicInteger taskCount = new AtomicInteger(choices.drawInt(0, MAX_SKIPPED_TASK_COUNT));
    // The timeout is reached once no task is due, and so after the verification's last slice.
    if (!world.scheduler.runUntil(() -> taskCount.getAndDecrement() == 0, 0)
        || !device.isResponsive()) {
      return;
    }
    if (mayCrash && choices.drawPercent(CRASH_PERCENT)) {
      world.trace.countState(RareState.CRASH_DURING_SNAPSHOT_CHECK);
      device.getReplicas().forEach(DeviceReplica::observe);
      device.crash();
    } else {
      world.trace.countState(RareState.WRITE_DURING_SNAPSHOT_CHECK);
      workload.writeInEachGroup(device);
    }
  }
}
