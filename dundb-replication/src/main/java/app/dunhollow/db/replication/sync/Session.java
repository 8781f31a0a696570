package app.dunhollow.db.replication.sync;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.FrontierRequest;
import app.dunhollow.db.replication.proto.Holdings;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.proto.SessionState;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import org.jspecify.annotations.Nullable;

/**
 * A symmetric sync session with one peer. While either side marks it active, both push their logs.
 * A passive session exchanges only routes, and is ready to take over.
 */
final class Session implements ChannelHandler {
  /** Older holdings would cause large resends, so an activated session waits for new ones. */
  private static final long MAX_HOLDINGS_AGE_MILLIS = 2_000;

  /** A backlog up to this size is cheaper to resend than to wait a round trip for new holdings. */
  private static final long MAX_BLIND_RESEND_BYTES = 128 * 1024;

  /** The route of a joiner, which announces none until it has synced. */
  static final Route ACTIVE_ROUTE = Route.newBuilder().setNeeded(true).setActive(true).build();

  /** The limit of a session that sends as the routes say. */
  static final long NO_LIMIT = -1;

  /** A backlog up to this size, such as a new write, ignores the limit of an active session. */
  private static final long MAX_UNLIMITED_BYTES = 8 * 1024;

  private final SyncContext context;
  private final Channel channel;
  private final MachineId peer;
  private final Confirmations confirmations;
  private final SnapshotSender snapshotSender;
  private final SnapshotReceiver snapshotReceiver;
  private final LogSender sender;
  private final LogReceiver receiver;
  private final CommitFilter filter;
  private final RedundancyWindow redundancy;
  private final ForwardingDelay forwardingDelay;

  private final long startMillis;

  private Route route;
  private Route peerRoute;
  private long holdingsExpiryMillis = Long.MIN_VALUE;
  private boolean sending;
  private boolean hashMismatch;
  private boolean tipsRequested;
  private boolean trusted;
  private long trustVersion;
  private boolean peerIsHost;
  private long peerSnapshotWeight;
  private boolean snapshotRequested;

  /** On a donor: the end of the log when it accepted the peer's join. */
  private long joinTargetPosition;

  /** The prefix that the peer may receive before its admission has arrived in order. */
  private long provedPosition;

  /** See {@code SessionState.receive_limit}. */
  private long receiveLimit = NO_LIMIT;

  private long announcedReceiveLimit = NO_LIMIT;
  private long sendLimit = NO_LIMIT;

  /** The end of the prefix that this session has begun to send. */
  private long targetPosition;

  /** Takes over {@code channel}, on which this side has announced {@code route}. */
  Session(SyncContext context, Channel channel, Route route, Route peerRoute) {
    this.context = context;
    this.channel = channel;
    this.peer = channel.getPeer();
    this.route = route;
    this.peerRoute = peerRoute;
    startMillis = context.getNowMillis();

    redundancy = new RedundancyWindow(context);
    forwardingDelay = new ForwardingDelay(context);
    confirmations = new Confirmations(context, peer);
    snapshotSender = new SnapshotSender(channel);
    sender = new LogSender(context, channel, confirmations, snapshotSender);
    filter = new CommitFilter(context, channel);
    snapshotReceiver = new SnapshotReceiver(context, channel, sender, filter);
    receiver = new LogReceiver(context, peer, sender, snapshotReceiver, filter);
    channel.setHandler(this);
    channel.getStream().markAuthorized();
    if (context.sessions.isEmpty()) {
      context.reconnectMillis = startMillis;
      context.sources.recordReconnect();
    }
    context.sessions.add(this);
    context.usedByDevice |= !context.state.getMembership().isHost(peer);
    context.topologyChanged = true;
  }

  MachineId getPeer() {
    return peer;
  }

  PeerInstance getPeerInstance() {
    return new PeerInstance(peer, peerRoute.getInstance());
  }

  /** Returns the peer's upstream, or the peer if it is the root of a tree. */
  PeerInstance getPeerHub() {
    return peerRoute.getUpstream().size() == MachineId.LENGTH
        ? new PeerInstance(new MachineId(peerRoute.getUpstream()), peerRoute.getUpstreamInstance())
        : getPeerInstance();
  }

  Channel getChannel() {
    return channel;
  }

  LogSender getSender() {
    return sender;
  }

  Confirmations getConfirmations() {
    return confirmations;
  }

  Route getRoute() {
    return route;
  }

  Route getPeerRoute() {
    return peerRoute;
  }

  long getStartMillis() {
    return startMillis;
  }

  /** Returns whether the peer is a host or member by the stored control records. */
  boolean isTrusted() {
    return trusted;
  }

  boolean isPeerHost() {
    return peerIsHost;
  }

  boolean isActive() {
    return route.getActive() || peerRoute.getActive();
  }

  boolean isCaughtUp() {
    return receiver.isCaughtUp();
  }

  boolean isOfferingSnapshot() {
    return snapshotSender.hasOptionalOffer();
  }

  /** Returns whether the peer has offered commits that this machine did not store. */
  boolean hasRefusedCommits() {
    return filter.hasRefused();
  }

  boolean isServingJoin() {
    return confirmations.getPeerStoredPosition() < joinTargetPosition;
  }

  /** Returns whether the peer, a host, has asked this device for a snapshot. */
  boolean isSnapshotRequested() {
    return snapshotRequested;
  }

  /** Records that the peer has proved its membership against all records of the present log. */
  void markMembershipProved() {
    provedPosition = context.state.getLog().getEnd();
  }

  void markJoinTarget() {
    joinTargetPosition = context.state.getLog().getEnd();
  }

  /** Reevaluates the peer's membership, and ends the session if the peer has none. */
  void updateTrust() {
    if (trusted && trustVersion == context.state.getMembershipVersion()) {
      return;
    }
    trustVersion = context.state.getMembershipVersion();
    boolean wasTrusted = trusted;
    trusted = context.isTrusted(peer);
    peerIsHost = trusted && context.state.getMembership().isHost(peer);
    // A peer that proved its membership may push until its admission has arrived in order.
    if (!trusted && context.canSync() && (wasTrusted || isCaughtUp())) {
      channel.close();
    }
  }

  /** Announces {@code newRoute}, or ends the session if neither side needs it. */
  void setRoute(Route newRoute) {
    if (!newRoute.getNeeded() && !peerRoute.getNeeded()) {
      channel.close();
    } else if (!newRoute.equals(route)) {
      boolean activated = newRoute.getActive() && !route.getActive();
      boolean reopened = hasOtherPaths(route, newRoute) && redundancy.reopen() && !sending;
      // A host does not use the upstream of a device.
      boolean relevant =
          !peerIsHost
              || context.isHost()
              || route.getNeeded() != newRoute.getNeeded()
              || route.getActive() != newRoute.getActive();
      route = newRoute;
      updateSending();
      if (activated) {
        context.sources.update();
      }
      if (relevant || reopened) {
        sendState(activated || reopened ? describeUpdate() : null);
      }
    }
  }

  /** Returns whether this machine dialed with an active route, and the first answer is arriving. */
  boolean isReceivingUnasked() {
    return channel.isConnected() && route.getActive() && !hasPeerHoldings();
  }

  /** Continues from the {@code opening} with which this machine dialed. */
  void recordOpeningState(SessionState opening) {
    announcedReceiveLimit = readLimit(opening);
  }

  /** Sets the limit that the next state announces. */
  void setReceiveLimit(long position) {
    receiveLimit = position;
  }

  /** Applies the peer's first state on a stream that the peer opened, and answers it. */
  void answerOpeningState(SessionState openingState) {
    sendLimit = readLimit(openingState);
    receiver.inspectHoldings(openingState.getHoldings());
    Holdings holdings = openingState.getHoldings();
    context.sources.recordHoldings(this, holdings);
    context.sources.update();
    if (!holdings.hasFrontierHash()) {
      // A peer without a valid cursor has a new or restored disk, so this side's cursor is void
      // too.
      sendState(
          describeHoldings(
              !holdings.hasCursor()
                  || !context.state.getLog().hasPrefix(holdings.getCursor())
                  || (holdings.getTipsCount() > 0 && context.holdings.isFrontierSmall())));
    } else if (context.holdings.matchesFrontier(holdings)) {
      context.progress.recordEqualLog(peer, holdings.getLogEnd(), false);
      sendState(describeHoldings(false));
    } else {
      hashMismatch = true;
      sendState(isWorthComparing() ? describeHoldings(context.holdings.isFrontierSmall()) : null);
      return;
    }
    applyHoldings(holdings);
  }

  void applyHoldings(Holdings received) {
    Holdings holdings = context.holdings.expandHash(received);
    context.sources.recordHoldings(this, holdings);
    peerSnapshotWeight = Math.max(peerSnapshotWeight, holdings.getSnapshotWeight());
    if (sender.applyHoldings(holdings)) {
      holdingsExpiryMillis = context.getNowMillis() + MAX_HOLDINGS_AGE_MILLIS;

      updateSending();
    } else if (holdings.hasFrontierHash()) {
      hashMismatch = true;
      sendState(null);
    } else {
      requestFrontier();
    }
  }

  /** Offers {@code snapshot} to a host that lacks it, once the host holds its entries. */
  void offerSnapshot(@Nullable StoredSnapshot snapshot) {
    if (!sending || !sender.hasSentAll()) {
      return;
    }
    snapshotRequested = false;
    if (snapshot != null && snapshot.getManifest().getWeight() > peerSnapshotWeight) {
      peerSnapshotWeight = snapshot.getManifest().getWeight();
      snapshotSender.offerOptional(snapshot);
    }
  }

  /** Sends whatever is due. The log must be durable. */
  void sendPending(long awaitedPosition, boolean holdFanOut) {
    // Tips from before the upstream's transfer has ended would make this peer repeat it.
    if (tipsRequested && (isActive() || !isUpstreamSending())) {
      sendState(describeHoldings(false));
    }
    // The end of a passive session's transfer needs no message.
    if (receiveLimit != announcedReceiveLimit && (isActive() || receiveLimit != NO_LIMIT)) {
      sendState(null);
    }
    if (holdFanOut
        && !peerIsHost
        && !isServingJoin()
        && sender.hasAnnouncedEnd()
        && !confirmations.isReplyOwed()) {
      return;
    }
    if (trusted) {
      if (sending
          && (sendLimit == NO_LIMIT
              ? !forwardingDelay.isWaiting(this)
              : sender.estimateBacklogBytes() <= MAX_UNLIMITED_BYTES)) {
        sender.sendItems(Long.MAX_VALUE, Math.max(awaitedPosition, joinTargetPosition));
        targetPosition = context.state.getLog().getEnd();
        snapshotSender.sendOptionalChunks();
      } else if (hasPeerHoldings()) {
        long endPosition =
            sender.isInsideSnapshot()
                ? Long.MAX_VALUE
                : Math.max(
                    Math.min(sendLimit, context.state.getLog().getEnd()),
                    redundancy.reservePrefix(sender));
        if (endPosition > 0 && !isSentBySibling(endPosition)) {
          targetPosition = endPosition;
          sender.sendItems(endPosition, 0);
        }
      }
      sender.sendPositions();
      filter.reviewRefusals(isCaughtUp(), receiver.getPeerPosition());
    } else if (provedPosition > 0 && hasPeerHoldings()) {
      sender.sendItems(provedPosition, 0);
    }
  }

  @Override
  public void handleMessage(SyncMessage message) {
    switch (message.getKindCase()) {
      case STATE -> handleState(message.getState());
      case BATCH -> handleBatch(message.getBatch());
      case FRONTIER_REQUEST -> sendState(describeHoldings(true));
      case SNAPSHOT_OFFER -> {
        if (!receiver.isAwaitingRestart()) {
          snapshotReceiver.handleOffer(message.getSnapshotOffer());
        }
      }
      case CHUNK_REQUEST -> snapshotSender.handleRequest(message.getChunkRequest());
      case CHUNK -> snapshotReceiver.handleChunk(message.getChunk());
      case DIGESTS -> context.digests.handleAnnouncement(this, message.getDigests());
      case BUILD_REQUEST -> snapshotRequested = peerIsHost;
      case USE_LIMIT -> context.limitedAdmissions.handleMessage(channel, message.getUseLimit());
      case COMMITS_REFUSED -> filter.handleReport(message.getCommitsRefused(), sender);
      case REPAIR_REQUEST -> context.repair.answerRequest(this, message.getRepairRequest());
      case REPAIR_REPLY -> context.repair.handleReply(message.getRepairReply());
      default -> {
        // A repeated handshake message, or a kind from a later release.
      }
    }
  }

  @Override
  public void handleClose() {
    context.sessions.remove(this);
    snapshotSender.close();
    snapshotReceiver.cancelDownloads();
  }

  private void handleState(SessionState state) {
    boolean wasActive = isActive();
    boolean reopened = hasOtherPaths(peerRoute, state.getRoute()) && redundancy.reopen();
    peerRoute = state.getRoute();
    tipsRequested |= state.getHashMismatch() && isWorthComparing();
    sendLimit = readLimit(state);
    context.topologyChanged = true;
    if (state.hasHoldings()) {
      receiver.inspectHoldings(state.getHoldings());
      applyHoldings(state.getHoldings());
    }
    updateSending();
    if ((isActive() || reopened) && !wasActive) {
      context.sources.update();
      sendState(describeUpdate());
    }
  }

  private void handleBatch(Batch batch) {
    confirmations.recordPeerPositions(batch.getStoredPosition(), batch.getReplicatedPosition());
    boolean restartRequested = receiver.isAwaitingRestart() && !batch.getRestarted();
    boolean wasCaughtUp = isCaughtUp();

    receiver.handleBatch(batch);
    context.sources.recordBatch(this, batch);
    context.topologyChanged |= isCaughtUp() != wasCaughtUp;
    if (isCaughtUp()
        && context.state.getGate().isRebuilding()
        && context.state.getMembership().canVouch(peer)) {
      context.state.getGate().markRebuilt();
    }
    if (!receiver.isAwaitingRestart()) {
      if (!filter.hasRefused()) {
        confirmations.recordStoredBatch(batch, isActive());
        if (!wasCaughtUp
            && isCaughtUp()
            && !context.isHost()
            && context.isTrusted(peer)
            && sender.isHeldByPeerAfter(
                Math.max(
                    confirmations.getPeerStoredPosition(),
                    context.progress.getCursor(peer).getConfirmedPosition()))) {
          context.progress.recordEqualLog(peer, batch.getPosition(), isActive());
        }
      }
    } else if (!restartRequested) {
      sendState(describeHoldings(true).setRestart(true));
    }
  }

  private void updateSending() {
    sending =
        isActive()
            && (sending
                || hasRecentHoldings()
                || (hasPeerHoldings() && sender.estimateBacklogBytes() <= MAX_BLIND_RESEND_BYTES));
  }

  /**
   * Two machines that dialed each other have two sessions, of which one may carry a large backlog.
   */
  private boolean isSentBySibling(long endPosition) {
    return !sender.hasSent(endPosition)
        && !sender.isInsideSnapshot()
        && context.sessions.stream()
            .anyMatch(
                other ->
                    other.getPeerInstance().equals(getPeerInstance())
                        && other.sender.getPosition() > sender.getPosition()
                        && other.targetPosition >= endPosition)
        && sender.estimateBacklogBytes(endPosition) > MAX_UNLIMITED_BYTES;
  }

  private boolean isUpstreamSending() {
    return context.sessions.stream()
            .anyMatch(other -> other.route.getActive() && !other.isCaughtUp())
        || (context.dials.values().stream().anyMatch(OutgoingHandshake::isActive)
            && !context.isDue(startMillis + DeviceTopology.SHORT_SWITCH_DELAY_MILLIS));
  }

  boolean hasRecentHoldings() {
    return context.getNowMillis() < holdingsExpiryMillis;
  }

  private boolean hasPeerHoldings() {
    return holdingsExpiryMillis != Long.MIN_VALUE;
  }

  private static long readLimit(SessionState state) {
    return state.hasReceiveLimit() ? state.getReceiveLimit() : NO_LIMIT;
  }

  private static boolean hasOtherPaths(Route previous, Route next) {
    return !previous.getUpstream().equals(next.getUpstream())
        || previous.getUpstreamInstance() != next.getUpstreamInstance()
        || !previous.getUnreachableHostsList().equals(next.getUnreachableHostsList());
  }

  private Holdings.Builder describeHoldings(boolean complete) {
    return receiver.addUnprovedTips(
        complete
            ? context.holdings.describeFrontier(peer)
            : context.holdings.describeChanges(peer));
  }

  private Holdings.Builder describeUpdate() {
    return isActive()
        ? describeHoldings(false)
        : receiver.addUnprovedTips(context.holdings.describeBriefly(peer));
  }

  /**
   * A passive session does not exchange a huge frontier, because it could send only a few entries.
   */
  private boolean isWorthComparing() {
    return isActive() || !context.holdings.isFrontierHuge();
  }

  private void sendState(Holdings.@Nullable Builder holdings) {
    SessionState.Builder state =
        SessionState.newBuilder().setRoute(route).setHashMismatch(hashMismatch);
    hashMismatch = false;
    if (holdings != null) {
      state.setHoldings(holdings);
    } else if (receiveLimit != announcedReceiveLimit && receiveLimit != 0) {
      state.setHoldings(describeHoldings(false));
    }
    if (receiveLimit != NO_LIMIT) {
      state.setReceiveLimit(receiveLimit);
    }
    announcedReceiveLimit = receiveLimit;
    tipsRequested &= !state.hasHoldings() || state.getHoldings().hasFrontierHash();
    channel.sendMessage(SyncMessage.newBuilder().setState(state));
  }

  private void requestFrontier() {
    channel.sendMessage(
        SyncMessage.newBuilder().setFrontierRequest(FrontierRequest.getDefaultInstance()));
  }
}
