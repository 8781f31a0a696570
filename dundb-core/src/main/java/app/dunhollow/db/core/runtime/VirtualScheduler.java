package app.dunhollow.db.core.runtime;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/** A single-threaded {@link Scheduler} and {@link Clock} in virtual time, for simulation. */
public final class VirtualScheduler implements Scheduler, Clock {
  private static final long WALL_ORIGIN_MILLIS = 1_800_000_000_000L;

  private record Event(long timeMillis, long sequence, Runnable task) {}

  private final TreeSet<Event> events =
      new TreeSet<>(Comparator.comparingLong(Event::timeMillis).thenComparingLong(Event::sequence));
  private long nowMillis;
  private long nextSequence;

  @Override
  public long getWallMillis() {
    return WALL_ORIGIN_MILLIS + nowMillis;
  }

  @Override
  public long getMonotonicMillis() {
    return nowMillis;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void executeInBackground(Runnable task) {
    schedule(1, task);
  }

  @Override
  public Cancellable schedule(long delayMillis, Runnable task) {
    Event event = new Event(nowMillis + Math.max(0, delayMillis), nextSequence++, task);
    events.add(event);
    return () -> events.remove(event);
  }

  /** Runs every task that is due within {@code durationMillis}. */
  public void advanceTime(long durationMillis) {
    runUntil(() -> false, durationMillis);
  }

  /** Runs tasks until {@code condition} holds; returns false if {@code timeoutMillis} passes. */
  public boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineMillis = nowMillis + timeoutMillis;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.first().timeMillis() > deadlineMillis) {
        nowMillis = deadlineMillis;
        return false;
      }
      Event event = requireNonNull(events.pollFirst());
      nowMillis = event.timeMillis();
      event.task().run();
    }
    return true;
  }
}
