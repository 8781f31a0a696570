package app.dunhollow.db.replication.session;

import static app.dunhollow.db.replication.session.SendPolicy.NO_LIMIT;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.expiry.ExpiryClock;
import app.dunhollow.db.replication.expiry.FleetTimeExchange;
import app.dunhollow.db.replication.progress.PeerCursors;
import app.dunhollow.db.replication.proto.FrontierRequest;
import app.dunhollow.db.replication.proto.LogSummary;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.proto.SessionState;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.quota.HostQuota;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.state.SnapshotRequirement;
import org.jspecify.annotations.Nullable;

/**
 * Sends and handles the {@code SessionState} messages of one session: routes, summaries and limits.
 */
public final class StateExchange {
  private final ReplicaState replicaState;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final DialTable dials;
  private final PeerCursors cursors;
  private final LogSummarizer summarizer;
  private final HostQuota quota;
  private final BacklogSources sources;
  private final SyncSession session;
  private final LogReceiver receiver;
  private final SendPolicy sendPolicy;
  private final FleetTimeExchange fleetTime;
  private final boolean peerRootAtStart;
  private Route route;
  private Route peerRoute;
  private boolean hashMismatch;
  private boolean tipsRequested;
  private long snapshotWeight;

  /** See {@code SessionState.receive_limit}. */
  private long receiveLimit = NO_LIMIT;

  private long announcedReceiveLimit = NO_LIMIT;

  public StateExchange(
      ReplicaState replicaState,
      EventLoop loop,
      SyncSessionTable sessions,
      DialTable dials,
      PeerCursors cursors,
      LogSummarizer summarizer,
      HostQuota quota,
      BacklogSources sources,
      ExpiryClock expiryClock,
      SyncSession session,
      LogReceiver receiver,
      Route route,
      Route peerRoute) {
    this.replicaState = replicaState;
    this.loop = loop;
    this.sessions = sessions;
    this.dials = dials;
    this.cursors = cursors;
    this.summarizer = summarizer;
    this.quota = quota;
    this.sources = sources;
    this.session = session;
    this.receiver = receiver;
    this.route = route;
    this.peerRoute = peerRoute;
    peerRootAtStart = peerRoute.getUpstream().isEmpty();
    sendPolicy = session.getSendPolicy();
    snapshotWeight = replicaState.getSnapshots().getCurrentWeight();
    fleetTime = new FleetTimeExchange(replicaState, expiryClock, session.getChannel());
  }

  public Route getRoute() {
    return route;
  }

  public Route getPeerRoute() {
    return peerRoute;
  }

  boolean wasPeerRootAtStart() {
    return peerRootAtStart;
  }

  /** Announces {@code newRoute}, or ends the session if neither side needs it. */
  public void setRoute(Route newRoute) {
    if (!newRoute.getNeeded() && !peerRoute.getNeeded()) {
      session.getChannel().close();
    } else if (!newRoute.equals(route)) {
      boolean activated = newRoute.getActive() && !route.getActive();
      boolean reopened =
          hasOtherPaths(route, newRoute)
              && sendPolicy.reopenRedundancyWindow()
              && !sendPolicy.isSending();
      // A host does not use the upstream of a device.
      boolean relevant =
          !session.isPeerHost()
              || replicaState.isHost()
              || route.getNeedsConnectedPeers() != newRoute.getNeedsConnectedPeers()
              || route.getNeeded() != newRoute.getNeeded()
              || route.getActive() != newRoute.getActive();
      route = newRoute;
      sendPolicy.setActive(session.isActive());
      if (activated) {
        sources.updateLimits();
      }
      if (relevant || reopened) {
        sendState(activated || reopened ? describeUpdate() : null);
      }
    }
  }

  /** Returns whether this machine dialed with an active route, and the first answer is arriving. */
  boolean isReceivingUnasked() {
    return session.getChannel().isConnected() && route.getActive() && !sendPolicy.hasPeerSummary();
  }

  /** Continues from the {@code opening} with which this machine dialed. */
  void recordOpeningState(SessionState opening) {
    announcedReceiveLimit = readLimit(opening);
  }

  /** Tells the peer what this machine holds, as if it had asked. */
  void scheduleSummary() {
    tipsRequested = true;
  }

  /** Sets the limit that the next state announces. */
  void setReceiveLimit(long position) {
    receiveLimit = position;
  }

  /** Applies the peer's first state on a stream that the peer opened, and answers it. */
  public void answerOpeningState(SessionState openingState) {
    LogSummary summary = openingState.getSummary();
    applyLimitsAndTime(openingState);
    receiver.inspectSummary(summary);
    sources.recordSummary(session, summary);
    sources.updateLimits();
    if (summarizer.matchesFrontier(summary)) {
      cursors.recordEqualLog(session.getPeer(), summary.getLogEnd(), /* durable= */ false);
      sendState(summarizer.describeEqualLog(session.getPeer()));
    } else if (!summary.hasFrontierHash()) {
      sendState(describeSummary(LogSummaries.needsCompleteAnswer(summary, replicaState.getLog())));
    } else {
      hashMismatch = true;
      sendState(isWorthComparing() ? describeSummary(summarizer.isFrontierSmall()) : null);
      return;
    }
    applySummary(summary);
  }

  void handleState(SessionState state) {
    boolean wasActive = session.isActive();
    boolean reopened =
        hasOtherPaths(peerRoute, state.getRoute()) && sendPolicy.reopenRedundancyWindow();
    peerRoute = state.getRoute();
    tipsRequested |= state.getHashMismatch() && isWorthComparing();
    applyLimitsAndTime(state);
    loop.markTopologyChanged();
    if (state.hasSummary()) {
      receiver.inspectSummary(state.getSummary());
      applySummary(state.getSummary());
    }
    sendPolicy.setActive(session.isActive());
    if ((session.isActive() || reopened) && !wasActive) {
      sources.updateLimits();
      sendState(describeUpdate());
    }
  }

  public void applySummary(LogSummary received) {
    LogSummary summary = summarizer.expandHash(received);
    sources.recordSummary(session, summary);
    session.getOptionalSnapshots().recordPeerSnapshot(summary.getSnapshotWeight());
    if (session.getSender().applySummary(summary)) {
      sendPolicy.recordSummary();
      sendPolicy.setActive(session.isActive());
    } else if (summary.hasFrontierHash()) {
      hashMismatch = true;
      sendState(null);
    } else {
      session
          .getChannel()
          .sendMessage(
              SyncMessage.newBuilder().setFrontierRequest(FrontierRequest.getDefaultInstance()));
    }
  }

  /** Sends a complete summary, and with {@code restart} makes the peer start its log again. */
  void sendFrontier(boolean restart) {
    sendState(describeSummary(true).setRestart(restart));
  }

  /** Sends requested tips and a changed limit, once they are due. */
  void sendPendingState() {
    // Tips from before the upstream's transfer has ended would make this peer repeat it.
    if (tipsRequested
        && (session.isActive() || !isUpstreamSending() || sources.hasSoleEntries(session))) {
      sendState(describeSummary(false));
    }
    if (snapshotWeight != replicaState.getSnapshots().getCurrentWeight()) {
      snapshotWeight = replicaState.getSnapshots().getCurrentWeight();
      // The peer's DeletedValueFilter may be waiting until this device has a snapshot.
      if (!session.isCaughtUp()
          && replicaState.getGate().isSynced()
          && SnapshotRequirement.appliesToSelf(replicaState)) {
        sendFrontier(/* restart= */ false);
      }
    }
    if (fleetTime.isUpdateOwed()) {
      sendState(null);
    }
    // The end of a passive session's transfer needs no message.
    if (receiveLimit != announcedReceiveLimit && (session.isActive() || receiveLimit != NO_LIMIT)) {
      sendState(null);
    }
  }

  private boolean isUpstreamSending() {
    return sessions.stream()
            .anyMatch(
                other ->
                    other.getRoute().getActive() && !other.isCaughtUp() && isInSyncWithPeer(other))
        || (dials.getHandshakes().stream().anyMatch(OutgoingHandshake::isActive)
            && !loop.pollDeadline(session.getStartMillis() + DialTable.ANSWER_SPREAD_MILLIS));
  }

  /** Returns whether {@code other} will bring what this session's peer holds. */
  private boolean isInSyncWithPeer(SyncSession other) {
    return !peerRoute.getUnreachableHostsList().contains(other.getPeer().bytes());
  }

  /**
   * A passive session does not exchange a huge frontier, because it could send only a few entries.
   */
  private boolean isWorthComparing() {
    return session.isActive() || !summarizer.exceedsTipLimit();
  }

  private LogSummary.Builder describeSummary(boolean complete) {
    MachineId peer = session.getPeer();
    return receiver.addUnprovedTips(
        complete ? summarizer.describeFrontier(peer) : summarizer.describeChanges(peer));
  }

  private LogSummary.Builder describeUpdate() {
    return session.isActive()
        ? describeSummary(false)
        : receiver.addUnprovedTips(summarizer.createCompactSummary(session.getPeer()));
  }

  private void sendState(LogSummary.@Nullable Builder summary) {
    if (session.getChannel().takeStateSkip()) {
      return;
    }
    SessionState.Builder state =
        SessionState.newBuilder().setRoute(route).setHashMismatch(hashMismatch);
    hashMismatch = false;
    if (summary != null) {
      state.setSummary(summary);
    } else if (receiveLimit != announcedReceiveLimit && receiveLimit != 0) {
      state.setSummary(describeSummary(false));
    }
    if (receiveLimit != NO_LIMIT) {
      state.setReceiveLimit(receiveLimit);
    }
    announcedReceiveLimit = receiveLimit;
    fleetTime.addToState(state);
    Long remainingQuotaBytes = quota.findRemainingBytes(session.getPeer());
    if (remainingQuotaBytes != null) {
      state.setRemainingQuotaBytes(remainingQuotaBytes);
    }
    tipsRequested &= !state.hasSummary() || state.getSummary().hasFrontierHash();
    session.getChannel().sendMessage(SyncMessage.newBuilder().setState(state));
  }

  private void applyLimitsAndTime(SessionState state) {
    sendPolicy.setLimit(readLimit(state));
    fleetTime.handleState(state);
    if (state.hasRemainingQuotaBytes()) {
      session.getSender().getAllowance().setRemainingBytes(state.getRemainingQuotaBytes());
    }
  }

  private static long readLimit(SessionState state) {
    return state.hasReceiveLimit() ? state.getReceiveLimit() : NO_LIMIT;
  }

  private static boolean hasOtherPaths(Route previous, Route next) {
    return !previous.getUpstream().equals(next.getUpstream())
        || previous.getUpstreamInstance() != next.getUpstreamInstance()
        || !previous.getUnreachableHostsList().equals(next.getUnreachableHostsList());
  }
}
