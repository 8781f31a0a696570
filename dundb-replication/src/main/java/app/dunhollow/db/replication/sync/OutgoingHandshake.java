package app.dunhollow.db.replication.sync;

import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.proto.Holdings;
import app.dunhollow.db.replication.proto.MembershipProof;
import app.dunhollow.db.replication.proto.ProofRequest;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.proto.SessionState;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.List;

/** The start of a sync stream that this machine opened, until the peer answers with its state. */
final class OutgoingHandshake implements ChannelHandler {
  /** Three round trips at 900 ms, if the stream moves to a connection that the peer opened. */
  static final long SLOWEST_ANSWER_MILLIS = 5_500;

  /** Stale holdings are safe, but hide new entries from the peer and make it resend others. */
  private static final long REFRESH_INTERVAL_MILLIS = 500;

  /** Covers the first attempt over UDP and over TCP at 900 ms. */
  private static final long FAILOVER_MILLIS = 2_500;

  private static final long INITIAL_BACKOFF_MILLIS = 250;
  private static final int MAX_BACKOFF_EXPONENT = 8;

  private final SyncContext context;
  private final ReplicaState state;
  private final Endpoint peer;
  private final Route route;
  private final DialPriority priority;
  private final Channel channel;
  private final long startMillis;

  private volatile SyncMessage openingMessage;
  private long describedLogEnd;
  private long refreshMillis;

  OutgoingHandshake(SyncContext context, Candidate candidate, Route route) {
    this.context = context;
    this.state = context.state;
    this.peer = candidate.endpoint();
    this.route = route;
    priority = candidate.priority();
    startMillis = context.getNowMillis();

    openingMessage = createOpeningMessage();
    channel = new Channel(context.executor);
    channel.setHandler(this);
    // The peer answers an active opening with all that this machine has missed.
    boolean expectsBacklog = route.getActive() && priority == DialPriority.NORMAL;
    channel.dial(
        context,
        expectsBacklog ? new Candidate(peer, DialPriority.HIGH) : candidate,
        () -> openingMessage);
  }

  Endpoint getPeer() {
    return peer;
  }

  boolean isActive() {
    return route.getActive();
  }

  Channel getChannel() {
    return channel;
  }

  /** Returns whether the opening message is active, and its first attempt may still be answered. */
  boolean isFirstActiveAttempt() {
    return route.getActive()
        && !channel.hasDialFailed()
        && context.getNowMillis() - startMillis < SLOWEST_ANSWER_MILLIS;
  }

  void refreshOpeningMessage() {
    if ((state.getLog().getEnd() != describedLogEnd && context.isDue(refreshMillis))
        || (!openingMessage.getState().getHoldings().hasFrontierHash() && sendsOnlyHash())) {
      openingMessage = createOpeningMessage();
    }
  }

  @Override
  public void handleMessage(SyncMessage message) {
    if (message.hasState()) {
      context.dials.remove(peer.id());
      context.unansweredStreamCounts.remove(peer.id());
      Session session = new Session(context, channel, route, message.getState().getRoute());
      session.getExchange().recordOpeningState(openingMessage.getState());
      session.handleMessage(message);
    } else if (message.hasProofRequest()) {
      handleProofRequest(message.getProofRequest());
    }
  }

  @Override
  public void handleClose() {
    context.dials.remove(peer.id());
    // A member that has forgotten the group closes every stream. If it joins again, it dials.
    if (channel.wasClosedByPeer() && !state.getMembership().isHost(peer.id())) {
      int streamCount = context.unansweredStreamCounts.merge(peer.id(), 1, Integer::sum);
      context.postponeDial(
          peer.id(), INITIAL_BACKOFF_MILLIS << Math.min(streamCount, MAX_BACKOFF_EXPONENT));
    }
  }

  private void handleProofRequest(ProofRequest request) {
    if (RemovalNotice.applyEvidence(request, context, peer.id())) {
      return;
    }
    MembershipProof last =
        MembershipProof.newBuilder()
            .setFounding(state.getMembership().getFounding().toByteString())
            .build();
    for (List<ByteString> entries : LogSender.splitEntries(state.getLog().readControlItems())) {
      channel.sendMessage(
          SyncMessage.newBuilder().setProof(last.toBuilder().addAllEntries(entries).setMore(true)));
    }
    channel.sendMessage(
        SyncMessage.newBuilder()
            .setProof(
                last.toBuilder().setHoldings(context.holdings.describeForOlderPeer(peer.id()))));
  }

  private Holdings.Builder describeHoldings() {
    if (route.getActive()) {
      return context.holdings.describeChanges(peer.id());
    }
    return sendsOnlyHash()
        ? context.holdings.describeByHash()
        : context.holdings.describeBriefly(peer.id());
  }

  /**
   * A fallback gets only a hash, so that it does not repeat the backlog that the expected upstream
   * sends after an outage. Directly after a fault there is little backlog, and no time to spare.
   */
  private boolean sendsOnlyHash() {
    return (isFallbackHost() || isFallbackMember())
        && (context.holdings.isStarting()
            || !context.holdings.isFrontierSmall()
            || context.isDue(startMillis + FAILOVER_MILLIS));
  }

  /** The upstream in {@link #route} may have been lost since the dial began. */
  private boolean isFallbackHost() {
    return !route.getActive()
        && (route.getUpstream().isEmpty() || context.defaultRoute.getUpstream().isEmpty())
        && state.getMembership().isHost(peer.id());
  }

  /** After a heal, a host normally answers first, and ends the search for members. */
  private boolean isFallbackMember() {
    return priority == DialPriority.LOW
        && route.getUpstream().isEmpty()
        && !state.getMembership().getHosts().isEmpty();
  }

  private SyncMessage createOpeningMessage() {
    describedLogEnd = state.getLog().getEnd();
    refreshMillis = context.getNowMillis() + REFRESH_INTERVAL_MILLIS;
    SessionState.Builder opening =
        SessionState.newBuilder().setRoute(route).setHoldings(describeHoldings());
    if ((!context.progress.getCursor(peer.id()).hasReceived()
            && (context.isHost() || route.getActive() || context.progress.getUnreplicatedEnd() > 0))
        && state.getMembership().isHost(peer.id())) {
      opening.setFounding(state.getMembership().getFounding().toByteString());
    }
    // A root that finds another tree would otherwise receive its backlog from every member.
    if (priority == DialPriority.LOW && state.getMembership().getHosts().isEmpty()) {
      opening.setReceiveLimit(0);
    }
    return SyncMessage.newBuilder().setState(opening).build();
  }
}
