package app.dunhollow.db.replication.topology;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Candidate;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.session.DialTable;
import app.dunhollow.db.replication.session.LogSummarizer;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the members that a device dials. In a small group, that is all of them. In a larger one,
 * it is the likely upstreams and, at low priority, members that may be in another tree: all for the
 * root of a tree, and for any other device those that are assigned to it and a rotating sample.
 */
final class MemberSelector {
  private static final int BEST_RANKED_COUNT = 3;

  /** The rest of a sweep that was running when the first member answered, and a connection. */
  private static final long LINGER_MILLIS = 5_000;

  /** Each device that was a root for a moment would otherwise connect to all members. */
  private static final int MIN_LINGERING_COUNT = 4;

  private static final int BYTES_PER_LINGERING_DIAL = 4 * 1024;

  private final ReplicaState state;
  private final EventLoop loop;
  private final LogSummarizer summarizer;
  private final Comparator<MachineId> rankOrder;
  private final MemberTree tree;
  private final UpstreamHistory history;
  private final MemberSample sample;

  /** The other devices that have an address, as of {@link #membershipVersion}. */
  private final Map<MachineId, Endpoint> members = new LinkedHashMap<>();

  private final List<Endpoint> bestRanked = new ArrayList<>();

  /** The members that are dialed at low priority, and when each such dial ends. */
  private final Map<MachineId, Long> searchEndMillis = new LinkedHashMap<>();

  private long membershipVersion = -1;
  private int deviceCount;

  private long searchStartMillis;
  private long searchStartPosition;
  private boolean searchPostponed;

  MemberSelector(
      ReplicaState state,
      EventLoop loop,
      SyncSessionTable sessions,
      LogSummarizer summarizer,
      Comparator<MachineId> rankOrder,
      MemberTree tree,
      UpstreamHistory history) {
    this.state = state;
    this.loop = loop;
    this.summarizer = summarizer;
    this.history = history;
    this.rankOrder = rankOrder;
    this.tree = tree;

    sample = new MemberSample(state, loop, sessions, summarizer, tree);
  }

  /** Records the present {@code upstream} and the trusted {@code sessions}. */
  void recordSessions(@Nullable SyncSession upstream, Collection<SyncSession> sessions) {
    // Below a host, a device need not even list the members.
    if ((upstream == null || !upstream.isPeerHost()) && MemberTree.isTracked(countDevices())) {
      tree.updateTree(upstream, sessions);

    } else {
      tree.clear();
    }
    sample.recordUpstream(upstream);
    searchPostponed = false;
  }

  /** Returns whether a new entry must start the search that this device has left to others. */
  boolean isSearchPostponed() {
    return searchPostponed;
  }

  /** Returns the members to connect to, best first. A member can occur more than once. */
  List<Candidate> selectMembers(@Nullable SyncSession upstream) {
    if (countDevices() <= DialTable.MAX_MESH_DEVICE_COUNT) {
      List<Candidate> all = Candidate.listOf(members.values(), DialPriority.NORMAL);
      all.sort(Comparator.comparing(Candidate::id, rankOrder));
      return all;
    }
    if (upstream != null
        && upstream.isPeerHost()
        && !upstream.getRefusedItems().isQuotaExceeded()
        && upstream.getPeerRoute().getUnreachableHostsCount() == 0) {
      return List.of();
    }
    List<Candidate> selected = Candidate.listOf(listLikelyUpstreams(upstream), DialPriority.NORMAL);
    searchPostponed = canAwaitSearchOfOthers();
    if (searchPostponed && (upstream != null || state.getMembership().getHosts().isEmpty())) {
      searchEndMillis.clear();
      return selected;
    }
    updateSearch(upstream);
    selected.addAll(Candidate.listOf(findDevices(searchEndMillis.keySet()), DialPriority.LOW));
    return selected;
  }

  /**
   * When trees merge, the dials between them go on, because their sessions share out the backlog,
   * and one of them may be the only path to a member.
   */
  private void updateSearch(@Nullable SyncSession upstream) {
    Set<MachineId> searched = new LinkedHashSet<>(sample.selectMembers(members.keySet()));
    if (MemberTree.isTracked(deviceCount) && !searchPostponed && !sample.isStartingIdle()) {
      members.keySet().stream().filter(tree::isAssignedToSelf).forEach(searched::add);
    }
    long nowMillis = loop.getNowMillis();
    boolean lingers =
        (upstream == null || !upstream.isPeerHost()) && !summarizer.wasIdleAt(searchStartMillis);
    Set<MachineId> lingering =
        searchEndMillis.keySet().stream()
            .filter(member -> !searched.contains(member))
            .sorted(Comparator.comparingLong(tree::computeOwnWeight))
            .limit(lingers ? countLingeringDials() : 0)
            .collect(Collectors.toSet());
    searchEndMillis.replaceAll(
        (member, endMillis) ->
            Math.min(endMillis, nowMillis + (lingering.contains(member) ? LINGER_MILLIS : 0)));
    for (MachineId member : searched) {
      if (searchEndMillis.put(member, Long.MAX_VALUE) == null && searchEndMillis.size() == 1) {
        searchStartMillis = nowMillis;
        searchStartPosition = state.getLog().getEnd();
      }
    }
    searchEndMillis
        .values()
        .removeIf(endMillis -> endMillis != Long.MAX_VALUE && loop.pollDeadline(endMillis));
  }

  /** The log's growth during the search estimates the backlog that the dials have to share out. */
  private long countLingeringDials() {
    long logEnd = state.getLog().getEnd();
    return MIN_LINGERING_COUNT
        + (searchEndMillis.size() > MIN_LINGERING_COUNT && searchStartPosition < logEnd
            ? state.getLog().countBytes(searchStartPosition, logEnd) / BYTES_PER_LINGERING_DIAL
            : 0);
  }

  /**
   * A member whose log differs is not idle or was in another tree, so it dials this device.
   * Otherwise each idle group would answer every short outage with a dial to every member. In a
   * hosted group, a device that finds no upstream still dials its sample, because the members below
   * a host dial nobody.
   */
  private boolean canAwaitSearchOfOthers() {
    return summarizer.wasIdleAt(loop.getNowMillis())
        && state.getMachine().network().getLocalAddresses().stream().anyMatch(Address::isRelayed)
        && history.wasRecentlyInPrimaryTree();
  }

  private List<Endpoint> listLikelyUpstreams(@Nullable SyncSession upstream) {
    if (upstream != null && (upstream.isPeerHost() || isFounder(upstream.getPeer()))) {
      return List.of();
    }
    MachineId hint = upstream == null ? history.getPreviousUpstream() : upstream.getPeerHub().id();
    List<Endpoint> likely = new ArrayList<>(isFounder(state.getSelf()) ? List.of() : bestRanked);
    if (hint != null && !hint.equals(state.getSelf())) {
      likely.addAll(findDevices(List.of(hint)));
    }
    return likely;
  }

  private int countDevices() {
    refreshMembers();
    return deviceCount;
  }

  private void refreshMembers() {
    if (membershipVersion == state.getMembershipVersion()) {
      return;
    }
    membershipVersion = state.getMembershipVersion();
    members.clear();
    Collection<Endpoint> devices = state.getMembership().getDevices();
    deviceCount = devices.size();
    state
        .getMembership()
        .listDialableDevices(state.getSelf())
        .forEach(member -> members.put(member.id(), member));
    // Sorting all members at each admission would be quadratic in a classroom.
    bestRanked.clear();
    Comparator<Endpoint> order = Comparator.comparing(Endpoint::id, rankOrder);
    for (Endpoint member : members.values()) {
      if (bestRanked.size() == BEST_RANKED_COUNT
          && order.compare(member, bestRanked.get(BEST_RANKED_COUNT - 1)) < 0) {
        bestRanked.remove(BEST_RANKED_COUNT - 1);
      }
      if (bestRanked.size() < BEST_RANKED_COUNT) {
        bestRanked.add(member);
        bestRanked.sort(order);
      }
    }
  }

  private List<Endpoint> findDevices(Collection<MachineId> ids) {
    return ids.stream().map(members::get).filter(Objects::nonNull).collect(Collectors.toList());
  }

  private boolean isFounder(MachineId machine) {
    return machine.equals(state.getMembership().getFounding().getFounder());
  }
}
