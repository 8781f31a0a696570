package app.dunhollow.db.replication.membership;

import app.dunhollow.db.replication.membership.wire.RevocationRecord;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds the open invitations that an admin's removal of a device would have revoked, had its author
 * known of them. The result depends on this machine's order of arrival, so no resolution uses it.
 */
final class MissedInvitations {
  private final Resolution resolution;
  private long removalArrivalIndex;
  private long removalSequence;

  MissedInvitations(Membership membership, boolean includesLegacyRemovals) {
    resolution = membership.getResolution();
    Set<RevocationRecord> distinctRemovals = new HashSet<>();
    for (Revocation removal : membership.getGraph().revocations) {
      RecordNode source = removal.source();
      RevocationRecord content =
          source.content.hasSeniorRemoval()
              ? source.content.getSeniorRemoval().getRemoval()
              : source.content.getRevocation();
      if (removal.author().isAdmin()
          && !content.getRepetition()
          && (includesLegacyRemovals || !source.hasLegacyAction())
          && !removal.devices().isEmpty()
          && removal.roles().isEmpty()
          && !removal.isResignation()
          && resolution.isValid(source)
          // The unwitnessed copy of a proposal is no further removal.
          && (!source.content.hasSeniorRemoval() || distinctRemovals.add(content))) {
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
