package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.MachineId;

/**
 * The public part of an invitation.
 *
 * @param role for a link invitation, the role that the inviter had
 * @param maxUses 0 if unlimited
 * @param closed see {@link InvitationClosures}
 */
public record InvitationView(
    String invitationId,
    MachineId inviter,
    Role role,
    long expiresAtMillis,
    int maxUses,
    int useCount,
    boolean linkDevice,
    boolean revoked,
    boolean closed) {

  /** Returns whether every synced writer may admit with an invitation of these terms. */
  public static boolean allowsAnyWriter(Role role, int maxUses, boolean linkDevice) {
    return maxUses == 0 && !linkDevice && role != Role.ADMIN;
  }

  public boolean isOpenToAnyWriter() {
    return !revoked && !closed && allowsAnyWriter(role, maxUses, linkDevice);
  }
}
