package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.proto.Refusal;
import app.dunhollow.db.server.fleet.GroupOrder;
import app.dunhollow.db.server.fleet.GroupSettings;
import app.dunhollow.db.server.proto.GroupAccess;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The effect of the orders that a host has stored. Thread-safe. */
final class OrderTable {
  private static final String BLOCKED_CODE = "BLOCKED_BY_OPERATOR";

  /** Also the time after which the devices of an unblocked group sync again. */
  static final int BLOCKED_RETRY_MILLIS = 10_000;

  private static final int DELETED_RETRY_MILLIS = 300_000;

  private final Map<GroupId, GroupSettings> settings = new ConcurrentHashMap<>();

  /** They may still have to hand over a blocked group. */
  private final Set<MachineId> formerHosts = ConcurrentHashMap.newKeySet();

  GroupSettings getSettings(GroupId groupId) {
    return settings.getOrDefault(groupId, GroupSettings.DEFAULT);
  }

  boolean isDeleted(GroupId groupId) {
    return getSettings(groupId).isDeleted();
  }

  /** Returns why no device may use the group, or null. */
  @Nullable Refusal findRefusal(GroupId groupId) {
    GroupAccess access = getSettings(groupId).access();
    if (access == GroupAccess.GROUP_ACCESS_ALLOWED) {
      return null;
    }
    boolean deleted = access == GroupAccess.GROUP_ACCESS_DELETED;
    return Refusal.newBuilder()
        .setCode(deleted ? ReplicaError.DELETED_BY_OPERATOR_CODE : BLOCKED_CODE)
        .setMessage(
            "The fleet's operator has "
                + (deleted ? "deleted" : "blocked")
                + " group "
                + groupId
                + " on its hosts; this device keeps its data")
        .setRetryAfterMillis(deleted ? DELETED_RETRY_MILLIS : BLOCKED_RETRY_MILLIS)
        .build();
  }

  void applyOrder(GroupOrder order) {
    settings.compute(
        order.getGroupId(),
        (groupId, previous) -> {
          GroupSettings next = getSettings(groupId).applyOrder(order);
          return next.equals(GroupSettings.DEFAULT) ? null : next;
        });
  }

  List<GroupId> listGroups(GroupAccess access) {
    return settings.entrySet().stream()
        .filter(entry -> entry.getValue().access() == access)
        .map(Map.Entry::getKey)
        .toList();
  }

  void addFormerHost(MachineId host) {
    formerHosts.add(host);
  }

  boolean isFormerHost(MachineId machine) {
    return formerHosts.contains(machine);
  }
}
