package app.dunhollow.db.transport.path;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Environment;

/**
 * Runs a task under a lock at the earliest requested time. A later request changes nothing, so the
 * task may run early and must request its next time itself. Callers hold the lock.
 */
public final class DeadlineTimer {
  private static final long RESOLUTION_MICROS = 1_000;

  private final Environment environment;
  private final Object lock;
  private final Runnable task;
  private Cancellable scheduled = () -> {};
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
    if (timeMicros >= deadlineMicros) {
      return;
    }
    cancel();
    deadlineMicros = timeMicros;
    long expectedGeneration = generation;
    long delayMillis = (timeMicros - environment.clock().getMonotonicMicros() + 999) / 1_000;
    scheduled =
        environment
            .scheduler()
            .schedule(Math.max(0, delayMillis), () -> runTask(expectedGeneration));
  }

  /** Also postpones the task, because an obsolete deadline would wake a thread. */
  public void moveTo(long timeMicros) {
    if (timeMicros - RESOLUTION_MICROS > deadlineMicros) {
      cancel();
    }
    runAt(timeMicros);
  }

  public void cancel() {
    scheduled.cancel();
    deadlineMicros = Long.MAX_VALUE;
    generation++;
  }

  private void runTask(long expectedGeneration) {
    synchronized (lock) {
      if (generation == expectedGeneration) {
        scheduled = () -> {};
        deadlineMicros = Long.MAX_VALUE;
        task.run();
      }
    }
  }
}
