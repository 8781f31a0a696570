package app.dunhollow.db.transport.path;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.transport.packet.Protocol;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the searches of one machine share: its mode, its rate of attempts and what has worked. */
public final class DialPolicy {
  static final long ROUND_MICROS = 1_000_000;

  /** While no packet arrives, the probes of all searches leave together, this far apart. */
  static final long TICK_MICROS = ROUND_MICROS / 2;

  /** Below the 30 s after which many NATs forget a UDP mapping. */
  public static final long BACKGROUND_KEEPALIVE_MICROS = 25_000_000;

  /** Most servers answer a datagram within this time, and then never see a TCP connection. */
  private static final long STREAM_DELAY_MICROS = 250_000;

  private static final long MAX_BACKGROUND_MICROS = 300_000_000;
  private static final int MAX_BACKOFF_EXPONENT = 9;

  /** A machine that has searched for this long without any packet counts as cut off. */
  private static final long CUT_OFF_MICROS = 5_000_000;

  /** Leaves the relays a round trip to show that the machine is not cut off. */
  private static final long RELAY_CHECK_MICROS = CUT_OFF_MICROS / 2;

  private static final long LOW_PRIORITY_MICROS_PER_SEARCH = 70_000;

  /** Leaves 6 s of the 10-second budget for a handshake and two hops at 900 ms. */
  private static final long MAX_LOW_PRIORITY_MICROS = 4_000_000;

  /** The owner usually ends the other searches at the first answer, if those are still pending. */
  private static final long LOW_PRIORITY_START_GAP_MICROS = 25_000;

  private static final long IDLE_ROUND_MICROS = 3_000_000;

  private static final long OVERLOAD_MEMORY_MICROS = 5_000_000;

  private static final long MIN_RETRY_AFTER_MILLIS = 250;

  /** The retries of a storm, which ends within about this time, do not back off. */
  private static final long PROMPT_RETRY_MICROS = 8_000_000;

  /** A retry-after is not authenticated, so it must not stop a dial for long. */
  private static final long MAX_RETRY_DELAY_MICROS = 30_000_000;

  private static final int MAX_RACING_SEARCH_COUNT = 20;
  private static final int MAX_REMEMBERED_ADDRESSES = 1_024;

  private final Environment environment;
  private final Map<ChannelSearch, DialPriority> searches = new LinkedHashMap<>();
  private final Map<Address, Protocol> workingProtocols = new HashMap<>();
  private final Set<Address> udpSuspectedAddresses = new HashSet<>();
  private final DeadlineTimer cutOffTimer;
  private final HostPaths hostPaths = new HostPaths();
  private final RetryBudget retryBudget;
  private volatile Runnable relayCheck = () -> {};
  private long checkedSilenceMicros = Long.MAX_VALUE;
  private long cutOffTickIndex;
  private long nextCutOffTickMicros = Long.MIN_VALUE;
  private Protocol latestProtocol = Protocol.DATAGRAM;
  private long networkChangeMicros = Long.MIN_VALUE;
  private long lowPriorityStartMicros = Long.MIN_VALUE;
  private long idleStartMicros = Long.MIN_VALUE;
  private volatile long overloadMicros = Long.MIN_VALUE;

  private volatile boolean foreground = true;
  private volatile boolean lossyConnections;
  private volatile boolean directConnections;

  /** Since when rounds have run without any packet, or {@link Long#MAX_VALUE}. */
  private volatile long silentSinceMicros = Long.MAX_VALUE;

  public DialPolicy(Environment environment) {
    this.environment = environment;
    cutOffTimer = new DeadlineTimer(environment, this, this::runCutOffTick);
    retryBudget = new RetryBudget(environment);
  }

  public Environment getEnvironment() {
    return environment;
  }

  public boolean isForeground() {
    return foreground;
  }

  /** In the background, the interval between attempts doubles each time. */
  public void setForeground(boolean newForeground) {
    boolean resumed = newForeground && !foreground;
    foreground = newForeground;
    if (resumed) {
      resumeSearches();
    }
  }

  /** Returns the first time after {@code micros} at which background keepalives leave together. */
  public static long getBackgroundKeepaliveMicros(long micros) {
    return (Math.floorDiv(micros, BACKGROUND_KEEPALIVE_MICROS) + 1) * BACKGROUND_KEEPALIVE_MICROS;
  }

  /** {@code check} asks each relay for an answer. It runs before the machine counts as cut off. */
  public void setRelayCheck(Runnable check) {
    relayCheck = check;
  }

  /** Forgets what has worked, and repeats every search at once. */
  public synchronized void notifyNetworkChanged() {
    networkChangeMicros = environment.clock().getMonotonicMicros();
    workingProtocols.clear();
    hostPaths.forgetPaths();
    latestProtocol = Protocol.DATAGRAM;
    lossyConnections = false;
    resumeSearches();
  }

  /** Records that a TCP connection has resumed after a silence, as it does after a lost packet. */
  public void recordLossyConnection() {
    lossyConnections = true;
  }

  public boolean hasLossyConnections() {
    return lossyConnections;
  }

  public HostPaths getHostPaths() {
    return hostPaths;
  }

  /** Records a packet of a host whose backlog is arriving, so that no other host is needed. */
  public void recordResumingHost(boolean overUdp, long nowMicros) {
    if (overUdp) {
      retryBudget.recordDatagram(nowMicros);
    }
    retryBudget.holdOtherSearches(nowMicros);
  }

  /** Records that a session with a host on a short path has become suspected. */
  public void recordHostFailure(long nowMicros) {
    retryBudget.recordFailure(nowMicros);
  }

  /** Records a completed handshake with a host on a short path. */
  public void recordHostSession() {
    retryBudget.recordSession();
  }

  /**
   * Records that {@code peer} has answered after {@code roundTripMicros}, if it is a host on a
   * short path. {@code exact} is false for a lower bound.
   *
   * @return how late the answer was; 0 for any other peer
   */
  public long recordHostAnswer(@Nullable MachineId peer, long roundTripMicros, boolean exact) {
    HostPaths.Path path = hostPaths.findShortPath(peer);
    if (path == null) {
      return 0;
    }
    retryBudget.recordQueueDelay(roundTripMicros - path.roundTripMicros(), exact);
    return roundTripMicros - path.roundTripMicros();
  }

  /** Returns how late the answers of hosts are, or 0. */
  public long getQueueDelayMicros() {
    return retryBudget.getQueueDelayMicros();
  }

  public boolean followsHostFailure(long nowMicros) {
    return retryBudget.followsFailure(nowMicros);
  }

  RetryBudget getRetryBudget() {
    return retryBudget;
  }

  /** Records a sign that the network works. If this machine was cut off, all searches resume. */
  public void recordPacket(long nowMicros) {
    retryBudget.recordPacket(nowMicros);
    if (silentSinceMicros != Long.MAX_VALUE) {
      endSilence(nowMicros);
    }
  }

  private synchronized void endSilence(long nowMicros) {
    if (isSilenceLong(nowMicros)) {
      resumeSearches(ChannelSearch::resume);
    }
    silentSinceMicros = Long.MAX_VALUE;
  }

  synchronized void addSearch(ChannelSearch search, DialPriority priority) {
    searches.put(search, priority);
  }

  synchronized void removeSearch(ChannelSearch search) {
    searches.remove(search);
  }

  synchronized void recordProtocol(Address address, Protocol protocol) {
    if (workingProtocols.size() == MAX_REMEMBERED_ADDRESSES) {
      workingProtocols.clear();
    }
    workingProtocols.put(address, protocol);
    udpSuspectedAddresses.remove(address);
    latestProtocol = protocol;
  }

  /** Records that a session with {@code address} has ended while its datagrams were unanswered. */
  synchronized void markUdpSuspected(Address address) {
    if (udpSuspectedAddresses.size() == MAX_REMEMBERED_ADDRESSES) {
      udpSuspectedAddresses.clear();
    }
    udpSuspectedAddresses.add(address);
  }

  /** Returns whether {@link #markUdpSuspected} was called since the last call or success. */
  synchronized boolean pollUdpSuspicion(Address address) {
    return udpSuspectedAddresses.remove(address);
  }

  /** Returns whether a socket from {@code openedMicros} may be bound to an address that is gone. */
  synchronized boolean precedesNetworkChange(long openedMicros) {
    return openedMicros < networkChangeMicros;
  }

  /** Returns whether a dial at {@code nowMicros} probably ends the outage of a network change. */
  public synchronized boolean followsNetworkChange(long nowMicros) {
    return networkChangeMicros > nowMicros - CUT_OFF_MICROS;
  }

  synchronized boolean hasWorkingDatagrams(Address address) {
    return workingProtocols.get(address) == Protocol.DATAGRAM;
  }

  synchronized Protocol getLikelyProtocol(Address address) {
    return workingProtocols.getOrDefault(address, latestProtocol);
  }

  /** A large sweep of low-priority searches would open too many connections. */
  synchronized boolean allowsStreamRace(DialPriority priority) {
    return !priority.isLow()
        || Collections.frequency(searches.values(), priority) <= MAX_RACING_SEARCH_COUNT;
  }

  /** Records that a connection has reached its server without a proxy, and has slow start. */
  void recordDirectConnection() {
    directConnections = true;
  }

  /** See {@link RelayConnectionDelay#computeEndMicros}. */
  synchronized long computeConnectionMicros(DialPriority priority, Address relay) {
    return directConnections
        ? RelayConnectionDelay.computeEndMicros(searches, priority, relay)
        : Long.MIN_VALUE;
  }

  /** Records a refusal for overload, which also shows that {@code protocol} works. */
  synchronized void recordOverload(Protocol protocol, long nowMicros) {
    overloadMicros = nowMicros;
    latestProtocol = protocol;
  }

  /** Returns whether a dial at {@code nowMicros} probably replaces one to an overloaded host. */
  public boolean followsOverload(long nowMicros) {
    return overloadMicros > nowMicros - OVERLOAD_MEMORY_MICROS;
  }

  /**
   * Returns nearly {@code retryAfterMillis}, within limits, because the host spreads its retries.
   * The delay of a search that has been refused for {@code refusedMicros} grows with that time.
   */
  long drawRetryDelayMicros(long retryAfterMillis, long refusedMicros) {
    long requestedMicros = 1_000 * Math.max(MIN_RETRY_AFTER_MILLIS, retryAfterMillis);
    long backoffMicros = (refusedMicros - PROMPT_RETRY_MICROS) * 3 / 4;
    int micros = (int) Math.min(Math.max(requestedMicros, backoffMicros), MAX_RETRY_DELAY_MICROS);
    return (long) micros - environment.random().nextInt(micros / 10);
  }

  /** Returns when a new search may open TCP connections beside its datagrams. */
  long getStreamRaceMicros(long nowMicros) {
    return Math.min(silentSinceMicros, nowMicros) + STREAM_DELAY_MICROS;
  }

  /**
   * Returns when the first round of a search with {@code priority} starts, at most one of its
   * rounds late.
   */
  synchronized long reserveStartMicros(DialPriority priority, long nowMicros) {
    if (!priority.isLow()) {
      return nowMicros;
    }
    if (priority == DialPriority.IDLE) {
      long nextMicros = Math.max(nowMicros, idleStartMicros + LOW_PRIORITY_START_GAP_MICROS);
      idleStartMicros = Math.min(nextMicros, nowMicros + IDLE_ROUND_MICROS);
      return idleStartMicros;
    }
    long nextMicros = Math.max(nowMicros, lowPriorityStartMicros + LOW_PRIORITY_START_GAP_MICROS);
    lowPriorityStartMicros = Math.min(nextMicros, nowMicros + ROUND_MICROS);
    return lowPriorityStartMicros;
  }

  /** Returns when {@code search} runs the round after the {@code roundCount} that it has run. */
  synchronized long computeNextRoundMicros(ChannelSearch search, int roundCount, long nowMicros) {
    if (!foreground) {
      long micros =
          Math.min(
              ROUND_MICROS << Math.min(roundCount, MAX_BACKOFF_EXPONENT), MAX_BACKGROUND_MICROS);
      return nowMicros + micros - environment.random().nextInt((int) micros / 2);
    }
    long silenceMicros = Math.min(silentSinceMicros, nowMicros);
    silentSinceMicros = silenceMicros;
    boolean mayBeCutOff = nowMicros - silenceMicros >= RELAY_CHECK_MICROS;
    if (mayBeCutOff && checkedSilenceMicros != silenceMicros) {
      checkedSilenceMicros = silenceMicros;
      environment.scheduler().execute(relayCheck);
    }
    if (searches.get(search) == DialPriority.IDLE) {
      // With random phases, a heal does not connect all such peers at once.
      return nowMicros
          + IDLE_ROUND_MICROS
          - (roundCount == 1
              ? environment.random().nextInt((int) (IDLE_ROUND_MICROS - TICK_MICROS))
              : 0);
    }
    DialPriority priority = searches.get(search);
    if (priority != DialPriority.LOW) {
      // Probes that leave together are answered together, so the owner can choose the best peer.
      if (!mayBeCutOff && roundCount * ROUND_MICROS > RELAY_CHECK_MICROS) {
        return (Math.floorDiv(nowMicros, ROUND_MICROS) + 1) * ROUND_MICROS;
      }
      return (mayBeCutOff ? getTickStartMicros(nowMicros) : nowMicros) + ROUND_MICROS;
    }
    long sweepMicros =
        Collections.frequency(searches.values(), DialPriority.LOW) * LOW_PRIORITY_MICROS_PER_SEARCH;
    return nowMicros + Math.max(ROUND_MICROS, Math.min(sweepMicros, MAX_LOW_PRIORITY_MICROS));
  }

  /**
   * Returns whether this machine is cut off. The caller then runs no round until its {@link
   * ChannelSearch#restart}, and {@link CutOffSchedule} chooses what it probes.
   */
  synchronized boolean suspendRounds(long nowMicros) {
    boolean cutOff = isCutOff(nowMicros);
    if (cutOff) {
      cutOffTimer.runAt(Math.max(nowMicros, nextCutOffTickMicros));
    }
    return cutOff;
  }

  private void runCutOffTick() {
    long nowMicros = environment.clock().getMonotonicMicros();
    if (!isCutOff(nowMicros)) {
      resumeSearches();
      return;
    }
    Map<ChannelSearch, DialPriority> scheduled = new LinkedHashMap<>(searches);
    scheduled.keySet().removeIf(ChannelSearch::usesRetryBudget);
    for (CutOffSchedule.Target target :
        CutOffSchedule.selectTargets(scheduled, cutOffTickIndex++)) {
      environment.scheduler().execute(() -> target.search().probeWhileCutOff(target.address()));
    }
    nextCutOffTickMicros = getTickStartMicros(nowMicros) + TICK_MICROS;
    cutOffTimer.runAt(nextCutOffTickMicros);
  }

  private long getTickStartMicros(long nowMicros) {
    return nowMicros - (nowMicros - Math.min(silentSinceMicros, nowMicros)) % TICK_MICROS;
  }

  private boolean isSilenceLong(long nowMicros) {
    return foreground && silentSinceMicros <= nowMicros - CUT_OFF_MICROS;
  }

  /** Silent peers may merely be offline, but a silent relay shows that this machine is. */
  private boolean isCutOff(long nowMicros) {
    return isSilenceLong(nowMicros)
        && searches.keySet().stream().anyMatch(ChannelSearch::usesRelay);
  }

  private void resumeSearches() {
    resumeSearches(ChannelSearch::restart);
  }

  private synchronized void resumeSearches(Consumer<ChannelSearch> action) {
    silentSinceMicros = Long.MAX_VALUE;
    cutOffTimer.cancel();
    // Each search has a lock of its own, and the caller may hold another.
    for (ChannelSearch search : searches.keySet()) {
      environment.scheduler().execute(() -> action.accept(search));
    }
  }
}
