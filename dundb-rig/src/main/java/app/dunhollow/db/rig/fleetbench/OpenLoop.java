package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.rig.cluster.Tasks;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts operations at Poisson-distributed times, whether or not earlier ones have ended, and
 * measures each from its scheduled start.
 *
 * @param rate the mean number of operations per second
 */
record OpenLoop(long startNanos, int rate, int seconds) {
  /** Starts one operation, which calls {@link Sample#stopClock} at the end of its measured part. */
  interface Operation {
    CompletableFuture<Void> start(Sample sample);
  }

  /** The timing of one operation. */
  static final class Sample {
    private final long scheduledNanos;
    private volatile double latencyMillis = Double.POSITIVE_INFINITY;
    private volatile @Nullable LoadGroup group;
    private volatile @Nullable Throwable failure;

    Sample(long scheduledNanos) {
      this.scheduledNanos = scheduledNanos;
    }

    /** {@code usedGroup} is null for the group of the full devices. */
    void stopClock(@Nullable LoadGroup usedGroup) {
      latencyMillis = (System.nanoTime() - scheduledNanos) / 1e6;
      group = usedGroup;
    }

    /**
     * Ends {@code operation} at {@code deadlineMillis} after the scheduled start, unless that is 0.
     */
    CompletableFuture<Void> applyDeadline(CompletableFuture<Void> operation, int deadlineMillis) {
      long remainingNanos =
          scheduledNanos + TimeUnit.MILLISECONDS.toNanos(deadlineMillis) - System.nanoTime();
      return deadlineMillis == 0
          ? operation
          : operation.completeOnTimeout(null, remainingNanos, TimeUnit.NANOSECONDS);
    }

    /** An operation that failed even after its measured part gets an infinite latency. */
    Measurements.Timing toTiming(long phaseStartNanos, Predicate<LoadGroup> isAffected) {
      return new Measurements.Timing(
          TimeUnit.NANOSECONDS.toMillis(scheduledNanos - phaseStartNanos),
          failure != null ? Double.POSITIVE_INFINITY : Math.rint(latencyMillis * 10) / 10,
          group != null && isAffected.test(group),
          failure == null ? null : String.valueOf(failure.getCause()));
    }
  }

  /** Returns when every operation has ended. */
  List<Sample> runOperations(Random random, Supplier<Executor> executors, Operation operation) {
    List<CompletableFuture<Sample>> samples = new ArrayList<>();
    for (double time = 0; time < seconds; time += random.nextExponential() / rate) {
      Sample sample = new Sample(startNanos + (long) (time * 1e9));
      Tasks.sleepUntil(sample.scheduledNanos);
      samples.add(
          CompletableFuture.completedFuture(sample)
              .thenComposeAsync(operation::start, executors.get())
              .handle(
                  (unused, failure) -> {
                    sample.failure = failure;
                    return sample;
                  }));
    }
    return samples.stream().map(CompletableFuture::join).toList();
  }
}
