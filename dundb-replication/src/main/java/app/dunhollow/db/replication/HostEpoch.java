package app.dunhollow.db.replication;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * A period in which a host has run without a stop or a pause, and the groups that have caught up in
 * it. Never stored, because the next start may find an older disk. Thread-safe.
 */
public final class HostEpoch {
  private record RemoteCopy(GroupId groupId, MachineId host) {}

  /** The summaries under the previous host list, and the groups to which they still apply. */
  private record EarlierSummaries(Set<MachineId> hosts, Predicate<GroupId> keepsOwners) {}

  private final long id;
  private final Set<GroupId> caughtUpGroups = ConcurrentHashMap.newKeySet();
  private final Set<GroupId> erasedGroups = ConcurrentHashMap.newKeySet();

  /** The hosts whose summaries have all arrived. Their later outages do not change that. */
  private final Set<MachineId> summarizedHosts = ConcurrentHashMap.newKeySet();

  /** The copies of the other hosts whose summaries were requested ahead of the rest. */
  private final Set<RemoteCopy> comparedCopies = ConcurrentHashMap.newKeySet();

  /** The copies whose first summary differed, and that have not been fetched. */
  private final Set<RemoteCopy> differentCopies = ConcurrentHashMap.newKeySet();

  /** Includes the hosts that have sent their summaries under an earlier host list. */
  private final Set<MachineId> everSummarizedHosts = ConcurrentHashMap.newKeySet();

  private volatile EarlierSummaries earlierSummaries = new EarlierSummaries(Set.of(), id -> false);

  /** {@code id} must differ between the epochs of a host. */
  public HostEpoch(long id) {
    this.id = id;
  }

  public long getId() {
    return id;
  }

  public boolean hasCaughtUp(GroupId groupId) {
    return caughtUpGroups.contains(groupId);
  }

  /** Records that the group has synced with all of its reachable replicas, and at least one. */
  public void markCaughtUp(GroupId groupId) {
    caughtUpGroups.add(groupId);
  }

  /** Voids all that is known about a group whose local copy has been erased. */
  public void markErased(GroupId groupId) {
    erasedGroups.add(groupId);
    caughtUpGroups.remove(groupId);
  }

  /** Records a different summary. Later comparisons are ignored, because they race with writes. */
  public void markDifferent(GroupId groupId, MachineId host) {
    if (!hasCompared(groupId, host)) {
      differentCopies.add(new RemoteCopy(groupId, host));
    }
  }

  /** Records that the local copy has all that {@code host} held at some time in this epoch. */
  public void markFetched(GroupId groupId, MachineId host) {
    differentCopies.remove(new RemoteCopy(groupId, host));
  }

  /** Records a summary that was requested in this epoch. Call it after {@link #markDifferent}. */
  public void markCompared(GroupId groupId, MachineId host) {
    if (!summarizedHosts.contains(host)) {
      comparedCopies.add(new RemoteCopy(groupId, host));
    }
  }

  /** Returns whether {@code host} has sent its summary of the group, or has none. */
  public boolean hasCompared(GroupId groupId, MachineId host) {
    // In this order, because markSummarized moves a host from the first set to the second.
    return (!comparedCopies.isEmpty() && comparedCopies.contains(new RemoteCopy(groupId, host)))
        || summarizedHosts.contains(host);
  }

  /** Records the end of a scan by {@code host} that began in this epoch. */
  public void markSummarized(MachineId host) {
    summarizedHosts.add(host);
    everSummarizedHosts.add(host);
    comparedCopies.removeIf(copy -> copy.host().equals(host));
  }

  /** Returns whether {@link #markSummarized} was called for {@code host} under any host list. */
  public boolean hasEverSummarized(MachineId host) {
    return everSummarizedHosts.contains(host);
  }

  /**
   * Call before a new host list takes effect, under which the hosts share other groups. The
   * summaries stay valid for the groups that match {@code keepsOwners}.
   */
  public void discardSummaries(Predicate<GroupId> keepsOwners) {
    earlierSummaries = new EarlierSummaries(new HashSet<>(summarizedHosts), keepsOwners);
    summarizedHosts.clear();
    comparedCopies.removeIf(copy -> !keepsOwners.test(copy.groupId()));
  }

  /**
   * Returns whether the summaries of {@code host} prove that it had nothing to add to the local
   * copy. Both hosts must own the group.
   */
  public boolean isCoveredBySummaries(GroupId groupId, MachineId host) {
    EarlierSummaries earlier = earlierSummaries;
    return (hasCompared(groupId, host)
            || (earlier.hosts().contains(host) && earlier.keepsOwners().test(groupId)))
        && !differentCopies.contains(new RemoteCopy(groupId, host))
        && !erasedGroups.contains(groupId);
  }
}
