package app.dunhollow.db.internal.events;

import app.dunhollow.db.ChangeEvent;
import app.dunhollow.db.QueryResult;
import app.dunhollow.db.Subscription;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.tables.storage.MemoryBudget;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Passes the committed changes of one group to change listeners and live queries. */
public final class ChangePublisher {
  /** A pending call of a live query's listener, whose result counts toward {@code memory}. */
  private record Delivery(Runnable call, MemoryBudget.Reservation memory) {
    void callListener() {
      try (memory) {
        call.run();
      }
    }

    void releaseMemory() {
      memory.close();
    }
  }

  private final CallbackExecutors executors;
  private final Set<MergingQueue<ChangeEvent>> queues = new CopyOnWriteArraySet<>();

  private volatile boolean closed;

  public ChangePublisher(CallbackExecutors executors) {
    this.executors = executors;
  }

  public Subscription addListener(Consumer<ChangeEvent> listener) {
    return addQueue(new MergingQueue<>(executors.listeners(), ChangeEvent::mergeWith, listener));
  }

  /**
   * Runs {@code query} now and after each relevant change, and passes on the results that differ.
   */
  public Subscription addLiveQuery(
      LiveQuery query, Consumer<QueryResult> listener, Consumer<DunDbException> errorListener) {
    MergingQueue<Delivery> results =
        MergingQueue.keepLatest(
            executors.listeners(), Delivery::callListener, Delivery::releaseMemory);
    MergingQueue<ChangeEvent> changes =
        new MergingQueue<>(
            executors.background(),
            ChangeEvent::mergeWith,
            event ->
                refreshQuery(query, event, listener, errorListener)
                    .ifPresent(results::publishEvent));
    Subscription subscription = addQueue(changes);
    changes.publishEvent(new ChangeEvent(Set.of(), true, false, false));
    return () -> {
      subscription.close();
      results.close();
    };
  }

  /** Calls {@code createEvent} only if there is a listener. Never runs the app's code. */
  public void publishChange(Supplier<ChangeEvent> createEvent) {
    if (!queues.isEmpty()) {
      ChangeEvent event = createEvent.get();
      queues.forEach(queue -> queue.publishEvent(event));
    }
  }

  public void close() {
    closed = true;
    queues.forEach(MergingQueue::close);
    queues.clear();
  }

  private Optional<Delivery> refreshQuery(
      LiveQuery query,
      ChangeEvent event,
      Consumer<QueryResult> listener,
      Consumer<DunDbException> errorListener) {
    MemoryBudget.Reservation memory = MemoryBudget.RESULTS.createReservation();
    Optional<Delivery> delivery = Optional.empty();
    try {
      delivery =
          query
              .refreshResult(event, memory)
              .map(result -> new Delivery(() -> listener.accept(result), memory));
      return delivery;
    } catch (DunDbException e) {
      return closed
          ? Optional.empty()
          : Optional.of(new Delivery(() -> errorListener.accept(e), memory));
    } finally {
      if (!delivery.isPresent()) {
        memory.close();
      }
    }
  }

  private Subscription addQueue(MergingQueue<ChangeEvent> queue) {
    queues.add(queue);
    return () -> {
      queues.remove(queue);
      queue.close();
    };
  }
}
