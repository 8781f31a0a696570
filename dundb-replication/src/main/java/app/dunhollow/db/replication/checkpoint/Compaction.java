package app.dunhollow.db.replication.checkpoint;

import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.fetch.FetchScheduler;
import app.dunhollow.db.replication.fetch.RecordRepair;
import app.dunhollow.db.replication.maintenance.SnapshotScheduler;
import app.dunhollow.db.replication.proto.CheckpointState;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.quota.HostQuota;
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
  private final EarlyCheckpoints earlyCheckpoints;
  private final StorageReports reports;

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
      HostQuota quota,
      BooleanSupplier isHostCaughtUp) {
    this.state = state;
    this.loop = loop;
    this.repair = repair;
    this.scheduler = scheduler;
    rules = new CheckpointRules(state, sessions, repair, isHostCaughtUp);
    transfer = new CheckpointTransfer(state, loop, sessions, fetchScheduler, rules);
    verifier = new CheckpointVerifier(state, loop, repair, hiddenAncestors, rules, transfer);
    earlyCheckpoints = new EarlyCheckpoints(state, loop, sessions, quota, rules);
    proposer =
        new CheckpointProposer(
            state, loop, scheduler, hiddenAncestors, rules, verifier, earlyCheckpoints);
    eraser = new CheckpointEraser(state, loop, rules, quota, hiddenAncestors);
    reports = new StorageReports(state, loop, sessions, quota, rules);
  }

  public StorageReports getReports() {
    return reports;
  }

  /** On a host: returns whether a checkpoint needs sessions with the other hosts. */
  public boolean needsHosts() {
    return transfer.needsHosts() || reports.needsHosts();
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
    switch (message.getKindCase()) {
      case CHECKPOINT_QUERY -> transfer.handleQuery(session, message.getCheckpointQuery());
      case CHECKPOINT_REPLY -> transfer.handleReply(session, message.getCheckpointReply());
      case CHECKPOINT_REQUEST -> earlyCheckpoints.handleRequest(session);
      case STORAGE_QUERY -> reports.handleQuery(session);
      case STORAGE_REPORT -> reports.handleReport(session, message.getStorageReport());
      default -> {}
    }
  }

  @Override
  public void finishPass() {
    boolean enabled = rules.isEnabled();
    transfer.sendMessages(enabled);
    reports.finishPass();
    if (!enabled) {
      return;
    }
    try {
      if (state.isHost()) {
        earlyCheckpoints.sendRequest();
      } else {
        earlyCheckpoints.reviewQuotaSnapshot();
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
        || reports.needsHosts()
        || (state.getCheckpoints().getRecord().hasErasing()
            && rules.isEnabled()
            && rules.isLogStable());
  }

  @Override
  public void close() {
    verifier.close();
    reports.abortRequest();
  }
}
