package app.dunhollow.db.replication.session;

import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.state.ReplicaState;

/**
 * Lets a passive session carry entries for a short time after it starts or a route changes.
 *
 * <p>Agreeing on new routes takes several round trips, which the 10-second budget does not have at
 * 900 ms. Meanwhile a small backlog takes every path. A large one waits until the peer asks for it.
 */
public final class RedundancyWindow {
  public static final long DURATION_MILLIS = 8_000;

  /** A later change of route belongs to another fault, which needs a budget of its own. */
  private static final long MIN_RENEWAL_INTERVAL_MILLIS = 4_000;

  /**
   * What all sessions of a group may send in one window, and so about what a member receives from
   * all its peers. Sent bytes cannot be recalled, so this must suit a slow link.
   */
  private static final long BUDGET_BYTES = 64 * 1024;

  /** The same with hosts, where no receiver can ask a passive session for more. */
  private static final long HOSTED_BUDGET_BYTES = 512 * 1024;

  /** The same for the entries that a device wrote offline, in a group without hosts. */
  private static final long OWN_ENTRIES_BUDGET_BYTES = 4 * 1024 * 1024;

  private static final long MAX_SESSION_BYTES = 128 * 1024;

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final DialTable dials;
  private final Durability durability;
  private long endMillis;
  private long renewalMillis;
  private long sentBytes;
  private long reservedPosition;

  RedundancyWindow(
      ReplicaState state,
      EventLoop loop,
      SyncSessionTable sessions,
      DialTable dials,
      Durability durability) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    this.dials = dials;
    this.durability = durability;
    renewalMillis = loop.getNowMillis() + MIN_RENEWAL_INTERVAL_MILLIS;
    endMillis = loop.getNowMillis() + DURATION_MILLIS;
  }

  /** Extends the window. Returns true if its budget is new, and the peer's view may be stale. */
  boolean reopen() {
    long nowMillis = loop.getNowMillis();
    endMillis = nowMillis + DURATION_MILLIS;
    if (nowMillis < renewalMillis) {
      return false;
    }
    renewalMillis = nowMillis + MIN_RENEWAL_INTERVAL_MILLIS;
    sentBytes = 0;
    return true;
  }

  /** Reserves as much of the backlog of {@code session} as the budget allows; returns its end. */
  long reservePrefix(SyncSession session) {
    LogSender sender = session.getSender();
    if (loop.getNowMillis() < endMillis && sender.hasSent(reservedPosition)) {
      sender.assumeSiblingEntries();
      long ownEnd = durability.getLastOwnPosition();
      long endPosition =
          isConnectedThroughHosts(session)
              ? Math.max(reservedPosition, Math.min(ownEnd, durability.getUnreplicatedEnd()))
              : state.getLog().getEnd();
      if (!tryReserve(
              sender,
              endPosition,
              state.getMembership().getHosts().isEmpty() ? BUDGET_BYTES : HOSTED_BUDGET_BYTES)
          && loop.getNowMillis() < sessions.getReconnectMillis() + DURATION_MILLIS
          && isMostlyOwn(sender.getPosition(), ownEnd)) {
        tryReserve(sender, ownEnd, OWN_ENTRIES_BUDGET_BYTES);
      }
    }
    return reservedPosition;
  }

  /**
   * Returns whether this device and the peer both sync with hosts that reach each other. The peer
   * then gets the hosts' entries without this device.
   */
  private boolean isConnectedThroughHosts(SyncSession session) {
    return !state.isHost()
        && state.getMembership().isHost(session.getPeerHub().id())
        && reachesAllHosts(session.getPeerRoute())
        && sessions.stream()
            .anyMatch(
                other ->
                    other.isPeerHost()
                        && other.isActive()
                        && reachesAllHosts(other.getPeerRoute()));
  }

  private static boolean reachesAllHosts(Route route) {
    return route.getUnreachableHostsCount() == 0 && !route.getCheckingHosts();
  }

  private boolean tryReserve(LogSender sender, long endPosition, long budgetBytes) {
    long totalBytes = sentBytes + sender.estimateBacklogBytes(endPosition);
    if (totalBytes > Math.min(MAX_SESSION_BYTES, budgetBytes / dials.getPeerCount())) {
      return false;
    }
    sentBytes = totalBytes;
    reservedPosition = endPosition;
    return true;
  }

  /** Returns whether the group has no hosts, and this device wrote most of that range. */
  boolean isMostlyOwn(long startPosition, long endPosition) {
    return startPosition < endPosition
        && state.getMembership().getHosts().isEmpty()
        && 2
                * state
                    .getAncestry()
                    .countEntriesAfter(new ChainId(state.getSelf(), false), startPosition)
            > endPosition - startPosition;
  }
}
