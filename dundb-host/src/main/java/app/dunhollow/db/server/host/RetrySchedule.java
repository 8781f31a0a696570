package app.dunhollow.db.server.host;

/**
 * Assigns each refused dialer the time of its retry, so that retries arrive at a chosen rate
 * however many dialers wait. It counts the retries per slot of time, and remembers no dialer. See
 * journal/retry-budget.md.
 */
final class RetrySchedule {
  static final int MIN_DELAY_MILLIS = 300;
  static final int MAX_DELAY_MILLIS = 30_000;

  private static final int SLOT_MILLIS = 100;
  private static final int SLOT_COUNT = MAX_DELAY_MILLIS / SLOT_MILLIS + 1;

  /** Its multiples are spread evenly over any range. */
  private static final int SPREADING_PRIME = 7_919;

  /** A ring. The slot with the number {@code n} starts at {@code n * SLOT_MILLIS}. */
  private final int[] retryCounts = new int[SLOT_COUNT];

  private long currentSlot = Long.MIN_VALUE / 2;

  /** The search for a free slot starts anew in each slot, because the rate may have risen. */
  private long firstFreeSlot;

  private long assignedCount;

  /**
   * Returns the delay until the first slot with less than {@code retriesPerSecond}. If there is
   * none within {@code limitMillis}, the delay is in the second half of that time.
   */
  int reserveDelayMillis(long nowMillis, double retriesPerSecond, long limitMillis) {
    advanceTo(Math.floorDiv(nowMillis, SLOT_MILLIS));
    long spread = assignedCount++ * SPREADING_PRIME;
    long endSlot = currentSlot + Math.min(limitMillis, MAX_DELAY_MILLIS) / SLOT_MILLIS;
    while (firstFreeSlot < endSlot
        && retryCounts[getIndex(firstFreeSlot)] >= retriesPerSecond * SLOT_MILLIS / 1_000) {
      firstFreeSlot++;
    }
    long slot =
        firstFreeSlot < endSlot
            ? firstFreeSlot
            : endSlot - 1 - spread % ((endSlot - currentSlot) / 2);
    retryCounts[getIndex(slot)]++;
    return (int) (slot * SLOT_MILLIS + spread % SLOT_MILLIS - nowMillis);
  }

  private void advanceTo(long slot) {
    if (slot > currentSlot) {
      for (long past = Math.max(currentSlot, slot - SLOT_COUNT); past < slot; past++) {
        retryCounts[getIndex(past)] = 0;
      }
      currentSlot = slot;
      firstFreeSlot = slot + MIN_DELAY_MILLIS / SLOT_MILLIS + 1;
    }
  }

  private static int getIndex(long slot) {
    return Math.floorMod(slot, SLOT_COUNT);
  }
}
