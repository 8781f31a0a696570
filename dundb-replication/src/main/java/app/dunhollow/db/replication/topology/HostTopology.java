package app.dunhollow.db.replication.topology;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.channel.Candidate;
import app.dunhollow.db.replication.channel.DialBackoff;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.progress.PeerCursors;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.session.DialTable;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Connects a host to the group's other hosts while devices use the group or a sync is requested.
 *
 * <p>A device that uses a synchronized group causes no such session: a host that receives an entry
 * forwards it, and dials the others only if that fails. See {@link HostForwarding}.
 */
public final class HostTopology {
  /** Covers a connection and a handshake at 900 ms of delay. */
  static final long UNREACHABLE_TIMEOUT_MILLIS = 4_000;

  private static final long SYNC_TIMEOUT_MILLIS = 10_000;

  /** Devices that write to different hosts at once would otherwise cause new sessions each time. */
  private static final long MIN_SYNC_HOLD_MILLIS = 1_000;

  /** When each host that has no session counts as unreachable. */
  private final Map<MachineId, Long> unreachableMillis = new HashMap<>();

  private final ReplicaState state;
  private final EventLoop loop;
  private final DialBackoff backoff;
  private final SyncSessionTable sessions;
  private final DialTable dials;
  private final PeerCursors cursors;

  private final List<HostSync> syncs = new ArrayList<>(0);
  private final HostPolicy policy;
  private final Dialer dialer;
  private final BooleanSupplier hasDeferredRequest;
  private final BooleanSupplier isVoting;
  private final HostCatchUp catchUp;
  private final HostForwarding forwarding;
  private boolean syncRequested;

  /** Whether the sync lasts only until {@link #needsSessions} turns false. */
  private boolean awaitsSessionEnd;

  private long syncDeadlineMillis;

  /** When the latest sync may give way to {@link #forwarding}, although devices are connected. */
  private long syncHoldMillis;

  public HostTopology(
      ReplicaState state,
      EventLoop loop,
      DialBackoff backoff,
      SyncSessionTable sessions,
      DialTable dials,
      PeerCursors cursors,
      HostForwarding forwarding,
      Dialer dialer,
      HostPolicy policy,
      HostCatchUp catchUp,
      BooleanSupplier hasDeferredRequest,
      BooleanSupplier isVoting) {
    this.state = state;
    this.loop = loop;
    this.backoff = backoff;
    this.sessions = sessions;
    this.dials = dials;
    this.cursors = cursors;
    this.forwarding = forwarding;
    this.dialer = dialer;
    this.policy = policy;
    this.catchUp = catchUp;
    this.hasDeferredRequest = hasDeferredRequest;
    this.isVoting = isVoting;

    catchUp.updateStage();
    // A group under repair needs only one source.
    if (!catchUp.canAdmit() && !policy.isAwaitingRepair(state.getGroupId())) {
      requestSync();
    }
  }

  /** Syncs with the other hosts once, even if no device is connected. */
  public void requestSync() {
    if (!syncRequested) {
      syncHoldMillis = loop.getNowMillis() + MIN_SYNC_HOLD_MILLIS;
    }

    syncRequested = true;
    syncDeadlineMillis = Long.MAX_VALUE;
  }

  /**
   * Forwards entries or requests a sync if a device has added an entry or a snapshot or awaits a
   * majority, or a record is corrupt.
   */
  public void detectChanges() {
    if (forwarding.takeFailure()
        || (!syncRequested && forwarding.isSyncDue() && !forwarding.tryForward())) {
      requestSync();
      loop.markTopologyChanged();
    }
    // A deferred join may await the commits of its inviter.
    loop.markTopologyChangedIf(forwarding.hasChanged() && hasDeferredRequest.getAsBoolean());
    forwarding.recordPass();
    if (awaitsSessionEnd) {
      loop.markTopologyChangedIf(
          !needsSessions(policy.listOtherHosts(state.getMembership(), state.getSelf())));
    }
    sessions.resetDeviceUse();
  }

  public void addSync(HostSync sync) {
    syncs.add(sync);
    loop.markTopologyChanged();
  }

  public void completeSyncs() {
    loop.markTopologyChangedIf(syncs.removeIf(HostSync::tryComplete));
  }

  public void abortSyncs() {
    syncs.forEach(HostSync::abort);
  }

  /** Returns the prefix of this log that the other hosts are asked to confirm at once. */
  public long getAwaitedPosition() {
    // Such a sync ends by confirmations, also of the entries that came from other hosts.
    long position = awaitsSessionEnd ? state.getLog().getEnd() : cursors.getAwaitedPosition();
    for (HostSync sync : syncs) {
      position = Math.max(position, sync.getTargetPosition());
    }
    return position;
  }

  /** Returns whether the group needs sessions with its other hosts. */
  public boolean hasSync() {
    return syncRequested || !syncs.isEmpty();
  }

  public boolean isSyncPending() {
    return (hasSync() || forwarding.isPending()) && state.canSync();
  }

  /** Returns the prefix of this log that a majority of the group's hosts has stored. */
  public long getMajorityPosition() {
    List<Endpoint> hosts = state.getMembership().getHosts();
    List<SyncSession> hostSessions = new ArrayList<>(sessions);
    hostSessions.removeIf(session -> !session.isPeerHost());
    long[] positions = new long[hosts.size()];
    for (int index = 0; index < positions.length; index++) {
      MachineId host = hosts.get(index).id();
      positions[index] =
          host.equals(state.getSelf())
              ? state.getLog().getEnd()
              : forwarding.getStoredPosition(host);
      for (SyncSession session : hostSessions) {
        if (session.getPeer().equals(host)) {
          positions[index] =
              Math.max(positions[index], session.getConfirmations().getPeerStoredPosition());
        }
      }
    }
    return selectMajorityPosition(positions);
  }

  /** Like {@link #getMajorityPosition}, if this log also has all that those hosts held by then. */
  public long getMajorityExchangePosition() {
    return selectMajorityPosition(
        state.getMembership().getHosts().stream()
            .mapToLong(
                host ->
                    host.id().equals(state.getSelf())
                        ? state.getLog().getEnd()
                        : cursors.getCursor(host.id()).getConfirmedPosition())
            .toArray());
  }

  /** Returns the greatest position that a majority of {@code positions} reaches, and sorts them. */
  public static long findMajorityPosition(long[] positions) {
    Arrays.sort(positions);
    return positions.length == 0 ? 0 : positions[(positions.length - 1) / 2];
  }

  private long selectMajorityPosition(long[] positions) {
    return Math.min(findMajorityPosition(positions), forwarding.computeReplicationLimit());
  }

  public void updateDials() {
    Set<MachineId> connected = sessions.findResponsivePeers();
    List<Endpoint> otherHosts = policy.listOtherHosts(state.getMembership(), state.getSelf());
    boolean usedByDevices =
        sessions.stream().anyMatch(session -> session.isTrusted() && !session.isPeerHost())
            && needsSessions(otherHosts);
    List<Endpoint> targets = forwarding.findTargets();
    awaitsSessionEnd = usedByDevices && targets != null;
    boolean inUse = hasDeferredRequest.getAsBoolean() || isVoting.getAsBoolean() || usedByDevices;
    if (inUse) {
      requestSync();
    }
    Route.Builder route = Route.newBuilder();
    int caughtUpCount = 0;
    for (Endpoint host : otherHosts) {
      if (connected.contains(host.id())) {
        unreachableMillis.put(host.id(), loop.getNowMillis());
        caughtUpCount +=
            sessions.stream()
                    .anyMatch(
                        session -> session.isCaughtUp() && session.getPeer().equals(host.id()))
                ? 1
                : 0;
      } else if (policy.isUnreachable(host.id())
          || (isNeeded(host.id()) && isUnreachable(host.id()))) {
        route.addUnreachableHosts(host.id().bytes());
      }
    }
    boolean reachableHostsCaughtUp =
        caughtUpCount + route.getUnreachableHostsCount() == otherHosts.size();
    Route newRoute = markIfChecking(route, otherHosts, connected);
    // Each session compares its route with this one, which is fast for the same instance.
    sessions.setDefaultRoute(
        newRoute.equals(sessions.getDefaultRoute()) ? sessions.getDefaultRoute() : newRoute);
    if (syncRequested) {
      boolean inSync =
          !inUse
              && (targets == null ? otherHosts : targets)
                  .stream()
                      .allMatch(
                          host ->
                              connected.contains(host.id())
                                  && (targets == null
                                      ? hasExchangedLogs(host)
                                      : forwarding.hasConfirmedLog(host)));
      policy.setSynchronized(state.getGroupId(), inSync);
      if (inSync) {
        // The next write must not wait for the minimum interval between dials.
        otherHosts.forEach(host -> backoff.allowDial(host.id()));
      }
    }
    if (syncRequested && !inUse) {
      syncDeadlineMillis = Math.min(syncDeadlineMillis, loop.getNowMillis() + SYNC_TIMEOUT_MILLIS);
      // A host that answers its polls must confirm the log; having sent it proves nothing.
      boolean pending = targets == null ? !reachableHostsCaughtUp : needsSessions(otherHosts);
      syncRequested = pending && !loop.pollDeadline(syncDeadlineMillis);
      awaitsSessionEnd = syncRequested && targets != null;
      if (!syncRequested) {
        cursors.setAwaitedPosition(0);
      }
      if (pending && !syncRequested) {
        forwarding.requestComparison(listUnconfirmedHosts(otherHosts));
      }
    }
    unreachableMillis.keySet().removeIf(host -> !isNeeded(host));
    otherHosts.removeIf(host -> !isNeeded(host.id()));
    dialer.updateDials(Candidate.listOf(otherHosts, DialPriority.NORMAL), connected, host -> true);
    catchUp.updateStage();
    sessions.forEach(this::updateRoute);
  }

  /** An unreachable host compares its digests anyway when it returns. */
  private List<MachineId> listUnconfirmedHosts(List<Endpoint> otherHosts) {
    return otherHosts.stream()
        .filter(host -> !policy.isUnreachable(host.id()) && !forwarding.hasConfirmedLog(host))
        .map(Endpoint::id)
        .collect(Collectors.toList());
  }

  /** Tells devices that this host has not reached another one since its start. */
  private Route markIfChecking(
      Route.Builder route, List<Endpoint> otherHosts, Set<MachineId> connected) {

    for (Endpoint host : otherHosts) {
      if (!connected.contains(host.id()) && isNeeded(host.id()) && !policy.hasReached(host.id())) {
        route.setCheckingHosts(true);
      }
    }
    return route.build();
  }

  private boolean isNeeded(MachineId host) {
    return syncRequested || syncs.stream().anyMatch(sync -> sync.isTarget(host));
  }

  /**
   * Without the forwarder, a sync lasts while devices are connected, and a device that announces
   * new entries gets the sessions at once, which saves a round trip.
   */
  private boolean needsSessions(List<Endpoint> otherHosts) {
    List<Endpoint> targets = forwarding.findTargets();
    if (syncRequested) {
      return targets == null
          || !loop.pollDeadline(syncHoldMillis)
          || !forwarding.areSessionsFinished(targets);
    }
    return !policy.isSynchronized(state.getGroupId(), targets == null ? otherHosts : targets)
        || (targets == null
            && sessions.stream().anyMatch(session -> session.getSender().hasUnknownPeerTips()));
  }

  private boolean hasExchangedLogs(Endpoint host) {
    return sessions.stream()
        .anyMatch(
            session ->
                session.getPeer().equals(host.id())
                    && session.isCaughtUp()
                    && session.getSender().hasSentAll());
  }

  private void updateRoute(SyncSession session) {
    boolean active =
        !session.isTrusted()
            || (session.isPeerHost()
                && !sessions.isRedundant(session)
                && (isNeeded(session.getPeer()) || !session.isCaughtUp()));
    Route route = sessions.createRoute(false, active);
    if (session.isTrusted()
        && session.getPeerRoute().getNeedsConnectedPeers()
        && listsConnectedPeers(state.getMembership().getDevices().size())) {
      route = addConnectedPeers(route, listConnectedPeers());
    }
    session.getExchange().setRoute(route);
  }

  /** Returns whether the devices of a group of this size may ask for the connected peers. */
  public static boolean listsConnectedPeers(int deviceCount) {
    return deviceCount <= ReachableMembers.MAX_DEVICE_COUNT;
  }

  public static Route addConnectedPeers(Route route, Stream<MachineId> peers) {
    return route.toBuilder()
        .addAllConnectedPeers(
            peers.map(NeighborRings::getPrefix).distinct().sorted().collect(Collectors.toList()))
        .build();
  }

  private Stream<MachineId> listConnectedPeers() {
    return sessions.stream()
        .filter(
            session ->
                session.isResponsive()
                    || (session.isServingJoin() && !session.getChannel().isSuspected()))
        .map(SyncSession::getPeer);
  }

  private boolean isUnreachable(MachineId host) {

    long deadlineMillis =
        unreachableMillis.computeIfAbsent(
            host, unused -> loop.getNowMillis() + UNREACHABLE_TIMEOUT_MILLIS);
    return policy.isUnreachable(host) || dials.hasFailed(host) || loop.pollDeadline(deadlineMillis);
  }
}
