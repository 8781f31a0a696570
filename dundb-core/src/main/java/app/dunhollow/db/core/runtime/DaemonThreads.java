package app.dunhollow.db.core.runtime;

import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.LoggerFactory;

/** Threads and pools that do not keep a process alive. */
public final class DaemonThreads {
  private DaemonThreads() {}

  /** Returns a factory of daemon threads named {@code name-1}, {@code name-2} and so on. */
  public static ThreadFactory createFactory(String name) {
    AtomicInteger threadCount = new AtomicInteger();
    return task -> {
      Thread thread = new Thread(() -> runThread(task), name + "-" + threadCount.incrementAndGet());
      thread.setDaemon(true);
      return thread;
    };
  }

  /** Runs {@code task} on a new daemon thread, which logs its failure, and returns that thread. */
  public static Thread startThread(String name, Runnable task) {
    Thread thread = createFactory(name).newThread(task);
    thread.setUncaughtExceptionHandler(
        (failed, failure) ->
            LoggerFactory.getLogger(DaemonThreads.class).warn("Thread {} failed", name, failure));
    thread.start();
    return thread;
  }

  /** Returns a pool with an unbounded queue, whose threads start on demand and end when idle. */
  public static ThreadPoolExecutor createPool(
      ThreadFactory factory, int maxThreadCount, long idleTimeoutSeconds) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            maxThreadCount,
            maxThreadCount,
            idleTimeoutSeconds,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            factory);
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  private static void runThread(Runnable task) {
    try {
      task.run();
    } catch (Error e) {
      OutOfMemoryRecovery.recordFailure(e);
      throw e;
    }
  }
}
