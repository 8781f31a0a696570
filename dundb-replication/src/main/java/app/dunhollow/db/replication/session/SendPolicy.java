package app.dunhollow.db.replication.session;

import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.progress.Durability;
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
  static final long MAX_UNLIMITED_BYTES = 8 * 1024;

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;

  private final UploadWindow uploads;
  private final LogSender sender;
  private final RedundancyWindow redundancy;

  private final ForwardingDelay forwardingDelay;
  private final SiblingDelay siblingDelay;
  private final DepartureDelay departureDelay;
  private long summaryExpiryMillis = Long.MIN_VALUE;
  private boolean sending;
  private long limit = NO_LIMIT;

  /** The end of the prefix that the session has begun to send. */
  private long targetPosition;

  /** The prefix that the peer may receive before its admission has arrived in order. */
  private long provedPosition;

  public SendPolicy(
      ReplicaState state,
      EventLoop loop,
      SyncSessionTable sessions,
      DialTable dials,
      Durability durability,
      UploadWindow uploads,
      LogSender sender) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;

    this.uploads = uploads;
    this.sender = sender;
    redundancy = new RedundancyWindow(state, loop, sessions, dials, durability);

    forwardingDelay = new ForwardingDelay(state, loop, sessions, dials);
    siblingDelay = new SiblingDelay(state, loop, sessions);
    departureDelay = new DepartureDelay(state, durability);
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
  void sendItems(SyncSession session, long awaitedPosition) {
    long logEnd = state.getLog().getEnd();
    if (sending
        && (limit == NO_LIMIT
            ? !forwardingDelay.isWaiting(session)
            : sender.estimateBacklogBytes() <= MAX_UNLIMITED_BYTES)) {
      if (!siblingDelay.isWaiting(session) && tryStartUpload(session, logEnd)) {
        sender.sendItems(
            departureDelay.computeSendLimit(session),
            Math.max(awaitedPosition, uploads.getAwaitedPosition(session)));
        targetPosition = logEnd;
      }
    } else if (hasPeerSummary()) {
      long endPosition =
          sender.isInsideSnapshot()
              ? Long.MAX_VALUE
              : Math.max(Math.min(limit, logEnd), redundancy.reservePrefix(session));
      if (endPosition > 0
          && !isSentBySibling(session, endPosition)
          && tryStartUpload(session, endPosition)) {
        targetPosition = endPosition;
        sendPrefix(session, endPosition);
      }
    }
  }

  /** Records that the peer has proved its membership against all records of the present log. */
  void recordMembershipProof() {
    provedPosition = state.getLog().getEnd();
  }

  /** Returns whether new entries for {@code session} can wait while joins occupy the uplink. */
  boolean canHoldFanOut(SyncSession session) {
    return !session.isPeerHost()
        && !session.isServingJoin()
        && sender.hasAnnouncedEnd()
        && !session.getConfirmations().isReplyOwed();
  }

  /** Sends the prefix that a peer may receive although it is neither a member nor a host. */
  void sendToUntrustedPeer(SyncSession session) {
    long endPosition = Math.max(provedPosition, sessions.getDeliveryPosition(session.getPeer()));
    if (hasPeerSummary() && endPosition > 0) {
      sendPrefix(session, endPosition);
    }
  }

  /** Sends the items up to {@code endPosition}. Only an upload asks for a confirmation. */
  private void sendPrefix(SyncSession session, long endPosition) {
    sender.sendItems(
        Math.min(endPosition, departureDelay.computeSendLimit(session)),
        uploads.getAwaitedPosition(session));
  }

  /** Returns false if the backlog up to {@code endPosition} must wait for {@link #uploads}. */
  private boolean tryStartUpload(SyncSession session, long endPosition) {
    if (uploads.getAwaitedPosition(session) > 0
        || sender.isInsideSnapshot()
        || session.isServingJoin()
        || !redundancy.isMostlyOwn(sender.getPosition(), endPosition)) {
      return true;
    }
    long byteCount = sender.estimateBacklogBytes(endPosition);
    // When many members return with their own entries, no root could forward them all.
    if (byteCount <= MAX_UNLIMITED_BYTES
        || (session.getExchange().wasPeerRootAtStart()
            && sender.hasUnknownPeerTips()
            && !sending)) {
      return true;
    }
    if (!sending && !uploads.hasProvedCapacity(byteCount)) {
      return false;
    }
    uploads.addUpload(session, endPosition, byteCount);
    return true;
  }

  /**
   * Two machines that dialed each other have two sessions, of which one carries a large backlog.
   */
  private boolean isSentBySibling(SyncSession session, long endPosition) {
    return !sender.hasSent(endPosition)
        && !sender.isInsideSnapshot()
        && sessions.stream()
            .anyMatch(
                other ->
                    other.getPeerInstance().equals(session.getPeerInstance())
                        && other != session
                        && ((other.isResponsive() && other.getSendPolicy().isSendingWithoutLimit())
                            || (other.getSender().getPosition() > sender.getPosition()
                                && other.getSendPolicy().targetPosition >= endPosition)))
        && sender.estimateBacklogBytes(endPosition) > MAX_UNLIMITED_BYTES;
  }

  boolean isSendingWithoutLimit() {
    return sending && limit == NO_LIMIT;
  }
}
