package app.dunhollow.db.replication;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.membership.Founding;

/** What a host decides for all of its groups. Implementations are thread-safe. */
public interface HostPolicy {
  /** Returns whether the fleet has authorized the group of {@code founding}. */
  boolean acceptsGroup(Founding founding);

  HostList getHostList();

  /** Returns how many bytes of log the group may store. */
  long getQuotaBytes(Founding founding);

  /**
   * Returns whether {@link #markCaughtUp} was called for {@code groupId} since the host started.
   */
  boolean hasCaughtUp(GroupId groupId);

  /** Records that the group has caught up with its reachable replicas, so it may admit joiners. */
  void markCaughtUp(GroupId groupId);
}
