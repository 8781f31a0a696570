package app.dunhollow.db.rig.fleetbench.device;

/** What the fleet benchmark times, each from its scheduled start. */
public enum OperationKind {
  /** Until the new device may write. */
  JOIN,
  /** The joiner's first write, until it is replicated. */
  FIRST_WRITE,
  /** From the start of a new process until its first write is acknowledged. */
  FULL_JOIN,
  /** Until the device has caught up in all of its groups. */
  RECONNECT,
  /** Until the write is replicated. */
  COMMIT,
  /** From a commit until another connected member has it. Counts only completed deliveries. */
  DELIVERY,
  /** From the end of a fault until a connected device has all that its groups had written. */
  CONVERGENCE
}
