package app.dunhollow.db.replication.topology;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a device remembers of its earlier upstreams. */
final class UpstreamHistory {
  /** When all connections fail, each of the remaining ones is the upstream for a moment. */
  private static final long MIN_UPSTREAM_MILLIS = 1_000;

  /** Shorter than the time for which a new entry keeps its holders from being idle. */
  private static final long PRIMARY_TREE_MEMORY_MILLIS = 45_000;

  private final ReplicaState state;
  private final EventLoop loop;
  private @Nullable MachineId present;
  private @Nullable MachineId previous;
  private long sinceMillis;
  private long primaryTreeExpiryMillis;

  UpstreamHistory(ReplicaState state, EventLoop loop) {
    this.state = state;
    this.loop = loop;
    sinceMillis = loop.getNowMillis();
    primaryTreeExpiryMillis = sinceMillis;
  }

  /** Records the present {@code upstream}, which must have worked in both directions. */
  void recordUpstream(@Nullable SyncSession upstream) {
    long nowMillis = loop.getNowMillis();
    MachineId upstreamId = upstream == null ? null : upstream.getPeer();
    if (!Objects.equals(upstreamId, present)) {
      if (present != null && nowMillis - sinceMillis >= MIN_UPSTREAM_MILLIS) {
        previous = present;
      }
      present = upstreamId;
      sinceMillis = nowMillis;
    }
    primaryTreeExpiryMillis =
        upstream != null && upstream.isCaughtUp() && isPrimaryRoot(upstream)
            ? Long.MAX_VALUE
            : Math.min(primaryTreeExpiryMillis, nowMillis + PRIMARY_TREE_MEMORY_MILLIS);
  }

  long getChangeMillis() {
    return sinceMillis;
  }

  @Nullable MachineId getPreviousUpstream() {
    return previous;
  }

  /**
   * Returns whether this device has recently been caught up in the <em>primary tree</em>: below a
   * host that reaches the other hosts or, without hosts, below the founder. Idle devices for which
   * this holds have the same entries.
   */
  boolean wasRecentlyInPrimaryTree() {
    return primaryTreeExpiryMillis == Long.MAX_VALUE || !loop.pollDeadline(primaryTreeExpiryMillis);
  }

  private boolean isPrimaryRoot(SyncSession upstream) {
    Membership membership = state.getMembership();
    return membership.getHosts().isEmpty()
        ? upstream.getPeer().equals(membership.getFounding().getFounder())
        : upstream.isPeerHost() && upstream.getPeerRoute().getUnreachableHostsCount() == 0;
  }
}
