package app.dunhollow.db.replication.topology;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Candidate;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.proto.Route;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which hosts of one group a device dials, so that a fault multiplies the load of the other
 * hosts as little as possible. The fleet benchmark's devices use it too. See
 * journal/host-failover.md.
 *
 * <ul>
 *   <li>Without an upstream, each host is dialed when its predecessor has failed or is late.
 *   <li>An upstream that reaches a majority is enough. Only a host that it cannot reach is dialed,
 *       at a low priority, because that host's devices may have no other path.
 *   <li>An upstream that confirms writes slowly becomes the last choice, at most once a minute.
 * </ul>
 */
public final class HostDialPolicy {
  static final long HEDGE_DELAY_MILLIS = 500;

  /** In an overloaded fleet, a further dial would only add a refusal. */
  private static final long OVERLOAD_HEDGE_DELAY_MILLIS = 4_000;

  /** After a fault, a host has yet to learn which hosts it reaches, so the other paths stay. */
  public static final long SETTLING_MILLIS = 8_000;

  /** Up to this round trip, a new dial costs less than keeping one that may become useful. */
  private static final long MAX_SHORT_ROUND_TRIP_MILLIS = 600;

  /** Beyond two round trips. It exceeds two slow fsyncs of 500 ms. */
  static final long SLOW_CONFIRMATION_MILLIS = 1_500;

  /** Only on a path with a round trip above 500 ms does it end before a demotion. */
  private static final long UNCONFIRMED_MILLIS = 2_500;

  private static final long REPLACEMENT_DIAL_MILLIS = 10_000;
  private static final long MIN_DEMOTION_INTERVAL_MILLIS = 60_000;

  private final EventLoop loop;
  private final Predicate<MachineId> hasDialFailed;
  private final Predicate<MachineId> reportsOverloadedFleet;

  /** Until when each host that an upstream has reported as unreachable is dialed. */
  private final Map<MachineId, Long> bridgeEndMillis = new HashMap<>(0);

  /** When each host was first dialed since the device has had no upstream. */
  private final Map<MachineId, Long> searchMillis = new HashMap<>(0);

  private @Nullable MachineId previousUpstream;
  private @Nullable MachineId demotedHost;
  private long demotionMillis = Long.MIN_VALUE / 2;
  private boolean shortPath;
  private long confirmedPosition;
  private long awaitedSinceMillis = Long.MAX_VALUE;

  public HostDialPolicy(
      EventLoop loop,
      Predicate<MachineId> hasDialFailed,
      Predicate<MachineId> reportsOverloadedFleet) {
    this.reportsOverloadedFleet = reportsOverloadedFleet;
    this.loop = loop;
    this.hasDialFailed = hasDialFailed;
  }

  /** Returns {@code rankedHosts} in the order of this device's preference. */
  public List<Endpoint> orderHosts(List<Endpoint> rankedHosts) {
    if (demotedHost == null) {
      return rankedHosts;
    }
    List<Endpoint> hosts = new ArrayList<>(rankedHosts);
    hosts.sort(Comparator.comparing(host -> host.id().equals(demotedHost)));
    return hosts;
  }

  /** Records the round trip to the upstream, or an upper bound. */
  public void recordRoundTrip(long millis) {
    shortPath = millis <= MAX_SHORT_ROUND_TRIP_MILLIS;
  }

  /**
   * Returns whether an unanswered dial of the priority {@code present} should start anew with
   * {@code required}. Otherwise a host that returns would get all of its former devices at once.
   */
  public boolean replacesDial(DialPriority present, DialPriority required) {
    return shortPath && present.isLow() != required.isLow();
  }

  /** Returns the hosts to dial while the device has no upstream. */
  public List<Candidate> selectWithoutUpstream(List<Endpoint> hosts) {
    awaitedSinceMillis = Long.MAX_VALUE;
    List<Candidate> selected = new ArrayList<>();
    boolean due = true;
    for (Endpoint host : hosts) {
      if (host.id().equals(previousUpstream)) {
        selected.add(new Candidate(host, DialPriority.NORMAL));
      } else if (due || searchMillis.containsKey(host.id())) {
        selected.add(new Candidate(host, DialPriority.NORMAL));
        searchMillis.putIfAbsent(host.id(), loop.getNowMillis());
        long startMillis = requireNonNull(searchMillis.get(host.id()));
        due =
            reportsOverloadedFleet.test(host.id())
                ? loop.pollDeadline(startMillis + OVERLOAD_HEDGE_DELAY_MILLIS)
                : hasDialFailed.test(host.id())
                    || loop.pollDeadline(startMillis + HEDGE_DELAY_MILLIS);
      }
    }
    return selected;
  }

  /**
   * Returns the hosts to dial beside {@code upstream}, which has announced {@code route}.
   *
   * @param insufficient whether the device needs data that {@code upstream} cannot supply
   */
  public List<Candidate> selectBesideUpstream(
      List<Endpoint> hosts, MachineId upstream, Route route, boolean insufficient) {
    previousUpstream = upstream;
    searchMillis.clear();
    boolean lacksMajority = 2 * route.getUnreachableHostsCount() >= hosts.size();
    boolean needsAll = insufficient || lacksMajority || mayLackMajority(route);
    // After the loss of a zone, the other hosts confirm slowly, and should not get further
    // sessions.
    boolean optional = !needsAll || (shortPath && !insufficient && !lacksMajority);
    boolean needsReplacement =
        upstream.equals(demotedHost)
            && !loop.pollDeadline(demotionMillis + REPLACEMENT_DIAL_MILLIS);
    List<Candidate> selected = new ArrayList<>();
    for (Endpoint host : hosts) {
      if (host.id().equals(upstream)) {
        continue;
      }
      boolean unreachable = route.getUnreachableHostsList().contains(host.id().bytes());
      boolean bridged = updateBridge(host.id(), unreachable || route.getCheckingHosts());
      if (needsAll || bridged || needsReplacement) {
        selected.add(new Candidate(host, optional ? DialPriority.LOW : DialPriority.NORMAL));
      }
      needsReplacement &= unreachable;
    }
    return selected;
  }

  /** Returns whether {@code host} is to push all that the device has missed in its first answer. */
  public boolean isExpectedSource(List<Endpoint> hosts, MachineId host) {
    for (Endpoint better : hosts) {
      if (better.id().equals(host)) {
        return true;
      }
      if (!hasDialFailed.test(better.id())) {
        break;
      }
    }
    return host.equals(previousUpstream);
  }

  /**
   * Follows the confirmations of the upstream, and returns true when it is demoted.
   *
   * @param awaiting whether the device has sent writes that the upstream should confirm
   * @param replicatedPosition changes with each confirmation
   */
  public boolean checkConfirmations(
      boolean awaiting, long replicatedPosition, long roundTripMillis) {
    long nowMillis = loop.getNowMillis();
    if (!awaiting || replicatedPosition != confirmedPosition) {
      awaitedSinceMillis = Long.MAX_VALUE;
      confirmedPosition = replicatedPosition;
    }
    if (!awaiting || nowMillis < demotionMillis + MIN_DEMOTION_INTERVAL_MILLIS) {
      return false;
    }
    awaitedSinceMillis = Math.min(awaitedSinceMillis, nowMillis);
    if (!loop.pollDeadline(awaitedSinceMillis + 2 * roundTripMillis + SLOW_CONFIRMATION_MILLIS)) {
      return false;
    }
    demotedHost = previousUpstream;
    demotionMillis = nowMillis;
    awaitedSinceMillis = Long.MAX_VALUE;
    return true;
  }

  /** A host that has lost one peer may need seconds to notice that it has lost the other too. */
  private boolean mayLackMajority(Route route) {
    return route.getUnreachableHostsCount() > 0
        && awaitedSinceMillis != Long.MAX_VALUE
        && loop.pollDeadline(awaitedSinceMillis + UNCONFIRMED_MILLIS);
  }

  /**
   * Returns whether {@code host} is {@code inDoubt}, or on a long path was so within the settling
   * time.
   */
  private boolean updateBridge(MachineId host, boolean inDoubt) {
    if (inDoubt) {
      bridgeEndMillis.put(host, Long.MAX_VALUE);
      return true;
    }
    if (shortPath) {
      bridgeEndMillis.remove(host);
    }
    Long endMillis =
        bridgeEndMillis.computeIfPresent(
            host, (id, millis) -> Math.min(millis, loop.getNowMillis() + SETTLING_MILLIS));
    return endMillis != null && !loop.pollDeadline(endMillis);
  }
}
