package app.dunhollow.db.replication.channel;

import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.replication.Machine;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Passes tasks to a group's executor, and detects when that completes none, as during an open
 * transaction or on a hung disk. The network threads keep answering pings, so no peer would notice.
 * Thread-safe.
 */
public final class ExecutorWatchdog implements Executor {
  private static final long TIMEOUT_MILLIS = 2_000;

  private final Executor executor;
  private final Clock clock;
  private final Scheduler networkScheduler;
  private final Consumer<Boolean> onBlockedChanged;
  private int pendingTaskCount;
  private long deadlineMillis;
  private boolean checkScheduled;
  private boolean blocked;

  /** {@code onBlockedChanged} is called on any thread, and must not block. */
  public ExecutorWatchdog(Executor executor, Machine machine, Consumer<Boolean> onBlockedChanged) {
    this.executor = executor;
    this.onBlockedChanged = onBlockedChanged;
    clock = machine.environment().clock();
    // A hung disk can block every thread of the groups' own scheduler.
    networkScheduler = machine.network().getScheduler();
  }

  @Override
  public void execute(Runnable task) {
    recordQueuedTask();
    executor.execute(
        () -> {
          try {
            task.run();
          } finally {
            recordCompletedTask();
          }
        });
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
    if (--pendingTaskCount > 0) {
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
    networkScheduler.schedule(delayMillis, this::checkProgress);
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
