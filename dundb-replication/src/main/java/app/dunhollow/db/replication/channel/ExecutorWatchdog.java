package app.dunhollow.db.replication.channel;

import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.replication.Machine;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes tasks to a group's executor, and detects when that completes none, as during an open
 * transaction or on a hung disk. The network threads keep answering pings, so no peer would notice.
 * Thread-safe.
 */
public final class ExecutorWatchdog implements Executor {
  private static final long TIMEOUT_MILLIS = 2_000;

  /** The checks of all groups run at multiples of this, and so share their wake-ups. */
  private static final long CHECK_GRANULARITY_MILLIS = 50;

  private final SerialExecutor executor;
  private final Clock clock;
  private final Scheduler networkScheduler;
  private final Consumer<Boolean> onBlockedChanged;
  private int pendingTaskCount;
  private long deadlineMillis;
  private boolean checkScheduled;
  private boolean blocked;

  /** {@code onBlockedChanged} is called on any thread, and must not block. */
  public ExecutorWatchdog(
      SerialExecutor executor, Machine machine, Consumer<Boolean> onBlockedChanged) {
    this.executor = executor;
    this.onBlockedChanged = onBlockedChanged;
    clock = machine.environment().clock();
    // A hung disk can block every thread of the groups' own scheduler.
    networkScheduler = machine.network().getScheduler();
  }

  @Override
  public void execute(Runnable task) {
    recordQueuedTask();
    executor.execute(() -> runTask(task));
  }

  /**
   * Calls {@code operation}, and runs no other task until {@code continuation} has handled the
   * failure or null that the operation passes to its argument. Call it only from a task.
   */
  public void awaitOperation(
      Consumer<Consumer<@Nullable RuntimeException>> operation,
      Consumer<@Nullable RuntimeException> continuation) {
    recordQueuedTask();
    executor.suspend();
    boolean started = false;
    try {
      operation.accept(
          failure -> executor.resume(() -> runTask(() -> continuation.accept(failure))));
      started = true;
    } finally {
      if (!started) {
        executor.resume(this::recordCompletedTask);
      }
    }
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } finally {
      recordCompletedTask();
    }
  }

  /** Forgets the pending tasks, since an Error can lose one after it was counted. */
  public synchronized void reset() {
    pendingTaskCount = 0;
    checkScheduled = false;
  }

  private synchronized void recordQueuedTask() {
    if (pendingTaskCount++ == 0) {
      restartTimeout();
    }
  }

  private synchronized void recordCompletedTask() {
    if (blocked) {
      blocked = false;
      onBlockedChanged.accept(false);
    }
    pendingTaskCount = Math.max(0, pendingTaskCount - 1);
    if (pendingTaskCount > 0) {
      restartTimeout();
    }
  }

  private void restartTimeout() {
    deadlineMillis = clock.getMonotonicMillis() + TIMEOUT_MILLIS;
    if (!checkScheduled) {
      scheduleCheck(TIMEOUT_MILLIS);
    }
  }

  private void scheduleCheck(long delayMillis) {
    checkScheduled = true;
    long roundingMillis =
        Math.floorMod(-clock.getMonotonicMillis() - delayMillis, CHECK_GRANULARITY_MILLIS);
    networkScheduler.schedule(delayMillis + roundingMillis, this::checkProgress);
  }

  private synchronized void checkProgress() {
    checkScheduled = false;
    if (pendingTaskCount == 0) {
      return;
    }
    long remainingMillis = deadlineMillis - clock.getMonotonicMillis();
    if (remainingMillis > 0) {
      scheduleCheck(remainingMillis);
    } else {
      blocked = true;
      onBlockedChanged.accept(true);
    }
  }
}
