package app.dunhollow.db.replication.sync;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Limits the bytes of the joins that a device serves at once. Its uplink is unknown, so the window
 * grows with each quick transfer and halves with each slow one.
 */
final class TransferWindow {
  private static final long INITIAL_BYTES = 2L * 1024 * 1024;
  private static final long MAX_BYTES = 64L * 1024 * 1024;

  /** So that one joiner on a slow downlink cannot block the others. */
  private static final int MIN_TRANSFER_COUNT = 2;

  /** The longest round trip, and as long again as a redirect would cost on an average link. */
  private static final long SLOW_TRANSFER_MILLIS = 3_600;

  private final SyncContext context;
  private final Map<Session, Long> transferBytes = new LinkedHashMap<>();
  private long windowBytes = INITIAL_BYTES;

  TransferWindow(SyncContext context) {
    this.context = context;
  }

  void addTransfer(Session session, long byteCount) {
    transferBytes.put(session, byteCount);
  }

  boolean isFull() {
    return transferBytes.size() >= MIN_TRANSFER_COUNT && countBytes() >= windowBytes;
  }

  /** Removes the transfers that have ended, and returns whether there were any. */
  boolean removeEndedTransfers() {
    long usedBytes = countBytes();
    return transferBytes
        .entrySet()
        .removeIf(
            transfer -> {
              Session session = transfer.getKey();
              if (session.isServingJoin()) {
                return session.getChannel().isClosed();
              }
              if (context.getNowMillis() - session.getStartMillis() > SLOW_TRANSFER_MILLIS) {
                windowBytes /= 2;
              } else if (2 * usedBytes >= windowBytes) {
                windowBytes = Math.min(MAX_BYTES, windowBytes + transfer.getValue());
              }
              return true;
            });
  }

  private long countBytes() {
    long byteCount = 0;
    for (long bytes : transferBytes.values()) {
      byteCount += bytes;
    }
    return byteCount;
  }
}
