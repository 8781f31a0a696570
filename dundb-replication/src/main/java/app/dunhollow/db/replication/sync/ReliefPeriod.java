package app.dunhollow.db.replication.sync;

import org.jspecify.annotations.Nullable;

/**
 * Keeps a redirected joiner on the member that served it. A founder whose uplink could not carry
 * the join cannot carry a classroom's first writes to every member either.
 *
 * <p>Meanwhile the joiner announces the founder as its upstream, so that all peers count it to the
 * founder's tree. The period ends for good as soon as the donor no longer announces that.
 */
final class ReliefPeriod {
  /** The period lasts up to twice this time, so that the joiners do not all move at once. */
  private static final int MIN_DURATION_MILLIS = 90_000;

  private final SyncContext context;
  private @Nullable Session donor;
  private long endMillis;

  ReliefPeriod(SyncContext context) {
    this.context = context;
  }

  void start(Session donorSession) {
    donor = donorSession;
    endMillis =
        context.getNowMillis()
            + MIN_DURATION_MILLIS
            + context.machine.environment().random().nextInt(MIN_DURATION_MILLIS);
  }

  /** Returns the session with the donor, or null outside the period. */
  @Nullable Session findDonor() {
    if (donor != null && (!leadsToFounder(donor) || context.isDue(endMillis))) {
      donor = null;
    }
    return donor;
  }

  private boolean leadsToFounder(Session session) {
    return !session.getChannel().isClosed()
        && session.isTrusted()
        && context.state.getMembership().getHosts().isEmpty()
        && session
            .getPeerRoute()
            .getUpstream()
            .equals(context.state.getMembership().getFounding().getFounder().bytes());
  }
}
