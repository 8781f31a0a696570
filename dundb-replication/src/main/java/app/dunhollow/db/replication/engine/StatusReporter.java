package app.dunhollow.db.replication.engine;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.FeatureLevelStatus;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.channel.ChannelTable;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.channel.ExchangeTracker;
import app.dunhollow.db.replication.channel.LastError;
import app.dunhollow.db.replication.join.Joiner;
import app.dunhollow.db.replication.maintenance.DigestComparison;
import app.dunhollow.db.replication.maintenance.SnapshotScheduler;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.objects.StoredObjects;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.session.DialTable;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.LogApplier;
import app.dunhollow.db.replication.state.ObjectLookup;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Derives a replica's status from its durable state and its sessions. */
final class StatusReporter {
  private final ReplicaState state;
  private final ChannelTable channels;
  private final LastError lastError;
  private final SyncSessionTable sessions;
  private final Durability durability;
  private final DigestComparison digests;
  private final Supplier<@Nullable ReplicaError> findJoinRefusal;
  private final SnapshotScheduler snapshots;
  private final StallDetector stalls;
  private Supplier<FeatureLevelStatus> levelSource = () -> FeatureLevelStatus.INITIAL;
  private final CaughtUpCheck caughtUpCheck;
  private boolean caughtUp;
  private int connectedPeerCount;

  /** The progress of the latest join, which stays fixed once the join has ended. */
  private long joinBytes;

  StatusReporter(
      ReplicaState state,
      EventLoop loop,
      ChannelTable channels,
      LastError lastError,
      SyncSessionTable sessions,
      DialTable dials,
      Durability durability,
      DigestComparison digests,
      Supplier<@Nullable ReplicaError> findJoinRefusal,
      SnapshotScheduler snapshots) {
    this.snapshots = snapshots;
    this.state = state;
    this.channels = channels;
    this.lastError = lastError;
    this.sessions = sessions;
    this.durability = durability;
    this.digests = digests;
    this.findJoinRefusal = findJoinRefusal;
    stalls = new StallDetector(state, loop, channels, sessions, dials, durability);
    caughtUpCheck = new CaughtUpCheck(state, loop, channels, sessions, dials);
  }

  void setLevelSource(Supplier<FeatureLevelStatus> source) {
    levelSource = source;
  }

  void setConnectedPeerCount(int count) {
    connectedPeerCount = count;
  }

  /** Records how many bytes of the group a joiner has stored. */
  void updateJoinBytes() {
    joinBytes =
        state.countLogBytes()
            + ObjectLookup.listPartialDownloads(state).stream()
                .mapToLong(StoredObjects::countStoredBytes)
                .sum();
  }

  ReplicaStatus createStatus(@Nullable Joiner joiner) {
    ReplicaError readError = findReadError();
    updateCaughtUp(readError == null && !state.getGate().isRebuilding());
    updateAwaitedSnapshot();
    JoinState joinState = getJoinState(joiner);
    Long estimatedBytes = joiner == null ? Long.valueOf(0) : joiner.getEstimatedBytes();
    ReplicaError stall =
        joiner == null ? stalls.findSyncStall() : stalls.findJoinStall(joiner, joinBytes);
    return new ReplicaStatus(
        joinState,
        state.hasFounding() ? state.getMembership().getMemberId(state.getSelf()) : null,
        joinBytes,
        estimatedBytes == null ? null : Math.max(estimatedBytes, joinBytes),
        joiner == null ? connectedPeerCount : joiner.countConnectedDonors(),
        caughtUp,
        durability.getSyncTime(),
        channels.getCompletedExchangeNumber(),
        durability.countUnreplicatedCommits(),
        joiner == null && joinState != JoinState.REJECTED && durability.isReplicated(),
        durability.isKeyGrantOwed() ? 0 : durability.getReplicatedPosition(),
        durability.isDelivered(),
        readError != null ? readError : findError(joinState, stall),
        levelSource.get());
  }

  private @Nullable ReplicaError findError(JoinState joinState, @Nullable ReplicaError stall) {
    if (joinState == JoinState.REJECTED) {
      return state.getGate().getRejection();
    }
    if (state.hasFounding() && state.getMembership().isDeleted()) {
      return ReplicaError.GROUP_DELETED;
    }
    if (state.getGate().isAwaitingConfirmation()) {
      return ReplicaError.AWAITING_LINK_CONFIRMATION;
    }
    ReplicaError refusal = findJoinRefusal.get();
    if (refusal != null && lastError.get() == null) {
      return refusal;
    }
    ReplicaError failure = lastError.get() != null ? lastError.get() : digests.getFault();
    failure = failure != null ? failure : snapshots.findBuildError();
    for (SyncSession session : sessions) {
      failure = failure != null ? failure : session.getRefusedItems().findError();
    }
    if (failure == null || stall == null) {
      return failure != null ? failure : stall != null ? stall : findUnreadableCommitError();
    }
    return new ReplicaError(failure.code(), failure.message() + ". " + stall.message());
  }

  /**
   * A key that no member holds may never arrive, so its absence does not delay {@code caughtUp}.
   */
  private @Nullable ReplicaError findUnreadableCommitError() {
    LogApplier applier = state.getApplier();
    return applier != null
            && state.getGate().isSynced()
            && state.isTrusted(state.getSelf())
            && applier.isWaitingForKey(keyId -> true)
        ? ReplicaError.KEY_UNAVAILABLE
        : null;
  }

  /** Returns why this member cannot read all that it receives, or null. */
  private @Nullable ReplicaError findReadError() {
    MachineId laterFormatAuthor = state.findLaterFormatAuthor();
    if (laterFormatAuthor != null
        && !state.getMembership().isDeleted()
        && state.getGate().getPhase() != GateRecord.Phase.REJECTED) {
      return ReplicaError.forLaterFormat(laterFormatAuthor);
    }
    LogApplier applier = state.getApplier();
    GateRecord.Phase phase = state.getGate().getPhase();
    if (applier == null
        || (phase != GateRecord.Phase.SYNCED && phase != GateRecord.Phase.JOINING)
        || !state.hasFounding()
        || state.getMembership().isDeleted()
        || state.getMembership().getRole(state.getSelf()) == null) {
      return null;
    }
    for (SyncSession session : sessions) {
      ReplicaError snapshotError = session.findSnapshotError();
      if (snapshotError != null) {
        return snapshotError;
      }
    }
    if (state.getMembership().isUnconfirmed(state.getSelf())) {
      return ReplicaError.AWAITING_CONFIRMATION;
    }
    return applier.isWaitingForKey(keyId -> state.getKeyRing().isObtainable(keyId))
        ? ReplicaError.AWAITING_KEY
        : null;
  }

  private void updateCaughtUp(boolean readsAllItems) {
    boolean anyActive = false;
    boolean allCaughtUp = !caughtUpCheck.isAwaitingPeer() && readsAllItems && state.canSync();
    long answeredNumber = Long.MAX_VALUE;
    long syncedAtMillis = Long.MIN_VALUE;
    for (SyncSession session : sessions) {
      if (session.isSource()) {
        anyActive = true;
        allCaughtUp &= session.isCaughtUp();
        ExchangeTracker exchanges = session.getChannel().getExchanges();
        answeredNumber = Math.min(answeredNumber, exchanges.getAnsweredNumber());
        syncedAtMillis = Math.max(syncedAtMillis, exchanges.getBatchWallMillis());
      }
    }
    caughtUp = anyActive && allCaughtUp;
    if (caughtUp && !state.isHost()) {
      channels.completeExchange(answeredNumber);
      durability.recordSyncTime(syncedAtMillis);
    }
    if (caughtUp && lastError.get() != null && durability.getUnreplicatedEnd() == 0) {
      lastError.set(null);
    }
  }

  /** A session that becomes active repeats nothing that it announced while it was passive. */
  private void updateAwaitedSnapshot() {
    boolean anyReport = false;
    boolean awaited = false;
    for (SyncSession session : sessions) {
      if (!state.isHost() && session.isPeerHost() && session.isActive()) {
        anyReport |= session.isCaughtUp();
        awaited |= session.getConfirmations().isPeerAwaitingSnapshot();
      }
    }
    if (anyReport || awaited) {
      durability.setHostsAwaitSnapshot(awaited);
    }
  }

  private JoinState getJoinState(@Nullable Joiner joiner) {
    if (state.getGate().isRejected()) {
      return JoinState.REJECTED;
    }
    return switch (state.getGate().getPhase()) {
      case SYNCED -> getSyncedState(state.getMembership().getRole(state.getSelf()));
      case REMOVED -> JoinState.REMOVED;
      default -> {
        if (state.hasFounding()) {
          yield JoinState.FETCHING_HISTORIES;
        }
        yield joiner != null && joiner.countConnectedDonors() > 0
            ? JoinState.AWAITING_FOUNDING_RECORD
            : JoinState.CONNECTING;
      }
    };
  }

  private JoinState getSyncedState(@Nullable Role role) {
    if (role == null || state.getMembership().isDeleted()) {
      return JoinState.REMOVED;
    }
    return role.canWrite() ? JoinState.WRITABLE : JoinState.READ_ONLY;
  }
}
