package app.dunhollow.db.replication.membership;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.ConfirmationRecord;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Computes the {@link Resolution} of a graph. Revocations apply in the order of their authors'
 * seniority. Each excludes the records of the revoked grants that its author had not seen, which
 * include any revocation that the target wrote in return, unless it has {@link RevocationReceipts}.
 * A revocation affects a more senior admin only if it preceded that admin's promotion. It may then
 * invalidate an earlier step, so resolution starts again with its effects.
 */
final class RevocationResolver {
  /** What the revocations that preceded the promotion of their targets have ended and excluded. */
  private record PriorEffects(Set<Node> revokedGrants, Set<Node> excludedNodes) {
    PriorEffects() {
      this(new HashSet<>(), new HashSet<>());
    }

    boolean addAll(PriorEffects other) {
      boolean changed = revokedGrants.addAll(other.revokedGrants);
      return excludedNodes.addAll(other.excludedNodes) || changed;
    }
  }

  private final AuthorityGraph graph;

  /** The device grants that valid confirmations name, and the records that they keep excluded. */
  private final Set<ByteString> confirmationIds;

  /** The machines with a valid receipt, by the record of the revocation. No set is empty. */
  private final Map<RecordNode, Set<MachineId>> receiptSigners;

  private final Resolution resolution;
  private final RevocationTargets targets;
  private final PriorEffects foundEffects = new PriorEffects();
  private final AppliedRoleChanges roleChanges = new AppliedRoleChanges();

  /** The nodes that are excluded for any reason other than a role change. */
  private final Set<Node> excludedWithDevice = new HashSet<>();

  private final Set<DeviceGrant> legacyRevokedDevices = new HashSet<>();
  private final Set<Node> pinnedNodes = new HashSet<>();
  private final List<Revocation> adminResignations = new ArrayList<>();

  private RevocationResolver(
      AuthorityGraph graph,
      Resolution resolution,
      Set<ByteString> confirmationIds,
      Map<RecordNode, Set<MachineId>> receiptSigners,
      Set<DeviceGrant> surplusGrants,
      Set<DeviceGrant> confirmedLinks,
      PriorEffects priorEffects) {
    this.graph = graph;
    this.receiptSigners = receiptSigners;
    this.confirmationIds = confirmationIds;
    this.resolution = resolution;
    targets = new RevocationTargets(graph, resolution, receiptSigners);
    resolution.revokedGrants.addAll(priorEffects.revokedGrants());
    resolution.excludedNodes.addAll(priorEffects.excludedNodes());
    resolution.surplusGrants.addAll(surplusGrants);
    resolution.excludedNodes.addAll(surplusGrants);
    graph.proposals.forEach(this::applyRecoveryKey);
    confirmedLinks.forEach(this::applyConfirmedLink);
    excludedWithDevice.addAll(resolution.excludedNodes);
    if (!resolution.excludedNodes.isEmpty()) {
      resolution.recomputeValidity(pinnedNodes);
    }
  }

  static Resolution resolve(AuthorityGraph graph, List<Proposal> acceptedProposals) {
    List<Revocation> revocations = new ArrayList<>(graph.revocations);
    // A resignation precedes its author's other revocations, so that it excludes later ones.
    Comparator<Revocation> order =
        Comparator.comparing(Revocation::author, new Seniority(acceptedProposals))
            .thenComparing(revocation -> !revocation.isResignation())
            .thenComparing(revocation -> revocation.source().getOrder());
    revocations.sort(order);
    Set<ByteString> confirmationIds = new HashSet<>();
    Set<DeviceGrant> surplusGrants = new HashSet<>();
    Set<DeviceGrant> confirmedLinks = new HashSet<>();
    Map<RecordNode, Set<MachineId>> receiptSigners = new HashMap<>();
    PriorEffects priorEffects = new PriorEffects();
    IgnoredResignations resignations = new IgnoredResignations(graph, revocations, order);
    Resolution resolution = null;
    while (true) {
      resolution = new Resolution(graph, acceptedProposals, resolution);
      RevocationResolver pass =
          new RevocationResolver(
              graph,
              resolution,
              confirmationIds,
              receiptSigners,
              surplusGrants,
              confirmedLinks,
              priorEffects);
      pass.applyRevocations(revocations);
      if (pass.collectReceipts(revocations)
          || pass.collectConfirmations(confirmedLinks)
          || pass.collectAttestations(revocations)
          || priorEffects.addAll(pass.foundEffects)
          || surplusGrants.addAll(SurplusAdmissions.findGrants(graph, pass.resolution))) {
        continue;
      }
      if (!resignations.updateRevocations(pass.resolution, pass.adminResignations)) {
        return pass.resolution;
      }
      priorEffects = new PriorEffects();
    }
  }

  private void applyConfirmedLink(DeviceGrant grant) {
    pinnedNodes.add(grant);
    for (Node dependent : grant.dependents) {
      if (dependent instanceof RecordNode record && confirmationIds.contains(record.id)) {
        resolution.excludedNodes.add(record);
      }
    }
  }

  /** No revocation voids an accepted key. Any other key admits nobody. */
  private void applyRecoveryKey(Proposal proposal) {
    InvitationGrant key = proposal.recoveryKey();
    if (key == null) {
      return;
    }
    if (!resolution.acceptedProposals.contains(proposal)) {
      resolution.excludedNodes.addAll(key.admitted);
      if (!resolution.isUndecided(proposal)) {
        resolution.revokedInvitations.add(key);
      }
      return;
    }
    pinnedNodes.add(key.source);
    if (key.previousKey != null) {
      List<ByteString> seenIds = key.source.content.getRecoveryKey().getSeenGrantsList();
      resolution.revokedInvitations.add(key.previousKey);
      key.previousKey.admitted.stream()
          .filter(grant -> !seenIds.contains(grant.id))
          .forEach(resolution.excludedNodes::add);
    }
  }

  /** Returns whether a valid confirmation names an id that this pass did not take into account. */
  private boolean collectConfirmations(Set<DeviceGrant> confirmedLinks) {
    boolean changed = false;
    for (RecordNode confirmation : graph.confirmations) {
      if (resolution.isValid(confirmation)) {
        ConfirmationRecord content = confirmation.content.getConfirmation();
        changed |= confirmationIds.addAll(content.getDeviceGrantsList());
        changed |= confirmationIds.addAll(content.getExcludedRecordsList());
        for (DeviceGrant link : graph.oldGrantsByLinkedGrant.keySet()) {
          if (content.getDeviceGrantsList().contains(link.id)
              && KeyLinks.mayConfirm(requireNonNull(confirmation.authority), link, resolution)) {
            changed |= confirmedLinks.add(link);
          }
        }
      }
    }
    return changed;
  }

  /**
   * Returns whether an excluded or ineffective revocation has a receipt that this pass did not know
   * of.
   */
  private boolean collectReceipts(List<Revocation> revocations) {
    boolean changed = false;
    for (Revocation revocation : revocations) {
      if (resolution.excludedNodes.contains(revocation.source())
          || revocation.devices().stream()
              .anyMatch(device -> targets.dependsOnReceipts(revocation, device))) {
        resolution.receiptDependentIds.add(revocation.source().id);
        for (MachineId signer : RevocationReceipts.findSigners(graph, resolution, revocation)) {
          changed |=
              receiptSigners
                  .computeIfAbsent(revocation.source(), unused -> new HashSet<>())
                  .add(signer);
        }
      }
    }
    return changed;
  }

  /** Adds the attested ids to what each revocation has seen, and returns whether any was new. */
  private boolean collectAttestations(List<Revocation> revocations) {
    boolean changed = false;
    for (int index = 0; index < revocations.size() && !graph.attestations.isEmpty(); index++) {
      Revocation revocation = revocations.get(index);
      Set<ByteString> ids = Attestations.findAttestedIds(graph, resolution, revocation);
      if (!revocation.seenIds().containsAll(ids)) {
        revocations.set(index, revocation.withSeenIds(ids));
        changed = true;
      }
    }
    return changed;
  }

  /**
   * Seniority protects only admins. The revocations of other members therefore do not invalidate
   * each other: else a stolen device could undo its removal by removing its owner's newer device.
   * Nor do the resignations of one admin: else a backdated one could restore its authority.
   */
  private void applyRevocations(List<Revocation> revocations) {
    Set<Authority> resignedAdmins = new HashSet<>();
    for (Revocation revocation : revocations) {
      boolean repeatsResignation =
          revocation.isResignation() && resignedAdmins.contains(revocation.author());
      if (repeatsResignation
          || (revocation.author().isAdmin() && resolution.isValid(revocation.source()))) {
        if (revocation.isResignation()) {
          resignedAdmins.add(revocation.author());
          adminResignations.add(revocation);
        }
        applyRevocation(revocation);
      }
    }
    List<Revocation> remaining = new ArrayList<>();
    for (Revocation revocation : revocations) {
      if (lacksOnlyRole(revocation)) {
        remaining.add(revocation.restrictToOwnMember());
      } else if (!revocation.author().isAdmin() && resolution.isValid(revocation.source())) {
        remaining.add(revocation);
      }
    }
    // A writer's departure is an admin's if its demotion was ignored, or it was promoted meanwhile.
    revocations.stream()
        .filter(revocation -> revocation.isResignation() && !revocation.author().isAdmin())
        .filter(
            revocation ->
                !revocation.source().hasLegacyAction() && resolution.isValid(revocation.source()))
        .filter(
            revocation ->
                revocation.author().device().member.roles.stream()
                    .anyMatch(role -> role.role == Role.ADMIN && resolution.isActive(role)))
        .forEach(adminResignations::add);
    remaining.forEach(this::applyRevocation);
    roleChanges.restoreLowerRoles(resolution, pinnedNodes);
  }

  /** A member removes its own devices in any role, so the loss of a role does not prevent that. */
  private boolean lacksOnlyRole(Revocation revocation) {
    DeviceGrant author = revocation.author().device();
    return !revocation.source().hasLegacyAction()
        && !resolution.isValid(revocation.source())
        && resolution.isValid(author)
        && !excludedWithDevice.contains(revocation.source())
        && revocation.namesDeviceOf(author.member);
  }

  private void applyRevocation(Revocation revocation) {
    Authority author = revocation.author();
    resolution.appliedRevocations.add(revocation.source());
    List<DeviceGrant> devices = new ArrayList<>(revocation.devices());
    devices.removeIf(device -> targets.isProtected(device, revocation));
    List<RoleGrant> roles = targets.selectRoles(revocation);
    targets.keepProtection(revocation);
    boolean precedesPromotion =
        devices.stream().anyMatch(device -> resolution.outranks(device, author));
    boolean isAuthorRemoved = resolution.rankedFormerGrants.contains(author.device());
    resolution.revokedGrants.addAll(devices);
    resolution.revokedGrants.addAll(roles);
    if (!roles.isEmpty()) {
      roleChanges.addChange(requireNonNull(graph.roleGrants.get(revocation.source().id)), roles);
    }
    if (revocation.source().hasLegacyAction()) {
      legacyRevokedDevices.addAll(devices);
    } else {
      devices.stream()
          .filter(device -> !legacyRevokedDevices.contains(device))
          .forEach(resolution.rankedFormerGrants::add);
    }

    List<Node> excluded = new ArrayList<>();
    devices.forEach(
        device -> excluded.addAll(findVoidRecords(device, revocation, precedesPromotion)));
    for (InvitationGrant invitation : revocation.invitations()) {
      revokeInvitation(invitation, revocation, excluded);
    }
    excludedWithDevice.addAll(excluded);
    if (precedesPromotion) {
      foundEffects.revokedGrants().addAll(devices);
      foundEffects.excludedNodes().addAll(excluded);
    }
    for (RoleGrant role : roles) {
      Role newRole = Role.fromCode(revocation.source().content.getRevocation().getNewRole());
      findVoidRecords(role, revocation, false).stream()
          .filter(
              record ->
                  revocation.source().hasLegacyAction()
                      || newRole.compareTo(record.requiredRole) > 0)
          .forEach(excluded::add);
    }
    resolution.excludedNodes.addAll(excluded);
    if (excluded.stream().anyMatch(resolution::isValid)) {
      // A device that has seen this resignation cannot outlast it by removing its author.
      pinSeniorGrants(author, revocation.isResignation() && isAuthorRemoved);
      resolution.recomputeValidity(pinnedNodes);
    }
  }

  /** What the target wrote as a more senior admin, before it lost that role, stays valid. */
  private List<RecordNode> findVoidRecords(
      Node grant, Revocation revocation, boolean precedesPromotion) {
    List<RecordNode> records = findUnseenRecords(grant, revocation);
    records.removeIf(
        record ->
            isKeptByReceipts(record, revocation)
                || (!precedesPromotion
                    && record.authority != null
                    && resolution.seniority.isSeniorAdmin(record.authority, revocation.author())));
    return records;
  }

  /**
   * No senior admin limits what a departed admin can remove, so that takes more than one receipt.
   */
  private boolean isKeptByReceipts(RecordNode record, Revocation revocation) {
    Set<MachineId> signers = receiptSigners.get(record);
    return signers != null
        && (!revocation.isResignation() || resolution.hasHostMajorityIn(signers));
  }

  private void revokeInvitation(
      InvitationGrant invitation, Revocation revocation, List<Node> excluded) {
    resolution.revokedInvitations.add(invitation);
    DeviceGrant inviter = requireNonNull(invitation.source.authority).device();
    boolean linksRemovedDevice =
        invitation.terms.getLinkDevice()
            && (revocation.source().hasLegacyAction()
                ? legacyRevokedDevices.contains(inviter)
                : revocation.roles().isEmpty()
                    && revocation.devices().contains(inviter)
                    && resolution.revokedGrants.contains(inviter));
    for (DeviceGrant grant : invitation.admitted) {
      if (revocation.seenIds().contains(grant.id)) {
        continue;
      }
      boolean isProtected = targets.isProtected(grant, revocation);
      // Otherwise seniority, or a later promotion, would keep a replaced account key usable.
      if (invitation.isAccountKey()
          && (isProtected
              ? inviter.member == revocation.author().device().member
              : resolution.outranks(grant, revocation.author()))) {
        foundEffects.excludedNodes().add(grant);
      }
      if (isProtected) {
        continue;
      }
      if (linksRemovedDevice || invitation.isAccountKey()) {
        excluded.add(grant);
        continue;
      }
      boolean precedesPromotion =
          !revocation.source().hasLegacyAction() && resolution.outranks(grant, revocation.author());
      List<Node> records = new ArrayList<>();
      requireConfirmation(grant, revocation, records);
      excluded.addAll(records);
      if (precedesPromotion) {
        foundEffects.excludedNodes().addAll(records);
      }
    }
  }

  /** Also applies to the devices that {@code joiner} has admitted or invited while unconfirmed. */
  private void requireConfirmation(DeviceGrant joiner, Revocation revocation, List<Node> excluded) {
    Set<DeviceGrant> visited = new HashSet<>();
    Deque<DeviceGrant> queue = new ArrayDeque<>(List.of(joiner));
    for (DeviceGrant grant = queue.poll(); grant != null; grant = queue.poll()) {
      if (!visited.add(grant)) {
        continue;
      }
      List<RecordNode> records = findUnseenRecords(grant, revocation);
      records.removeIf(record -> isAppliedBySeniorAdmin(record, revocation));
      boolean confirmed = confirmationIds.contains(grant.id);
      if (confirmed) {
        records.removeIf(record -> !confirmationIds.contains(record.id));
      } else {
        resolution.unconfirmedGrants.add(grant);
      }
      for (RecordNode record : records) {
        if (!revocation.source().hasLegacyAction()
            && (record.content.hasAdmission() || record.content.hasInvitation())) {
          listDependentJoiners(record).stream()
              .filter(dependent -> !targets.isProtected(dependent, revocation))
              .forEach(queue::add);
        } else if (confirmed || !record.content.hasKeys()) {
          // An unconfirmed device keeps its key records, because it needs them to write.
          excluded.add(record);
        }
      }
    }
  }

  /** Counts no role that {@code revocation} precedes. */
  private boolean isAppliedBySeniorAdmin(RecordNode record, Revocation revocation) {
    Authority author = record.authority;
    return author != null
        && !revocation.source().hasLegacyAction()
        && resolution.appliedRevocations.contains(record)
        && (author.role() == author.device().member.roles.get(0)
            || !targets.precedesRole(revocation, author))
        && resolution.seniority.isSeniorAdmin(author, revocation.author());
  }

  private boolean hasUnconfirmedAuthor(Node admission) {
    return admission.dependencies.stream().anyMatch(resolution.unconfirmedGrants::contains);
  }

  /** Returns the grants that depend on an unconfirmed device's admission or invitation. */
  private List<DeviceGrant> listDependentJoiners(RecordNode record) {
    InvitationGrant invitation = graph.invitationsByRecord.get(record.id);
    if (invitation != null) {
      resolution.revokedInvitations.add(invitation);
      return invitation.admitted;
    }
    List<DeviceGrant> joiners = new ArrayList<>();
    for (Node dependent : record.dependents) {
      if (dependent instanceof DeviceGrant grant
          && grant.dependencies.stream().allMatch(this::hasUnconfirmedAuthor)) {
        joiners.add(grant);
      }
    }
    return joiners;
  }

  private List<RecordNode> findUnseenRecords(Node grant, Revocation revocation) {
    resolution.contestedGrants.add(grant);
    return revocation.listUnseenRecords(grant);
  }

  /**
   * Keeps the admins from {@code author} upward valid, even if an excluded record admitted them.
   */
  private void pinSeniorGrants(Authority author, boolean omitsOwnMember) {
    if (author.isAdmin() && resolution.isValid(author.role())) {
      pinnedNodes.add(author.device());
      pinnedNodes.add(author.role());
    }
    for (DeviceGrant grant : graph.deviceGrants.values()) {
      if (!resolution.isProtected(grant, author)) {
        continue;
      }
      if (!omitsOwnMember || grant.member != author.device().member) {
        pinnedNodes.add(grant);
        pinnedNodes.add(requireNonNull(resolution.findAuthority(grant)).role());
      } else if (!confirmationIds.contains(grant.id)
          && grant.dependencies.stream().anyMatch(resolution::isValid)) {
        // An earlier step may have pinned it without need.
        pinnedNodes.remove(grant);
      }
    }
  }
}
