package app.dunhollow.db.internal.engine;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.error.BusyException;
import app.dunhollow.db.error.InvalidRequestException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives the app's threads ownership of a group's executor. A nested acquisition, which would
 * deadlock, and one after the close are errors.
 *
 * <p>A transaction that outlives the call that began it may move between threads. It then owns the
 * executor itself, and even the thread that last used it may wait for its end.
 */
public final class GroupLock {
  private static final int MAX_CALLS_PER_TASK = 64;

  private final GroupId groupId;
  private final SerialExecutor executor;
  private final long writeTimeoutMillis;
  private final Runnable flushQueuedCalls;
  private volatile @Nullable Thread owner;
  private volatile @Nullable EngineTransaction owningTransaction;
  private volatile boolean closed;

  /** The starts of the calls that {@link #callWithoutHandover} has queued. */
  private final Queue<CompletableFuture<Boolean>> queuedCalls = new ConcurrentLinkedQueue<>();

  /** {@code flushQueuedCalls} runs after each series of queued calls, before any other owner. */
  GroupLock(
      GroupId groupId,
      SerialExecutor executor,
      long writeTimeoutMillis,
      Runnable flushQueuedCalls) {
    this.flushQueuedCalls = flushQueuedCalls;
    this.writeTimeoutMillis = writeTimeoutMillis;
    this.groupId = groupId;
    this.executor = executor;
  }

  InvalidRequestException createClosedException() {
    return createClosedException(groupId);
  }

  public static InvalidRequestException createClosedException(GroupId groupId) {
    return new InvalidRequestException(
        "The device was closed, or the group was forgotten: groupId=" + groupId);
  }

  /** Throws if the calling thread has an open transaction. */
  public void checkNotOwner() {
    if (isOwner()) {
      throw new InvalidRequestException(
          "This thread has an open transaction; use it or end it first: groupId=" + groupId);
    }
  }

  /** Returns whether this thread owns the executor, or last used the transaction that does. */
  boolean isOwner() {
    EngineTransaction transaction = owningTransaction;
    return Thread.currentThread().equals(transaction == null ? owner : transaction.getLastThread());
  }

  /** Passes the calling thread's ownership to {@code transaction}. */
  void transferOwnership(EngineTransaction transaction) {
    owningTransaction = transaction;
    owner = null;
  }

  private void checkNotNested() {
    if (Thread.currentThread().equals(owner)) {
      checkNotOwner();
    }
  }

  void checkOpen() {
    if (closed) {
      throw createClosedException();
    }
  }

  void markClosed() {
    closed = true;
    queuedCalls.forEach(call -> call.completeExceptionally(createClosedException()));
  }

  /** Returns false if the group is closed, or if the executor has an owner. */
  boolean tryAcquire() {
    return executor.tryAcquire() && registerOwner();
  }

  boolean acquireIfOpen() {
    checkNotOwner();
    // After the close, the threads that would pass the ownership on may be gone.
    if (closed) {
      return false;
    }
    executor.acquire();
    return registerOwner();
  }

  /** Like {@link #acquire}, but throws {@link BusyException} after the write timeout. */
  void acquireForWrite() {
    checkNotNested();
    checkOpen();
    if (!executor.tryAcquire(writeTimeoutMillis)) {
      throw createTimeoutException();
    }
    if (!registerOwner()) {
      throw createClosedException();
    }
  }

  private BusyException createTimeoutException() {
    return new BusyException(
        "Other transactions held the write lock for "
            + writeTimeoutMillis
            + " ms: groupId="
            + groupId);
  }

  private boolean registerOwner() {
    if (closed) {
      executor.release();
      return false;
    }
    owner = Thread.currentThread();
    return true;
  }

  void acquire() {
    if (isOwner()) {
      // Only another thread can end the transaction, so the wait needs a timeout.
      acquireForWrite();
    } else if (!acquireIfOpen()) {
      throw createClosedException();
    }
  }

  void release() {
    owningTransaction = null;
    owner = null;
    executor.release();
  }

  /** Queues {@code task} on the executor; it is skipped if the group has closed by then. */
  void executeIfOpen(Runnable task) {
    executor.execute(
        () -> {
          if (!closed) {
            task.run();
          }
        });
  }

  void runExclusively(Runnable action) {
    acquire();
    try {
      action.run();
    } finally {
      release();
    }
  }

  <T> T callExclusively(Supplier<T> action) {
    acquire();
    try {
      return action.get();
    } finally {
      release();
    }
  }

  /**
   * Calls {@code action} exclusively: on this thread if the executor is free, or else as one of its
   * tasks. One worker then runs all waiting calls in a row, whereas passing the ownership from
   * thread to thread takes longer than a small transaction.
   *
   * @param action takes whether it runs as a task
   */
  @SuppressWarnings("CollectionUndefinedEquality") // A queued call is removed by identity.
  <T> CompletableFuture<T> callWithoutHandover(Function<Boolean, CompletableFuture<T>> action) {
    checkNotNested();
    if (executor.tryAcquire()) {
      try {
        checkOpen();
        return action.apply(false);
      } finally {
        executor.release();
      }
    }
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    CompletableFuture<T> outcome = started.thenCompose(action);
    Cancellable timeout =
        executor
            .getScheduler()
            .schedule(
                writeTimeoutMillis,
                () -> {
                  started.completeExceptionally(createTimeoutException());
                  queuedCalls.remove(started);
                });
    var unused = started.whenComplete((isTask, failure) -> timeout.cancel());
    queuedCalls.add(started);
    try {
      // After the close, the executor's threads may be gone.
      checkOpen();
      executor.execute(this::runQueuedCalls);
    } catch (RuntimeException | Error e) {
      if (queuedCalls.remove(started)) {
        throw e;
      }
    }
    return outcome;
  }

  /** Also runs the calls that arrive meanwhile, so that all share one flush. */
  private void runQueuedCalls() {
    for (int count = 0; count < MAX_CALLS_PER_TASK; count++) {
      CompletableFuture<Boolean> call = queuedCalls.poll();
      if (call == null) {
        break;
      }
      call.complete(true);
    }
    if (!closed) {
      flushQueuedCalls.run();
    }
  }

  /** Like {@link #callExclusively}, and also runs between the calls of an open transaction. */
  <T> T readExclusively(Supplier<T> action) {
    EngineTransaction transaction = owningTransaction;
    if (transaction != null) {
      synchronized (transaction) {
        if (transaction.equals(owningTransaction)) {
          return action.get();
        }
      }
    }
    return Thread.currentThread().equals(owner) ? action.get() : callExclusively(action);
  }
}
