package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The part of an {@link AuthorityGraph} that is in effect. A node is <em>valid</em> if it can be
 * derived from the founding record without an excluded record. A grant is <em>active</em> if it is
 * valid and not revoked. A revoked grant stays valid, and so do the records that its revoker saw.
 */
final class Resolution {
  final Set<Node> revokedGrants = new HashSet<>();
  final Set<InvitationGrant> revokedInvitations = new HashSet<>();

  /** Grants issued concurrently with the revocation of their invitation, until confirmed. */
  final Set<DeviceGrant> unconfirmedGrants = new HashSet<>();

  /** The resignations that have no effect, because no admin would remain. */
  final List<RecordNode> ignoredResignations = new ArrayList<>(0);

  /** The revocations that have applied, although another one may have excluded them afterward. */
  final Set<RecordNode> appliedRevocations = new HashSet<>();

  /**
   * The revoked grants that keep their rank, so that the end of a grant does not change how the
   * revocations of junior admins affect its records.
   */
  final Set<DeviceGrant> rankedFormerGrants = new HashSet<>();

  /** The excluded grants past a use limit. */
  final Set<DeviceGrant> surplusGrants = new HashSet<>();

  /** Changes take effect at the next {@link #recomputeValidity}. */
  final Set<Node> excludedNodes = new HashSet<>();

  /**
   * In the order of their acceptance, in which each recovery key follows the one that it replaces.
   */
  final List<Proposal> acceptedProposals;

  /**
   * The grants among whose records any pass of the resolver has looked for unseen ones. A new
   * record under one of them can be void although the grant is active.
   */
  final Set<Node> contestedGrants;

  /** The record ids of the revocations whose receipts any pass of the resolver has read. */
  final Set<ByteString> receiptDependentIds;

  final Seniority seniority;

  private final AuthorityGraph graph;
  private final Set<Node> validNodes = new HashSet<>();

  /** {@code previousPass} is null in the first pass. */
  Resolution(
      AuthorityGraph graph, List<Proposal> acceptedProposals, @Nullable Resolution previousPass) {
    contestedGrants = previousPass == null ? new HashSet<>() : previousPass.contestedGrants;
    receiptDependentIds = previousPass == null ? new HashSet<>() : previousPass.receiptDependentIds;
    this.acceptedProposals = acceptedProposals;
    seniority = new Seniority(acceptedProposals);
    this.graph = graph;
    markValid(graph.root);
  }

  /** Derives validity anew from the founding record and from {@code pinnedNodes}. */
  void recomputeValidity(Collection<Node> pinnedNodes) {
    validNodes.clear();
    markValid(graph.root);
    pinnedNodes.forEach(this::markValid);
  }

  /**
   * Includes a new {@code record} in a time that does not depend on the history. Returns false if
   * it may interact with a revocation; this resolution is then out of date.
   */
  boolean tryInclude(RecordNode record) {
    ControlRecord content = record.content;
    Revocation revocation =
        content.hasRevocation() ? graph.revocations.get(graph.revocations.size() - 1) : null;
    if ((revocation != null && !isUncontested(revocation))
        || (content.hasRevocationReceipt()
            && mayNeedReceipt(content.getRevocationReceipt().getRevocationRecordsList()))
        || content.hasConfirmation()
        || content.hasAttestation()
        || content.hasSeniorRemoval()
        || content.hasRecoveryKey()
        || content.hasEndorsement()) {
      return false;
    }
    // A host list can complete a majority of endorsements.
    if (!graph.proposals.isEmpty() && (content.hasHostList() || content.hasFleetChange())) {
      return false;
    }
    for (Node dependency : record.dependencies) {
      if (!isActive(dependency) || contestedGrants.contains(dependency)) {
        return false;
      }
    }
    for (Node dependent : record.dependents) {
      if (!isValid(dependent) && dependent.dependencies.size() > 1) {
        return false;
      }
      if (dependent instanceof DeviceGrant grant) {
        if ((grant.invitation != null
                && (grant.invitation.exceedsLimit() || grant.invitation.isRecovery()))
            || ((!graph.revocations.isEmpty() || !graph.proposals.isEmpty())
                && canAffectRevocations(grant))) {
          return false;
        }
        if (grant.linkDepth == 0) {
          markValid(grant.member.roles.get(0));
        }
      }
    }
    markValid(record);
    if (revocation != null) {
      appliedRevocations.add(record);
      revokedGrants.addAll(revocation.devices());
      rankedFormerGrants.addAll(revocation.devices());
      contestedGrants.addAll(revocation.devices());
      revokedInvitations.addAll(revocation.invitations());
    }
    return true;
  }

  /**
   * Returns whether {@code revocation} has the same effect at any step of the resolver, and none on
   * the other steps: it voids no record, and ends no grant of a member that has ever been an admin.
   */
  private boolean isUncontested(Revocation revocation) {
    RecordNode source = revocation.source();
    if (source.hasLegacyAction()
        || !revocation.roles().isEmpty()
        || !graph.proposals.isEmpty()
        || !ignoredResignations.isEmpty()
        || graph.attestations.containsKey(source.id)
        || (graph.oldGrantsByLinkedGrant.containsKey(revocation.author().device())
            && !graph.confirmations.isEmpty())) {
      return false;
    }
    for (DeviceGrant device : revocation.devices()) {
      if (!isActive(device)
          || contestedGrants.contains(device)
          || device.member.hasBeenAdmin()
          || !revocation.listUnseenRecords(device).isEmpty()) {
        return false;
      }
    }
    return revocation.invitations().stream()
        .flatMap(invitation -> invitation.admitted.stream())
        .allMatch(grant -> revocation.seenIds().contains(grant.id));
  }

  private boolean mayNeedReceipt(List<ByteString> revocationIds) {
    return !graph.proposals.isEmpty()
        || revocationIds.stream().anyMatch(receiptDependentIds::contains);
  }

  boolean isValid(Node node) {
    return validNodes.contains(node);
  }

  boolean isActive(Node grant) {
    return isValid(grant) && !revokedGrants.contains(grant);
  }

  /** Returns whether nobody removed {@code grant}, but the departure of its donor made it void. */
  boolean lacksOnlyAdmission(DeviceGrant grant) {
    return !isValid(grant)
        && !excludedNodes.contains(grant)
        && graph.revocations.stream().noneMatch(revocation -> revocation.devices().contains(grant));
  }

  boolean isRevoked(InvitationGrant invitation) {
    return !isValid(invitation.source) || revokedInvitations.contains(invitation);
  }

  /** Returns the recovery key that is in effect, or null. */
  @Nullable InvitationGrant findRecoveryKey() {
    InvitationGrant key = graph.invitationsByRecord.get(graph.root.id);
    for (Proposal proposal : acceptedProposals) {
      key = proposal.recoveryKey() == null ? key : proposal.recoveryKey();
    }
    return key;
  }

  /** Returns whether neither {@code proposal} nor a competing recovery key is in effect. */
  boolean isUndecided(Proposal proposal) {
    return !acceptedProposals.contains(proposal)
        && (proposal.recoveryKey() == null
            || proposal.recoveryKey().previousKey == findRecoveryKey());
  }

  /** Returns the most senior authority that {@code grant} provides, or null if it is not active. */
  @Nullable Authority findAuthority(DeviceGrant grant) {
    return isActive(grant) && !isReplacedByRecovery(grant) ? findRank(grant) : null;
  }

  /** Returns the authority that {@code grant} has, or would have if it were active. */
  @Nullable Authority findRank(DeviceGrant grant) {
    Authority best = null;
    for (RoleGrant role : grant.member.roles) {
      if (isActive(role)) {
        best = selectSenior(best, new Authority(grant, role));
      }
    }
    return best;
  }

  /**
   * Returns the authority of {@code device}, or null unless it is a present member. An unconfirmed
   * grant counts only for a device that has never been removed.
   */
  @Nullable Authority findAuthority(MachineId device) {
    Authority confirmed = null;
    Authority unconfirmed = null;
    boolean wasRemoved = false;
    for (DeviceGrant grant : graph.getGrants(device)) {
      wasRemoved |= revokedGrants.contains(grant);
      if (unconfirmedGrants.contains(grant)) {
        unconfirmed = selectSenior(unconfirmed, findAuthority(grant));
      } else {
        confirmed = selectSenior(confirmed, findAuthority(grant));
      }
    }
    return confirmed != null || wasRemoved ? confirmed : unconfirmed;
  }

  boolean isConfirmed(Authority authority) {
    return !unconfirmedGrants.contains(authority.device());
  }

  /** Returns the role in effect: an admin acts as a writer until it is confirmed. */
  Role getRole(Authority authority) {
    return authority.isAdmin() && !isConfirmed(authority) ? Role.WRITER : authority.role().role;
  }

  /** Returns whether {@code grant} belongs to an admin whom {@code revoker} cannot affect. */
  boolean isProtected(DeviceGrant grant, Authority revoker) {
    return !rankedFormerGrants.contains(grant) && outranks(grant, revoker);
  }

  /** Like {@link #isProtected}, but also for one of {@link #rankedFormerGrants}. */
  boolean outranks(DeviceGrant grant, Authority revoker) {
    Authority authority =
        rankedFormerGrants.contains(grant) ? findRank(grant) : findAuthority(grant);
    return authority != null
        && isConfirmed(authority)
        && seniority.isSeniorAdmin(authority, revoker);
  }

  boolean isAnyProtected(List<DeviceGrant> grants, Authority revoker) {
    return grants.stream().anyMatch(grant -> isProtected(grant, revoker));
  }

  boolean isAdmin(DeviceGrant grant) {
    Authority authority = findAuthority(grant);
    return authority != null && getRole(authority) == Role.ADMIN;
  }

  /** Returns whether {@code machines} has a majority of the hosts of any valid host list. */
  boolean hasHostMajorityIn(Set<MachineId> machines) {
    return graph.fleets.values().stream()
        .anyMatch(fleet -> isValid(fleet.source) && fleet.hasMajorityIn(machines));
  }

  /** A second admission can change seniority, and a new admin decides which revocations apply. */
  private boolean canAffectRevocations(DeviceGrant grant) {
    return revokedInvitations.contains(grant.invitation)
        || grant.dependencies.size() > 1
        || grant.member.hasBeenAdmin();
  }

  /** A device that has used the recovery key belongs to the founder's member alone. */
  private boolean isReplacedByRecovery(DeviceGrant grant) {
    MemberGrants founder = graph.getFounderMember();
    if (grant.member != founder) {
      for (DeviceGrant other : founder.devices) {
        if (other.recovery != null && other.device.equals(grant.device) && isActive(other)) {
          return true;
        }
      }
    }
    return false;
  }

  private void markValid(Node start) {
    Deque<Node> queue = new ArrayDeque<>();
    if (validNodes.add(start)) {
      queue.add(start);
    }
    for (Node node = queue.poll(); node != null; node = queue.poll()) {
      for (Node dependent : node.dependents) {
        boolean derivable =
            !dependent.needsAllDependencies() || validNodes.containsAll(dependent.dependencies);
        if (derivable && !excludedNodes.contains(dependent) && validNodes.add(dependent)) {
          queue.add(dependent);
        }
      }
    }
  }

  private @Nullable Authority selectSenior(@Nullable Authority first, @Nullable Authority second) {
    return first == null || (second != null && seniority.compare(first, second) > 0)
        ? second
        : first;
  }
}
