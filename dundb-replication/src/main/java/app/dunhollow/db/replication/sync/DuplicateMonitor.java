package app.dunhollow.db.replication.sync;

/**
 * Decides when a peer that is sending a backlog needs new holdings, because other sessions have
 * delivered so much that the rest may be duplicates.
 */
final class DuplicateMonitor {
  private static final long REPORT_INTERVAL_MILLIS = 500;
  private static final long MIN_OTHER_BYTES = 16 * 1024;

  /** A report is at most a quarter of the size of what it can save. */
  private static final long MIN_OTHER_BYTES_PER_TIP = 300;

  private final SyncContext context;

  /**
   * The size that the log would have if only this session had added to it since the last report.
   */
  private long expectedLogBytes;

  private long minOtherBytes = MIN_OTHER_BYTES;
  private long reportMillis;
  private boolean peerSending;

  DuplicateMonitor(SyncContext context) {
    this.context = context;
    expectedLogBytes = context.state.countLogBytes();
    reportMillis = context.getNowMillis();
  }

  void recordReport(int tipCount) {
    expectedLogBytes = context.state.countLogBytes();
    minOtherBytes = Math.max(MIN_OTHER_BYTES, tipCount * MIN_OTHER_BYTES_PER_TIP);
    reportMillis = context.getNowMillis();
  }

  /** Records a batch that added {@code byteCount} to the log, and whether {@code more} follows. */
  void recordReceivedBytes(long byteCount, boolean more) {
    expectedLogBytes += byteCount;
    peerSending = more;
  }

  boolean isReportDue() {
    return peerSending
        && context.state.countLogBytes() - expectedLogBytes >= minOtherBytes
        && context.isDue(reportMillis + REPORT_INTERVAL_MILLIS);
  }
}
