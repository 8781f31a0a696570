package app.dunhollow.db.internal.events;

import app.dunhollow.db.ChangeEvent;
import app.dunhollow.db.QueryResult;
import app.dunhollow.db.Subscription;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Consumer;

/** Passes the committed changes of one group to change listeners and live queries. */
public final class ChangePublisher {
  private final CallbackExecutors executors;
  private final Set<MergingQueue<ChangeEvent>> queues = new CopyOnWriteArraySet<>();

  public ChangePublisher(CallbackExecutors executors) {
    this.executors = executors;
  }

  public Subscription addListener(Consumer<ChangeEvent> listener) {
    return addQueue(
        new MergingQueue<>(executors.listeners(), ChangePublisher::mergeEvents, listener));
  }

  /**
   * Runs {@code query} now and after each relevant change, and passes on the results that differ.
   */
  public Subscription addLiveQuery(LiveQuery query, Consumer<QueryResult> listener) {
    MergingQueue<QueryResult> results = MergingQueue.keepLatest(executors.listeners(), listener);
    MergingQueue<ChangeEvent> changes =
        new MergingQueue<>(
            executors.background(),
            ChangePublisher::mergeEvents,
            event -> query.refreshResult(event).ifPresent(results::publishEvent));
    Subscription subscription = addQueue(changes);
    changes.publishEvent(new ChangeEvent(Set.of(), true, false, false));
    return () -> {
      subscription.close();
      results.close();
    };
  }

  /** Never runs the app's code. */
  public void publishChange(ChangeEvent event) {
    queues.forEach(queue -> queue.publishEvent(event));
  }

  public void close() {
    queues.forEach(MergingQueue::close);
    queues.clear();
  }

  private Subscription addQueue(MergingQueue<ChangeEvent> queue) {
    queues.add(queue);
    return () -> {
      queues.remove(queue);
      queue.close();
    };
  }

  private static ChangeEvent mergeEvents(ChangeEvent older, ChangeEvent newer) {
    Set<String> tables = new HashSet<>(older.tables());
    tables.addAll(newer.tables());
    return new ChangeEvent(
        tables,
        older.schemaChanged() || newer.schemaChanged(),
        older.membersChanged() || newer.membersChanged(),
        older.conflictsChanged() || newer.conflictsChanged());
  }
}
