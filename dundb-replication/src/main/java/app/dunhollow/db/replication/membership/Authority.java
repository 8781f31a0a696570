package app.dunhollow.db.replication.membership;

import java.util.Comparator;

/**
 * A device acting in a role. The natural order is seniority, most senior first: role, then distance
 * from the founder in the chain of grants, then order of invitation and admission. The devices of
 * one member are ordered in the same way by their chain of links.
 */
record Authority(DeviceGrant device, RoleGrant role) implements Comparable<Authority> {
  private static final Comparator<Authority> SENIORITY =
      Comparator.comparing((Authority authority) -> authority.role.role)
          .thenComparingLong(authority -> authority.role.depth)
          .thenComparing(authority -> authority.role.source.getOrder())
          .thenComparing(authority -> authority.role.member.getOrder())
          .thenComparingInt(authority -> authority.device.linkDepth)
          .thenComparing(authority -> authority.device.getOrder());

  boolean isAdmin() {
    return role.role == Role.ADMIN;
  }

  /** Returns whether this is an admin whom {@code other} may neither remove nor demote. */
  boolean isAdminSeniorTo(Authority other) {
    return isAdmin() && compareTo(other) < 0;
  }

  @Override
  public int compareTo(Authority other) {
    return SENIORITY.compare(this, other);
  }
}
