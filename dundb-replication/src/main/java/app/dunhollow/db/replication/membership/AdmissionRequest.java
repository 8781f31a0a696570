package app.dunhollow.db.replication.membership;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.membership.wire.AdmissionRecord;
import app.dunhollow.db.replication.membership.wire.JoinProof;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Instant;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/** One join request at one donor. Each call evaluates it against the present membership. */
public final class AdmissionRequest {
  private final Membership membership;
  private final MachineId donor;
  private final Endpoint joiner;
  private final JoinProof proof;
  private final long wallMillis;
  private boolean verified;

  /** Describes a request that {@code donor} received at {@code wallMillis}. */
  public AdmissionRequest(
      Membership membership,
      MachineId donor,
      Endpoint joiner,
      ByteString joinProof,
      long wallMillis) {
    this.membership = membership;
    this.donor = donor;
    this.joiner = joiner;
    this.proof = parseProof(joinProof);
    this.wallMillis = wallMillis;
  }

  /** Parks a request for which {@link #findUseClaim} returns a claim. */
  public AdmissionDecision decide() {
    AdmissionDecision obstacle = findObstacle();
    if (obstacle != null) {
      return obstacle;
    }
    InvitationGrant invitation = requireNonNull(findInvitation());
    if (needsAgreement(invitation)) {
      return new AdmissionDecision.Park();
    }
    return new AdmissionDecision.Admit(
        createRecord(invitation.isLimited() ? invitation.useNumbers.size() + 1 : 0));
  }

  /** Returns a claim if only the agreement of the invitation's admitters is missing. */
  public @Nullable UseClaim findUseClaim() {
    InvitationGrant invitation = findInvitation();
    if (invitation == null || !needsAgreement(invitation) || findObstacle() != null) {
      return null;
    }
    return new UseClaim(
        invitation.source.id,
        invitation.getAdmitters(),
        invitation.terms.getMaxUses(),
        Collections.unmodifiableSet(invitation.useNumbers));
  }

  /** Returns the admission record for the use that the admitters have assigned to the joiner. */
  public ByteString createRecord(int useNumber) {
    return membership
        .createRecordBuilder(membership.isHost(donor) ? null : findDonorAuthority())
        .setAdmission(
            AdmissionRecord.newBuilder()
                .setInvitationRecord(requireNonNull(findInvitation()).source.id)
                .setDevice(joiner.id().bytes())
                .setProof(proof.getSignature())
                .addAllAddresses(AddressBook.encodeAddresses(joiner.addresses()))
                .setUseNumber(useNumber))
        .build()
        .toByteString();
  }

  private @Nullable AdmissionDecision findObstacle() {
    if (membership.isDeleted()) {
      return new AdmissionDecision.Reject("GROUP_DELETED", "An admin has deleted the group");
    }
    if (membership.getRole(joiner.id()) != null) {
      return new AdmissionDecision.AlreadyAdmitted();
    }
    InvitationGrant invitation = findInvitation();
    if (invitation == null && proof.getSignature().size() == Identity.SIGNATURE_LENGTH) {
      return new AdmissionDecision.Park();
    }
    if (invitation == null || !verifyProof(invitation)) {
      return new AdmissionDecision.Reject(
          "INVALID_INVITATION", "The join proof is not valid for device " + joiner.id());
    }
    if (membership.getResolution().isRevoked(invitation)) {
      return new AdmissionDecision.Reject(
          "INVITATION_REVOKED",
          "The invitation was revoked, directly or by the removal of a device");
    }
    if (membership.getGraph().getGrants(joiner.id()).stream()
        .anyMatch(grant -> grant.invitation == invitation)) {
      return new AdmissionDecision.Reject(
          "INVITATION_REVOKED",
          "This device was removed after it used the invitation; it needs a new one");
    }
    if (invitation.isExhausted()) {
      return new AdmissionDecision.Reject(
          "INVITATION_EXHAUSTED",
          "The invitation has no use left: maxUses=" + invitation.terms.getMaxUses());
    }
    if (!canAdmit(invitation)) {
      return new AdmissionDecision.Park();
    }
    long expiresAtMillis = invitation.terms.getExpiresAtMillis();
    return wallMillis < expiresAtMillis
        ? null
        : new AdmissionDecision.Reject(
            "INVITATION_EXPIRED",
            "The invitation expired at " + Instant.ofEpochMilli(expiresAtMillis));
  }

  private boolean canAdmit(InvitationGrant invitation) {
    if (membership.isHost(donor)) {
      return invitation.allowsDonor(donor, true);
    }
    Authority authority = findDonorAuthority();
    return authority != null
        && membership.getResolution().isConfirmed(authority)
        && (authority.role().role.canWrite() || invitation.terms.getLinkDevice())
        && invitation.allowsDonor(donor, false);
  }

  private boolean verifyProof(InvitationGrant invitation) {
    verified =
        verified
            || Identity.verifySignature(
                invitation.publicKey,
                JoinProofs.computeSignedHash(membership.getFounding().getGroupId(), joiner.id(), 0),
                proof.getSignature());
    return verified;
  }

  private @Nullable InvitationGrant findInvitation() {
    return membership.getGraph().invitationsById.get(proof.getInvitationId());
  }

  private @Nullable Authority findDonorAuthority() {
    return membership.getResolution().findAuthority(donor);
  }

  private static boolean needsAgreement(InvitationGrant invitation) {
    return invitation.isLimited() && invitation.terms.getAdmittersCount() > 1;
  }

  private static JoinProof parseProof(ByteString bytes) {
    try {
      return JoinProof.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      return JoinProof.getDefaultInstance();
    }
  }
}
