package app.dunhollow.db.replication.log;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.replication.proto.LogPosition;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The entries and snapshots of one machine, in arrival order, at positions from 1. Each prefix that
 * does not end in a staged control record is causally closed.
 */
public final class EntryLog {
  /** Lets the fan-out of a new entry to many peers proceed without a disk read. */
  private static final int MAX_CACHED_BYTES = 64 * 1024;

  private static final int SIZE_SAMPLE_COUNT = 16;

  private final RecordStore store;
  private final Ancestry ancestry;
  private final ErasedPositions erased;
  private final NavigableMap<Long, LogRecord> recentRecords = new TreeMap<>();
  private long cachedBytes;
  private LogRecord lastRecord = LogRecord.getDefaultInstance();
  private long durableEnd;

  public EntryLog(RecordStore store) {
    this.store = store;
    ancestry = new Ancestry(store);
    erased = new ErasedPositions(store, ancestry);
    for (int branch = 0; branch < ancestry.getBranchCount(); branch++) {
      LogRecord head = ancestry.getBranch(branch).getLogHead();
      if (head.getPosition().getPosition() > getEnd()) {
        lastRecord = head;
      }
    }
    durableEnd = getEnd();
  }

  public Ancestry getAncestry() {
    return ancestry;
  }

  /** Returns the position of the last item, or 0. */
  public long getEnd() {
    return lastRecord.getPosition().getPosition();
  }

  /** Returns whether every item is on disk. Nothing about the log is sent until then. */
  public boolean isDurable() {
    return durableEnd == getEnd();
  }

  /** Returns the item at {@code position}, which is at least 1. */
  public LogItem getItem(long position) {
    return LogItem.fromRecord(getRecord(position));
  }

  /** Returns the item at {@code position}, or null if it is corrupt or {@code position} is 0. */
  public @Nullable LogItem findIntactItem(long position) {
    LogRecord record = position == 0 ? null : findIntactRecord(position);
    return record == null ? null : LogItem.fromRecord(record);
  }

  /** Returns the entry at {@code position}, or null if it is corrupt or another kind of item. */
  public @Nullable EntryItem findIntactEntry(long position) {
    return findIntactItem(position) instanceof EntryItem entry ? entry : null;
  }

  /** Returns whether the item at {@code position} is intact, or {@code position} is 0. */
  public boolean isIntact(long position) {
    return findIntactRecord(position) != null;
  }

  /** Returns the end of the log with its running hash. */
  public LogPosition getPrefix() {
    return lastRecord.getPosition();
  }

  /**
   * Returns {@code position} with the running hash of the items up to it. Inside an erased range,
   * that hash is lost, so the result is the prefix before the range.
   */
  public LogPosition getPrefix(long position) {
    ErasedItem range = erased.findRange(position);
    if (range != null && position < range.getEndPosition()) {
      return getPrefix(range.getPosition() - 1);
    }
    return position == getEnd() ? getPrefix() : getRecord(position).getPosition();
  }

  /** Returns the size of all appended commits, with their parts, including the erased ones. */
  public long getCommitBytes() {
    return lastRecord.getTotalCommitBytes();
  }

  /** Like {@link #getCommitBytes}, without the erased commits. */
  public long countStoredCommitBytes() {
    return getCommitBytes() - ancestry.countErasedBytes();
  }

  /** Returns the first erased position, or 0. */
  public long getFirstErasedPosition() {
    ErasedItem range = erased.findNextRange(1);
    return range == null ? 0 : range.getPosition();
  }

  public long countErasedPositions() {
    return erased.countPositions();
  }

  /** Returns {@code position}, or the end of the erased range that contains it. */
  public long getItemEnd(long position) {
    ErasedItem range = erased.findRange(position);
    return range == null ? position : range.getEndPosition();
  }

  /** Returns all positions, of which the first erased one stands for all erased ones. */
  public LongStream streamPositions() {
    long firstErasedPosition = getFirstErasedPosition();
    return LongStream.rangeClosed(1, getEnd())
        .filter(position -> position == firstErasedPosition || erased.findRange(position) == null);
  }

  /** Returns the erased ranges in {@code store}, whose other records may be lost; or none. */
  public static List<LogItem> readErasedItems(RecordStore store) {
    try {
      return ErasedPositions.readRanges(store).stream()
          .map(LogItem::fromRecord)
          .collect(Collectors.toList());
    } catch (CorruptRecordException e) {
      return List.of();
    }
  }

  /** Returns the size of the control records that the log stores. */
  public long getControlBytes() {
    return lastRecord.getTotalControlBytes();
  }

  /** Returns the size of all commits that were appended up to {@code position}. */
  public long countAppendedCommitBytes(long position) {
    return estimateSums(position).getTotalCommitBytes();
  }

  /**
   * Returns the id of the entry at {@code position}, or the tips that a snapshot there added, or
   * those of all erased entries.
   */
  public List<EntryId> listIdsAt(long position) {
    if (erased.findRange(position) != null) {
      return ancestry.listErasedTips();
    }
    EntryId id = ancestry.findEntryAt(position);
    List<EntryId> ids = new ArrayList<>(id == null ? List.of() : List.of(id));
    for (int branch : listSnapshotBranches(position)) {
      ids.add(ancestry.getId(branch, ancestry.getBranch(branch).getFirstSequence()));
    }
    return ids;
  }

  /** Returns the bytes of the entries after {@code startPosition}, up to {@code endPosition}. */
  public long countBytes(long startPosition, long endPosition) {
    LogRecord start = estimateSums(startPosition);
    LogRecord end = estimateSums(endPosition);
    return end.getTotalCommitBytes()
        - start.getTotalCommitBytes()
        + end.getTotalControlBytes()
        - start.getTotalControlBytes();
  }

  /** Returns the mean size of the latest entries, or 0 if it is unknown. */
  public int estimateEntryBytes() {
    long itemCount = Math.min(getEnd(), SIZE_SAMPLE_COUNT);
    return itemCount == 0 ? 0 : (int) (countBytes(getEnd() - itemCount, getEnd()) / itemCount);
  }

  /** Returns whether {@code prefix} is a prefix of this log, and not of an earlier disk's. */
  public boolean hasPrefix(LogPosition prefix) {
    long position = prefix.getPosition();
    try {
      return position >= 0
          && position <= getEnd()
          && getItemEnd(position) == position
          && getPrefix(position).getRunningHash() == prefix.getRunningHash();
    } catch (CorruptRecordException e) {
      // The session falls back to frontiers, and can then repair the item.
      return false;
    }
  }

  /** Returns consecutive durable items from {@code start} on: one, and about {@code maxBytes}. */
  public List<LogItem> readItems(long start, int maxBytes) {
    List<LogItem> items = new ArrayList<>();
    for (LogRecord record : readRecords(start, maxBytes)) {
      items.add(LogItem.fromRecord(record));
    }
    return items;
  }

  /**
   * Returns all entries after {@code position}, or null if they exceed about {@code maxBytes}, or
   * if an item is corrupt, a snapshot, a staged control record or a split commit.
   */
  public @Nullable List<ByteString> readPlainEntries(long position, int maxBytes) {
    return readPlainEntries(position, maxBytes, item -> false);
  }

  /** Like the other form, without the items that match {@code isSkipped}. */
  public @Nullable List<ByteString> readPlainEntries(
      long position, int maxBytes, Predicate<LogItem> isSkipped) {
    List<ByteString> entries = new ArrayList<>();
    long endPosition = position;
    try {
      for (LogItem item :
          position < getEnd() ? readItems(position + 1, maxBytes) : List.<LogItem>of()) {
        endPosition++;
        if (isSkipped.test(item)) {
          continue;
        }
        if (!(item instanceof EntryItem entry) || entry.isStaged() || entry.getPartBytes() > 0) {
          return null;
        }
        entries.add(entry.getEntry());
      }
    } catch (CorruptRecordException e) {
      return null;
    }
    return endPosition == getEnd() ? entries : null;
  }

  private List<LogRecord> readRecords(long start, int maxBytes) {
    if (recentRecords.containsKey(start)) {
      return new ArrayList<>(recentRecords.tailMap(start).values());
    }
    ErasedItem range = erased.findNextRange(start);
    long end = range == null ? Long.MAX_VALUE : range.getPosition();
    if (end <= start) {
      return List.of(getRecord(start));
    }
    List<LogRecord> items;
    try {
      items =
          store.readMessages(
              RecordType.LOG.createKey(start),
              RecordType.LOG.createKey(end),
              maxBytes,
              LogRecord.parser());
    } catch (CorruptRecordException e) {
      // The items before the corrupt one need not wait for its repair.
      return List.of(getRecord(start));
    }
    if (items.isEmpty()) {
      // A scan omits the items of commitWhileAppending until the next commit.
      return List.of(getRecord(start));
    }
    for (int index = 0; index < items.size(); index++) {
      if (items.get(index).getPosition().getPosition() != start + index) {
        if (index > 0) {
          return items.subList(0, index);
        }
        throw new CorruptRecordException(RecordType.LOG.createKey(start));
      }
    }
    return items;
  }

  /** Returns the control records in log order, including those that the next commit stores. */
  public List<EntryItem> readControlItems() {
    List<EntryItem> items = new ArrayList<>();
    for (LogRecord record :
        store.readAllMessages(
            RecordType.CONTROL,
            LogRecord.parser(),
            corruptKey -> getRecord(RecordType.readNumber(corruptKey)))) {
      items.add(new EntryItem(record));
    }
    // A scan of the store omits what has not been committed.
    items.removeIf(item -> item.getPosition() > durableEnd);
    for (long position = durableEnd + 1; position <= getEnd(); position++) {
      if (LogItem.fromRecord(getRecord(position)) instanceof EntryItem item
          && ancestry.getLastId(item.getBranch()).chain().control()) {
        items.add(item);
      }
    }
    return items;
  }

  /** Appends an {@code entry} that the log does not contain. */
  public void appendEntry(Entry entry, boolean staged) {
    appendItem(
        describeEntry(entry, ancestry.addEntry(entry, getEnd() + 1)).setStaged(staged),
        entry.isControl());
  }

  /** Appends the snapshot in {@code slot}, which is the only source of {@code unknownTips}. */
  public void appendSnapshot(long slot, ByteString snapshotId, Collection<EntryId> unknownTips) {
    int firstBranch = ancestry.getBranchCount();
    unknownTips.forEach(tip -> ancestry.addSnapshotTip(tip, getEnd() + 1));
    appendItem(
        LogRecord.newBuilder()
            .setHash(snapshotId)
            .setSnapshotSlot(slot)
            .setBranch(firstBranch)
            .setSnapshotBranchCount(unknownTips.size()),
        false);
  }

  /** See {@link Ancestry#linkHiddenAncestor}. */
  public void linkHiddenAncestor(EntryId tip, EntryId descendant) {
    ancestry.linkHiddenAncestor(tip, descendant);
    ancestry.saveBranches(lastRecord);
  }

  /** Returns the serialized entry {@code id}, or null if it is unknown or inside a snapshot. */
  public @Nullable ByteString findEntryBytes(EntryId id) {
    ByteString bytes = getRecord(ancestry.findPosition(id)).getEntry();
    return bytes.isEmpty() ? null : bytes;
  }

  /** Rewrites the corrupt item at {@code position} from a peer's copy of its {@code entry}. */
  public void replaceEntry(long position, Entry entry) {
    if (entry.isControl()) {
      store.putBytes(
          RecordType.LOG.createKey(position),
          store.getBytes(RecordType.CONTROL.createKey(position)));
    } else {
      storeItem(
          getRecord(position - 1),
          describeEntry(entry, requireNonNull(ancestry.findEntry(entry.getId())).getBranch()),
          false);
    }
  }

  /** Rewrites the corrupt item at {@code position} to name a snapshot that covers it. */
  public void replaceBySnapshot(long position, long slot) {
    EntryId id = listIdsAt(position).get(0);
    storeItem(
        getRecord(position - 1),
        LogRecord.newBuilder()
            .setHash(id.hash())
            .setBranch(requireNonNull(ancestry.findEntry(id)).getBranch())
            .setSequence(id.sequence())
            .setSnapshotSlot(slot)
            .setSnapshotBranchCount(listSnapshotBranches(position).length)
            .setSubstituted(true),
        false);
    clearCache();
  }

  /** Appends the unknown commits {@code ids}, which only this device's rows hold. */
  public void appendLostItem(Collection<EntryId> ids) {
    appendSnapshot(0, ids.iterator().next().hash(), ids);
    deleteLastRecord();
  }

  /** Keeps only the ids of the last item, so that it is replaced like a corrupt one. */
  public void deleteLastRecord() {
    deleteRecord(getEnd());
  }

  /** Like {@link #deleteLastRecord}, for the item at {@code position}. */
  public void deleteRecord(long position) {
    store.deleteRecord(RecordType.LOG.createKey(position));
    clearCache();
  }

  /**
   * Erases {@code items}, which are stored commits and snapshots in log order, and keeps their ids.
   * A checkpoint must already stand for them and all their ancestors.
   */
  public void eraseItems(List<LogItem> items) {
    Map<Integer, Long> sequences = new TreeMap<>();
    Map<Integer, Long> byteCounts = new TreeMap<>();
    for (LogItem item : items) {
      LogRecord record = item.record;
      int firstBranch = record.getBranch();
      for (int branch = firstBranch;
          branch < firstBranch + Math.max(1, record.getSnapshotBranchCount());
          branch++) {
        // The sequence in a replaced snapshot item is only that of its first branch.
        sequences.merge(
            branch,
            record.getSnapshotBranchCount() == 0
                ? record.getSequence()
                : ancestry.getBranch(branch).getFirstSequence(),
            Math::max);
      }
      byteCounts.merge(
          firstBranch, (long) record.getEntry().size() + record.getPartBytes(), Long::sum);
    }
    erased.addItems(items);
    sequences.forEach(
        (branch, sequence) ->
            ancestry.packIndex(branch, sequence, byteCounts.getOrDefault(branch, 0L)));
    items.forEach(item -> deleteRecord(item.getPosition()));
    ancestry.saveBranches(lastRecord);
  }

  /**
   * Removes the commits and snapshots from {@code position} on, which must precede or follow all
   * erased positions. The log must be durable.
   */
  public void truncateCommits(long position, GroupId groupId) {
    List<EntryItem> controls = readControlItems();
    controls.removeIf(item -> item.getPosition() < position);
    for (long removed = position; removed <= getEnd(); removed++) {
      for (RecordType type : List.of(RecordType.LOG, RecordType.CONTROL, RecordType.UNAPPLIED)) {
        store.deleteRecord(type.createKey(removed));
      }
    }
    store.deleteRecords(RecordType.UNSIGNED);
    if (position <= ancestry.getErasedPosition()) {
      erased.clear();
    }
    ancestry.truncate(position);
    lastRecord = getRecord(position - 1).toBuilder().clearEntry().clearHash().build();
    clearCache();
    controls.forEach(item -> appendEntry(item.parseEntry(groupId), false));
  }

  /** Commits the store, and with it every appended item. */
  public void commit() {
    ancestry.saveBranches(lastRecord);
    store.commit();
    durableEnd = getEnd();
  }

  /** Like {@link #commit}, by {@link RecordStore#beginCommit}. */
  public void beginCommit(Consumer<@Nullable RuntimeException> callback) {
    ancestry.saveBranches(lastRecord);
    durableEnd = getEnd();
    store.beginCommit(callback);
  }

  /**
   * Like {@link #commit}, while {@code appendEntries} appends entries that the committed records
   * determine; see {@link RecordStore#commitWhileDeriving}.
   */
  public void commitWhileAppending(Scheduler scheduler, Runnable appendEntries) {
    ancestry.saveBranches(lastRecord);
    store.commitWhileDeriving(
        scheduler,
        () -> {
          appendEntries.run();
          ancestry.saveBranches(lastRecord);
        });
    durableEnd = getEnd();
  }

  /**
   * Lets {@code appendEntries} repeat, in a log that was just loaded, what {@link
   * #commitWhileAppending} did.
   */
  public void recoverEntries(Runnable appendEntries) {
    appendEntries.run();
    ancestry.saveBranches(lastRecord);
    store.markChangesDerived();
    durableEnd = getEnd();
  }

  /** Position 0 has an empty record, and an erased one that of the rest of its range. */
  private LogRecord getRecord(long position) {
    if (position == 0) {
      return LogRecord.getDefaultInstance();
    }
    ErasedItem range = erased.findRange(position);
    if (range != null) {
      return range.record.toBuilder().setErasedCount(range.getEndPosition() - position + 1).build();
    }
    LogRecord record = recentRecords.get(position);
    return record != null
        ? record
        : store.getMessage(RecordType.LOG.createKey(position), LogRecord.parser());
  }

  private @Nullable LogRecord findIntactRecord(long position) {
    try {
      return getRecord(position);
    } catch (CorruptRecordException e) {
      return null;
    }
  }

  /**
   * Returns the sums at {@code position}, or at the last intact item before it. A corrupt item must
   * not stop a session, which can repair it.
   */
  private LogRecord estimateSums(long position) {
    LogRecord record = position == getEnd() ? lastRecord : null;
    for (long candidate = Math.min(position, getEnd()); record == null; candidate--) {
      record = findIntactRecord(candidate);
    }
    return record;
  }

  private static LogRecord.Builder describeEntry(Entry entry, int branch) {
    return LogRecord.newBuilder()
        .setEntry(entry.toByteString())
        .setPartBytes(entry.getPartBytes())
        .setHash(entry.getId().hash())
        .setBranch(branch)
        .setSequence(entry.getId().sequence());
  }

  private int[] listSnapshotBranches(long position) {
    return IntStream.range(0, ancestry.getBranchCount())
        .filter(
            branch ->
                ancestry.getBranch(branch).getFromSnapshot()
                    && ancestry.getBranch(branch).getFirstPosition() == position)
        .toArray();
  }

  private void clearCache() {
    recentRecords.clear();
    cachedBytes = 0;
  }

  private void appendItem(LogRecord.Builder builder, boolean control) {
    LogRecord item = storeItem(lastRecord, builder, control);
    lastRecord = item.toBuilder().clearEntry().clearHash().build();
    recentRecords.put(getEnd(), item);
    cachedBytes += item.getSerializedSize();
    while (cachedBytes > MAX_CACHED_BYTES) {
      cachedBytes -= recentRecords.pollFirstEntry().getValue().getSerializedSize();
    }
  }

  private LogRecord storeItem(LogRecord previous, LogRecord.Builder builder, boolean control) {
    long position = previous.getPosition().getPosition() + 1;
    ByteString runningHash =
        Hashes.computeHash("dundb/log/1", previous.getPosition().toByteString(), builder.getHash());
    int entryBytes = builder.getEntry().size() + builder.getPartBytes();
    LogRecord item =
        builder
            .setPosition(
                LogPosition.newBuilder()
                    .setPosition(position)
                    .setRunningHash(runningHash.asReadOnlyByteBuffer().getLong()))
            .setTotalCommitBytes(previous.getTotalCommitBytes() + (control ? 0 : entryBytes))
            .setTotalControlBytes(previous.getTotalControlBytes() + (control ? entryBytes : 0))
            .build();
    store.putMessage(RecordType.LOG.createKey(position), item);
    if (control) {
      store.putMessage(RecordType.CONTROL.createKey(position), item);
    }
    return item;
  }
}
