package app.dunhollow.db.rig.network.packet;

import app.dunhollow.db.core.runtime.DaemonThreads;
import app.dunhollow.db.core.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A thread of high priority that repeats one step, and measures how long it is behind. */
abstract class EmulatorThread {
  static final long MAX_WAIT_NANOS = 100_000_000;

  private static final int NICE_VALUE = -19;
  private static final long LATE_NANOS = 2_000_000;

  private final AtomicLong lateNanos = new AtomicLong();
  private CompletableFuture<Void> termination = CompletableFuture.completedFuture(null);
  private volatile @Nullable Thread thread;
  private volatile boolean stopped;
  private long countedUntilNanos = System.nanoTime();

  /** Does the work that is due, or waits for at most {@link #MAX_WAIT_NANOS}. */
  abstract void runStep();

  final void start(String name) {
    termination =
        CompletableFuture.runAsync(
            this::runUntilStopped, task -> DaemonThreads.startThread(name, task));
  }

  final void wakeUp() {
    LockSupport.unpark(thread);
  }

  final void stop() {
    stopped = true;
    wakeUp();
    Futures.awaitResult(termination);
  }

  /** Returns the total time for which work was waiting, if it had to wait for more than 2 ms. */
  final long getLateNanos() {
    return lateNanos.get();
  }

  /** Records that work which was due at {@code dueNanos} of {@link System#nanoTime} starts now. */
  final void recordWait(long dueNanos) {
    long nowNanos = System.nanoTime();
    if (nowNanos - dueNanos > LATE_NANOS) {
      lateNanos.addAndGet(nowNanos - Math.max(dueNanos, countedUntilNanos));
      countedUntilNanos = nowNanos;
    }
  }

  private void runUntilStopped() {
    thread = Thread.currentThread();
    // On Linux, process 0 is the calling thread.
    if (Libc.setpriority(0, 0, NICE_VALUE) < 0) {
      LoggerFactory.getLogger(getClass()).warn("Cannot set the nice value {}", NICE_VALUE);
    }
    while (!stopped) {
      runStep();
    }
  }
}
