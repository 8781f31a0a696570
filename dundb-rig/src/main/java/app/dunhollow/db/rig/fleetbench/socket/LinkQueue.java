package app.dunhollow.db.rig.fleetbench.socket;

/** One direction of a load device's link, which sends one packet after another at a fixed rate. */
final class LinkQueue {
  /** A datagram that would wait longer is dropped. */
  private static final long MAX_QUEUE_NANOS = 100_000_000;

  /** The IP and UDP headers. */
  private static final int HEADER_BYTES = 28;

  private final double nanosPerByte;
  private long idleNanos = Long.MIN_VALUE;

  /** {@code megabitsPerSecond} is 0 for no limit. */
  LinkQueue(double megabitsPerSecond) {
    nanosPerByte = megabitsPerSecond == 0 ? 0 : 8_000 / megabitsPerSecond;
  }

  /** Returns the packet's delay in nanoseconds, or -1 if it is dropped. A reliable one never is. */
  long queuePacket(long nowNanos, int byteCount, boolean reliable) {
    long startNanos = Math.max(idleNanos, nowNanos);
    if (!reliable && startNanos - nowNanos > MAX_QUEUE_NANOS) {
      return -1;
    }
    idleNanos = startNanos + (long) ((byteCount + HEADER_BYTES) * nanosPerByte);
    return idleNanos - nowNanos;
  }
}
