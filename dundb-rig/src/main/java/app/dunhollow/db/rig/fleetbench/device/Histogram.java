package app.dunhollow.db.rig.fleetbench.device;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The operations of one kind in one interval. Instances can be merged across threads and machines.
 * The fields are public for the JSON codec.
 */
public final class Histogram {
  private static final double BUCKET_RATIO = 1.03;
  private static final double MIN_MILLIS = 0.1;

  public long startedCount;
  public long refusedCount;

  /** The operations that have a budget, and ended within it without a refusal. */
  public long withinBudgetCount;

  /** The operations that ended in this interval, also after a refusal, wherever they started. */
  public long servedCount;

  /** Of those started in this interval, the ones that ended in time and without a refusal. */
  public NavigableMap<Integer, Long> countsByBucket = new TreeMap<>();

  void addLatency(double millis) {
    double bucket = Math.log(Math.max(millis, MIN_MILLIS) / MIN_MILLIS) / Math.log(BUCKET_RATIO);
    countsByBucket.merge((int) Math.ceil(bucket), 1L, Long::sum);
  }

  public void addAll(Histogram other) {
    startedCount += other.startedCount;
    refusedCount += other.refusedCount;
    withinBudgetCount += other.withinBudgetCount;
    servedCount += other.servedCount;
    other.countsByBucket.forEach((bucket, count) -> countsByBucket.merge(bucket, count, Long::sum));
  }

  public long countUnfinished() {
    return startedCount - countsByBucket.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Rounds up by at most 3%. An unfinished operation counts as infinite. */
  public double computePercentileMillis(double percent) {
    long remainingCount = (long) Math.ceil(startedCount * percent / 100);
    for (Map.Entry<Integer, Long> bucket : countsByBucket.entrySet()) {
      remainingCount -= bucket.getValue();
      if (remainingCount <= 0) {
        return MIN_MILLIS * Math.pow(BUCKET_RATIO, bucket.getKey());
      }
    }
    return Double.POSITIVE_INFINITY;
  }
}
