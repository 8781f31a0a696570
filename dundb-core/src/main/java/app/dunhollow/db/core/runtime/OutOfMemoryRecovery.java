package app.dunhollow.db.core.runtime;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Runs the registered actions after an {@link OutOfMemoryError} on any of DunDB's threads. Such an
 * error can end a task at any allocation, and so lose a timer or leave a session half changed. The
 * actions therefore replace that state as a whole. They run on a thread that exists beforehand, and
 * again until they complete without a further error. Thread-safe.
 */
public final class OutOfMemoryRecovery {
  private static final long INITIAL_DELAY_NANOS = 250_000_000;

  /** Bounds the reconnects of a device whose heap is always too small for one of its tasks. */
  private static final long MAX_DELAY_NANOS = 8_000_000_000L;

  private static final AtomicLong ERROR_COUNT = new AtomicLong();
  private static final List<Runnable> ACTIONS = new CopyOnWriteArrayList<>();
  private static volatile @Nullable Thread thread;

  private OutOfMemoryRecovery() {}

  /** Has no effect unless {@code failure} is an {@link OutOfMemoryError}. Allocates nothing. */
  public static void recordFailure(@Nullable Throwable failure) {
    if (failure instanceof OutOfMemoryError) {
      ERROR_COUNT.incrementAndGet();
      LockSupport.unpark(thread);
    }
  }

  /** Registers {@code action} until the result is cancelled. */
  public static synchronized Cancellable addAction(Runnable action) {
    if (thread == null) {
      // Resolving a class needs memory, which the first real failure would lack.
      recordFailure(new OutOfMemoryError());
      long handledCount = ERROR_COUNT.get();
      Thread created =
          DaemonThreads.createFactory("dundb-recovery").newThread(() -> runLoop(handledCount));
      thread = created;
      created.start();
    }
    ACTIONS.add(action);
    return Cancellable.forAction(() -> removeAction(action));
  }

  private static synchronized void removeAction(Runnable action) {
    ACTIONS.remove(action);
    if (ACTIONS.isEmpty()) {
      Thread stopped = thread;
      thread = null;
      LockSupport.unpark(stopped);
    }
  }

  private static void runLoop(long initialCount) {
    long handledCount = initialCount;
    long delayNanos = INITIAL_DELAY_NANOS;
    long recoveredNanos = System.nanoTime();
    sleepNanos(1);
    while (isRunning()) {
      if (ERROR_COUNT.get() == handledCount) {
        LockSupport.park();
        continue;
      }
      if (System.nanoTime() - recoveredNanos > MAX_DELAY_NANOS) {
        delayNanos = INITIAL_DELAY_NANOS;
      }
      sleepNanos(delayNanos);
      delayNanos = delayNanos < MAX_DELAY_NANOS ? 2 * delayNanos : delayNanos;
      handledCount = ERROR_COUNT.get();
      try {
        runActions();
      } catch (Error e) {
        recordFailure(e);
      }
      recoveredNanos = System.nanoTime();
    }
  }

  private static void runActions() {
    LoggerFactory.getLogger(OutOfMemoryRecovery.class)
        .warn("Reconnecting and reloading all groups after an OutOfMemoryError");
    for (Runnable action : ACTIONS) {
      try {
        action.run();
      } catch (RuntimeException e) {
        LoggerFactory.getLogger(OutOfMemoryRecovery.class).error("A recovery action failed", e);
      }
    }
  }

  private static void sleepNanos(long durationNanos) {
    long endNanos = System.nanoTime() + durationNanos;
    do {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    } while (isRunning() && endNanos - System.nanoTime() > 0);
  }

  private static boolean isRunning() {
    return Thread.currentThread().equals(thread);
  }
}
