package app.dunhollow.db.replication.objects;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.log.SnapshotItem;
import app.dunhollow.db.replication.proto.ObjectSetId;
import com.google.protobuf.ByteString;
import java.util.BitSet;

/** The entry {@code entryId} at {@code position} of the log, as a set of one object. */
public record LoggedEntry(GroupId groupId, EntryLog log, EntryId entryId, long position)
    implements ObjectSet {
  @Override
  public ObjectSetId getId() {
    return ObjectSetId.newBuilder().setEntry(entryId.toMessage()).build();
  }

  @Override
  public int getObjectCount() {
    return 1;
  }

  /** A corrupt entry's size is unknown. */
  @Override
  public int getObjectBytes(int index) {
    return StoredObjects.MAX_OBJECT_BYTES;
  }

  @Override
  public BitSet listMissing() {
    BitSet missing = new BitSet();
    missing.set(0, !log.isIntact(position));
    return missing;
  }

  @Override
  public ByteString readObject(int index) {
    return log.getItem(position) instanceof EntryItem item ? item.getEntry() : ByteString.EMPTY;
  }

  @Override
  public void storeObject(int index, ByteString content) {
    Entry entry = Entry.parse(groupId, content);
    RefusedInputException.checkInput(
        entry.getId().equals(entryId), "Repaired entry has another id: position=" + position);
    // An item is rebuilt from its predecessor.
    if (log.isIntact(position - 1)) {
      log.replaceEntry(position, entry);
    }
  }

  /** Returns whether a snapshot stands for the entry. */
  @Override
  public boolean isDeleted() {
    return log.findIntactItem(position) instanceof SnapshotItem;
  }
}
