package app.dunhollow.db.server.fleet;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.server.proto.GroupDescription;
import app.dunhollow.db.server.proto.GroupSort;
import app.dunhollow.db.server.proto.GroupUsage;
import app.dunhollow.db.server.proto.OrderContent;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What the hosts report of one group.
 *
 * @param orders the latest order of each kind that any host has
 * @param copies by the stable id of each host that stores the group
 */
public record GroupReport(
    GroupId groupId, List<GroupOrder> orders, Map<String, GroupUsage> copies) {
  /** Combines the descriptions at {@code index} of {@code answers}. */
  static GroupReport combineAnswers(GroupId groupId, List<HostAnswer> answers, int index) {
    Map<OrderContent.KindCase, GroupOrder> orders = new EnumMap<>(OrderContent.KindCase.class);
    Map<String, GroupUsage> copies = new LinkedHashMap<>();
    for (HostAnswer answer : answers) {
      if (answer.isAnswered()) {
        GroupDescription description = answer.reply().getDescriptions(index);
        if (description.hasUsage()) {
          copies.put(answer.host().stableId(), description.getUsage());
        }
        description.getOrdersList().stream()
            .map(GroupOrder::parse)
            .forEach(
                order ->
                    orders.merge(
                        order.content().getKindCase(),
                        order,
                        (left, right) ->
                            GroupOrder.PRECEDENCE.compare(left, right) > 0 ? left : right));
      }
    }
    return new GroupReport(groupId, List.copyOf(orders.values()), copies);
  }

  public GroupSettings getSettings() {
    GroupSettings settings = GroupSettings.DEFAULT;
    for (GroupOrder order : orders) {
      settings = settings.applyOrder(order);
    }
    return settings;
  }

  /**
   * Returns the size of the largest copy, and the time at which the first host stored the latest
   * state. So neither a lagging host nor a refilled one changes the time. All is 0 without a copy.
   */
  public GroupUsage getUsage() {
    GroupUsage latest =
        copies.values().stream()
            .max(Comparator.comparingLong(GroupUsage::getLastActivitySeconds))
            .orElse(GroupUsage.getDefaultInstance());
    GroupUsage.Builder usage = latest.toBuilder();
    for (GroupUsage copy : copies.values()) {
      usage.setStoredBytes(Math.max(usage.getStoredBytes(), copy.getStoredBytes()));
      if (copy.getDigestHash() == latest.getDigestHash()) {
        usage.setLastActivitySeconds(
            Math.min(usage.getLastActivitySeconds(), copy.getLastActivitySeconds()));
      }
    }
    return usage.build();
  }

  boolean isKnown() {
    return !copies.isEmpty() || !orders.isEmpty();
  }

  /** It equals the key of one of the copies, so some host lists the group at that position. */
  long computeSortKey(GroupSort sort) {
    GroupSettings settings = getSettings();
    return sort == GroupSort.GROUP_SORT_IDLEST
        ? settings.computeSortKey(sort, getUsage())
        : copies.values().stream()
            .mapToLong(copy -> settings.computeSortKey(sort, copy))
            .min()
            .orElseThrow();
  }
}
