package app.dunhollow.db.replication.channel;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Environment;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * The executor and the only timer of a group. Every task is followed by a commit and a pass of the
 * engine. Each pass asks again for every deadline that it still needs, so none is ever cancelled.
 */
public final class EventLoop implements Executor {
  /** An OutOfMemoryError on the timer's thread can lose its task. */
  private static final long LOST_TIMER_TIMEOUT_MILLIS = 1_000;

  /** Long enough to amortize a store commit. */
  private static final long SLICE_MILLIS = 100;

  private static final long SHORT_SLICE_MILLIS = 10;
  private static final long WRITE_ACTIVITY_MILLIS = 10_000;

  private final Environment environment;
  private final Executor executor;
  private boolean topologyChanged = true;
  private long shortSlicesEndMillis = Long.MIN_VALUE;
  private Cancellable timer = () -> {};
  private long timerMillis = Long.MAX_VALUE;

  public EventLoop(Environment environment, Executor executor) {
    this.environment = environment;
    this.executor = executor;
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(task);
  }

  /** Makes the next pass update the topology, and retry the deferred requests. */
  public void markTopologyChanged() {
    topologyChanged = true;
  }

  public void markTopologyChangedIf(boolean changed) {
    topologyChanged |= changed;
  }

  public boolean hasTopologyChanged() {
    return topologyChanged;
  }

  public void markTopologyUpdated() {
    topologyChanged = false;
  }

  public long getNowMillis() {
    return environment.clock().getMonotonicMillis();
  }

  /** Makes the next slices short, because further local writes are likely. */
  public void recordLocalWrite() {
    shortSlicesEndMillis = getNowMillis() + WRITE_ACTIVITY_MILLIS;
  }

  /** Returns how long a long job may run before it lets local writes and a store commit in. */
  public long getSliceMillis() {
    return getNowMillis() < shortSlicesEndMillis ? SHORT_SLICE_MILLIS : SLICE_MILLIS;
  }

  /** Returns a test of whether the slice that starts now has ended. */
  public BooleanSupplier startSlice() {
    long endMillis = getNowMillis() + getSliceMillis();
    return () -> getNowMillis() >= endMillis;
  }

  /** Returns whether {@code deadlineMillis} has passed; if not, the engine runs again by then. */
  public boolean pollDeadline(long deadlineMillis) {
    runAgainBy(deadlineMillis);
    return deadlineMillis <= getNowMillis();
  }

  /** Has no effect if {@code deadlineMillis} has passed. */
  public void runAgainBy(long deadlineMillis) {
    long nowMillis = getNowMillis();
    if (timerMillis < nowMillis - LOST_TIMER_TIMEOUT_MILLIS) {
      timer = () -> {};
      timerMillis = Long.MAX_VALUE;
    }
    if (deadlineMillis > nowMillis && deadlineMillis < timerMillis) {
      cancelTimer();
      timerMillis = deadlineMillis;
      timer =
          environment
              .scheduler()
              .schedule(deadlineMillis - nowMillis, () -> executor.execute(this::handleTimer));
    }
  }

  /** Returns the time until the next deadline, which is huge if there is none. */
  public long getTimerDelayMillis() {
    return timerMillis == Long.MAX_VALUE ? Long.MAX_VALUE : timerMillis - getNowMillis();
  }

  public void cancelTimer() {
    timer.cancel();
    timerMillis = Long.MAX_VALUE;
  }

  private void handleTimer() {
    cancelTimer();
    markTopologyChanged();
  }
}
