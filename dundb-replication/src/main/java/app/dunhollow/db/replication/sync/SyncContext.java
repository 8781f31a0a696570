package app.dunhollow.db.replication.sync;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.channel.Deadlines;
import app.dunhollow.db.replication.fetch.FetchScheduler;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.state.LogApplier;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The state that the parts of one {@link SyncEngine} share. Confined to the group's executor. */
final class SyncContext {
  final Machine machine;
  final MachineId self;
  final ReplicaState state;

  /** Null on a device. */
  final @Nullable HostPolicy hostPolicy;

  /** Null on a device. */
  final @Nullable HostCatchUp catchUp;

  /** Every task on this executor is followed by a commit and a pass of the engine. */
  final Executor executor;

  final Deadlines deadlines;
  final FetchScheduler fetchScheduler;
  final Progress progress;
  final HoldingsDescriber holdings;
  final Set<Channel> channels = new LinkedHashSet<>();
  final List<Channel> channelsWithHeldMessages = new ArrayList<>();

  /** Oldest first. A session can end while a pass iterates over them. */
  final List<Session> sessions = new CopyOnWriteArrayList<>();

  /** Requests that this machine cannot serve yet, oldest first. */
  final Set<IncomingHandshake> parkedRequests = new LinkedHashSet<>();

  final Map<MachineId, OutgoingHandshake> dials = new LinkedHashMap<>();

  /** How many streams in a row each member has closed without an answer. */
  final Map<MachineId, Integer> unansweredStreamCounts = new HashMap<>();

  final RecordRepair repair;
  final HostQuota quota;
  final ReliefPeriod relief = new ReliefPeriod(this);
  final ExpiryClock expiryClock = new ExpiryClock(this);
  final DigestComparison digests = new DigestComparison(this);
  final HistoryTransfer history;
  final SnapshotDemand snapshotDemand = new SnapshotDemand(this);
  final HiddenAncestors hiddenAncestors = new HiddenAncestors(this);
  final BacklogSources sources = new BacklogSources(this);
  final LimitedAdmissions limitedAdmissions = new LimitedAdmissions(this);
  final MemberRedemption redemption = new MemberRedemption(this);

  /** What this machine announces on a session that it does not need. */
  Route defaultRoute;

  /** The latest number from {@code Replica.requestExchange}. Read on any thread. */
  volatile long exchangeNumber;

  /** When this machine last accepted a join. */
  long lastJoinMillis = Long.MIN_VALUE;

  /** Whether a peer other than a present host has had a session since the latest pass. */
  boolean usedByDevice;

  /** The peers that are connected or being dialed, and at least 1. */
  int peerCount = 1;

  /** When this machine last went from no session to one. */
  long reconnectMillis;

  @Nullable ReplicaError lastError;

  private final Map<MachineId, Long> earliestDialMillis = new HashMap<>();
  private boolean topologyChanged = true;

  SyncContext(
      Machine machine, ReplicaState state, @Nullable HostPolicy hostPolicy, Executor executor) {
    this.machine = machine;
    this.self = machine.identity().getId();
    this.state = state;
    this.hostPolicy = hostPolicy;
    this.executor = executor;
    deadlines = new Deadlines(machine.environment(), executor, this::markTopologyChanged);
    fetchScheduler = new FetchScheduler(deadlines);
    defaultRoute =
        Route.newBuilder()
            .setInstance(hostPolicy == null ? machine.environment().random().nextLong() : 0)
            .build();
    this.progress = new Progress(self, state);
    this.holdings = new HoldingsDescriber(state, progress, machine.environment().clock());
    this.repair = new RecordRepair(state);
    history = new HistoryTransfer(this);
    this.quota = new HostQuota(state, hostPolicy);
    this.catchUp = hostPolicy == null ? null : new HostCatchUp(this, hostPolicy);
  }

  Route createRoute(boolean needed, boolean active) {
    return needed || active
        ? defaultRoute.toBuilder().setNeeded(true).setActive(active).build()
        : defaultRoute;
  }

  boolean isHost() {
    return hostPolicy != null;
  }

  /** Returns whether this machine may send its log to others. A joiner may not. */
  boolean canSync() {
    return isHost() ? state.hasFounding() : state.getGate().isSynced();
  }

  /** Returns whether this machine is a writer whose tables hold exactly the items of its log. */
  boolean canBuildSnapshot() {
    LogApplier applier = state.getApplier();
    return applier != null && applier.hasAppliedLog() && state.getMembership().isWriter(self);
  }

  /**
   * Returns whether {@code peer} is a member or a present or former host, and so may read the log.
   */
  boolean isTrusted(MachineId peer) {
    return state.hasFounding() && isTrusted(peer, state.getMembership());
  }

  static boolean isTrusted(MachineId peer, Membership membership) {
    return membership.getRole(peer) != null || membership.hasBeenHost(peer);
  }

  /** Returns false on a host that has yet to catch up, unless {@code peer} is a host too. */
  boolean canAnswer(MachineId peer) {
    return catchUp == null
        || catchUp.canServeMembers()
        || (state.hasFounding() && state.getMembership().hasBeenHost(peer))
        || requireNonNull(hostPolicy).getHostList().containsHost(peer);
  }

  /** Call before each event. See {@link HostCatchUp#detectPause}. */
  void detectPause() {
    if (catchUp != null) {
      catchUp.detectPause();
    }
  }

  List<Endpoint> listOtherHosts() {
    List<Endpoint> otherHosts = new ArrayList<>(state.getMembership().getHosts());
    otherHosts.removeIf(host -> host.id().equals(self));
    return otherHosts;
  }

  boolean hasDialFailed(MachineId peer) {
    OutgoingHandshake dial = dials.get(peer);
    return dial != null && dial.getChannel().hasDialFailed();
  }

  /** Returns those of {@code devices} that have an address, except this one. */
  List<Endpoint> listDialableMembers(Collection<Endpoint> devices) {
    List<Endpoint> members = new ArrayList<>(devices);
    members.removeIf(member -> member.addresses().isEmpty() || member.id().equals(self));
    return members;
  }

  /** Makes the next pass update the topology. */
  void markTopologyChanged() {
    topologyChanged = true;
  }

  void markTopologyChangedIf(boolean changed) {
    topologyChanged |= changed;
  }

  boolean hasTopologyChanged() {
    return topologyChanged;
  }

  void markTopologyUpdated() {
    topologyChanged = false;
  }

  long getNowMillis() {
    return machine.environment().clock().getMonotonicMillis();
  }

  /** Returns whether {@code deadlineMillis} has passed; if not, the engine runs again by then. */
  boolean isDue(long deadlineMillis) {
    return deadlines.isDue(deadlineMillis);
  }

  void postponeDial(MachineId peer, long delayMillis) {
    earliestDialMillis.merge(peer, getNowMillis() + delayMillis, Math::max);
  }

  void allowDial(MachineId peer) {
    earliestDialMillis.remove(peer);
  }

  boolean isDialDue(MachineId peer) {
    Long earliestMillis = earliestDialMillis.get(peer);
    return earliestMillis == null || isDue(earliestMillis);
  }
}
