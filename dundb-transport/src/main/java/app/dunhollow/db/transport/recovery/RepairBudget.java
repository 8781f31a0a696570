package app.dunhollow.db.transport.recovery;

/**
 * A token bucket for the repair symbols of a device's small blocks. A single commit gets two or
 * three symbols of its own size, so a device that forwards many commits to many peers would fill
 * its uplink with them. Thread-safe.
 */
final class RepairBudget {
  /** A twentieth of an uplink of 5 Mbit/s. */
  private static final double BYTES_PER_MICRO = 0.03125;

  /** Enough for one commit to 40 peers. */
  private static final double MAX_CREDIT_BYTES = 64_000;

  private double creditBytes;
  private double creditMicros = Double.NEGATIVE_INFINITY;

  synchronized boolean tryCharge(long byteCount, long nowMicros) {
    creditBytes =
        Math.min(MAX_CREDIT_BYTES, creditBytes + (nowMicros - creditMicros) * BYTES_PER_MICRO);
    creditMicros = nowMicros;
    boolean allowed = creditBytes > 0;
    creditBytes -= allowed ? byteCount : 0;
    return allowed;
  }
}
