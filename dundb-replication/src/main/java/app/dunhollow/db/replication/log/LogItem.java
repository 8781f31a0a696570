package app.dunhollow.db.replication.log;

import app.dunhollow.db.replication.proto.LogRecord;
import com.google.protobuf.ByteString;

/** What occupies one position of an {@link EntryLog}. */
public abstract sealed class LogItem permits EntryItem, SnapshotItem {
  final LogRecord record;

  LogItem(LogRecord record) {
    this.record = record;
  }

  public static LogItem fromRecord(LogRecord record) {
    if (record.getErasedCount() > 0) {
      return new ErasedItem(record);
    }
    return record.getEntry().isEmpty() ? new SnapshotItem(record) : new EntryItem(record);
  }

  public long getPosition() {
    return record.getPosition().getPosition();
  }

  /** Returns the last of the consecutive positions for which this item stands. */
  public long getEndPosition() {
    return getPosition();
  }

  /** Returns the hash of the entry, or the id of the snapshot. */
  public final ByteString getHash() {
    return record.getHash();
  }

  /** Returns the size of the stored record, without parts and chunks. */
  public final int getRecordBytes() {
    return record.getSerializedSize();
  }
}
