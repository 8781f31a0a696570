package app.dunhollow.db.rig.fleetbench.device;

import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The timings of one thread's operations, by kind and by second of the run. Single-threaded. */
public final class OperationLog {
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  /** One timed operation. It counts as unfinished unless {@link #finish} is called in time. */
  public final class Operation {
    private final OperationKind kind;
    private final long scheduledNanos;
    private final long timeoutNanos;
    private final Histogram histogram;
    private boolean refused;

    private Operation(OperationKind kind, long scheduledNanos, long timeoutMillis) {
      this.kind = kind;
      this.scheduledNanos = scheduledNanos;
      timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
      histogram = getHistogram(kind, scheduledNanos);
      histogram.startedCount++;
    }

    /** The operation then counts as unfinished, although the device tries again. */
    void markRefused() {
      histogram.refusedCount += refused ? 0 : 1;
      refused = true;
    }

    /** Removes an operation that the benchmark itself has made impossible. */
    void discard() {
      histogram.startedCount--;
    }

    void finish(long endNanos, double budgetMillis) {
      finish(endNanos);
      if (!refused && (endNanos - scheduledNanos) / 1e6 <= budgetMillis) {
        histogram.withinBudgetCount++;
      }
    }

    public void finish(long endNanos) {
      getHistogram(kind, endNanos).servedCount++;
      if (!refused && endNanos - scheduledNanos <= timeoutNanos) {
        histogram.addLatency((endNanos - scheduledNanos) / 1e6);
      }
    }
  }

  private final Map<OperationKind, NavigableMap<Integer, Histogram>> histograms =
      new EnumMap<>(OperationKind.class);
  private final long startNanos;

  /** {@code startNanos} is the start of second 0. */
  public OperationLog(long startNanos) {
    this.startNanos = startNanos;
  }

  /** Adds the histograms of {@code source} to those of {@code target}. */
  public static void mergeHistograms(
      Map<OperationKind, NavigableMap<Integer, Histogram>> source,
      Map<OperationKind, NavigableMap<Integer, Histogram>> target) {
    source.forEach(
        (kind, bySecond) ->
            bySecond.forEach(
                (second, histogram) ->
                    target
                        .computeIfAbsent(kind, unused -> new TreeMap<>())
                        .computeIfAbsent(second, unused -> new Histogram())
                        .addAll(histogram)));
  }

  public Operation startOperation(OperationKind kind, long scheduledNanos, long timeoutMillis) {
    return new Operation(kind, scheduledNanos, timeoutMillis);
  }

  public Map<OperationKind, NavigableMap<Integer, Histogram>> getHistograms() {
    return histograms;
  }

  private Histogram getHistogram(OperationKind kind, long nanos) {
    return histograms
        .computeIfAbsent(kind, unused -> new TreeMap<>())
        .computeIfAbsent(
            (int) Math.floorDiv(nanos - startNanos, NANOS_PER_SECOND), unused -> new Histogram());
  }
}
