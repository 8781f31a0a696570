package app.dunhollow.db.internal.events;

import app.dunhollow.db.ChangeEvent;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes events to one listener, one call at a time. Events that arrive meanwhile are merged into
 * one, so a slow listener needs constant memory and never delays the publisher.
 */
final class MergingQueue<T> {
  /** Runs a task on another thread. */
  interface Dispatcher {
    void dispatchTask(Runnable task, BooleanSupplier isCancelled);
  }

  private static final Logger LOG = LoggerFactory.getLogger(MergingQueue.class);

  private final Dispatcher dispatcher;
  private final BinaryOperator<T> merger;
  private final Consumer<T> listener;
  private final Consumer<T> discardEvent;
  private @Nullable T pendingEvent;
  private boolean scheduled;
  private boolean paused;
  private volatile boolean closed;

  MergingQueue(Dispatcher dispatcher, BinaryOperator<T> merger, Consumer<T> listener) {
    this(dispatcher, merger, listener, event -> {});
  }

  private MergingQueue(
      Dispatcher dispatcher,
      BinaryOperator<T> merger,
      Consumer<T> listener,
      Consumer<T> discardEvent) {
    this.discardEvent = discardEvent;
    this.dispatcher = dispatcher;
    this.merger = merger;
    this.listener = listener;
  }

  /** Creates a queue of changes for a {@code handler} that runs no code of the app. */
  static MergingQueue<ChangeEvent> createBackgroundQueue(
      CallbackExecutors executors, Consumer<ChangeEvent> handler) {
    return new MergingQueue<>(
        (task, isCancelled) -> executors.background().execute(task),
        ChangeEvent::mergeWith,
        handler);
  }

  /** Creates a queue in which a new event replaces the pending one. */
  static <T> MergingQueue<T> keepLatest(Dispatcher dispatcher, Consumer<T> listener) {
    return keepLatest(dispatcher, listener, event -> {});
  }

  /** Also passes each event that {@code listener} will not get to {@code discardEvent}. */
  static <T> MergingQueue<T> keepLatest(
      Dispatcher dispatcher, Consumer<T> listener, Consumer<T> discardEvent) {
    BinaryOperator<T> replaceEvent =
        (older, newer) -> {
          discardEvent.accept(older);
          return newer;
        };
    return new MergingQueue<>(dispatcher, replaceEvent, listener, discardEvent);
  }

  void publishEvent(T event) {
    synchronized (this) {
      if (closed) {
        discardEvent.accept(event);
        return;
      }
      pendingEvent = pendingEvent == null ? event : merger.apply(pendingEvent, event);
    }
    scheduleDelivery();
  }

  /** Holds back further events until {@link #resumeDelivery}. Only the listener may call this. */
  synchronized void pauseDelivery() {
    paused = true;
  }

  void resumeDelivery() {
    synchronized (this) {
      paused = false;
    }
    scheduleDelivery();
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
      synchronized (this) {
        scheduled = false;
      }
      scheduleDelivery();
    }
  }

  private synchronized @Nullable T takeEvent() {
    T event = pendingEvent;
    pendingEvent = null;
    return event;
  }

  private void scheduleDelivery() {
    synchronized (this) {
      if (scheduled || paused || pendingEvent == null) {
        return;
      }
      scheduled = true;
    }
    dispatcher.dispatchTask(this::deliverEvent, () -> closed);
  }
}
