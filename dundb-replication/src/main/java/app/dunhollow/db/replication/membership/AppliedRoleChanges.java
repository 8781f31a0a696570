package app.dunhollow.db.replication.membership;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The role changes that one pass of {@link RevocationResolver} has applied. A later step of that
 * pass can invalidate the new role after the old one has ended. The member then has the lower of
 * the two.
 */
final class AppliedRoleChanges {
  private final Map<RoleGrant, List<RoleGrant>> endedRolesByNewRole = new LinkedHashMap<>();

  void addChange(RoleGrant newRole, List<RoleGrant> endedRoles) {
    endedRolesByNewRole.put(newRole, endedRoles);
  }

  /** Runs after the last step. It activates no admin role, so it alters no step's outcome. */
  void restoreLowerRoles(Resolution resolution, Set<Node> pinnedNodes) {
    Set<RoleGrant> restoredRoles = new HashSet<>();
    Set<RoleGrant> replacedRoles = new HashSet<>();
    List<RoleGrant> newRoles = new ArrayList<>(endedRolesByNewRole.keySet());
    newRoles.sort(Comparator.comparing(role -> role.source.getOrder()));
    for (RoleGrant newRole : newRoles) {
      List<RoleGrant> endedRoles = endedRolesByNewRole.getOrDefault(newRole, List.of());
      if (resolution.isValid(newRole) || newRole.source.hasLegacyAction()) {
        replacedRoles.addAll(endedRoles);
      } else if (lowersValidRole(newRole, endedRoles, resolution)) {
        replacedRoles.addAll(endedRoles);
        pinnedNodes.add(newRole);
        resolution.recomputeValidity(pinnedNodes);
      } else {
        endedRoles.stream().filter(ended -> ended.role != Role.ADMIN).forEach(restoredRoles::add);
      }
    }
    restoredRoles.removeAll(replacedRoles);
    resolution.revokedGrants.removeAll(restoredRoles);
  }

  private static boolean lowersValidRole(
      RoleGrant newRole, List<RoleGrant> endedRoles, Resolution resolution) {
    return endedRoles.stream()
        .filter(
            ended -> newRole.source.content.getRevocation().getRoleGrantsList().contains(ended.id))
        .anyMatch(named -> resolution.isValid(named) && named.role.compareTo(newRole.role) < 0);
  }
}
