package app.dunhollow.db;

/**
 * What a device may do in a group.
 *
 * <pre>
 * founder: WRITABLE
 * joiner:  CONNECTING, AWAITING_FOUNDING_RECORD, FETCHING_HISTORIES, then WRITABLE or READ_ONLY
 * </pre>
 */
public enum GroupState {
  /** No host or member has answered yet. Writes are refused. */
  CONNECTING,
  /** A peer is connected, but has not yet admitted this device. Writes are refused. */
  AWAITING_FOUNDING_RECORD,
  /** The tables are arriving. Writes are refused, and reads may be partial. */
  FETCHING_HISTORIES,
  /** Synced. Writes are accepted from now on, also offline and after a restart. */
  WRITABLE,
  /** Synced, with the reader role. */
  READ_ONLY,
  /** The invitation was refused; {@link GroupStatus#lastError} has the reason. */
  REJECTED,
  /** The device was removed or has left, or the group was deleted. */
  REMOVED;

  /**
   * Returns whether the join is still in progress, so that a write is refused as not yet synced.
   */
  public boolean isJoining() {
    return this == CONNECTING || this == AWAITING_FOUNDING_RECORD || this == FETCHING_HISTORIES;
  }
}
