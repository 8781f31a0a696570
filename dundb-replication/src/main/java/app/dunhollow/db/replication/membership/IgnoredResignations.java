package app.dunhollow.db.replication.membership;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Selects the resignations that {@link RevocationResolver} ignores, so that an admin remains. */
final class IgnoredResignations {
  private final AuthorityGraph graph;
  private final List<Revocation> revocations;
  private final Comparator<Revocation> order;
  private final List<RecordNode> ignoredRecords = new ArrayList<>(0);

  /** The resignations that were omitted since the latest pass in which an admin remained. */
  private final List<Revocation> candidates = new ArrayList<>(0);

  /** Modifies {@code revocations}, and keeps it sorted by {@code order}. */
  IgnoredResignations(
      AuthorityGraph graph, List<Revocation> revocations, Comparator<Revocation> order) {
    this.graph = graph;
    this.revocations = revocations;
    this.order = order;
  }

  /** Returns whether the pass that has applied {@code adminResignations} must be repeated. */
  boolean updateRevocations(Resolution resolution, List<Revocation> adminResignations) {
    if (!graph.attestations.isEmpty()
        && revocations.removeIf(revocation -> isCancelled(revocation, resolution))) {
      return true;
    }
    if (!adminResignations.isEmpty()) {
      Revocation latest =
          Collections.max(
              adminResignations, Comparator.comparing(each -> each.source().getOrder()));
      if (graph.deviceGrants.values().stream()
          .noneMatch(grant -> resolution.isAdmin(grant) && !isLaterRecoveryJoin(grant, latest))) {
        Revocation omitted =
            findEarlierDemotion(latest, findRoleToKeep(latest, resolution), adminResignations);
        revocations.remove(omitted);
        candidates.add(omitted);
        return true;
      }
    }
    if (!candidates.isEmpty()) {
      // The later resignations may have relied on an admin that only this one had made void.
      ignoredRecords.add(candidates.remove(candidates.size() - 1).source());
      int previousCount = revocations.size();
      for (Revocation later : candidates) {
        if (later.source().hasLegacyAction()) {
          ignoredRecords.add(later.source());
        } else {
          revocations.add(later);
        }
      }
      candidates.clear();
      if (revocations.size() > previousCount) {
        revocations.sort(order);
        return true;
      }
    }
    resolution.ignoredResignations.addAll(ignoredRecords);
    return false;
  }

  /**
   * Returns the role under which {@code resignation} acts or, if that is no admin's, the role under
   * which its author was concurrently promoted.
   */
  private RoleGrant findRoleToKeep(Revocation resignation, Resolution resolution) {
    RoleGrant ownRole = resignation.author().role();
    for (Revocation change : revocations) {
      if (ownRole.role != Role.ADMIN && change.roles().contains(ownRole)) {
        RoleGrant newRole = graph.roleGrants.get(change.source().id);
        if (newRole != null && newRole.role == Role.ADMIN && resolution.isActive(newRole)) {
          return change.author().role();
        }
      }
    }
    return ownRole;
  }

  /**
   * Returns a self-demotion that ends {@code role} if {@code latest} is a departure, else {@code
   * latest}.
   */
  private static Revocation findEarlierDemotion(
      Revocation latest, RoleGrant role, List<Revocation> resignations) {
    return resignations.stream()
        .filter(earlier -> !latest.source().hasLegacyAction() && latest.roles().isEmpty())
        .filter(earlier -> earlier.roles().contains(role))
        .findFirst()
        .orElse(latest);
  }

  /** A recovery cancels a resignation by an attestation that lists the resignation itself. */
  private boolean isCancelled(Revocation revocation, Resolution resolution) {
    return revocation.isResignation()
        && graph.attestations.getOrDefault(revocation.source().id, List.of()).stream()
            .anyMatch(
                record ->
                    record.authority != null
                        && record.authority.device().recovery != null
                        && record.authority.device().linkDepth == 0
                        && resolution.isValid(record)
                        && record
                            .content
                            .getAttestation()
                            .getPrecedingList()
                            .contains(revocation.source().id));
  }

  /** Such a joiner has yet to write its recovery, and with it the cancellation. */
  private static boolean isLaterRecoveryJoin(DeviceGrant grant, Revocation resignation) {
    return grant.recovery == null
        && grant.invitation != null
        && grant.invitation.isRecovery()
        && !resignation.source().hasLegacyAction()
        && grant.sequence > resignation.source().content.getSequence();
  }
}
