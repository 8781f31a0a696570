package app.dunhollow.db.replication.state;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.log.LogItem;
import app.dunhollow.db.replication.log.SnapshotItem;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.objects.CommitParts;
import app.dunhollow.db.replication.proto.DetachedItem;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.snapshot.SnapshotStore;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Derives a log and its index again from the stored items, when unknown ones are missing. The items
 * before the first gap stay. Later control records stay if they are valid without the missing ones,
 * as do a removed device's own commits. All other items become {@link DetachedItems}.
 */
final class LogSalvage {
  /** Limits the memory of one store commit. */
  private static final long MAX_STEP_BYTES = 4 * 1024 * 1024;

  private final GroupId groupId;
  private final RecordStore store;
  private final Gate gate;
  private final SnapshotStore snapshots;
  private final Membership membership;
  private final Machine machine;
  private boolean isRemoved;

  /** The erased ranges, by their first position. */
  private final NavigableMap<Long, LogItem> erasedItems = new TreeMap<>();

  /** Every record of {@code store} must match its checksum. */
  LogSalvage(Machine process, GroupId groupId, RecordStore store) {
    this.groupId = groupId;
    this.store = store;
    gate = new Gate(store, process, true);
    if (gate.getFounding().isEmpty()) {
      throw StorageException.forDamage("The store has lost its founding record", null);
    }
    machine = gate.selectKey(process);
    snapshots = new SnapshotStore(groupId, store);
    membership = new Membership(Founding.parseTrusted(gate.getFounding()));
  }

  /**
   * @param detachesDeparture whether this device's departure and its later records leave the log,
   *     so that it is a writer until it has built a snapshot
   */
  void rewriteLog(boolean detachesDeparture) {
    NavigableSet<Long> positions = new TreeSet<>();
    for (RecordType type : List.of(RecordType.LOG, RecordType.CONTROL)) {
      store.scanBytes(
          type,
          0,
          (key, value) -> {
            positions.add(RecordType.readNumber(key));
            return true;
          });
    }
    positions.removeIf(this::deleteIncompleteCommit);
    EntryLog.readErasedItems(store).forEach(item -> erasedItems.put(item.getPosition(), item));
    if (!erasedItems.isEmpty()) {
      // The checkpoint becomes an ordinary snapshot, at the first of them.
      positions.add(erasedItems.firstKey());
    }
    isRemoved = hasOwnRemoval(positions);
    List.of(
            RecordType.BRANCH,
            RecordType.INDEX,
            RecordType.PACKED_INDEX,
            RecordType.ERASED_RANGES,
            RecordType.UNSIGNED,
            RecordType.UNAPPLIED,
            RecordType.CURSOR,
            RecordType.PROGRESS)
        .forEach(store::deleteRecords);
    snapshots.deleteDamaged();
    store.commit();

    EntryLog log = new EntryLog(store);
    long prefixEnd = findPrefixEnd();
    long departurePosition = detachesDeparture ? findDeparture(positions) : Long.MAX_VALUE;
    prefixEnd = Math.min(prefixEnd, departurePosition - 1);
    long detachedNumber = gate.getLastDetachedNumber() + positions.tailSet(prefixEnd, false).size();
    gate.setLastDetachedNumber(detachedNumber);
    long stepBytes = 0;
    // An item never moves to a later position, so it overwrites only items that have been read.
    for (long position : positions) {
      LogItem item = readItem(position);
      store.deleteRecord(RecordType.LOG.createKey(position));
      store.deleteRecord(RecordType.CONTROL.createKey(position));
      DetachedItem.Builder detached =
          position == departurePosition
              ? describeEntry((EntryItem) item)
              : item instanceof EntryItem entry
                  ? appendEntry(log, entry, position <= prefixEnd)
                  : appendSnapshot(log, (SnapshotItem) item, position <= prefixEnd);
      if (detached != null) {
        store.putMessage(
            RecordType.DETACHED.createKey(detachedNumber--),
            detached.setInTables(true).setSalvaged(true).build());
      }
      stepBytes += item.getRecordBytes();
      if (stepBytes > MAX_STEP_BYTES) {
        log.commit();
        stepBytes = 0;
      }
    }
    snapshots.handleTruncation(log);
    log.commit();
  }

  /** A commit that lacks a part is as lost as one without a record. Returns whether it was such. */
  private boolean deleteIncompleteCommit(long position) {
    CommitParts parts = new CommitParts(groupId, store);
    if (!(readItem(position) instanceof EntryItem item) || parts.areIntact(item)) {
      return false;
    }
    parts.deleteParts(item);
    store.deleteRecord(RecordType.LOG.createKey(position));
    return true;
  }

  private boolean hasOwnRemoval(Set<Long> positions) {
    Membership complete = membership.copy();
    for (long position : positions) {
      if (!(readItem(position) instanceof EntryItem item)) {
        continue;
      }
      Entry entry = item.parseEntry(groupId);
      if (entry.isControl() && complete.acceptsRecord(entry.getAuthor(), entry.getPayload())) {
        ReplicaState.addControlItem(complete, item);
      }
    }
    return complete.isRemoved(machine.identity().getId());
  }

  /** A peer ends the session at this device's departure, so its commits must stay before that. */
  private boolean staysAfterGap(Entry entry) {
    return entry.isControl()
        ? membership.acceptsRecord(entry.getAuthor(), entry.getPayload())
        : isRemoved && machine.hasKey(entry.getAuthor());
  }

  /** Returns the end of the longest prefix that has no gap and is causally closed. */
  private long findPrefixEnd() {
    long prefixEnd = 0;
    for (long position = 1; ; position = readItem(position).getEndPosition() + 1) {
      LogItem item = readItem(position);
      if (item instanceof SnapshotItem snapshot && findSnapshot(snapshot) == null) {
        return prefixEnd;
      }
      prefixEnd = item instanceof EntryItem entry && entry.isStaged() ? prefixEnd : position;
    }
  }

  /** Returns the item to detach, or null. */
  private DetachedItem.@Nullable Builder appendEntry(
      EntryLog log, EntryItem item, boolean inPrefix) {
    Entry entry = item.parseEntry(groupId);
    if (!inPrefix && !(log.getAncestry().holdsParents(entry) && staysAfterGap(entry))) {
      return describeEntry(item);
    }
    if (!log.getAncestry().containsEntry(entry.getId())) {
      log.appendEntry(entry, inPrefix && item.isStaged());
    }
    if (entry.isControl()) {
      ReplicaState.addControlItem(membership, item);
    }
    return null;
  }

  /** Returns the item to detach, or null. */
  private DetachedItem.@Nullable Builder appendSnapshot(
      EntryLog log, SnapshotItem item, boolean inPrefix) {
    StoredSnapshot snapshot = findSnapshot(item);
    if (snapshot == null) {
      return null;
    }
    List<EntryId> tips = new ArrayList<>(snapshot.getManifest().getFrontier());
    tips.removeIf(tip -> tip.chain().control() || log.getAncestry().containsEntry(tip));
    if (tips.isEmpty()) {
      return null;
    }
    if (!inPrefix) {
      return DetachedItem.newBuilder()
          .addAllIds(EntryId.toMessages(tips))
          .setSnapshotId(snapshot.getManifest().getId());
    }
    log.appendSnapshot(snapshot.markInLog(), snapshot.getManifest().getId(), tips);
    return null;
  }

  /** Returns a snapshot item with the unused slot 0 if {@code position} has no record. */
  private LogItem readItem(long position) {
    LogItem erasedItem = erasedItems.get(position);
    if (erasedItem != null) {
      return erasedItem;
    }
    RecordType type =
        store.isReadable(RecordType.LOG.createKey(position)) ? RecordType.LOG : RecordType.CONTROL;
    return LogItem.fromRecord(
        store.getMessageOrEmpty(type.createKey(position), LogRecord.parser()));
  }

  private @Nullable StoredSnapshot findSnapshot(SnapshotItem item) {
    try {
      return snapshots.getBySlot(item.getSlot());
    } catch (CorruptRecordException e) {
      return null;
    }
  }

  private DetachedItem.Builder describeEntry(EntryItem item) {
    return DetachedItem.newBuilder()
        .addIds(item.parseEntry(groupId).getId().toMessage())
        .setEntry(item.getEntry());
  }

  /** Returns the position of this device's last record that ends access, as a departure does. */
  private long findDeparture(NavigableSet<Long> positions) {
    for (long position : positions.descendingSet()) {
      if (readItem(position) instanceof EntryItem item) {
        Entry entry = item.parseEntry(groupId);
        if (entry.isControl()
            && machine.hasKey(entry.getAuthor())
            && membership.endsAccess(entry.getPayload())) {
          return position;
        }
      }
    }
    return Long.MAX_VALUE;
  }
}
