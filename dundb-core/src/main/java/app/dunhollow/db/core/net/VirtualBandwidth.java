package app.dunhollow.db.core.net;

/** A bottleneck that transmits one frame at a time. It is unlimited until a rate is set. */
final class VirtualBandwidth {
  private double bytesPerMilli = Double.POSITIVE_INFINITY;
  private double busyUntilMillis;

  void setBytesPerSecond(long bytesPerSecond) {
    bytesPerMilli = bytesPerSecond / 1000.0;
  }

  /** Queues {@code byteCount} bytes, and returns the milliseconds until they are transmitted. */
  long reserveBytes(long nowMillis, int byteCount) {
    busyUntilMillis = Math.max(busyUntilMillis, (double) nowMillis) + byteCount / bytesPerMilli;
    return (long) busyUntilMillis - nowMillis;
  }
}
