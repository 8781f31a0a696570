package app.dunhollow.db.replication.sync;

/**
 * Delays a restarted admitter's decisions on older limited invitations. Its disk may have lost
 * admissions, as may those of all other admitters. The admitted devices hold those records and
 * redial it, but it cannot dial devices that it has forgotten, so it has to wait for them.
 */
final class RecoveryWindow {
  /** The time in which machines with a working link converge. */
  private static final long MIN_DURATION_MILLIS = 10_000;

  /** Keeps a peer that never ends its transfer from blocking admissions. */
  private static final long MAX_DURATION_MILLIS = 60_000;

  private final SyncContext context;
  private long startMillis = Long.MAX_VALUE;

  RecoveryWindow(SyncContext context) {
    this.context = context;
  }

  /** A device may start offline, so its window begins at its first contact with a peer. */
  void recordContact() {
    if (startMillis == Long.MAX_VALUE) {
      long uptimeMillis =
          context.machine.environment().clock().getWallMillis() - context.machine.startedAtMillis();
      startMillis = context.getNowMillis() - (context.isHost() ? Math.max(0, uptimeMillis) : 0);
    }
  }

  /**
   * Returns whether this machine may assign a use of an invitation from {@code createdAtMillis}.
   */
  boolean allowsDecision(long createdAtMillis) {
    recordContact();
    return context.machine.startedAtMillis() <= createdAtMillis
        || (context.isDue(startMillis + MIN_DURATION_MILLIS)
            && (context.sessions.stream().noneMatch(RecoveryWindow::isReceiving)
                || context.isDue(startMillis + MAX_DURATION_MILLIS)));
  }

  private static boolean isReceiving(Session session) {
    return session.isActive() && !session.isServingJoin() && !session.isCaughtUp();
  }
}
