package app.dunhollow.db.tables.snapshot;

import java.util.PriorityQueue;
import java.util.function.LongConsumer;

/**
 * Decides which rows are recent. Most edits hit those, so they get chunks apart from the old rows,
 * and the next snapshot replaces few chunks. See journal/snapshot-partitions.md.
 */
final class RecentRows implements LongConsumer {
  /**
   * Moving the boundary rewrites a chunk for each few tables, so it waits for this many times the
   * rows.
   */
  private static final int MAX_GROWTH_FACTOR = 3;

  private final long baseTimestamp;
  private final int targetCount;
  private final PriorityQueue<Long> newestTimestamps = new PriorityQueue<>();
  private long recentCount;
  private long rowCount;

  /** In the previous snapshot, the rows from {@code baseTimestamp} on are recent. */
  RecentRows(long baseTimestamp, int targetCount) {
    this.baseTimestamp = baseTimestamp;
    this.targetCount = targetCount;
  }

  /** Counts a row whose position has {@code timestamp}. */
  @Override
  public void accept(long timestamp) {
    rowCount++;
    if (timestamp >= baseTimestamp) {
      recentCount++;
      if (newestTimestamps.size() <= targetCount) {
        newestTimestamps.add(timestamp);
      } else if (timestamp > newestTimestamps.element()) {
        newestTimestamps.add(timestamp);
        newestTimestamps.remove();
      }
    }
  }

  long getRowCount() {
    return rowCount;
  }

  /**
   * Returns the timestamp from which rows are recent. An {@code urgent} snapshot moves it later.
   */
  long selectTimestamp(boolean urgent) {
    return recentCount <= (long) targetCount * MAX_GROWTH_FACTOR * (urgent ? 2 : 1)
        ? baseTimestamp
        : Math.min(Long.MAX_VALUE - 1, newestTimestamps.element()) + 1;
  }
}
