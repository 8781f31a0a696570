package app.dunhollow.db.core.runtime;

import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The production {@link Scheduler}. Tasks submitted after {@link #close} are discarded. */
public final class ThreadPoolScheduler implements Scheduler, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadPoolScheduler.class);
  private static final long IDLE_THREAD_TIMEOUT_SECONDS = 60;

  private final ThreadPoolExecutor workers;
  private final ThreadPoolExecutor backgroundWorkers;
  private final ScheduledThreadPoolExecutor timer;

  /** Creates a scheduler that starts at most {@code workerCount} worker threads on demand. */
  public ThreadPoolScheduler(int workerCount) {
    this(workerCount, Math.max(1, workerCount / 4));
  }

  /** Also limits the threads of {@link #executeInBackground} to {@code backgroundCount}. */
  public ThreadPoolScheduler(int workerCount, int backgroundCount) {
    workers = createPool("dundb-worker", workerCount);
    backgroundWorkers = createPool("dundb-background", backgroundCount);
    timer =
        new ScheduledThreadPoolExecutor(
            1, DaemonThreads.createFactory("dundb-timer"), new ThreadPoolExecutor.DiscardPolicy());
    timer.setRemoveOnCancelPolicy(true);
  }

  @Override
  public void execute(Runnable task) {
    workers.execute(() -> runTask(task));
  }

  @Override
  public Cancellable schedule(long delayMillis, Runnable task) {
    ScheduledFuture<?> future =
        timer.schedule(() -> runTask(task), delayMillis, TimeUnit.MILLISECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public void executeInBackground(Runnable task) {
    backgroundWorkers.execute(() -> runTask(task));
  }

  @Override
  public boolean hasBackgroundThreads() {
    return true;
  }

  /** Returns the number of tasks that wait for a worker thread. */
  public int getQueueDepth() {
    return workers.getQueue().size();
  }

  @Override
  public void close() {
    timer.shutdownNow();
    backgroundWorkers.shutdown();
    workers.shutdown();
  }

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      LOG.error("Scheduled task failed", e);
    } catch (Error e) {
      OutOfMemoryRecovery.recordFailure(e);
      throw e;
    }
  }

  private static ThreadPoolExecutor createPool(String name, int threadCount) {
    ThreadPoolExecutor pool =
        DaemonThreads.createPool(
            DaemonThreads.createFactory(name), threadCount, IDLE_THREAD_TIMEOUT_SECONDS);
    pool.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
    return pool;
  }
}
