package app.dunhollow.db.replication.invitation;

import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.replication.membership.InvitationView;
import app.dunhollow.db.replication.membership.Role;
import java.util.concurrent.TimeUnit;

/**
 * The terms of a new invitation.
 *
 * @param role the role of each new member; ignored if {@code linkDevice} is set
 * @param maxUses how many devices it admits, or 0 for any number
 * @param linkDevice whether joiners become further devices of the inviter's member
 */
public record InvitationOptions(Role role, long lifetimeMillis, int maxUses, boolean linkDevice) {
  public static final InvitationOptions DEFAULT =
      new InvitationOptions(Role.WRITER, TimeUnit.DAYS.toMillis(7), 0, false);

  public InvitationOptions {
    if (lifetimeMillis < 1) {
      throw new InvalidRequestException(
          "lifetimeMillis=" + lifetimeMillis + ", expected at least 1");
    }
    if (maxUses < 0) {
      throw new InvalidRequestException("maxUses=" + maxUses + ", expected at least 0");
    }
  }

  /** Returns whether every synced writer may admit with these terms. */
  public boolean allowsAnyWriter() {
    return InvitationView.allowsAnyWriter(role, maxUses, linkDevice);
  }
}
