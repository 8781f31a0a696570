package app.dunhollow.db.transport.path;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.transport.packet.ChannelDialer;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import app.dunhollow.db.transport.packet.Protocol;
import app.dunhollow.db.transport.packet.Requests;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Probes the addresses of another machine in rounds, until its owner stops it. Each round uses the
 * protocol that is likely to work; some use both. The owner's lock guards all state, and the owner
 * is called with it held.
 */
public final class ChannelSearch implements PacketListener {
  /** A channel that has carried a refusal within this time is known to work. */
  private static final long REFUSAL_LIFETIME_MICROS = 4_500_000;

  /** A channel is replaced after this time of refusals, because its name may have moved. */
  private static final long MAX_REFUSED_MICROS = 5_000_000;

  /** The same at a relay, whose refusal usually means only that the peer is offline. */
  private static final long MAX_RELAY_REFUSED_MICROS = 30_000_000;

  private static final int ROUNDS_PER_FULL_ROUND = 5;
  private static final int FIRST_FULL_ROUND = 2;

  /**
   * An outage often ends on a network with another firewall, so a new dial tries TCP more often.
   */
  private static final int RACING_ROUND_COUNT = 30;

  private final Object lock;
  private final DialPolicy policy;
  private final ChannelDialer dialer;
  private final DeadlineTimer roundTimer;
  private final DeadlineTimer repeatTimer;
  private final DeadlineTimer streamTimer;
  private final DeadlineTimer parallelTimer;
  private final ChannelPool pool;
  private final ParallelConnections connections;
  private final ConnectionProgress progress = new ConnectionProgress();
  private final Set<Address> addressesWithoutStreams = new HashSet<>(0);
  private volatile SearchOwner owner;
  private volatile List<Address> addresses = List.of();
  private @Nullable DialPriority priority;
  private @Nullable HostSearch hostSearch;
  private volatile boolean usesRetryBudget;
  private int roundCount;
  private long roundMicros;

  private long firstOverloadMicros = Long.MAX_VALUE;
  private long retryMicros = Long.MIN_VALUE;

  private final PeerAbsence absence = new PeerAbsence();
  private boolean closed;

  public ChannelSearch(Object lock, DialPolicy policy, ChannelDialer dialer, SearchOwner owner) {
    this.lock = lock;
    this.policy = policy;
    this.dialer = dialer;
    this.owner = owner;
    pool = new ChannelPool(policy, dialer);
    connections = new ParallelConnections(pool, address -> openChannel(address, Protocol.STREAM));
    roundTimer = new DeadlineTimer(policy.getEnvironment(), lock, this::runRound);
    repeatTimer =
        new DeadlineTimer(
            policy.getEnvironment(), lock, () -> addresses.forEach(this::repeatDatagram));
    streamTimer = new DeadlineTimer(policy.getEnvironment(), lock, this::raceStreams);
    parallelTimer =
        new DeadlineTimer(
            policy.getEnvironment(), lock, () -> connections.anticipateTransfer(priority));
  }

  public void setOwner(SearchOwner newOwner) {
    owner = newOwner;
  }

  public void setAddresses(List<Address> newAddresses) {
    boolean added = !addresses.containsAll(newAddresses);
    addresses = newAddresses;
    if (added) {
      restart();
    }
  }

  /** Starts the rounds in a later task, or changes the priority of those that are running. */
  public void start(DialPriority newPriority) {
    boolean running = priority != null && (!usesRetryBudget || priority == newPriority);
    priority = newPriority;
    policy.addSearch(this, newPriority);
    if (!running) {
      progress.setOpened(false);
      restart();
    }
  }

  /** Ends the rounds. The channels stay, and one that opens later is still probed. */
  public void stop() {
    if (priority != null) {
      priority = null;
      policy.removeSearch(this);
      roundTimer.cancel();
      repeatTimer.cancel();
      streamTimer.cancel();
      parallelTimer.cancel();
      if (hostSearch != null) {
        hostSearch.stop();
      }
    }
  }

  /** Returns whether no second round has started. */
  public boolean isFirstRound() {
    return roundCount <= 1;
  }

  public void close() {
    closed = true;
    stop();
    pool.closeChannels(channel -> true);
  }

  public ChannelPool getPool() {
    return pool;
  }

  /** Returns the actions that open each kind of channel that is cheaper than {@code channel}. */
  public List<Runnable> listUpgrades(PacketChannel channel) {
    Attempt current = pool.findAttempt(channel);
    List<Runnable> upgrades = new ArrayList<>();
    for (Address address : addresses) {
      for (Protocol protocol : listProtocols(address)) {
        if (current != null
            && estimateCost(address, protocol) < estimateCost(current.address, current.protocol)) {
          upgrades.add(() -> openChannel(address, protocol));
        }
      }
    }
    return upgrades;
  }

  /**
   * Returns whether {@code channel} leads to a relay, and the relays have long been saying that the
   * other machine is not registered. If so, {@link #tryMarkPresent} expects an answer there.
   */
  public boolean isPeerAbsent(PacketChannel channel) {
    Attempt attempt = pool.findAttempt(channel);
    if (attempt == null || !attempt.address.isRelayed()) {
      return false;
    }
    attempt.probesPresence = absence.isAbsent(getNowMicros());
    return attempt.probesPresence;
  }

  /** Ends the absence, and returns true, at most once per {@link #isPeerAbsent}. */
  public boolean tryMarkPresent(PacketChannel channel) {
    Attempt attempt = pool.findAttempt(channel);
    if (attempt == null || !attempt.probesPresence) {
      return false;
    }
    attempt.probesPresence = false;
    absence.recordPresence(getNowMicros());
    return true;
  }

  /** Returns whether a datagram to a host asks only if it is there, and starts no handshake. */
  public boolean probesHostPresence() {
    return hostSearch != null && hostSearch.probesPresence();
  }

  /** Call it at the answer to such a datagram. */
  public void markHostPresent() {
    if (hostSearch != null && hostSearch.probesPresence()) {
      hostSearch.handlePresenceAnswer();
    }
  }

  /** Returns null unless the {@link RetryBudget} applies to this search. */
  public HostPaths.@Nullable Path findHostPath() {
    return mayUseRetryBudget()
        ? policy.getHostPaths().findShortPath(owner.findPossibleHost())
        : null;
  }

  /** Returns whether this dial, which is no join, has reached a host on a short path. */
  public boolean reconnectsOnShortPath(long answerMicros) {
    HostPaths.Path known = findHostPath();
    return (known != null && (known.measured() || !isFirstRound()))
        || (mayUseRetryBudget()
            && policy.getHostPaths().isHost(owner.findPossibleHost())
            && answerMicros <= HostPaths.MAX_SHORT_ROUND_TRIP_MICROS);
  }

  private boolean mayUseRetryBudget() {
    boolean joins = priority == DialPriority.BULK || priority == DialPriority.STANDBY;
    return priority != null && !joins && policy.isForeground() && !usesRelay();
  }

  /** Needs no lock. */
  boolean usesRetryBudget() {
    return usesRetryBudget;
  }

  boolean isDial() {
    return owner.isDial();
  }

  void sendProbe(PacketChannel channel) {
    owner.sendProbe(channel);
  }

  /** Starts a round of the {@link HostSearch}. */
  void beginRound() {
    roundMicros = getNowMicros();
    pool.closeExpiredChannels(roundMicros);
    roundCount++;
  }

  /** Returns the value of {@code Initiation.parallel} for {@code channel}. */
  public boolean expectsParallelConnections(PacketChannel channel) {
    return !usesRetryBudget && connections.expectsConnections(channel, priority);
  }

  ParallelConnections getConnections() {
    return connections;
  }

  /** Returns null unless the rounds are running. */
  @Nullable DialPriority getPriority() {
    return priority;
  }

  /** Needs no lock. */
  boolean usesRelay() {
    return addresses.stream().anyMatch(Address::isRelayed);
  }

  /** Needs no lock. */
  boolean isRegistration() {
    return owner.isRegistration();
  }

  /** Needs no lock. */
  List<Address> getAddresses() {
    return addresses;
  }

  /** Needs no lock. */
  ConnectionProgress getProgress() {
    return progress;
  }

  /** Takes the place of the rounds after {@link DialPolicy#suspendRounds}. */
  void probeWhileCutOff(Address address) {
    synchronized (lock) {
      if (priority == null) {
        return;
      }
      long previousTickMicros = getNowMicros() - DialPolicy.TICK_MICROS * 3 / 2;
      if (pool.findLatest(address, attempt -> attempt.probedMicros > previousTickMicros) == null) {
        probeAddresses(List.of(address));
      } else {
        repeatDatagram(address);
      }
    }
  }

  /** Like {@link #restart}, at the end of an outage, unless a retry-after or the budget rules. */
  void resume() {
    synchronized (lock) {
      if (retryMicros <= getNowMicros() && !usesRetryBudget) {
        restart();
      }
    }
  }

  /** Runs a first round again, if the rounds are running. */
  void restart() {
    synchronized (lock) {
      if (priority != null) {
        roundCount = 0;
        firstOverloadMicros = Long.MAX_VALUE;
        if (hostSearch != null) {
          hostSearch.stopAttempts();
        }
        roundTimer.runAt(policy.reserveStartMicros(priority, getNowMicros()));
      }
    }
  }

  @Override
  public void onConnect(PacketChannel channel) {
    synchronized (lock) {
      Attempt attempt = pool.findAttempt(channel);
      if (attempt != null) {
        attempt.connectMicros = getNowMicros() - attempt.startMicros;
        policy.recordHostAnswer(owner.findPossibleHost(), attempt.connectMicros, true);
        if (channel.hasSlowStart()) {
          policy.recordDirectConnection();
          progress.recordConnect(getNowMicros(), connections.getRoundTripMicros(attempt.address));
        }
        if (!usesRetryBudget && connections.anticipatesTransfer(attempt, priority)) {
          parallelTimer.runAt(connections.getDatagramDeadlineMicros(attempt));
        }
      }
    }
  }

  @Override
  public void onOpen(PacketChannel channel) {
    synchronized (lock) {
      Attempt attempt = pool.findAttempt(channel);
      if (attempt != null) {
        attempt.open = true;
        progress.setOpened(progress.hasOpened() || attempt.protocol == Protocol.STREAM);
        owner.onOpen(channel);
        owner.sendProbe(channel);
        attempt.openedMicros = getNowMicros();
      }
    }
  }

  @Override
  public void onPacket(PacketChannel channel, byte[] packet) {
    synchronized (lock) {
      Attempt attempt = pool.findAttempt(channel);
      if (attempt == null) {
        return;
      }
      String refusal = Requests.parseRefusal(packet);
      if (refusal == null) {
        attempt.answered = true;
        attempt.answeredMicros = getNowMicros();
        attempt.replacementMicros = Long.MAX_VALUE;
        if (hostSearch != null && attempt.protocol == Protocol.DATAGRAM) {
          hostSearch.recordDatagram(attempt.answeredMicros);
        }
        owner.onPacket(channel, packet);
      } else {
        attempt.refusedMicros = getNowMicros();
        if (attempt.address.isRelayed()) {
          absence.recordRefusal(attempt.refusedMicros);
        }
        attempt.replacementMicros =
            Math.min(
                attempt.replacementMicros,
                attempt.refusedMicros
                    + (attempt.address.isRelayed() && !owner.isRegistration()
                        ? MAX_RELAY_REFUSED_MICROS
                        : MAX_REFUSED_MICROS));
        policy.recordHostAnswer(
            owner.findPossibleHost(), attempt.refusedMicros - attempt.probedMicros, false);
        policy.recordPacket(attempt.refusedMicros);
        postponeRound(
            attempt,
            Requests.readRetryAfterMillis(packet),
            refusal.contains(StreamListener.FLEET_OVERLOADED));
        owner.onRefusal(attempt.address, refusal + ": address=" + attempt.address);
      }
    }
  }

  @Override
  public void onClose(PacketChannel channel, String cause) {
    synchronized (lock) {
      Attempt attempt = pool.removeAttempt(channel);
      if (attempt == null) {
        return;
      }
      String reason = cause + ": address=" + attempt.address;
      owner.onClose(channel, reason);
      if (attempt.protocol == Protocol.STREAM) {
        addressesWithoutStreams.add(attempt.address);
      }
      // A closed UDP port is no failure at an address that forwards only TCP.
      boolean mayAcceptStreams =
          !hasLowPriority()
              && !addressesWithoutStreams.contains(attempt.address)
              && !policy.hasWorkingDatagrams(attempt.address);
      if (!mayAcceptStreams
          && pool.streamAttempts()
              .noneMatch(
                  other ->
                      other.address.equals(attempt.address)
                          && other.startMicros <= attempt.startMicros)) {
        owner.onRefusal(attempt.address, reason);
      }
    }
  }

  /** An overloaded machine has answered, so no other protocol or repetition would help. */
  private void postponeRound(Attempt attempt, long retryAfterMillis, boolean fleetWide) {
    if (retryAfterMillis == 0) {
      return;
    }
    long nowMicros = attempt.refusedMicros;
    policy.recordOverload(attempt.protocol, nowMicros);
    if (priority != null && policy.isForeground()) {
      repeatTimer.cancel();
      streamTimer.cancel();
      parallelTimer.cancel();
      firstOverloadMicros = Math.min(firstOverloadMicros, nowMicros);
      retryMicros =
          nowMicros
              + policy.drawRetryDelayMicros(retryAfterMillis, nowMicros - firstOverloadMicros);
      roundTimer.moveTo(retryMicros);
      if (hostSearch != null) {
        hostSearch.handleOverload(attempt, retryMicros, fleetWide);
      }
    }
  }

  private void runRound() {
    boolean first = roundCount == 0;
    usesRetryBudget = findHostPath() != null;
    if (usesRetryBudget) {
      hostSearch = hostSearch == null ? new HostSearch(lock, this, dialer, policy) : hostSearch;
      hostSearch.startAttempts(firstOverloadMicros != Long.MAX_VALUE);
      return;
    }
    if ((!first || hasLowPriority()) && policy.suspendRounds(getNowMicros())) {
      return;
    }
    probeAddresses(priority == DialPriority.IDLE ? selectIdleAddresses() : addresses);
    if (priority == null) {
      return; // The owner has ended during a probe.
    }
    boolean races =
        first
            || (owner.isDial()
                && roundCount % 2 == 1
                && roundCount < RACING_ROUND_COUNT
                && !hasLowPriority());
    if (races && policy.allowsStreamRace(priority)) {
      streamTimer.runAt(policy.getStreamRaceMicros(roundMicros));
    }
    long nextRoundMicros = policy.computeNextRoundMicros(this, roundCount, roundMicros);
    roundTimer.runAt(nextRoundMicros);
    if (priority == DialPriority.HIGH && policy.isForeground()) {
      repeatTimer.runAt(nextRoundMicros - DialPolicy.TICK_MICROS);
    }
  }

  /** A machine is registered at all of its relays, so they take turns. */
  private List<Address> selectIdleAddresses() {
    List<Address> selected = new ArrayList<>();
    List<Address> relays = new ArrayList<>();
    for (Address address : addresses) {
      (address.isRelayed() ? relays : selected).add(address);
    }
    if (!relays.isEmpty()) {
      selected.add(relays.get(roundCount % relays.size()));
    }
    return selected;
  }

  private void probeAddresses(List<Address> targets) {
    roundMicros = getNowMicros();
    pool.closeExpiredChannels(roundMicros);
    for (Address address : targets) {
      probeAddress(address, isFullRound(address));
    }
    roundCount++;
  }

  /** Returns whether this round tries both protocols at {@code address}. */
  private boolean isFullRound(Address address) {
    if (priority != DialPriority.IDLE) {
      return roundCount % ROUNDS_PER_FULL_ROUND == FIRST_FULL_ROUND;
    }
    if (!address.isRelayed()) {
      return roundCount % 2 == 1;
    }
    // The registration and the sessions at a relay notice when its protocol stops working.
    int relayCount = (int) addresses.stream().filter(Address::isRelayed).count();
    return !policy.hasWorkingDatagrams(address) && roundCount / Math.max(1, relayCount) % 2 == 1;
  }

  /** Between two rounds, only a datagram is cheap enough to repeat. */
  private void repeatDatagram(Address address) {
    Attempt datagram = pool.findLatest(address, attempt -> attempt.protocol == Protocol.DATAGRAM);
    if (datagram != null && datagram.open) {
      owner.sendProbe(datagram.channel);
    }
  }

  private void probeAddress(Address address, boolean full) {
    Attempt refused =
        pool.findLatest(
            address,
            attempt ->
                attempt.refusedMicros > roundMicros - REFUSAL_LIFETIME_MICROS && !isStale(attempt));
    if (refused != null) {
      owner.sendProbe(refused.channel);
      return;
    }
    boolean datagrams = dialer.supportsDatagrams(address);
    Protocol likely = datagrams ? policy.getLikelyProtocol(address) : Protocol.STREAM;
    // The SYN goes first, because a padded flight can fill a short queue.
    if (policy.pollUdpSuspicion(address)
        || full
        || likely == Protocol.STREAM
        || (roundCount == 0
            && priority == DialPriority.BULK
            && !policy.followsOverload(roundMicros)
            && !policy.hasWorkingDatagrams(address))) {
      openChannel(address, Protocol.STREAM);
    }
    Attempt datagram = pool.findLatest(address, attempt -> attempt.protocol == Protocol.DATAGRAM);
    if (datagrams
        && (likely == Protocol.DATAGRAM
            || full
            || roundCount == 0
            || (datagram != null && datagram.answered))) {
      sendDatagram(address, full);
    }
  }

  /** With {@code renews}, a new socket replaces one that has had no answer. */
  void sendDatagram(Address address, boolean renews) {
    Attempt datagram = pool.findLatest(address, attempt -> attempt.protocol == Protocol.DATAGRAM);
    if (datagram == null || (renews && !datagram.answered) || isStale(datagram)) {
      // A new socket resolves the name again, and moves on to its next IP address.
      openChannel(address, Protocol.DATAGRAM);
    } else if (datagram.open) {
      datagram.probedMicros = roundMicros;
      owner.sendProbe(datagram.channel);
    }
  }

  private boolean hasLowPriority() {
    return priority != null && priority.isLow();
  }

  private boolean isStale(Attempt attempt) {
    return attempt.replacementMicros <= roundMicros
        || policy.precedesNetworkChange(attempt.startMicros);
  }

  private void raceStreams() {
    for (Address address : addresses) {
      boolean mayLackDatagrams =
          (owner.isDial() && !(priority == DialPriority.IDLE && address.isRelayed()))
              || !policy.hasWorkingDatagrams(address);
      if (mayLackDatagrams
          && pool.findLatest(
                  address,
                  attempt ->
                      attempt.protocol == Protocol.STREAM
                          || attempt.refusedMicros >= roundMicros
                          || (owner.isDial() && attempt.answeredMicros >= roundMicros))
              == null) {
        openChannel(address, Protocol.STREAM);
      }
    }
  }

  void openChannel(Address address, Protocol protocol) {
    if (closed) {
      return; // The owner may end during a probe, in the middle of a round.
    }
    if (protocol == Protocol.STREAM
        && address.isRelayed()
        && owner.isDial()
        && priority != null
        && priority.compareTo(DialPriority.HIGH) > 0) {
      long startMicros = policy.computeConnectionMicros(priority, address);
      if (startMicros > getNowMicros()) {
        streamTimer.runAt(startMicros);
        return;
      }
    }
    pool.openChannel(address, protocol, this);
  }

  private List<Protocol> listProtocols(Address address) {
    return dialer.supportsDatagrams(address)
        ? List.of(Protocol.values())
        : List.of(Protocol.STREAM);
  }

  private static int estimateCost(Address address, Protocol protocol) {
    return (address.isRelayed() ? PacketChannel.RELAY_COST : 0)
        + (protocol == Protocol.STREAM ? 1 : 0);
  }

  private long getNowMicros() {
    return policy.getEnvironment().clock().getMonotonicMicros();
  }
}
