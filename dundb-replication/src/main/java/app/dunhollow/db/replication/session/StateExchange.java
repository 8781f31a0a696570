package app.dunhollow.db.replication.session;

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
 * Sends and handles the {@code SessionState} messages of one session: routes, summaries and modes.
 */
public final class StateExchange {
  private final ReplicaState replicaState;
  private final EventLoop loop;
  private final PeerCursors cursors;
  private final LogSummarizer summarizer;
  private final HostQuota quota;
  private final BacklogScheduler backlogs;
  private final SyncSession session;
  private final LogReceiver receiver;
  private final SendPolicy sendPolicy;
  private final FleetTimeExchange fleetTime;
  private Route route;
  private Route peerRoute;
  private boolean hashMismatch;
  private boolean tipsRequested;
  private long snapshotWeight;
  private long announcedErasedPosition;

  /** The latest {@code SessionState.pulls_backlog} that this side has sent. */
  private boolean pulling;

  /** The ends of a join exchange no states until the topology of one needs to. */
  private boolean hasPeerState;

  public StateExchange(
      ReplicaState replicaState,
      EventLoop loop,
      PeerCursors cursors,
      LogSummarizer summarizer,
      HostQuota quota,
      BacklogScheduler backlogs,
      ExpiryClock expiryClock,
      SyncSession session,
      LogReceiver receiver,
      Route route,
      Route peerRoute) {
    this.replicaState = replicaState;
    this.loop = loop;
    this.cursors = cursors;
    this.summarizer = summarizer;
    this.quota = quota;
    this.backlogs = backlogs;
    this.session = session;
    this.receiver = receiver;
    this.route = route;
    this.peerRoute = peerRoute;
    sendPolicy = session.getSendPolicy();
    announcedErasedPosition =
        replicaState.isHost() ? replicaState.getAncestry().getErasedPosition() : 0;
    snapshotWeight = replicaState.getSnapshots().getCurrentWeight();
    fleetTime = new FleetTimeExchange(replicaState, expiryClock, session.getChannel());
  }

  public Route getRoute() {
    return route;
  }

  public Route getPeerRoute() {
    return peerRoute;
  }

  boolean isPulling() {
    return pulling;
  }

  /** Announces {@code newRoute}, or ends the session if neither side needs it. */
  public void setRoute(Route newRoute) {
    if (!newRoute.getNeeded() && !peerRoute.getNeeded()) {
      session.getChannel().close();
    } else if (!newRoute.equals(route)) {
      boolean wasActive = session.isActive();
      // A host does not use the upstream of a device.
      boolean relevant =
          !session.isPeerHost()
              || replicaState.isHost()
              || route.getNeedsConnectedPeers() != newRoute.getNeedsConnectedPeers()
              || route.getNeeded() != newRoute.getNeeded()
              || route.getActive() != newRoute.getActive();
      route = newRoute;
      sendPolicy.setActive(session.isActive());
      if (relevant) {
        sendState(session.isActive() && !wasActive ? describeSummary(false) : null);
      }
    }
  }

  /**
   * Continues from the latest {@code opening} of this machine's dial. The peer may have answered
   * the first one, which described a log with a snapshot of {@code firstSnapshotWeight}.
   */
  void recordOpeningState(SessionState opening, long firstSnapshotWeight) {
    snapshotWeight = firstSnapshotWeight;
    pulling = opening.getPullsBacklog();
  }

  /** Applies the peer's first state on a stream that the peer opened, and answers it. */
  public void answerOpeningState(SessionState openingState) {
    LogSummary summary = openingState.getSummary();
    applyLimitsAndTime(openingState);
    if (!openingState.hasSummary() && session.getChannel().takeStateSkip()) {
      // A passive session that a host resumes needs no summary before its activation.
      return;
    }
    receiver.inspectSummary(summary);
    backlogs.recordSummary(session, summary);
    if (summarizer.matchesFrontier(summary)) {
      cursors.recordEqualLog(session.getPeer(), summary.getLogEnd(), /* durable= */ false);
      sendState(summarizer.describeEqualLog(session.getPeer()));
    } else if (!summary.hasFrontierHash()) {
      sendAnswer(describeSummary(LogSummaries.needsCompleteAnswer(summary, replicaState.getLog())));
    } else {
      hashMismatch = true;
      if (session.isActive()) {
        sendAnswer(describeSummary(summarizer.isFrontierSmall()));
      } else {
        sendState(null);
      }
      return;
    }
    applySummary(summary);
  }

  void handleState(SessionState state) {
    boolean wasActive = session.isActive();
    peerRoute = state.getRoute();
    tipsRequested |= state.getHashMismatch();
    applyLimitsAndTime(state);
    loop.markTopologyChanged();
    if (state.hasOutline() && replicaState.canSync()) {
      backlogs.recordOutline(session, state.getOutline());
    }
    if (state.hasSummary()) {
      receiver.inspectSummary(state.getSummary());
      applySummary(state.getSummary());
    }
    sendPolicy.setActive(session.isActive());
    if (session.isActive() && !wasActive) {
      sendState(describeSummary(false));
    }
  }

  public void applySummary(LogSummary received) {
    LogSummary summary = summarizer.expandHash(received);
    backlogs.recordSummary(session, summary);
    session.getOptionalSnapshots().recordPeerSnapshot(summary.getSnapshotWeight());
    if (session.getSender().applySummary(summary)) {
      sendPolicy.recordSummary(summary.getRestart());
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

  /** Sends requested tips and any other change of the state, once they are due. */
  void sendPendingState() {
    if (tipsRequested && session.isActive()) {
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
    long erasedPosition =
        replicaState.isHost() ? replicaState.getAncestry().getErasedPosition() : 0;
    boolean quotaFreed =
        erasedPosition != announcedErasedPosition
            && quota.findRemainingBytes(session.getPeer()) != null;
    announcedErasedPosition = erasedPosition;
    if (quotaFreed || fleetTime.isUpdateOwed() || pulling != shouldPull()) {
      sendState(null);
    }
  }

  private boolean shouldPull() {
    return hasPeerState && backlogs.shouldPull(session);
  }

  private LogSummary.Builder describeSummary(boolean complete) {
    MachineId peer = session.getPeer();
    return receiver.addUnprovedTips(
        complete ? summarizer.describeFrontier(peer) : summarizer.describeChanges(peer));
  }

  private void sendAnswer(LogSummary.Builder summary) {
    LogSummary built = summary.build();
    if (built.getSerializedSize() > LogOutlines.MAX_SUMMARY_BYTES
        && !replicaState.isHost()
        && sendPolicy.isPeerPulling()) {
      sendPartialState(
          SessionState.newBuilder()
              .setOutline(LogOutlines.createOutline(built, replicaState.getAncestry())));
    }
    sendState(summary);
  }

  private void sendState(LogSummary.@Nullable Builder summary) {
    SessionState.Builder state = SessionState.newBuilder();
    sendPartialState(summary == null ? state : state.setSummary(summary));
  }

  private void sendPartialState(SessionState.Builder state) {
    if (session.getChannel().takeStateSkip()) {
      return;
    }
    state.setRoute(route).setHashMismatch(hashMismatch);
    hashMismatch = false;
    pulling = shouldPull();
    state.setPullsBacklog(pulling);
    fleetTime.addToState(state);
    Long remainingQuotaBytes = quota.findRemainingBytes(session.getPeer());
    if (remainingQuotaBytes != null) {
      state.setRemainingQuotaBytes(remainingQuotaBytes);
    }
    tipsRequested &= !state.hasSummary() || state.getSummary().hasFrontierHash();
    session.getChannel().sendMessage(SyncMessage.newBuilder().setState(state));
  }

  private void applyLimitsAndTime(SessionState state) {
    hasPeerState = true;
    sendPolicy.setPeerPulls(session, state.getPullsBacklog());
    fleetTime.handleState(state);
    if (state.hasRemainingQuotaBytes()) {
      session.getSender().getAllowance().setRemainingBytes(state.getRemainingQuotaBytes());
    }
  }
}
