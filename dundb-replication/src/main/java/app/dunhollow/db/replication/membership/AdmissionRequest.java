package app.dunhollow.db.replication.membership;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.membership.wire.AdmissionRecord;
import app.dunhollow.db.replication.membership.wire.JoinProof;
import app.dunhollow.db.replication.membership.wire.KeyRequestRecord;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One join request at one donor. Each call evaluates it against the present membership. */
public final class AdmissionRequest {
  /** A key rotation, which has a share for each device, must fit one control record. */
  static final int MAX_DEVICE_COUNT = 3_000;

  private final Membership membership;
  private final MachineId donor;
  private final Endpoint joiner;
  private final JoinProof proof;
  private final long wallMillis;
  private FeatureSet joinerFeatures = FeatureSet.NONE;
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

  /** Sets what the joiner has announced, which its admission records. */
  public void setJoinerFeatures(FeatureSet features) {
    joinerFeatures = features;
  }

  /**
   * Completes {@code joinProof} for a device that has records of the group. A joiner sends no
   * entries, so a donor may not know of its departure, and would then write no new admission.
   */
  public static ByteString addEndedGrants(
      ByteString joinProof, Membership membership, MachineId joiner, boolean hasLeft) {
    JoinProof.Builder proof = parseProof(joinProof).toBuilder();
    if (hasLeft || membership.isRemoved(joiner)) {
      for (DeviceGrant grant : membership.getGraph().getGrants(joiner)) {
        boolean renewable =
            grant.invitation != null
                && grant.invitation.getInvitationId().equals(proof.getInvitationId())
                && membership.getResolution().lacksOnlyAdmission(grant);
        if (!renewable) {
          proof.addEndedGrants(grant.id);
        }
      }
    }
    return proof.build().toByteString();
  }

  /** Defers a request for which {@link #findUseLimit} returns a limit. */
  public AdmissionDecision decide() {
    AdmissionDecision outcome = checkPreconditions();
    if (outcome != null) {
      return outcome;
    }
    return requireNonNull(findInvitation()).findUseLimit() == null
        ? createAdmission()
        : new AdmissionDecision.Defer();
  }

  /** Returns the limit if only the agreement of the invitation's admitters is missing. */
  public @Nullable UseLimit findUseLimit() {
    InvitationGrant invitation = findInvitation();
    UseLimit limit = invitation == null ? null : invitation.findUseLimit();
    return limit != null && checkPreconditions() == null ? limit : null;
  }

  /** Returns null unless this request would take a use of a limited invitation. */
  public @Nullable LimitedUse findLimitedUse() {
    InvitationGrant invitation = findInvitation();
    return invitation != null && invitation.isLimited() && checkPreconditions() == null
        ? new LimitedUse(
            invitation.getCreatedAtMillis(),
            membership.getGraph().limitedInvitations.lastIndexOf(invitation),
            invitation.getAdmitters().size() == 1)
        : null;
  }

  /**
   * Returns whether the request awaits a sole admitter that satisfies {@code isAdmitter}, with an
   * invitation from before {@code cutoffMillis}.
   */
  public boolean awaitsSoleAdmitter(Predicate<MachineId> isAdmitter, long cutoffMillis) {
    InvitationGrant invitation = findInvitation();
    return invitation != null
        && invitation.isLimited()
        && invitation.getCreatedAtMillis() < cutoffMillis
        && invitation.getAdmitters().stream().allMatch(isAdmitter)
        && checkPreconditions() instanceof AdmissionDecision.Defer;
  }

  /**
   * Returns the generation with which a joiner must present a recovery or account key again, or 0.
   */
  public int findUnusedGeneration() {
    InvitationGrant invitation = findInvitation();
    if (invitation == null || invitation.isOrdinary() || !verifyProof(invitation)) {
      return 0;
    }
    int generation = JoinProofs.selectGeneration(membership, proof.getInvitationId(), joiner.id());
    return generation > getGeneration(invitation) ? generation : 0;
  }

  public boolean isDonorInviter() {
    InvitationGrant invitation = findInvitation();
    return invitation != null && invitation.source.author.equals(donor);
  }

  /** Admits a joiner to whom the admitters have assigned a use. */
  public AdmissionDecision createAdmission() {
    InvitationGrant invitation = requireNonNull(findInvitation());
    return new AdmissionDecision.Admit(
        membership
            .createRecordBuilder(membership.isHost(donor) ? null : findDonorAuthority())
            .setAdmission(
                describeAdmission(invitation.source.id, joiner, proof, joinerFeatures)
                    .setAdmittedAtMillis(invitation.isLimited() ? wallMillis : 0)
                    .setGeneration(getGeneration(invitation)))
            .build()
            .toByteString());
  }

  static AdmissionRecord.Builder describeAdmission(
      ByteString invitationRecordId, Endpoint joiner, JoinProof proof, FeatureSet features) {
    return AdmissionRecord.newBuilder()
        .setInvitationRecord(invitationRecordId)
        .setDevice(joiner.id().bytes())
        .setProof(proof.getSignature())
        .setFeatures(features.bits())
        .addAllAddresses(AddressBook.encodeAddresses(joiner.addresses()));
  }

  /** Returns null if this donor may admit the joiner, and else the decision. */
  private @Nullable AdmissionDecision checkPreconditions() {
    if (membership.isDeleted()) {
      return AdmissionDecision.Reject.GROUP_DELETED;
    }
    // A member's gate needs the invitation's record too, so without it a transfer could not end.
    InvitationGrant invitation = findInvitation();
    if (invitation == null && proof.getSignature().size() == Identity.SIGNATURE_LENGTH) {
      return new AdmissionDecision.Defer();
    }
    if (membership.getRole(joiner.id()) != null && !hasEndedAllGrants()) {
      return decideForMember();
    }
    if (invitation != null && invitation.isDirectLink()) {
      return invitation.admitted.isEmpty()
          ? new AdmissionDecision.Defer()
          : new AdmissionDecision.Reject(
              "INVITATION_REVOKED", "This device was removed after its account had linked it");
    }
    if (invitation == null || !verifyProof(invitation)) {
      return new AdmissionDecision.Reject(
          "INVALID_INVITATION", "The join proof is not valid for device " + joiner.id());
    }
    if (invitation.isAccountKey()
        && !AccountKeys.isInEffect(invitation, membership.getResolution())) {
      return new AdmissionDecision.Reject(
          "INVITATION_REVOKED",
          "The account key was replaced, or all of its devices have been removed from this group; ask an admin for a new invitation");
    }
    if (membership.getResolution().isRevoked(invitation)
        || new MissedInvitations(membership, true).containsInvitation(invitation)) {
      return new AdmissionDecision.Reject(
          "INVITATION_REVOKED",
          "The invitation was revoked, directly or by the removal of a device");
    }
    if (membership.getGraph().getGrants(joiner.id()).stream()
        .anyMatch(
            grant ->
                grant.invitation == invitation
                    && membership.getResolution().surplusGrants.contains(grant))) {
      return AdmissionDecision.Reject.forExhaustion(invitation.terms.getMaxUses());
    }
    DeviceGrant earlierGrant =
        membership
            .getGraph()
            .deviceGrants
            .get(
                DeviceGrant.deriveId(invitation.source.id, joiner.id(), getGeneration(invitation)));
    if (earlierGrant != null && !membership.getResolution().lacksOnlyAdmission(earlierGrant)) {
      return new AdmissionDecision.Reject(
          "INVITATION_REVOKED",
          "This device was removed after it used the invitation; it needs a new one");
    }
    if (invitation.isExhausted()
        && invitation.admitted.stream().noneMatch(grant -> grant.device.equals(joiner.id()))) {
      return AdmissionDecision.Reject.forExhaustion(invitation.terms.getMaxUses());
    }
    if (membership.getGraph().grantsByDevice.size() >= MAX_DEVICE_COUNT
        && membership.getDevices().size() >= MAX_DEVICE_COUNT
        && !invitation.isRecovery()) {
      return new AdmissionDecision.Reject(
          "LIMIT_EXCEEDED", "The group has reached its limit of " + MAX_DEVICE_COUNT + " devices");
    }
    if (invitation.isLimited() && !hasAdmitterMajority(invitation)) {
      return AdmissionDecision.Reject.ADMITTERS_REPLACED;
    }
    if (!canAdmit(invitation)) {
      return new AdmissionDecision.Defer();
    }
    long expiresAtMillis = invitation.getExpiresAtMillis(membership.getResolution());
    return wallMillis < expiresAtMillis
        ? null
        : AdmissionDecision.Reject.forExpiry(expiresAtMillis, wallMillis);
  }

  /** A member that presents another invitation has lost the one to which its keys are sealed. */
  private AdmissionDecision decideForMember() {
    String refusal =
        MemberInvitations.findRefusal(membership, joiner.id(), proof.getInvitationId());
    if (refusal != null && findInvitation() != membership.getResolution().findRecoveryKey()) {
      return new AdmissionDecision.Reject("INVALID_REQUEST", refusal);
    }
    InvitationGrant held = membership.getGraph().findHeldInvitation(joiner.id());
    if (held == null || held.getInvitationId().equals(proof.getInvitationId())) {
      return new AdmissionDecision.AlreadyAdmitted();
    }
    return new AdmissionDecision.Admit(
        membership
            .createRecordBuilder(null)
            .setKeyRequest(
                KeyRequestRecord.newBuilder()
                    .setInvitationId(RecordOrder.toId(proof.getInvitationId()))
                    .setDevice(joiner.id().bytes()))
            .build()
            .toByteString());
  }

  private boolean hasEndedAllGrants() {
    return membership.getGraph().getGrants(joiner.id()).stream()
        .allMatch(
            grant ->
                !membership.getResolution().isActive(grant)
                    || proof.getEndedGrantsList().contains(grant.id));
  }

  private boolean hasAdmitterMajority(InvitationGrant invitation) {
    List<MachineId> admitters = invitation.getAdmitters();
    return admitters.stream()
            .filter(
                admitter ->
                    membership.isTrustedForwarder(admitter)
                        || admitter.equals(invitation.source.author))
            .count()
        > admitters.size() / 2;
  }

  private boolean canAdmit(InvitationGrant invitation) {
    if (invitation.isRecovery() && invitation != membership.getResolution().findRecoveryKey()) {
      return false;
    }
    if (membership.isHost(donor)) {
      return invitation.allowsDonor(donor, true);
    }
    Authority authority = findDonorAuthority();
    return authority != null
        && membership.getResolution().isConfirmed(authority)
        && (authority.role().role.canWrite()
            || (invitation.isOrdinary() && invitation.terms.getLinkDevice()))
        && (invitation.allowsDonor(donor, false)
            || KeyLinks.inheritsInvitation(membership.getGraph(), authority.device(), invitation));
  }

  private int getGeneration(InvitationGrant invitation) {
    return invitation.isOrdinary() ? 0 : Math.max(0, proof.getGeneration());
  }

  private boolean verifyProof(InvitationGrant invitation) {
    verified =
        verified
            || Identity.verifySignature(
                invitation.publicKey,
                invitation.computeProofHash(
                    membership.getFounding().getGroupId(), joiner.id(), getGeneration(invitation)),
                proof.getSignature());
    return verified;
  }

  private @Nullable InvitationGrant findInvitation() {
    return membership.findInvitation(proof.getInvitationId());
  }

  private @Nullable Authority findDonorAuthority() {
    return membership.getResolution().findAuthority(donor);
  }

  private static JoinProof parseProof(ByteString bytes) {
    try {
      return JoinProof.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      return JoinProof.getDefaultInstance();
    }
  }
}
