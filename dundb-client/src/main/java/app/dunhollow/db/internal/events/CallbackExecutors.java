package app.dunhollow.db.internal.events;

import app.dunhollow.db.core.runtime.Scheduler;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Where the app's code runs. No executor uses a thread that replication needs.
 *
 * @param background completes futures and runs live queries
 * @param appExecutor calls listeners; without one, {@code background} does
 */
public record CallbackExecutors(
    Executor background, Scheduler timers, @Nullable Executor appExecutor) {
  private static final long RESUBMISSION_DELAY_MILLIS = 100;

  /** Runs {@code task} on {@link #background} after {@code delayMillis}. */
  void executeLater(long delayMillis, Runnable task) {
    timers.schedule(delayMillis, () -> background.execute(task));
  }

  /**
   * Submits {@code task} until the app's executor accepts it or {@code isCancelled} holds. That
   * happens on {@link #background}, because an app's executor may block or run its tasks on the
   * submitting thread.
   */
  void callListener(Runnable task, BooleanSupplier isCancelled) {
    background.execute(() -> submitTask(task, isCancelled));
  }

  private void submitTask(Runnable task, BooleanSupplier isCancelled) {
    if (appExecutor == null) {
      task.run();
      return;
    }
    try {
      appExecutor.execute(task);
    } catch (RejectedExecutionException e) {
      if (!isCancelled.getAsBoolean()
          && !(appExecutor instanceof ExecutorService service && service.isShutdown())) {
        executeLater(RESUBMISSION_DELAY_MILLIS, () -> submitTask(task, isCancelled));
      }
    }
  }
}
