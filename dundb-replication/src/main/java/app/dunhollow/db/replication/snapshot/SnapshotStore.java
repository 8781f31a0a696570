package app.dunhollow.db.replication.snapshot;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.log.Coverage;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.objects.StoredObjects;
import app.dunhollow.db.replication.proto.ObjectReference;
import app.dunhollow.db.replication.proto.SignedManifest;
import app.dunhollow.db.replication.proto.SnapshotRecord;
import app.dunhollow.db.replication.proto.SnapshotState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots of one machine. It keeps those that are log items, the current one, which serves
 * joins, the latest partial one, so that its transfer can resume, and those in transfer.
 */
public final class SnapshotStore {
  /** The replaced snapshots that are kept for interrupted joins. */
  private static final int MAX_RESUMABLE_COUNT = 2;

  private final RecordStore store;
  private final boolean isHost;
  private final SharedObjects sharedObjects;
  private final NavigableMap<Long, StoredSnapshot> snapshots = new TreeMap<>();
  private long lastSlot;
  private @Nullable StoredSnapshot current;

  /** Loads the snapshots of a device, or of any machine only to read them. */
  public SnapshotStore(GroupId groupId, RecordStore store) {
    this(groupId, store, /* isHost= */ false);
  }

  /**
   * Loads the snapshots of any machine.
   *
   * @param isHost whether log items keep records of their own, which 42a1f311 can read
   */
  public SnapshotStore(GroupId groupId, RecordStore store, boolean isHost) {
    this.store = store;
    this.isHost = isHost;
    sharedObjects = new SharedObjects(store, snapshots.values());
    boolean hasDraft = false;
    for (SnapshotRecord record :
        store.readMessages(
            RecordType.MANIFEST, SharedObjects.SLOT + 1, Long.MAX_VALUE, SnapshotRecord.parser())) {
      lastSlot = record.getSlot();
      if (record.hasManifest() || record.hasSharedManifest()) {
        selectIfBetter(
            addSnapshot(
                lastSlot, new Manifest(groupId, readManifest(record)), record.hasSharedManifest()));
      } else {
        hasDraft = true;
        abortDraft(lastSlot);
      }
    }
    if (hasDraft) {
      sharedObjects.deleteAllUnused();
    }
  }

  /** Returns the manifest of {@code record}, however its objects are stored. */
  public static SignedManifest readManifest(SnapshotRecord record) {
    return record.hasSharedManifest() ? record.getSharedManifest() : record.getManifest();
  }

  /** Returns the complete snapshot with the greatest weight. */
  public @Nullable StoredSnapshot getCurrent() {
    return current;
  }

  /** Like {@link #getCurrent}, among the snapshots that match {@code condition}. */
  public @Nullable StoredSnapshot findMaxWeight(Predicate<StoredSnapshot> condition) {
    return current != null && condition.test(current)
        ? current
        : snapshots.values().stream()
            .filter(snapshot -> snapshot.getState().getComplete() && condition.test(snapshot))
            .max(Comparator.comparingLong(snapshot -> snapshot.getManifest().getWeight()))
            .orElse(null);
  }

  public long countComplete() {
    return snapshots.values().stream()
        .filter(snapshot -> snapshot.getState().getComplete())
        .count();
  }

  public long getCurrentWeight() {
    return current == null ? 0 : current.getManifest().getWeight();
  }

  /** Returns the latest snapshot whose transfer to this machine has not ended. */
  public @Nullable StoredSnapshot getPartial() {
    return findSnapshot(snapshot -> !snapshot.getState().getComplete());
  }

  /** Returns the snapshot of which a joiner's tables hold a part. */
  public @Nullable StoredSnapshot getPartlyInstalled() {
    return findSnapshot(snapshot -> snapshot.getState().getPartlyInstalled());
  }

  public @Nullable StoredSnapshot findBySlot(long slot) {
    return snapshots.get(slot);
  }

  /** Returns the snapshot that has the record {@code chunkKey}; of several, a log item first. */
  public @Nullable StoredSnapshot findByChunkKey(ByteString chunkKey) {
    ByteString hash = SharedObjects.readHash(chunkKey);
    if (hash == null) {
      return findBySlot(RecordType.readNumber(chunkKey));
    }
    return snapshots.values().stream()
        .filter(snapshot -> snapshot.findSharedObject(hash) >= 0)
        .max(
            Comparator.comparing((StoredSnapshot snapshot) -> snapshot.getState().getInLog())
                .thenComparing(snapshot -> snapshot.getState().getComplete())
                .thenComparingLong(StoredSnapshot::getSlot))
        .orElse(null);
  }

  /** Keeps the chunks of the snapshots that a device has found invalid out of later ones. */
  public void markSuspected(List<ByteString> snapshotIds) {
    snapshotIds.stream()
        .map(this::findById)
        .filter(Objects::nonNull)
        .forEach(StoredSnapshot::markSuspected);
  }

  public @Nullable StoredSnapshot findById(ByteString snapshotId) {
    return findSnapshot(snapshot -> snapshot.getManifest().getId().equals(snapshotId));
  }

  /** Returns an intact snapshot that holds all of {@code ids}, and that no other has replaced. */
  public @Nullable StoredSnapshot findCovering(List<EntryId> ids, EntryLog log) {
    return findSnapshot(
        snapshot ->
            snapshot.getState().getComplete()
                && getBySlot(snapshot.listLogItemSlots().get(0)) == snapshot
                && ids.stream().allMatch(computeCoverage(snapshot, log)::containsEntry)
                && snapshot.isIntact());
  }

  /** Returns the snapshot that a log item names, or the one that has replaced it. */
  public StoredSnapshot getBySlot(long slot) {
    StoredSnapshot snapshot =
        findSnapshot(
            stored ->
                stored.getSlot() == slot
                    || stored.getState().getReplacedSlotsList().contains(slot));
    if (snapshot == null) {
      throw new CorruptRecordException(RecordType.MANIFEST.createKey(slot));
    }
    return snapshot;
  }

  /** Returns the size of the snapshots that are log items. */
  public long countLogItemBytes() {
    return snapshots.values().stream()
        .filter(snapshot -> snapshot.getState().getInLog())
        .mapToLong(snapshot -> snapshot.getManifest().getByteCount())
        .sum();
  }

  /** Like {@link #countLogItemBytes}, for the objects that {@code manifest} does not list. */
  long countLogItemBytesOutside(Manifest manifest) {
    return snapshots.values().stream()
        .filter(snapshot -> snapshot.getState().getInLog())
        .mapToLong(
            snapshot ->
                snapshot
                    .getObjects()
                    .countBytes(snapshot.getManifest().findObjectsOutside(manifest)))
        .sum();
  }

  /**
   * Returns the stored snapshot of a verified {@code manifest}. It starts with the objects that
   * other snapshots have.
   *
   * @param forLog whether it is to become a log item
   */
  public StoredSnapshot openSnapshot(Manifest manifest, boolean forLog) {
    StoredSnapshot existing = findById(manifest.getId());
    if (existing != null) {
      return existing;
    }
    List<StoredSnapshot> others = List.copyOf(snapshots.values());
    StoredSnapshot snapshot =
        saveManifest(++lastSlot, manifest, manifest.isReusable() && !(isHost && forLog));
    if (manifest.isReusable()) {
      others.forEach(other -> adoptObjects(snapshot, other));
      StoredObjects objects = snapshot.getObjects();
      snapshot.saveState(
          snapshot.getState().toBuilder().setAddedBytes(objects.countBytes(objects.listMissing())));
    }
    return snapshot;
  }

  /**
   * Gives {@code snapshot} the objects that {@code source} has, by a copy unless both share them.
   */
  private void adoptObjects(StoredSnapshot snapshot, StoredSnapshot source) {
    boolean needsCopy = !snapshot.isShared() || !source.isShared();
    forEachCommonObject(
        snapshot.getManifest(),
        source,
        (index, sourceIndex) -> {
          if (!needsCopy) {
            snapshot.getObjects().markStored(index);
          } else if (!store.isReadable(snapshot.getObjects().getKey(index))
              && store.isReadable(source.getObjects().getKey(sourceIndex))) {
            snapshot.getObjects().storeObject(index, source.getObjects().readObject(sourceIndex));
          }
        });
  }

  /**
   * Returns the objects of {@code manifest} that a build may take as they are: those of complete
   * snapshots that no device has found invalid.
   *
   * @param checksRecords whether to read them, and omit the corrupt ones
   */
  BitSet findReusableObjects(Manifest manifest, boolean checksRecords) {
    BitSet indexes = new BitSet();
    for (StoredSnapshot source : snapshots.values()) {
      if (source.isShared() && source.getState().getComplete() && !source.isSuspected()) {
        forEachCommonObject(
            manifest,
            source,
            (index, sourceIndex) -> {
              if (!indexes.get(index)
                  && (!checksRecords
                      || store.isReadable(source.getObjects().getKey(sourceIndex)))) {
                indexes.set(index);
              }
            });
      }
    }
    return indexes;
  }

  /** Visits the indexes in {@code manifest} and in {@code source} of the objects that it has. */
  private static void forEachCommonObject(
      Manifest manifest, StoredSnapshot source, BiConsumer<Integer, Integer> visitor) {
    if (!source.getManifest().isReusable()) {
      return;
    }
    BitSet missing = source.getObjects().listMissing();
    for (int index = 0; index < manifest.getObjects().size(); index++) {
      ObjectReference object = manifest.getObjects().get(index);
      int sourceIndex = source.getManifest().findObjectIndex(object.getHash());
      if (sourceIndex >= 0
          && !missing.get(sourceIndex)
          && source.getManifest().getObjects().get(sourceIndex).equals(object)) {
        visitor.accept(index, sourceIndex);
      }
    }
  }

  /** Records that {@code snapshot} has all its chunks and that {@code log} covers its frontier. */
  public void markComplete(StoredSnapshot snapshot, EntryLog log) {
    recordCoverage(snapshot, log);
    snapshot.saveState(snapshot.getState().toBuilder().setComplete(true).setPartlyInstalled(false));
    selectIfBetter(snapshot);
  }

  /** Records how much of {@code log}, which covers its frontier, {@code snapshot} stands for. */
  public void recordCoverage(StoredSnapshot snapshot, EntryLog log) {
    Coverage coverage = computeCoverage(snapshot, log);
    long prefixEnd = coverage.extendPrefix(0, log.getEnd());
    // A snapshot can omit an early commit, which must not make the whole log count as its tail.
    long coveredBytes =
        log.countAppendedCommitBytes(
            Math.max(prefixEnd, log.getEnd() - coverage.countUncoveredEntries(prefixEnd)));
    snapshot.saveState(snapshot.getState().toBuilder().setCoveredCommitBytes(coveredBytes));
  }

  /** Stops serving joins with the snapshots whose frontier the truncated {@code log} lacks. */
  public void handleTruncation(EntryLog log) {
    for (StoredSnapshot snapshot : List.copyOf(snapshots.values())) {
      if (!log.getAncestry().containsAll(snapshot.getManifest().getFrontier())) {
        snapshot.saveState(snapshot.getState().toBuilder().setComplete(false));
      }
    }
  }

  /**
   * Deletes the snapshots that lack a chunk, log items included, and the records of those that lack
   * their manifest, which the next snapshot in that slot would inherit.
   */
  public void deleteDamaged() {
    for (RecordType type : List.of(RecordType.SNAPSHOT, RecordType.CHUNK)) {
      long startSlot = SharedObjects.SLOT + 1;
      for (long slot : snapshots.keySet()) {
        store.deleteRange(type.createKey(startSlot), type.createKey(slot));
        startSlot = slot + 1;
      }
      store.deleteRange(type.createKey(startSlot), type.createKey(Long.MAX_VALUE));
    }
    for (StoredSnapshot snapshot : List.copyOf(snapshots.values())) {
      if (!snapshot.isIntact()) {
        deleteSnapshot(snapshot);
      }
    }
    sharedObjects.deleteAllUnused();
  }

  /** Deletes the snapshots that a truncation has left incomplete, except {@code logItems}. */
  public void deleteIncomplete(Set<StoredSnapshot> logItems) {
    for (StoredSnapshot snapshot : List.copyOf(snapshots.values())) {
      if (!snapshot.getState().getComplete()
          && !snapshot.isInTransfer()
          && !logItems.contains(snapshot)) {
        deleteSnapshot(snapshot);
      }
    }
  }

  /**
   * Deletes the snapshots that are no longer needed, except those that match {@code isRequested}.
   */
  public void deleteUnused(Predicate<Manifest> isRequested, long wallMillis) {
    if (snapshots.size() < 2) {
      return;
    }
    StoredSnapshot partial = getPartial();
    Set<StoredSnapshot> resumable =
        snapshots.values().stream()
            .filter(snapshot -> snapshot != current && snapshot.hasPendingJoin(wallMillis))
            .sorted(
                Comparator.comparingLong(
                    snapshot -> -snapshot.getState().getPendingJoinWallMillis()))
            .limit(MAX_RESUMABLE_COUNT)
            .collect(Collectors.toSet());
    for (StoredSnapshot snapshot : List.copyOf(snapshots.values())) {
      SnapshotState state = snapshot.getState();
      if (snapshot != current
          && snapshot != partial
          && !resumable.contains(snapshot)
          && !state.getInLog()
          && !state.getPartlyInstalled()
          && !isRequested.test(snapshot.getManifest())
          && !snapshot.isInTransfer()) {
        deleteSnapshot(snapshot);
      }
    }
  }

  /** Deletes a {@code snapshot} that is not a log item. */
  public void deleteSnapshot(StoredSnapshot snapshot) {
    snapshots.remove(snapshot.getSlot());
    if (snapshot.isShared()) {
      snapshot.getObjects().markDeleted();
      sharedObjects.releaseObjects(snapshot.getManifest());
    } else {
      snapshot.getObjects().deleteObjects();
    }
    deleteSlot(snapshot.getSlot());
    if (snapshot == current) {
      current = null;
      snapshots.values().forEach(this::selectIfBetter);
    }
  }

  /** Returns the commits in the frontiers of the snapshots that are log items. */
  public Set<EntryId> listLogItemTips() {
    Set<EntryId> tips = new LinkedHashSet<>();
    for (StoredSnapshot snapshot : snapshots.values()) {
      if (snapshot.getState().getInLog()) {
        tips.addAll(snapshot.getManifest().getFrontier());
      }
    }
    tips.removeIf(tip -> tip.chain().control());
    return tips;
  }

  /**
   * Makes {@code replacement}, which holds {@link #listLogItemTips}, the only complete snapshot.
   * Returns false, with no change, while another is in transfer.
   */
  public boolean tryReplaceAll(StoredSnapshot replacement) {
    List<StoredSnapshot> others = new ArrayList<>(snapshots.values());
    others.removeIf(snapshot -> snapshot == replacement || !snapshot.getState().getComplete());
    if (others.stream().anyMatch(StoredSnapshot::isInTransfer)) {
      return false;
    }
    replaceLogItems(listLogItemSlots(), replacement);
    others.forEach(this::deleteSnapshot);
    return true;
  }

  /** Returns the slots that log items name. */
  Set<Long> listLogItemSlots() {
    Set<Long> slots = new TreeSet<>();
    for (StoredSnapshot snapshot : snapshots.values()) {
      if (snapshot.getState().getInLog()) {
        slots.addAll(snapshot.listLogItemSlots());
      }
    }
    return slots;
  }

  /**
   * Lets {@code replacement} stand for the log items that name {@code slots}, so that their
   * snapshots are deleted. This machine must have built it, unless it suspects them: the old ones
   * may be the last copy of their commits, and another author's snapshot could lack those.
   */
  void replaceLogItems(Set<Long> slots, StoredSnapshot replacement) {
    for (long slot : slots) {
      StoredSnapshot replaced = getBySlot(slot);
      replaced.saveState(replaced.getState().toBuilder().setInLog(false));
    }
    replacement.saveState(
        replacement.getState().toBuilder().setInLog(!slots.isEmpty()).addAllReplacedSlots(slots));
  }

  /** Reserves a slot for a snapshot that this machine builds. A restart deletes it. */
  long createDraft(@Nullable Manifest base) {

    if (base != null) {
      sharedObjects.retainForDraft(base);
    }
    lastSlot++;
    store.putMessage(
        RecordType.MANIFEST.createKey(lastSlot),
        SnapshotRecord.newBuilder().setSlot(lastSlot).build());
    return lastSlot;
  }

  void storeDraftChunk(long slot, int chunkIndex, List<ByteString> pieces) {
    for (int index = 0; index < pieces.size(); index++) {
      store.putBytes(StoredSnapshot.createKey(slot, chunkIndex, index), pieces.get(index));
    }
  }

  void storeSharedChunk(List<ByteString> pieces) {
    pieces.forEach(sharedObjects::storeForDraft);
  }

  StoredSnapshot finishDraft(long slot, Manifest manifest) {
    SnapshotState.Builder state =
        SnapshotState.newBuilder().setStoredChunkCount(manifest.getChunkCount());
    if (manifest.isReusable()) {
      BitSet reused = findReusableObjects(manifest, /* checksRecords= */ false);
      state.setAddedBytes(
          manifest.getByteCount()
              - reused.stream()
                  .mapToLong(index -> manifest.getObjects().get(index).getByteCount())
                  .sum());
    }
    store.putMessage(RecordType.SNAPSHOT.createKey(slot), state.build());
    StoredSnapshot snapshot = saveManifest(slot, manifest, manifest.isReusable());
    sharedObjects.releaseDraft();
    return snapshot;
  }

  void abortDraft(long slot) {
    sharedObjects.releaseDraft();
    store.deleteRange(RecordType.CHUNK.createKey(slot), RecordType.CHUNK.createKey(slot + 1));
    deleteSlot(slot);
  }

  private StoredSnapshot saveManifest(long slot, Manifest manifest, boolean shared) {
    saveRecord(slot, manifest, shared);
    return addSnapshot(slot, manifest, shared);
  }

  private void saveRecord(long slot, Manifest manifest, boolean shared) {
    SnapshotRecord.Builder record = SnapshotRecord.newBuilder().setSlot(slot);
    if (shared && isHost) {
      sharedObjects.reserveSlot();
    }
    if (shared) {
      record.setSharedManifest(manifest.toMessage());
    } else {
      record.setManifest(manifest.toMessage());
    }
    store.putMessage(RecordType.MANIFEST.createKey(slot), record.build());
  }

  private StoredSnapshot addSnapshot(long slot, Manifest manifest, boolean shared) {
    StoredSnapshot snapshot = new StoredSnapshot(store, slot, manifest, shared);
    snapshots.put(slot, snapshot);
    if (shared) {
      snapshot
          .getObjects()
          .setStoreListener(
              hash -> {
                if (snapshot.isShared()) {
                  sharedObjects.recordStored(hash);
                }
              });
    }
    if (shared && isHost) {
      // It can be the last copy of its commits, so it must survive a return to 42a1f311.
      snapshot.setLogItemListener(
          () -> {
            snapshot.unshareObjects();
            saveRecord(slot, manifest, /* shared= */ false);
            sharedObjects.releaseObjects(manifest);
          });
    }
    return snapshot;
  }

  private void deleteSlot(long slot) {
    store.deleteRecord(RecordType.SNAPSHOT.createKey(slot));
    store.deleteRecord(RecordType.MANIFEST.createKey(slot));
  }

  /** Returns the part of {@code log} that {@code snapshot} provably holds. */
  public static Coverage computeCoverage(StoredSnapshot snapshot, EntryLog log) {
    Coverage coverage = new Coverage(log.getAncestry());
    snapshot.getManifest().getFrontier().forEach(coverage::addEntry);
    return coverage;
  }

  /** A tie goes to the later slot, so that a load selects the same snapshot. */
  private void selectIfBetter(StoredSnapshot snapshot) {
    if (!snapshot.getState().getComplete()) {
      return;
    }
    long weight = snapshot.getManifest().getWeight();
    if (current == null
        || weight > getCurrentWeight()
        || (weight == getCurrentWeight() && snapshot.getSlot() > current.getSlot())) {
      current = snapshot;
    }
  }

  private @Nullable StoredSnapshot findSnapshot(Predicate<StoredSnapshot> condition) {
    for (StoredSnapshot snapshot : snapshots.descendingMap().values()) {
      if (condition.test(snapshot)) {
        return snapshot;
      }
    }
    return null;
  }

  /** Returns a view of all snapshots, also of partial ones. */
  public Collection<StoredSnapshot> getAll() {
    return Collections.unmodifiableCollection(snapshots.values());
  }
}
