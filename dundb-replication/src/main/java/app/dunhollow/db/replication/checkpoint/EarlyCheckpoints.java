package app.dunhollow.db.replication.checkpoint;

import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.proto.CheckpointRequest;
import app.dunhollow.db.replication.proto.CheckpointState;
import app.dunhollow.db.replication.proto.PendingCheckpoint;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.quota.HostQuota;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.CheckpointStore;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/**
 * Starts checkpoints for a group that is near its quota, or past it. A host asks one writer. A
 * writer whose commits a host refuses sends a checkpoint in their place, if that fits.
 */
final class EarlyCheckpoints {
  /** A host asks the next writer after this time, and then after twice as long each time. */
  private static final long REQUEST_TIMEOUT_MILLIS = 30_000;

  private static final int MAX_BACKOFF_EXPONENT = 10;

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final HostQuota quota;
  private final CheckpointRules rules;
  private long nextRequestMillis = Long.MIN_VALUE;
  private long requestErasedPosition;
  private int requestCount;
  private boolean requested;

  EarlyCheckpoints(
      ReplicaState state,
      EventLoop loop,
      SyncSessionTable sessions,
      HostQuota quota,
      CheckpointRules rules) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    this.quota = quota;
    this.rules = rules;
  }

  /** On a host: asks a writer for a checkpoint if the quota needs one, and none is under way. */
  void sendRequest() {
    if (requestErasedPosition != state.getAncestry().getErasedPosition()) {
      requestErasedPosition = state.getAncestry().getErasedPosition();
      requestCount = 0;
      nextRequestMillis = Long.MIN_VALUE;
    }
    CheckpointState record = state.getCheckpoints().getRecord();
    if (record.hasErasing() || !quota.needsEarlyCheckpoint()) {
      return;
    }
    for (PendingCheckpoint pending : record.getPendingList()) {
      if (rules.isCertified(pending)
          || (rules.isUsable(pending)
              && pending.getProposal().getUrgent()
              && rules.getAgeMillis(pending) < REQUEST_TIMEOUT_MILLIS)) {
        return;
      }
    }
    List<SyncSession> writers = new ArrayList<>(sessions);
    writers.removeIf(
        session ->
            !session.isActive()
                || !session.isCaughtUp()
                || session.hasRefusedCommits()
                || !session.getConfirmations().canPeerBuildSnapshot()
                || !session.getChannel().hasFeature(Feature.CHECKPOINTS));
    if (!writers.isEmpty() && loop.pollDeadline(nextRequestMillis)) {
      nextRequestMillis =
          loop.getNowMillis()
              + (REQUEST_TIMEOUT_MILLIS << Math.min(requestCount, MAX_BACKOFF_EXPONENT));
      loop.runAgainBy(nextRequestMillis);
      writers
          .get(requestCount++ % writers.size())
          .getChannel()
          .sendMessage(
              SyncMessage.newBuilder()
                  .setCheckpointRequest(CheckpointRequest.getDefaultInstance()));
    }
  }

  void handleRequest(SyncSession session) {
    requested |= session.isPeerHost();
  }

  /**
   * On a writer: returns whether a host has asked for a checkpoint since {@link #recordAttempt}.
   */
  boolean isRequested() {
    return requested;
  }

  void recordAttempt() {
    requested = false;
  }

  /** On a writer: returns the size of a checkpoint that a host takes for refused commits, or 0. */
  long getMaxSnapshotBytes() {
    return sessions.stream()
        .filter(SyncSession::isPeerHost)
        .mapToLong(session -> session.getRefusedItems().getMaxSnapshotBytes())
        .max()
        .orElse(0);
  }

  /** Stops sending a checkpoint in place of the commits once the hosts have it. */
  void reviewQuotaSnapshot() {
    CheckpointStore checkpoints = state.getCheckpoints();
    PendingCheckpoint pending =
        checkpoints.getQuotaSnapshotId().isEmpty()
            ? null
            : checkpoints.findPending(checkpoints.getQuotaSnapshotId());
    if (pending == null || rules.isCertified(pending)) {
      checkpoints.setQuotaSnapshotId(ByteString.EMPTY);
    }
  }

  /**
   * Lets the next sessions send {@code snapshotId}; those that have refused a commit take nothing.
   */
  void sendInPlaceOfCommits(ByteString snapshotId) {
    state.getCheckpoints().setQuotaSnapshotId(snapshotId);
    for (SyncSession session : List.copyOf(sessions)) {
      if (session.getRefusedItems().getMaxSnapshotBytes() > 0) {
        session.getChannel().close();
      }
    }
  }
}
