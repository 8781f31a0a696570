package app.dunhollow.db.replication.membership;

import static java.util.stream.Collectors.toList;

import app.dunhollow.db.replication.membership.wire.RevocationRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the invitations that an admin's removal of a device would have revoked, had its author
 * known of them. The result depends on this machine's order of arrival, so no resolution uses it.
 */
final class MissedInvitations {
  private record Removal(Revocation revocation, KnownInvitations known) {}

  private final Resolution resolution;
  private final List<Removal> removals = new ArrayList<>();

  MissedInvitations(Membership membership, boolean includesLegacyRemovals) {
    resolution = membership.getResolution();
    Set<RevocationRecord> distinctRemovals = new HashSet<>();
    for (Revocation removal : membership.getGraph().revocations) {
      RecordNode source = removal.source();
      RevocationRecord content = removal.getContent();
      if (removal.author().isAdmin()
          && !content.getRepetition()
          && (includesLegacyRemovals || !source.hasLegacyAction())
          && !removal.devices().isEmpty()
          && removal.roles().isEmpty()
          && !removal.isResignation()
          && resolution.isValid(source)
          // The unwitnessed copy of a proposal is no further removal.
          && (!source.content.hasSeniorRemoval() || distinctRemovals.add(content))) {
        removals.add(new Removal(removal, new KnownInvitations(membership.getGraph(), removal)));
      }
    }
  }

  boolean containsInvitation(InvitationGrant invitation) {
    return !listRemovals(invitation).isEmpty();
  }

  /**
   * Returns the removals that missed {@code invitation}. A revoked one counts too, because its
   * revoker may have seen later joiners.
   */
  List<Revocation> listRemovals(InvitationGrant invitation) {
    boolean revoked = resolution.isRevoked(invitation);
    if (invitation.isRecovery()
        || invitation.isSecretless()
        || (revoked && invitation.admitted.stream().noneMatch(this::isConfirmed))) {
      return List.of();
    }
    return removals.stream()
        .filter(removal -> cannotPrecede(removal.revocation().source(), invitation.source))
        .filter(removal -> !revoked || wasUnknownTo(removal, invitation))
        .map(Removal::revocation)
        .collect(toList());
  }

  private boolean isConfirmed(DeviceGrant grant) {
    return resolution.isActive(grant) && !resolution.unconfirmedGrants.contains(grant);
  }

  private static boolean cannotPrecede(RecordNode removal, RecordNode invitation) {
    // An honest sequence never exceeds the arrival index; a greater one would end all joins.
    return invitation.arrivalIndex < removal.arrivalIndex
        || invitation.content.getSequence()
            <= Math.min(removal.content.getSequence(), removal.arrivalIndex);
  }

  private static boolean wasUnknownTo(Removal removal, InvitationGrant invitation) {
    return !removal.revocation().source().hasLegacyAction()
        && !removal.known().containsInvitation(invitation);
  }
}
