package app.dunhollow.db.core.runtime;

import java.util.concurrent.Executor;

/** The injected shared executor. Tasks may block on disk I/O, and may run concurrently. */
public interface Scheduler extends Executor {
  /** Runs {@code task} after {@code delayMillis}. The task must be short and must not block. */
  Cancellable schedule(long delayMillis, Runnable task);

  /**
   * Like {@link #execute}, for a {@code task} that may wait until the caller's own task has ended.
   * That saves waking another thread.
   */
  default void executeAfterTask(Runnable task) {
    execute(task);
  }

  /** Runs a long computation without occupying the threads of {@link #execute}. */
  void executeInBackground(Runnable task);

  /**
   * Runs {@code work} on the calling thread. A scheduler whose tasks never block may then run the
   * tasks that {@code work} has submitted on that thread too, which saves waking another. So the
   * caller must hold no lock that those tasks need.
   */
  default void runBatch(Runnable work) {
    work.run();
  }

  /** Returns whether a background task may wait for a task of {@link #execute}. */
  default boolean hasBackgroundThreads() {
    return false;
  }
}
