package app.dunhollow.db.replication.sync;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.proto.Batch;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The confirmations that one session owes its peer, and those that it has received. */
final class Confirmations {
  private static final int MAX_AWAITED_BATCHES = 1_024;

  /** A device's log up to {@code peerPosition} is within this host's up to {@code localEnd}. */
  private record AwaitedBatch(long peerPosition, long localEnd) {}

  private final SyncContext context;
  private final MachineId peer;
  private final Deque<AwaitedBatch> awaitedBatches = new ArrayDeque<>(1);
  private long storedPosition;
  private long sentStoredPosition;
  private long replicatedPosition;
  private long peerStoredPosition;
  private boolean replyOwed;
  private boolean sentAwaitsSnapshot;
  private boolean peerAwaitsSnapshot;

  /** Null before the first batch. */
  private @Nullable Boolean sentCannotBuild;

  private boolean peerCannotBuild;
  private long lastBatchMillis = Long.MIN_VALUE;

  Confirmations(SyncContext context, MachineId peer) {
    this.context = context;
    this.peer = peer;
  }

  /** Records what the peer says it holds of this machine's log. */
  void recordPeerPositions(long stored, long replicated) {
    long logEnd = context.state.getLog().getEnd();
    RefusedInputException.checkInput(
        stored <= logEnd && replicated <= logEnd, "Confirmation is past the end of the log");
    peerStoredPosition = Math.max(peerStoredPosition, stored);
    if (!context.isHost() && context.isTrusted(peer)) {
      context.progress.recordConfirmation(peer, stored, replicated);
    }
  }

  /** Counts the peer's latest confirmation under its present role. */
  void handleRoleChange() {
    recordPeerPositions(peerStoredPosition, 0);
  }

  /** Records the state that the peer reports in {@code batch}, whether or not that is stored. */
  void recordPeerState(Batch batch) {
    recordPeerPositions(batch.getStoredPosition(), batch.getReplicatedPosition());
    peerAwaitsSnapshot = batch.getAwaitsSnapshot();
    peerCannotBuild = batch.getCannotBuildSnapshot();
  }

  /** Records that the entries of {@code batch} are in the log. */
  void recordStoredBatch(Batch batch, boolean active) {
    storedPosition = batch.getPosition().getPosition();
    lastBatchMillis = context.getNowMillis();
    replyOwed |= batch.getConfirmationRequested();
    if (context.isTrusted(peer)) {
      context.progress.recordBatch(peer, batch, active);
    }
    if (batch.getConfirmationRequested()
        && context.isHost()
        && !context.state.getMembership().isHost(peer)) {
      if (awaitedBatches.size() == MAX_AWAITED_BATCHES) {
        awaitedBatches.removeLast();
      }
      long logEnd = context.state.getLog().getEnd();
      awaitedBatches.add(new AwaitedBatch(storedPosition, logEnd));
      context.progress.setAwaitedPosition(logEnd);
    }
  }

  /** On a host: records that a majority of the hosts holds this log up to {@code position}. */
  void recordMajorityPosition(long position) {
    while (!awaitedBatches.isEmpty() && awaitedBatches.getFirst().localEnd() <= position) {
      replicatedPosition = awaitedBatches.removeFirst().peerPosition();
      replyOwed = true;
    }
  }

  boolean isPeerAwaitingSnapshot() {
    return peerAwaitsSnapshot;
  }

  boolean canPeerBuildSnapshot() {
    return !peerCannotBuild && context.state.getMembership().isWriter(peer);
  }

  long getPeerStoredPosition() {
    return peerStoredPosition;
  }

  long getLastBatchMillis() {
    return lastBatchMillis;
  }

  /** Returns whether the peer waits for a confirmation. */
  boolean isReplyOwed() {
    return replyOwed
        || (sentAwaitsSnapshot && !awaitsSnapshot())
        || (sentCannotBuild != null && sentCannotBuild != cannotBuildSnapshot());
  }

  boolean hasUnsentPosition() {
    return storedPosition != sentStoredPosition;
  }

  void addToBatch(Batch.Builder batch) {
    batch.setStoredPosition(storedPosition).setReplicatedPosition(replicatedPosition);
    sentAwaitsSnapshot = awaitsSnapshot();
    sentCannotBuild = cannotBuildSnapshot();
    batch.setAwaitsSnapshot(sentAwaitsSnapshot).setCannotBuildSnapshot(sentCannotBuild);
    sentStoredPosition = storedPosition;
    replyOwed = false;
  }

  private boolean cannotBuildSnapshot() {
    Membership membership = context.state.getMembership();
    return !context.isHost()
        && !context.canBuildSnapshot()
        && membership.isHost(peer)
        && membership.isWriter(context.self);
  }

  /** Among the devices, only an admin invites new members, and so waits for their snapshot. */
  private boolean awaitsSnapshot() {
    if (!context.isHost()) {
      return false;
    }
    Membership membership = context.state.getMembership();
    return membership.isHost(peer)
        ? context.snapshotDemand.hasUnservedInvitation()
        : membership.getRole(peer) == Role.ADMIN && context.snapshotDemand.isMajorityWaiting();
  }
}
