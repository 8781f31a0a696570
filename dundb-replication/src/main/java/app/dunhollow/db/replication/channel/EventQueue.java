package app.dunhollow.db.replication.channel;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the events of one stream on its group's executor, in order and in time slices. A network can
 * deliver a backlog far sooner than a slow device applies it. Local writes, other streams and the
 * next store commit then wait for one slice, not for the whole backlog. Thread-safe.
 */
final class EventQueue {
  /** Long enough to amortize a store commit. */
  private static final long SLICE_MILLIS = 250;

  private final Queue<Runnable> events = new ArrayDeque<>(2);
  private final Executor groupExecutor;
  private final LongSupplier nowMillis;
  private boolean sliceQueued;

  EventQueue(Executor groupExecutor, LongSupplier nowMillis) {
    this.groupExecutor = groupExecutor;
    this.nowMillis = nowMillis;
  }

  void addEvent(Runnable event) {
    synchronized (this) {
      events.add(event);
      if (sliceQueued) {
        return;
      }
      sliceQueued = true;
    }
    groupExecutor.execute(this::runSlice);
  }

  synchronized boolean isEmpty() {
    return events.isEmpty();
  }

  /** An event that throws ends all streams of the group, so no later one has to run. */
  private void runSlice() {
    long endMillis = nowMillis.getAsLong() + SLICE_MILLIS;
    for (Runnable event = pollEvent(); event != null; event = pollEvent()) {
      event.run();
      if (nowMillis.getAsLong() >= endMillis) {
        groupExecutor.execute(this::runSlice);
        return;
      }
    }
  }

  private synchronized @Nullable Runnable pollEvent() {
    sliceQueued = !events.isEmpty();
    return events.poll();
  }
}
