package app.dunhollow.db.replication.engine;

import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.channel.ChannelTable;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.join.Joiner;
import app.dunhollow.db.replication.membership.InvitationClosures;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.session.DialTable;
import app.dunhollow.db.replication.session.OutgoingHandshake;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import org.jspecify.annotations.Nullable;

/** Reports what a device waits for once its join or its sync has stopped making progress. */
final class StallDetector {
  /** Longer than a heal on the slowest link, and short enough to report within 10 s. */
  private static final long TIMEOUT_MILLIS = 8_000;

  /** Measures for how long a counter has not changed. */
  private final class ProgressTimer {
    private boolean running;
    private long lastCount;
    private long deadlineMillis;

    boolean hasExpired(boolean waiting, long count) {
      if (waiting && (!running || count != lastCount)) {
        lastCount = count;
        deadlineMillis = loop.getNowMillis() + TIMEOUT_MILLIS;
      }
      running = waiting;
      return waiting && loop.pollDeadline(deadlineMillis);
    }
  }

  private final ReplicaState state;
  private final EventLoop loop;
  private final ChannelTable channels;
  private final SyncSessionTable sessions;
  private final DialTable dials;
  private final Durability durability;
  private final ProgressTimer receiveTimer = new ProgressTimer();
  private final ProgressTimer sendTimer = new ProgressTimer();
  private final ProgressTimer snapshotTimer = new ProgressTimer();
  private ProgressTimer joinTimer = new ProgressTimer();
  private @Nullable Joiner timedJoiner;

  StallDetector(
      ReplicaState state,
      EventLoop loop,
      ChannelTable channels,
      SyncSessionTable sessions,
      DialTable dials,
      Durability durability) {
    this.state = state;
    this.loop = loop;
    this.channels = channels;
    this.sessions = sessions;
    this.dials = dials;
    this.durability = durability;
  }

  /** Call it in every pass of a joiner that has stored {@code storedBytes}. */
  @Nullable ReplicaError findJoinStall(Joiner joiner, long storedBytes) {
    if (joiner != timedJoiner) {
      timedJoiner = joiner;
      joinTimer = new ProgressTimer();
    }

    return joinTimer.hasExpired(true, storedBytes)
        ? new ReplicaError(
            ReplicaError.JOIN_STALLED, "The join waits for a donor: " + joiner.describeWait())
        : null;
  }

  /** Call it in every pass without a joiner. */
  @Nullable ReplicaError findSyncStall() {
    timedJoiner = null;
    if (state.isHost()) {
      return null;
    }
    SyncSession awaited = null;
    long receivedCount = 0;
    long sentCount = 0;
    boolean connected = false;
    for (SyncSession session : sessions) {
      connected |= session.isSource();
      sentCount += session.getSentObjectCount();
      if (session.isSource()
          && (!session.isCaughtUp()
              || session.getChannel().getExchanges().getAnsweredNumber()
                  < channels.getExchangeNumber())) {
        awaited = session;
        receivedCount +=
            session.getTransferProgress().getItemCount()
                + session.getChannel().getExchanges().getAnsweredNumber();
      }
    }
    String silentPeer = connected ? null : describeUnansweredDial();

    boolean receiveStalled =
        receiveTimer.hasExpired(awaited != null || silentPeer != null, receivedCount);
    boolean sendStalled =
        sendTimer.hasExpired(
            connected && durability.getUnreplicatedEnd() > 0,
            durability.getReplicatedPosition() + sentCount);
    boolean snapshotStalled =
        snapshotTimer.hasExpired(connected && durability.areHostsAwaitingSnapshot(), sentCount);
    if (receiveStalled) {
      return createSyncError(
          awaited != null
              ? "peer "
                  + awaited.getPeer()
                  + ", which "
                  + awaited.getTransferProgress().describeWait()
              : "peer " + silentPeer);
    }
    if (!sendStalled) {
      return snapshotStalled
          ? createSyncError("the hosts to store a snapshot for an open invitation")
          : null;
    }
    return createSyncError(describeRequiredPeers() + " to store this device's changes");
  }

  private String describeRequiredPeers() {
    if (state.getMembership().getHosts().isEmpty()) {
      return "another writer or admin";
    }
    return new InvitationClosures(state.getMembership()).hasSingleKeyHolder()
        ? "every host to report who joined with a closed invitation, or for a majority of the hosts"
        : "a majority of the hosts";
  }

  private @Nullable String describeUnansweredDial() {
    for (OutgoingHandshake dial : dials.getHandshakes()) {
      if (dial.getChannel().isConnected() && !dial.getChannel().isSuspected()) {
        return dial.getPeer().id() + ", which is connected but answers only after it has caught up";
      }
      String failure = dial.getChannel().getDialFailure();
      if (failure.contains(StreamListener.UNSUPPORTED_VERSION)) {
        return dial.getPeer().id() + ", which runs another version of DunDB (" + failure + ")";
      }
    }
    return null;
  }

  private static ReplicaError createSyncError(String awaited) {
    return new ReplicaError(ReplicaError.SYNC_STALLED, "Sync waits for " + awaited);
  }
}
