package app.dunhollow.db.core.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * A pure computation that a background thread starts early if one is free. Otherwise the thread
 * that needs the result computes it, so that thread never waits for a queue.
 */
public final class SpeculativeTask<T> {
  private final Supplier<T> computation;
  private final AtomicBoolean started = new AtomicBoolean();
  private final CompletableFuture<T> result = new CompletableFuture<>();

  private SpeculativeTask(Supplier<T> computation) {
    this.computation = computation;
  }

  public static <T> SpeculativeTask<T> submit(Scheduler scheduler, Supplier<T> computation) {
    SpeculativeTask<T> task = new SpeculativeTask<>(computation);
    scheduler.executeInBackground(task::computeOnce);
    return task;
  }

  /** Returns the computation's result, or throws its exception. */
  public T getResult() {
    computeOnce();
    return Futures.awaitResult(result);
  }

  /** Returns once the computation has ended, also by a failure, or can no longer start. */
  public void awaitEnd() {
    if (!started.getAndSet(true)) {
      result.cancel(false);
    }
    result.handle((value, failure) -> value).join();
  }

  private void computeOnce() {
    if (!started.getAndSet(true)) {
      try {
        result.complete(computation.get());
      } catch (RuntimeException | Error e) {
        result.completeExceptionally(e);
      }
    }
  }
}
