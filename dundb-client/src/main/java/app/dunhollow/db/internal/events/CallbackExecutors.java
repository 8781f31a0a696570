package app.dunhollow.db.internal.events;

import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Where the app's code runs. Neither executor uses a thread that replication needs.
 *
 * @param background completes futures and runs live queries
 * @param listeners calls listeners
 */
public record CallbackExecutors(Executor background, Executor listeners) {
  /**
   * Reaches {@code appExecutor} through {@code background}, because an app's executor may block or
   * run its tasks on the submitting thread.
   */
  public static CallbackExecutors create(Executor background, @Nullable Executor appExecutor) {
    return new CallbackExecutors(
        background,
        appExecutor == null
            ? background
            : task -> background.execute(() -> appExecutor.execute(task)));
  }
}
