package app.dunhollow.db.internal.events;

import app.dunhollow.db.ChangeEvent;
import app.dunhollow.db.Conflict;
import app.dunhollow.db.QueryResult;
import app.dunhollow.db.Row;
import app.dunhollow.db.Subscription;
import app.dunhollow.db.error.BusyException;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.internal.engine.EngineLease;
import app.dunhollow.db.internal.engine.GroupReader;
import app.dunhollow.db.tables.storage.MemoryBudget;
import java.util.Collections;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Passes the committed changes of one group to change listeners and live queries. */
public final class ChangePublisher {
  /** Makes a live query run, and the conflicts be compared. */
  private static final ChangeEvent ANY_CHANGE = new ChangeEvent(Set.of(), true, false, false);

  private static final long BUSY_RETRY_DELAY_MILLIS = 1_000;

  /** The pause after a search for conflicts, as a multiple of its duration. */
  private static final int SEARCH_PAUSE_FACTOR = 10;

  private final CallbackExecutors executors;
  private final Supplier<@Nullable EngineLease> leaseIfOpen;
  private final Set<MergingQueue<ChangeEvent>> listeners = new CopyOnWriteArraySet<>();
  private final Set<QuerySubscription> queries = new CopyOnWriteArraySet<>();
  private final MergingQueue<ChangeEvent> conflictSearches;

  /** The kind, table and key of each conflict that the latest search derived from the rows. */
  private Set<Row> derivedConflicts = Set.of();

  public ChangePublisher(CallbackExecutors executors, Supplier<@Nullable EngineLease> leaseIfOpen) {
    this.executors = executors;
    this.leaseIfOpen = leaseIfOpen;
    conflictSearches = MergingQueue.createBackgroundQueue(executors, this::searchConflicts);
  }

  public Subscription addListener(Consumer<ChangeEvent> listener) {
    MergingQueue<ChangeEvent> queue =
        new MergingQueue<>(executors::callListener, ChangeEvent::mergeWith, listener);
    listeners.add(queue);
    conflictSearches.publishEvent(ANY_CHANGE);
    return () -> {
      listeners.remove(queue);
      queue.close();
    };
  }

  /**
   * Runs {@code query} now and after each relevant change, and passes on the results that differ.
   */
  public Subscription addLiveQuery(
      LiveQuery query, Consumer<QueryResult> listener, Consumer<DunDbException> errorListener) {
    QuerySubscription subscription = new QuerySubscription(query, listener, errorListener);
    queries.add(subscription);
    subscription.changes.publishEvent(ANY_CHANGE);
    return subscription;
  }

  /** Calls {@code createEvent} only if there is a listener. Never runs the app's code. */
  public void publishChange(Supplier<ChangeEvent> createEvent) {
    if (listeners.isEmpty() && queries.isEmpty()) {
      return;
    }
    ChangeEvent event = createEvent.get();
    queries.forEach(query -> query.changes.publishEvent(event));
    listeners.forEach(queue -> queue.publishEvent(event));
    if (!listeners.isEmpty()) {
      conflictSearches.publishEvent(event);
    }
  }

  public void close() {
    conflictSearches.close();
    queries.forEach(QuerySubscription::close);
    listeners.forEach(MergingQueue::close);
    listeners.clear();
  }

  /** A listener alone opens no group. */
  private void searchConflicts(ChangeEvent event) {
    try (EngineLease lease = leaseIfOpen.get()) {
      if (lease != null) {
        searchConflicts(lease.getEngine().getReader(), event);
      }
    }
  }

  /** A merge reports only the conflicts that it stores, which have positive ids. */
  private void searchConflicts(GroupReader reader, ChangeEvent event) {
    if (!event.schemaChanged() && !reader.hasConstraints(event.tables())) {
      return;
    }
    long startNanos = System.nanoTime();
    Set<Row> found = new HashSet<>();
    for (Conflict conflict : reader.getConflicts()) {
      if (conflict.id() < 0) {
        Object[] values =
            Stream.concat(
                    Stream.of(conflict.kind(), conflict.table()), conflict.primaryKey().stream())
                .toArray();
        found.add(new Row(Collections.nCopies(values.length, ""), values));
      }
    }
    if (!found.equals(derivedConflicts)) {
      derivedConflicts = found;
      listeners.forEach(queue -> queue.publishEvent(new ChangeEvent(Set.of(), false, false, true)));
    }
    conflictSearches.pauseDelivery();
    executors.executeLater(
        SEARCH_PAUSE_FACTOR * TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
        conflictSearches::resumeDelivery);
  }

  /** A pending call of a live query's listener, whose result counts toward {@code memory}. */
  private record Delivery(Runnable call, MemoryBudget.Reservation memory) {}

  /** Runs its query only after the previous result has been delivered and has left the memory. */
  private final class QuerySubscription implements Subscription {
    private final LiveQuery query;
    private final Consumer<QueryResult> listener;
    private final Consumer<DunDbException> errorListener;
    private final MergingQueue<ChangeEvent> changes =
        MergingQueue.createBackgroundQueue(executors, this::refreshQuery);
    private final MergingQueue<Delivery> deliveries =
        MergingQueue.keepLatest(
            executors::callListener, this::callListener, delivery -> delivery.memory().close());

    QuerySubscription(
        LiveQuery query, Consumer<QueryResult> listener, Consumer<DunDbException> errorListener) {
      this.query = query;
      this.listener = listener;
      this.errorListener = errorListener;
    }

    @Override
    public void close() {
      queries.remove(this);
      changes.close();
      deliveries.close();
    }

    private void refreshQuery(ChangeEvent event) {
      MemoryBudget.Reservation memory = MemoryBudget.RESULTS.createReservation();
      Optional<Runnable> call = Optional.empty();
      try {
        call = query.refreshResult(event, memory).map(result -> () -> listener.accept(result));
      } catch (DunDbException e) {
        memory.close();
        call = Optional.of(() -> errorListener.accept(e));
        if (e instanceof BusyException) {
          executors.executeLater(BUSY_RETRY_DELAY_MILLIS, () -> changes.publishEvent(ANY_CHANGE));
        }
      } finally {
        if (!call.isPresent()) {
          memory.close();
        }
      }
      if (call.isPresent()) {
        changes.pauseDelivery();
        deliveries.publishEvent(new Delivery(call.get(), memory));
      }
    }

    private void callListener(Delivery delivery) {
      try {
        delivery.call().run();
      } finally {
        delivery.memory().close();
        changes.resumeDelivery();
      }
    }
  }
}
