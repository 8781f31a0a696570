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

  /** The padding of a first attempt has room for this many tips. */
  private static final int MAX_FIRST_TIP_COUNT = 48;

  /** This many tips fit one packet. */
  private static final int MAX_LATER_TIP_COUNT = 8;

  private final ReplicaState state;
  private final EventLoop loop;
  private final DialBackoff backoff;
  private final DialTable dials;
  private final SessionFactory sessionFactory;
  private final Durability durability;
  private final LogSummarizer summarizer;
  private final Endpoint peer;
  private final Route route;
  private final boolean expectedSource;
  private final DialPriority priority;
  private final Channel channel;
  private final long startMillis;
  private final long firstSnapshotWeight;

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
      boolean expectedSource) {
    this.state = state;
    this.loop = loop;
    this.backoff = backoff;
    this.dials = dials;
    this.sessionFactory = sessionFactory;
    this.durability = durability;
    this.summarizer = summarizer;
    this.peer = candidate.endpoint();
    this.expectedSource = expectedSource;
    route = sessions.createRoute(true, true);
    priority = candidate.priority();
    startMillis = loop.getNowMillis();
    firstSnapshotWeight = state.getSnapshots().getCurrentWeight();

    openingMessage = createOpeningMessage();

    boolean expectsBacklog = expectedSource && priority == DialPriority.NORMAL;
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

  /** Returns whether a member, which did not know this machine, has been sent the proof. */
  public boolean isProvingToMember() {
    return proofSent && state.getMembership().getRole(peer.id()) != null;
  }

  public Channel getChannel() {
    return channel;
  }

  /**
   * Returns whether the peer answers with all that this machine has missed, if it is reachable.
   * After the first attempt, another member is as likely to answer first as this one.
   */
  boolean expectsPush() {
    return expectedSource
        && (state.getMembership().getRole(peer.id()) == null
            || state.getMembership().getDevices().size() <= 2
            || isFirstAttempt());
  }

  long getStartMillis() {
    return startMillis;
  }

  public void refreshOpeningMessage() {
    if ((state.getLog().getEnd() != describedLogEnd && loop.pollDeadline(refreshMillis))
        || openingMessage.getState().getSummary().getTipsCount() > getMaxTipCount()
        || openingMessage.getState().getPullsBacklog() == expectsPush()) {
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
      session.getExchange().recordOpeningState(openingMessage.getState(), firstSnapshotWeight);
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
        EntryBatches.splitEntries(
            new DepartureDelay(state, durability).listControlItemsBeforeDeparture())) {
      channel.sendMessage(
          SyncMessage.newBuilder().setProof(last.toBuilder().addAllEntries(entries).setMore(true)));
    }
    channel.sendMessage(
        SyncMessage.newBuilder()
            .setProof(last.toBuilder().setSummary(summarizer.describeForOlderPeer(peer.id()))));
  }

  /** A hash instead of the tips costs a round trip if the peer's log differs. */
  private LogSummary.Builder describeSummary() {
    LogSummary.Builder changes = summarizer.describeChanges(peer.id());
    return changes.getTipsCount() <= getMaxTipCount() ? changes : summarizer.describeByHash();
  }

  /**
   * Directly after a fault there is no time to spare. Later attempts are many, and a fallback host
   * must not repeat what the expected one sends after an outage.
   */
  private int getMaxTipCount() {
    if (state.isHost() || state.getMembership().getRole(peer.id()) == null) {
      if (expectedSource) {
        return Integer.MAX_VALUE;
      }
      return !summarizer.isStarting() && isFirstAttempt() ? MAX_FIRST_TIP_COUNT : -1;
    }
    if (!priority.isLow() && isFirstAttempt()) {
      return MAX_FIRST_TIP_COUNT;
    }
    boolean worthListing =
        durability.getUnreplicatedEnd() > 0
            || state.getAncestry().getTipCount() <= MAX_LATER_TIP_COUNT;
    return worthListing && priority != DialPriority.IDLE ? MAX_LATER_TIP_COUNT : 0;
  }

  private SyncMessage createOpeningMessage() {
    describedLogEnd = state.getLog().getEnd();
    refreshMillis = loop.getNowMillis() + REFRESH_INTERVAL_MILLIS;
    SessionState.Builder opening =
        SessionState.newBuilder()
            .setRoute(route)
            .setSummary(describeSummary())
            .setPullsBacklog(!expectsPush());
    if ((!durability.getCursors().getCursor(peer.id()).hasReceived()
            && (expectedSource || durability.getUnreplicatedEnd() > 0))
        && state.getMembership().isHost(peer.id())) {
      opening.setFounding(state.getMembership().getFounding().toByteString());
    }

    return SyncMessage.newBuilder().setState(opening).build();
  }
}
