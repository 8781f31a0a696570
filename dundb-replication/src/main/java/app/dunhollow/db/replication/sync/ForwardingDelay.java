package app.dunhollow.db.replication.sync;

/**
 * Keeps a root from forwarding another tree's backlog before its children have said whether they
 * found other sources. Bytes in the uplink's buffers cannot be recalled, and delay everything else.
 */
final class ForwardingDelay {
  private static final long DELAY_MILLIS = 1_500;

  /** The root's total for all children: 0.8 s at 20 Mbit/s. */
  private static final long MIN_TOTAL_BYTES = 2 * 1024 * 1024;

  private static final int MIN_NEW_SESSION_COUNT = 4;
  private static final long NEW_SESSION_MILLIS = 4_000;

  private final SyncContext context;
  private long endMillis = Long.MAX_VALUE;

  ForwardingDelay(SyncContext context) {
    this.context = context;
  }

  boolean isWaiting(Session session) {
    if (context.peerCount < MemberTree.MAX_MESH_DEVICE_COUNT
        || session.getSendPolicy().hasRecentHoldings()
        || session.isServingJoin()
        || !context.state.getMembership().getHosts().isEmpty()
        || session.getSender().estimateBacklogBytes() * context.peerCount < MIN_TOTAL_BYTES) {
      endMillis = Long.MAX_VALUE;
      return false;
    }
    if (endMillis == Long.MAX_VALUE) {
      endMillis = context.getNowMillis() + (isMerging() ? DELAY_MILLIS : 0);
    }
    return !context.isDue(endMillis);
  }

  private boolean isMerging() {
    long minStartMillis = context.getNowMillis() - NEW_SESSION_MILLIS;
    return context.sessions.stream()
            .filter(session -> session.getStartMillis() > minStartMillis)
            .count()
        >= MIN_NEW_SESSION_COUNT;
  }
}
