package app.dunhollow.db.internal.events;

import java.util.concurrent.Executor;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes events to one listener, one call at a time. Events that arrive meanwhile are merged into
 * one, so a slow listener needs constant memory and never delays the publisher.
 */
final class MergingQueue<T> {
  private static final Logger LOG = LoggerFactory.getLogger(MergingQueue.class);

  private final Executor executor;
  private final BinaryOperator<T> merger;
  private final Consumer<T> listener;
  private final Consumer<T> discardEvent;
  private @Nullable T pendingEvent;
  private boolean scheduled;
  private volatile boolean closed;

  MergingQueue(Executor executor, BinaryOperator<T> merger, Consumer<T> listener) {
    this(executor, merger, listener, event -> {});
  }

  private MergingQueue(
      Executor executor, BinaryOperator<T> merger, Consumer<T> listener, Consumer<T> discardEvent) {
    this.discardEvent = discardEvent;
    this.executor = executor;
    this.merger = merger;
    this.listener = listener;
  }

  /** Creates a queue in which a new event replaces the pending one. */
  static <T> MergingQueue<T> keepLatest(Executor executor, Consumer<T> listener) {
    return keepLatest(executor, listener, event -> {});
  }

  /** Also passes each event that {@code listener} will not get to {@code discardEvent}. */
  static <T> MergingQueue<T> keepLatest(
      Executor executor, Consumer<T> listener, Consumer<T> discardEvent) {
    BinaryOperator<T> replaceEvent =
        (older, newer) -> {
          discardEvent.accept(older);
          return newer;
        };
    return new MergingQueue<>(executor, replaceEvent, listener, discardEvent);
  }

  void publishEvent(T event) {
    synchronized (this) {
      if (closed) {
        discardEvent.accept(event);
        return;
      }
      pendingEvent = pendingEvent == null ? event : merger.apply(pendingEvent, event);
      if (scheduled) {
        return;
      }
      scheduled = true;
    }
    executor.execute(this::deliverEvent);
  }

  synchronized void close() {
    closed = true;
    if (pendingEvent != null) {
      discardEvent.accept(pendingEvent);
      pendingEvent = null;
    }
  }

  private void deliverEvent() {
    T event = takeEvent();
    try {
      if (event != null) {
        listener.accept(event);
      }
    } catch (RuntimeException e) {
      if (!closed) {
        LOG.warn("A listener failed; it stays registered", e);
      }
    } finally {
      if (renewSchedule()) {
        executor.execute(this::deliverEvent);
      }
    }
  }

  private synchronized @Nullable T takeEvent() {
    T event = pendingEvent;
    pendingEvent = null;
    return event;
  }

  private synchronized boolean renewSchedule() {
    scheduled = pendingEvent != null && !closed;
    return scheduled;
  }
}
