package app.dunhollow.db.replication.session;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The sessions of one group, oldest first. One can end during an iteration. */
public final class SyncSessionTable extends AbstractCollection<SyncSession> {
  private final ReplicaState state;
  private final @Nullable HostPolicy hostPolicy;
  private final List<SyncSession> sessions = new CopyOnWriteArrayList<>();
  private final List<SyncSession> suspendedSessions = new ArrayList<>(0);
  private Route defaultRoute;
  private Map<MachineId, Long> deliveryPositions = Map.of();
  private boolean usedByDevice;

  /** {@code hostPolicy} is null on a device. */
  public SyncSessionTable(ReplicaState state, @Nullable HostPolicy hostPolicy) {
    this.state = state;
    this.hostPolicy = hostPolicy;
    long instance = state.isHost() ? 0 : state.getMachine().environment().random().nextLong();
    defaultRoute = Route.newBuilder().setInstance(instance).build();
  }

  @Override
  public boolean add(SyncSession session) {

    usedByDevice |= isWithDevice(session);
    return sessions.add(session);
  }

  @Override
  public boolean remove(@Nullable Object session) {
    return sessions.remove(session) || suspendedSessions.remove(session);
  }

  /**
   * Hides {@code session}, whose host is silent, until {@link #resumeSession}. Its stream stays
   * open, so the end of a short outage costs the host no handshake and no reconnect.
   */
  void suspendSession(SyncSession session) {
    if (sessions.remove(session)) {
      suspendedSessions.add(session);
    }
  }

  void resumeSession(SyncSession session) {
    if (suspendedSessions.remove(session)) {
      sessions.add(session);
      session.updateTrust();
    }
  }

  /** Returns the sessions with hosts that have stopped answering, or are sending their backlog. */
  public List<SyncSession> listSuspectedHostSessions() {
    List<SyncSession> suspected = new ArrayList<>(suspendedSessions);
    for (SyncSession session : sessions) {
      if (session.isPeerHost() && session.getChannel().isSuspected() && !session.isJoinTransfer()) {
        suspected.add(session);
      }
    }
    return suspected;
  }

  @Override
  public Iterator<SyncSession> iterator() {
    return sessions.iterator();
  }

  @Override
  public Spliterator<SyncSession> spliterator() {
    return sessions.spliterator();
  }

  @Override
  public int size() {
    return sessions.size();
  }

  public int countUsablePeers() {
    return (int)
        sessions.stream()
            .filter(SyncSession::isUsable)
            .map(SyncSession::getPeer)
            .distinct()
            .count();
  }

  /** Returns the peers that need no dial. */
  public Set<MachineId> findResponsivePeers() {
    return sessions.stream()
        .filter(SyncSession::isResponsive)
        .map(SyncSession::getPeer)
        .collect(Collectors.toSet());
  }

  public List<Channel> listChannels() {
    return sessions.stream().map(SyncSession::getChannel).collect(Collectors.toList());
  }

  /** Returns what this machine announces on a session that it does not need. */
  public Route getDefaultRoute() {
    return defaultRoute;
  }

  public void setDefaultRoute(Route route) {
    defaultRoute = route;
  }

  public Route createRoute(boolean needed, boolean active) {
    return needed || active
        ? defaultRoute.toBuilder().setNeeded(true).setActive(active).build()
        : defaultRoute;
  }

  /** Sets the prefix of the log that each of some untrusted peers is to receive. */
  public void setDeliveryPositions(Map<MachineId, Long> positions) {
    deliveryPositions = positions;
  }

  long getDeliveryPosition(MachineId peer) {
    return deliveryPositions.getOrDefault(peer, 0L);
  }

  /** Returns whether a peer other than a present host has had a session since the latest reset. */
  public boolean wasUsedByDevice() {
    return usedByDevice;
  }

  /** Call when a device has added an entry without a session. */
  public void recordDeviceUse() {
    usedByDevice = true;
  }

  public void resetDeviceUse() {
    usedByDevice = sessions.stream().anyMatch(this::isWithDevice);
  }

  /**
   * When two processes dialed each other, both keep the session that the greater id opened, once it
   * has proved to work. The order of arrival cannot decide, because it differs between the two.
   */
  public boolean isRedundant(SyncSession session) {
    return hasPrimary(session, other -> other.isCaughtUp() && other.isResponsive());
  }

  /** Returns whether the session that both ends will keep instead of {@code session} exists. */
  boolean isSecondary(SyncSession session) {
    return hasPrimary(session, other -> other.isResponsive() || other.isAwaitingConfirmation());
  }

  private boolean hasPrimary(SyncSession session, Predicate<SyncSession> isEligible) {
    return !isOpenedByGreaterId(session)
        && sessions.stream()
            .anyMatch(
                other ->
                    other.getPeer().equals(session.getPeer())
                        && other.getPeerInstance().equals(session.getPeerInstance())
                        && isOpenedByGreaterId(other)
                        && isEligible.test(other));
  }

  boolean hasConnectedClones(MachineId device) {
    return sessions.stream()
            .filter(session -> session.getPeer().equals(device))
            .map(SyncSession::getPeerInstance)
            .distinct()
            .count()
        > 1;
  }

  boolean isOpenedByGreaterId(SyncSession session) {
    return session.getChannel().isConnected() == (state.getSelf().compareTo(session.getPeer()) > 0);
  }

  /** Returns the other sessions with the process at the other end of {@code channel}. */
  List<SyncSession> listSiblings(Channel channel) {
    return sessions.stream()
        .filter(session -> session.getChannel() == channel)
        .flatMap(
            session ->
                sessions.stream()
                    .filter(
                        other ->
                            other != session
                                && other.getPeer().equals(session.getPeer())
                                && other.getPeerInstance().equals(session.getPeerInstance())))
        .collect(Collectors.toList());
  }

  /** Returns whether {@code peer} is a present host or, on a host, an owner by its fleet's list. */
  public boolean isHost(MachineId peer) {
    return state.getMembership().isHost(peer)
        || (hostPolicy != null
            && hostPolicy.getHostList().containsHost(peer)
            && hostPolicy.getHostList().selectHostIds(state.getGroupId()).contains(peer));
  }

  private boolean isWithDevice(SyncSession session) {
    return !isHost(session.getPeer());
  }

  /** See {@link HostPolicy#recordEntries}. */
  void recordEntries(MachineId peer) {
    if (hostPolicy != null) {
      hostPolicy.recordEntries(state.getGroupId(), peer);
    }
  }
}
