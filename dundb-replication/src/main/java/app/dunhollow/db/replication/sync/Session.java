package app.dunhollow.db.replication.sync;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.fetch.ObjectServer;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.ObjectPurpose;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.proto.SnapshotBuildRequest;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.ObjectLookup;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A symmetric sync session with one peer. While either side marks it active, both push their logs.
 * A passive session exchanges only routes, and is ready to take over.
 */
final class Session implements ChannelHandler {

  /** The route of a joiner, which announces none until it has synced. */
  static final Route ACTIVE_ROUTE = Route.newBuilder().setNeeded(true).setActive(true).build();

  /** One round trip at 900 ms. */
  private static final long CONFIRMATION_MILLIS = 2_000;

  private final SyncContext context;
  private final Channel channel;
  private final MachineId peer;
  private final Confirmations confirmations;
  private final ObjectServer server;
  private final OfferSender offers;
  private final OrderedMessages orderedMessages;
  private final SnapshotReceiver snapshotReceiver;
  private final LogSender sender;
  private final LogReceiver receiver;
  private final CommitFilter filter;
  private final RefusedItems refusedItems;
  private final SendPolicy sendPolicy;
  private final StateExchange exchange;

  private final long startMillis;

  private boolean trusted;
  private long trustVersion;
  private boolean peerIsHost;
  private long peerSnapshotWeight;
  private @Nullable SnapshotBuildRequest buildRequest;

  private final TransferProgress transferProgress = new TransferProgress();

  /** On a donor: the end of the log when it accepted the peer's join. */
  private long joinTargetPosition;

  /** The prefix that the peer may receive before its admission has arrived in order. */
  private long provedPosition;

  /** Takes over {@code channel}, on which this side has announced {@code route}. */
  Session(SyncContext context, Channel channel, Route route, Route peerRoute) {
    this.context = context;
    this.channel = channel;
    this.peer = channel.getPeer();

    startMillis = context.getNowMillis();

    confirmations = new Confirmations(context, peer);
    server =
        new ObjectServer(
            channel,
            id -> ObjectLookup.findById(context.state, id),
            failure -> context.repair.scheduleRepair(failure, 0));
    offers = new OfferSender(channel, server);
    orderedMessages =
        new OrderedMessages(channel, context.fetchScheduler, this::handleOrderedMessage);
    sender = new LogSender(context, channel, confirmations, offers);
    filter = new CommitFilter(context, channel);
    refusedItems = new RefusedItems(context, peer);
    snapshotReceiver = new SnapshotReceiver(context, channel, sender, filter, orderedMessages);
    receiver =
        new LogReceiver(
            context, peer, sender, snapshotReceiver, filter, orderedMessages, this::listSiblings);
    sendPolicy = new SendPolicy(context, sender);
    exchange = new StateExchange(context, this, receiver, route, peerRoute);
    channel.setHandler(this);
    channel.getStream().markAuthorized();
    if (context.sessions.isEmpty()) {
      context.reconnectMillis = startMillis;
      context.sources.recordReconnect();
    }
    context.sessions.add(this);
    context.usedByDevice |= !context.state.getMembership().isHost(peer);
    context.markTopologyChanged();
  }

  MachineId getPeer() {
    return peer;
  }

  PeerInstance getPeerInstance() {
    return new PeerInstance(peer, getPeerRoute().getInstance());
  }

  /** Returns the peer's upstream, or the peer if it is the root of a tree. */
  PeerInstance getPeerHub() {
    return getPeerRoute().getUpstream().size() == MachineId.LENGTH
        ? new PeerInstance(
            new MachineId(getPeerRoute().getUpstream()), getPeerRoute().getUpstreamInstance())
        : getPeerInstance();
  }

  Channel getChannel() {
    return channel;
  }

  TransferProgress getTransferProgress() {
    return transferProgress;
  }

  LogSender getSender() {
    return sender;
  }

  Confirmations getConfirmations() {
    return confirmations;
  }

  StateExchange getExchange() {
    return exchange;
  }

  SendPolicy getSendPolicy() {
    return sendPolicy;
  }

  Route getRoute() {
    return exchange.getRoute();
  }

  Route getPeerRoute() {
    return exchange.getPeerRoute();
  }

  long getStartMillis() {
    return startMillis;
  }

  /** Returns whether the peer is a host or member by the stored control records. */
  boolean isTrusted() {
    return trusted;
  }

  /** Returns whether the topology may rely on this session. */
  boolean isUsable() {
    return trusted && channel.isBidirectional();
  }

  /** Returns whether this session is too new to have shown that both directions work. */
  boolean isAwaitingConfirmation() {
    return !context.isDue(startMillis + CONFIRMATION_MILLIS);
  }

  boolean isPeerHost() {
    return peerIsHost;
  }

  boolean isActive() {
    return getRoute().getActive() || getPeerRoute().getActive();
  }

  /** Returns whether this machine needs the peer's whole log to be caught up. */
  boolean isSource() {
    // A joiner sends no batch while its gate is closed, even if it holds the target.
    boolean joining =
        isServingJoin() || (joinTargetPosition > 0 && receiver.getPeerPosition() == 0);
    return isActive() && trusted && !joining && !channel.isSuspected();
  }

  boolean isCaughtUp() {
    return receiver.isCaughtUp() && !orderedMessages.isWaiting();
  }

  boolean isOfferingSnapshot() {
    return server.hasTransfer(ObjectPurpose.OPTIONAL_SNAPSHOT);
  }

  boolean isDownloadingOptionalSnapshot() {
    return snapshotReceiver.hasOptionalDownload() && !channel.isSuspected();
  }

  /** Returns whether the peer has offered commits that this machine did not store. */
  boolean hasRefusedCommits() {
    return filter.hasRefused();
  }

  @Nullable ReplicaError findSnapshotError() {
    return filter.findSnapshotError();
  }

  boolean isServingJoin() {
    return confirmations.getPeerStoredPosition() < joinTargetPosition;
  }

  /** Returns the unanswered request of the peer, a host. */
  @Nullable SnapshotBuildRequest getBuildRequest() {
    return buildRequest;
  }

  /** Records that the peer has proved its membership against all records of the present log. */
  void markMembershipProved(Membership proof) {
    sender.getDeletedValues().recordProof(proof);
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
    confirmations.handleRoleChange();
    // A peer that proved its membership may push until its admission has arrived in order.
    if (!trusted && context.canSync() && (wasTrusted || isCaughtUp())) {
      channel.close();
    }
  }

  void recordPeerSnapshot(long weight) {
    peerSnapshotWeight = Math.max(peerSnapshotWeight, weight);
  }

  /**
   * Offers {@code snapshot} to a host that lacks or has requested it, once that holds its entries.
   */
  void offerSnapshot(@Nullable StoredSnapshot snapshot) {
    if (!sendPolicy.isSending() || !sender.hasSentAll()) {
      return;
    }
    if (snapshot != null
        && (buildRequest != null || snapshot.getManifest().getWeight() > peerSnapshotWeight)) {
      peerSnapshotWeight = snapshot.getManifest().getWeight();
      offers.offerOptionalSnapshot(snapshot);
    }
    buildRequest = null;
  }

  /** Sends whatever is due. The log must be durable. */
  void sendPending(long awaitedPosition, boolean holdFanOut) {
    exchange.sendPendingState();
    if (isActive()) {
      channel.getExchanges().sendPendingRequest(channel);
    }
    if (holdFanOut
        && !peerIsHost
        && !isServingJoin()
        && sender.hasAnnouncedEnd()
        && !confirmations.isReplyOwed()) {
      return;
    }
    if (trusted) {
      sendPolicy.sendItems(this, Math.max(awaitedPosition, joinTargetPosition));

      sender.sendPositions();
      filter.reviewRefusals(isCaughtUp(), receiver.getPeerPosition());
      refusedItems.update();
    } else if (provedPosition > 0 && sendPolicy.hasPeerHoldings()) {
      sender.sendItems(provedPosition, 0);
    }
  }

  void sendObjects() {
    server.sendObjects(ObjectPurpose.OPTIONAL_SNAPSHOT);
  }

  @Override
  public void handleMessage(SyncMessage message) {
    transferProgress.handleMessage(message);
    if (message.hasBatch()) {
      confirmations.recordPeerState(message.getBatch());
    }
    switch (message.getKindCase()) {
      case STATE -> exchange.handleState(message.getState());
      case FRONTIER_REQUEST -> exchange.sendFrontier(/* restart= */ false);
      case OBJECT_REQUEST -> server.handleRequest(message.getObjectRequest());
      default -> orderedMessages.addMessage(message);
    }
  }

  private void handleOrderedMessage(SyncMessage message) {
    switch (message.getKindCase()) {
      case BATCH -> handleBatch(message.getBatch());
      case SNAPSHOT_OFFER -> {
        if (message.getSnapshotOffer().getOptional() || !receiver.isAwaitingRestart()) {
          snapshotReceiver.handleOffer(message.getSnapshotOffer());
        }
      }
      case COMMIT_OFFER -> {
        if (!receiver.isAwaitingRestart()) {
          receiver.handleCommitOffer(message.getCommitOffer());
        }
      }
      case OBJECT_REPLY -> context.fetchScheduler.handleReply(channel, message.getObjectReply());
      case ANCESTOR_QUERY -> context.hiddenAncestors.handleQuery(this, message.getAncestorQuery());
      case DIGESTS -> context.digests.handleAnnouncement(this, message.getDigests());
      case BUILD_REQUEST -> buildRequest = peerIsHost ? message.getBuildRequest() : null;
      case USE_LIMIT -> context.limitedAdmissions.handleMessage(channel, message.getUseLimit());
      case COMMITS_REFUSED -> refusedItems.handleReport(message.getCommitsRefused());
      case HISTORY_REQUEST ->
          HistoryTransfer.answerRequest(context, this, message.getHistoryRequest());
      case HISTORY_REPLY -> context.history.handleReply(this, message.getHistoryReply());

      default -> {
        // A repeated handshake message, or a kind from a later release.
      }
    }
  }

  @Override
  public void handleClose() {
    context.sessions.remove(this);
    server.close();
    orderedMessages.releaseObjects();
    context.fetchScheduler.removePeer(channel);
  }

  /** Returns the other sessions with the same process of the peer. */
  private List<Session> listSiblings() {
    return context.sessions.stream()
        .filter(
            other ->
                other != this
                    && other.peer.equals(peer)
                    && other.getPeerInstance().equals(getPeerInstance()))
        .collect(Collectors.toList());
  }

  private void handleBatch(Batch batch) {

    boolean restartRequested = receiver.isAwaitingRestart() && !batch.getRestarted();
    boolean wasCaughtUp = isCaughtUp();

    receiver.handleBatch(batch);
    context.sources.recordBatch(this, batch);
    context.markTopologyChangedIf(isCaughtUp() != wasCaughtUp);
    if (isCaughtUp()
        && context.state.getGate().isRebuilding()
        && context.state.getMembership().canVouch(peer)) {
      context.state.getRewrite().markCaughtUp();
    }
    if (!receiver.isAwaitingRestart()) {
      if (!filter.hasRefused()) {
        confirmations.recordStoredBatch(batch, isActive());
        if (!wasCaughtUp && isCaughtUp() && hasEqualLog()) {
          context.progress.recordEqualLog(peer, batch.getPosition(), isActive());
        }
      }
    } else if (!restartRequested) {
      exchange.sendFrontier(/* restart= */ true);
    }
  }

  /** On a device that has caught up: returns whether the peer holds all of its log too. */
  private boolean hasEqualLog() {
    return !context.isHost()
        && context.isTrusted(peer)
        && sender.isHeldByPeerAfter(
            Math.max(
                confirmations.getPeerStoredPosition(),
                context.progress.getCursor(peer).getConfirmedPosition()));
  }
}
