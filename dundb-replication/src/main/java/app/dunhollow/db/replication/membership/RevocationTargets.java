package app.dunhollow.db.replication.membership;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides which grants a revocation can end, at its step in one pass of {@link RevocationResolver}.
 */
final class RevocationTargets {
  private final AuthorityGraph graph;
  private final Resolution resolution;
  private final Map<RecordNode, Set<MachineId>> receiptSigners;

  /** The grants of role changes that a more senior admin's concurrent change has ended. */
  private final Set<RoleGrant> supersededRoles = new HashSet<>();

  /** By the record of a revocation: see {@link #keepProtection}. */
  private final Map<RecordNode, Set<DeviceGrant>> formerlyProtected = new HashMap<>();

  RevocationTargets(
      AuthorityGraph graph, Resolution resolution, Map<RecordNode, Set<MachineId>> receiptSigners) {
    this.graph = graph;
    this.resolution = resolution;
    this.receiptSigners = receiptSigners;
  }

  /** Returns whether {@code grant} outranked the author when {@code revocation} was written. */
  boolean isProtected(DeviceGrant grant, Revocation revocation) {
    return formerlyProtected.getOrDefault(revocation.source(), Set.of()).contains(grant)
        || (resolution.outranks(grant, revocation.author())
            && !precedesPromotion(revocation, grant));
  }

  /** Returns the entry of a role change's {@code seen} for {@link #keepProtection}. */
  static ByteString createProtectionId(Revocation earlier, DeviceGrant grant) {
    return earlier.source().id.concat(grant.id);
  }

  /**
   * Keeps the devices of a role {@code change} protected from the earlier revocations that it
   * lists. Call it before the change applies.
   */
  void keepProtection(Revocation change) {
    int idLength = change.source().id.size();
    if (change.roles().isEmpty()
        || change.seenIds().stream().allMatch(id -> id.size() == idLength)) {
      return;
    }
    for (Revocation earlier : graph.revocations) {
      for (DeviceGrant grant : change.roles().get(0).member.devices) {
        if (change.seenIds().contains(createProtectionId(earlier, grant))
            && isProtected(grant, earlier)) {
          formerlyProtected.computeIfAbsent(earlier.source(), unused -> new HashSet<>()).add(grant);
        }
      }
    }
  }

  /**
   * Returns whether a receipt may show that {@code revocation} preceded a present or former rank of
   * {@code grant}.
   */
  boolean dependsOnReceipts(Revocation revocation, DeviceGrant grant) {
    if (resolution.outranks(grant, revocation.author())) {
      return !hasOnlyLegacyRecords(revocation, grant);
    }
    return !revocation.source().hasLegacyAction()
        && grant.member.roles.stream()
            .skip(1)
            .anyMatch(
                role ->
                    resolution.seniority.isSeniorAdmin(
                        new Authority(grant, role), revocation.author()));
  }

  /**
   * Returns the role grants that {@code change} ends: those that it names or has seen, and the
   * higher roles that junior admins have granted concurrently.
   */
  List<RoleGrant> selectRoles(Revocation change) {
    if (change.roles().isEmpty()) {
      return List.of();
    }
    RoleGrant newRole = requireNonNull(graph.roleGrants.get(change.source().id));
    if (supersededRoles.contains(newRole)) {
      return List.of();
    }
    List<RoleGrant> roles = new ArrayList<>();
    for (RoleGrant grant : newRole.member.roles) {
      if (grant == newRole || isRoleProtected(grant, change)) {
        continue;
      }
      if (change.roles().contains(grant)) {
        roles.add(grant);
      } else if (!change.source().hasLegacyAction() && grant != change.author().role()) {
        if (change.seenIds().contains(grant.id)) {
          roles.add(grant);
        } else if (supersedesRole(newRole, grant)) {
          supersededRoles.add(grant);
          roles.add(grant);
        }
      }
    }
    return roles;
  }

  private boolean supersedesRole(RoleGrant newRole, RoleGrant other) {
    return resolution.isValid(newRole)
        && other.role.compareTo(newRole.role) < 0
        && other.source.content.hasRevocation()
        && !other.source.content.getRevocation().getRoleGrantsList().contains(newRole.id)
        && !other.source.content.getRevocation().getSeenList().contains(newRole.id)
        && resolution.seniority.isSeniorAdmin(
            requireNonNull(newRole.source.authority), requireNonNull(other.source.authority));
  }

  /** A later promotion or recovery has its own role grant, and undoes no earlier demotion. */
  private boolean isRoleProtected(RoleGrant grant, Revocation change) {
    return grant.member.devices.stream()
        .filter(device -> device.recovery == null || device.recovery.grantId().equals(grant.id))
        .filter(device -> resolution.isProtected(device, change.author()))
        .anyMatch(
            device ->
                hasOnlyLegacyRecords(change, device)
                    || resolution.seniority.isSeniorAdmin(
                        new Authority(device, grant), change.author()));
  }

  private boolean precedesPromotion(Revocation revocation, DeviceGrant grant) {
    return !hasOnlyLegacyRecords(revocation, grant)
        && precedesRole(revocation, new Authority(grant, getPresentRole(grant)));
  }

  /**
   * A junior admin can backdate a removal, so that of another member's device needs the receipt of
   * a host or of a more senior admin, which stored it before the promotion.
   */
  boolean precedesRole(Revocation revocation, Authority target) {
    Authority author = revocation.author();
    DeviceGrant grant = target.device();
    if (grant == author.device() || target.role().source == revocation.source()) {
      return true;
    }
    if (target.role() == grant.member.roles.get(0)
        || Recovery.ORDER.compare(grant.recovery, author.device().recovery) < 0) {
      return false;
    }
    if (grant.member == author.device().member) {
      return !resolution.seniority.isSeniorAdmin(new Authority(grant, author.role()), author);
    }
    Set<MachineId> signers = receiptSigners.getOrDefault(revocation.source(), Set.of());
    return revocation.namesDeviceOf(grant.member)
        && graph.revocationReceipts.getOrDefault(revocation.source().id, List.of()).stream()
            .filter(receipt -> signers.contains(receipt.author) && resolution.isValid(receipt))
            .anyMatch(
                receipt ->
                    receipt.authority == null
                        || resolution.seniority.isSeniorAdmin(receipt.authority, author));
  }

  /** The records of earlier releases keep their outcome, so that an upgrade voids no admission. */
  private boolean hasOnlyLegacyRecords(Revocation revocation, DeviceGrant grant) {
    return revocation.source().hasLegacyAction()
        && !getPresentRole(grant).source.storedContent.hasRevocation();
  }

  private RoleGrant getPresentRole(DeviceGrant grant) {
    return requireNonNull(resolution.findRank(grant)).role();
  }
}
