package app.dunhollow.db.replication.join;

import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;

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

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private long startMillis = Long.MAX_VALUE;

  RecoveryWindow(ReplicaState state, EventLoop loop, SyncSessionTable sessions) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
  }

  /** A device may start offline, so its window begins at its first contact with a peer. */
  void recordContact() {
    if (startMillis == Long.MAX_VALUE) {
      long uptimeMillis =
          state.getMachine().environment().clock().getWallMillis()
              - state.getMachine().startedAtMillis();
      startMillis = loop.getNowMillis() - (state.isHost() ? Math.max(0, uptimeMillis) : 0);
    }
  }

  /**
   * Returns whether this machine may assign a use of an invitation from {@code createdAtMillis}.
   */
  boolean allowsDecision(long createdAtMillis) {
    recordContact();
    return state.getMachine().startedAtMillis() <= createdAtMillis
        || (loop.pollDeadline(startMillis + MIN_DURATION_MILLIS)
            && (sessions.stream().noneMatch(RecoveryWindow::isReceiving)
                || loop.pollDeadline(startMillis + MAX_DURATION_MILLIS)));
  }

  private static boolean isReceiving(SyncSession session) {
    return session.isActive() && !session.isServingJoin() && !session.isCaughtUp();
  }
}
