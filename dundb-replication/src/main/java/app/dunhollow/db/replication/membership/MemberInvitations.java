package app.dunhollow.db.replication.membership;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Explains why an invitation does nothing for a device that is already a member. */
public final class MemberInvitations {
  private MemberInvitations() {}

  /** Returns whether the invitation has a record, and has not admitted {@code device}. */
  public static boolean isUnusedBy(
      Membership membership, MachineId device, ByteString invitationId) {
    InvitationGrant invitation = membership.findInvitation(invitationId);
    return invitation != null
        && invitation.admitted.stream().noneMatch(grant -> grant.device.equals(device));
  }

  /**
   * Returns the invitation that created the member of the inviter of {@code invitationId}, if any.
   */
  public static @Nullable InvitationRecord findInviterInvitation(
      Membership membership, ByteString invitationId) {
    Authority inviter =
        requireNonNull(membership.getGraph().invitationsById.get(invitationId)).findInviter();
    InvitationGrant invitation =
        inviter == null ? null : inviter.device().member.devices.get(0).invitation;
    return invitation == null ? null : invitation.getFullTerms();
  }

  /**
   * Returns what the user must do instead, or null if {@code device} has used the invitation or has
   * all that it grants. Also returns null until the invitation's record has arrived.
   */
  public static @Nullable String findRefusal(
      Membership membership, MachineId device, ByteString invitationId) {
    Authority authority = membership.getResolution().findAuthority(device);
    InvitationGrant invitation = membership.findInvitation(invitationId);
    if (authority == null
        || invitation == null
        || invitation.admitted.stream()
            .anyMatch(
                grant ->
                    grant.device.equals(device) || grant.member == authority.device().member)) {
      return null;
    }
    MemberGrants member = authority.device().member;
    String prefix =
        "This device already belongs to member "
            + member.getMemberId()
            + " with role "
            + authority.role().role;
    if (invitation.isRecovery()) {
      return prefix + ", and this recovery key is not in effect; use the present one";
    }
    if (invitation.terms.getLinkDevice()) {
      return requireNonNull(invitation.findInviter()).device().member == member
          ? null
          : prefix + "; to link it to another member, remove it from the group first";
    }
    Role invitedRole = Role.fromCode(invitation.terms.getRole());
    return invitedRole.compareTo(authority.role().role) < 0
        ? prefix + ", and an invitation changes no role; ask an admin to change that member's role"
        : null;
  }
}
