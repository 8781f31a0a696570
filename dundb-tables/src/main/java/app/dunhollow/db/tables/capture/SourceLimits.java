package app.dunhollow.db.tables.capture;

import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.sql.InsertSource;

/** Counts the rows of one {@link InsertSource}, before SQLite has inserted any of them. */
final class SourceLimits {
  private final long maxRowCount;
  private final long maxByteCount;
  private long rowCount;
  private long byteCount;

  /** Unless the statement {@code skipsRows}, each source row counts toward the transaction. */
  SourceLimits(boolean skipsRows) {
    maxRowCount = skipsRows ? Limits.MAX_SOURCE_ROWS : Limits.MAX_COMMIT_ROWS;
    maxByteCount = skipsRows ? Limits.MAX_SOURCE_BYTES : Limits.MAX_COMMIT_BYTES;
  }

  /** Returns an action that restores the present counts. */
  Runnable markState() {
    long initialRowCount = rowCount;
    long initialByteCount = byteCount;
    return () -> {
      rowCount = initialRowCount;
      byteCount = initialByteCount;
    };
  }

  void addRow(long rowBytes) {
    byteCount += Math.max(0, rowBytes);
    Limits.checkLimit("Row count of the INSERT's source", ++rowCount, maxRowCount);
    Limits.checkLimit("Size of the INSERT's source in bytes", byteCount, maxByteCount);
  }
}
