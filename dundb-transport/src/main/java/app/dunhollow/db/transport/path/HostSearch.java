package app.dunhollow.db.transport.path;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.transport.packet.ChannelDialer;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.Protocol;

/**
 * Replaces the rounds of a {@link ChannelSearch} for a host on a short path. An attempt is one
 * datagram, or one connection where only TCP has worked. The first two attempts, and two after each
 * retry-after, are its own; all others are turns of the device's {@link RetryBudget}. The lock of
 * the search guards it.
 */
final class HostSearch {
  /** Exceeds the time for which an overloaded host lets a handshake wait. */
  static final long MIN_ANSWER_TIMEOUT_MICROS = 500_000;

  private static final int OWN_ATTEMPT_COUNT = 2;
  private static final long MIN_FALLBACK_DELAY_MICROS = 250_000;

  /** After this much silence of all hosts, a dial tries TCP once outside of the budget. */
  private static final long FIRST_FALLBACK_DELAY_MICROS = 3_000_000;

  /** After a datagram of the host, TCP is not tried for this long beyond its retry-after. */
  private static final long ANSWER_MEMORY_MICROS = 5_000_000;

  /** Ends before the kernel repeats the SYN, which would then be the first packet after a heal. */
  private static final long MIN_CONNECT_TIMEOUT_MICROS = 900_000;

  /** An open connection without an answer probably waits in the queue of a busy host. */
  private static final long OPEN_TIMEOUT_MICROS = 4_000_000;

  /** A proxy, TLS and WebSocket need five round trips. */
  private static final int CONNECT_ROUND_TRIPS = 6;

  /** Every fourth connection has four times the timeout, in case the path has become longer. */
  private static final int LONG_TIMEOUT_FACTOR = 4;

  /** A new socket resolves the name again, and moves on to its next IP address. */
  private static final int ATTEMPTS_PER_SOCKET = 8;

  /** A replaced socket stays open for this long after its last probe, for a late answer. */
  private static final long LATE_ANSWER_MICROS = 10_000_000;

  /** The first connection of a search waits for a queue, and so measures it. */
  private static final long FIRST_CONNECT_TIMEOUT_MICROS = 7_000_000;

  private final Object lock;
  private final ChannelSearch search;
  private final ChannelPool pool;
  private final ChannelDialer dialer;
  private final DialPolicy policy;
  private final RetryBudget budget;
  private final DeadlineTimer attemptTimer;
  private final DeadlineTimer fallbackTimer;
  private final DeadlineTimer connectTimer;
  private long heldSinceMicros = Long.MAX_VALUE;
  private long firstAttemptMicros = Long.MAX_VALUE;
  private boolean hasTriedConnection;
  private int ownAttemptCount;
  private int attemptCount;
  private boolean reserved;
  private boolean turnPassedHold;
  private boolean waitingForTurn;
  private boolean probesPresence;
  private long datagramsTrustedUntilMicros = Long.MIN_VALUE;

  HostSearch(Object lock, ChannelSearch search, ChannelDialer dialer, DialPolicy policy) {
    this.lock = lock;
    this.search = search;
    this.dialer = dialer;
    this.policy = policy;
    pool = search.getPool();
    budget = policy.getRetryBudget();
    attemptTimer = new DeadlineTimer(policy.getEnvironment(), lock, this::runOwnAttempt);
    fallbackTimer = new DeadlineTimer(policy.getEnvironment(), lock, this::tryFallback);
    connectTimer = new DeadlineTimer(policy.getEnvironment(), lock, this::closeLateConnections);
  }

  /** Sends an attempt, and repeats it once. {@code reserved} if the host has named this time. */
  void startAttempts(boolean reserved) {
    stopAttempts();
    ownAttemptCount = 0;
    this.reserved = reserved;
    runOwnAttempt();
  }

  /** Connections that are still opening keep their timeout only until {@link #stop}. */
  void stopAttempts() {
    attemptTimer.cancel();
    fallbackTimer.cancel();
    probesPresence = false;
    if (waitingForTurn) {
      waitingForTurn = false;
      budget.removeSearch(this);
    }
  }

  void stop() {
    stopAttempts();
    connectTimer.cancel();
  }

  /** Returns whether the latest attempt asks only if the host is there, and starts no handshake. */
  boolean probesPresence() {
    return probesPresence;
  }

  /**
   * Records a datagram of the host, after which it expects no attempt before {@code untilMicros}.
   */
  void recordDatagram(long untilMicros) {
    budget.recordDatagram(getNowMicros());
    datagramsTrustedUntilMicros = untilMicros + ANSWER_MEMORY_MICROS;
  }

  /** The host has refused {@code attempt}, until {@code retryMicros}. */
  void handleOverload(Attempt attempt, long retryMicros, boolean fleetWide) {
    stopAttempts();
    if (attempt.protocol == Protocol.DATAGRAM) {
      recordDatagram(retryMicros);
      pool.closeChannels(PacketChannel::isReliable);
    } else {
      attempt.awaitsFlight = true;
    }
    if (!getPriority().isLow()) {
      budget.recordOverload(retryMicros, fleetWide);
    }
  }

  /** The preferred hosts get a head start, so that the device needs one handshake, not two. */
  void handlePresenceAnswer() {
    budget.recordAnswer(getNowMicros());
    budget.recordPresence(getNowMicros());
    pool.streamAttempts()
        .forEach(
            attempt ->
                attempt.awaitsFlight =
                    attempt.protocol == Protocol.STREAM
                        && attempt.open
                        && attempt.openedMicros == Long.MIN_VALUE);
    stopAttempts();
    if (budget.resumePreferredSearches() && getPriority() != DialPriority.HIGH) {
      ownAttemptCount = 0;
      reserved = false;
      attemptTimer.runAfter(getAnswerTimeoutMicros());
    } else {
      startAttempts(turnPassedHold);
    }
  }

  /** Called by the budget, which has removed this search. */
  void resume() {
    synchronized (lock) {
      if (waitingForTurn && continuesOnShortPath()) {
        startAttempts(false);
      }
    }
  }

  /** Called by the budget. The datagram of a turn is tiny, and starts no handshake. */
  void takeTurn() {
    synchronized (lock) {
      if (waitingForTurn && continuesOnShortPath()) {
        // Behind a queue, a host that has just answered would get the flight a round trip later.
        probesPresence =
            pool.streamAttempts().noneMatch(attempt -> attempt.awaitsFlight)
                && !(budget.getQueueDelayMicros() > 0 && trustsDatagrams());
        turnPassedHold = budget.isHeld(getPriority());
        sendAttempt();
      }
    }
  }

  private void runOwnAttempt() {
    if (!continuesOnShortPath()) {
      return;
    }
    long nowMicros = getNowMicros();
    heldSinceMicros = Math.min(heldSinceMicros, nowMicros);
    long holdEndMicros =
        Math.min(
            budget.getHoldEndMicros(getPriority(), search.isDial()),
            heldSinceMicros + RetryBudget.MAX_HOLD_MICROS);
    if (!reserved && nowMicros < holdEndMicros) {
      attemptTimer.runAt(holdEndMicros);
      return;
    }
    heldSinceMicros = Long.MAX_VALUE;
    if (++ownAttemptCount < OWN_ATTEMPT_COUNT && !budget.isBackingOff()) {
      attemptTimer.runAfter(getAnswerTimeoutMicros());
    } else {
      waitForTurn();
    }
    sendAttempt();
  }

  private void waitForTurn() {
    waitingForTurn = true;
    budget.addSearch(this, getPriority());
  }

  /** Otherwise the search returns to its rounds, as after a network change. */
  private boolean continuesOnShortPath() {
    boolean continues = search.findHostPath() != null;
    if (!continues) {
      search.restart();
    }
    return continues;
  }

  /** The owner may end during any probe, so the timers are set first. */
  private void sendAttempt() {
    HostPaths.Path path = search.findHostPath();
    if (path == null) {
      return;
    }
    boolean first = attemptCount++ == 0;
    firstAttemptMicros = Math.min(firstAttemptMicros, getNowMicros());
    budget.recordAttempt(!probesPresence);
    search.beginRound();
    closeReplacedSockets();
    boolean prefersStreams =
        path.protocol() == Protocol.STREAM
            || search.getAddresses().stream().noneMatch(dialer::supportsDatagrams);
    if (!prefersStreams && (!first || !path.measured())) {
      fallbackTimer.runAfter(Math.max(MIN_FALLBACK_DELAY_MICROS, 2 * path.roundTripMicros()));
    }
    boolean trustsDatagrams = trustsDatagrams();
    boolean sendsDatagrams =
        !prefersStreams || first || trustsDatagrams || budget.tryAcquireFallback(getPriority());
    for (Address address : search.getAddresses()) {
      Attempt unused = pool.findLatest(address, attempt -> attempt.awaitsFlight);
      if (unused != null && !probesPresence) {
        unused.awaitsFlight = false;
        unused.probedMicros = getNowMicros();
        search.sendProbe(unused.channel);
      } else if ((policy.pollUdpSuspicion(address) && budget.getQueueDelayMicros() == 0)
          || (prefersStreams && !trustsDatagrams)) {
        openConnection(address, path);
      }
      if (sendsDatagrams && dialer.supportsDatagrams(address)) {
        search.sendDatagram(address, attemptCount % ATTEMPTS_PER_SOCKET == OWN_ATTEMPT_COUNT + 1);
      }
    }
  }

  private void tryFallback() {
    HostPaths.Path path = search.findHostPath();
    if (path != null
        && !trustsDatagrams()
        && (budget.tryAcquireFallback(getPriority()) || isFirstFallbackDue(path))) {
      search.getAddresses().forEach(address -> openConnection(address, path));
    }
  }

  /**
   * A new process does not know yet whether its network passes UDP. Otherwise the hosts share the
   * budget, and the only one that TCP still reaches could be the last.
   */
  private boolean isFirstFallbackDue(HostPaths.Path path) {
    if (hasTriedConnection || getPriority().isLow()) {
      return false;
    }
    return (!path.measured() && getPriority() == DialPriority.HIGH)
        || (search.isDial()
            && getNowMicros() - firstAttemptMicros >= FIRST_FALLBACK_DELAY_MICROS
            && !budget.hasRecentAnswer());
  }

  private void openConnection(Address address, HostPaths.Path path) {
    long nowMicros = getNowMicros();
    long timeoutMicros =
        Math.max(MIN_CONNECT_TIMEOUT_MICROS, CONNECT_ROUND_TRIPS * path.roundTripMicros())
            + 3 * budget.getQueueDelayMicros();
    Attempt previous = pool.findLatest(address, attempt -> attempt.protocol == Protocol.STREAM);
    if (previous != null && !previous.answered) {
      if (nowMicros
          < previous.probedMicros
              + (previous.open
                  ? OPEN_TIMEOUT_MICROS + 4 * budget.getQueueDelayMicros()
                  : timeoutMicros)) {
        return;
      }
      if (previous.open) {
        pool.closeChannels(previous.channel::equals);
      }
    }
    int connectionNumber = budget.countConnection();
    if (!hasTriedConnection) {
      hasTriedConnection = true;
      timeoutMicros = Math.max(timeoutMicros, FIRST_CONNECT_TIMEOUT_MICROS);
    } else if (connectionNumber % LONG_TIMEOUT_FACTOR == 0) {
      timeoutMicros *= LONG_TIMEOUT_FACTOR;
    }
    search.openChannel(address, Protocol.STREAM);
    Attempt opened = pool.findLatest(address, attempt -> attempt.protocol == Protocol.STREAM);
    if (opened != null && connectionNumber % (LONG_TIMEOUT_FACTOR * LONG_TIMEOUT_FACTOR) != 0) {
      opened.connectDeadlineMicros = nowMicros + timeoutMicros;
      connectTimer.runAt(opened.connectDeadlineMicros);
    }
  }

  private void closeReplacedSockets() {
    pool.closeChannels(
        channel -> {
          Attempt attempt = requireNonNull(pool.findAttempt(channel));
          return attempt.protocol == Protocol.DATAGRAM
              && !attempt.answered
              && attempt.probedMicros < getNowMicros() - LATE_ANSWER_MICROS
              && pool.findLatest(attempt.address, other -> other.protocol == Protocol.DATAGRAM)
                  != attempt;
        });
  }

  private void closeLateConnections() {
    long nowMicros = getNowMicros();
    pool.closeChannels(
        channel -> {
          Attempt attempt = requireNonNull(pool.findAttempt(channel));
          boolean opening = !attempt.open && attempt.connectMicros < 0;
          if (opening && attempt.connectDeadlineMicros > nowMicros) {
            connectTimer.runAt(attempt.connectDeadlineMicros);
          }
          return opening && attempt.connectDeadlineMicros <= nowMicros;
        });
  }

  private boolean trustsDatagrams() {
    return getNowMicros() < datagramsTrustedUntilMicros + budget.getQueueDelayMicros();
  }

  private long getAnswerTimeoutMicros() {
    HostPaths.Path path = search.findHostPath();
    return MIN_ANSWER_TIMEOUT_MICROS + (path == null ? 0 : path.roundTripMicros());
  }

  private DialPriority getPriority() {
    DialPriority priority = search.getPriority();
    return priority == null ? DialPriority.LOW : priority;
  }

  private long getNowMicros() {
    return policy.getEnvironment().clock().getMonotonicMicros();
  }
}
