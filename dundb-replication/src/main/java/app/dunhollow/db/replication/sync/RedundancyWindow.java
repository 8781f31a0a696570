package app.dunhollow.db.replication.sync;

/**
 * Lets a passive session carry entries for a short time after it starts or a route changes.
 *
 * <p>Agreeing on new routes takes several round trips, which the 10-second budget does not have at
 * 900 ms. Meanwhile a small backlog takes every path. A large one waits for an active session.
 */
final class RedundancyWindow {
  static final long DURATION_MILLIS = 8_000;

  /** What all sessions of a machine may send in one window: 4 s of a 1 Mbit/s uplink. */
  private static final long MACHINE_BUDGET_BYTES = 512 * 1024;

  private static final int MIN_SHARE_COUNT = 4;

  private final SyncContext context;
  private long endMillis;
  private long sentBytes;

  RedundancyWindow(SyncContext context) {
    this.context = context;
    endMillis = context.getNowMillis() + DURATION_MILLIS;
  }

  /** Extends the window. Returns true if it had ended, so that the peer's view may be stale. */
  boolean reopen() {
    boolean ended = context.getNowMillis() >= endMillis;
    sentBytes = ended ? 0 : sentBytes;
    endMillis = context.getNowMillis() + DURATION_MILLIS;
    return ended;
  }

  /** Returns whether the backlog of {@code sender} may be sent, and if so, counts it. */
  boolean tryReserve(LogSender sender) {
    if (context.getNowMillis() >= endMillis) {
      return false;
    }
    long totalBytes = sentBytes + sender.estimateBacklogBytes();
    if (totalBytes * Math.max(MIN_SHARE_COUNT, context.channels.size()) > MACHINE_BUDGET_BYTES) {
      return false;
    }
    sentBytes = totalBytes;
    return true;
  }
}
