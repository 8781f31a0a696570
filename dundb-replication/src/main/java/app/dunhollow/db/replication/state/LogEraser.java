package app.dunhollow.db.replication.state;

import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.storage.MemoryGroupStore;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.proto.DeletionState;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import org.jspecify.annotations.Nullable;

/** Erases a deleted group's data on one machine, and reverses a void deletion. */
public final class LogEraser {
  private final ReplicaState state;
  private final Clock clock;
  private final RecordStore store;
  private final DeletionProgress deletion;
  private final @Nullable LogApplier applier;

  private boolean erasureDue;

  LogEraser(ReplicaState state, Clock clock) {
    this.state = state;
    this.clock = clock;
    store = state.getStore();
    deletion = state.getDeletion();
    applier = state.getApplier();
  }

  /** Erases the tables of a deleted group. Its log stays, and continues to sync. */
  public void beginDeletion() {
    deletion.beginRetention(clock.getWallMillis());
    if (applier != null) {
      applier.clearTablesForReplay();
    }
  }

  /** Restores a group whose deletion is void. */
  public void reverseDeletion() {
    if (deletion.getStage() == DeletionState.Stage.ERASED) {
      // The cursors cover commits that were discarded on arrival, and an erasure resets them.
      requestErasure();
      return;
    }
    deletion.markVoid();
    replayLog();
  }

  void replayLog() {
    if (applier != null) {
      state.getCheckpoints().handleReplay();
      applier.applyControlRecords(state.getMembership(), state.getKeyRing());
      applier.replayLog(state.getKeyRing());
    }
  }

  /** Asks the replica to discard its commits. */
  public void requestErasure() {
    erasureDue = true;
  }

  /** Returns whether {@link #eraseCommits} was requested. */
  public boolean isErasureDue() {
    return erasureDue;
  }

  /**
   * Durably replaces the log by its control records, and removes all snapshots and tables. The log
   * must be durable, and the state must be discarded afterward.
   */
  public void eraseCommits() {
    RecordStore replacement = new RecordStore(new MemoryGroupStore());
    EntryLog controls = new EntryLog(replacement);
    state
        .getLog()
        .readControlItems()
        .forEach(
            item -> controls.appendEntry(Entry.parse(state.getGroupId(), item.getEntry()), false));
    controls.commit();
    for (RecordType type : RecordType.values()) {
      if (type != RecordType.GATE && type != RecordType.QUOTA && type != RecordType.USE_VOTE) {
        store.deleteRecords(type);
        store.copyRecords(type, replacement);
      }
    }
    if (applier != null) {
      applier.clearTables();
    }
    if (state.getMembership().isDeleted() || state.getGate().isRejectedForDeletion()) {
      deletion.markErased();
    }
    state.getGate().setRebuilding(false);
    store.commit();
  }
}
