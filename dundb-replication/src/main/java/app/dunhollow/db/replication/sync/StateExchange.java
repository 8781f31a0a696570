package app.dunhollow.db.replication.sync;

import static app.dunhollow.db.replication.sync.SendPolicy.NO_LIMIT;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.proto.FrontierRequest;
import app.dunhollow.db.replication.proto.Holdings;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.proto.SessionState;
import app.dunhollow.db.replication.proto.SyncMessage;
import org.jspecify.annotations.Nullable;

/**
 * Sends and handles the {@code SessionState} messages of one session: routes, holdings and limits.
 */
final class StateExchange {
  private final SyncContext context;
  private final Session session;
  private final LogReceiver receiver;
  private final SendPolicy sendPolicy;
  private final FleetTimeExchange fleetTime;
  private Route route;
  private Route peerRoute;
  private boolean hashMismatch;
  private boolean tipsRequested;

  /** See {@code SessionState.receive_limit}. */
  private long receiveLimit = NO_LIMIT;

  private long announcedReceiveLimit = NO_LIMIT;

  StateExchange(
      SyncContext context, Session session, LogReceiver receiver, Route route, Route peerRoute) {
    this.context = context;
    this.session = session;
    this.receiver = receiver;
    this.route = route;
    this.peerRoute = peerRoute;
    sendPolicy = session.getSendPolicy();
    fleetTime = new FleetTimeExchange(context, session.getChannel());
  }

  Route getRoute() {
    return route;
  }

  Route getPeerRoute() {
    return peerRoute;
  }

  /** Announces {@code newRoute}, or ends the session if neither side needs it. */
  void setRoute(Route newRoute) {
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
              || context.isHost()
              || route.getNeeded() != newRoute.getNeeded()
              || route.getActive() != newRoute.getActive();
      route = newRoute;
      sendPolicy.setActive(session.isActive());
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
    return session.getChannel().isConnected() && route.getActive() && !sendPolicy.hasPeerHoldings();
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
    Holdings holdings = openingState.getHoldings();
    applyLimitsAndTime(openingState);
    receiver.inspectHoldings(holdings);
    context.sources.recordHoldings(session, holdings);
    context.sources.update();
    if (context.holdings.matchesFrontier(holdings)) {
      context.progress.recordEqualLog(
          session.getPeer(), holdings.getLogEnd(), /* durable= */ false);
      sendState(context.holdings.describeEqualLog(session.getPeer()));
    } else if (!holdings.hasFrontierHash()) {
      sendState(describeHoldings(needsCompleteAnswer(holdings)));
    } else {
      hashMismatch = true;
      sendState(isWorthComparing() ? describeHoldings(context.holdings.isFrontierSmall()) : null);
      return;
    }
    applyHoldings(holdings);
  }

  void handleState(SessionState state) {
    boolean wasActive = session.isActive();
    boolean reopened =
        hasOtherPaths(peerRoute, state.getRoute()) && sendPolicy.reopenRedundancyWindow();
    peerRoute = state.getRoute();
    tipsRequested |= state.getHashMismatch() && isWorthComparing();
    applyLimitsAndTime(state);
    context.markTopologyChanged();
    if (state.hasHoldings()) {
      receiver.inspectHoldings(state.getHoldings());
      applyHoldings(state.getHoldings());
    }
    sendPolicy.setActive(session.isActive());
    if ((session.isActive() || reopened) && !wasActive) {
      context.sources.update();
      sendState(describeUpdate());
    }
  }

  void applyHoldings(Holdings received) {
    Holdings holdings = context.holdings.expandHash(received);
    context.sources.recordHoldings(session, holdings);
    session.recordPeerSnapshot(holdings.getSnapshotWeight());
    if (session.getSender().applyHoldings(holdings)) {
      sendPolicy.recordHoldings();
      sendPolicy.setActive(session.isActive());
    } else if (holdings.hasFrontierHash()) {
      hashMismatch = true;
      sendState(null);
    } else {
      session
          .getChannel()
          .sendMessage(
              SyncMessage.newBuilder().setFrontierRequest(FrontierRequest.getDefaultInstance()));
    }
  }

  /** Sends complete holdings, and with {@code restart} makes the peer start its log again. */
  void sendFrontier(boolean restart) {
    sendState(describeHoldings(true).setRestart(restart));
  }

  /** Sends requested tips and a changed limit, once they are due. */
  void sendPendingState() {
    // Tips from before the upstream's transfer has ended would make this peer repeat it.
    if (tipsRequested
        && (session.isActive()
            || !isUpstreamSending()
            || context.sources.hasSoleEntries(session))) {
      sendState(describeHoldings(false));
    }
    if (fleetTime.isUpdateOwed()) {
      sendState(null);
    }
    // The end of a passive session's transfer needs no message.
    if (receiveLimit != announcedReceiveLimit && (session.isActive() || receiveLimit != NO_LIMIT)) {
      sendState(null);
    }
  }

  /**
   * A peer without a valid cursor has a new or restored disk, so this side's cursor is void too.
   */
  private boolean needsCompleteAnswer(Holdings holdings) {
    return !holdings.hasCursor()
        || !context.state.getLog().hasPrefix(holdings.getCursor())
        || (holdings.getTipsCount() > 0 && context.holdings.isFrontierSmall());
  }

  private boolean isUpstreamSending() {
    return context.sessions.stream()
            .anyMatch(
                other ->
                    other.getRoute().getActive() && !other.isCaughtUp() && isInSyncWithPeer(other))
        || (context.dials.values().stream().anyMatch(OutgoingHandshake::isActive)
            && !context.isDue(session.getStartMillis() + DeviceTopology.SWITCH_DELAY_MILLIS));
  }

  /** Returns whether {@code other} will bring what this session's peer holds. */
  private boolean isInSyncWithPeer(Session other) {
    return !peerRoute.getUnreachableHostsList().contains(other.getPeer().bytes());
  }

  /**
   * A passive session does not exchange a huge frontier, because it could send only a few entries.
   */
  private boolean isWorthComparing() {
    return session.isActive() || !context.holdings.isFrontierHuge();
  }

  private Holdings.Builder describeHoldings(boolean complete) {
    MachineId peer = session.getPeer();
    return receiver.addUnprovedTips(
        complete
            ? context.holdings.describeFrontier(peer)
            : context.holdings.describeChanges(peer));
  }

  private Holdings.Builder describeUpdate() {
    return session.isActive()
        ? describeHoldings(false)
        : receiver.addUnprovedTips(context.holdings.describeBriefly(session.getPeer()));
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
    fleetTime.addToState(state);
    Long remainingQuotaBytes = context.quota.findRemainingBytes(session.getPeer());
    if (remainingQuotaBytes != null) {
      state.setRemainingQuotaBytes(remainingQuotaBytes);
    }
    tipsRequested &= !state.hasHoldings() || state.getHoldings().hasFrontierHash();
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
