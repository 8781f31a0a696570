package app.dunhollow.db.replication.log;

import app.dunhollow.db.replication.proto.LogRecord;

/**
 * Consecutive positions whose commits and snapshots are erased. The log's checkpoint stands for
 * them, like a substituted snapshot. See docs/compaction.md.
 */
public final class ErasedItem extends SnapshotItem {
  /** The slot that every such item names. The checkpoint lists it among its replaced slots. */
  public static final long SLOT = Long.MAX_VALUE;

  ErasedItem(LogRecord record) {
    super(record);
  }

  @Override
  public long getPosition() {
    return getEndPosition() - record.getErasedCount() + 1;
  }

  @Override
  public long getEndPosition() {
    return record.getPosition().getPosition();
  }
}
