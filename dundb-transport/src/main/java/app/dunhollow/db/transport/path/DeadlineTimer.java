package app.dunhollow.db.transport.path;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.transport.loop.MovableTimer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a task under a lock at the earliest requested time. A later request changes nothing, so the
 * task may run early and must request its next time itself. Callers hold the lock.
 */
public final class DeadlineTimer {
  private static final long RESOLUTION_MICROS = 1_000;

  /** An OutOfMemoryError can lose the scheduled task. */
  private static final long LOST_TIMER_MICROS = 1_000_000;

  private final Environment environment;
  private final Object lock;
  private final Runnable task;
  private @Nullable Cancellable scheduled;
  private long deadlineMicros = Long.MAX_VALUE;
  private long generation;

  public DeadlineTimer(Environment environment, Object lock, Runnable task) {
    this.environment = environment;
    this.lock = lock;
    this.task = task;
  }

  public void runAfter(long delayMicros) {
    runAt(environment.clock().getMonotonicMicros() + delayMicros);
  }

  public void runAt(long timeMicros) {
    if (timeMicros < deadlineMicros) {
      setDeadline(timeMicros);
    } else if (timeMicros - deadlineMicros > LOST_TIMER_MICROS
        && environment.clock().getMonotonicMicros() - deadlineMicros > LOST_TIMER_MICROS) {
      setDeadline(deadlineMicros);
    }
  }

  /** Also postpones the task, because an obsolete deadline would wake a thread. */
  public void moveTo(long timeMicros) {
    if (timeMicros == Long.MAX_VALUE) {
      cancel();
    } else if (timeMicros < deadlineMicros || timeMicros - RESOLUTION_MICROS > deadlineMicros) {
      setDeadline(timeMicros);
    }
  }

  public void cancel() {
    if (scheduled != null) {
      scheduled.cancel();
      scheduled = null;
    }
    deadlineMicros = Long.MAX_VALUE;
    generation++;
  }

  private void setDeadline(long timeMicros) {
    long delayMillis =
        Math.max(0, (timeMicros - environment.clock().getMonotonicMicros() + 999) / 1_000);
    if (!(scheduled instanceof MovableTimer movable && movable.trySetDelay(delayMillis))) {
      cancel();
      scheduled = environment.scheduler().schedule(delayMillis, new Expiry(generation));
    }
    deadlineMicros = timeMicros;
  }

  private final class Expiry implements Runnable {
    private final long expectedGeneration;

    Expiry(long expectedGeneration) {
      this.expectedGeneration = expectedGeneration;
    }

    @Override
    public void run() {
      runTask(expectedGeneration);
    }
  }

  private void runTask(long expectedGeneration) {
    synchronized (lock) {
      if (generation == expectedGeneration) {
        if (!(scheduled instanceof MovableTimer)) {
          scheduled = null;
        }
        deadlineMicros = Long.MAX_VALUE;
        task.run();
      }
    }
  }
}
