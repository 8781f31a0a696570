package app.dunhollow.db.server.host;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.DaemonThreads;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.runtime.ThreadPoolScheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads on which a host runs its groups. Waking a thread costs more than most tasks, and the
 * thread then runs with cold caches. So above {@link #BATCHING_TASK_COUNT} tasks per window, one
 * worker polls the queue, and another wakes only when a task has waited too long. See
 * journal/host-threads.md. Tasks submitted after {@link #close} are discarded. Thread-safe.
 */
final class WorkerPool implements Scheduler, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerPool.class);

  private static final long WINDOW_NANOS = 100_000_000;

  /** At this rate, each poll replaces at least two wake-ups. */
  private static final int BATCHING_TASK_COUNT = 200;

  private static final long POLL_INTERVAL_NANOS = 1_000_000;

  /** A task that has waited this long wakes another worker. */
  private static final long MAX_WAIT_NANOS = 2_500_000;

  /** The delay behind a blocked task, if no other task is submitted meanwhile. */
  private static final long WATCHDOG_INTERVAL_MILLIS = 10;

  /** A long timer expires at a multiple of this, so that it shares its wake-up with others. */
  private static final long TIMER_GRANULARITY_MILLIS = 20;

  private static final long MIN_ROUNDED_DELAY_MILLIS = 500;

  private record Task(Runnable action, long queuedNanos) {}

  private final ThreadFactory threadFactory = DaemonThreads.createFactory("dundb-worker");
  private final ThreadPoolScheduler timers;
  private final int maxWorkerCount;
  private final ThreadLocal<Boolean> onWorker = ThreadLocal.withInitial(() -> false);
  private final Deque<Task> tasks = new ArrayDeque<>();

  /** The latest first, because its caches are the warmest. */
  private final Deque<Worker> idleWorkers = new ArrayDeque<>();

  /** The workers that run a task or poll. */
  private int activeCount;

  private long lastWakeNanos = System.nanoTime();
  private long windowStartNanos = System.nanoTime();
  private int windowTaskCount;
  private boolean batching;
  private boolean watchdogScheduled;
  private boolean closed;
  private volatile Consumer<Runnable> batchRunner = Runnable::run;

  WorkerPool(int maxWorkerCount, int backgroundThreadCount) {
    this.maxWorkerCount = maxWorkerCount;
    timers = new ThreadPoolScheduler(1, backgroundThreadCount);
  }

  @Override
  public void execute(Runnable task) {
    addTask(task, /* needsWorker= */ true);
  }

  @Override
  public void executeAfterTask(Runnable task) {
    addTask(task, /* needsWorker= */ !onWorker.get());
  }

  private void addTask(Runnable task, boolean needsWorker) {
    long nowNanos = System.nanoTime();
    Thread thread;
    synchronized (this) {
      if (closed) {
        return;
      }
      tasks.add(new Task(task, nowNanos));
      windowTaskCount++;
      updateMode(nowNanos);
      thread =
          (needsWorker && !batching) || activeCount == 0 || isOverdue(nowNanos)
              ? activate(nowNanos)
              : null;
    }
    LockSupport.unpark(thread);
  }

  @Override
  public Cancellable schedule(long delayMillis, Runnable task) {
    long roundingMillis =
        delayMillis < MIN_ROUNDED_DELAY_MILLIS || delayMillis > Integer.MAX_VALUE
            ? 0
            : Math.floorMod(
                -Clock.SYSTEM.getMonotonicMillis() - delayMillis, TIMER_GRANULARITY_MILLIS);
    return timers.schedule(delayMillis + roundingMillis, task);
  }

  @Override
  public void executeInBackground(Runnable task) {
    timers.executeInBackground(task);
  }

  @Override
  public boolean hasBackgroundThreads() {
    return true;
  }

  /** Lets each task send its messages itself, instead of waking a thread of {@code network}. */
  void sendOnWorkers(Scheduler network) {
    batchRunner = network::runBatch;
  }

  /** Returns the number of tasks that wait for a worker. */
  synchronized int getQueueDepth() {
    return tasks.size();
  }

  /** Returns how long the oldest task has waited for a worker. */
  synchronized long getQueueDelayMillis() {
    Task oldest = tasks.peek();
    return oldest == null ? 0 : (System.nanoTime() - oldest.queuedNanos()) / 1_000_000;
  }

  @Override
  public synchronized void close() {
    closed = true;
    timers.close();
    while (!idleWorkers.isEmpty()) {
      LockSupport.unpark(activate(System.nanoTime()));
    }
  }

  private void updateMode(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      batching = windowTaskCount * WINDOW_NANOS / elapsedNanos >= BATCHING_TASK_COUNT;
      windowStartNanos = nowNanos;
      windowTaskCount = 0;
    }
    if (batching && !watchdogScheduled) {
      timers.schedule(WATCHDOG_INTERVAL_MILLIS, this::checkQueue);
      watchdogScheduled = true;
    }
  }

  private synchronized void checkQueue() {
    long nowNanos = System.nanoTime();
    watchdogScheduled = false;
    updateMode(nowNanos);
    int wakeCount = batching ? (isOverdue(nowNanos) ? 1 : 0) : tasks.size();
    for (int index = 0; index < Math.min(wakeCount, maxWorkerCount); index++) {
      LockSupport.unpark(activate(nowNanos));
    }
  }

  private boolean isOverdue(long nowNanos) {
    Task oldest = tasks.peek();
    return oldest != null
        && nowNanos - oldest.queuedNanos() > MAX_WAIT_NANOS
        && nowNanos - lastWakeNanos > POLL_INTERVAL_NANOS;
  }

  /** Adds an active worker if the limit allows it, and returns the thread to unpark, if any. */
  private @Nullable Thread activate(long nowNanos) {
    if (activeCount == maxWorkerCount) {
      return null;
    }
    Worker worker = idleWorkers.poll();
    if (worker == null) {
      threadFactory.newThread(() -> new Worker().runTasks()).start();
    } else {
      worker.idle = false;
    }
    activeCount++;
    lastWakeNanos = nowNanos;
    return worker == null ? null : worker.thread;
  }

  private final class Worker {
    private final Thread thread = Thread.currentThread();
    private volatile boolean idle;

    void runTasks() {
      onWorker.set(true);
      for (Runnable task = awaitTask(); task != null; task = awaitTask()) {
        try {
          batchRunner.accept(task);
        } catch (RuntimeException e) {
          LOG.error("Scheduled task failed", e);
        } catch (Error e) {
          replaceWorker();
          throw e;
        }
      }
    }

    private void replaceWorker() {
      synchronized (WorkerPool.this) {
        activeCount--;
        LockSupport.unpark(activate(System.nanoTime()));
      }
    }

    /** Returns null once the pool is closed and its queue is empty. */
    private @Nullable Runnable awaitTask() {
      while (true) {
        synchronized (WorkerPool.this) {
          Task task = tasks.poll();
          if (task != null) {
            long nowNanos = System.nanoTime();
            LockSupport.unpark(isOverdue(nowNanos) ? activate(nowNanos) : null);
            return task.action();
          }
          if (closed) {
            activeCount--;
            return null;
          }
          if (!batching || activeCount > 1) {
            idleWorkers.push(this);
            idle = true;
            activeCount--;
          }
        }
        if (!idle) {
          LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
        while (idle) {
          LockSupport.park();
        }
      }
    }
  }
}
