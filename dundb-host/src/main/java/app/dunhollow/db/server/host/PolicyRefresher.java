package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Makes the loaded groups act on a change of the policy, a few at a time. Under a new host list,
 * each of them signs a record and sends it to all of its peers, and some move to another host with
 * their devices. Confined to the maintenance executor.
 */
final class PolicyRefresher {
  static final long STEP_INTERVAL_MILLIS = 25;

  /** 320 groups a second, so a host with 3,000 connected devices needs at most 10 s. */
  static final int GROUPS_PER_STEP = 8;

  /** So many groups learn of a lost host at once in any case. */
  static final int MAX_BURST_GROUP_COUNT = 128;

  private final MaintenanceContext context;
  private final Set<GroupId> pendingGroupIds = new LinkedHashSet<>();

  PolicyRefresher(MaintenanceContext context) {
    this.context = context;
  }

  void refreshGradually() {
    boolean running = !pendingGroupIds.isEmpty();
    pendingGroupIds.addAll(context.groups().getLoadedGroupIds());
    if (!running) {
      runStep();
    }
  }

  /**
   * Refreshes a group at once if it has lost its majority, or runs its engine, where a join can be
   * waiting for the lost host. Any other only tells its devices, and the packets of all of them
   * together would cost this host its connections just when it takes over those of the lost one.
   */
  void refreshAfterLoss() {
    boolean running = !pendingGroupIds.isEmpty();
    int refreshedCount = 0;
    for (GroupId groupId : context.groups().getLoadedGroupIds()) {
      if (refreshedCount++ < MAX_BURST_GROUP_COUNT
          || context.groups().runsEngine(groupId)
          || !hasMajority(groupId)) {
        context.groups().refreshPolicy(groupId);
      } else {
        pendingGroupIds.add(groupId);
      }
    }
    if (!running && !pendingGroupIds.isEmpty()) {
      runStep();
    }
  }

  private boolean hasMajority(GroupId groupId) {
    List<MachineId> owners = context.policy().getHostList().selectHostIds(groupId);
    return 2 * owners.stream().filter(context.policy()::isUnreachable).count() < owners.size();
  }

  private void runStep() {
    boolean underLoad = context.underLoad().getAsBoolean() || context.peers().isAnyPeerUnderLoad();
    Iterator<GroupId> groupIds = pendingGroupIds.iterator();
    int stepCount = context.policy().isRevalidating() ? 0 : underLoad ? 1 : GROUPS_PER_STEP;
    for (int count = stepCount; count > 0 && groupIds.hasNext(); count--) {
      context.groups().refreshPolicy(groupIds.next());
      groupIds.remove();
    }
    if (groupIds.hasNext()) {
      context.executor().schedule(STEP_INTERVAL_MILLIS, this::runStep);
    }
  }
}
