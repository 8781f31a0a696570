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
 * Chooses the two addresses that a cut-off machine probes in each tick, however many searches it
 * has. One leads to a likely upstream. The other is a relay in every second tick, and any other
 * address in every fourth. See journal/transport-idle-cost.md.
 */
final class CutOffSchedule {
  /** The oldest searches of the best priority lead to the likely upstreams. */
  private static final int MAX_UPSTREAM_COUNT = 2;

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
    if (relays.isEmpty()) {
      addTarget(selected, others, tickIndex);
    } else if (tickIndex % 2 == 0) {
      addTarget(selected, relays, tickIndex / 2);
    } else if (tickIndex % 4 == 1) {
      addTarget(selected, others, tickIndex / 4);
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
