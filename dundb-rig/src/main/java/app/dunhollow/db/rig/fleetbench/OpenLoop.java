package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.report.Distribution;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Starts operations at Poisson-distributed times, whether or not earlier ones have ended, and
 * measures each from its scheduled start.
 */
final class OpenLoop {
  /** Starts one operation, which calls {@code stopClock} at the end of its measured part. */
  interface Operation {
    CompletableFuture<Void> start(Runnable stopClock);
  }

  /**
   * The outcome of one kind of operation in one phase.
   *
   * @param throughput the operations per second whose measured part ended within the phase
   * @param latencyMillis counts a failed operation as infinite
   */
  record Result(String name, double throughput, Distribution latencyMillis, long failureCount) {}

  private OpenLoop() {}

  /** Returns when every operation has ended. */
  static Result runOperations(
      String name, int rate, int seconds, Supplier<Executor> executors, Operation operation) {
    Random random = new Random(name.hashCode());
    List<CompletableFuture<Double>> latencies = new ArrayList<>();
    AtomicInteger completedCount = new AtomicInteger();
    long startNanos = System.nanoTime();
    long endNanos = startNanos + TimeUnit.SECONDS.toNanos(seconds);
    for (double time = 0; time < seconds; time += random.nextExponential() / rate) {
      long scheduledNanos = startNanos + (long) (time * 1e9);
      Tasks.sleepUntil(scheduledNanos);
      AtomicLong stopNanos = new AtomicLong();
      Runnable stopClock =
          () -> {
            stopNanos.set(System.nanoTime());
            completedCount.addAndGet(stopNanos.get() - endNanos < 0 ? 1 : 0);
          };
      latencies.add(
          CompletableFuture.completedFuture(stopClock)
              .thenComposeAsync(operation::start, executors.get())
              .handle(
                  (unused, failure) ->
                      failure == null
                          ? (stopNanos.get() - scheduledNanos) / 1e6
                          : Double.POSITIVE_INFINITY));
    }
    List<Double> samples = latencies.stream().map(CompletableFuture::join).toList();
    return new Result(
        name,
        (double) completedCount.get() / seconds,
        Distribution.of(samples, Double::doubleValue),
        samples.stream().filter(sample -> sample.isInfinite()).count());
  }
}
