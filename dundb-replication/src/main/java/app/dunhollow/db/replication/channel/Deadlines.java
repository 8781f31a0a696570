package app.dunhollow.db.replication.channel;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Environment;
import java.util.concurrent.Executor;

/**
 * The only timer of a group. Each pass of the engine asks again for every deadline that it still
 * needs, so none is ever cancelled.
 */
public final class Deadlines {
  private final Environment environment;
  private final Executor executor;
  private final Runnable onExpiry;
  private Cancellable timer = () -> {};
  private long timerMillis = Long.MAX_VALUE;

  /** {@code onExpiry} runs on {@code executor}. */
  public Deadlines(Environment environment, Executor executor, Runnable onExpiry) {
    this.environment = environment;
    this.executor = executor;
    this.onExpiry = onExpiry;
  }

  public long getNowMillis() {
    return environment.clock().getMonotonicMillis();
  }

  /** Returns whether {@code deadlineMillis} has passed; if not, the engine runs again by then. */
  public boolean isDue(long deadlineMillis) {
    runAgainBy(deadlineMillis);
    return deadlineMillis <= getNowMillis();
  }

  /** Has no effect if {@code deadlineMillis} has passed. */
  public void runAgainBy(long deadlineMillis) {
    long nowMillis = getNowMillis();
    if (deadlineMillis > nowMillis && deadlineMillis < timerMillis) {
      cancelTimer();
      timerMillis = deadlineMillis;
      timer =
          environment
              .scheduler()
              .schedule(deadlineMillis - nowMillis, () -> executor.execute(this::handleTimer));
    }
  }

  public void cancelTimer() {
    timer.cancel();
    timerMillis = Long.MAX_VALUE;
  }

  private void handleTimer() {
    cancelTimer();
    onExpiry.run();
  }
}
