package app.dunhollow.db.core.runtime;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks one at a time, in order, on a shared {@link Scheduler}. It owns no thread.
 *
 * <p>An application thread can also take exclusive ownership with {@link #acquire}, so that a
 * transaction runs on its caller's thread. Owners and the task queue take turns in arrival order,
 * and a scheduler thread never blocks waiting for an owner.
 */
public final class SerialExecutor implements Executor {
  private static final int MAX_TASKS_PER_TURN = 64;
  private static final long MAX_CONTENDED_TURN_NANOS = 5_000_000;

  private final Scheduler scheduler;
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  /** Each element passes ownership to one waiting thread, or to the task queue. */
  private final Queue<Runnable> waiters = new ArrayDeque<>();

  private boolean owned;
  private boolean drainRequested;

  /** Set from {@link #suspend} until {@link #resume}. */
  private boolean suspended;

  /**
   * Whether the task that called {@link #suspend} has ended, so that no thread drains the queue.
   */
  private boolean awaitingResume;

  private @Nullable Runnable continuation;

  // Allocated in advance, so that an OutOfMemoryError cannot leave the executor without an owner to
  // release it.
  private final Runnable turnRequest = this::requestTurn;
  private final Runnable drain = this::drainTasks;
  private final Runnable queueWaiter = this::passToQueue;

  public SerialExecutor(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public void execute(Runnable task) {
    synchronized (this) {
      tasks.add(task);
      if (drainRequested) {
        return;
      }
      drainRequested = true;
    }
    submitToScheduler(turnRequest);
  }

  /**
   * Queues {@code task} after {@code delayMillis}. It never runs once an owner has cancelled it.
   */
  public Cancellable schedule(long delayMillis, Runnable task) {
    AtomicBoolean cancelled = new AtomicBoolean();
    Runnable guardedTask =
        () -> {
          if (!cancelled.get()) {
            task.run();
          }
        };
    Cancellable timer = scheduler.schedule(delayMillis, () -> execute(guardedTask));
    return () -> {
      cancelled.set(true);
      timer.cancel();
    };
  }

  /** Blocks until the caller is the exclusive owner. Not reentrant; never call it from a task. */
  public void acquire() {
    tryAcquire(Long.MAX_VALUE);
  }

  /** Like {@link #acquire}, but returns false after {@code timeoutMillis} of real time. */
  public boolean tryAcquire(long timeoutMillis) {
    Semaphore granted;
    Runnable waiter;
    synchronized (this) {
      if (!owned) {
        owned = true;
        return true;
      }
      granted = new Semaphore(0);
      waiter = granted::release;
      waiters.add(waiter);
    }
    try {
      // A release can dequeue the waiter directly after its timeout.
      return awaitUninterruptibly(granted, timeoutMillis) || !removeWaiter(waiter);
    } catch (Error e) {
      if (!removeWaiter(waiter)) {
        release();
      }
      throw e;
    }
  }

  /** Like {@link #acquire}, but returns false instead of blocking. */
  public synchronized boolean tryAcquire() {
    boolean wasFree = !owned;
    owned = true;
    return wasFree;
  }

  /** Ends the ownership that {@link #acquire} began. Any thread may call it. */
  public void release() {
    Runnable next;
    synchronized (this) {
      next = waiters.poll();
      owned = next != null;
    }
    if (next != null) {
      next.run();
    }
  }

  /** Runs {@code action} on the calling thread between {@link #acquire} and {@link #release}. */
  public <T> T callExclusively(Supplier<T> action) {
    acquire();
    try {
      return action.get();
    } finally {
      release();
    }
  }

  /**
   * Extends the ownership of the running task, without its thread, until {@link #resume}. Call it
   * only from a task of {@link #execute}.
   */
  public synchronized void suspend() {
    suspended = true;
  }

  /** Ends {@link #suspend}, and runs {@code task} before any other task or owner. Any thread. */
  public void resume(Runnable task) {
    synchronized (this) {
      suspended = false;
      continuation = task;
      if (!awaitingResume) {
        return;
      }
      awaitingResume = false;
    }
    passToQueue();
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  private static boolean awaitUninterruptibly(Semaphore semaphore, long timeoutMillis) {
    long startNanos = System.nanoTime();
    boolean interrupted = false;
    try {
      while (true) {
        try {
          long elapsedNanos = System.nanoTime() - startNanos;
          return semaphore.tryAcquire(
              TimeUnit.MILLISECONDS.toNanos(timeoutMillis) - elapsedNanos, TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
          interrupted = true;
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private synchronized boolean removeWaiter(Runnable waiter) {
    return waiters.remove(waiter);
  }

  /** After a failure, the queued tasks run with the next one. */
  private void submitToScheduler(Runnable step) {
    try {
      scheduler.execute(step);
    } catch (Error e) {
      synchronized (this) {
        drainRequested = false;
      }
      throw e;
    }
  }

  private void passToQueue() {
    try {
      submitToScheduler(drain);
    } catch (Error e) {
      release();
      throw e;
    }
  }

  private void requestTurn() {
    synchronized (this) {
      if (owned) {
        // The request stays withdrawn if adding the waiter fails.
        drainRequested = false;
        drainRequested = waiters.add(queueWaiter);
        return;
      }
      owned = true;
    }
    drainTasks();
  }

  private void drainTasks() {
    try {
      long startNanos = System.nanoTime();
      for (int taskCount = 0;
          taskCount < MAX_TASKS_PER_TURN && !isWaiterDue(startNanos);
          taskCount++) {
        Runnable task = pollTask();
        if (task == null) {
          break;
        }
        task.run();
      }
    } finally {
      endTurn();
    }
  }

  private void endTurn() {
    boolean resumed;
    synchronized (this) {
      if (suspended) {
        awaitingResume = true;
        return;
      }
      resumed = continuation != null;
    }
    if (resumed) {
      passToQueue();
      return;
    }
    release();
    if (renewDrainRequest()) {
      submitToScheduler(turnRequest);
    }
  }

  /** Only threads wait, so this reads no clock in a simulation. */
  private synchronized boolean isWaiterDue(long turnStartNanos) {
    return !waiters.isEmpty() && System.nanoTime() - turnStartNanos > MAX_CONTENDED_TURN_NANOS;
  }

  private synchronized @Nullable Runnable pollTask() {
    Runnable task = continuation;
    continuation = null;
    return task != null || suspended ? task : tasks.poll();
  }

  private synchronized boolean renewDrainRequest() {
    drainRequested = !tasks.isEmpty();
    return drainRequested;
  }
}
