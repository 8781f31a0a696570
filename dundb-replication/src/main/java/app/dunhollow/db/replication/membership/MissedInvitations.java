package app.dunhollow.db.replication.membership;

/**
 * Finds the open invitations that an admin's removal of a device would have revoked, had its author
 * known of them. The result depends on this machine's order of arrival, so no resolution uses it.
 */
final class MissedInvitations {
  private final Resolution resolution;
  private long removalArrivalIndex;
  private long removalSequence;

  MissedInvitations(Membership membership) {
    resolution = membership.getResolution();
    for (Revocation removal : membership.getGraph().revocations) {
      RecordNode source = removal.source();
      if (removal.author().isAdmin()
          && !removal.devices().isEmpty()
          && removal.roles().isEmpty()
          && !removal.isResignation()
          && resolution.isValid(source)) {
        removalArrivalIndex = Math.max(removalArrivalIndex, source.arrivalIndex);
        // An honest sequence never exceeds the arrival index; a greater one would end all joins.
        removalSequence =
            Math.max(removalSequence, Math.min(source.content.getSequence(), source.arrivalIndex));
      }
    }
  }

  boolean containsInvitation(InvitationGrant invitation) {
    return !invitation.isRecovery()
        && !resolution.isRevoked(invitation)
        && (invitation.source.arrivalIndex < removalArrivalIndex
            || invitation.source.content.getSequence() <= removalSequence);
  }
}
