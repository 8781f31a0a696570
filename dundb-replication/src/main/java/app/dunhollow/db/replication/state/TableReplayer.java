package app.dunhollow.db.replication.state;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.state.ReplicatedState;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.LogItem;
import app.dunhollow.db.replication.log.SnapshotItem;
import app.dunhollow.db.replication.membership.KeyAccess;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives a device's tables from its store, while no replica uses either. See
 * journal/table-repair.md.
 */
public final class TableReplayer {
  private static final Logger LOG = LoggerFactory.getLogger(TableReplayer.class);

  private final GroupStore store;
  private final Machine machine;
  private final GroupId groupId;
  private final ReplicatedState tables;

  public TableReplayer(Machine machine, GroupId groupId, GroupStore store, ReplicatedState tables) {
    this.machine = machine;
    this.groupId = groupId;
    this.store = store;
    this.tables = tables;
  }

  /** Returns whether every log item is readable, and the log agrees with its index. */
  public boolean isLogIntact() {
    try {
      ReplicaState state = loadState();
      long end = state.getLog().getEnd();
      return state.getStore().readMessages(RecordType.LOG, end + 1, 1, LogRecord.parser()).isEmpty()
          && state.getLog().streamPositions().allMatch(position -> isItemIntact(state, position));
    } catch (RuntimeException e) {
      rethrowUnlessDamage(e);
      return false;
    }
  }

  /**
   * Applies every stored commit and snapshot to the tables, which must be empty. This takes several
   * store commits, so the store must be a copy.
   *
   * @param logIntact false replaces the log by a {@link LogSalvage}
   * @return false if the caller must add the rows of the former tables, which may hold more commits
   */
  public boolean rebuildTables(boolean logIntact) {
    if (!logIntact) {
      salvageLog();
    }
    ReplicaState state = loadState();
    if (state.getGate().getPhase() == GateRecord.Phase.NONE) {
      throw StorageException.forDamage("The store has lost its gate record", null);
    }
    StoredSnapshot partial = state.getSnapshots().getPartlyInstalled();
    if (partial != null) {
      state.getSnapshots().deleteSnapshot(partial);
    }
    if (state.hasFounding()) {
      state.getEraser().replayLog();
      state.getDetachedItems().replayItems();
      if (!logIntact) {
        recordLoss(state);
      } else {
        deleteOwnSnapshot(state);
      }
      requireNonNull(state.getOverwrites()).saveAfterRebuild();
    }
    state.getLog().commit();

    List<ByteString> unappliedKeys = new ArrayList<>();
    state.getStore().scanBytes(RecordType.UNAPPLIED, 0, (key, keyId) -> unappliedKeys.add(key));
    return logIntact
        && unappliedKeys.isEmpty()
        && state.getGate().getLastDetachedNumber() == 0
        && !state.getGate().isRebuilding();
  }

  /**
   * Appends the placeholder of a former writer whose salvaged log lacks an own commit. Only a
   * writer can deliver one, so it needs evidence of a loss.
   *
   * @param hasSalvagedRows whether the former tables held an own change that the log lacks
   */
  public void recordFormerWritersLoss(boolean hasSalvagedRows) {
    ReplicaState state = loadState();
    if (state.hasFounding()
        && (hasSalvagedRows || state.getDetachedItems().lacksOwnParent())
        && state.getMembership().couldCommit(state.getSelf(), false)
        && !state.getMembership().isWriter(state.getSelf())
        && !state.getMembership().isDeleted()) {
      if (state.getGate().isSynced()
          && new KeyAccess(state.getMembership()).hasLeft(state.getSelf())) {
        // No peer has reported the departure, which now waits for the placeholder's snapshot.
        state.getLog().commit();
        new LogSalvage(machine, groupId, new RecordStore(store)).rewriteLog(true);
        state = loadState();
      }
      state.getUnsignedCommits().appendPlaceholder();
      state.getLog().commit();
    }
  }

  /**
   * Durably adds the writes that only {@code damagedStore} and its tables hold, so that the peers
   * get them.
   *
   * @param mergeRows merges those tables, and returns whether that changed anything
   */
  public void recoverWrites(GroupStore damagedStore, BooleanSupplier mergeRows) {
    ReplicaState state = loadState();
    if (!state.hasFounding()
        || state.getMembership().isDeleted()
        || !state.getMembership().isWriter(state.getSelf())) {
      return;
    }
    state.retryUnapplied();
    boolean hasCommitOutsideLog =
        new OwnEntryRecovery(state, tables, damagedStore).recoverEntries();
    if (mergeRows.getAsBoolean() || hasCommitOutsideLog) {
      state.getUnsignedCommits().appendPlaceholder();
    }
    state.retryUnapplied();
    requireNonNull(state.getOverwrites()).saveAfterRebuild();
    state.getLog().commit();
  }

  /** A snapshot of the former tables can be wrong too, and a writer can build another. */
  private static void deleteOwnSnapshot(ReplicaState state) {
    StoredSnapshot current = state.getSnapshots().getCurrent();
    MachineId self = state.getMachine().identity().getId();
    if (current != null
        && !current.getState().getInLog()
        && current.getManifest().getAuthor().equals(self)
        && state.getMembership().isWriter(self)) {
      state.getSnapshots().deleteSnapshot(current);
    }
  }

  private void salvageLog() {
    try {
      // Stores the entries of the latest own commits, which are signed at each load.
      loadState().getLog().commit();
    } catch (RuntimeException e) {
      rethrowUnlessDamage(e);
    }
    Gate gate = new Gate(new RecordStore(store), machine, true);
    // A join has no log before its founding record arrives.
    if (gate.getPhase() == GateRecord.Phase.NONE || !gate.getFounding().isEmpty()) {
      new LogSalvage(machine, groupId, new RecordStore(store)).rewriteLog(false);
    }
  }

  /** Makes this device a restored disk, whose rows may hold the only copy of some commits. */
  private void recordLoss(ReplicaState state) {
    Membership membership = state.getMembership();
    MachineId self = state.getMachine().identity().getId();
    if (state.getGate().isSynced()
        && !membership.listAdmittedDevices().contains(self)
        && !membership.isDeleted()) {
      throw StorageException.forDamage("The log has lost the admission of this device", null);
    }
    state
        .getGate()
        .recordRollback(
            membership.countLimitedInvitations(), machine.environment().clock().getWallMillis());
    if (membership.isWriter(self) && !membership.isDeleted()) {
      state.getUnsignedCommits().appendPlaceholder();
    }
  }

  private boolean isItemIntact(ReplicaState state, long position) {
    LogItem item = state.getLog().getItem(position);
    if (item instanceof SnapshotItem snapshotItem) {
      return state.getSnapshots().getBySlot(snapshotItem.getSlot()).isIntact()
          && !state.getLog().listIdsAt(position).isEmpty();
    }
    EntryItem entryItem = (EntryItem) item;
    Entry entry = entryItem.parseEntry(groupId);
    return state.getAncestry().containsEntry(entry.getId())
        && state.getParts().areIntact(entryItem)
        && (!entry.isControl()
            || state.getStore().isReadable(RecordType.CONTROL.createKey(position)));
  }

  private ReplicaState loadState() {
    return new ReplicaState(machine, groupId, store, tables);
  }

  /** Valid records from different points in time can violate any precondition of the log's code. */
  private void rethrowUnlessDamage(RuntimeException failure) {
    if (failure instanceof StorageException storageFailure && !storageFailure.isDamage()) {
      throw failure;
    }
    LOG.warn("The log is inconsistent: groupId={}, cause={}", groupId, failure.toString());
  }
}
