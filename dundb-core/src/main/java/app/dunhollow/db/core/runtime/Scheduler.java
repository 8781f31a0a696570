package app.dunhollow.db.core.runtime;

import java.util.concurrent.Executor;

/** The injected shared executor. Tasks may block on disk I/O, and may run concurrently. */
public interface Scheduler extends Executor {
  /** Runs {@code task} after {@code delayMillis}. The task must be short and must not block. */
  Cancellable schedule(long delayMillis, Runnable task);

  /** Runs a long computation without occupying the threads of {@link #execute}. */
  void executeInBackground(Runnable task);

  /** Returns whether a background task may wait for a task of {@link #execute}. */
  default boolean hasBackgroundThreads() {
    return false;
  }
}
