package app.dunhollow.db.server.fleet;

import app.dunhollow.db.server.proto.GroupAccess;
import app.dunhollow.db.server.proto.GroupSort;
import app.dunhollow.db.server.proto.GroupUsage;

/**
 * The effect of the operator's orders on one group.
 *
 * @param orderedQuotaBytes 0 if the quota of the group's authorization applies
 */
public record GroupSettings(GroupAccess access, long orderedQuotaBytes) {
  public static final GroupSettings DEFAULT =
      new GroupSettings(GroupAccess.GROUP_ACCESS_ALLOWED, 0);

  /** The sort key of a group that fills its quota exactly. */
  private static final double FULL_SORT_KEY = -1e9;

  /** Returns these settings after {@code order}, which supersedes the others of its kind. */
  public GroupSettings applyOrder(GroupOrder order) {
    return order.content().hasAccess()
        ? new GroupSettings(order.content().getAccess(), orderedQuotaBytes)
        : new GroupSettings(access, order.content().getQuotaBytes());
  }

  public boolean isDeleted() {
    return access == GroupAccess.GROUP_ACCESS_DELETED;
  }

  public long getQuotaBytes(GroupUsage usage) {
    return orderedQuotaBytes > 0 ? orderedQuotaBytes : usage.getAuthorizedQuotaBytes();
  }

  /** Returns the used fraction of the quota, which can exceed 1. */
  public double computeQuotaShare(GroupUsage usage) {
    return (double) usage.getStoredBytes() / Math.max(1, getQuotaBytes(usage));
  }

  /** A list begins with the smallest key. */
  public long computeSortKey(GroupSort sort, GroupUsage usage) {
    return switch (sort) {
      case GROUP_SORT_IDLEST -> usage.getLastActivitySeconds();
      case GROUP_SORT_FULLEST -> (long) (FULL_SORT_KEY * computeQuotaShare(usage));
      case GROUP_SORT_LARGEST, UNRECOGNIZED -> -usage.getStoredBytes();
    };
  }
}
