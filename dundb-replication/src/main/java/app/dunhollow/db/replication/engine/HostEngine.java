package app.dunhollow.db.replication.engine;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.EntryForwarder;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.HostSyncResult;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.maintenance.LevelReporter;
import app.dunhollow.db.replication.progress.DeviceSightings;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.topology.HostForwarding;
import app.dunhollow.db.replication.topology.HostSync;
import app.dunhollow.db.replication.topology.HostTopology;
import com.google.protobuf.ByteString;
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

  /** The value at the latest pass with a deferred request, which may wait for a greater one. */
  private long majorityExchangePosition;

  HostEngine(
      ReplicaState state,
      HostPolicy policy,
      @Nullable EntryForwarder forwarder,
      Executor executor) {
    super(state, policy, executor);
    this.policy = policy;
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
            limitedAdmissions::isActive);
  }

  /** Syncs the group with its other hosts once. */
  void requestSync() {
    topology.requestSync();
    loop.markTopologyChanged();
  }

  /** See {@link Replica#appendFromHost}. */
  boolean appendFromHost(MachineId host, List<ByteString> entries, ByteString frontierHash) {
    beforeEvent();
    return forwarding.appendFromHost(host, entries, frontierHash);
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
      updatePeers(topology::updateDials);
      long majorityPosition = topology.getMajorityPosition();
      sessions.forEach(
          session -> session.getConfirmations().recordMajorityPosition(majorityPosition));
      forwarding.discardReports();
      sendLog(topology.getAwaitedPosition());
      snapshotScheduler.updateSnapshots();
      topology.completeSyncs();
      if (!deferredRequests.isEmpty()) {
        long previousPosition = majorityExchangePosition;
        majorityExchangePosition = getMajorityExchangePosition();
        retryDeferred |= majorityExchangePosition != previousPosition;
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
  }
}
