package app.dunhollow.db.transport.recovery;

import org.jspecify.annotations.Nullable;

/**
 * The fate of recent packets, by the time at which they left. Acknowledgements arrive in bunches
 * when round trips differ, but the sent rate times the delivered fraction is a link's capacity.
 */
final class LossHistory {
  private static final long INTERVAL_MICROS = 250_000;
  private static final int INTERVAL_COUNT = 32;

  /** With fewer packets, random loss would look like congestion. */
  private static final int MIN_SAMPLE_COUNT = 100;

  /** The latest packets whose fate is known. */
  record Sample(double sentBytesPerSecond, double lossRate, long startMicros) {}

  private static final class Interval {
    long index;
    long sentBytes;
    int deliveredCount;
    int lostCount;
  }

  private final @Nullable Interval[] intervals = new Interval[INTERVAL_COUNT];

  void recordSent(int byteCount, long nowMicros) {
    long index = Math.floorDiv(nowMicros, INTERVAL_MICROS);
    Interval interval = findInterval(index);
    if (interval == null) {
      interval = new Interval();
      interval.index = index;
      intervals[toSlot(index)] = interval;
    }
    interval.sentBytes += byteCount;
  }

  void recordOutcome(long sentMicros, boolean lost) {
    Interval interval = findInterval(Math.floorDiv(sentMicros, INTERVAL_MICROS));
    if (interval != null) {
      interval.deliveredCount += lost ? 0 : 1;
      interval.lostCount += lost ? 1 : 0;
    }
  }

  /** Returns null if too few outcomes are known. */
  @Nullable Sample computeSample(long nowMicros) {
    long latestIndex = Math.floorDiv(nowMicros, INTERVAL_MICROS) - 1;
    double weightedBytes = 0;
    int outcomeCount = 0;
    int lostCount = 0;
    for (long index = latestIndex; index > latestIndex - INTERVAL_COUNT; index--) {
      Interval interval = findInterval(index);
      if (interval != null) {
        int count = interval.deliveredCount + interval.lostCount;
        weightedBytes += (double) interval.sentBytes * count;
        outcomeCount += count;
        lostCount += interval.lostCount;
      }
      if (outcomeCount >= MIN_SAMPLE_COUNT && index < latestIndex) {
        return new Sample(
            weightedBytes / outcomeCount * 1e6 / INTERVAL_MICROS,
            (double) lostCount / outcomeCount,
            index * INTERVAL_MICROS);
      }
    }
    return null;
  }

  private @Nullable Interval findInterval(long index) {
    Interval interval = intervals[toSlot(index)];
    return interval != null && interval.index == index ? interval : null;
  }

  private static int toSlot(long index) {
    return (int) index & (INTERVAL_COUNT - 1);
  }
}
