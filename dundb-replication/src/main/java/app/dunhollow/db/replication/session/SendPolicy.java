package app.dunhollow.db.replication.session;

import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.state.ReplicaState;

/** Decides how much of the log one session sends, given the routes and the peer's limit. */
public final class SendPolicy {
  /** The limit of a session that sends as the routes say. */
  static final long NO_LIMIT = -1;

  /** An older summary would cause large resends, so an activated session waits for a new one. */
  private static final long MAX_SUMMARY_AGE_MILLIS = 2_000;

  /** A backlog up to this size is cheaper to resend than to wait a round trip for a new summary. */
  private static final long MAX_BLIND_RESEND_BYTES = 128 * 1024;

  /** A backlog up to this size, such as a new write, ignores the limit of an active session. */
  private static final long MAX_UNLIMITED_BYTES = 8 * 1024;

  private final ReplicaState state;
  private final EventLoop loop;
  private final SessionTable sessions;
  private final LogSender sender;
  private final RedundancyWindow redundancy;
  private final ForwardingDelay forwardingDelay;
  private final DepartureDelay departureDelay;
  private long summaryExpiryMillis = Long.MIN_VALUE;
  private boolean sending;
  private long limit = NO_LIMIT;

  /** The end of the prefix that the session has begun to send. */
  private long targetPosition;

  public SendPolicy(
      ReplicaState state,
      EventLoop loop,
      SessionTable sessions,
      DialTable dials,
      Progress progress,
      LogSender sender) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    this.sender = sender;
    redundancy = new RedundancyWindow(state, loop, sessions, dials, progress);
    forwardingDelay = new ForwardingDelay(state, loop, sessions, dials);
    departureDelay = new DepartureDelay(state, progress);
  }

  /** Returns whether the session is active, and knows well enough what the peer holds. */
  boolean isSending() {
    return sending;
  }

  boolean hasPeerSummary() {
    return summaryExpiryMillis != Long.MIN_VALUE;
  }

  boolean hasRecentSummary() {
    return loop.getNowMillis() < summaryExpiryMillis;
  }

  void recordSummary() {
    summaryExpiryMillis = loop.getNowMillis() + MAX_SUMMARY_AGE_MILLIS;
  }

  /** Sets the peer's {@code SessionState.receive_limit}. */
  void setLimit(long position) {
    limit = position;
  }

  void setActive(boolean active) {
    sending =
        active
            && (sending
                || hasRecentSummary()
                || (hasPeerSummary() && sender.estimateBacklogBytes() <= MAX_BLIND_RESEND_BYTES));
  }

  /** See {@link RedundancyWindow#reopen}. */
  boolean reopenRedundancyWindow() {
    return redundancy.reopen();
  }

  /** Sends what is due on {@code session}; see {@link LogSender#sendItems}. */
  void sendItems(Session session, long awaitedPosition) {
    long logEnd = state.getLog().getEnd();
    if (sending
        && (limit == NO_LIMIT
            ? !forwardingDelay.isWaiting(session)
            : sender.estimateBacklogBytes() <= MAX_UNLIMITED_BYTES)) {
      sender.sendItems(departureDelay.computeSendLimit(session), awaitedPosition);
      targetPosition = logEnd;
    } else if (hasPeerSummary()) {
      long endPosition =
          sender.isInsideSnapshot()
              ? Long.MAX_VALUE
              : Math.max(Math.min(limit, logEnd), redundancy.reservePrefix(session));
      if (endPosition > 0 && !isSentBySibling(session, endPosition)) {
        targetPosition = endPosition;
        sendPrefix(session, endPosition);
      }
    }
  }

  /** Sends the items up to {@code endPosition}, and asks for no confirmation. */
  void sendPrefix(Session session, long endPosition) {
    sender.sendItems(Math.min(endPosition, departureDelay.computeSendLimit(session)), 0);
  }

  /**
   * Two machines that dialed each other have two sessions, of which one carries a large backlog.
   */
  private boolean isSentBySibling(Session session, long endPosition) {
    return !sender.hasSent(endPosition)
        && !sender.isInsideSnapshot()
        && sessions.stream()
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
    return session.isResponsive()
        && session.getSendPolicy().sending
        && session.getSendPolicy().limit == NO_LIMIT;
  }
}
