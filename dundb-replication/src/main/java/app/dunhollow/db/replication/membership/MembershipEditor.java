package app.dunhollow.db.replication.membership;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.NotFoundException;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.membership.wire.ClockCorrectionRecord;
import app.dunhollow.db.replication.membership.wire.ConfirmationRecord;
import app.dunhollow.db.replication.membership.wire.DeletionRecord;
import app.dunhollow.db.replication.membership.wire.DropRecord;
import app.dunhollow.db.replication.membership.wire.FeatureLevelRecord;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import app.dunhollow.db.replication.membership.wire.KeyRecord;
import app.dunhollow.db.replication.membership.wire.KeyShares;
import app.dunhollow.db.replication.membership.wire.RevocationRecord;
import app.dunhollow.db.replication.membership.wire.SeniorRemovalRecord;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Creates the control records with which one device changes the membership. No method changes
 * anything: the caller appends the result to the log. Each throws {@link
 * PermissionDeniedException}, {@link NotFoundException} or {@link InvalidRequestException} if the
 * record would have no effect.
 */
public final class MembershipEditor {
  private final Membership membership;
  private final AuthorityGraph graph;
  private final MachineId self;

  public MembershipEditor(Membership membership, MachineId self) {
    this.membership = membership;
    this.graph = membership.getGraph();
    this.self = self;
  }

  /** Needs an admin, unless the invitation links a device to the caller's member. */
  public ByteString createInvitation(InvitationRecord terms) {
    Authority authority =
        getAuthority(terms.getLinkDevice() ? Role.READER : Role.ADMIN, "Inviting");
    return membership.createRecordBuilder(authority).setInvitation(terms).build().toByteString();
  }

  /**
   * Postpones the caller's invitation in the entry {@code entryHash} by {@code offsetMillis}.
   * Returns null for any other entry, for an invitation without expiry, and if the caller's {@code
   * wallMillis} precedes the creation, which shows that its clock had another offset then.
   */
  public @Nullable ByteString createClockCorrection(
      ByteString entryHash, long wallMillis, long offsetMillis) {
    InvitationGrant invitation = findUncorrectedInvitation(entryHash);
    return invitation == null || invitation.getCreatedAtMillis() > wallMillis
        ? null
        : buildClockCorrection(invitation, offsetMillis);
  }

  /**
   * Moves the creation of the caller's invitation in the entry {@code entryHash} back to {@code
   * latestMillis}, an upper bound of the present time. Returns null unless it is dated later.
   */
  public @Nullable ByteString createBackdating(ByteString entryHash, long latestMillis) {
    InvitationGrant invitation = findUncorrectedInvitation(entryHash);
    return invitation == null || invitation.getCreatedAtMillis() <= latestMillis
        ? null
        : buildClockCorrection(invitation, latestMillis - invitation.getCreatedAtMillis());
  }

  private @Nullable InvitationGrant findUncorrectedInvitation(ByteString entryHash) {
    InvitationGrant invitation = graph.invitationsByRecord.get(RecordOrder.toId(entryHash));
    return invitation != null
            && invitation.source.author.equals(self)
            && invitation.terms.getExpiresAtMillis() != Long.MAX_VALUE
            && invitation.terms.getCreatedAtMillis() != 0
            && invitation.clockCorrections.isEmpty()
        ? invitation
        : null;
  }

  private ByteString buildClockCorrection(InvitationGrant invitation, long offsetMillis) {
    return membership
        .createRecordBuilder(invitation.source.authority)
        .setClockCorrection(
            ClockCorrectionRecord.newBuilder()
                .setInvitationRecord(invitation.source.id)
                .setOffsetMillis(offsetMillis))
        .build()
        .toByteString();
  }

  /** Throws unless the caller is a confirmed admin; the message names {@code operation}. */
  public void checkAdmin(String operation) {
    getAuthority(Role.ADMIN, operation);
  }

  /** Distributes content keys. Needs a member, which may be unconfirmed. */
  public ByteString createKeyRecord(List<KeyShares> keys) {
    return createKeyRecord(KeyRecord.newBuilder().addAllKeys(keys));
  }

  /** Introduces {@code key} in a record that has no effect without the known removals. */
  public ByteString createRotation(KeyShares key) {
    return createKeyRecord(new KeyAccess(membership).describeRemovals().addKeys(key));
  }

  private ByteString createKeyRecord(KeyRecord.Builder record) {
    return membership
        .createRecordBuilder(getPossiblyUnconfirmedAuthority(Role.READER, "Distributing keys"))
        .setKeys(record)
        .build()
        .toByteString();
  }

  /** Needs an admin, unless the caller's member wrote the invitation. */
  public ByteString createInvitationRevocation(String invitationId) {
    for (InvitationGrant invitation : graph.invitationsById.values()) {
      Authority inviter = invitation.findInviter();
      if (inviter != null
          && invitation.isOrdinary()
          && Bytes.encodeText(invitation.getInvitationId()).equals(invitationId)) {
        Authority authority = getAuthorityOver(inviter.device().member, "Revoking an invitation");
        RevocationRecord.Builder revocation = RevocationRecord.newBuilder();
        addInvitation(revocation, invitation);
        return buildRevocation(authority, revocation);
      }
    }
    // The argument may be an invitation's secret text, passed by mistake, so it is not quoted.
    throw new NotFoundException("Group " + graph.groupId + " has no invitation with the given id");
  }

  /** Needs an admin, and a more senior one if the member is an admin. */
  public ByteString createRoleChange(String memberId, Role role) {
    Authority authority = getAuthority(Role.ADMIN, "Changing a role");
    MemberGrants member = getMember(memberId);
    checkSeniority(authority, member.devices);
    if (role != Role.ADMIN) {
      checkAdminRemains(member.devices);
    }
    RevocationRecord.Builder revocation = RevocationRecord.newBuilder().setNewRole(role.toCode());
    List<RoleGrant> active =
        member.roles.stream().filter(membership.getResolution()::isActive).collect(toList());
    // Granting the present role again revokes nothing, so that it cannot lower seniority.
    if (active.stream().anyMatch(grant -> grant.role != role)) {
      for (RoleGrant grant : member.roles) {
        if (active.contains(grant)) {
          revocation.addRoleGrants(grant.id);
        } else {
          revocation.addSeen(grant.id);
        }
        // An admin keeps every record, and the list must omit those of its removed devices.
        if (role != Role.ADMIN) {
          addSeenRecords(revocation, grant);
        }
      }
      addIneffectiveRevocations(revocation, member);
      if (role == Role.ADMIN || active.stream().anyMatch(grant -> grant.role == Role.ADMIN)) {
        repeatRemovals(revocation, member);
      }
      if (role != Role.ADMIN && member != authority.device().member) {
        addDuplicateGrants(revocation, member);
      }
      addOpenInvitations(
          revocation,
          invitation ->
              !invitation.terms.getLinkDevice()
                  && (isWrittenBy(invitation, member.devices)
                      || (member != authority.device().member
                          && wouldUndoDemotion(invitation, member, role))));
    }
    return buildRevocation(authority, revocation);
  }

  /** Removes every device of a member; see {@link #createDeviceRemoval}. */
  public ByteString createMemberRemoval(String memberId) {
    MemberGrants member = getMember(memberId);
    Set<MachineId> devices = new TreeSet<>();
    for (DeviceGrant grant : member.devices) {
      if (belongsTo(grant.device, memberId)) {
        devices.add(grant.device);
      }
    }

    return createRemoval(member, devices, false);
  }

  /**
   * Needs an admin, unless the device belongs to the caller's member, and a more senior one if the
   * device is another admin's. The removal of a more senior device of the caller's member is a
   * proposal, which waits for its witnesses. An admin that removes another device also revokes
   * every open invitation.
   */
  public ByteString createDeviceRemoval(MachineId device) {
    return createRemoval(getListedGrant(device).member, Set.of(device), false);
  }

  /** Removes the caller's own member. The last admin cannot leave. */
  public ByteString createLeave() {
    return createMemberRemoval(getAuthority(Role.READER, "Leaving").device().member.getMemberId());
  }

  /**
   * Entitles one of {@link MemberView#unconfirmedDevices} to new keys. Needs an admin. What the
   * device did before, does not take effect, except its admissions and those restrictions of other
   * members that have a receipt. Its invitations stay revoked, and their joiners unconfirmed.
   */
  public ByteString createConfirmation(MachineId device) {
    Authority authority = getAuthority(Role.ADMIN, "Confirming a device");
    DeviceGrant grant = getListedGrant(device);
    if (membership.isRemoved(device)
        && !KeyLinks.mayConfirm(authority, grant, membership.getResolution())) {
      throw new PermissionDeniedException(
          "Device "
              + device
              + " would outrank device "
              + self
              + "; confirm it on a more senior device, or invite it");
    }
    ConfirmationRecord.Builder confirmation =
        ConfirmationRecord.newBuilder().addDeviceGrants(grant.id);
    boolean unconfirmed = membership.getResolution().unconfirmedGrants.contains(grant);
    for (Node dependent : grant.dependents) {
      if (dependent instanceof RecordNode record
          && (!membership.getResolution().isValid(record)
              || (unconfirmed && record.content.hasInvitation()))
          && !isRestoredByConfirmation(record, authority.device().member)) {
        confirmation.addExcludedRecords(record.id);
      }
    }
    return membership
        .createRecordBuilder(authority)
        .setConfirmation(confirmation)
        .build()
        .toByteString();
  }

  /** Needs an admin. */
  public ByteString createDropAuthorization(DropRecord drop) {
    return membership
        .createRecordBuilder(getAuthority(Role.ADMIN, "Dropping"))
        .setDrop(drop)
        .build()
        .toByteString();
  }

  /** Raises the group's feature level to {@code level}. Needs a writer. */
  public ByteString createLevelRecord(int level) {
    return membership
        .createRecordBuilder(getAuthority(Role.WRITER, "Raising the feature level"))
        .setFeatureLevel(FeatureLevelRecord.newBuilder().setLevel(level))
        .build()
        .toByteString();
  }

  /** Needs an admin. */
  public ByteString createDeletion() {
    return membership
        .createRecordBuilder(getAuthority(Role.ADMIN, "Deleting the group"))
        .setDeletion(DeletionRecord.getDefaultInstance())
        .build()
        .toByteString();
  }

  /**
   * Hosts the group on {@code fleet}, instead of its present fleet if it has one. Needs an admin.
   */
  public ByteString createFleetChange(FleetCredential fleet) {
    return membership
        .createRecordBuilder(getAuthority(Role.ADMIN, "Changing the fleet"))
        .setFleetChange(fleet.createHosting(graph.groupId).toDocument())
        .build()
        .toByteString();
  }

  /**
   * Revokes {@code invitations} for a removal whose author lacked them, and so had seen none of
   * their admissions. It spares the joiners that outrank every such author. Needs an admin, unless
   * the caller's member wrote all of them.
   */
  ByteString createInvitationsRevocation(
      List<InvitationGrant> invitations, MissedInvitations missed) {
    RevocationRecord.Builder revocation = RevocationRecord.newBuilder();
    Resolution resolution = membership.getResolution();
    Set<ByteString> removalIds = new TreeSet<>(Bytes.ORDER);
    for (InvitationGrant invitation : invitations) {
      revocation.addInvitationRecords(invitation.source.id);
      List<DeviceGrant> spared = new ArrayList<>(invitation.admitted);
      for (Revocation removal : missed.listRemovals(invitation)) {
        removalIds.add(removal.source().id);
        spared.removeIf(grant -> !resolution.outranks(grant, removal.author()));
      }
      spared.forEach(grant -> revocation.addSeen(grant.id));
    }
    revocation.addAllCompletedRemovals(removalIds);
    return buildRevocation(getAuthority(Role.READER, "Revoking an invitation"), revocation);
  }

  /**
   * Repeats in {@code revocation} what earlier revocations did to the devices of {@code member},
   * whose new role may outrank their authors.
   */
  void repeatRemovals(RevocationRecord.Builder revocation, MemberGrants member) {
    Resolution resolution = membership.getResolution();
    for (DeviceGrant grant : member.devices) {
      if (resolution.revokedGrants.contains(grant) || resolution.excludedNodes.contains(grant)) {
        addDeviceGrant(revocation, grant);
      } else if (grant.linkDepth > 0 && resolution.unconfirmedGrants.contains(grant)) {
        InvitationGrant link = requireNonNull(grant.invitation);
        revocation.addInvitationRecords(link.source.id);
        link.admitted.stream()
            .filter(admitted -> !resolution.unconfirmedGrants.contains(admitted))
            .forEach(admitted -> revocation.addSeen(admitted.id));
      }
    }
  }

  /** A device that two donors admitted with different invitations would keep its other role. */
  private void addDuplicateGrants(RevocationRecord.Builder revocation, MemberGrants member) {
    member.devices.stream()
        .filter(grant -> belongsTo(grant.device, member.getMemberId()))
        .flatMap(grant -> graph.getGrants(grant.device).stream())
        .filter(grant -> grant.member != member && membership.getResolution().isActive(grant))
        .forEach(grant -> addDeviceGrant(revocation, grant));
  }

  /** A {@code repetition} of an earlier removal revokes only the invitations of {@code devices}. */
  ByteString createRemoval(MemberGrants member, Set<MachineId> devices, boolean repetition) {
    Authority authority = getAuthorityOver(member, "Removing another member's device");
    List<DeviceGrant> grants =
        devices.stream()
            .flatMap(device -> graph.getGrants(device).stream())
            .filter(grant -> authority.isAdmin() || grant.member == member)
            .collect(toList());
    List<DeviceGrant> undisputedGrants = new ArrayList<>(grants);
    boolean needsWitnesses =
        !devices.contains(self)
            && undisputedGrants.removeIf(grant -> isRemovableByProposal(grant, authority));
    checkSeniority(authority, undisputedGrants);
    checkAdminRemains(grants);
    RevocationRecord.Builder revocation = RevocationRecord.newBuilder().setRepetition(repetition);
    grants.forEach(grant -> addDeviceGrant(revocation, grant));
    boolean revokesAll = authority.isAdmin() && !devices.contains(self) && !repetition;
    if (revokesAll) {
      KnownInvitations.addToRemoval(membership, self, revocation);
    }
    // A resignation may name no invitation of another member, to which a device once belonged.
    List<DeviceGrant> inviters = new ArrayList<>(grants);
    inviters.removeIf(grant -> devices.contains(self) && grant.member != member);
    addOpenInvitations(
        revocation,
        invitation ->
            invitation.isSecretless()
                ? isWrittenBy(invitation, inviters)
                : revokesAll || isWrittenBy(invitation, repetition ? inviters : member.devices));
    // The earlier revocation of such a link leaves a concurrent joiner an unconfirmed member.
    graph.invitationsByRecord.values().stream()
        .filter(membership.getResolution().revokedInvitations::contains)
        .filter(invitation -> invitation.terms.getLinkDevice() && isWrittenBy(invitation, inviters))
        .forEach(link -> addInvitation(revocation, link));
    if (!needsWitnesses) {
      return buildRevocation(authority, revocation);
    }
    return membership
        .createRecordBuilder(authority)
        .setSeniorRemoval(
            SeniorRemovalRecord.newBuilder()
                .setRemoval(revocation)
                .setUnwitnessed(!new Endorsements(membership).hasWitness(authority)))
        .build()
        .toByteString();
  }

  /**
   * Returns whether {@code record} is a restriction with a receipt that spares {@code confirmer}.
   */
  private boolean isRestoredByConfirmation(RecordNode record, MemberGrants confirmer) {
    return graph.revocations.stream()
        .filter(revocation -> revocation.source() == record)
        .filter(revocation -> !revocation.namesDeviceOf(confirmer))
        .filter(revocation -> revocation.roles().stream().noneMatch(confirmer.roles::contains))
        .anyMatch(
            revocation ->
                !RevocationReceipts.findSigners(graph, membership.getResolution(), revocation)
                    .isEmpty());
  }

  /** Only the recovery key overrides a recovery. */
  private boolean isRemovableByProposal(DeviceGrant target, Authority authority) {
    return authority.isAdmin()
        && target.member == authority.device().member
        && Recovery.ORDER.compare(target.recovery, authority.device().recovery) == 0
        && membership.getResolution().isProtected(target, authority);
  }

  private void addOpenInvitations(
      RevocationRecord.Builder revocation, Predicate<InvitationGrant> filter) {
    for (InvitationGrant invitation : graph.invitationsByRecord.values()) {
      if (!invitation.isRecovery()
          && !membership.getResolution().revokedInvitations.contains(invitation)
          && filter.test(invitation)) {
        addInvitation(revocation, invitation);
      }
    }
  }

  /** The member still holds the invitation that it redeemed, and could join with another key. */
  private static boolean wouldUndoDemotion(
      InvitationGrant invitation, MemberGrants member, Role newRole) {
    return member.devices.get(0).invitation == invitation
        && Role.fromCode(invitation.terms.getRole()).compareTo(newRole) < 0;
  }

  private static boolean isWrittenBy(InvitationGrant invitation, List<DeviceGrant> devices) {
    return devices.contains(requireNonNull(invitation.source.authority).device());
  }

  static void addInvitation(RevocationRecord.Builder revocation, InvitationGrant invitation) {
    revocation.addInvitationRecords(invitation.source.id);
    invitation.admitted.forEach(grant -> revocation.addSeen(grant.id));
  }

  void addDeviceGrant(RevocationRecord.Builder revocation, DeviceGrant grant) {
    addSeenRecords(revocation.addDeviceGrants(grant.id), grant);
  }

  /** Lists no void record, because {@code revocation} may end the cause of its exclusion. */
  private void addSeenRecords(RevocationRecord.Builder revocation, Node grant) {
    Resolution resolution = membership.getResolution();
    for (Node dependent : grant.dependents) {
      if (dependent instanceof RecordNode record
          && (resolution.isValid(record) || resolution.appliedRevocations.contains(record))) {
        revocation.addSeen(record.id);
      }
    }
  }

  /** Lists the revocations from which only its present rank protects a device of {@code member}. */
  private void addIneffectiveRevocations(RevocationRecord.Builder change, MemberGrants member) {
    Resolution resolution = membership.getResolution();
    for (Revocation earlier : graph.revocations) {
      boolean awaitsWitnesses =
          earlier.source().content.hasSeniorRemoval()
              && resolution.isActive(earlier.author().device());
      for (DeviceGrant grant : member.devices) {
        if (!awaitsWitnesses
            && resolution.outranks(grant, earlier.author())
            && (earlier.devices().contains(grant)
                || (earlier.invitations().contains(grant.invitation)
                    && !earlier.seenIds().contains(grant.id)))) {
          change.addSeen(RevocationTargets.createProtectionId(earlier, grant));
        }
      }
    }
  }

  ByteString buildRevocation(Authority authority, RevocationRecord.Builder revocation) {
    return membership
        .createRecordBuilder(authority)
        .setRevocation(revocation)
        .build()
        .toByteString();
  }

  private void checkSeniority(Authority authority, List<DeviceGrant> targets) {
    for (DeviceGrant target : targets) {
      if (membership.getResolution().isProtected(target, authority)) {
        throw new PermissionDeniedException(
            "Device "
                + target.device
                + " is a more senior admin than device "
                + self
                + "; make this change on that device, on a more senior one, or with the recovery key, or remove that device first if it is your own");
      }
    }
  }

  private void checkAdminRemains(List<DeviceGrant> targets) {
    for (DeviceGrant grant : graph.deviceGrants.values()) {
      if (!targets.contains(grant) && membership.getResolution().isAdmin(grant)) {
        return;
      }
    }
    throw new InvalidRequestException(
        "Group "
            + graph.groupId
            + " would have no admin; make another member an admin first, or delete the group");
  }

  private MemberGrants getMember(String memberId) {
    for (MachineId device : graph.grantsByDevice.keySet()) {
      if (belongsTo(device, memberId)) {
        return getListedGrant(device).member;
      }
    }
    throw new NotFoundException("Group " + graph.groupId + " has no member " + memberId);
  }

  /** A device that applied the recovery key has moved to another member, and stays there. */
  private boolean belongsTo(MachineId device, String memberId) {
    DeviceGrant link = new KeyLinks(membership).findUnconfirmedGrant(device);
    return memberId.equals(
        link == null ? membership.getMemberId(device) : link.member.getMemberId());
  }

  private DeviceGrant getListedGrant(MachineId device) {
    DeviceGrant link = new KeyLinks(membership).findUnconfirmedGrant(device);
    return link == null ? getPresentAuthority(device).device() : link;
  }

  private Authority getPresentAuthority(MachineId device) {
    Authority authority = membership.getResolution().findAuthority(device);
    if (authority == null) {
      throw new NotFoundException("Group " + graph.groupId + " has no device " + device);
    }
    return authority;
  }

  private Authority getAuthorityOver(MemberGrants member, String operation) {
    boolean ownMember = member.getMemberId().equals(membership.getMemberId(self));
    return getAuthority(ownMember ? Role.READER : Role.ADMIN, operation);
  }

  Authority getAuthority(Role requiredRole, String operation) {
    Authority authority = getPossiblyUnconfirmedAuthority(requiredRole, operation);
    if (!membership.getResolution().isConfirmed(authority)) {
      throw new PermissionDeniedException(
          operation + " needs an admin to confirm device " + self + " first");
    }
    return authority;
  }

  private Authority getPossiblyUnconfirmedAuthority(Role requiredRole, String operation) {
    Role role = membership.getRole(self);
    if (role == null || role.compareTo(requiredRole) > 0) {
      throw new PermissionDeniedException(
          operation
              + " needs role "
              + requiredRole
              + ": deviceId="
              + self
              + ", role="
              + (role == null ? "none" : role));
    }
    return getPresentAuthority(self);
  }
}
