package app.dunhollow.db.replication.sync;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.proto.Route;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a device's upstream: its best-ranked connected peer that outranks the device itself.
 * Hosts rank first, then the founder, the other writers and the readers, each by id, so upstreams
 * form a forest.
 *
 * <p>An upstream host that reaches the other hosts is all that a device needs. Otherwise the device
 * also holds passive sessions with the other hosts and members. Such a session becomes active when
 * its two ends keep different upstreams, which joins the trees of the forest. So any machines that
 * working links connect converge, and no entry crosses a full mesh.
 */
final class DeviceTopology extends Topology {
  private static final long OTHER_HOSTS_DELAY_MILLIS = 500;
  private static final long MEMBERS_DELAY_MILLIS = 2_000;
  private static final long SLOWEST_CONNECT_MILLIS = 4_000;

  /** Dials of one round are answered within about this time of each other. */
  static final long SWITCH_DELAY_MILLIS = 200;

  /** After a heal, both ends find their common upstream and announce it within this time. */
  private static final long BRIDGE_DELAY_MILLIS = 2_200;

  private final Map<Session, Long> bridgeDeadlines = new HashMap<>();
  private final long startMillis;
  private final FleetHandover handover;
  private final MemberTree tree;
  private final UpstreamHistory history;

  private final MemberSelector memberSelector;
  private final Comparator<MachineId> rankOrder =
      Comparator.<MachineId>comparingInt(this::getRankClass)
          .thenComparing(Comparator.naturalOrder());
  private List<Endpoint> hosts = List.of();
  private @Nullable Session upstream;
  private boolean hadUpstream;
  private boolean settled;
  private boolean relievingFounder;
  private long settledMillis;

  private long switchMillis = Long.MAX_VALUE;

  DeviceTopology(SyncContext context) {
    super(context);
    handover = new FleetHandover(context);
    tree = new MemberTree(context);

    history = new UpstreamHistory(context);
    memberSelector = new MemberSelector(context, rankOrder, tree, history);
    startMillis = context.getNowMillis();
    settledMillis = startMillis;
  }

  @Override
  void detectChanges() {
    context.markTopologyChangedIf(
        memberSelector.isSearchPostponed() && !context.holdings.wasIdleAt(context.getNowMillis()));
  }

  @Override
  void update() {
    hosts = context.state.getMembership().getHosts();
    Map<PeerInstance, Session> sessionsByPeer = new LinkedHashMap<>();
    context.sessions.stream()
        .filter(Session::isUsable)
        .forEach(session -> sessionsByPeer.putIfAbsent(session.getPeerInstance(), session));

    selectUpstream(sessionsByPeer);
    history.recordUpstream(upstream);
    memberSelector.update(upstream, sessionsByPeer.values());
    List<Endpoint> uninformedHosts = handover.listUninformedHosts();
    settled = isSettled();
    List<Candidate> candidates = new ArrayList<>(settled ? List.of() : listCandidates());
    candidates.addAll(Candidate.listOf(uninformedHosts, DialPriority.NORMAL));
    updateDials(
        candidates,
        indexSessions().keySet(),
        peer ->
            (peer.equals(candidates.get(0)) || isExpectedHost(peer.endpoint()))
                && outranks(peer.id(), getHub().id()));
    Set<MachineId> candidateIds = new HashSet<>();
    candidates.forEach(candidate -> candidateIds.add(candidate.id()));
    bridgeDeadlines.keySet().removeIf(session -> session.getChannel().isClosed());
    for (Session session : context.sessions) {
      if (session == upstream
          || !session.isTrusted()
          || isNeededToVouch(session)
          || uninformedHosts.stream().anyMatch(host -> host.id().equals(session.getPeer()))) {
        session.getExchange().setRoute(context.createRoute(true, true));
      } else if (session == sessionsByPeer.get(session.getPeerInstance())
          && !isInSameTree(session)
          && !isWithFormerHost(session)) {
        long deadlineMillis =
            bridgeDeadlines.computeIfAbsent(
                session, unused -> context.getNowMillis() + BRIDGE_DELAY_MILLIS);
        session
            .getExchange()
            .setRoute(
                context.createRoute(
                    true,
                    session.getRoute().getActive()
                        || (opensBridge(session) && context.isDue(deadlineMillis))));
      } else {
        bridgeDeadlines.remove(session);
        Route route =
            context.createRoute(
                candidateIds.contains(session.getPeer()) || context.sources.needsSession(session),
                false);
        session.getExchange().setRoute(tree.addAnnouncement(route, session));
      }
    }
  }

  /**
   * Returns whether the upstream is all that this device needs. A host that has just been dialed
   * has yet to learn which hosts it reaches, so after a fault the other paths stay for a while.
   */
  private boolean isSettled() {
    if (relievingFounder) {
      return true;
    }
    boolean sufficient =
        upstream != null
            && upstream.isPeerHost()
            && !context.repair.isPending()
            && upstream.getPeerRoute().getUnreachableHostsCount() == 0;
    if (sufficient && requireNonNull(upstream).getPeerRoute().getCheckingHosts() && !settled) {
      return false;
    }
    if (!sufficient) {
      settledMillis =
          hadUpstream || context.isDue(startMillis + SLOWEST_CONNECT_MILLIS)
              ? Long.MAX_VALUE
              : settledMillis;
      return false;
    }
    settledMillis =
        Math.min(settledMillis, context.getNowMillis() + RedundancyWindow.DURATION_MILLIS);
    return context.isDue(settledMillis);
  }

  private void selectUpstream(Map<PeerInstance, Session> sessionsByPeer) {
    Session previous = upstream;
    PeerInstance best = getSelf();
    for (PeerInstance peer : sessionsByPeer.keySet()) {
      best = outranks(peer, best) ? peer : best;
    }
    Session donor = context.relief.findDonor();
    relievingFounder = donor != null;
    if (donor == null
        && sessionsByPeer.get(best) != previous
        && isWaitingForBetterPeer(best.id())) {
      if (previous == null || !previous.getChannel().isClosed()) {
        return;
      }
      best = getSelf();
    } else {
      switchMillis = Long.MAX_VALUE;
    }
    upstream = donor != null ? donor : sessionsByPeer.get(best);
    Route.Builder route = Route.newBuilder().setInstance(getSelf().instance());
    if (upstream != null) {
      route.setUpstream(getHub().id().bytes()).setUpstreamInstance(getHub().instance());
    }
    context.defaultRoute = route.build();
    hadUpstream |= upstream != null;
  }

  /**
   * When a long partition heals, the dials succeed in random order. A switch to each better peer in
   * turn would transfer the backlog each time.
   */
  private boolean isWaitingForBetterPeer(MachineId best) {
    if (context.dials.keySet().stream().noneMatch(peer -> outranks(peer, best))) {
      return false;
    }
    switchMillis = Math.min(switchMillis, context.getNowMillis() + SWITCH_DELAY_MILLIS);
    return !context.isDue(switchMillis);
  }

  /** An upstream that is a reader cannot pass on a former writer's commits; other writers can. */
  private boolean isNeededToVouch(Session session) {
    return upstream != null
        && upstream.hasRefusedCommits()
        && context.state.getMembership().canVouch(session.getPeer());
  }

  /** Returns the announced upstream, or this device if it is the root of a tree. */
  private PeerInstance getHub() {
    if (upstream == null) {
      return getSelf();
    }
    return relievingFounder ? upstream.getPeerHub() : upstream.getPeerInstance();
  }

  private PeerInstance getSelf() {
    return new PeerInstance(context.self, context.defaultRoute.getInstance());
  }

  /** Returns whether active sessions other than {@code session} already connect its two ends. */
  private boolean isInSameTree(Session session) {
    PeerInstance peerHub = session.getPeerHub();
    if (peerHub.equals(getHub()) || peerHub.equals(getSelf())) {
      return true;
    }
    return upstream != null
        && upstream.isPeerHost()
        && context.state.getMembership().isHost(peerHub.id())
        && !upstream.getPeerRoute().getUnreachableHostsList().contains(peerHub.id().bytes());
  }

  /** The end in the worse tree decides, because only it knows whether it is about to switch. */
  private boolean opensBridge(Session session) {
    return session.isPeerHost() || outranks(session.getPeerHub(), getHub());
  }

  /** Returns the peers to connect to, best first. An app open normally dials only one host. */
  private List<Candidate> listCandidates() {
    List<Candidate> candidates = Candidate.listOf(hosts, DialPriority.NORMAL);
    if (!hadUpstream && !hosts.isEmpty()) {
      if (!context.hasDialFailed(hosts.get(0).id())
          && !context.isDue(startMillis + OTHER_HOSTS_DELAY_MILLIS)) {
        return candidates.subList(0, 1);
      }
      if (!hosts.stream().map(Endpoint::id).allMatch(context::hasDialFailed)
          && !context.isDue(startMillis + MEMBERS_DELAY_MILLIS)) {
        return candidates;
      }
    }
    candidates.addAll(memberSelector.selectMembers(upstream));
    return candidates;
  }

  /** Returns whether {@code peer} is a host, and the better ones are probably unreachable. */
  private boolean isExpectedHost(Endpoint peer) {
    return hosts.contains(peer)
        && (peer.id().equals(history.getPreviousUpstream())
            || hosts.subList(0, hosts.indexOf(peer)).stream()
                .map(Endpoint::id)
                .allMatch(context::hasDialFailed));
  }

  /** A former host passes its entries to the present hosts itself, so it needs no bridge. */
  private boolean isWithFormerHost(Session session) {
    return !session.isPeerHost()
        && context.state.getMembership().getRole(session.getPeer()) == null;
  }

  private boolean outranks(PeerInstance first, PeerInstance second) {
    return first.id().equals(second.id())
        ? first.instance() < second.instance()
        : outranks(first.id(), second.id());
  }

  private boolean outranks(MachineId first, MachineId second) {
    return rankOrder.compare(first, second) < 0;
  }

  private int getRankClass(MachineId machine) {
    for (int index = 0; index < hosts.size(); index++) {
      if (hosts.get(index).id().equals(machine)) {
        return index;
      }
    }
    // A reader's confirmation does not make a write replicated.
    if (!context.state.getMembership().isWriter(machine)) {
      return hosts.size() + 2;
    }
    return machine.equals(context.state.getMembership().getFounding().getFounder())
        ? hosts.size()
        : hosts.size() + 1;
  }
}
