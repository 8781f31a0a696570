package app.dunhollow.db.transport.recovery;

import java.util.ArrayList;
import java.util.List;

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

  private static final int MIN_FAN_OUT = 3;
  private static final long FAN_OUT_MICROS = 2_000_000;

  /**
   * The limit of one session while its device sends to several peers. Those usually get each
   * message from another neighbor too, so only the start of a session and rare messages need
   * symbols. See journal/transport-repair.md.
   */
  static final class Share {
    private static final double MAX_SHARE_BYTES = 5_000;
    private static final double SHARE_BYTES_PER_MICRO = 50e-6;

    private double creditBytes = MAX_SHARE_BYTES;
    private long creditMicros;
    private long requestMicros;

    Share(long nowMicros) {
      creditMicros = nowMicros;
    }

    private boolean hasCredit(long nowMicros) {
      creditBytes =
          Math.min(
              MAX_SHARE_BYTES, creditBytes + (nowMicros - creditMicros) * SHARE_BYTES_PER_MICRO);
      creditMicros = nowMicros;
      return creditBytes > 0;
    }
  }

  /** The latest distinct requesters, from the oldest to the newest. */
  private final List<Share> recentShares = new ArrayList<>(0);

  private double creditBytes;
  private double creditMicros = Double.NEGATIVE_INFINITY;

  synchronized boolean tryCharge(Share share, long byteCount, long nowMicros) {
    boolean fansOut = recordRequest(share, nowMicros);
    creditBytes =
        Math.min(MAX_CREDIT_BYTES, creditBytes + (nowMicros - creditMicros) * BYTES_PER_MICRO);
    creditMicros = nowMicros;
    boolean allowed = creditBytes > 0 && (!fansOut || share.hasCredit(nowMicros));
    creditBytes -= allowed ? byteCount : 0;
    share.creditBytes -= allowed && fansOut ? byteCount : 0;
    return allowed;
  }

  /** Returns whether several sessions have recently asked for symbols. */
  private boolean recordRequest(Share share, long nowMicros) {
    share.requestMicros = nowMicros;
    if (!recentShares.remove(share) && recentShares.size() == MIN_FAN_OUT) {
      recentShares.remove(0);
    }
    recentShares.add(share);
    return recentShares.size() == MIN_FAN_OUT
        && nowMicros - recentShares.get(0).requestMicros < FAN_OUT_MICROS;
  }
}
