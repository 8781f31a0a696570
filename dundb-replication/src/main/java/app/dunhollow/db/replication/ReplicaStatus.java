package app.dunhollow.db.replication;

import org.jspecify.annotations.Nullable;

/**
 * The durable state of a replica and its present connections.
 *
 * @param lastSyncedAtMillis the wall time at which {@code caughtUp} last changed
 * @param replicatedPosition every {@link LocalCommit} up to this position is replicated
 */
public record ReplicaStatus(
    JoinState state,
    @Nullable String memberId,
    long bytesReceived,
    @Nullable Long bytesTotal,
    int connectedPeerCount,
    boolean caughtUp,
    @Nullable Long lastSyncedAtMillis,
    long unreplicatedCommitCount,
    boolean replicated,
    long replicatedPosition,
    @Nullable ReplicaError lastError) {
  /** The status of a replica that has not been loaded. */
  public static final ReplicaStatus INITIAL =
      new ReplicaStatus(JoinState.CONNECTING, null, 0, null, 0, false, null, 0, false, 0, null);

  /** Returns the status after {@code error} has closed all streams. */
  ReplicaStatus withFailure(ReplicaError error) {
    return new ReplicaStatus(
        state,
        memberId,
        bytesReceived,
        bytesTotal,
        0,
        false,
        lastSyncedAtMillis,
        unreplicatedCommitCount,
        replicated,
        replicatedPosition,
        error);
  }
}
