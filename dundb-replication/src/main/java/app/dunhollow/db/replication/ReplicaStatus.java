package app.dunhollow.db.replication;

import org.jspecify.annotations.Nullable;

/**
 * The durable state of a replica and its present connections.
 *
 * @param lastSyncedAtMillis the device holds all that a peer held at this wall time
 * @param exchangeNumber the latest exchange that was complete while {@code caughtUp} held
 * @param replicatedPosition every {@link LocalCommit} up to this position is replicated
 * @param delivered the device has nothing left to send; on a member, equal to {@code replicated}
 */
public record ReplicaStatus(
    JoinState state,
    @Nullable String memberId,
    long bytesReceived,
    @Nullable Long bytesTotal,
    int connectedPeerCount,
    boolean caughtUp,
    @Nullable Long lastSyncedAtMillis,
    long exchangeNumber,
    long unreplicatedCommitCount,
    boolean replicated,
    long replicatedPosition,
    boolean delivered,
    @Nullable ReplicaError lastError,
    FeatureLevelStatus featureLevel) {
  /** The status of a replica that has not been loaded. */
  public static final ReplicaStatus INITIAL =
      new ReplicaStatus(
          JoinState.CONNECTING,
          null,
          0,
          null,
          0,
          false,
          null,
          0,
          0,
          false,
          0,
          false,
          null,
          FeatureLevelStatus.INITIAL);

  /** Returns whether the device has caught up after the request of {@code exchange}. */
  public boolean isCaughtUpSince(long exchange) {
    return caughtUp && exchangeNumber >= exchange;
  }

  /** Returns the status after {@code error} has closed all streams. */
  public ReplicaStatus withFailure(ReplicaError error) {
    return new ReplicaStatus(
        state,
        memberId,
        bytesReceived,
        bytesTotal,
        0,
        false,
        lastSyncedAtMillis,
        exchangeNumber,
        unreplicatedCommitCount,
        replicated,
        replicatedPosition,
        delivered,
        error,
        featureLevel);
  }
}
