package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.fleet.GroupHosting;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.membership.Founding;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Accepts the groups that the fleet's operator has authorized. */
final class FleetPolicy implements HostPolicy {
  private volatile HostList hostList;

  /** Not stored: after a restart the disk may be older than the other replicas. */
  private final Set<GroupId> caughtUpGroups = ConcurrentHashMap.newKeySet();

  private final Set<GroupId> settledGroups = ConcurrentHashMap.newKeySet();

  /** The outcome of the latest poll of each other host. */
  private final Map<MachineId, Boolean> reachability = new ConcurrentHashMap<>();

  FleetPolicy(HostList hostList) {
    this.hostList = hostList;
  }

  void setHostList(HostList newList) {
    hostList = newList;
  }

  boolean isOwner(MachineId host, GroupId groupId) {
    return hostList.selectHostIds(groupId).contains(host);
  }

  boolean isOwnFleet(@Nullable GroupHosting hosting) {
    return hosting != null && hosting.getHostList().getOperator().equals(hostList.getOperator());
  }

  /** Records that {@code host} has become unreachable, or has returned or restarted. */
  void recordReachability(MachineId host, boolean reachable) {
    reachability.put(host, reachable);
    settledGroups.clear();
  }

  void clearCaughtUp(GroupId groupId) {
    caughtUpGroups.remove(groupId);
  }

  @Override
  public boolean acceptsGroup(Founding founding) {
    GroupHosting hosting = founding.getHosting();
    return hosting != null && hosting.isAuthorizedBy(hostList.getOperator());
  }

  @Override
  public HostList getHostList() {
    return hostList;
  }

  @Override
  public long getQuotaBytes(Founding founding) {
    GroupHosting hosting = founding.getHosting();
    return hosting == null ? 0 : hosting.getQuotaBytes();
  }

  @Override
  public boolean hasCaughtUp(GroupId groupId) {
    return caughtUpGroups.contains(groupId);
  }

  @Override
  public void markCaughtUp(GroupId groupId) {
    caughtUpGroups.add(groupId);
  }

  @Override
  public boolean isSettled(GroupId groupId, List<Endpoint> otherHosts) {
    return settledGroups.contains(groupId)
        && otherHosts.stream().allMatch(host -> reachability.getOrDefault(host.id(), false));
  }

  @Override
  public void setSettled(GroupId groupId, boolean settled) {
    if (settled) {
      settledGroups.add(groupId);
    } else {
      settledGroups.remove(groupId);
    }
  }

  @Override
  public boolean isUnreachable(MachineId host) {
    return !reachability.getOrDefault(host, true);
  }
}
