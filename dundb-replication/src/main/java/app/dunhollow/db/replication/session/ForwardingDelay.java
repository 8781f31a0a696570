package app.dunhollow.db.replication.session;

import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.state.ReplicaState;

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

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final DialTable dials;
  private long endMillis = Long.MAX_VALUE;

  ForwardingDelay(ReplicaState state, EventLoop loop, SyncSessionTable sessions, DialTable dials) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    this.dials = dials;
  }

  boolean isWaiting(SyncSession session) {
    if (dials.getPeerCount() < DialTable.MAX_MESH_DEVICE_COUNT
        || session.getSendPolicy().hasRecentSummary()
        || session.isServingJoin()
        || !state.getMembership().getHosts().isEmpty()
        || session.getSender().estimateBacklogBytes() * dials.getPeerCount() < MIN_TOTAL_BYTES) {
      endMillis = Long.MAX_VALUE;
      return false;
    }
    if (endMillis == Long.MAX_VALUE) {
      endMillis = loop.getNowMillis() + (isMerging() ? DELAY_MILLIS : 0);
    }
    return !loop.pollDeadline(endMillis);
  }

  private boolean isMerging() {
    long minStartMillis = loop.getNowMillis() - NEW_SESSION_MILLIS;
    return sessions.stream().filter(session -> session.getStartMillis() > minStartMillis).count()
        >= MIN_NEW_SESSION_COUNT;
  }
}
