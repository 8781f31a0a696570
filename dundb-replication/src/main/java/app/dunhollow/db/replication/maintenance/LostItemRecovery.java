package app.dunhollow.db.replication.maintenance;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.log.SnapshotItem;
import app.dunhollow.db.replication.snapshot.SnapshotStore;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.DetachedItems;
import app.dunhollow.db.replication.state.ObjectLookup;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Unblocks a log whose item has a corrupt record that no peer supplies. It takes the first of these
 * steps that is possible:
 *
 * <ol>
 *   <li>A stored snapshot that covers the item replaces it.
 *   <li>A writer whose rows hold the item builds such a snapshot.
 *   <li>The log is truncated before the item; see {@link DetachedItems}.
 * </ol>
 */
public final class LostItemRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(LostItemRecovery.class);

  private final ReplicaState state;
  private final EventLoop loop;
  private final EntryLog log;
  private final SnapshotStore snapshots;
  private final SnapshotScheduler scheduler;

  public LostItemRecovery(ReplicaState state, EventLoop loop, SnapshotScheduler scheduler) {
    this.state = state;
    this.loop = loop;
    this.scheduler = scheduler;
    log = state.getLog();
    snapshots = state.getSnapshots();
  }

  /** Takes the next step for the records with the ascending {@code keys}. */
  public void recoverRecords(List<ByteString> keys) {
    // A build reads only committed rows, and reassigns the log items that existed at its start.
    if (state.getStore().hasChanges() || scheduler.isBuilding()) {
      return;
    }
    for (ByteString key : keys) {
      if (RecordType.CHUNK.matchesKey(key)) {
        recoverSnapshot(requireNonNull(snapshots.findByChunkKey(key)));
        return;
      }
      if (!recoverItem(ObjectLookup.findLogPosition(state, key))) {
        return;
      }
    }
  }

  /** Returns whether the item at {@code position} has been replaced. */
  private boolean recoverItem(long position) {
    List<EntryId> ids = log.listIdsAt(position);
    if (ids.get(0).chain().control()) {
      return false;
    }
    StoredSnapshot substitute = findSubstitute(ids);
    if (substitute == null) {
      buildSnapshotOrTruncate(List.of(position));
      return false;
    }
    LOG.warn(
        "A snapshot replaces a corrupt log item: groupId={}, position={}",
        state.getGroupId(),
        position);
    state.getParts().deleteParts(log.findIntactEntry(position));
    log.replaceBySnapshot(position, substitute.markInLog());
    return true;
  }

  private void recoverSnapshot(StoredSnapshot snapshot) {
    List<Long> positions = snapshot.getState().getInLog() ? listPositions(snapshot) : List.of();
    if (!positions.isEmpty()) {
      StoredSnapshot substitute =
          findSubstitute(
              positions.stream()
                  .flatMap(position -> log.listIdsAt(position).stream())
                  .collect(Collectors.toList()));
      if (substitute == null) {
        buildSnapshotOrTruncate(positions);
        return;
      }
      substitute.takeLogItems(snapshot);
    }
    LOG.warn(
        "Deleting a snapshot with a corrupt chunk: groupId={}, slot={}",
        state.getGroupId(),
        snapshot.getSlot());

    snapshots.deleteSnapshot(snapshot);
  }

  private @Nullable StoredSnapshot findSubstitute(List<EntryId> ids) {
    StoredSnapshot snapshot = snapshots.findCovering(ids, log);
    return snapshot != null && state.verifySubstitute(snapshot) ? snapshot : null;
  }

  private void buildSnapshotOrTruncate(List<Long> positions) {
    DetachedItems detached = state.getDetachedItems();
    if (!state.getMembership().isWriter(state.getSelf())
        || !positions.stream().allMatch(detached::isInTables)) {
      LOG.warn(
          "No peer has supplied a corrupt log item; the later commits wait for a copy: groupId={}, position={}",
          state.getGroupId(),
          positions.get(0));
      loop.execute(() -> detached.requestTruncation(positions.get(0)));
    } else if (requireNonNull(state.getApplier()).isWaitingForKey(keyId -> true)
        && blocksControlRecord(positions.get(0))) {
      // The build needs a key, whose grant may need a blocked record. A writer reattaches its
      // commits at once, so the truncation only moves the control records ahead of them.
      loop.execute(() -> detached.requestTruncation(positions.get(0)));
    } else {
      // The rows are the last copy of the item, so no replay may replace them.
      state.getGate().setRebuilding(false);
      scheduler.startBuild(List.of());
    }
  }

  /** Returns whether a control record follows the item at {@code position}, or is staged for it. */
  private boolean blocksControlRecord(long position) {
    EntryItem previous = log.findIntactEntry(position - 1);
    return (previous != null && previous.isStaged())
        || log.getAncestry().getTipsAfter(position).stream().anyMatch(tip -> tip.chain().control());
  }

  /** Returns the positions of the readable log items for which {@code snapshot} stands. */
  private List<Long> listPositions(StoredSnapshot snapshot) {
    return log.streamPositions()
        .filter(
            position ->
                log.findIntactItem(position) instanceof SnapshotItem item
                    && snapshot.listLogItemSlots().contains(item.getSlot()))
        .boxed()
        .collect(Collectors.toList());
  }
}
