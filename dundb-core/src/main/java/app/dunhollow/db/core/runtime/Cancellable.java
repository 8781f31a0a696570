package app.dunhollow.db.core.runtime;

import java.util.concurrent.atomic.AtomicBoolean;

/** A scheduled task or a registration that can be withdrawn. */
public interface Cancellable {
  /** Withdraws it. Later calls have no effect. */
  void cancel();

  /** Returns an instance that runs {@code action} at its first cancellation. Thread-safe. */
  static Cancellable forAction(Runnable action) {
    AtomicBoolean cancelled = new AtomicBoolean();
    return () -> {
      if (!cancelled.getAndSet(true)) {
        action.run();
      }
    };
  }
}
