package app.dunhollow.db.replication.session;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.ChannelHandler;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.channel.SessionHandover;
import app.dunhollow.db.replication.fetch.FetchScheduler;
import app.dunhollow.db.replication.fetch.ObjectServer;
import app.dunhollow.db.replication.fetch.OfferSender;
import app.dunhollow.db.replication.fetch.OrderedMessages;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.progress.PeerCursors;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.proto.ObjectPurpose;
import app.dunhollow.db.replication.proto.RangeOffer;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A symmetric sync session with one peer. While either side marks it active, both push their logs.
 * A passive session exchanges only routes, and is ready to take over.
 */
public final class SyncSession implements ChannelHandler {

  /** The route of a joiner, which announces none until it has synced. */
  public static final Route ACTIVE_ROUTE =
      Route.newBuilder().setNeeded(true).setActive(true).build();

  /** One round trip at 900 ms. */
  private static final long CONFIRMATION_MILLIS = 2_000;

  /** Covers the reply to a digest announcement, and the sharing of a snapshot in a classroom. */
  private static final long COMPONENT_HOLD_MILLIS = 60_000;

  /** The parts of a session that send this machine's log. */
  public record Sending(
      LogSender log,
      SendPolicy policy,
      OfferSender offers,
      ObjectServer server,
      Confirmations confirmations,
      RefusedItems refusedItems) {}

  /** The parts of a session that receive the peer's log. */
  public record Receiving(
      OrderedMessages messages, LogReceiver log, SnapshotReceiver snapshots, CommitFilter filter) {}

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final PeerCursors cursors;
  private final FetchScheduler fetchScheduler;
  private final BacklogScheduler backlogs;
  private final List<SyncComponent> components;
  private final Channel channel;
  private final MachineId peer;
  private final Confirmations confirmations;
  private final ObjectServer server;
  private final OptionalSnapshots optionalSnapshots;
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

  /** The peer's own log has ended its membership, so a new admission may follow in that log. */
  private boolean removedByOwnLog;

  private boolean peerIsHost;
  private boolean peerRefusedCommits;

  /** Until then, a component may keep state for a message of this session. */
  private long componentHoldMillis = Long.MIN_VALUE;

  private final TransferProgress transferProgress = new TransferProgress();

  /** On a donor: the end of the log when it accepted the peer's join. */
  private long joinTargetPosition;

  /** The position of the peer's latest offer. */
  private long offeredPosition;

  /** Takes over {@code channel}, on which this side has announced {@code route}. */
  public SyncSession(
      ReplicaState state,
      EventLoop loop,
      SyncSessionTable sessions,
      Durability durability,
      FetchScheduler fetchScheduler,
      BacklogScheduler backlogs,
      Channel channel,
      Sending sending,
      Receiving receiving,
      Function<SyncSession, StateExchange> createExchange,
      List<SyncComponent> components) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    cursors = durability.getCursors();
    this.fetchScheduler = fetchScheduler;
    this.backlogs = backlogs;
    this.channel = channel;
    this.components = components;
    peer = channel.getPeer();
    startMillis = loop.getNowMillis();
    confirmations = sending.confirmations();
    server = sending.server();
    optionalSnapshots = new OptionalSnapshots(channel, sending);
    sender = sending.log();
    sendPolicy = sending.policy();
    orderedMessages = receiving.messages();
    filter = receiving.filter();
    snapshotReceiver = receiving.snapshots();
    snapshotReceiver.setPeerRemovalListener(() -> removedByOwnLog = true);
    receiver = receiving.log();
    refusedItems = sending.refusedItems();
    exchange = createExchange.apply(this);
    orderedMessages.setHandler(this::handleOrderedMessage);
    channel.setHandler(this);
    channel.getStream().markAuthorized();
  }

  public MachineId getPeer() {
    return peer;
  }

  public PeerInstance getPeerInstance() {
    return new PeerInstance(peer, getPeerRoute().getInstance());
  }

  /**
   * Returns the peer if it is a present host, else the present host that it syncs with, or null.
   */
  public @Nullable MachineId findPeerHost() {
    ByteString upstream = getPeerRoute().getUpstream();
    MachineId host = upstream.size() == MachineId.LENGTH ? new MachineId(upstream) : peer;
    return state.getMembership().isHost(host) ? host : null;
  }

  public Channel getChannel() {
    return channel;
  }

  public TransferProgress getTransferProgress() {
    return transferProgress;
  }

  public LogSender getSender() {
    return sender;
  }

  public Confirmations getConfirmations() {
    return confirmations;
  }

  public StateExchange getExchange() {
    return exchange;
  }

  public ObjectServer getObjectServer() {
    return server;
  }

  public OptionalSnapshots getOptionalSnapshots() {
    return optionalSnapshots;
  }

  SendPolicy getSendPolicy() {
    return sendPolicy;
  }

  public Route getRoute() {
    return exchange.getRoute();
  }

  public Route getPeerRoute() {
    return exchange.getPeerRoute();
  }

  public long getStartMillis() {
    return startMillis;
  }

  /** Returns whether the peer is a host or member by the stored control records. */
  public boolean isTrusted() {
    return trusted;
  }

  /** Returns whether the topology may rely on this session. */
  public boolean isUsable() {
    return trusted && channel.isBidirectional();
  }

  /** Returns whether this session is usable, and shows no sign of a cut. */
  public boolean isResponsive() {
    return isUsable() && !channel.isStalled();
  }

  /** Returns whether this session is too new to have shown that both directions work. */
  public boolean isAwaitingConfirmation() {
    return !loop.pollDeadline(startMillis + CONFIRMATION_MILLIS);
  }

  public boolean isPeerHost() {
    return peerIsHost;
  }

  /** Returns whether the peer is a host that reaches a majority of the hosts. */
  public boolean isHostWithMajority() {
    return state.hasFounding()
        && state.getMembership().isHost(peer)
        && 2 * getPeerRoute().getUnreachableHostsCount() < state.getMembership().getHosts().size();
  }

  public boolean isActive() {
    return getRoute().getActive() || getPeerRoute().getActive();
  }

  /** Returns whether this machine needs the peer's whole log to be caught up. */
  public boolean isSource() {
    // A joiner sends no batch while its gate is closed, even if it holds the target.
    boolean joining =
        isServingJoin() || (joinTargetPosition > 0 && receiver.getPeerPosition() == 0);
    return isActive()
        && trusted
        && !joining
        && !channel.isSuspected()
        && (channel.isBidirectional() || isOnlyActivePeerBlocked());
  }

  /** A blocked peer stays a source while no other exists, so that the status names it. */
  private boolean isOnlyActivePeerBlocked() {
    return channel.isPeerBlocked()
        && sessions.stream().noneMatch(other -> other.isActive() && other.isUsable());
  }

  public boolean isCaughtUp() {
    return receiver.isCaughtUp()
        && !orderedMessages.isWaiting()
        && getReceivedPosition() >= offeredPosition;
  }

  /** Returns the prefix of the peer's log that has been stored or refused. */
  long getReceivedPosition() {
    return receiver.getPeerPosition();
  }

  long getWaitingBytes() {
    return orderedMessages.getHeldBytes();
  }

  /** Continues after {@link BacklogScheduler#tryAwaitAssumptions}, in a later task. */
  void resumeBatches() {
    channel.queueTask(orderedMessages::resume);
  }

  /** Returns whether the peer has named an entry that this machine lacks and would accept. */
  public boolean hasNamedMissingEntry() {
    Membership membership = state.getMembership();
    return sender.getUnknownPeerTips().stream()
        .anyMatch(
            tip ->
                !state.getAncestry().mayContainEntry(tip)
                    && (membership.isTrustedForwarder(peer)
                        || membership.isWriter(tip.chain().author())));
  }

  /** Returns how many parts of commits and snapshots this session has sent. */
  public long getSentObjectCount() {
    return server.getSentObjectCount();
  }

  public boolean isDownloadingOptionalSnapshot() {
    return snapshotReceiver.hasOptionalDownload() && !channel.isSuspected();
  }

  /** Returns whether the peer has offered commits that this machine did not store. */
  public boolean hasRefusedCommits() {
    return filter.hasRefused();
  }

  public @Nullable ReplicaError findSnapshotError() {
    return filter.findSnapshotError();
  }

  public boolean isServingJoin() {
    return confirmations.getPeerStoredPosition() < joinTargetPosition;
  }

  /** Records that the peer has proved its membership against all records of the present log. */
  public void markMembershipProved(Membership proof) {
    sender.getDeletedValues().recordProof(proof);
    sendPolicy.recordMembershipProof();
  }

  public void markJoinTarget() {
    joinTargetPosition = state.getLog().getEnd();
  }

  /** Sends nothing after the join's target until the peer has its snapshot. */
  public void postponeLaterEntries() {
    sendPolicy.limitDuringDownload(joinTargetPosition);
  }

  /** Reevaluates the peer's membership, and ends the session if the peer has none. */
  public void updateTrust() {
    if (trusted && trustVersion == state.getMembershipVersion()) {
      return;
    }
    trustVersion = state.getMembershipVersion();
    boolean wasTrusted = trusted;
    trusted = state.isTrusted(peer);
    peerIsHost = trusted && sessions.isHost(peer);
    confirmations.handleRoleChange();
    // A peer that proved its membership may push until its admission has arrived in order.
    if (!trusted
        && state.canSync()
        && ((wasTrusted && (!removedByOwnLog || isCaughtUp()))
            || (isCaughtUp() && sessions.getDeliveryPosition(peer) == 0))) {
      if (removedByOwnLog) {
        // The peer may be unable to dial this machine, which never dials a former member.
        sender.sendConfirmation();
      }
      channel.close();
    }
    removedByOwnLog &= !trusted;
  }

  /** Returns whether the peer has refused a commit, and so confirms no further position. */
  boolean hasPeerRefusedCommits() {
    return peerRefusedCommits;
  }

  public RefusedItems getRefusedItems() {
    return refusedItems;
  }

  /** On a host: returns null unless this is a device's session in which only batches are due. */
  public @Nullable SessionHandover createHandover() {
    boolean ordinary =
        state.getMembership().getRole(peer) != null
            && !peerIsHost
            && getPeerRoute().getNeeded()
            && getRoute().toBuilder()
                    .clearUnreachableHosts()
                    .clearConnectedPeers()
                    .build()
                    .getSerializedSize()
                == 0
            && (isActive()
                ? sendPolicy.isSending() && !sendPolicy.isPeerPulling() && !exchange.isPulling()
                : isDormant())
            && !peerRefusedCommits
            && !filter.hasRefused()
            && !optionalSnapshots.isAwaitingBuild()
            && componentHoldMillis != Long.MAX_VALUE
            && loop.pollDeadline(componentHoldMillis);
    boolean quiet =
        channel.canDetach()
            && (!isActive() || (isCaughtUp() && sender.hasAnnouncedAll()))
            && !isServingJoin()
            && !server.hasAnyTransfer()
            && !snapshotReceiver.hasOptionalDownload();
    if (!ordinary || !quiet) {
      return null;
    }
    return new SessionHandover(
        channel.getStream(),
        getRoute(),
        SessionHandover.createOpening(
            getPeerRoute(),
            state.getLog().getPrefix(),
            confirmations.getSentStoredPosition(),
            channel.getPeerFeatures(),
            channel.getExchanges().getReplies().getPeerNumber()),
        isCaughtUp() ? confirmations.describePeerBatch(receiver.getPeerPrefix()) : null,
        /* answered= */ true,
        channel.isBidirectional(),
        channel.isStalled());
  }

  /** Returns whether no transfer or confirmation of this passive session is under way. */
  private boolean isDormant() {
    return sender.isReplaceable()
        && !receiver.isAwaitingRestart()
        && !snapshotReceiver.hasStagedControls()
        && !orderedMessages.isWaiting()
        && !confirmations.hasPendingConfirmation();
  }

  /** Sends whatever is due. The log must be durable. */
  public void sendPending(long awaitedPosition, boolean holdFanOut) {
    exchange.sendPendingState();
    if (isActive()) {
      channel.getExchanges().sendPendingRequest(channel);
    }
    if (holdFanOut && sendPolicy.canHoldFanOut(this)) {
      return;
    }
    if (trusted) {
      sendPolicy.sendItems(this, Math.max(awaitedPosition, joinTargetPosition));

      sender.sendPositions();
      filter.reviewRefusals(isCaughtUp(), receiver.getPeerPosition());
      refusedItems.reviewItems(getPeerInstance());
    } else {
      sendPolicy.sendToUntrustedPeer(this);
    }
  }

  public void sendObjects() {
    server.sendObjects(ObjectPurpose.OPTIONAL_SNAPSHOT);
  }

  @Override
  public void handleMessage(SyncMessage message) {
    sessions.resumeSession(this);
    transferProgress.handleMessage(message);

    if (message.hasBatch()) {
      confirmations.recordPeerState(message.getBatch());
    }
    switch (message.getKindCase()) {
      case STATE -> exchange.handleState(message.getState());
      case RANGE_OFFER -> handleRangeOffer(message.getRangeOffer());
      case RANGE_REQUEST -> sendPolicy.handleRequest(message.getRangeRequest());
      case FRONTIER_REQUEST -> exchange.sendFrontier(/* restart= */ false);
      case OBJECT_REQUEST -> server.handleRequest(message.getObjectRequest());
      case LOCAL_PEERS -> components.forEach(component -> component.handleMessage(this, message));
      default -> {
        if (!state.getGate().isSendOnly() || message.hasCommitsRefused()) {
          orderedMessages.addMessage(message);
        }
      }
    }
  }

  private void handleOrderedMessage(SyncMessage message) {
    switch (message.getKindCase()) {
      case BATCH -> {
        if (!receiver.discardsBatch(message.getBatch())
            && backlogs.tryAwaitAssumptions(this, message.getBatch())) {
          orderedMessages.deferMessage(message);

        } else {
          handleBatch(message.getBatch());
        }
      }
      case SNAPSHOT_OFFER -> {
        optionalSnapshots.recordOffer(message.getSnapshotOffer());
        if (message.getSnapshotOffer().getOptional() || !receiver.isAwaitingRestart()) {
          snapshotReceiver.handleOffer(message.getSnapshotOffer());
        }
      }
      case COMMIT_OFFER -> {
        if (!receiver.isAwaitingRestart()) {
          receiver.handleCommitOffer(message.getCommitOffer());
        }
      }
      case OBJECT_REPLY -> fetchScheduler.handleReply(channel, message.getObjectReply());
      case BUILD_REQUEST ->
          optionalSnapshots.setBuildRequest(peerIsHost ? message.getBuildRequest() : null);
      case COMMITS_REFUSED -> {
        peerRefusedCommits = true;
        refusedItems.handleReport(message.getCommitsRefused());
      }

      default -> {
        if (message.getKindCase() != SyncMessage.KindCase.KIND_NOT_SET
            && !message.hasLevelQuery()) {
          componentHoldMillis =
              Math.max(
                  componentHoldMillis,
                  message.hasReplayRequest()
                      ? Long.MAX_VALUE
                      : loop.getNowMillis() + COMPONENT_HOLD_MILLIS);
        }
        // No component handles a repeated handshake message, or a kind from a later release.
        for (SyncComponent component : components) {
          component.handleMessage(this, message);
        }
      }
    }
  }

  /**
   * A joiner asks other donors meanwhile. A device's quiet session with a host is {@linkplain
   * SyncSessionTable#suspendSession suspended}. Any other session starts anew.
   */
  @Override
  public boolean outlastsOutage() {
    return isJoinTransfer()
        || (!state.isHost()
            && peerIsHost
            && channel.getStream().isResumable()
            && getRoute().getActive()
            && isCaughtUp()
            && !channel.isPeerBlocked()
            && !server.hasAnyTransfer()
            && !snapshotReceiver.hasOptionalDownload());
  }

  @Override
  public void handleSuspicionChange() {
    if (!channel.isSuspected()) {
      sessions.resumeSession(this);
    } else if (!isJoinTransfer()) {
      sessions.suspendSession(this);
    }
  }

  boolean isJoinTransfer() {
    return state.getGate().getPhase() == GateRecord.Phase.JOINING || isServingJoin();
  }

  @Override
  public void handleClose() {
    sessions.remove(this);

    server.close();
    orderedMessages.releaseObjects();
    fetchScheduler.removePeer(channel);
  }

  private void handleRangeOffer(RangeOffer offer) {
    if (state.canSync() && state.isTrusted(peer)) {
      offeredPosition = offer.getPosition();
      backlogs.handleOffer(this, offer);
      loop.markTopologyChanged();
    }
  }

  private void handleBatch(Batch batch) {

    boolean restartRequested = receiver.discardsBatch(batch);
    boolean wasCaughtUp = isCaughtUp();

    boolean wasMember = batch.getEntriesCount() > 0 && state.isTrusted(peer);
    receiver.handleBatch(batch);
    removedByOwnLog |= wasMember && !state.isTrusted(peer);
    if (receiver.isCaughtUp()) {
      confirmations.recordCaughtUp(batch);
    }
    loop.markTopologyChangedIf(isCaughtUp() != wasCaughtUp);
    if (isCaughtUp()
        && state.getGate().isRebuilding()
        && state.getMembership().isTrustedForwarder(peer)) {
      state.getRewrite().markCaughtUp();
    }
    if (!receiver.isAwaitingRestart()) {
      if (!filter.hasRefused()) {
        confirmations.recordStoredBatch(batch, isActive());
        // A host does not confirm what it has sent itself.
        if ((!wasCaughtUp || peerIsHost) && isCaughtUp() && hasEqualLog()) {
          cursors.recordEqualLog(peer, batch.getPosition(), isActive());
        }
      }
    } else if (!restartRequested) {
      exchange.sendFrontier(/* restart= */ true);
      backlogs.recordRestart(this);
    }
  }

  /** On a device that has caught up: returns whether the peer holds all of its log too. */
  private boolean hasEqualLog() {
    return !state.isHost()
        && state.isTrusted(peer)
        && sender.isHeldByPeerAfter(
            Math.max(
                confirmations.getPeerStoredPosition(),
                cursors.getCursor(peer).getConfirmedPosition()));
  }
}
