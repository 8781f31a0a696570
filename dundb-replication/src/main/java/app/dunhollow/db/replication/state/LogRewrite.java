package app.dunhollow.db.replication.state;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.LogItem;
import app.dunhollow.db.replication.log.SnapshotItem;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * Removes the effect of log items from a device, whose rows cannot be unmerged. The log is
 * truncated before the first such item, and all others return as {@link DetachedItems}. The tables
 * stay in use until the log again holds everything that they may keep, and a replay then replaces
 * them in one commit. See journal/late-entries.md and journal/table-repair.md.
 */
public final class LogRewrite {
  private final ReplicaState state;

  /** Whether a host or writer has sent its whole log since the load. */
  private boolean caughtUp;

  /** The item that prevented the latest attempt at a replay, or 0. */
  private long blockingPosition;

  LogRewrite(ReplicaState state) {
    this.state = state;
  }

  /** Returns, by author, the readable commits and snapshots that have one of {@code hashes}. */
  public Map<MachineId, LogItem> findItems(List<ByteString> hashes) {
    Set<ByteString> remainingHashes = new HashSet<>(hashes);
    Map<MachineId, LogItem> items = new HashMap<>();
    for (long position = state.getLog().getEnd();
        position > 0 && !remainingHashes.isEmpty();
        position--) {
      LogItem item = state.getLog().findIntactItem(position);
      if (item instanceof SnapshotItem snapshotItem) {
        Manifest manifest = state.getSnapshots().getBySlot(snapshotItem.getSlot()).getManifest();
        if (remainingHashes.remove(manifest.getId())) {
          items.put(manifest.getAuthor(), snapshotItem.withSnapshotId(manifest.getId()));
        }
      } else if (item instanceof EntryItem entry && remainingHashes.remove(item.getHash())) {
        items.put(
            state.getAncestry().getLastId(entry.getBranch()).chain().author(),
            entry.withoutContent());
      }
    }
    return items;
  }

  /**
   * Discards the commits and snapshots of each author from its position in {@code firstPositions}
   * on.
   */
  public void discardItems(Map<MachineId, Long> firstPositions) {
    state
        .getDetachedItems()
        .requestRewrite(
            Collections.min(firstPositions.values()),
            List.of(),
            (author, position) -> position >= firstPositions.getOrDefault(author, Long.MAX_VALUE));
  }

  /** Replaces the snapshots of the log by {@code entries}, their commits in causal order. */
  public void replaceSnapshots(List<ByteString> entries) {
    state
        .getDetachedItems()
        .requestRewrite(
            state.getAncestry().getFirstSnapshotPosition(), entries, (author, position) -> false);
  }

  /**
   * Lets {@code replacement} stand for the suspected snapshots of the log, and starts a rebuild.
   * Returns false, with the log unchanged, unless it can be merged now.
   */
  public boolean tryReplaceSnapshots(StoredSnapshot replacement) {
    SymmetricKey key = state.getKeyRing().findKey(replacement.getManifest().getKeyId());
    if (key == null
        || !replacement.isIntact()
        || requireNonNull(state.getApplier())
            .getSnapshotApplier()
            .hasUnknownFormat(replacement, key)
        || !state.verifySubstitute(replacement)
        || !state.getSnapshots().tryReplaceAll(replacement)) {
      return false;
    }
    state.getGate().setSnapshotSuspected(false);
    state.getGate().setRebuilding(true);
    // No item has left the log, so the rebuild needs nothing from a peer.
    caughtUp |= state.getGate().getLastDetachedNumber() == 0;
    return true;
  }

  public void markCaughtUp() {
    caughtUp = true;
  }

  /**
   * Returns whether peers have sent what must stay of a refused snapshot with the tips {@code ids}.
   */
  boolean canDiscardSnapshot(List<EntryId> ids) {
    return caughtUp
        && ids.stream()
            .filter(id -> state.getMembership().isWriter(id.chain().author()))
            .allMatch(state.getAncestry()::mayContainEntry);
  }

  /** Continues a rebuild. Call it before each store commit. */
  public void continueRebuild() {
    if (!state.getGate().isRebuilding()) {
      return;
    }
    DetachedItems detached = state.getDetachedItems();
    state.getUnsignedCommits().appendEntries();
    // No local commit may come between the steps, because it depends on all of the items.
    while (detached.reattachItems()) {
      state.getLog().commit();
    }
    if (caughtUp && !detached.hasGap() && canReplayLog()) {
      state.getGate().setRebuilding(false);
      replayLog();
      if (state.getGate().getLastDetachedNumber() == 0) {
        state.getSnapshots().deleteIncomplete(listSnapshotsOfLog());
      }
    }
  }

  /** Derives the tables from the unchanged log at once. Returns false if that could lose rows. */
  public boolean tryReplayLog() {
    state.getUnsignedCommits().appendEntries();
    if (!state.canBuildSnapshot()
        || state.getGate().getLastDetachedNumber() > 0
        || !canReplayLog()) {
      return false;
    }
    replayLog();
    return true;
  }

  private void replayLog() {
    requireNonNull(state.getApplier())
        .replaceTables(
            () -> {
              state.getEraser().replayLog();
              state.getDetachedItems().replayItems();
            });
    requireNonNull(state.getOverwrites()).extendToLogEnd();
  }

  private boolean canReplayLog() {
    LongPredicate isBlocking =
        position -> !requireNonNull(state.getApplier()).canReplayItem(position, state.getKeyRing());
    if (blockingPosition == 0 || !isBlocking.test(blockingPosition)) {
      blockingPosition = state.getLog().streamPositions().filter(isBlocking).findFirst().orElse(0);
    }
    return blockingPosition == 0;
  }

  private Set<StoredSnapshot> listSnapshotsOfLog() {
    return state
        .getLog()
        .streamPositions()
        .mapToObj(state.getLog()::getItem)
        .filter(SnapshotItem.class::isInstance)
        .map(item -> state.getSnapshots().getBySlot(((SnapshotItem) item).getSlot()))
        .collect(Collectors.toSet());
  }
}
