package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import java.util.Iterator;
import java.util.LinkedHashSet;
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
