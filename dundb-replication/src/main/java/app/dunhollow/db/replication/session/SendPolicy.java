package app.dunhollow.db.replication.session;

import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.proto.ObjectPurpose;
import app.dunhollow.db.replication.proto.RangeOffer;
import app.dunhollow.db.replication.proto.RangeRequest;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.state.ReplicaState;

/**
 * Decides how much of the log one active session sends. To a peer that pulls, it pushes a few
 * recent entries, and offers any other backlog until the peer requests it. See
 * journal/neighbor-rings.md.
 */
public final class SendPolicy {
  /** Duplicates of a backlog up to this size cost less than the round trip of an offer. */
  static final long SMALL_BACKLOG_BYTES = 32 * 1024;

  /** Six neighbors get this much from an uplink of 5 Mbit/s in the time of an offer at 900 ms. */
  private static final long MAX_CREDIT_BYTES = 256 * 1024;

  /** Twice the peak of a group, which is 40 small commits a second. */
  private static final long CREDIT_BYTES_PER_MILLI = 32;

  /** This much, such as one write, needs no credit. */
  private static final long FREE_BYTES = 8 * 1024;

  private static final long OFFER_INTERVAL_MILLIS = 100;

  /** A slow receiver delays the next upload by at most this time. */
  private static final long UPLOAD_TURN_MILLIS = 2_000;

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final LogSummarizer summarizer;
  private final BacklogScheduler backlogs;
  private final Durability durability;
  private final LogSender sender;
  private final DepartureDelay departureDelay;
  private boolean active;
  private boolean hasPeerSummary;
  private boolean peerPulls;

  /** The prefix that the session sends without another decision. */
  private long grantedPosition;

  private long requestedPosition;
  private long offeredPosition;
  private long nextOfferMillis = Long.MIN_VALUE;

  /** When the credit for pushes was 0, or would have been without its limit. */
  private long zeroCreditMillis = Long.MIN_VALUE;

  private long uploadTurnEndMillis = Long.MIN_VALUE;

  /** The turn also ends when the peer has confirmed this prefix. */
  private long uploadEndPosition;

  /** The prefix that the peer may receive before its admission has arrived in order. */
  private long provedPosition;

  /** The prefix that is sent while the peer downloads the snapshot of its join. */
  private long downloadLimitPosition = Long.MAX_VALUE;

  SendPolicy(
      ReplicaState state,
      EventLoop loop,
      SyncSessionTable sessions,
      LogSummarizer summarizer,
      BacklogScheduler backlogs,
      Durability durability,
      LogSender sender) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    this.summarizer = summarizer;
    this.backlogs = backlogs;
    this.durability = durability;
    this.sender = sender;
    departureDelay = new DepartureDelay(state, durability);
  }

  /** Returns whether the session is active, and knows what the peer holds. */
  boolean isSending() {
    return hasPeerSummary && active;
  }

  void setActive(boolean newActive) {
    active = newActive;
  }

  /** After a {@code restart}, the peer has to request its ranges again. */
  void recordSummary(boolean restart) {
    hasPeerSummary = true;
    if (restart) {
      grantedPosition = 0;
      requestedPosition = 0;
      offeredPosition = 0;
    }
  }

  /** Sets the peer's {@code SessionState.pulls_backlog}. */
  void setPeerPulls(SyncSession session, boolean pulls) {
    peerPulls = pulls && session.getChannel().hasFeature(Feature.PULLS_BACKLOG);
  }

  boolean isPeerPulling() {
    return peerPulls;
  }

  /**
   * Returns whether the peer has not requested an offer, usually because another peer supplies it.
   */
  private boolean hasOpenOffer() {
    return offeredPosition > Math.max(requestedPosition, sender.getPosition());
  }

  /** Returns whether a request for the latest offer may be on its way. */
  boolean isAwaitingRequest(SyncSession session) {
    long roundTripMillis = session.getChannel().getStream().getRoundTripMillis();
    return hasOpenOffer()
        && !loop.pollDeadline(nextOfferMillis + roundTripMillis + 2 * OFFER_INTERVAL_MILLIS);
  }

  boolean hasRequest() {
    return !sender.hasSent(Math.max(requestedPosition, grantedPosition));
  }

  void handleRequest(RangeRequest request) {
    requestedPosition = request.getPosition();
    grantedPosition = requestedPosition == 0 ? 0 : grantedPosition;
    sender.applyRequest(request);
  }

  /** Sends what is due on {@code session}; see {@link LogSender#sendItems}. */
  void sendItems(SyncSession session, long awaitedPosition) {
    if (!isSending()) {
      return;
    }
    if (!session.getObjectServer().hasTransfer(ObjectPurpose.LOG_ITEM)) {
      downloadLimitPosition = Long.MAX_VALUE;
    }
    long endPosition =
        Math.min(
            Math.min(state.getLog().getEnd(), downloadLimitPosition),
            departureDelay.computeSendLimit(session));
    sendGrantedItems(endPosition, awaitedPosition);
    if (sender.hasSent(grantedPosition) && !sender.hasSent(endPosition)) {
      grantItems(session, endPosition);
      sendGrantedItems(endPosition, awaitedPosition);
    }
    sender.announcePosition(requestedPosition);
  }

  void limitDuringDownload(long position) {
    downloadLimitPosition = position;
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
    if (hasPeerSummary && endPosition > 0) {
      sender.sendItems(Math.min(endPosition, departureDelay.computeSendLimit(session)), 0);
    }
  }

  private void sendGrantedItems(long endPosition, long awaitedPosition) {
    sender.sendItems(
        sender.isInsideSnapshot() ? endPosition : Math.min(grantedPosition, endPosition),
        awaitedPosition);
  }

  private void grantItems(SyncSession session, long endPosition) {
    boolean takesTurns = !state.isHost() && !session.isPeerHost() && !session.isServingJoin();
    if (!peerPulls && !takesTurns) {
      grantedPosition = endPosition;
      return;
    }
    long byteCount = sender.estimateBacklogBytes();
    long ownPercent =
        byteCount > SMALL_BACKLOG_BYTES
            ? sender.computeBacklogPercent(new ChainId(state.getSelf(), false))
            : 0;
    boolean own = ownPercent > 50;
    if (!own && (!peerPulls || tryUseCredit(byteCount))) {
      grantedPosition = endPosition;
      return;
    }
    // Nobody else can supply a new write, so its offer only keeps the peer from asking others.
    boolean unoffered =
        ownPercent >= 100
            && offeredPosition <= sender.getPosition()
            && !durability.isStoredByPeer(state.getLastOwnPosition(false))
            && !backlogs.isSecondary(session);
    if (peerPulls && (unoffered || sender.hasSent(requestedPosition))) {
      sendOffer(session, endPosition);
    }
    long dueEndPosition = unoffered || !peerPulls ? endPosition : requestedPosition;
    if (!sender.hasSent(dueEndPosition)
        && (!own || !takesTurns || tryTakeUploadTurn(dueEndPosition))) {
      grantedPosition = dueEndPosition;
    }
  }

  /** What this machine is still pulling counts too, because it would have to follow. */
  private boolean tryUseCredit(long byteCount) {
    long nowMillis = loop.getNowMillis();
    zeroCreditMillis =
        Math.max(zeroCreditMillis, nowMillis - MAX_CREDIT_BYTES / CREDIT_BYTES_PER_MILLI);
    long creditBytes = (nowMillis - zeroCreditMillis) * CREDIT_BYTES_PER_MILLI;
    if (hasOpenOffer() && byteCount > MAX_CREDIT_BYTES / 2) {
      return false;
    }
    boolean pushes =
        (byteCount <= FREE_BYTES || byteCount + backlogs.getExpectedBytes() <= creditBytes)
            && (byteCount <= SMALL_BACKLOG_BYTES
                || sender.estimateBacklogBytes(summarizer.getOldPosition()) <= SMALL_BACKLOG_BYTES);
    if (pushes) {
      zeroCreditMillis += Math.min(byteCount, creditBytes) / CREDIT_BYTES_PER_MILLI;
    }
    return pushes;
  }

  /**
   * Concurrent copies of one author's backlog would all arrive late, while the first copy lets the
   * other uplinks help. If this device has much to pull, those are busy with backlogs of their own.
   * An empty queue does not end a turn, because a new session sends at a rate that is only assumed.
   */
  private boolean tryTakeUploadTurn(long endPosition) {
    for (SyncSession other : sessions) {
      SendPolicy policy = other.getSendPolicy();
      if (policy != this
          && other.getConfirmations().getPeerStoredPosition() < policy.uploadEndPosition
          && backlogs.getExpectedBytes() <= SMALL_BACKLOG_BYTES
          && !loop.pollDeadline(policy.uploadTurnEndMillis)) {
        return false;
      }
    }
    uploadTurnEndMillis = loop.getNowMillis() + UPLOAD_TURN_MILLIS;
    uploadEndPosition = endPosition;
    return true;
  }

  private void sendOffer(SyncSession session, long endPosition) {
    if (offeredPosition >= endPosition || !loop.pollDeadline(nextOfferMillis)) {
      return;
    }
    RangeOffer.Builder offer =
        RangeOffer.newBuilder()
            .setPosition(endPosition)
            .addAllTips(EntryId.toMessages(sender.listBacklogTips(offeredPosition)))
            .setMeanEntryBytes(state.getLog().estimateEntryBytes())
            .setHasSnapshot(state.getAncestry().hasSnapshotAfter(sender.getPosition()));
    session.getChannel().sendMessage(SyncMessage.newBuilder().setRangeOffer(offer));
    sender.recordOffer();
    offeredPosition = endPosition;
    nextOfferMillis = loop.getNowMillis() + OFFER_INTERVAL_MILLIS;
  }
}
