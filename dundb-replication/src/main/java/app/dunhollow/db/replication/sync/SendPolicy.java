package app.dunhollow.db.replication.sync;

/** Decides how much of the log one session sends, given the routes and the peer's limit. */
final class SendPolicy {
  /** The limit of a session that sends as the routes say. */
  static final long NO_LIMIT = -1;

  /** Older holdings would cause large resends, so an activated session waits for new ones. */
  private static final long MAX_HOLDINGS_AGE_MILLIS = 2_000;

  /** A backlog up to this size is cheaper to resend than to wait a round trip for new holdings. */
  private static final long MAX_BLIND_RESEND_BYTES = 128 * 1024;

  /** A backlog up to this size, such as a new write, ignores the limit of an active session. */
  private static final long MAX_UNLIMITED_BYTES = 8 * 1024;

  private final SyncContext context;
  private final LogSender sender;
  private final RedundancyWindow redundancy;
  private final ForwardingDelay forwardingDelay;
  private long holdingsExpiryMillis = Long.MIN_VALUE;
  private boolean sending;
  private long limit = NO_LIMIT;

  /** The end of the prefix that the session has begun to send. */
  private long targetPosition;

  SendPolicy(SyncContext context, LogSender sender) {
    this.context = context;
    this.sender = sender;
    redundancy = new RedundancyWindow(context);
    forwardingDelay = new ForwardingDelay(context);
  }

  /** Returns whether the session is active, and knows well enough what the peer holds. */
  boolean isSending() {
    return sending;
  }

  boolean hasPeerHoldings() {
    return holdingsExpiryMillis != Long.MIN_VALUE;
  }

  boolean hasRecentHoldings() {
    return context.getNowMillis() < holdingsExpiryMillis;
  }

  void recordHoldings() {
    holdingsExpiryMillis = context.getNowMillis() + MAX_HOLDINGS_AGE_MILLIS;
  }

  /** Sets the peer's {@code SessionState.receive_limit}. */
  void setLimit(long position) {
    limit = position;
  }

  void setActive(boolean active) {
    sending =
        active
            && (sending
                || hasRecentHoldings()
                || (hasPeerHoldings() && sender.estimateBacklogBytes() <= MAX_BLIND_RESEND_BYTES));
  }

  /** See {@link RedundancyWindow#reopen}. */
  boolean reopenRedundancyWindow() {
    return redundancy.reopen();
  }

  /** Sends what is due on {@code session}; see {@link LogSender#sendItems}. */
  void sendItems(Session session, long awaitedPosition) {
    long logEnd = context.state.getLog().getEnd();
    if (sending
        && (limit == NO_LIMIT
            ? !forwardingDelay.isWaiting(session)
            : sender.estimateBacklogBytes() <= MAX_UNLIMITED_BYTES)) {
      sender.sendItems(Long.MAX_VALUE, awaitedPosition);
      targetPosition = logEnd;
    } else if (hasPeerHoldings()) {
      long endPosition =
          sender.isInsideSnapshot()
              ? Long.MAX_VALUE
              : Math.max(Math.min(limit, logEnd), redundancy.reservePrefix(session));
      if (endPosition > 0 && !isSentBySibling(session, endPosition)) {
        targetPosition = endPosition;
        sender.sendItems(endPosition, 0);
      }
    }
  }

  /**
   * Two machines that dialed each other have two sessions, of which one carries a large backlog.
   */
  private boolean isSentBySibling(Session session, long endPosition) {
    return !sender.hasSent(endPosition)
        && !sender.isInsideSnapshot()
        && context.sessions.stream()
            .anyMatch(
                other ->
                    other.getPeerInstance().equals(session.getPeerInstance())
                        && other != session
                        && (isSendingAll(other)
                            || (other.getSender().getPosition() > sender.getPosition()
                                && other.getSendPolicy().targetPosition >= endPosition)))
        && sender.estimateBacklogBytes(endPosition) > MAX_UNLIMITED_BYTES;
  }

  private static boolean isSendingAll(Session session) {
    return session.isUsable()
        && session.getSendPolicy().sending
        && session.getSendPolicy().limit == NO_LIMIT;
  }
}
