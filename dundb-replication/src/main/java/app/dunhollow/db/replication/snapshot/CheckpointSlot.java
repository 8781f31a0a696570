package app.dunhollow.db.replication.snapshot;

import app.dunhollow.db.replication.log.Coverage;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.log.ErasedItem;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Moves {@link ErasedItem#SLOT} to the snapshot that stands for the erased items of a log. */
public final class CheckpointSlot {
  private CheckpointSlot() {}

  /** Returns the snapshot that stands for the erased items, or null. */
  public static @Nullable StoredSnapshot findSnapshot(SnapshotStore snapshots) {
    return snapshots.getAll().stream()
        .filter(StoredSnapshot::isCheckpoint)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns whether the snapshot of the erased items, if any, contains the stored entry {@code id}.
   */
  public static boolean coversEntry(SnapshotStore snapshots, EntryLog log, EntryId id) {
    StoredSnapshot checkpoint =
        log.getAncestry().getErasedPosition() == 0 ? null : findSnapshot(snapshots);
    return checkpoint != null
        && checkpoint.getManifest().getFrontier().stream()
            .anyMatch(tip -> tip.chain().equals(id.chain()) && tip.sequence() >= id.sequence())
        && SnapshotStore.computeCoverage(checkpoint, log).containsEntry(id);
  }

  /** Lets {@code checkpoint}, which covers every erased entry, stand for them. */
  public static void assignSlot(SnapshotStore snapshots, StoredSnapshot checkpoint) {
    for (StoredSnapshot snapshot : snapshots.getAll()) {
      List<Long> slots = new ArrayList<>(snapshot.getState().getReplacedSlotsList());
      if (slots.remove(Long.valueOf(ErasedItem.SLOT))) {
        snapshot.saveState(
            snapshot.getState().toBuilder().clearReplacedSlots().addAllReplacedSlots(slots));
      }
    }
    // A new log item names the first slot, which must not move on with the erased ones.
    List<Long> slots =
        checkpoint.getState().getInLog()
            ? checkpoint.listLogItemSlots()
            : List.of(checkpoint.getSlot());
    checkpoint.saveState(
        checkpoint.getState().toBuilder()
            .setInLog(true)
            .clearReplacedSlots()
            .addAllReplacedSlots(slots)
            .addReplacedSlots(ErasedItem.SLOT));
  }

  /**
   * Lets the store delete the earlier snapshots of the log that {@code coverage} contains. Every
   * item that it contains must be erased.
   */
  public static void releaseCoveredSnapshots(SnapshotStore snapshots, Coverage coverage) {
    for (StoredSnapshot snapshot : snapshots.getAll()) {
      if (snapshot.getState().getInLog()
          && !snapshot.isCheckpoint()
          && snapshot.getManifest().getFrontier().stream()
              .allMatch(tip -> tip.chain().control() || coverage.containsEntry(tip))) {
        snapshot.saveState(snapshot.getState().toBuilder().setInLog(false).clearReplacedSlots());
      }
    }
  }

  /** Returns whether the log consists only of commits, control records and the checkpoint. */
  public static boolean isLogIndependent(SnapshotStore snapshots) {
    return snapshots.getAll().stream()
        .noneMatch(snapshot -> snapshot.getState().getInLog() && !snapshot.isCheckpoint());
  }
}
