package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import java.util.function.LongSupplier;

/** The scheduler and clock of one process, which can be paused and killed. */
final class ProcessRuntime implements Scheduler, Clock {
  private static final int MAX_BACKGROUND_DELAY_MILLIS = 300;

  /** Unwinds the stack of a process that dies in the middle of a task. */
  static final class KilledError extends Error {
    private static final long serialVersionUID = 1L;
  }

  private final VirtualScheduler scheduler;
  private final Random random;
  private final LongSupplier clockOffsetMillis;
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
  private boolean paused;
  private boolean killed;

  ProcessRuntime(VirtualScheduler scheduler, Random random, LongSupplier clockOffsetMillis) {
    this.scheduler = scheduler;
    this.random = random;
    this.clockOffsetMillis = clockOffsetMillis;
  }

  @Override
  public long getWallMillis() {
    return scheduler.getWallMillis() + clockOffsetMillis.getAsLong();
  }

  @Override
  public long getMonotonicMillis() {
    return scheduler.getMonotonicMillis();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void executeInBackground(Runnable task) {
    backgroundTasks.add(task);
    schedule(random.nextInt(MAX_BACKGROUND_DELAY_MILLIS), () -> backgroundTasks.remove().run());
  }

  @Override
  public Cancellable schedule(long delayMillis, Runnable task) {
    return scheduler.schedule(delayMillis, () -> runTask(task));
  }

  Environment getEnvironment() {
    return new Environment(this, random, this);
  }

  /** Runs {@code task} now, after the pause, or never if the process has been killed. */
  void runTask(Runnable task) {
    if (killed) {
      return;
    }
    if (paused) {
      deferredTasks.add(task);
      return;
    }
    try {
      task.run();
    } catch (KilledError e) {
      kill();
    }
  }

  /** After the kill, lets background tasks close their files. Their results are discarded. */
  void finishBackgroundTasks() {
    while (!backgroundTasks.isEmpty()) {
      backgroundTasks.remove().run();
    }
  }

  boolean isPaused() {
    return paused;
  }

  boolean isKilled() {
    return killed;
  }

  void pause() {
    paused = true;
  }

  void resume() {
    paused = false;
    while (!deferredTasks.isEmpty()) {
      runTask(deferredTasks.remove());
    }
  }

  void kill() {
    killed = true;
    deferredTasks.clear();
  }
}
