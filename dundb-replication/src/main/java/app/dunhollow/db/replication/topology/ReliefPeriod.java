package app.dunhollow.db.replication.topology;

import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.state.ReplicaState;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a redirected joiner on the member that served it. A founder whose uplink could not carry
 * the join cannot carry a classroom's first writes to every member either.
 *
 * <p>Meanwhile the joiner announces the founder as its upstream, so that all peers count it to the
 * founder's tree. The period ends for good as soon as the donor no longer announces that.
 */
public final class ReliefPeriod {
  /** The period lasts up to twice this time, so that the joiners do not all move at once. */
  private static final int MIN_DURATION_MILLIS = 90_000;

  private final ReplicaState state;
  private final EventLoop loop;
  private @Nullable SyncSession donor;
  private long endMillis;

  public ReliefPeriod(ReplicaState state, EventLoop loop) {
    this.state = state;
    this.loop = loop;
  }

  public void start(SyncSession donorSession) {
    donor = donorSession;
    endMillis =
        loop.getNowMillis()
            + MIN_DURATION_MILLIS
            + state.getMachine().environment().random().nextInt(MIN_DURATION_MILLIS);
  }

  /** Returns the session with the donor, or null outside the period. */
  @Nullable SyncSession findDonor() {
    if (donor != null && (!leadsToFounder(donor) || loop.pollDeadline(endMillis))) {
      donor = null;
    }
    return donor;
  }

  private boolean leadsToFounder(SyncSession session) {
    return !session.getChannel().isClosed()
        && !session.getChannel().isPeerBlocked()
        && session.isTrusted()
        && state.getMembership().getHosts().isEmpty()
        && session
            .getPeerRoute()
            .getUpstream()
            .equals(state.getMembership().getFounding().getFounder().bytes());
  }
}
