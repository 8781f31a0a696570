package app.dunhollow.db.replication;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.AttachmentSweep;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a host decides for all of its groups. Implementations are thread-safe. */
public interface HostPolicy {
  /** Returns whether the fleet has authorized the group of {@code founding}. */
  boolean acceptsGroup(Founding founding);

  HostList getHostList();

  /**
   * Returns the machines with which host {@code self} syncs a group: its hosts by {@code
   * membership}, and its owners by this fleet's list. They differ while the stored log is
   * incomplete, and after the group has moved to another fleet.
   */
  default List<Endpoint> listOtherHosts(Membership membership, MachineId self) {
    List<Endpoint> hosts = membership.listOtherHosts(self);
    for (Endpoint owner : getHostList().selectHosts(membership.getFounding().getGroupId())) {
      if (!owner.id().equals(self) && !membership.isHost(owner.id())) {
        hosts.add(owner);
      }
    }
    return hosts;
  }

  /**
   * Returns the features that this host shares with another {@code host} of its fleet, according to
   * the latest answer of that host; none before its first. A host may since have been rolled back.
   */
  default FeatureSet getSharedFeatures(MachineId host) {
    return FeatureSet.NONE;
  }

  /**
   * Returns {@code otherHosts} without one that is known to be down, if the rest still makes a
   * majority of three. That host finds what it has missed by the summaries when it returns.
   */
  default List<Endpoint> omitUnreachableHost(List<Endpoint> otherHosts) {
    if (otherHosts.size() != HostList.HOSTS_PER_GROUP - 1) {
      return otherHosts;
    }
    if (isUnreachable(otherHosts.get(0).id())) {
      return otherHosts.subList(1, 2);
    }
    return isUnreachable(otherHosts.get(1).id()) ? otherHosts.subList(0, 1) : otherHosts;
  }

  /** Applies the rule of {@code HostCatchUp} for a group that needs no session to catch up. */
  default boolean hasCaughtUp(GroupId groupId, MachineId self) {
    HostEpoch epoch = getEpoch();
    if (epoch.hasCaughtUp(groupId)) {
      return true;
    }
    List<Endpoint> otherHosts = new ArrayList<>(getHostList().selectHosts(groupId));
    otherHosts.removeIf(host -> host.id().equals(self));
    return omitUnreachableHost(otherHosts).stream()
        .allMatch(host -> epoch.isCoveredBySummaries(groupId, host.id()));
  }

  /** Returns how many bytes of log the group may store. */
  long getQuotaBytes(Founding founding);

  /** Returns the quota by which the operator has overridden every authorization, or 0. */
  default long getOrderedQuotaBytes(GroupId groupId) {
    return 0;
  }

  /** Reports that a session has begun to refuse the commits of a group for lack of space. */
  default void recordQuotaRefusal(GroupId groupId, boolean diskFull, String reason) {}

  /** Returns what the group's attachments count towards its quota. May list a directory. */
  default long countAttachmentBytes(GroupId groupId) {
    return 0;
  }

  /** Returns whether the attachments that {@code sweep} erases are gone. May list a directory. */
  default boolean hasSweptAttachments(GroupId groupId, AttachmentSweep sweep) {
    return true;
  }

  /** Returns the present epoch. The first call after a pause already returns a new one. */
  HostEpoch getEpoch();

  /**
   * Returns whether the group is not marked as unsynchronized, had an equal digest on all of {@code
   * otherHosts}, and those have been reachable without a restart since then. When that ends for a
   * loaded group, the host calls {@code Replica.refreshHostPolicy}.
   */
  default boolean isSynchronized(GroupId groupId, List<Endpoint> otherHosts) {
    return false;
  }

  /** Records whether this host and the group's other hosts have nothing to send each other. */
  default void setSynchronized(GroupId groupId, boolean inSync) {}

  /**
   * Returns the fleet's time minus this host's, or null if no majority of the known clocks agrees.
   */
  default @Nullable Long findClockOffsetMillis() {
    return 0L;
  }

  /** Returns whether this host stores so many groups that it must not sync each in sessions. */
  default boolean hasManyGroups() {
    return false;
  }

  /** Returns whether background repair is going to fetch the group, or is fetching it. */
  default boolean isAwaitingRepair(GroupId groupId) {
    return false;
  }

  /** Returns whether {@code host} is known to be down, so that no group needs its own timeout. */
  default boolean isUnreachable(MachineId host) {
    return false;
  }

  /** Returns whether {@code host} is known to be up, so that its answer is only late. */
  default boolean isResponding(MachineId host) {
    return false;
  }

  /**
   * Makes each of {@code devices} open the group if it keeps that group dormant, until the result
   * is cancelled. A group has one request at a time.
   */
  default Cancellable requestSessions(GroupId groupId, Set<MachineId> devices) {
    return () -> {};
  }

  /** Reports that the log of a group has gained entries from {@code peer}. Must not block. */
  default void recordEntries(GroupId groupId, MachineId peer) {}

  /** Records that {@code peer} has stopped answering on a stream. */
  default void recordSuspicion(MachineId peer) {}

  /** Returns whether {@code host} has answered in the present epoch. */
  default boolean hasReached(MachineId host) {
    return true;
  }
}
