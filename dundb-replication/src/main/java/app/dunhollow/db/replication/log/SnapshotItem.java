package app.dunhollow.db.replication.log;

import app.dunhollow.db.replication.proto.LogRecord;
import com.google.protobuf.ByteString;

/** A snapshot in the log, which is the only source of some commits. */
public sealed class SnapshotItem extends LogItem permits ErasedItem {
  SnapshotItem(LogRecord record) {
    super(record);
  }

  public long getSlot() {
    return record.getSnapshotSlot();
  }

  /** Returns whether the snapshot has replaced a corrupt item, and so can cover later items too. */
  public boolean isSubstituted() {
    return record.getSubstituted();
  }

  /** A substituted item keeps the hash of the item that it replaced; the copy has {@code id}. */
  public SnapshotItem withSnapshotId(ByteString id) {
    return new SnapshotItem(record.toBuilder().setHash(id).build());
  }
}
