package app.dunhollow.db.rig.cluster;

import app.dunhollow.db.core.runtime.DaemonThreads;
import app.dunhollow.db.core.runtime.Futures;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Runs the rig's blocking calls concurrently. */
public final class Tasks {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(DaemonThreads.createFactory("rig-task"));

  private Tasks() {}

  public static <T> CompletableFuture<T> supplyAsync(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, EXECUTOR);
  }

  public static CompletableFuture<Void> runAsync(Runnable task) {
    return CompletableFuture.runAsync(task, EXECUTOR);
  }

  /** Calls {@code task} for each index below {@code count}, and returns the results in order. */
  public static <T> List<T> mapInParallel(int count, IntFunction<T> task) {
    return awaitAll(
        IntStream.range(0, count).mapToObj(index -> supplyAsync(() -> task.apply(index))).toList());
  }

  public static <T> void runInParallel(Collection<T> items, Consumer<T> task) {
    awaitAll(items.stream().map(item -> runAsync(() -> task.accept(item))).toList());
  }

  /** Calls {@code task} for each index below {@code count}, on {@code threadCount} threads. */
  public static void runOnThreads(int threadCount, long count, LongConsumer task) {
    AtomicLong nextIndex = new AtomicLong();
    Runnable worker =
        () -> {
          for (long index = nextIndex.getAndIncrement();
              index < count;
              index = nextIndex.getAndIncrement()) {
            task.accept(index);
          }
        };
    runInParallel(Collections.nCopies(threadCount, worker), Runnable::run);
  }

  /** Waits until all {@code futures} have ended, and then rethrows the first failure, if any. */
  public static <T> List<T> awaitAll(List<CompletableFuture<T>> futures) {
    Futures.awaitResult(CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new)));
    return futures.stream().map(CompletableFuture::join).toList();
  }

  /** Polls {@code condition}, and returns whether it became true within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      sleep(POLL_INTERVAL);
    }
    return true;
  }

  public static void sleep(Duration duration) {
    sleepUntil(System.nanoTime() + duration.toNanos());
  }

  /** Sleeps until {@link System#nanoTime} reaches {@code deadlineNanos}. */
  public static void sleepUntil(long deadlineNanos) {
    while (deadlineNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
      if (Thread.currentThread().isInterrupted()) {
        throw new IllegalStateException("Interrupted while sleeping");
      }
    }
  }
}
