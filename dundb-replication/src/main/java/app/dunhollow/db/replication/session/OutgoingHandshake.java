package app.dunhollow.db.replication.session;

import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Candidate;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.ChannelHandler;
import app.dunhollow.db.replication.channel.ChannelTable;
import app.dunhollow.db.replication.channel.DialBackoff;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.departure.RemovalNotice;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.proto.LogSummary;
import app.dunhollow.db.replication.proto.MembershipProof;
import app.dunhollow.db.replication.proto.ProofRequest;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.proto.SessionState;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.List;

/** The start of a sync stream that this machine opened, until the peer answers with its state. */
public final class OutgoingHandshake implements ChannelHandler {
  /** A stale summary is safe, but hides new entries from the peer and makes it resend others. */
  private static final long REFRESH_INTERVAL_MILLIS = 500;

  /** Covers the first attempt over UDP and over TCP at 900 ms. */
  private static final long FIRST_ATTEMPT_MILLIS = 2_500;

  private final ReplicaState state;
  private final EventLoop loop;
  private final DialBackoff backoff;
  private final SyncSessionTable sessions;
  private final DialTable dials;
  private final SessionFactory sessionFactory;
  private final Durability durability;
  private final LogSummarizer summarizer;
  private final Endpoint peer;
  private final Route route;
  private final DialPriority priority;
  private final Channel channel;
  private final long startMillis;

  private volatile SyncMessage openingMessage;

  private long describedLogEnd;
  private long refreshMillis;
  private boolean proofSent;

  public OutgoingHandshake(
      ReplicaState state,
      EventLoop loop,
      ChannelTable channels,
      DialBackoff backoff,
      SyncSessionTable sessions,
      DialTable dials,
      SessionFactory sessionFactory,
      Durability durability,
      LogSummarizer summarizer,
      Candidate candidate,
      Route route) {
    this.state = state;
    this.loop = loop;
    this.backoff = backoff;
    this.sessions = sessions;
    this.dials = dials;
    this.sessionFactory = sessionFactory;
    this.durability = durability;
    this.summarizer = summarizer;
    this.peer = candidate.endpoint();
    this.route = route;
    priority = candidate.priority();
    startMillis = loop.getNowMillis();

    openingMessage = createOpeningMessage();

    // The peer answers an active opening with all that this machine has missed.
    boolean expectsBacklog = route.getActive() && priority == DialPriority.NORMAL;
    channel =
        channels.dial(
            this,
            expectsBacklog ? new Candidate(peer, DialPriority.HIGH) : candidate,
            () -> openingMessage);
  }

  public Endpoint getPeer() {
    return peer;
  }

  public DialPriority getPriority() {
    return priority;
  }

  public boolean isActive() {
    return route.getActive();
  }

  public Channel getChannel() {
    return channel;
  }

  /** Returns whether the opening message is active, and its first attempt may still be answered. */
  boolean isFirstActiveAttempt() {
    return route.getActive() && !channel.hasDialFailed() && isFirstAttempt();
  }

  public void refreshOpeningMessage() {
    if ((state.getLog().getEnd() != describedLogEnd && loop.pollDeadline(refreshMillis))
        || (!openingMessage.getState().getSummary().hasFrontierHash() && sendsOnlyHash())) {
      openingMessage = createOpeningMessage();
    }
  }

  @Override
  public void handleMessage(SyncMessage message) {
    if (message.hasState()) {
      dials.remove(peer.id());
      backoff.recordAnswer(peer.id());
      SyncSession session =
          sessionFactory.startSession(channel, route, message.getState().getRoute());
      session.getExchange().recordOpeningState(openingMessage.getState());
      session.handleMessage(message);
    } else if (message.hasProofRequest()) {

      handleProofRequest(message.getProofRequest());
    }
  }

  @Override
  public void handleClose() {
    dials.remove(peer.id());
    // A member that has forgotten the group closes every stream. If it joins again, it dials.
    if (channel.wasClosedByPeer() && !proofSent && !state.getMembership().isHost(peer.id())) {
      backoff.recordUnansweredStream(peer.id());
    }
  }

  private boolean isFirstAttempt() {
    return !loop.pollDeadline(startMillis + FIRST_ATTEMPT_MILLIS);
  }

  private void handleProofRequest(ProofRequest request) {
    if (RemovalNotice.applyEvidence(request, state, durability, peer.id())) {
      return;
    }
    // Anyone can name a machine in an invitation, and a host of other groups must not store this
    // one.
    if (!state.isTrusted(peer.id())) {
      backoff.recordUnansweredStream(peer.id());
      channel.close();
      return;
    }
    proofSent = true;
    MembershipProof last =
        MembershipProof.newBuilder()
            .setFounding(state.getMembership().getFounding().toByteString())
            .build();
    for (List<ByteString> entries :
        LogSender.splitEntries(
            new DepartureDelay(state, durability).listControlItemsBeforeDeparture())) {
      channel.sendMessage(
          SyncMessage.newBuilder().setProof(last.toBuilder().addAllEntries(entries).setMore(true)));
    }
    channel.sendMessage(
        SyncMessage.newBuilder()
            .setProof(last.toBuilder().setSummary(summarizer.describeForOlderPeer(peer.id()))));
  }

  private LogSummary.Builder describeSummary() {
    if (route.getActive()) {
      return summarizer.describeChanges(peer.id());
    }
    return sendsOnlyHash()
        ? summarizer.describeByHash()
        : summarizer.createCompactSummary(peer.id());
  }

  /**
   * A fallback gets only a hash, so that it does not repeat the backlog that the expected upstream
   * sends after an outage. Directly after a fault there is little backlog, and no time to spare.
   */
  private boolean sendsOnlyHash() {
    return (isFallbackHost() || isFallbackMember())
        && (summarizer.isStarting() || !summarizer.isFrontierSmall() || !isFirstAttempt());
  }

  /** The upstream in {@link #route} may have been lost since the dial began. */
  private boolean isFallbackHost() {
    return !route.getActive()
        && (route.getUpstream().isEmpty() || sessions.getDefaultRoute().getUpstream().isEmpty())
        && state.getMembership().isHost(peer.id());
  }

  /** After a heal, a host normally answers first, and ends the search for members. */
  private boolean isFallbackMember() {
    return priority.isLow()
        && route.getUpstream().isEmpty()
        && !state.getMembership().getHosts().isEmpty();
  }

  private SyncMessage createOpeningMessage() {
    describedLogEnd = state.getLog().getEnd();
    refreshMillis = loop.getNowMillis() + REFRESH_INTERVAL_MILLIS;
    SessionState.Builder opening =
        SessionState.newBuilder().setRoute(route).setSummary(describeSummary());
    if ((!durability.getCursors().getCursor(peer.id()).hasReceived()
            && (state.isHost() || route.getActive() || durability.getUnreplicatedEnd() > 0))
        && state.getMembership().isHost(peer.id())) {
      opening.setFounding(state.getMembership().getFounding().toByteString());
    }
    // A root that finds another tree would otherwise receive its backlog from every member.
    if (priority.isLow() && state.getMembership().getHosts().isEmpty()) {
      opening.setReceiveLimit(0);
    }
    return SyncMessage.newBuilder().setState(opening).build();
  }
}
