package app.dunhollow.db.replication.sync;

import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.proto.Route;

/**
 * Lets a passive session carry entries for a short time after it starts or a route changes.
 *
 * <p>Agreeing on new routes takes several round trips, which the 10-second budget does not have at
 * 900 ms. Meanwhile a small backlog takes every path. A large one waits until the peer asks for it.
 */
final class RedundancyWindow {
  static final long DURATION_MILLIS = 8_000;

  /** A later change of route belongs to another fault, which needs a budget of its own. */
  private static final long MIN_RENEWAL_INTERVAL_MILLIS = 4_000;

  /** What all sessions of a group may send in one window: 4 s of a 1 Mbit/s uplink. */
  private static final long BUDGET_BYTES = 512 * 1024;

  /** The same for the entries that a device wrote offline, in a group without hosts. */
  private static final long OWN_ENTRIES_BUDGET_BYTES = 4 * 1024 * 1024;

  private static final long MAX_SESSION_BYTES = 128 * 1024;

  private final SyncContext context;
  private long endMillis;
  private long renewalMillis;
  private long sentBytes;
  private long reservedPosition;

  RedundancyWindow(SyncContext context) {
    this.context = context;
    renewalMillis = context.getNowMillis() + MIN_RENEWAL_INTERVAL_MILLIS;
    endMillis = context.getNowMillis() + DURATION_MILLIS;
  }

  /** Extends the window. Returns true if its budget is new, and the peer's view may be stale. */
  boolean reopen() {
    long nowMillis = context.getNowMillis();
    endMillis = nowMillis + DURATION_MILLIS;
    if (nowMillis < renewalMillis) {
      return false;
    }
    renewalMillis = nowMillis + MIN_RENEWAL_INTERVAL_MILLIS;
    sentBytes = 0;
    return true;
  }

  /** Reserves as much of the backlog of {@code session} as the budget allows; returns its end. */
  long reservePrefix(Session session) {
    LogSender sender = session.getSender();
    if (context.getNowMillis() < endMillis && sender.hasSent(reservedPosition)) {
      sender.assumeSiblingEntries();
      long ownEnd = context.progress.getLastOwnPosition();
      long endPosition =
          isConnectedThroughHosts(session)
              ? Math.max(reservedPosition, context.progress.getUnreplicatedEnd())
              : context.state.getLog().getEnd();
      if (!tryReserve(sender, endPosition, BUDGET_BYTES)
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
  private boolean isConnectedThroughHosts(Session session) {
    return !context.isHost()
        && context.state.getMembership().isHost(session.getPeerHub().id())
        && reachesAllHosts(session.getPeerRoute())
        && context.sessions.stream()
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
    if (totalBytes > Math.min(MAX_SESSION_BYTES, budgetBytes / context.peerCount)) {
      return false;
    }
    sentBytes = totalBytes;
    reservedPosition = endPosition;
    return true;
  }

  private boolean isMostlyOwn(long startPosition, long endPosition) {
    return startPosition < endPosition
        && context.getNowMillis() < context.reconnectMillis + DURATION_MILLIS
        && context.state.getMembership().getHosts().isEmpty()
        && 2
                * context
                    .state
                    .getAncestry()
                    .countEntriesAfter(new ChainId(context.self, false), startPosition)
            > endPosition - startPosition;
  }
}
