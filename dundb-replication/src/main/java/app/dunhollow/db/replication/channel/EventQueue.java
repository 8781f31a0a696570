package app.dunhollow.db.replication.channel;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the events of one stream on its group's executor, in order and in time slices. A network can
 * deliver a backlog far sooner than a slow device applies it. Local writes, other streams and the
 * next store commit then wait for one slice, not for the whole backlog. Thread-safe.
 */
final class EventQueue {

  private final Queue<Runnable> events = new ArrayDeque<>(2);
  private final Executor groupExecutor;
  private final Supplier<BooleanSupplier> startSlice;
  private boolean sliceQueued;

  /** {@code startSlice} returns a test of whether the slice that starts then has ended. */
  EventQueue(Executor groupExecutor, Supplier<BooleanSupplier> startSlice) {
    this.groupExecutor = groupExecutor;
    this.startSlice = startSlice;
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
    BooleanSupplier isSliceOver = startSlice.get();
    for (Runnable event = pollEvent(); event != null; event = pollEvent()) {
      event.run();
      if (isSliceOver.getAsBoolean()) {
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
