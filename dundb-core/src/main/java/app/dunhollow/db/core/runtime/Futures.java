package app.dunhollow.db.core.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Reports the failure of a {@link CompletableFuture} without its wrapper. */
public final class Futures {
  private Futures() {}

  /**
   * Blocks, also if interrupted, and returns the result or throws the original unchecked failure.
   */
  public static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw unwrapFailure(e) instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Returns {@code failure} without the {@link CompletionException}s around it. */
  public static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? unwrapFailure(cause) : failure;
  }
}
