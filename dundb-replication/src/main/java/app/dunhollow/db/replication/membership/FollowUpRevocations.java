package app.dunhollow.db.replication.membership;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.PermissionDeniedException;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Creates the records that complete a removal whose own record does not have its whole effect. */
public final class FollowUpRevocations {
  private final Membership membership;
  private final AuthorityGraph graph;
  private final MembershipEditor editor;
  private final MachineId self;

  public FollowUpRevocations(Membership membership, MachineId self) {
    this.membership = membership;
    this.self = self;
    graph = membership.getGraph();
    editor = new MembershipEditor(membership, self);
  }

  /**
   * Returns the next record that the device owes, or null. The caller appends it and asks again.
   */
  public @Nullable ByteString createNextRecord() {
    Authority authority = membership.getResolution().findAuthority(self);
    if (graph.revocations.isEmpty()
        || authority == null
        || membership.isUnconfirmed(self)
        || membership.isDeleted()) {
      return null;
    }
    for (Revocation removal : graph.revocations) {
      for (DeviceGrant target : removal.devices()) {
        ByteString record = wasUndoneByRoleChange(removal, target) ? repeatRemoval(target) : null;
        if (record != null) {
          return record;
        }
      }
    }
    ByteString proposal = new Endorsements(membership).createUnwitnessedCopy(self);
    return proposal != null ? proposal : revokeMissedInvitations(authority);
  }

  /** Under the legacy rules, a later promotion or a concurrent role change undid a removal. */
  private boolean wasUndoneByRoleChange(Revocation removal, DeviceGrant target) {
    Resolution resolution = membership.getResolution();
    Authority present = resolution.findAuthority(target);
    List<DeviceGrant> grants = graph.getGrants(target.device);
    if (!removal.source().hasLegacyAction()
        || present == null
        || target != grants.get(grants.size() - 1)) {
      return false;
    }
    DeviceGrant author = removal.author().device();
    if (!resolution.isValid(removal.source())) {
      return target.member == author.member
          && resolution.isActive(author)
          && !resolution.isActive(removal.author().role());
    }
    DeviceGrant recovery = graph.deviceGrants.get(present.role().id);
    RecordNode promotion =
        recovery == null ? present.role().source : (RecordNode) recovery.dependencies.get(0);
    return resolution.isProtected(target, removal.author())
        && removal.source().arrivalIndex < promotion.arrivalIndex;
  }

  /** Returns null if this device may not remove {@code target}, or has already tried to. */
  private @Nullable ByteString repeatRemoval(DeviceGrant target) {
    if (hasOwnRevocation(own -> own.devices().contains(target))) {
      return null;
    }
    try {
      return editor.createRemoval(target.member, Set.of(target.device), true);
    } catch (PermissionDeniedException | InvalidRequestException e) {
      return null;
    }
  }

  /** The members that joined after a legacy removal are established, and stay confirmed. */
  private @Nullable ByteString revokeMissedInvitations(Authority authority) {
    MissedInvitations missed = new MissedInvitations(membership, false);
    List<InvitationGrant> invitations =
        graph.invitationsByRecord.values().stream()
            .filter(missed::containsInvitation)
            // A revocation that unconfirms its author would void records that have already applied.
            .filter(invitation -> invitation != authority.device().invitation)
            .filter(
                invitation ->
                    !missed.listRemovals(invitation).stream()
                        .allMatch(removal -> hasFollowUp(invitation, removal)))
            .filter(
                invitation ->
                    authority.isAdmin()
                        || requireNonNull(invitation.findInviter()).device().member
                            == authority.device().member)
            .collect(toList());
    return invitations.isEmpty() ? null : editor.createInvitationsRevocation(invitations, missed);
  }

  private boolean hasFollowUp(InvitationGrant invitation, Revocation removal) {
    return graph.revocations.stream()
        .filter(other -> other.invitations().contains(invitation))
        .filter(
            other ->
                other.seenIds().isEmpty()
                    || other
                        .source()
                        .content
                        .getRevocation()
                        .getCompletedRemovalsList()
                        .contains(removal.source().id))
        .map(Revocation::source)
        .anyMatch(other -> other.author.equals(self) || membership.getResolution().isValid(other));
  }

  private boolean hasOwnRevocation(Predicate<Revocation> condition) {
    return graph.revocations.stream()
        .filter(own -> own.source().author.equals(self) && !own.source().hasLegacyAction())
        .anyMatch(condition);
  }
}
