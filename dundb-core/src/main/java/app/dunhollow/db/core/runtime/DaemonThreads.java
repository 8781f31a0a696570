package app.dunhollow.db.core.runtime;

import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Threads and pools that do not keep a process alive. */
public final class DaemonThreads {
  private DaemonThreads() {}

  /** Returns a factory of daemon threads named {@code name-1}, {@code name-2} and so on. */
  public static ThreadFactory createFactory(String name) {
    AtomicInteger threadCount = new AtomicInteger();
    return task -> {
      Thread thread = new Thread(task, name + "-" + threadCount.incrementAndGet());
      thread.setDaemon(true);
      return thread;
    };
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
}
