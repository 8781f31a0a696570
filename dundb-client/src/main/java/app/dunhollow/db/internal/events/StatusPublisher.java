package app.dunhollow.db.internal.events;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.Subscription;
import app.dunhollow.db.internal.Arguments;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Passes the status of one group to its listeners, and ends the waits that it satisfies. */
public final class StatusPublisher {
  private final Supplier<GroupStatus> statusSource;
  private final CallbackExecutors executors;
  private final Set<MergingQueue<GroupStatus>> listeners = new LinkedHashSet<>();
  private final Set<Wait> waits = new LinkedHashSet<>();
  private @Nullable RuntimeException closeCause;

  private record Wait(
      Supplier<GroupStatus> source,
      Predicate<GroupStatus> condition,
      Executor executor,
      CompletableFuture<GroupStatus> future) {}

  public StatusPublisher(Supplier<GroupStatus> statusSource, CallbackExecutors executors) {
    this.statusSource = statusSource;
    this.executors = executors;
  }

  public synchronized Subscription addListener(Consumer<GroupStatus> listener) {
    MergingQueue<GroupStatus> queue = MergingQueue.keepLatest(executors::callListener, listener);
    listeners.add(queue);
    queue.publishEvent(statusSource.get());
    return () -> removeListener(queue);
  }

  /** Returns a future of the first status that meets {@code condition}. */
  public CompletableFuture<GroupStatus> whenStatus(Predicate<GroupStatus> condition) {
    return whenStatus(statusSource, condition);
  }

  /** Like {@link #whenStatus(Predicate)}, for the statuses of {@code source}. */
  public CompletableFuture<GroupStatus> whenStatus(
      Supplier<GroupStatus> source, Predicate<GroupStatus> condition) {
    return addWait(source, condition, executors.background());
  }

  /** Returns the first status that meets {@code condition}, or the present one at the timeout. */
  public GroupStatus awaitStatus(Predicate<GroupStatus> condition, Duration timeout) {
    return awaitStatus(statusSource, condition, timeout);
  }

  /** Like {@link #awaitStatus(Predicate, Duration)}, for the statuses of {@code source}. */
  public GroupStatus awaitStatus(
      Supplier<GroupStatus> source, Predicate<GroupStatus> condition, Duration timeout) {
    CompletableFuture<GroupStatus> future = addWait(source, condition, Runnable::run);
    try {
      return future.get(Arguments.toMillis(timeout), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return source.get();
    } catch (TimeoutException e) {
      return source.get();
    } catch (ExecutionException e) {
      throw (RuntimeException) requireNonNull(e.getCause());
    } finally {
      future.cancel(false);
    }
  }

  /** Reports that the status has changed. Never runs the app's code. */
  public synchronized void publishStatus() {
    if (listeners.isEmpty() && waits.isEmpty()) {
      return;
    }
    GroupStatus status = statusSource.get();
    new ArrayList<>(waits).forEach(this::checkWait);
    listeners.forEach(queue -> queue.publishEvent(status));
  }

  /** Fails all present and later waits with {@code cause}. */
  public synchronized void close(RuntimeException cause) {
    closeCause = cause;
    listeners.forEach(MergingQueue::close);
    listeners.clear();
    publishStatus();
  }

  private synchronized CompletableFuture<GroupStatus> addWait(
      Supplier<GroupStatus> source, Predicate<GroupStatus> condition, Executor executor) {
    Wait wait = new Wait(source, condition, executor, new CompletableFuture<>());
    waits.add(wait);
    var unused = wait.future().whenComplete((status, failure) -> removeWait(wait));
    checkWait(wait);
    return wait.future();
  }

  private void checkWait(Wait wait) {
    GroupStatus status = wait.source().get();
    RuntimeException failure = closeCause;
    if (wait.condition().test(status)) {
      removeWait(wait);
      wait.executor().execute(() -> wait.future().complete(status));
    } else if (failure != null) {
      removeWait(wait);
      wait.executor().execute(() -> wait.future().completeExceptionally(failure));
    }
  }

  private synchronized void removeWait(Wait wait) {
    waits.remove(wait);
  }

  private synchronized void removeListener(MergingQueue<GroupStatus> queue) {
    listeners.remove(queue);
    queue.close();
  }
}
