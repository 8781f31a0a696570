package app.dunhollow.db.rig.fleetbench.device;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Candidate;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.join.JoinHedging;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.topology.HostDialPolicy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One load device in one group. It chooses its hosts by the production {@link JoinHedging} and
 * {@link HostDialPolicy}. Its upstream is the most preferred one that answers.
 */
final class LoadMember implements JoinHedging.Donors {
  final LoadDevice device;
  final LoadGroup group;
  final MemberLog log;

  private final ShardContext context;
  private List<HostLink> links;
  private LoadGroup.@Nullable Chain ownChain;
  private @Nullable HostSession upstream;
  private OperationLog.@Nullable Operation operation;
  private @Nullable Runnable onCaughtUp;

  /** These three are null while the member is offline, and the last one also after its join. */
  private @Nullable EventLoop loop;

  private @Nullable HostDialPolicy hostPolicy;
  private @Nullable JoinHedging hedging;
  private long hostListVersion;
  private boolean online;
  private boolean joining;

  LoadMember(LoadDevice device, LoadGroup group, boolean joining) {
    this.device = device;
    this.group = group;
    this.joining = joining;
    context = device.context;
    log = new MemberLog(group);
    List<Endpoint> donors = group.invitation.getDonors();
    // The last donor is the inviter, which has no address.
    links = donors.subList(0, donors.size() - 1).stream().map(HostLink::new).toList();
    device.members.add(this);
  }

  /** Joins or reconnects. See {@link LoadDevice#connect}. */
  void start(OperationLog.@Nullable Operation newOperation, Runnable newOnCaughtUp) {
    operation = newOperation;
    onCaughtUp = newOnCaughtUp;
    online = true;
    loop =
        new EventLoop(
            context.environment,
            timerTask -> {
              timerTask.run();
              updateSessions();
            });
    hostPolicy =
        new HostDialPolicy(
            loop,
            host -> getState(host) == JoinHedging.DonorState.UNAVAILABLE,
            this::reportsOverloadedFleet);
    hedging = joining ? new JoinHedging(loop, this) : null;
    device.acquireNetwork();
    updateSessions();
  }

  void stop() {
    if (online) {
      online = false;
      operation = null;
      onCaughtUp = null;
      upstream = null;
      requireNonNull(loop).cancelTimer();
      loop = null;
      hostPolicy = null;
      hedging = null;
      for (HostLink link : links) {
        link.closeSession();
        link.earliestDialMillis = Long.MIN_VALUE;
      }
      device.releaseNetwork();
    }
  }

  boolean isOnline() {
    return online;
  }

  boolean isJoining() {
    return joining;
  }

  @Nullable HostSession getUpstream() {
    return upstream;
  }

  /** Makes this member the writer of the chain of {@code latestCommit}, if it has one. */
  void adoptChain(@Nullable EntryId latestCommit) {
    if (latestCommit != null) {
      ownChain = group.recordEntry(latestCommit);
      ownChain.writer = this;
    }
  }

  /** Writes one row, whose deliveries are timed from {@code scheduledNanos}. */
  void commitWrite(long scheduledNanos, Runnable onReplicated) {
    EntryId parent = ownChain == null ? null : ownChain.latest;
    Entry entry =
        group.signCommit(device.key, parent, Entry.KIND_COMMIT, LoadGroup.getRow(), context.random);
    adoptChain(entry.getId());
    log.appendEntries(List.of(entry), onReplicated);
    requireNonNull(ownChain).latestNanos = scheduledNanos;
    markCursorsOutdated(upstream);
    if (upstream != null) {
      upstream.sendBatch();
      checkConfirmations();
    }
  }

  /** Checks and stores an entry that {@code session} has received. */
  void receiveEntry(HostSession session, Entry entry) {
    EntryId id = entry.getId();
    LoadGroup.Chain chain = group.recordEntry(id);
    boolean latest = id.sequence() == chain.latest.sequence();
    if (chain.writer != null && latest && !id.equals(chain.latest)) {
      context.reportFailure("A host sent a commit that differs from the one that was written");
    }
    if (id.sequence() > log.getSequence(chain) + 1) {
      context.reportFailure("A host sent an entry whose parent the device lacks");
    }
    if (!log.addTip(chain, id)) {
      return;
    }
    markCursorsOutdated(session);
    Long scheduledNanos = chain.latestNanos;
    if (latest && scheduledNanos != null && onCaughtUp == null) {
      context
          .operations
          .startOperation(OperationKind.DELIVERY, scheduledNanos, Integer.MAX_VALUE)
          .finish(System.nanoTime());
    }
    if (entry.isControl()) {
      ControlRecord record =
          RefusedInputException.parseInput(ControlRecord.parser(), entry.getPayload());
      if (record.hasHostList()) {
        context.loop.execute(
            () -> adoptHostList(HostList.fromTrustedDocument(record.getHostList().getHostList())));
      }
    }
  }

  /** {@code session} has delivered all that its host had. */
  void handleCaughtUp(HostSession session) {
    if (joining) {
      joining = false;
      hedging = null;
      // The founder's chains are the first two: its commits, and its control records.
      if (group.chains.subList(0, 2).stream().anyMatch(chain -> log.getSequence(chain) == 0)) {
        context.reportFailure("A join ended without the founder's entries");
      }
      updateSessions();
    }
    Runnable action = onCaughtUp;
    if (action != null && session.equals(upstream)) {
      onCaughtUp = null;
      operation = null;
      // After the session's own answer.
      context.loop.execute(action);
    }
  }

  void handleRefusal() {
    if (operation != null) {
      operation.markRefused();
    }
  }

  /** Selects the upstream, and opens and closes sessions accordingly. */
  void updateSessions() {
    if (!online) {
      return;
    }
    checkConfirmations();
    List<Endpoint> hosts =
        requireNonNull(hostPolicy).orderHosts(links.stream().map(link -> link.host).toList());
    int upstreamRank = selectUpstream(hosts);
    if (hedging != null && upstream == null) {
      hedging.updateAttempts(hosts, false);
      return;
    }
    List<Candidate> candidates;
    if (upstream == null) {
      candidates = hostPolicy.selectWithoutUpstream(hosts);
    } else if (joining) {
      candidates = List.of();
    } else {
      hostPolicy.recordRoundTrip(upstream.getRoundTripMillis());
      candidates =
          hostPolicy.selectBesideUpstream(
              hosts, hosts.get(upstreamRank).id(), upstream.getHostRoute(), false);
    }
    for (int rank = 0; rank < hosts.size(); rank++) {
      if (rank != upstreamRank) {
        updateLink(hosts, hosts.get(rank), candidates, rank < upstreamRank);
      }
    }
  }

  /** Leaves a slow upstream. Call it after each write and confirmation. */
  void checkConfirmations() {
    if (upstream != null
        && !joining
        && requireNonNull(hostPolicy)
            .checkConfirmations(
                log.hasUnreplicatedEntries(),
                log.getOldestUnreplicatedPosition(),
                upstream.getRoundTripMillis())) {
      context.loop.execute(this::updateSessions);
    }
  }

  @Override
  public JoinHedging.DonorState getState(MachineId host) {
    HostLink link = getLink(host);
    if (link.session != null) {
      return link.session.getState();
    }
    return requireNonNull(loop).pollDeadline(link.earliestDialMillis)
        ? JoinHedging.DonorState.IDLE
        : JoinHedging.DonorState.EXCLUDED;
  }

  @Override
  public void dialDonor(Endpoint donor, boolean withRequest) {
    HostLink link = getLink(donor.id());
    link.session =
        new HostSession(this, link, withRequest ? DialPriority.BULK : DialPriority.STANDBY);
  }

  @Override
  public void sendRequest(MachineId donor) {
    requireNonNull(getLink(donor).session).sendJoinRequest();
  }

  /** Returns the index of the upstream in {@code hosts}, or their number. */
  private int selectUpstream(List<Endpoint> hosts) {
    for (int rank = 0; rank < hosts.size(); rank++) {
      upstream = getLink(hosts.get(rank).id()).session;
      if (upstream != null && upstream.isUsable()) {
        upstream.setActive(true);
        return rank;
      }
    }
    upstream = null;
    return hosts.size();
  }

  private void updateLink(
      List<Endpoint> hosts, Endpoint host, List<Candidate> candidates, boolean preferred) {
    HostLink link = getLink(host.id());
    Candidate candidate =
        candidates.stream().filter(each -> each.id().equals(host.id())).findAny().orElse(null);
    if (candidate == null
        || (link.session != null && link.session.isSuspected() && upstream != null)
        || (link.session != null
            && link.session.getState() != JoinHedging.DonorState.CONNECTED
            && requireNonNull(hostPolicy)
                .replacesDial(link.session.priority, candidate.priority()))) {
      link.closeSession();
    }
    if (candidate == null) {
      return;
    }
    if (link.session != null) {
      link.session.setActive(upstream == null || preferred || upstream.cannotReach(host.id()));
    } else if (getState(host.id()) == JoinHedging.DonorState.IDLE) {
      boolean expectsBacklog =
          candidate.priority() == DialPriority.NORMAL
              && preferred
              && links.stream()
                  .noneMatch(other -> other.session != null && other.session.isSuspected())
              && requireNonNull(hostPolicy).isExpectedSource(hosts, host.id());
      link.session =
          new HostSession(this, link, expectsBacklog ? DialPriority.HIGH : candidate.priority());
    }
  }

  private boolean reportsOverloadedFleet(MachineId host) {
    HostSession session = getLink(host).session;
    return session != null && session.isFleetOverloaded();
  }

  private HostLink getLink(MachineId host) {
    return links.stream().filter(link -> link.host.id().equals(host)).findAny().orElseThrow();
  }

  private void markCursorsOutdated(@Nullable HostSession source) {
    for (HostLink link : links) {
      link.cursorOutdated |= source == null || !source.equals(link.session);
    }
  }

  private void adoptHostList(HostList list) {
    if (list.getVersion() <= hostListVersion) {
      return;
    }
    hostListVersion = list.getVersion();
    Map<Endpoint, HostLink> formerLinks = new HashMap<>();
    links.forEach(link -> formerLinks.put(link.host, link));
    links =
        list.selectHosts(group.id).stream()
            .map(host -> Objects.requireNonNullElse(formerLinks.remove(host), new HostLink(host)))
            .toList();
    formerLinks.values().forEach(HostLink::closeSession);
    updateSessions();
  }
}
