package app.dunhollow.db.replication.checkpoint;

import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.fetch.FetchScheduler;
import app.dunhollow.db.replication.fetch.RecordRepair;
import app.dunhollow.db.replication.maintenance.SnapshotScheduler;
import app.dunhollow.db.replication.proto.CheckpointState;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.session.HiddenAncestors;
import app.dunhollow.db.replication.session.SyncComponent;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import java.util.function.BooleanSupplier;

/**
 * Replaces the commits of a log by checkpoints. See docs/compaction.md.
 *
 * <pre>
 * proposed  -> certified: a second writer has compared it with its tables, and a majority stores it
 * certified -> erasing:   the retention period has ended here, and a device has compared it itself
 * proposed, certified -> void: a writer objects, or its builder is no longer a writer
 * </pre>
 */
public final class Compaction implements SyncComponent {
  private final ReplicaState state;
  private final EventLoop loop;
  private final RecordRepair repair;
  private final SnapshotScheduler scheduler;
  private final CheckpointRules rules;
  private final CheckpointTransfer transfer;
  private final CheckpointVerifier verifier;
  private final CheckpointProposer proposer;
  private final CheckpointEraser eraser;

  /**
   * @param isHostCaughtUp whether a host has what the other hosts had at its start
   */
  public Compaction(
      ReplicaState state,
      EventLoop loop,
      SyncSessionTable sessions,
      FetchScheduler fetchScheduler,
      RecordRepair repair,
      SnapshotScheduler scheduler,
      HiddenAncestors hiddenAncestors,
      BooleanSupplier isHostCaughtUp) {
    this.state = state;
    this.loop = loop;
    this.repair = repair;
    this.scheduler = scheduler;
    rules = new CheckpointRules(state, sessions, repair, isHostCaughtUp);
    transfer = new CheckpointTransfer(state, loop, sessions, fetchScheduler, rules);
    verifier = new CheckpointVerifier(state, loop, repair, hiddenAncestors, rules, transfer);
    proposer = new CheckpointProposer(state, loop, scheduler, hiddenAncestors, rules, verifier);
    eraser = new CheckpointEraser(state, loop, rules);
  }

  /** On a host: returns whether a checkpoint needs sessions with the other hosts. */
  public boolean needsHosts() {
    return transfer.needsHosts();
  }

  /** On a device: appends the notices that are due. Call it last before each commit. */
  public void prepareCommit() {
    if (!rules.isEnabled()) {
      return;
    }
    verifier.appendCertificates();
    CheckpointState record = state.getCheckpoints().getRecord();
    // The first period starts without a commit of its own.
    if (!record.hasPeriodStartMillis() && state.getStore().hasChanges()) {
      state
          .getCheckpoints()
          .saveRecord(record.toBuilder().setPeriodStartMillis(rules.getWallMillis()));
    }
  }

  @Override
  public void handleMessage(SyncSession session, SyncMessage message) {
    if (message.hasCheckpointQuery()) {
      transfer.handleQuery(session, message.getCheckpointQuery());
    } else if (message.hasCheckpointReply() && rules.isEnabled()) {
      transfer.handleReply(session, message.getCheckpointReply());
    }
  }

  @Override
  public void finishPass() {
    boolean enabled = rules.isEnabled();
    transfer.sendMessages(enabled);
    if (!enabled) {
      return;
    }
    try {
      if (!state.isHost()) {
        verifier.startNextComparison();
        proposer.advanceProposal();
      }
      eraser.advanceErasure(!scheduler.isBuilding() && !verifier.isComparing());
    } catch (CorruptRecordException e) {
      repair.scheduleRepair(e);
      loop.execute(() -> {});
    }
  }

  @Override
  public boolean needsEngine() {
    return transfer.isActive()
        || (state.getCheckpoints().getRecord().hasErasing()
            && rules.isEnabled()
            && rules.isLogStable());
  }

  @Override
  public void close() {
    verifier.close();
  }
}
