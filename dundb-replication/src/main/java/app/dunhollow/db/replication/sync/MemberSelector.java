package app.dunhollow.db.replication.sync;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.link.DialPriority;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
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
  private static final int SAMPLE_COUNT = 2;
  private static final int ROOT_SAMPLE_COUNT = 48;

  /** Outlasts a sweep of low-priority dials and a connection at 900 ms. */
  private static final long ROOT_SAMPLE_PERIOD_MILLIS = 8_000;

  /** A device with an upstream needs its sample only where reachability is not transitive. */
  private static final long SAMPLE_PERIOD_MILLIS = 30_000;

  /** After a short cut, the previous upstream answers before the sample's dials have connected. */
  private static final long SAMPLE_DELAY_MILLIS = 2_000;

  /** The rest of a sweep that was running when the first member answered, and a connection. */
  private static final long LINGER_MILLIS = 5_000;

  private final SyncContext context;
  private final Comparator<MachineId> rankOrder;
  private final MemberTree tree;

  /** The other devices that have an address, as of {@link #membershipVersion}. */
  private final List<Endpoint> members = new ArrayList<>();

  private final List<Endpoint> bestRanked = new ArrayList<>();

  /** The members that are dialed at low priority, and when each such dial ends. */
  private final Map<MachineId, Long> searchEndMillis = new LinkedHashMap<>();

  private long membershipVersion = -1;
  private int deviceCount;
  private List<MachineId> sample = List.of();
  private long nextSampleMillis;
  private long searchStartMillis;
  private boolean root = true;
  private @Nullable MachineId previousUpstream;

  MemberSelector(SyncContext context, Comparator<MachineId> rankOrder, MemberTree tree) {
    this.context = context;
    this.rankOrder = rankOrder;
    this.tree = tree;

    nextSampleMillis = context.getNowMillis();
  }

  /** Records the present {@code upstream} and the trusted {@code sessions}. */
  void update(@Nullable Session upstream, Collection<Session> sessions) {
    // Below a host, a device need not even list the members.
    if ((upstream == null || !upstream.isPeerHost()) && MemberTree.isTracked(countDevices())) {
      tree.update(upstream, sessions);

    } else {
      tree.clear();
    }
    if (root != (upstream == null)) {
      root = upstream == null;
      sample = List.of();
      nextSampleMillis =
          context.getNowMillis()
              + (upstream == null
                  ? SAMPLE_DELAY_MILLIS
                  : upstream.isPeerHost() ? 0 : SAMPLE_PERIOD_MILLIS);
    }
    if (upstream != null) {
      previousUpstream = upstream.getPeer();
    }
  }

  @Nullable MachineId getPreviousUpstream() {
    return previousUpstream;
  }

  /** Returns the members to connect to, best first. A member can occur more than once. */
  List<Candidate> selectMembers(@Nullable Session upstream) {
    if (countDevices() <= MemberTree.MAX_MESH_DEVICE_COUNT) {
      List<Candidate> all = Candidate.listOf(members, DialPriority.NORMAL);
      all.sort(Comparator.comparing(Candidate::id, rankOrder));
      return all;
    }
    if (upstream != null
        && upstream.isPeerHost()
        && upstream.getPeerRoute().getUnreachableHostsCount() == 0) {
      return List.of();
    }
    List<Candidate> selected = Candidate.listOf(listLikelyUpstreams(upstream), DialPriority.NORMAL);
    rotateSample();
    updateSearch();
    selected.addAll(Candidate.listOf(findDevices(searchEndMillis.keySet()), DialPriority.LOW));
    return selected;
  }

  /**
   * When trees merge, the dials between them go on, because their sessions share out the backlog.
   */
  private void updateSearch() {
    Set<MachineId> searched = new LinkedHashSet<>(sample);
    if (MemberTree.isTracked(deviceCount)) {
      members.stream().map(Endpoint::id).filter(tree::isAssignedToSelf).forEach(searched::add);
    }
    long nowMillis = context.getNowMillis();
    boolean lingers =
        context.state.getMembership().getHosts().isEmpty()
            && !context.holdings.wasIdleAt(searchStartMillis);
    searchEndMillis.replaceAll(
        (member, endMillis) -> Math.min(endMillis, nowMillis + (lingers ? LINGER_MILLIS : 0)));
    for (MachineId member : searched) {
      if (searchEndMillis.put(member, Long.MAX_VALUE) == null && searchEndMillis.size() == 1) {
        searchStartMillis = nowMillis;
      }
    }
    searchEndMillis
        .values()
        .removeIf(endMillis -> endMillis != Long.MAX_VALUE && context.isDue(endMillis));
  }

  private List<Endpoint> listLikelyUpstreams(@Nullable Session upstream) {
    if (upstream != null && (upstream.isPeerHost() || isFounder(upstream.getPeer()))) {
      return List.of();
    }
    MachineId hint = upstream == null ? previousUpstream : upstream.getPeerHub().id();
    List<Endpoint> likely = new ArrayList<>(isFounder(context.self) ? List.of() : bestRanked);
    if (hint != null && !hint.equals(context.self)) {
      likely.addAll(findDevices(List.of(hint)));
    }
    return likely;
  }

  /** Sets no timer while the sample holds every member that may be in another tree. */
  private void rotateSample() {
    Set<MachineId> connected = new HashSet<>();
    context.sessions.forEach(session -> connected.add(session.getPeer()));
    List<MachineId> absent = new ArrayList<>();
    for (Endpoint member : members) {
      if (!connected.contains(member.id()) && (root || !tree.containsMember(member.id()))) {
        absent.add(member.id());
      }
    }
    int sampleCount = root ? ROOT_SAMPLE_COUNT : SAMPLE_COUNT;
    while ((absent.size() != sample.size() || !sample.containsAll(absent))
        && context.isDue(nextSampleMillis)) {
      if (absent.size() <= sampleCount) {
        sample = absent;
      } else {
        Collections.shuffle(absent, context.machine.environment().random());
        sample = List.copyOf(absent.subList(0, sampleCount));
        nextSampleMillis =
            context.getNowMillis() + (root ? ROOT_SAMPLE_PERIOD_MILLIS : SAMPLE_PERIOD_MILLIS);
      }
    }
  }

  private int countDevices() {
    refreshMembers();
    return deviceCount;
  }

  private void refreshMembers() {
    if (membershipVersion == context.state.getMembershipVersion()) {
      return;
    }
    membershipVersion = context.state.getMembershipVersion();
    members.clear();
    members.addAll(context.state.getMembership().getDevices());
    deviceCount = members.size();
    members.removeIf(member -> member.addresses().isEmpty() || member.id().equals(context.self));
    // Sorting all members at each admission would be quadratic in a classroom.
    bestRanked.clear();
    Comparator<Endpoint> order = Comparator.comparing(Endpoint::id, rankOrder);
    for (Endpoint member : members) {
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
    return ids.stream()
        .map(context.state.getMembership()::getDevice)
        .filter(Objects::nonNull)
        .collect(Collectors.toList());
  }

  private boolean isFounder(MachineId machine) {
    return machine.equals(context.state.getMembership().getFounding().getFounder());
  }
}
