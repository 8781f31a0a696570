package app.dunhollow.db.replication.engine;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.ChannelTable;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.session.DialTable;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Finds the peers outside a device's active sessions that it must hear before it is caught up. */
final class CaughtUpCheck {
  /** Covers a connection and a handshake at 900 ms of delay. */
  private static final long DIAL_TIMEOUT_MILLIS = 4_000;

  private final ReplicaState state;
  private final EventLoop loop;
  private final ChannelTable channels;
  private final SyncSessionTable sessions;
  private final DialTable dials;
  private long dialDeadlineMillis = Long.MAX_VALUE;

  CaughtUpCheck(
      ReplicaState state,
      EventLoop loop,
      ChannelTable channels,
      SyncSessionTable sessions,
      DialTable dials) {
    this.state = state;
    this.loop = loop;
    this.channels = channels;
    this.sessions = sessions;
    this.dials = dials;
  }

  /** Call it in every pass. */
  boolean isAwaitingPeer() {
    if (state.isHost() || !state.canSync()) {
      return false;
    }
    return isAwaitingMajority()
        || sessions.stream()
            .anyMatch(
                session ->
                    !session.isActive() && session.isUsable() && session.hasNamedMissingEntry());
  }

  /** Returns whether {@code sourceCount} hosts include one of each majority. */
  private static boolean isQuorum(int sourceCount, int hostCount) {
    return 2 * sourceCount >= hostCount;
  }

  /**
   * A host that reaches no majority may lack replicated writes, which another host then holds. It
   * notices a cut only after seconds, so an app's wait does not rely on its report.
   */
  private boolean isAwaitingMajority() {
    List<Endpoint> otherHosts = new ArrayList<>(state.getMembership().getHosts());
    int hostCount = otherHosts.size();
    boolean hasMajority = false;
    boolean hasCaughtUpHost = false;
    for (SyncSession session : sessions) {
      if (session.isPeerHost() && session.isSource()) {
        otherHosts.removeIf(host -> host.id().equals(session.getPeer()));
        hasCaughtUpHost |= session.isCaughtUp();
        hasMajority |= session.isHostWithMajority() && !channels.isAwaitingMajority();
      }
    }
    if (hasMajority
        || otherHosts.size() == hostCount
        || isQuorum(hostCount - otherHosts.size(), hostCount)) {
      dialDeadlineMillis = Long.MAX_VALUE;
      return false;
    }

    if (!hasCaughtUpHost && channels.isAwaitingMajority()) {
      // The second host is dialed only after the first one's backlog.
      dialDeadlineMillis = Long.MAX_VALUE;
      return true;
    }
    dialDeadlineMillis = Math.min(dialDeadlineMillis, loop.getNowMillis() + DIAL_TIMEOUT_MILLIS);
    Set<MachineId> connected = sessions.findResponsivePeers();
    return otherHosts.stream()
        .anyMatch(
            host ->
                connected.contains(host.id())
                    || (!dials.hasFailed(host.id()) && !loop.pollDeadline(dialDeadlineMillis)));
  }
}
