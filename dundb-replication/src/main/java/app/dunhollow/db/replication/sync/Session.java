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
  private final long startMillis;

  private Route route;
  private Route peerRoute;
  private long holdingsExpiryMillis = Long.MIN_VALUE;
  private boolean sending;
  private boolean trusted;
  private boolean peerIsHost;
  private long peerSnapshotWeight;
  private boolean snapshotRequested;

  /** On a donor: the end of the log when it accepted the peer's join. */
  private long joinTargetPosition;

  /** When to ask for new holdings and resume after {@link #pauseSending}. */
  private long resumeMillis = Long.MAX_VALUE;

  private boolean paused;

  /** Takes over {@code channel}, on which this side has announced {@code route}. */
  Session(SyncContext context, Channel channel, Route route, Route peerRoute) {
    this.context = context;
    this.channel = channel;
    this.peer = channel.getPeer();
    this.route = route;
    this.peerRoute = peerRoute;
    startMillis = context.getNowMillis();
    redundancy = new RedundancyWindow(context);
    confirmations = new Confirmations(context, peer);
    snapshotSender = new SnapshotSender(channel);
    sender = new LogSender(context, channel, confirmations, snapshotSender);
    filter = new CommitFilter(context, channel);
    snapshotReceiver = new SnapshotReceiver(context, channel, sender, filter);
    receiver = new LogReceiver(context, peer, sender, snapshotReceiver, filter);
    channel.setHandler(this);
    channel.getStream().markAuthorized();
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

  void markJoinTarget() {
    joinTargetPosition = context.state.getLog().getEnd();
  }

  /** Reevaluates the peer's membership, and ends the session if the peer has none. */
  void updateTrust() {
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
      route = newRoute;
      updateSending();
      sendState(activated || reopened ? describeHoldings(false) : null);
    }
  }

  /** Stops sending for {@code delayMillis}, and then continues from the peer's new holdings. */
  void pauseSending(long delayMillis) {
    paused = true;
    resumeMillis = context.getNowMillis() + delayMillis;
  }

  /** Applies the peer's first state on a stream that the peer opened, and answers it. */
  void answerOpeningState(SessionState openingState) {
    receiver.inspectHoldings(openingState.getHoldings());
    Holdings holdings = openingState.getHoldings();
    // A peer without a valid cursor has a new or restored disk, so this side's cursor is void too.
    sendState(describeHoldings(!holdings.hasCursor()));
    applyHoldings(holdings);
  }

  void applyHoldings(Holdings holdings) {
    peerSnapshotWeight = Math.max(peerSnapshotWeight, holdings.getSnapshotWeight());
    if (sender.applyHoldings(holdings)) {
      holdingsExpiryMillis = context.getNowMillis() + MAX_HOLDINGS_AGE_MILLIS;
      paused &= resumeMillis != Long.MAX_VALUE;
      updateSending();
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
    if (resumeMillis != Long.MAX_VALUE && context.isDue(resumeMillis)) {
      resumeMillis = Long.MAX_VALUE;
      requestFrontier();
    }
    if (holdFanOut
        && !peerIsHost
        && !isServingJoin()
        && sender.hasAnnouncedEnd()
        && !confirmations.isReplyOwed()) {
      return;
    }
    if (sending && trusted && !paused) {
      sender.sendItems(Math.max(awaitedPosition, joinTargetPosition));
      snapshotSender.sendOptionalChunks();
    } else if (trusted
        && !paused
        && hasPeerHoldings()
        && (sender.isInsideSnapshot() || redundancy.tryReserve(sender))) {
      sender.sendItems(0);
    }
    if (trusted) {
      sender.sendPositions();
      filter.reviewRefusals(isCaughtUp(), receiver.getPeerPosition());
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
    context.topologyChanged = true;
    if (state.hasHoldings()) {
      receiver.inspectHoldings(state.getHoldings());
      applyHoldings(state.getHoldings());
    }
    updateSending();
    if ((isActive() || reopened) && !wasActive) {
      sendState(describeHoldings(false));
    }
  }

  private void handleBatch(Batch batch) {
    confirmations.recordPeerPositions(batch.getStoredPosition(), batch.getReplicatedPosition());
    boolean restartRequested = receiver.isAwaitingRestart() && !batch.getRestarted();
    boolean wasCaughtUp = isCaughtUp();
    receiver.handleBatch(batch);
    context.topologyChanged |= isCaughtUp() != wasCaughtUp;
    if (isCaughtUp()
        && context.state.getGate().isRebuilding()
        && context.state.getMembership().canVouch(peer)) {
      context.state.getGate().markRebuilt();
    }
    if (!receiver.isAwaitingRestart()) {
      if (!filter.hasRefused()) {
        confirmations.recordStoredBatch(batch);
      }
    } else if (!restartRequested) {
      sendState(describeHoldings(true).setRestart(true));
    }
  }

  private void updateSending() {
    sending =
        isActive()
            && (sending
                || context.getNowMillis() < holdingsExpiryMillis
                || (hasPeerHoldings() && sender.estimateBacklogBytes() <= MAX_BLIND_RESEND_BYTES));
  }

  private boolean hasPeerHoldings() {
    return holdingsExpiryMillis != Long.MIN_VALUE;
  }

  private static boolean hasOtherPaths(Route previous, Route next) {
    return !previous.getUpstream().equals(next.getUpstream())
        || previous.getUpstreamInstance() != next.getUpstreamInstance()
        || !previous.getUnreachableHostsList().equals(next.getUnreachableHostsList());
  }

  private Holdings.Builder describeHoldings(boolean complete) {
    return receiver.addUnprovedTips(context.progress.describeHoldings(peer, complete));
  }

  private void sendState(Holdings.@Nullable Builder holdings) {
    SessionState.Builder state = SessionState.newBuilder().setRoute(route);
    channel.sendMessage(
        SyncMessage.newBuilder().setState(holdings == null ? state : state.setHoldings(holdings)));
  }

  private void requestFrontier() {
    channel.sendMessage(
        SyncMessage.newBuilder().setFrontierRequest(FrontierRequest.getDefaultInstance()));
  }
}
