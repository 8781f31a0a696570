package app.dunhollow.db.replication;

/** Receives the events of a replica on its executor, after the changes are durable. */
public interface ReplicaListener {
  default void onStatusChanged(ReplicaStatus status) {}

  default void onMembershipChanged() {}

  /** A device's replica has finished a pass. */
  default void onDevicePassFinished() {}

  /** A host's replica has finished a pass, and has no further one queued. */
  default void onPassFinished() {}

  /** The replica's executor completes no task, or does so again. Any thread; must not block. */
  default void onBlockedChanged(boolean blocked) {}

  /** A host's replica has no stream and no pending work; see {@code Replica.closeIfIdle}. */
  default void onIdle() {}
}
