package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.engine.HeadBuilder;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.proto.HeadRecord;
import app.dunhollow.db.replication.proto.Route;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link HeadReplica} knows about the other owners of its group. Confined like it. */
final class GroupOwners {
  private final MachineId self;
  private final GroupId groupId;
  private final HostPolicy policy;
  private final GroupForwarder forwarder;

  /** The latest host list that is known to select the head record's owners. */
  private long listVersion;

  private long ownersHash;

  /** The host list by which {@link #otherHosts} was selected. */
  private @Nullable HostList selectedList;

  private List<Endpoint> otherHosts = List.of();

  GroupOwners(MachineId self, GroupId groupId, HostPolicy policy, GroupForwarder forwarder) {
    this.self = self;
    this.groupId = groupId;
    this.policy = policy;
    this.forwarder = forwarder;
  }

  void setRecord(HeadRecord record) {
    listVersion = record.getListVersion();
    ownersHash = record.getOwnersHash();
  }

  /** Returns whether the head record was written for the owners of the present host list. */
  boolean hasPresentOwners() {
    HostList list = policy.getHostList();
    if (list.getVersion() > listVersion
        && HeadBuilder.computeOwnersHash(list, groupId) == ownersHash) {
      listVersion = list.getVersion();
    }
    return listVersion == list.getVersion();
  }

  boolean hasCaughtUp() {
    return policy.hasCaughtUp(groupId, self);
  }

  /** Returns whether the group's other hosts let this one serve devices without sessions. */
  boolean isFleetInSync() {
    return isInSyncWith(listTargets());
  }

  /** A host that is cut off would otherwise load the engines of all of its connected groups. */
  boolean canServeReads() {
    return isFleetInSync()
        || (policy.hasManyGroups()
            && listOtherHosts().stream().allMatch(host -> policy.isUnreachable(host.id()))
            && isInSyncWith(List.of()));
  }

  List<Endpoint> listOtherHosts() {
    HostList list = policy.getHostList();
    if (selectedList == null || selectedList.getVersion() != list.getVersion()) {
      selectedList = list;
      otherHosts =
          list.selectHosts(groupId).stream().filter(host -> !host.id().equals(self)).toList();
    }
    return otherHosts;
  }

  /** Returns the hosts that get the appends. */
  List<Endpoint> listTargets() {
    return policy.omitUnreachableHost(listOtherHosts());
  }

  Route createRoute() {
    Route route = Route.getDefaultInstance();
    for (Endpoint host : listOtherHosts()) {
      if (policy.isUnreachable(host.id())) {
        route = route.toBuilder().addUnreachableHosts(host.id().bytes()).build();
      }
    }
    return route;
  }

  private boolean isInSyncWith(List<Endpoint> hosts) {
    return forwarder.canReachHosts(hosts)
        && policy.isSynchronized(groupId, hosts)
        && policy.findClockOffsetMillis() != null;
  }
}
