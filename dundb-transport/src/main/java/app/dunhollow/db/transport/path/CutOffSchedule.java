package app.dunhollow.db.transport.path;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the addresses that a cut-off machine probes: a likely upstream in each tick, a relay in
 * every second, and each other address once per sweep. Peers behind one relay share its address.
 * See journal/transport-idle-cost.md.
 */
final class CutOffSchedule {
  /** The oldest searches of the best priority lead to the likely upstreams. */
  private static final int MAX_UPSTREAM_COUNT = 2;

  /** Leaves 6 s of the 10-second budget after the probe of any address. */
  private static final int TICKS_PER_SWEEP = 8;

  private static final int MIN_PROBES_PER_SWEEP = 2;
  private static final int MAX_PROBES_PER_SWEEP = 128;

  record Target(ChannelSearch search, Address address) {}

  private CutOffSchedule() {}

  /** {@code searches} iterates from the oldest search to the newest. */
  static List<Target> selectTargets(Map<ChannelSearch, DialPriority> searches, long tickIndex) {
    List<Target> relays =
        listTargets(searches.keySet().stream().filter(ChannelSearch::isRegistration));
    List<ChannelSearch> upstreams =
        searches.keySet().stream()
            .filter(
                search -> !search.isRegistration() && !requireNonNull(searches.get(search)).isLow())
            .sorted(Comparator.comparing(searches::get))
            .limit(MAX_UPSTREAM_COUNT)
            .collect(Collectors.toCollection(ArrayList::new));
    // A relay's answer resumes all searches, so a fallback and relayed peers need no own probes.
    if (!relays.isEmpty() && !upstreams.isEmpty()) {
      DialPriority bestPriority = searches.get(upstreams.get(0));
      upstreams.removeIf(search -> searches.get(search) != bestPriority);
    }
    Set<Address> relayAddresses = relays.stream().map(Target::address).collect(Collectors.toSet());
    List<Target> others =
        listTargets(searches.keySet().stream().filter(search -> !upstreams.contains(search)));
    others.removeIf(target -> relayAddresses.contains(target.address()));

    List<Target> selected = new ArrayList<>(2);
    if (!upstreams.isEmpty()) {
      ChannelSearch upstream = upstreams.get((int) (tickIndex % upstreams.size()));
      addTarget(selected, listTargets(Stream.of(upstream)), tickIndex / upstreams.size());
    }
    if (tickIndex % 2 == 0) {
      addTarget(selected, relays, tickIndex / 2);
    }
    long probesPerSweep =
        Math.max(
            relays.isEmpty() ? TICKS_PER_SWEEP : MIN_PROBES_PER_SWEEP,
            others.stream().map(Target::address).distinct().limit(MAX_PROBES_PER_SWEEP).count());
    // The offset keeps the minimum number of probes out of the relays' ticks.
    for (long turnIndex = (tickIndex + 2) * probesPerSweep / TICKS_PER_SWEEP;
        turnIndex < (tickIndex + 3) * probesPerSweep / TICKS_PER_SWEEP;
        turnIndex++) {
      addTarget(selected, others, turnIndex);
    }
    return selected;
  }

  private static List<Target> listTargets(Stream<ChannelSearch> searches) {
    return searches
        .flatMap(
            search -> search.getAddresses().stream().map(address -> new Target(search, address)))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static void addTarget(List<Target> selected, List<Target> candidates, long turnIndex) {
    if (!candidates.isEmpty()) {
      selected.add(candidates.get((int) (turnIndex % candidates.size())));
    }
  }
}
