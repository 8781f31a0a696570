package app.dunhollow.db.transport.recovery;

/**
 * Measures the recent peak of the rate at which all peers together acknowledge datagrams, which is
 * a lower bound of the uplink's capacity. Thread-safe.
 */
final class UplinkMeter {
  private static final long INTERVAL_MICROS = 400_000;
  private static final long PEAK_LIFETIME_MICROS = 10_000_000;

  private long intervalEndMicros = Long.MIN_VALUE;
  private long intervalBytes;
  private long peakExpiryMicros = Long.MIN_VALUE;
  private volatile double peakBytesPerSecond;

  synchronized void recordDelivery(int byteCount, long nowMicros) {
    if (nowMicros >= intervalEndMicros) {
      intervalEndMicros = nowMicros + INTERVAL_MICROS;
      intervalBytes = 0;
    }
    intervalBytes += byteCount;
    double bytesPerSecond = intervalBytes * 1e6 / INTERVAL_MICROS;
    if (bytesPerSecond > peakBytesPerSecond || nowMicros >= peakExpiryMicros) {
      peakBytesPerSecond = bytesPerSecond;
      peakExpiryMicros = nowMicros + PEAK_LIFETIME_MICROS;
    }
  }

  double getPeakBytesPerSecond() {
    return peakBytesPerSecond;
  }
}
