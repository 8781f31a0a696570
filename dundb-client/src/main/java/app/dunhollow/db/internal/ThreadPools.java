package app.dunhollow.db.internal;

import app.dunhollow.db.core.runtime.DaemonThreads;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.runtime.ThreadPoolScheduler;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;

/** The threads behind one or more devices. */
public final class ThreadPools implements AutoCloseable {
  /** Workers block in fsync, so there are more of them than processors. */
  private final ThreadPoolScheduler scheduler =
      new ThreadPoolScheduler(Math.max(8, 4 * Runtime.getRuntime().availableProcessors()));

  private final ExecutorService callbackPool =
      Executors.newCachedThreadPool(DaemonThreads.createFactory("dundb-callback"));

  Scheduler getScheduler() {
    return scheduler;
  }

  /**
   * Runs the app's code, which may block without delaying replication or other callbacks. After the
   * close it runs on the calling thread, so that no future stays incomplete.
   */
  void executeCallback(Runnable callback) {
    try {
      callbackPool.execute(callback);
    } catch (RejectedExecutionException e) {
      callback.run();
    }
  }

  @Override
  public void close() {
    scheduler.close();
    callbackPool.shutdown();
  }
}
