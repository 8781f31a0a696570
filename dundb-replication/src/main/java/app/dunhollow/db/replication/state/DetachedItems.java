package app.dunhollow.db.replication.state;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.log.ErasedItem;
import app.dunhollow.db.replication.log.LogItem;
import app.dunhollow.db.replication.log.SnapshotItem;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import app.dunhollow.db.replication.proto.DeletionState;
import app.dunhollow.db.replication.proto.DetachedItem;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The commits and snapshots that followed a lost item of the log. They may depend on it, so they
 * wait outside the log and its frontier until a peer has sent the lost commits again. Meanwhile the
 * machine syncs like one with a restored disk. See journal/corrupt-records.md.
 *
 * <p>Records are numbered from 1, and the greatest number is the first in causal order.
 */
public final class DetachedItems {
  /** Limits the memory of one store commit. */
  private static final long MAX_STEP_BYTES = 4 * 1024 * 1024;

  private final ReplicaState state;
  private final MachineId self;
  private final RecordStore store;

  /** For each lost item that the latest scan found: whether the log now holds its commits. */
  private final List<BooleanSupplier> gaps = new ArrayList<>(0);

  /** The ids of the items that the latest scan left outside the log. */
  private final Set<EntryId> remainingIds = new HashSet<>();

  /** Those that may never return to the log, and count as replicated with their placeholder. */
  private final Set<EntryId> salvagedIds = new HashSet<>();

  /** Those whose effect the tables hold. */
  private final List<EntryId> idsInTables = new ArrayList<>(0);

  private long scannedMembershipVersion = -1;
  private long truncationPosition;
  private long reattachedOwnPosition;
  private List<ByteString> insertedEntries = List.of();

  /** By author and log position. Null unless {@link #requestRewrite} was called. */
  private @Nullable BiPredicate<MachineId, Long> isRefused;

  DetachedItems(ReplicaState state, MachineId self) {
    this.state = state;
    this.self = self;
    store = state.getStore();
  }

  /** Asks the replica to detach the items from {@code position} on. */
  public void requestTruncation(long position) {
    truncationPosition =
        truncationPosition == 0 ? position : Math.min(truncationPosition, position);
  }

  /**
   * Like {@link #requestTruncation}, for a {@link LogRewrite}: {@code insertedEntries} return to
   * the log first, and the items that match {@code isRefused} do not return.
   */
  void requestRewrite(
      long position, List<ByteString> insertedEntries, BiPredicate<MachineId, Long> isRefused) {
    requestTruncation(position);
    this.insertedEntries = insertedEntries;
    this.isRefused = isRefused;
  }

  /** Returns whether the latest {@link #reattachItems} found commits that peers must send. */
  boolean hasGap() {
    return !gaps.isEmpty();
  }

  /** Returns whether the tables hold an item that the latest scan left outside the log. */
  public boolean hasItemInTables() {
    return !idsInTables.isEmpty();
  }

  /**
   * Returns whether the tables meet this device's {@link SnapshotRequirement} by detached items.
   */
  public boolean hasRequiredSnapshotInTables() {
    InvitationRecord invitation =
        hasItemInTables() ? state.getMembership().findInvitationOf(self) : null;
    if (invitation == null) {
      return false;
    }
    List<EntryId> ids = new ArrayList<>(idsInTables);
    ids.addAll(state.getAncestry().getTipsAfter(0));
    return SnapshotRequirement.isMetByFrontier(invitation, ids);
  }

  /** Returns whether {@link #truncateLog} was requested, or the log holds an invalid snapshot. */
  public boolean isTruncationDue() {
    LogApplier applier = state.getApplier();
    if (truncationPosition == 0 && applier != null) {
      truncationPosition = applier.getInvalidSnapshotPosition();
    }
    return truncationPosition > 0;
  }

  /**
   * Durably detaches the requested items, except control records: a removal must stay in effect.
   * The log must be durable, and the state must be discarded afterward.
   */
  public void truncateLog() {
    EntryLog log = state.getLog();
    if (truncationPosition <= log.getAncestry().getErasedPosition()) {
      // The checkpoint stands for all erased items or for none. It returns as an ordinary snapshot.
      truncationPosition = Math.min(truncationPosition, log.getFirstErasedPosition());
    }
    // A log must not end in the staged control records of a detached snapshot.
    while (!log.isIntact(truncationPosition - 1)
        || (log.findIntactItem(truncationPosition - 1) instanceof EntryItem previous
            && previous.isStaged())) {
      truncationPosition--;
    }
    long number = state.getGate().getLastDetachedNumber();
    long stepBytes = 0;
    long startPosition = truncationPosition - insertedEntries.size();
    for (long position = log.getEnd(); position >= startPosition; position--) {
      DetachedItem item =
          position >= truncationPosition
              ? describeItem(position)
              : describeEntry(insertedEntries.get((int) (position - startPosition)));
      if (item != null) {
        store.putMessage(RecordType.DETACHED.createKey(++number), item);
        stepBytes += item.getSerializedSize();
      }
      if (stepBytes > MAX_STEP_BYTES) {
        // The copies have no effect until the gate record counts them.
        store.commit();
        stepBytes = 0;
      }
    }
    state.getGate().setLastDetachedNumber(number);
    if (isRefused != null) {
      state.getGate().setRebuilding(true);
      store.deleteRecords(RecordType.HISTORY);
    }
    log.truncateCommits(truncationPosition, state.getGroupId());
    state.getSnapshots().handleTruncation(log);
    // The cursors cover the detached items, which the peers have to send again.
    store.deleteRecords(RecordType.CURSOR);
    store.deleteRecords(RecordType.PROGRESS);
    log.commit();
  }

  /**
   * Appends the items that no longer follow a gap. Call it once before each store commit.
   *
   * @return whether items remain for the next store commit
   */
  public boolean reattachItems() {
    if (state.getGate().getLastDetachedNumber() == 0
        || (scannedMembershipVersion == state.getMembershipVersion()
            && gaps.stream().noneMatch(BooleanSupplier::getAsBoolean))) {
      return false;
    }
    scannedMembershipVersion = -1;
    gaps.clear();
    // A writer's next commits depend on all of its rows, so it must not withhold any.
    boolean writer = hasTables() && state.getMembership().isWriter(self);
    remainingIds.clear();
    salvagedIds.clear();
    idsInTables.clear();
    markContainedOwnCommits();
    long stepBytes = 0;
    for (long number = state.getGate().getLastDetachedNumber();
        number > 0 && (gaps.isEmpty() || state.getApplier() != null);
        number--) {
      ByteString key = RecordType.DETACHED.createKey(number);
      DetachedItem item = readItem(key);
      if (item == null) {
        continue;
      }
      long lostPosition = writer && isOwnDeparture(item) ? findLostPosition() : 0;
      if (lostPosition > 0) {
        // After a departure, this device could not build the snapshot that replaces the item.
        gaps.add(
            () -> lostPosition > state.getLog().getEnd() || state.getLog().isIntact(lostPosition));
        remainingIds.addAll(EntryId.fromMessages(item.getIdsList()));
        continue;
      }
      if (((writer && item.getInTables()) || gaps.isEmpty())
          && stepBytes <= MAX_STEP_BYTES
          && appendItem(item, writer)) {
        store.deleteRecord(key);
        stepBytes += item.getSerializedSize();
        continue;
      }
      List<EntryId> ids = EntryId.fromMessages(item.getIdsList());
      remainingIds.addAll(ids);
      if (item.getInTables()) {
        idsInTables.addAll(ids);
      }
      if (item.getSalvaged()) {
        salvagedIds.addAll(ids);
      }
      if (item.getRefused() && !writer && gaps.isEmpty()) {
        gaps.add(() -> state.getRewrite().canDiscardSnapshot(ids));
      } else if (!isFilled(ids) && (gaps.isEmpty() || (writer && item.getEntry().isEmpty()))) {
        gaps.add(() -> isFilled(ids));
      }
      if (item.getInTables() && !hasTables()) {
        store.putMessage(key, item.toBuilder().clearInTables().build());
      }
    }
    reattachedOwnPosition = state.getLastOwnPosition(false);
    if (gaps.isEmpty() && remainingIds.isEmpty()) {
      state.getGate().setLastDetachedNumber(0);
    }
    if (stepBytes > MAX_STEP_BYTES) {
      return true;
    }
    scannedMembershipVersion = state.getMembershipVersion();
    return false;
  }

  /**
   * A snapshot names only the last commit of each chain. The detached entries prove that it also
   * contains their parents, which may never return to the log.
   */
  private void markContainedOwnCommits() {
    Set<EntryId> parentIds = new HashSet<>();
    for (long number = 1;
        hasTables() && number <= state.getGate().getLastDetachedNumber();
        number++) {
      ByteString key = RecordType.DETACHED.createKey(number);
      DetachedItem item = readItem(key);
      if (item == null) {
        continue;
      }
      List<EntryId> ownIds = EntryId.fromMessages(item.getIdsList());
      ownIds.removeIf(id -> !state.listOwnChains(false).contains(id.chain()));
      if (ownIds.isEmpty()
          || !ownIds.stream()
              .allMatch(id -> parentIds.contains(id) || state.getAncestry().containsEntry(id))) {
        continue;
      }
      if (!item.getEntry().isEmpty()) {
        parentIds.addAll(Entry.parse(state.getGroupId(), item.getEntry()).getParents());
      }
      if (!item.getSalvaged() && !state.getAncestry().containsAll(ownIds)) {
        store.putMessage(key, item.toBuilder().setSalvaged(true).build());
      }
    }
  }

  /** Returns whether a detached commit of this device follows one that is stored nowhere here. */
  boolean lacksOwnParent() {
    Set<EntryId> missingIds = new HashSet<>();
    for (long number = 1; number <= state.getGate().getLastDetachedNumber(); number++) {
      DetachedItem item = readItem(RecordType.DETACHED.createKey(number));
      if (item != null) {
        EntryId.fromMessages(item.getIdsList()).forEach(missingIds::remove);
        if (!item.getEntry().isEmpty()) {
          missingIds.addAll(Entry.parse(state.getGroupId(), item.getEntry()).getParents());
        }
      }
    }
    return missingIds.stream()
        .anyMatch(
            id ->
                state.listOwnChains(false).contains(id.chain())
                    && !state.getAncestry().containsEntry(id));
  }

  /** Applies to rebuilt tables the detached items that the former tables held. */
  void replayItems() {
    LogApplier applier = requireNonNull(state.getApplier());
    KeyRing keyRing = state.getKeyRing();
    for (long number = state.getGate().getLastDetachedNumber(); number > 0; number--) {
      DetachedItem item = readItem(RecordType.DETACHED.createKey(number));
      if (item == null || !item.getInTables()) {
        continue;
      }
      StoredSnapshot snapshot = state.getSnapshots().findById(item.getSnapshotId());
      if (snapshot != null && snapshot.isIntact()) {
        SymmetricKey key = keyRing.findKey(snapshot.getManifest().getKeyId());
        applier.applySnapshot(snapshot, LogApplier.DETACHED_POSITION, key, keyRing);
      } else if (!item.getEntry().isEmpty()) {
        Entry entry = Entry.parse(state.getGroupId(), item.getEntry());
        if (!entry.isControl()) {
          applier.applyCommit(entry, LogApplier.DETACHED_POSITION, keyRing);
        }
      }
    }
  }

  /** Returns how many commits of this device wait outside the log, where no peer confirms them. */
  public long countOwnCommits() {
    if (remainingIds.isEmpty()) {
      return 0;
    }
    return streamOwnIds()
        .filter(id -> !salvagedIds.contains(id) && !state.getAncestry().containsEntry(id))
        .count();
  }

  /**
   * Returns whether a commit of this device may be outside the log prefix up to {@code position},
   * although it was acknowledged inside it.
   */
  public boolean hasMovedOwnCommitPast(long position) {
    return position < reattachedOwnPosition
        || countOwnCommits() > 0
        || (!remainingIds.isEmpty()
            && streamOwnIds().findAny().isPresent()
            && position < state.getLastOwnPosition(false));
  }

  private Stream<EntryId> streamOwnIds() {
    return remainingIds.stream().filter(id -> state.listOwnChains(false).contains(id.chain()));
  }

  /** Returns whether this device's rows hold the effect of the log item at {@code position}. */
  public boolean isInTables(long position) {
    return hasTables() && store.findBytes(RecordType.UNAPPLIED.createKey(position)) == null;
  }

  /** Returns false also if a deletion has erased the rows. */
  private boolean hasTables() {
    return state.getApplier() != null && state.getDeletion().getStage() == DeletionState.Stage.NONE;
  }

  /** Returns null for a control record, a refused commit, and each erased item but the first. */
  private @Nullable DetachedItem describeItem(long position) {
    LogItem found = state.getLog().findIntactItem(position);
    if (found instanceof ErasedItem && position != state.getLog().getFirstErasedPosition()) {
      return null;
    }
    List<EntryId> ids = state.getLog().listIdsAt(position);
    if (ids.get(0).chain().control()) {
      return null;
    }
    DetachedItem.Builder detached =
        DetachedItem.newBuilder()
            .addAllIds(EntryId.toMessages(ids))
            .setInTables(isInTables(position));
    if (found instanceof SnapshotItem snapshotItem) {
      Manifest manifest = state.getSnapshots().getBySlot(snapshotItem.getSlot()).getManifest();
      return detached
          .setSnapshotId(manifest.getId())
          .setRefused(isRefused != null && isRefused.test(manifest.getAuthor(), position))
          .build();
    }
    EntryItem item = (EntryItem) found;
    if (item != null
        && isRefused != null
        && isRefused.test(ids.get(0).chain().author(), position)) {
      state.getParts().deleteParts(item);
      return null;
    }
    return detached
        .setEntry(
            item == null || !state.getParts().areIntact(item) ? ByteString.EMPTY : item.getEntry())
        .build();
  }

  private DetachedItem describeEntry(ByteString entry) {
    EntryId id = Entry.parse(state.getGroupId(), entry).getId();
    return DetachedItem.newBuilder().addIds(id.toMessage()).setEntry(entry).build();
  }

  /** Returns null for a deleted record, and an item without ids for a corrupt one. */
  private @Nullable DetachedItem readItem(ByteString key) {
    try {
      return store.findBytes(key) == null ? null : store.getMessage(key, DetachedItem.parser());
    } catch (CorruptRecordException e) {
      return DetachedItem.getDefaultInstance();
    }
  }

  /** Returns false if the log neither holds {@code item} nor can take it. */
  private boolean appendItem(DetachedItem item, boolean writer) {
    List<EntryId> ids = EntryId.fromMessages(item.getIdsList());
    if (!ids.isEmpty() && state.getAncestry().containsAll(ids)) {
      return true;
    }
    if (item.getRefused() && !writer) {
      return state.getRewrite().canDiscardSnapshot(ids);
    }
    if (!item.getEntry().isEmpty()) {
      Entry entry = Entry.parse(state.getGroupId(), item.getEntry());
      // A snapshot that seems to cover a detached parent may hold another branch of its chain.
      boolean holdsParents =
          state.getAncestry().holdsParents(entry)
              && Collections.disjoint(entry.getParents(), remainingIds)
              && (!entry.isControl()
                  || state.getMembership().acceptsRecord(entry.getAuthor(), entry.getPayload()));
      if (holdsParents) {
        state.appendReceivedEntry(entry);
      }
      return holdsParents;
    }
    StoredSnapshot snapshot = state.getSnapshots().findById(item.getSnapshotId());
    if (snapshot != null && snapshot.isIntact()) {
      if (state.appendSnapshot(
          snapshot,
          new StagedControls(state, self, state.getMembership().copy()),
          state.getKeyRing().findKey(snapshot.getManifest().getKeyId()))) {
        return true;
      }
      state.getSnapshots().deleteSnapshot(snapshot);
    }
    if (writer && item.getInTables()) {
      ids.removeIf(state.getAncestry()::containsEntry);
      state.getLog().appendLostItem(ids);
      return true;
    }
    return false;
  }

  private boolean isFilled(List<EntryId> gap) {
    return !gap.isEmpty() && gap.stream().allMatch(state.getAncestry()::mayContainEntry);
  }

  private boolean isOwnDeparture(DetachedItem item) {
    Entry entry =
        item.getEntry().isEmpty() ? null : Entry.parse(state.getGroupId(), item.getEntry());
    if (entry == null
        || !entry.isControl()
        || !entry.getAuthor().equals(self)
        || !state.getAncestry().holdsParents(entry)
        || !state.getMembership().acceptsRecord(self, entry.getPayload())) {
      return false;
    }
    Membership trial = state.getMembership().copy();
    trial.addRecord(entry.getId().hash(), self, entry.getPayload());
    return trial.isRemoved(self);
  }

  /** Returns the last position of the log whose record is lost, or 0. */
  private long findLostPosition() {
    long position = state.getLog().getEnd();
    while (position > 0 && state.getLog().isIntact(position)) {
      position--;
    }
    return position;
  }
}
