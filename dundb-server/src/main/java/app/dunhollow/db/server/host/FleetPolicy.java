package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.fleet.GroupHosting;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.membership.Founding;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Accepts the groups that the fleet's operator has authorized. */
final class FleetPolicy implements HostPolicy {
  private volatile HostList hostList;

  /** Not stored: after a restart the disk may be older than the other replicas. */
  private final Set<GroupId> caughtUpGroups = ConcurrentHashMap.newKeySet();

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
}
