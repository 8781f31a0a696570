package app.dunhollow.db.rig.network;

/** The capacity of one machine in one direction, shared by all of its connections. */
final class Bandwidth {
  private static final double NANOS_PER_BYTE_AT_ONE_MBIT = 8_000;

  private volatile double megabitsPerSecond;
  private long busyUntilNanos = System.nanoTime();

  /** Zero means unlimited. */
  void setMegabitsPerSecond(double megabitsPerSecond) {
    this.megabitsPerSecond = megabitsPerSecond;
  }

  /**
   * Reserves capacity for bytes that have been waiting since {@code readyNanos}, and returns when
   * their transmission ends. The present time plays no part, so a late timer loses no capacity.
   */
  synchronized long reserveTransmission(long readyNanos, int byteCount) {
    double rate = megabitsPerSecond;
    if (rate <= 0) {
      return readyNanos;
    }
    long durationNanos = Math.round(byteCount * NANOS_PER_BYTE_AT_ONE_MBIT / rate);
    busyUntilNanos = Math.max(readyNanos, busyUntilNanos) + durationNanos;
    return busyUntilNanos;
  }
}
