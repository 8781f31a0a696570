package app.dunhollow.db.replication.session;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.progress.PeerCursors;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.LogPosition;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The confirmations that one session owes its peer, and those that it has received. */
public final class Confirmations {
  /**
   * Between a device and a host, positions that nobody has requested get a batch of their own only
   * at this lag. That saves four of the six packets of a delivery. See journal/host-region-mix.md.
   */
  public static final int MAX_POSITION_LAG = 16;

  private static final int MAX_AWAITED_BATCHES = 1_024;

  /** A device's log up to {@code peerPosition} is within this host's up to {@code localEnd}. */
  private record AwaitedBatch(long peerPosition, long localEnd) {}

  private final ReplicaState state;
  private final EventLoop loop;
  private final Durability durability;
  private final SnapshotDemand snapshotDemand;
  private final MachineId peer;
  private final Deque<AwaitedBatch> awaitedBatches = new ArrayDeque<>(1);
  private long storedPosition;
  private long sentStoredPosition;
  private long replicatedPosition;
  private long peerStoredPosition;
  private long peerReportedPosition;
  private long repeatablePosition;
  private boolean replyOwed;
  private boolean caughtUp;
  private boolean sentAwaitsSnapshot;
  private boolean peerAwaitsSnapshot;
  private boolean peerForgetting;

  /** Null before the first batch. */
  private @Nullable Boolean sentCannotBuild;

  private boolean peerCannotBuild;
  private long lastBatchMillis = Long.MIN_VALUE;

  public Confirmations(
      ReplicaState state,
      EventLoop loop,
      Durability durability,
      SnapshotDemand snapshotDemand,
      MachineId peer) {
    this.state = state;
    this.loop = loop;
    this.durability = durability;
    this.snapshotDemand = snapshotDemand;
    this.peer = peer;
  }

  /** Records what the peer says it holds of this machine's log. */
  void recordPeerPositions(long stored, long replicated) {
    long logEnd = state.getLog().getEnd();
    RefusedInputException.checkInput(
        stored <= logEnd && replicated <= logEnd, "Confirmation is past the end of the log");
    peerStoredPosition = Math.max(peerStoredPosition, stored);
    repeatablePosition = Math.max(repeatablePosition, stored);
    if (!state.isHost() && state.isTrusted(peer) && !peerForgetting) {
      durability.recordConfirmation(peer, stored, replicated, caughtUp);
    }
  }

  /** Ignores the confirmations of a peer that is about to erase its copy. */
  public void setPeerForgetting(boolean forgetting) {
    peerForgetting = forgetting;
  }

  /** Counts the peer's latest confirmation under its present role. */
  public void handleRoleChange() {
    recordPeerPositions(repeatablePosition, 0);
  }

  /** Records the state that the peer reports in {@code batch}, whether or not that is stored. */
  void recordPeerState(Batch batch) {
    caughtUp = false;
    recordPeerPositions(batch.getStoredPosition(), batch.getReplicatedPosition());
    peerAwaitsSnapshot = batch.getAwaitsSnapshot();
    peerReportedPosition = batch.getStoredPosition();
    peerCannotBuild = batch.getCannotBuildSnapshot();
  }

  /** Records that this machine has processed the peer's log, which ends with {@code batch}. */
  void recordCaughtUp(Batch batch) {
    caughtUp = true;
    recordPeerPositions(batch.getStoredPosition(), batch.getReplicatedPosition());
  }

  /** Records that the peer lacks the item after {@code position}; see {@link Durability}. */
  boolean limitConfirmation(long position, boolean reachesMajority) {
    return durability.limitConfirmation(peer, position, reachesMajority);
  }

  /** See {@link PeerCursors#recordLostCommit}. */
  void recordLostCommit(long position) {
    durability.getCursors().recordLostCommit(peer, position);
  }

  /** Keeps {@link #handleRoleChange} from repeating a confirmation past {@code position}. */
  void limitPeerStoredPosition(long position) {
    repeatablePosition = Math.min(repeatablePosition, position);
  }

  /** Records that the entries of {@code batch} are in the log. */
  void recordStoredBatch(Batch batch, boolean active) {
    boolean confirms = Durability.canConfirm(state);
    storedPosition = confirms ? batch.getPosition().getPosition() : storedPosition;
    lastBatchMillis = loop.getNowMillis();
    replyOwed |= batch.getConfirmationRequested();
    if (state.isTrusted(peer) && !peerForgetting) {
      PeerCursors cursors = durability.getCursors();
      // The cursor is a confirmation too, in the next session.
      cursors.recordBatch(
          peer,
          confirms
              ? batch
              : batch.toBuilder().setPosition(cursors.getCursor(peer).getReceived()).build(),
          active);
    }
    if (batch.getConfirmationRequested() && state.isHost() && !state.getMembership().isHost(peer)) {
      if (awaitedBatches.size() == MAX_AWAITED_BATCHES) {
        awaitedBatches.removeLast();
      }
      long logEnd = state.getLog().getEnd();
      awaitedBatches.add(new AwaitedBatch(storedPosition, logEnd));
      durability.getCursors().setAwaitedPosition(logEnd);
    }
  }

  /** On a host: records that a majority of the hosts holds this log up to {@code position}. */
  public void recordMajorityPosition(long position) {
    while (!awaitedBatches.isEmpty() && awaitedBatches.getFirst().localEnd() <= position) {
      replicatedPosition = awaitedBatches.removeFirst().peerPosition();
      replyOwed = true;
    }
  }

  public boolean isPeerAwaitingSnapshot() {
    return peerAwaitsSnapshot;
  }

  public boolean canPeerBuildSnapshot() {
    return !peerCannotBuild && state.getMembership().isWriter(peer);
  }

  public long getPeerStoredPosition() {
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

  boolean hasPendingConfirmation() {
    return storedPosition != sentStoredPosition || !awaitedBatches.isEmpty();
  }

  long getSentStoredPosition() {
    return sentStoredPosition;
  }

  /** Returns a batch that would restore the peer's reports and its requests to this host. */
  Batch describePeerBatch(LogPosition peerPosition) {
    return Batch.newBuilder()
        .setPosition(peerPosition)
        .setStoredPosition(peerReportedPosition)
        .setConfirmationRequested(!awaitedBatches.isEmpty())
        .setCannotBuildSnapshot(peerCannotBuild)
        .build();
  }

  /** {@code ownLag} counts the items of this log after the latest position that was sent. */
  boolean arePositionsDue(long ownLag) {
    boolean toHost = !state.isHost() && state.hasFounding() && state.getMembership().isHost(peer);
    return Math.max(Math.abs(ownLag), Math.abs(storedPosition - sentStoredPosition))
        >= (toHost ? MAX_POSITION_LAG : 1);
  }

  void addToBatch(Batch.Builder batch) {
    batch.setStoredPosition(storedPosition).setReplicatedPosition(replicatedPosition);
    sentAwaitsSnapshot = awaitsSnapshot();
    if (sentAwaitsSnapshot && !state.getMembership().isHost(peer)) {
      // Connects this host to the others, whose reports end the wait.
      durability
          .getCursors()
          .setAwaitedPosition(
              Math.max(
                  durability.getCursors().getAwaitedPosition(),
                  snapshotDemand.getInvitationPosition()));
    }
    sentCannotBuild = cannotBuildSnapshot();
    batch.setAwaitsSnapshot(sentAwaitsSnapshot).setCannotBuildSnapshot(sentCannotBuild);
    sentStoredPosition = storedPosition;
    replyOwed = false;
  }

  private boolean cannotBuildSnapshot() {
    Membership membership = state.getMembership();
    return !state.isHost()
        && !state.canBuildSnapshot()
        && membership.isHost(peer)
        && membership.isWriter(state.getSelf());
  }

  /** Among the devices, the admins and the author of a device link wait for the snapshot. */
  private boolean awaitsSnapshot() {
    if (!state.isHost()) {
      return false;
    }
    Membership membership = state.getMembership();
    return membership.isHost(peer)
        ? snapshotDemand.hasUnservedInvitation()
        : (membership.getRole(peer) == Role.ADMIN || snapshotDemand.isInviter(peer))
            && snapshotDemand.isMajorityWaiting();
  }
}
