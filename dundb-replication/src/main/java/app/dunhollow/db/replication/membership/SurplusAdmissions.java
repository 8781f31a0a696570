package app.dunhollow.db.replication.membership;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Finds the admissions past a use limit. They arise only from an admitter whose disk was restored
 * or cloned without any sign of it; see journal/use-limits.md.
 */
final class SurplusAdmissions {
  private SurplusAdmissions() {}

  /**
   * Returns the valid grants of each invitation that follow its first {@code max_uses}. Admission
   * time decides last, so that an admitter's clock cannot displace a member on which an admin has
   * since relied.
   */
  static List<DeviceGrant> findGrants(AuthorityGraph graph, Resolution resolution) {
    Comparator<DeviceGrant> priority =
        Comparator.comparing((DeviceGrant grant) -> resolution.unconfirmedGrants.contains(grant))
            .thenComparing(
                grant -> grant.member.roles.stream().skip(1).noneMatch(resolution::isValid))
            .thenComparingLong(grant -> getAdmissionMillis(grant, resolution))
            .thenComparing(DeviceGrant::getOrder);
    List<DeviceGrant> surplus = new ArrayList<>();
    for (InvitationGrant invitation : graph.limitedInvitations) {
      if (invitation.exceedsLimit()) {
        invitation.admitted.stream()
            .filter(resolution::isValid)
            .sorted(priority)
            .skip(invitation.terms.getMaxUses())
            .forEach(surplus::add);
      }
    }
    return surplus;
  }

  private static long getAdmissionMillis(DeviceGrant grant, Resolution resolution) {
    return grant.dependencies.stream()
        .filter(resolution::isValid)
        .mapToLong(issuer -> ((RecordNode) issuer).content.getAdmission().getAdmittedAtMillis())
        .min()
        .orElse(Long.MIN_VALUE);
  }
}
