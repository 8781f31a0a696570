package app.dunhollow.db.replication.engine;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.departure.ForgetCheck;
import app.dunhollow.db.replication.departure.KeyHandover;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.join.Joiner;
import app.dunhollow.db.replication.join.LocalSharing;
import app.dunhollow.db.replication.join.MemberRedemption;
import app.dunhollow.db.replication.join.ReinstatementProbe;
import app.dunhollow.db.replication.join.RejectedRejoin;
import app.dunhollow.db.replication.maintenance.ForgetAttempt;
import app.dunhollow.db.replication.maintenance.IndirectConfirmations;
import app.dunhollow.db.replication.maintenance.InvitationCloser;
import app.dunhollow.db.replication.maintenance.KeySwitch;
import app.dunhollow.db.replication.maintenance.LevelRaiser;
import app.dunhollow.db.replication.maintenance.LevelReporter;
import app.dunhollow.db.replication.maintenance.MemberMaintenance;
import app.dunhollow.db.replication.maintenance.OwnCommitVerifier;
import app.dunhollow.db.replication.progress.DeviceSightings;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.proto.ObjectRequest;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.session.SyncComponent;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.state.OverwriteTracker;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.topology.DeviceTopology;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The engine of a device. The phase of its gate selects a joiner, a topology or a probe. */
final class DeviceEngine extends SyncEngine {
  /** Covers a removal notice, a probe and an exchange between hosts at 900 ms of delay. */
  private static final long KEY_RELEASE_TIMEOUT_MILLIS = 6_000;

  final MemberRedemption redemption;
  final ForgetAttempt forgetAttempt;

  final LevelRaiser levels;

  private final LocalSharing sharing;
  private final MemberMaintenance maintenance;
  private final OverwriteTracker overwrites;
  private final OwnCommitVerifier ownCommits;
  private final IndirectConfirmations indirectConfirmations;
  private final @Nullable KeySwitch keySwitch;
  private GateRecord.Phase phase = GateRecord.Phase.NONE;
  private boolean paused;
  private @Nullable Joiner joiner;
  private @Nullable DeviceTopology topology;
  private @Nullable ReinstatementProbe reinstatementProbe;
  private @Nullable CompletableFuture<Void> forgetReplies;
  private @Nullable CompletableFuture<Void> erasureReplies;
  private long keyReleaseDeadlineMillis;

  DeviceEngine(ReplicaState state, Executor executor) {
    super(state, null, executor);
    redemption = new MemberRedemption(state, loop);
    forgetAttempt = addComponent(new ForgetAttempt(state, sessions, durability));
    sharing =
        addComponent(
            new LocalSharing(state, loop, channels, fetchScheduler, repair::scheduleRepair));
    maintenance =
        new MemberMaintenance(
            state,
            loop,
            redemption,
            new InvitationCloser(state, loop, sessions, expiryClock),
            durability,
            this::hasOutdatedHost);
    overwrites = requireNonNull(state.getOverwrites());
    ownCommits = new OwnCommitVerifier(state, loop);
    indirectConfirmations = new IndirectConfirmations(state, loop, sessions, durability, receipts);
    state.getHeldTips().setHostedPositionSupplier(durability::getHostedPosition);
    addComponent(
        new SyncComponent() {
          @Override
          public void handleMessage(SyncSession session, SyncMessage message) {
            if (topology != null) {
              topology.handleMessage(session, message);
            }
          }
        });
    keySwitch = KeySwitch.createIfNeeded(state, durability, progressRecords);
    DeviceSightings sightings = new DeviceSightings(state, cursors);
    addComponent(new LevelReporter(state, sessions, sightings, null));
    levels = addComponent(new LevelRaiser(state, loop, sessions, sightings));
    statusReporter.setLevelSource(levels::getStatus);
  }

  private boolean hasOutdatedHost() {
    return !levels.getStatus().outdatedHosts().isEmpty();
  }

  /** Replaces any earlier join, and every session, by a join with {@code invitation}. */
  void beginJoin(Invitation invitation) {
    if (keySwitch != null) {
      keySwitch.switchForJoin();
    }
    state.beginJoin(invitation);
    phase = GateRecord.Phase.NONE;
  }

  /** See {@link KeySwitch#switchIfLinked}. */
  void switchToLinkedKey() {
    if (keySwitch != null) {
      keySwitch.switchIfLinked();
    }
  }

  /** See {@link MemberMaintenance#scheduleEarlyRotation}. */
  void scheduleEarlyRotation() {
    maintenance.scheduleEarlyRotation();
  }

  /** See {@link Replica#rotateKey}. */
  void rotateKey() {
    maintenance.rotateKey();
  }

  /** See {@link Replica#prepareForget}. */
  CompletableFuture<Void> prepareForget() {
    forgetAttempt.start();
    keyReleaseDeadlineMillis = loop.getNowMillis() + KEY_RELEASE_TIMEOUT_MILLIS;
    if (reinstatementProbe != null && findForgetRefusal() != null) {
      reinstatementProbe.restart();
    }
    if (forgetReplies == null) {
      forgetReplies = new CompletableFuture<>();
    }
    return forgetReplies;
  }

  /** See {@link Replica#announceErasure}. */
  CompletableFuture<Void> announceErasure() {
    forgetAttempt.startForced();
    if (erasureReplies == null) {
      erasureReplies = new CompletableFuture<>();
    }
    return erasureReplies;
  }

  @Nullable String findForgetRefusal() {
    return new ForgetCheck(state, durability, forgetAttempt.getRemainingWriters()).findRefusal();
  }

  @Override
  void prepareCommit() {
    if (keySwitch != null) {
      keySwitch.advanceSwitch();
    }
    Invitation unusedInvitation = state.hasSwitchedKey() ? null : redemption.takeUnusedInvitation();
    if (unusedInvitation != null) {
      beginJoin(unusedInvitation);
    }
    expiryClock.correctNewInvitations();
    applyLogChanges();
    Invitation resumedInvitation =
        state.hasSwitchedKey() ? null : RejectedRejoin.reviewRejection(state, sessions);
    if (resumedInvitation != null) {
      beginJoin(resumedInvitation);
    }
    maintenance.appendDueRecords();
    levels.appendDueRecords();
    limitedAdmissions.proposeClaims();
    if (joiner != null
        && phase == GateRecord.Phase.JOINING
        && state.getGate().getPhase() == phase) {
      joiner.openGateIfComplete();
      if (state.getGate().isSynced()) {
        redemption.completeJoin();
      }
      statusReporter.updateJoinBytes();
    }
    redemption.saveAccountKeys();
    ownCommits.verifyNextItems(lastError.get());
    compaction.prepareCommit();
    overwrites.prepareCommit();
    saveProgressIfDue();
  }

  @Override
  ReplicaStatus finishCommit() {
    channels.handleCommit();
    overwrites.updatePosition();
    if (phase != state.getGate().getPhase() || paused != channels.isPaused()) {
      enterPhase(state.getGate().getPhase());
    }
    sharing.sendPending();
    if (joiner != null) {
      joiner.updateAttempts();
    }
    if (reinstatementProbe != null) {
      reinstatementProbe.updateProbes();
    }
    boolean retryDeferred = updateDonor();
    if (topology != null && state.canSync()) {
      summarizer.detectChanges();
      topology.detectChanges();
      updatePeers(topology::updateDials);
      indirectConfirmations.updateRequests();
      sendLog(durability.getUnreplicatedEnd());
      snapshotScheduler.updateSnapshots();
    } else if (paused) {
      loop.markTopologyUpdated();
    }
    completeForgetIfDecided();
    if (erasureReplies != null && !forgetAttempt.isAwaitingReply()) {
      erasureReplies.complete(null);
    }
    return finishPass(joiner, retryDeferred);
  }

  private void completeForgetIfDecided() {
    CompletableFuture<Void> replies = forgetReplies;
    if (replies == null) {
      return;
    }

    boolean awaitingReply =
        forgetAttempt.isAwaitingReply()
            || (reinstatementProbe != null && reinstatementProbe.isAwaitingReply())
            || (new KeyHandover(state, durability).isAwaitingRelease()
                && !loop.pollDeadline(keyReleaseDeadlineMillis));
    // Without one reply, a concurrent attempt could erase the only other copy.
    boolean announced =
        !forgetAttempt.isAwaitingReply() || !forgetAttempt.getRemainingWriters().isEmpty();
    if (!awaitingReply || (announced && findForgetRefusal() == null)) {
      forgetReplies = null;
      replies.complete(null);
    }
  }

  @Override
  @Nullable ReplicaError findJoinRefusal() {
    return redemption.findError();
  }

  @Override
  void serveLocalPeer(Channel channel, ObjectRequest request) {
    sharing.servePeer(channel, request);
  }

  @Override
  void handleMembershipChange() {
    if (state.getGate().isSynced()) {
      redemption.discardObsoleteInvitation();
      durability.reviewConfirmations();
      maintenance.scheduleDuties();
    }
  }

  @Override
  void saveProgress() {
    super.saveProgress();
    overwrites.saveRecord();
  }

  @Override
  void close() {
    super.close();
    if (joiner != null) {
      joiner.cancelLookups();
    }
    sharing.stop();
    maintenance.stop();
    requireNonNull(getState().getApplier()).getSnapshotApplier().close();
  }

  private void enterPhase(GateRecord.Phase gatePhase) {
    phase = gatePhase;
    paused = channels.isPaused();
    GateRecord.Phase newPhase = paused ? GateRecord.Phase.NONE : gatePhase;
    if (joiner != null) {
      joiner.closeAttempts();
    }
    if (newPhase != GateRecord.Phase.SYNCED) {
      channels.closeAll();
      maintenance.stop();
      statusReporter.setConnectedPeerCount(0);
    }
    joiner =
        newPhase == GateRecord.Phase.JOINING
            ? new Joiner(
                state,
                loop,
                channels,
                backoff,
                lastError,
                this::startSession,
                summarizer,
                expiryClock,
                sharing)
            : null;
    reinstatementProbe =
        newPhase == GateRecord.Phase.REMOVED
            ? new ReinstatementProbe(state, loop, channels, durability)
            : null;
    topology =
        newPhase == GateRecord.Phase.SYNCED
            ? new DeviceTopology(
                state,
                loop,
                channels,
                sessions,
                dials,
                durability,
                summarizer,
                repair,
                backlogs,
                dialer)
            : null;
    reviewMembership();
    loop.markTopologyChanged();
  }
}
