package app.dunhollow.db.replication.engine;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.EntryForwarder;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.HostSyncResult;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.SessionHandover;
import app.dunhollow.db.replication.log.AppendResult;
import app.dunhollow.db.replication.log.FrontierClaim;
import app.dunhollow.db.replication.maintenance.LevelReporter;
import app.dunhollow.db.replication.progress.DeviceSightings;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.HeadRecord;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.state.ObjectLookup;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordType;
import app.dunhollow.db.replication.topology.HostForwarding;
import app.dunhollow.db.replication.topology.HostSync;
import app.dunhollow.db.replication.topology.HostTopology;
import app.dunhollow.db.replication.watch.WriterRequest;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The engine of a host: it serves devices, and keeps the group's other hosts up to date. */
final class HostEngine extends SyncEngine {
  private final HostPolicy policy;
  private final HostForwarding forwarding;
  private final HostTopology topology;
  private final WriterRequest writerRequest;

  /** The value at the latest pass with a deferred request, which may wait for a greater one. */
  private long majorityExchangePosition;

  HostEngine(
      ReplicaState state,
      HostPolicy policy,
      @Nullable EntryForwarder forwarder,
      Executor executor) {
    super(state, policy, executor);
    this.policy = policy;
    writerRequest = new WriterRequest(state, sessions, policy);
    addComponent(new LevelReporter(state, sessions, new DeviceSightings(state, cursors), policy));
    forwarding =
        new HostForwarding(
            state, sessions, cursors, repair, policy, forwarder, snapshotDemand::isMajorityWaiting);
    topology =
        new HostTopology(
            state,
            loop,
            backoff,
            sessions,
            dials,
            cursors,
            forwarding,
            dialer,
            policy,
            requireNonNull(catchUp),
            () -> !deferredRequests.isEmpty(),
            () -> limitedAdmissions.isActive() || compaction.needsHosts());
  }

  /** Syncs the group with its other hosts once. */
  void requestSync() {
    topology.requestSync();
    loop.markTopologyChanged();
  }

  /** See {@link Replica#appendFromHost}. */
  AppendResult appendFromHost(MachineId host, List<ByteString> entries, FrontierClaim claim) {
    beforeEvent();
    return forwarding.appendFromHost(host, entries, claim);
  }

  /** Completes {@link #acceptStream} for a session that ran without the engine. */
  void resumeSession(Channel channel, SessionHandover handover) {
    Batch batch = handover.batch();
    // A handshake would discard the device's next batches.
    if (handover.answered() && sessions.stream().noneMatch(each -> each.getChannel() == channel)) {
      channel.close();
    } else if (batch != null) {
      channel.dispatchMessage(SyncMessage.newBuilder().setBatch(batch).build().toByteString());
    }
    channel.restoreLiveness(handover.confirmed(), handover.stalled());
  }

  /** See {@link Replica#tryUnload}. The caller closes this engine unless the result is null. */
  @Nullable GroupHandover tryHandOver(boolean keepsSessions) {
    beforeEvent();
    if (needsAnotherPass()
        || !state.canSync()
        || topology.hasSync()
        || repair.isPending()
        || state.getReviewer().hasDeferredReceipt()
        || needsEngineForComponents()
        || state.getGate().getLastDetachedNumber() > 0
        || channels.getOpen().size() != sessions.size()) {
      // A pause has ended the streams outside an event.
      if (needsAnotherPass()) {
        loop.execute(() -> {});
      }
      return null;
    }
    boolean devicesNeedEngine =
        snapshotDemand.hasOpenDemand()
            || !ObjectLookup.listPartialDownloads(state).isEmpty()
            || forwarding.computeReplicationLimit() < Long.MAX_VALUE;
    if (!sessions.isEmpty()
        && (!keepsSessions
            || devicesNeedEngine
            || !requireNonNull(catchUp).canAdmit()
            || snapshotScheduler.isRequestDue())) {
      return null;
    }
    List<SessionHandover> handovers = new ArrayList<>(sessions.size());
    for (SyncSession session : sessions) {
      SessionHandover handover = session.createHandover();
      if (handover == null) {
        return null;
      }
      handovers.add(handover);
    }
    HeadRecord head = HeadBuilder.buildHead(state, policy, devicesNeedEngine);
    if (head == null) {
      return null;
    }
    saveProgress();
    state.getStore().putMessage(RecordType.HEAD.createKey(), head);
    sessions.forEach(session -> session.getChannel().detach());
    return new GroupHandover(head, state.getStore(), state.getLog(), handovers);
  }

  /** See {@link Replica#syncWithHosts}. */
  void syncWithHosts(
      Predicate<MachineId> targets,
      List<ByteString> corruptKeys,
      CompletableFuture<HostSyncResult> result) {
    if (!state.hasFounding()) {
      result.complete(HostSyncResult.FAILED);
      return;
    }
    topology.addSync(
        new HostSync(state, loop, channels, sessions, repair, policy, targets, result));
    corruptKeys.forEach(key -> repair.scheduleRepair(new CorruptRecordException(key)));
  }

  @Override
  public void beforeEvent() {
    requireNonNull(catchUp).detectPause();
  }

  @Override
  void prepareCommit() {
    beforeEvent();
    applyLogChanges();
    limitedAdmissions.proposeClaims();
    saveProgressIfDue();
  }

  @Override
  ReplicaStatus finishCommit() {
    channels.handleCommit();
    boolean retryDeferred = updateDonor();
    if (state.canSync()) {
      summarizer.detectChanges();
      topology.detectChanges();
      // The confirmations that complete a sync also end its sessions.
      long previousPosition = loop.hasTopologyChanged() ? topology.getMajorityPosition() : 0;
      updatePeers(topology::updateDials);
      long majorityPosition = Math.max(previousPosition, topology.getMajorityPosition());
      sessions.forEach(
          session -> session.getConfirmations().recordMajorityPosition(majorityPosition));
      forwarding.discardReports();
      sendLog(topology.getAwaitedPosition());
      writerRequest.updateRequest(
          snapshotDemand.hasWaitingPeer() || snapshotDemand.hasUnservedInvitation());
      snapshotScheduler.updateSnapshots();
      topology.completeSyncs();
      if (!deferredRequests.isEmpty()) {
        long previousExchangePosition = majorityExchangePosition;
        majorityExchangePosition = getMajorityExchangePosition();
        retryDeferred |= majorityExchangePosition != previousExchangePosition;
      }
    }
    return finishPass(null, retryDeferred);
  }

  @Override
  long getMajorityExchangePosition() {
    return topology.getMajorityExchangePosition();
  }

  @Override
  void handleMembershipChange() {
    ByteString record = state.getMembership().createHostListRecord(policy.getHostList());
    // No peer would accept the record from a drained host that this log does not name yet.
    if (record != null && state.getMembership().acceptsRecord(state.getSelf(), record)) {
      state.appendControl(record);
    }
  }

  @Override
  boolean isIdle() {
    return super.isIdle() && !topology.isSyncPending();
  }

  @Override
  void close() {
    super.close();
    topology.abortSyncs();
    writerRequest.cancel();
  }
}
