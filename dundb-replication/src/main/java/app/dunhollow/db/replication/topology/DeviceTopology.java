package app.dunhollow.db.replication.topology;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.replication.channel.Candidate;
import app.dunhollow.db.replication.channel.ChannelTable;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.fetch.RecordRepair;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.session.BacklogScheduler;
import app.dunhollow.db.replication.session.DialTable;
import app.dunhollow.db.replication.session.LogSummarizer;
import app.dunhollow.db.replication.session.OutgoingHandshake;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a device's sessions. Its <em>upstream</em> is its best-ranked connected host, and if that
 * host reaches the others, the device needs nothing else. Otherwise it also keeps sessions with
 * other hosts, as its {@link HostDialPolicy} says, and with its {@link NeighborRings neighbors}
 * among the members.
 *
 * <p>Every session is active, unless hosts that reach each other already connect its two ends.
 */
public final class DeviceTopology {

  private static final long MEMBERS_DELAY_MILLIS = 2_000;
  private static final long SLOWEST_CONNECT_MILLIS = 4_000;
  private static final long UPLOAD_POLL_MILLIS = 400;

  /** For this long after it has started or lost a peer, a device dials as if it had new entries. */
  private static final long SEARCH_MILLIS = 60_000;

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final DialTable dials;
  private final LogSummarizer summarizer;
  private final RecordRepair repair;
  private final BacklogScheduler backlogs;
  private final Dialer dialer;
  private final Durability durability;
  private final HostDialPolicy hostPolicy;
  private final FleetHandover handover;
  private final AddressHints hints;
  private final NeighborRings rings;
  private final AbsentMemberSearch absentMembers;
  private final ReachableMembers reachableMembers;
  private final MajorityRead majorityRead;
  private final long startMillis;

  private List<Endpoint> hosts = List.of();
  private @Nullable SyncSession upstream;
  private boolean hadUpstream;
  private boolean settled;
  private long settledMillis;
  private long switchMillis = Long.MAX_VALUE;
  private long searchEndMillis;
  private boolean idle;

  public DeviceTopology(
      ReplicaState state,
      EventLoop loop,
      ChannelTable channels,
      SyncSessionTable sessions,
      DialTable dials,
      Durability durability,
      LogSummarizer summarizer,
      RecordRepair repair,
      BacklogScheduler backlogs,
      Dialer dialer) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    this.dials = dials;
    this.summarizer = summarizer;
    this.repair = repair;
    this.backlogs = backlogs;
    this.dialer = dialer;
    this.durability = durability;
    hostPolicy = new HostDialPolicy(loop, dials::hasFailed, dials::isFleetOverloaded);
    handover = new FleetHandover(state, loop, sessions, durability.getCursors());
    hints = new AddressHints(state, loop, sessions);
    rings = new NeighborRings(state, loop);
    absentMembers = new AbsentMemberSearch(state, loop, sessions);
    reachableMembers = new ReachableMembers(loop, sessions);
    majorityRead = new MajorityRead(loop, channels, dials);
    startMillis = loop.getNowMillis();
    settledMillis = startMillis;
    searchEndMillis = startMillis + SEARCH_MILLIS;
  }

  public void handleMessage(SyncSession session, SyncMessage message) {
    if (message.hasNeighborLists() && session.isTrusted()) {
      reachableMembers.handleLists(session, message.getNeighborLists());
    }
  }

  /** Call it in every pass. */
  public void detectChanges() {
    loop.markTopologyChangedIf(!settled && idle != isIdle());
    majorityRead.detectChanges(hosts, upstream);
    if (upstream != null && hosts.size() > 1) {
      PeerStream stream = upstream.getChannel().getStream();
      boolean awaiting =
          durability.getLastOwnPosition() > durability.getReplicatedPosition()
              && upstream.isHostWithMajority()
              && upstream.isCaughtUp()
              && !isQuotaExceeded();
      if (awaiting
          && (!upstream.getSender().hasSentAll()
              || stream.hasUnsentData()
              || stream.isCongested())) {
        // The time counts from the end of the upload, which causes no event.
        loop.runAgainBy(loop.getNowMillis() + UPLOAD_POLL_MILLIS);
        awaiting = false;
      }
      loop.markTopologyChangedIf(
          hostPolicy.checkConfirmations(
              awaiting, durability.getReplicatedPosition(), stream.getRoundTripMillis()));
    }
  }

  public void updateDials() {
    hosts = hostPolicy.orderHosts(state.getMembership().getHosts());

    selectUpstream();
    majorityRead.detectChanges(hosts, upstream);
    List<SyncSession> suspected = selectResumableSessions();
    settled = isSettled();
    Set<MachineId> connected = sessions.findResponsivePeers();
    List<Candidate> uninformedHosts = handover.listUninformedHosts();
    List<Candidate> recorded = listCandidates(connected);
    recorded.addAll(uninformedHosts);
    List<Candidate> candidates = new ArrayList<>(hints.extendCandidates(recorded));
    Set<MachineId> candidateIds = new HashSet<>();
    candidates.forEach(candidate -> candidateIds.add(candidate.id()));
    for (Candidate member : listAbsentMembers()) {
      if (candidateIds.add(member.id())) {
        candidates.add(member);
      }
    }
    hosts.forEach(host -> closeMisrankedDial(host.id(), candidates));
    List<Candidate> dialed = new ArrayList<>(candidates);
    for (SyncSession session : suspected) {
      dialed.removeIf(candidate -> candidate.id().equals(session.getPeer()));
    }
    dialer.updateDials(
        dialed,
        connected,
        peer -> suspected.isEmpty() && isExpectedSource(peer, candidates.get(0)));
    for (SyncSession session : sessions) {
      // A stalled session keeps its route, in case it recovers.
      if (!session.getChannel().isStalled()
          && !session.getChannel().isPeerBlocked()
          && !suspected.contains(session)) {
        boolean required =
            session == upstream
                || !session.isTrusted()
                || majorityRead.isReadingFrom(session.getPeer())
                || uninformedHosts.stream().anyMatch(host -> host.id().equals(session.getPeer()));
        updateRoute(session, required, candidateIds.contains(session.getPeer()));
      }
    }
  }

  /** Closes the other suspected sessions. An upstream elsewhere makes all of them useless. */
  private List<SyncSession> selectResumableSessions() {
    List<SyncSession> resumable = new ArrayList<>();
    for (SyncSession session : sessions.listSuspectedHostSessions()) {
      if (upstream == null && state.canSync() && getRank(session) < hosts.size()) {
        resumable.add(session);
      } else {
        session.getChannel().close();
      }
    }
    return resumable;
  }

  private void closeMisrankedDial(MachineId host, List<Candidate> candidates) {
    OutgoingHandshake dial = dials.find(host);
    if (dial != null && !dial.getChannel().isConnected()) {
      candidates.stream()
          .filter(candidate -> candidate.id().equals(host))
          .findFirst()
          .filter(candidate -> hostPolicy.replacesDial(dial.getPriority(), candidate.priority()))
          .ifPresent(candidate -> dial.getChannel().close());
    }
  }

  private void updateRoute(SyncSession session, boolean required, boolean chosen) {
    boolean active = required || !isConnectedByHosts(session);
    boolean needed =
        required || chosen || (active && (!session.isCaughtUp() || backlogs.hasBacklog(session)));
    if (session != upstream && sessions.isRedundant(session)) {
      needed = backlogs.hasRequest(session);
    }
    Route.Builder route =
        sessions.getDefaultRoute().toBuilder()
            .setNeeded(
                needed
                    || (!session.getPeerRoute().getNeeded() && backlogs.isAwaitingRequest(session)))
            .setActive(active)
            .setNeedsConnectedPeers(session == upstream && absentMembers.needsConnectedPeers());
    session.getExchange().setRoute(route.build());
  }

  /**
   * Returns whether the upstream brings all that the peer of {@code session} holds. A former host
   * passes its entries to the present ones itself. A device of an earlier release would expect
   * reports on a passive session.
   */
  private boolean isConnectedByHosts(SyncSession session) {
    if (upstream == null || upstream.hasRefusedCommits()) {
      return false;
    }
    if (state.getMembership().getRole(session.getPeer()) == null) {
      return !isUnreachable(session.getPeer());
    }
    MachineId peerHost = session.findPeerHost();
    return peerHost != null
        && !isUnreachable(peerHost)
        && !isQuotaExceeded()
        && session.getChannel().hasFeature(Feature.PULLS_BACKLOG);
  }

  private boolean isUnreachable(MachineId host) {
    return requireNonNull(upstream).getPeerRoute().getUnreachableHostsList().contains(host.bytes());
  }

  /** Commits that the hosts refuse reach the members only directly. */
  private boolean isQuotaExceeded() {
    return upstream != null && upstream.getRefusedItems().isQuotaExceeded();
  }

  /** Returns whether the upstream is all that this device needs. */
  private boolean isSettled() {
    if (upstream == null
        || repair.isPending()
        || upstream.findSnapshotError() != null
        || upstream.getPeerRoute().getUnreachableHostsCount() > 0) {
      if (hadUpstream || loop.pollDeadline(startMillis + SLOWEST_CONNECT_MILLIS)) {
        settledMillis = Long.MAX_VALUE;
      }
      return false;
    }
    if (upstream.getPeerRoute().getCheckingHosts() && !settled) {
      return false;
    }
    settledMillis = Math.min(settledMillis, loop.getNowMillis() + HostDialPolicy.SETTLING_MILLIS);
    return loop.pollDeadline(settledMillis);
  }

  private void selectUpstream() {
    SyncSession best = null;
    for (SyncSession session : sessions) {
      if (session.isResponsive() && getRank(session.getPeer()) < getRank(best)) {
        best = session;
      }
    }
    if (best != upstream && isWaitingForBetterHost(getRank(best))) {
      best = upstream != null && isWorking(upstream) ? upstream : null;
    } else {
      switchMillis = Long.MAX_VALUE;
    }
    upstream = best;
    Route.Builder route = sessions.getDefaultRoute().toBuilder().clearUpstream();
    if (upstream != null) {
      hadUpstream = true;
      hostPolicy.recordRoundTrip(upstream.getChannel().getStream().getRoundTripMillis());
      route.setUpstream(upstream.getPeer().bytes());
    }
    sessions.setDefaultRoute(route.build());
  }

  private static boolean isWorking(SyncSession session) {
    return session.isResponsive() && !session.getChannel().isClosed();
  }

  /**
   * When a long partition heals, the dials succeed in random order. A switch to each better host in
   * turn would transfer the backlog each time.
   */
  private boolean isWaitingForBetterHost(int rank) {
    if (rank == hosts.size() || dials.getPeers().stream().allMatch(peer -> getRank(peer) >= rank)) {
      return false;
    }
    switchMillis = Math.min(switchMillis, loop.getNowMillis() + DialTable.ANSWER_SPREAD_MILLIS);
    return !loop.pollDeadline(switchMillis);
  }

  /** Returns the peers to connect to, best first. An app open normally dials only one host. */
  private List<Candidate> listCandidates(Set<MachineId> connected) {
    List<Candidate> candidates = listHosts(connected);
    boolean starting = !hadUpstream && !hosts.isEmpty();
    if (!connected.containsAll(rings.getNeighbors())) {
      searchEndMillis = loop.getNowMillis() + SEARCH_MILLIS;
    }
    idle = !settled && isIdle();
    if ((starting
            && !hosts.stream().map(Endpoint::id).allMatch(dials::hasFailed)
            && !loop.pollDeadline(startMillis + MEMBERS_DELAY_MILLIS))
        || !needsMembers()) {
      rings.clear();
    } else {
      candidates.addAll(rings.selectMembers(connected, idle));
    }
    return candidates;
  }

  private List<Candidate> listHosts(Set<MachineId> connected) {
    if (upstream == null) {
      return hostPolicy.selectWithoutUpstream(hosts);
    }
    List<Candidate> candidates = majorityRead.selectHosts(hosts, upstream, connected);
    candidates.addAll(
        hostPolicy.selectBesideUpstream(
            hosts,
            upstream.getPeer(),
            upstream.getPeerRoute(),
            repair.isPending() || upstream.findSnapshotError() != null));
    for (Endpoint host : hosts) {
      boolean started = connected.contains(host.id()) || dials.find(host.id()) != null;
      if ((!settled && connected.contains(host.id()))
          || (started && isUnprovenOnLongPath(upstream))) {
        candidates.add(new Candidate(host, DialPriority.NORMAL));
      }
    }
    return candidates;
  }

  /**
   * On such a path every host has been dialed before the first answers. Those dials stay until
   * {@code host} has replicated this device's writes, because it may have to report a cut, and a
   * new dial would take seconds.
   */
  private boolean isUnprovenOnLongPath(SyncSession host) {
    long roundTripMillis = host.getChannel().getStream().getRoundTripMillis();
    return roundTripMillis > hosts.size() * HostDialPolicy.HEDGE_DELAY_MILLIS
        && durability.getUnreplicatedEnd() > 0
        && !loop.pollDeadline(host.getStartMillis() + 2 * roundTripMillis);
  }

  /** While its upstream is settling, a device of a large group does not wait for more members. */
  private boolean needsMembers() {
    if (upstream == null || isQuotaExceeded()) {
      return true;
    }
    return !settled
        && (upstream.getPeerRoute().getUnreachableHostsCount() > 0
            || upstream.hasRefusedCommits()
            || rings.isMesh());
  }

  private List<Candidate> listAbsentMembers() {
    List<Candidate> absent = new ArrayList<>();
    if (upstream != null) {
      absent.addAll(absentMembers.selectMembers(upstream));
    }
    if (!rings.getNeighbors().isEmpty()
        && !rings.isMesh()
        && absentMembers.hasDistinctAddresses()) {
      reachableMembers.updateLists(rings.getNeighbors());
      absent.addAll(
          0,
          absentMembers.selectMembersOutside(
              reachableMembers, idle ? DialPriority.IDLE : DialPriority.LOW));
    }
    return absent;
  }

  private boolean isIdle() {
    return loop.pollDeadline(Math.max(searchEndMillis, summarizer.getIdleMillis()))
        && summarizer.wasIdleAt(loop.getNowMillis());
  }

  /**
   * Returns whether {@code peer} is to push all that this device has missed in its first answer.
   */
  private boolean isExpectedSource(Candidate peer, Candidate first) {
    int rank = getRank(peer.id());
    if (hosts.isEmpty()) {
      return peer.equals(first) && !peer.priority().isLow() && sessions.isEmpty();
    }
    return rank < getRank(upstream) && hostPolicy.isExpectedSource(hosts, peer.id());
  }

  private int getRank(@Nullable SyncSession session) {
    return session == null ? hosts.size() : getRank(session.getPeer());
  }

  /** Returns the index of {@code machine} among the hosts, or their number for any other. */
  private int getRank(MachineId machine) {
    int index = 0;
    while (index < hosts.size() && !hosts.get(index).id().equals(machine)) {
      index++;
    }
    return index;
  }
}
