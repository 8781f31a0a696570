package app.dunhollow.db.replication;

/**
 * Whether a device may write to a group. {@link app.dunhollow.db.replication.state.Gate} has the
 * durable transitions.
 */
public enum JoinState {
  /** Joining; no donor is connected and nothing has arrived. */
  CONNECTING,
  /** Joining; a donor is connected, but has not sent the founding record. */
  AWAITING_FOUNDING_RECORD,
  /** Joining; the founding record is stored, and histories are missing. */
  FETCHING_HISTORIES,
  WRITABLE,
  /** Synced, with the reader role. */
  READ_ONLY,
  REJECTED,
  REMOVED
}
