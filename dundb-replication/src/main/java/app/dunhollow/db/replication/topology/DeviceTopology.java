package app.dunhollow.db.replication.topology;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Candidate;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.fetch.RecordRepair;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.session.BacklogSources;
import app.dunhollow.db.replication.session.DialTable;
import app.dunhollow.db.replication.session.LogSummarizer;
import app.dunhollow.db.replication.session.PeerInstance;
import app.dunhollow.db.replication.session.RedundancyWindow;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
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
public final class DeviceTopology {
  private static final long OTHER_HOSTS_DELAY_MILLIS = 500;
  private static final long MEMBERS_DELAY_MILLIS = 2_000;
  private static final long SLOWEST_CONNECT_MILLIS = 4_000;

  /** After a heal, the dials of one device are answered within this time of each other. */
  private static final long BRIDGE_DELAY_MILLIS = 1_100;

  /** Hosts must also reconnect to each other, and announce that. */
  private static final long HOST_BRIDGE_DELAY_MILLIS = 2_200;

  /** The activation by the other end arrives within this time. */
  private static final long PEER_BRIDGE_TIMEOUT_MILLIS = 3_000;

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final DialTable dials;
  private final LogSummarizer summarizer;
  private final RecordRepair repair;
  private final BacklogSources sources;
  private final ReliefPeriod relief;
  private final Dialer dialer;
  private final Map<SyncSession, Long> bridgeDeadlines = new HashMap<>();
  private final long startMillis;
  private final FleetHandover handover;
  private final AddressHints hints;
  private final AbsentMemberSearch absentMembers;
  private final CongestedPeers congestedPeers;
  private final MemberTree tree;
  private final UpstreamHistory history;

  private final MemberSelector memberSelector;
  private final Comparator<MachineId> rankOrder =
      Comparator.<MachineId>comparingInt(this::getRankClass)
          .thenComparing(Comparator.naturalOrder());
  private List<Endpoint> hosts = List.of();
  private @Nullable SyncSession upstream;
  private boolean hadUpstream;
  private boolean settled;
  private boolean relievingFounder;
  private long settledMillis;

  /** When the upstream last stopped being all that this device needs. */
  private long searchStartMillis = Long.MIN_VALUE;

  private long switchMillis = Long.MAX_VALUE;

  public DeviceTopology(
      ReplicaState state,
      EventLoop loop,
      SyncSessionTable sessions,
      DialTable dials,
      Durability durability,
      LogSummarizer summarizer,
      RecordRepair repair,
      BacklogSources sources,
      ReliefPeriod relief,
      Dialer dialer) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    this.dials = dials;
    this.summarizer = summarizer;
    this.repair = repair;
    this.sources = sources;
    this.relief = relief;
    this.dialer = dialer;
    handover = new FleetHandover(state, loop, sessions, durability.getCursors());
    hints = new AddressHints(state, loop, sessions);
    absentMembers = new AbsentMemberSearch(state, loop, sessions);
    congestedPeers = new CongestedPeers(loop, sessions);
    tree = new MemberTree(state, loop);

    history = new UpstreamHistory(state, loop);
    memberSelector =
        new MemberSelector(state, loop, sessions, summarizer, rankOrder, tree, history);
    startMillis = loop.getNowMillis();
    settledMillis = startMillis;
  }

  public void detectChanges() {
    loop.markTopologyChangedIf(
        memberSelector.isSearchPostponed() && !summarizer.wasIdleAt(loop.getNowMillis()));
  }

  public void updateDials() {
    hosts = state.getMembership().getHosts();
    Map<PeerInstance, SyncSession> sessionsByPeer = new LinkedHashMap<>();
    sessions.stream()
        .filter(SyncSession::isResponsive)
        .forEach(session -> sessionsByPeer.putIfAbsent(session.getPeerInstance(), session));

    selectUpstream(sessionsByPeer);
    history.recordUpstream(upstream);
    memberSelector.recordSessions(upstream, sessionsByPeer.values());
    List<Candidate> uninformedHosts = handover.listUninformedHosts();
    searchStartMillis = settled ? loop.getNowMillis() : searchStartMillis;
    settled = isSettled();
    List<Candidate> recorded = new ArrayList<>(settled ? List.of() : listCandidates());
    congestedPeers.updateCongestion(upstream);
    recorded.removeIf(
        peer ->
            congestedPeers.shouldAvoid(peer.id())
                && !hosts.contains(peer.endpoint())
                && outranks(getHub().id(), peer.id()));
    if (settled && isQuotaExceeded()) {
      recorded.addAll(memberSelector.selectMembers(upstream));
    }
    recorded.addAll(uninformedHosts);
    List<Candidate> candidates = new ArrayList<>(hints.extendCandidates(recorded));
    Set<MachineId> candidateIds = new HashSet<>();
    candidates.forEach(candidate -> candidateIds.add(candidate.id()));
    for (Candidate member :
        upstream != null && upstream.isPeerHost()
            ? absentMembers.selectMembers(upstream)
            : absentMembers.selectMembersOutside(tree, history.getChangeMillis())) {
      if (candidateIds.add(member.id())) {
        candidates.add(member);
      }
    }
    dialer.updateDials(
        candidates,
        sessions.findResponsivePeers(),
        peer ->
            (peer.equals(candidates.get(0)) || isExpectedHost(peer.endpoint()))
                && outranks(peer.id(), getHub().id()));
    bridgeDeadlines.keySet().removeIf(session -> session.getChannel().isClosed());
    for (SyncSession session : sessions) {
      if (session.getChannel().isStalled() || session.getChannel().isPeerBlocked()) {
        continue; // It keeps its route, in case it recovers.
      }
      if (session == upstream
          || !session.isTrusted()
          || isNeededToAttest(session)
          || (isQuotaExceeded() && state.getMembership().getRole(session.getPeer()) != null)
          || uninformedHosts.stream().anyMatch(host -> host.id().equals(session.getPeer()))) {
        session.getExchange().setRoute(createActiveRoute(session));
      } else if (session == sessionsByPeer.get(session.getPeerInstance())
          && !isInSameTree(session)
          && !isWithFormerHost(session)) {
        long deadlineMillis =
            bridgeDeadlines.computeIfAbsent(session, unused -> computeBridgeMillis(session));
        session
            .getExchange()
            .setRoute(
                sessions.createRoute(
                    true, session.getRoute().getActive() || isBridgeDue(session, deadlineMillis)));
      } else {
        bridgeDeadlines.remove(session);
        Route route =
            sessions.createRoute(
                candidateIds.contains(session.getPeer()) || sources.needsSession(session), false);
        session.getExchange().setRoute(tree.addAnnouncement(route, session));
      }
    }
  }

  private Route createActiveRoute(SyncSession session) {
    Route route = sessions.createRoute(true, true);
    return session == upstream && session.isPeerHost() && absentMembers.needsConnectedPeers()
        ? route.toBuilder().setNeedsConnectedPeers(true).build()
        : route;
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
            && !repair.isPending()
            && upstream.findSnapshotError() == null
            && upstream.getPeerRoute().getUnreachableHostsCount() == 0;
    if (sufficient && requireNonNull(upstream).getPeerRoute().getCheckingHosts() && !settled) {
      return false;
    }
    if (!sufficient) {
      settledMillis =
          hadUpstream || loop.pollDeadline(startMillis + SLOWEST_CONNECT_MILLIS)
              ? Long.MAX_VALUE
              : settledMillis;
      return false;
    }
    settledMillis = Math.min(settledMillis, loop.getNowMillis() + RedundancyWindow.DURATION_MILLIS);
    return loop.pollDeadline(settledMillis);
  }

  private void selectUpstream(Map<PeerInstance, SyncSession> sessionsByPeer) {
    SyncSession previous = upstream;
    PeerInstance best = getSelf();
    for (PeerInstance peer : sessionsByPeer.keySet()) {
      best = outranks(peer, best) ? peer : best;
    }
    SyncSession donor = relief.findDonor();
    relievingFounder = donor != null;
    if (donor == null
        && sessionsByPeer.get(best) != previous
        && isWaitingForBetterPeer(best.id())) {
      if (previous == null || (previous.isResponsive() && !previous.getChannel().isClosed())) {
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
    sessions.setDefaultRoute(route.build());
    hadUpstream |= upstream != null;
  }

  /**
   * When a long partition heals, the dials succeed in random order. A switch to each better peer in
   * turn would transfer the backlog each time.
   */
  private boolean isWaitingForBetterPeer(MachineId best) {
    if (dials.getPeers().stream().noneMatch(peer -> outranks(peer, best))) {
      return false;
    }
    switchMillis = Math.min(switchMillis, loop.getNowMillis() + DialTable.ANSWER_SPREAD_MILLIS);
    return !loop.pollDeadline(switchMillis);
  }

  /** An upstream that is a reader cannot pass on a former writer's commits; other writers can. */
  private boolean isNeededToAttest(SyncSession session) {
    return upstream != null
        && upstream.hasRefusedCommits()
        && state.getMembership().isTrustedForwarder(session.getPeer());
  }

  /** Commits that the hosts refuse reach the members only directly. */
  private boolean isQuotaExceeded() {
    return upstream != null && upstream.getRefusedItems().isQuotaExceeded();
  }

  /** Returns the announced upstream, or this device if it is the root of a tree. */
  private PeerInstance getHub() {
    if (upstream == null) {
      return getSelf();
    }
    return relievingFounder ? upstream.getPeerHub() : upstream.getPeerInstance();
  }

  private PeerInstance getSelf() {
    return new PeerInstance(state.getSelf(), sessions.getDefaultRoute().getInstance());
  }

  /** Returns whether active sessions other than {@code session} already connect its two ends. */
  private boolean isInSameTree(SyncSession session) {
    PeerInstance peerHub = session.getPeerHub();
    if (peerHub.equals(getHub()) || peerHub.equals(getSelf())) {
      return true;
    }
    return upstream != null
        && upstream.isPeerHost()
        && state.getMembership().isHost(peerHub.id())
        && !upstream.getPeerRoute().getUnreachableHostsList().contains(peerHub.id().bytes());
  }

  private long computeBridgeMillis(SyncSession session) {
    long nowMillis = loop.getNowMillis();
    if (upstream == null || !upstream.isPeerHost()) {
      return nowMillis + BRIDGE_DELAY_MILLIS;
    }
    // A host that answers the first attempt was never cut off, so no heal is in progress.
    boolean firstAttempt =
        session.isPeerHost() && nowMillis < searchStartMillis + SLOWEST_CONNECT_MILLIS;
    return (firstAttempt ? searchStartMillis : nowMillis) + HOST_BRIDGE_DELAY_MILLIS;
  }

  /**
   * The end in the worse tree decides, because only it knows whether it is about to switch. Two
   * ends with different control records can each rank their own tree better, so neither waits
   * forever.
   */
  private boolean isBridgeDue(SyncSession session, long deadlineMillis) {
    PeerInstance peerHub = session.getPeerHub();
    return (session.isPeerHost() || !state.isTrusted(peerHub.id()) || outranks(peerHub, getHub()))
        ? loop.pollDeadline(deadlineMillis)
        : !session.isActive() && loop.pollDeadline(deadlineMillis + PEER_BRIDGE_TIMEOUT_MILLIS);
  }

  /** Returns the peers to connect to, best first. An app open normally dials only one host. */
  private List<Candidate> listCandidates() {
    List<Candidate> candidates = Candidate.listOf(hosts, DialPriority.NORMAL);
    if (!hadUpstream && !hosts.isEmpty()) {
      if (!dials.hasFailed(hosts.get(0).id())
          && !loop.pollDeadline(startMillis + OTHER_HOSTS_DELAY_MILLIS)) {
        return candidates.subList(0, 1);
      }
      if (!hosts.stream().map(Endpoint::id).allMatch(dials::hasFailed)
          && !loop.pollDeadline(startMillis + MEMBERS_DELAY_MILLIS)) {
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
                .allMatch(dials::hasFailed));
  }

  /** A former host passes its entries to the present hosts itself, so it needs no bridge. */
  private boolean isWithFormerHost(SyncSession session) {
    return !session.isPeerHost() && state.getMembership().getRole(session.getPeer()) == null;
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
    if (!state.getMembership().isWriter(machine)) {
      return hosts.size() + 2;
    }
    return machine.equals(state.getMembership().getFounding().getFounder())
        ? hosts.size()
        : hosts.size() + 1;
  }
}
