package app.dunhollow.db.replication.sync;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.replication.ConnectedPeer;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.HostSyncResult;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.proto.Refusal;
import app.dunhollow.db.replication.state.OverwriteTracker;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The network side of one replica.
 *
 * <p>Events only change state. After each batch of events, the replica calls {@link
 * #prepareCommit}, commits the store once, and calls {@link #finishCommit}, which derives all
 * dials, sends and timers from the durable state.
 */
public final class SyncEngine {
  private static final long PROGRESS_SAVE_DELAY_MILLIS = 1_000;

  private final SyncContext context;
  private final ReplicaState state;
  private final FanOutPacer pacer;
  private final Donor donor;
  private final MemberDuties duties;
  private final @Nullable KeySwitch keySwitch;
  private final SnapshotScheduler snapshotScheduler;
  private final LostItemRecovery recovery;
  private final StatusReporter statusReporter;
  private final @Nullable HostTopology hostTopology;
  private final @Nullable OverwriteTracker overwrites;
  private @Nullable Topology topology;
  private @Nullable Joiner joiner;
  private @Nullable ReinstatementProbe reinstatementProbe;
  private GateRecord.Phase phase = GateRecord.Phase.NONE;
  private long membershipVersion;
  private long progressSaveMillis = Long.MAX_VALUE;

  /**
   * Creates the engine of a host, or of a device if {@code hostPolicy} is null.
   *
   * @param executor the group's executor, which runs the commit sequence after its tasks
   */
  public SyncEngine(
      Machine machine, ReplicaState state, @Nullable HostPolicy hostPolicy, Executor executor) {
    this.state = state;
    context = new SyncContext(machine, state, hostPolicy, executor);
    overwrites = state.getOverwrites();
    pacer = new FanOutPacer(context);
    donor = new Donor(context, pacer);
    duties = new MemberDuties(context);
    keySwitch = KeySwitch.createIfNeeded(context);
    snapshotScheduler = new SnapshotScheduler(context);
    recovery = new LostItemRecovery(context, snapshotScheduler);
    statusReporter = new StatusReporter(context);
    hostTopology = hostPolicy == null ? null : new HostTopology(context, hostPolicy);
    topology = hostTopology;
  }

  public ReplicaState getState() {
    return state;
  }

  public List<ConnectedPeer> listPeers() {
    return PeerListing.listPeers(context);
  }

  public void acceptStream(Channel channel, PeerStream stream, OpeningMessage opening) {
    context.detectPause();
    channel.attach(context, stream);
    // A restored device answers for all of its keys, and so can reach itself.
    if (!context.machine.keys().isEmpty() && channel.getPeer().equals(context.self)) {
      channel.close();
      return;
    }
    if (opening.version() != OpeningMessage.PROTOCOL_VERSION) {
      channel.refuse(
          Refusal.newBuilder()
              .setCode("UNSUPPORTED_VERSION")
              .setMessage(
                  "Sync protocol version "
                      + opening.version()
                      + " is not supported, expected "
                      + OpeningMessage.PROTOCOL_VERSION));
      return;
    }
    channel.setHandler(new IncomingHandshake(context, channel, donor));
    channel.dispatchMessage(opening.message());
  }

  /** Replaces any earlier join, and every session, by a join with {@code invitation}. */
  public void beginJoin(Invitation invitation) {
    if (keySwitch != null) {
      keySwitch.switchForJoin();
    }
    state.beginJoin(invitation);
    phase = GateRecord.Phase.NONE;
  }

  /** See {@link MemberRedemption}. */
  public void redeemAsMember(Invitation invitation) {
    context.redemption.redeemInvitation(invitation);
  }

  /** See {@link KeySwitch#switchIfLinked}. */
  public void switchToLinkedKey() {
    if (keySwitch != null) {
      keySwitch.switchIfLinked();
    }
  }

  /** See {@code Replica.rotateKey}. */
  public void rotateKey() {
    duties.rotateKey();
  }

  /** On a host, syncs the group with its other hosts once. */
  public void requestHostSync() {
    if (hostTopology != null) {
      hostTopology.requestSync();
      context.markTopologyChanged();
    }
  }

  /** See {@code Replica.syncWithHosts}. */
  public void syncWithHosts(
      Predicate<MachineId> targets,
      List<ByteString> corruptKeys,
      CompletableFuture<HostSyncResult> result) {
    if (hostTopology == null || !state.hasFounding()) {
      result.complete(HostSyncResult.FAILED);
      return;
    }
    hostTopology.addSync(new HostSync(context, targets, result));
    for (ByteString key : corruptKeys) {
      context.repair.scheduleRepair(new CorruptRecordException(key), context.getNowMillis());
    }
  }

  /** Makes the next commit compare the group's hosts with the policy's host list. */
  public void refreshHostPolicy() {
    membershipVersion = 0;
  }

  public boolean hasUnsentRevocation() {
    return context.progress.hasUnsentRevocation();
  }

  public boolean hasUnvouchedCommit() {
    return context.progress.hasUnvouchedCommit();
  }

  /** See {@code Replica.requestExchange}. */
  public void requestExchange(long number) {
    context.exchangeNumber = number;
  }

  public void reportError(ReplicaError error) {
    context.lastError = error;
  }

  /** Makes the changes that belong in the same commit as the latest events. */
  public void prepareCommit() {
    if (keySwitch != null) {
      keySwitch.update();
    }
    context.detectPause();
    context.expiryClock.correctNewInvitations();
    if (hasMembershipChanged()) {
      handleMembershipChange();
    }
    state.applyWaitingCommits();
    DeletionDuties.updateStage(context);
    state.getRewrite().update();
    context.markTopologyChangedIf(state.getDetachedItems().reattachItems());
    duties.appendDueRecords();
    context.limitedAdmissions.proposeClaims();
    if (joiner != null
        && phase == GateRecord.Phase.JOINING
        && state.getGate().getPhase() == phase) {
      joiner.openGateIfComplete();
      if (state.getGate().isSynced()) {
        context.redemption.completeJoin();
      }
      statusReporter.updateJoinBytes();
    }
    if (overwrites != null) {
      overwrites.prepareCommit();
    }
    // Joining a commit shortly before the deadline saves an fsync.
    long advanceMillis = state.getStore().hasChanges() ? PROGRESS_SAVE_DELAY_MILLIS / 2 : 0;
    if (progressSaveMillis <= context.getNowMillis() + advanceMillis) {
      saveProgress();
    }
  }

  /** Acts on the committed state, and returns the replica's status. */
  public ReplicaStatus finishCommit() {
    context.channelsWithHeldMessages.forEach(Channel::releaseHeldMessages);
    context.channelsWithHeldMessages.clear();
    if (overwrites != null) {
      overwrites.updatePosition();
    }
    if (phase != state.getGate().getPhase()) {
      enterPhase(state.getGate().getPhase());
    }
    if (joiner != null) {
      joiner.updateAttempts();
    }
    boolean retryParked = donor.removeEndedTransfers() || context.hasTopologyChanged();
    if (topology != null && context.canSync()) {
      updateSessions(topology);
      snapshotScheduler.update();
      if (hostTopology != null) {
        hostTopology.completeSyncs();
      }
    }
    context.sessions.forEach(Session::sendObjects);
    context.repair.sendRequests(context, recovery);
    context.fetchScheduler.sendRequests();
    context.history.update();
    context.limitedAdmissions.sendMessages();
    if (reinstatementProbe != null) {
      reinstatementProbe.update();
    }
    ReplicaStatus status = statusReporter.createStatus(joiner);
    if (context.progress.hasUnsavedRecords()) {
      progressSaveMillis =
          Math.min(progressSaveMillis, context.getNowMillis() + PROGRESS_SAVE_DELAY_MILLIS);
      if (context.channels.isEmpty() || context.isDue(progressSaveMillis)) {
        saveProgress();
      }
    }
    // Last, because an admission appends to the log, which the steps above require to be durable.
    if (retryParked && context.canSync()) {
      List.copyOf(context.parkedRequests).forEach(IncomingHandshake::retryParkedRequest);
    }
    return status;
  }

  /** Returns whether {@link #finishCommit} left work for another commit. */
  public boolean needsAnotherPass() {
    return state.getStore().hasChanges()
        || hasMembershipChanged()
        || (context.hasTopologyChanged() && context.canSync());
  }

  /** Returns whether nothing would be lost or delayed if the replica were unloaded. */
  public boolean isIdle() {
    return context.channels.isEmpty()
        && !needsAnotherPass()
        && (hostTopology == null || !hostTopology.isSyncPending());
  }

  /** Buffers the cursors and confirmations that are otherwise saved after a delay. */
  public void saveProgress() {
    context.progress.saveRecords();
    if (overwrites != null) {
      overwrites.saveRecord();
    }
    progressSaveMillis = Long.MAX_VALUE;
  }

  /** Ends all streams and timers without touching the store. */
  public void close() {
    context.channels.forEach(Channel::abort);
    context.deadlines.cancelTimer();
    duties.stop();
    snapshotScheduler.close();
    if (hostTopology != null) {
      hostTopology.abortSyncs();
    }
  }

  private boolean hasMembershipChanged() {
    return state.hasFounding() && membershipVersion != state.getMembershipVersion();
  }

  private void handleMembershipChange() {
    membershipVersion = state.getMembershipVersion();
    context.markTopologyChanged();
    state.reviewRevocations();
    state.retryUnapplied();
    if (context.hostPolicy != null) {
      ByteString record =
          state.getMembership().createHostListRecord(context.hostPolicy.getHostList());
      // No peer would accept the record from a drained host that this log does not name yet.
      if (record != null && state.getMembership().acceptsRecord(context.self, record)) {
        state.appendControl(record);
      }
    } else if (state.getGate().isSynced()) {
      duties.update();
    }
  }

  private void enterPhase(GateRecord.Phase newPhase) {
    phase = newPhase;
    if (joiner != null) {
      joiner.closeAttempts();
    }
    if (newPhase != GateRecord.Phase.SYNCED) {
      List.copyOf(context.channels).forEach(Channel::close);
      duties.stop();
      statusReporter.setConnectedPeerCount(0);
    }
    joiner = newPhase == GateRecord.Phase.JOINING ? new Joiner(context) : null;
    reinstatementProbe =
        newPhase == GateRecord.Phase.REMOVED ? new ReinstatementProbe(context) : null;
    topology = newPhase == GateRecord.Phase.SYNCED ? new DeviceTopology(context) : null;
    membershipVersion = 0;
    context.markTopologyChanged();
  }

  private void updateSessions(Topology currentTopology) {
    context.holdings.detectChanges();
    currentTopology.detectChanges();
    if (context.hasTopologyChanged()) {
      context.markTopologyUpdated();
      context.sessions.forEach(Session::updateTrust);
      currentTopology.update();
      statusReporter.setConnectedPeerCount(currentTopology.indexSessions().size());
    }
    context.dials.values().forEach(OutgoingHandshake::refreshOpeningMessage);
    context.sources.update();
    long majorityPosition = hostTopology == null ? 0 : hostTopology.getMajorityPosition();
    long awaitedPosition =
        hostTopology == null
            ? context.progress.getUnreplicatedEnd()
            : hostTopology.getAwaitedPosition();
    boolean holdFanOut = !pacer.tryRelease();
    int confirmingPeers = pacer.getMaxConfirmingPeers();
    for (Session session : context.sessions) {
      session.getConfirmations().recordMajorityPosition(majorityPosition);
      boolean confirms = session.isPeerHost() || (hostTopology == null && confirmingPeers > 0);
      confirmingPeers -= session.isActive() ? 1 : 0;
      try {
        session.sendPending(confirms ? awaitedPosition : 0, holdFanOut);
      } catch (CorruptRecordException e) {
        // The sender stays at the corrupt record, and continues when a peer has replaced it.
        context.repair.scheduleRepair(e, context.getNowMillis());
      }
    }
  }
}
