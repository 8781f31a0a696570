package app.dunhollow.db.replication;

/** Receives the events of a replica on its executor, after the changes are durable. */
public interface ReplicaListener {
  default void onStatusChanged(ReplicaStatus status) {}

  default void onMembershipChanged() {}

  /** A host's replica has no stream and no pending work; see {@code Replica.closeIfIdle}. */
  default void onIdle() {}
}
