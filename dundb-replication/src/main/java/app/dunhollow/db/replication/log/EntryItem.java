package app.dunhollow.db.replication.log;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.proto.LogRecord;
import com.google.protobuf.ByteString;

/** A commit or a control record in the log. */
public final class EntryItem extends LogItem {
  EntryItem(LogRecord record) {
    super(record);
  }

  /** Returns the serialized {@code SignedEntry}. */
  public ByteString getEntry() {
    return record.getEntry();
  }

  public Entry parseEntry(GroupId groupId) {
    return Entry.parse(groupId, getEntry());
  }

  /** Returns the size of the parts of a split commit, or 0. */
  public int getPartBytes() {
    return record.getPartBytes();
  }

  /** Returns whether this control record is causally closed only with the next snapshot item. */
  public boolean isStaged() {
    return record.getStaged();
  }

  /** Returns a copy that is cheap to keep, whose {@link #getEntry} is empty. */
  public EntryItem withoutContent() {
    return new EntryItem(record.toBuilder().clearEntry().build());
  }

  public int getBranch() {
    return record.getBranch();
  }

  public long getSequence() {
    return record.getSequence();
  }
}
