package app.dunhollow.db.replication.join;

import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.Readmissions;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.Gate;
import app.dunhollow.db.replication.state.ReplicaState;
import org.jspecify.annotations.Nullable;

/**
 * Ends the rejection of a former member that still syncs, once its log shows it as a member. If it
 * owes that to the admission of an incomplete join, only {@link Joiner} may open its gate.
 */
public final class RejectedRejoin {
  private RejectedRejoin() {}

  /** Clears an obsolete rejection, or returns the invitation whose join must resume now. */
  public static @Nullable Invitation reviewRejection(
      ReplicaState state, SyncSessionTable sessions) {
    Gate gate = state.getGate();
    if (!gate.isSynced()
        || !gate.isRejected()
        || state.getMembership().getRole(state.getSelf()) == null
        || !isRoleConfirmed(state, sessions)) {
      return null;
    }
    Invitation invitation =
        gate.findInvitation(
            Readmissions.findInvitationId(
                state.getMembership(), state.getSelf(), state.listSyncedGrantIds()));
    if (invitation == null) {
      gate.clearRejoinRejection();
    }
    return invitation;
  }

  /** The log may lack the record that caused the rejection, and the rows of the inviter. */
  private static boolean isRoleConfirmed(ReplicaState state, SyncSessionTable sessions) {
    return !state.getMembership().isDeleted()
        && sessions.stream().anyMatch(session -> session.isSource() && session.isCaughtUp());
  }
}
