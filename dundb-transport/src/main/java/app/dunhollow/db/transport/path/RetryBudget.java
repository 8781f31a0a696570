package app.dunhollow.db.transport.path;

import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.runtime.Environment;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The rate at which one device retries all hosts that do not answer. All devices of a region can be
 * in that state together, and a host pays for each packet before it can refuse it. So the silent
 * hosts take turns, one packet at a time. See journal/retry-budget.md. Thread-safe; it calls a
 * {@link HostSearch} only in a task of its own.
 */
final class RetryBudget {
  /** A turn follows after 7/8 to 9/8 of this, so a heal is noticed within a second. */
  private static final long TURN_MICROS = 800_000;

  /** Each host has a turn within this time, so that a heal of its link survives one lost packet. */
  private static final long SWEEP_MICROS = 3_750_000;

  /** Between two attempts with the protocol that has not worked last. */
  private static final long FALLBACK_INTERVAL_MICROS = 5_500_000;

  /** The same at a low priority, and while the datagrams of another host arrive. */
  private static final long RARE_FALLBACK_INTERVAL_MICROS = 30_000_000;

  /**
   * For this long after a host's datagram, UDP counts as working, and a retry as one of a series.
   */
  private static final long ANSWER_MEMORY_MICROS = 5_000_000;

  private static final int MAX_BACKOFF_FACTOR = 4;

  /** Sessions that fail within this time of each other have one cause, such as an outage. */
  private static final long FAILURE_GAP_MICROS = 3_000_000;

  private static final long FAILURE_MEMORY_MICROS = 30_000_000;

  /** Exceeds the interval of a working session's heartbeats. */
  private static final long OUTAGE_MICROS = 2_500_000;

  /** For this long after an outage, the other hosts probably have the same storm of dials. */
  private static final long STORM_MICROS = 10_000_000;

  /** At the end of a region's outage, a host needs this long to read its packets. */
  private static final long HEAD_START_MICROS = 1_500_000;

  /** A refusal is not authenticated, so it keeps no other host from an attempt for longer. */
  static final long MAX_HOLD_MICROS = 10_000_000;

  /** Leaves a heal 5 s for a presence probe, a handshake and two hops. */
  private static final long MAX_CONGESTED_INTERVAL_MICROS = 5_000_000;

  /** {@code attemptMicros} is when the search last sent a packet, or started. */
  private record Waiting(DialPriority priority, long attemptMicros, long earliestTurnMicros) {}

  private final Environment environment;
  private final DeadlineTimer turnTimer;
  private final QueueDelay queueDelay = new QueueDelay();

  /** From the oldest attempt to the newest. */
  private final Map<HostSearch, Waiting> waitingSearches = new LinkedHashMap<>(4);

  private long nextTurnMicros = Long.MIN_VALUE;
  private long fallbackMicros = Long.MIN_VALUE / 2;
  private long outageEndMicros = Long.MIN_VALUE / 2;
  private long holdEndMicros = Long.MIN_VALUE;
  private long datagramMicros = Long.MIN_VALUE / 2;
  private long presenceMicros = Long.MIN_VALUE / 2;

  /** The present series of turns that a host has answered, without ending the dials. */
  private int presenceCount;

  private volatile long failureMicros = Long.MIN_VALUE / 2;

  /** The latest flight or ping that no handshake has followed. */
  private long requestMicros = Long.MIN_VALUE / 2;

  /** The latest attempt of any kind, and the fraction by which the wait after it is shortened. */
  private long attemptMicros = Long.MIN_VALUE / 2;

  private double jitterFraction;
  private long dialStartMicros = Long.MIN_VALUE;
  private boolean failureRepeated;
  private int connectionCount;

  /** Since when searches have waited without any packet, or {@link Long#MAX_VALUE}. */
  private volatile long silentSinceMicros = Long.MAX_VALUE;

  RetryBudget(Environment environment) {
    this.environment = environment;
    turnTimer = new DeadlineTimer(environment, this, this::runTurn);
  }

  /** See {@link QueueDelay#getMicros}. */
  long getQueueDelayMicros() {
    return queueDelay.getMicros(getNowMicros());
  }

  /** See {@link QueueDelay#recordSample}. */
  void recordQueueDelay(long micros, boolean exact) {
    boolean wasCongested = getQueueDelayMicros() > 0;
    queueDelay.recordSample(micros, exact, getNowMicros());
    if (wasCongested) {
      synchronized (this) {
        scheduleTurn();
      }
    }
  }

  /** Records an attempt of any search; {@code request} unless it is a presence probe. */
  synchronized void recordAttempt(boolean request) {
    attemptMicros = getNowMicros();
    requestMicros = request ? attemptMicros : requestMicros;
    jitterFraction = getQueueDelayMicros() > 0 ? environment.random().nextDouble() / 4 : 0;
  }

  /** Gives {@code search} turns until {@link #removeSearch}. */
  synchronized void addSearch(HostSearch search, DialPriority priority) {
    long nowMicros = getNowMicros();
    boolean first = waitingSearches.remove(search) == null;
    // All devices of a lost host's groups start such a search together.
    long delayMicros =
        priority.isLow()
            ? SWEEP_MICROS - (first ? environment.random().nextInt((int) SWEEP_MICROS) : 0)
            : TURN_MICROS * 7 / 8;
    waitingSearches.put(search, new Waiting(priority, nowMicros, nowMicros + delayMicros));
    silentSinceMicros = Math.min(silentSinceMicros, nowMicros);
    scheduleTurn();
  }

  synchronized void removeSearch(HostSearch search) {
    if (waitingSearches.remove(search) != null) {
      scheduleTurn();
    }
  }

  /** Records a sign that the network works. If that ends an outage, the best hosts are dialed. */
  void recordPacket(long nowMicros) {
    if (silentSinceMicros != Long.MAX_VALUE) {
      endSilence(nowMicros);
    }
  }

  /**
   * Makes the waiting searches of the priority {@code HIGH} send their flights at once, and returns
   * whether there were any.
   */
  synchronized boolean resumePreferredSearches() {
    boolean resumed =
        waitingSearches
            .entrySet()
            .removeIf(
                entry -> {
                  boolean preferred = entry.getValue().priority() == DialPriority.HIGH;
                  if (preferred) {
                    environment.scheduler().execute(entry.getKey()::resume);
                  }
                  return preferred;
                });
    scheduleTurn();
    return resumed;
  }

  /**
   * Records that a host has asked for no attempt before {@code retryMicros}. If the others are
   * probably overloaded too, the searches below the priority {@code HIGH} wait for its outcome.
   */
  synchronized void recordOverload(long retryMicros, boolean fleetWide) {
    if (fleetWide || getNowMicros() - outageEndMicros < STORM_MICROS) {
      holdEndMicros = Math.max(holdEndMicros, retryMicros + HostSearch.MIN_ANSWER_TIMEOUT_MICROS);
      scheduleTurn();
    }
  }

  /** Gives a preferred host, which has answered or is about to, the time to serve this device. */
  synchronized void holdOtherSearches(long nowMicros) {
    holdEndMicros = Math.max(holdEndMicros, nowMicros + HEAD_START_MICROS);
    scheduleTurn();
  }

  /** Returns whether a search with {@code priority} may send only in its turns. */
  synchronized boolean isHeld(DialPriority priority) {
    return priority != DialPriority.HIGH && getNowMicros() < holdEndMicros;
  }

  /** Returns whether a search with {@code priority} may try the other protocol now. */
  synchronized boolean tryAcquireFallback(DialPriority priority) {
    long nowMicros = getNowMicros();
    boolean due =
        nowMicros - fallbackMicros
            >= (priority.isLow() || hasRecentAnswer()
                ? RARE_FALLBACK_INTERVAL_MICROS
                : FALLBACK_INTERVAL_MICROS);
    if (due) {
      fallbackMicros = nowMicros;
    }
    return due;
  }

  /** Returns whether a host has just sent a datagram, or a late answer. */
  synchronized boolean hasRecentAnswer() {
    return getNowMicros() - datagramMicros < ANSWER_MEMORY_MICROS || getQueueDelayMicros() > 0;
  }

  /** Records a datagram of any host. */
  synchronized void recordDatagram(long nowMicros) {
    datagramMicros = nowMicros;
  }

  /**
   * Records the answer to a turn. Each further one of a series slows the turns, because hosts that
   * answer them and no flight are dropping packets.
   */
  synchronized void recordPresence(long nowMicros) {
    presenceCount = nowMicros - presenceMicros < ANSWER_MEMORY_MICROS ? presenceCount + 1 : 1;
    presenceMicros = nowMicros;
    nextTurnMicros =
        Math.max(
            nextTurnMicros,
            nowMicros
                + (Math.min(presenceCount, MAX_BACKOFF_FACTOR) - 1) * TURN_MICROS
                + environment.random().nextInt((int) TURN_MICROS));
  }

  /** Returns whether the flights after several answered turns have had no answer. */
  synchronized boolean isBackingOff() {
    long nowMicros = getNowMicros();
    return getQueueDelayMicros() > 0
        || (presenceCount > 1 && nowMicros - presenceMicros < ANSWER_MEMORY_MICROS)
        || (failureRepeated && followsFailure(nowMicros));
  }

  /**
   * Records that a session with a host has become suspected. If that repeats, a congested network
   * probably drops the packets, which no host can see or refuse. New dials would sustain that.
   */
  synchronized void recordFailure(long nowMicros) {
    if (nowMicros - failureMicros < FAILURE_GAP_MICROS) {
      return;
    }
    failureRepeated = followsFailure(nowMicros);
    failureMicros = nowMicros;
    if (failureRepeated) {
      dialStartMicros =
          nowMicros
              + FAILURE_GAP_MICROS
              - environment.random().nextInt((int) FAILURE_GAP_MICROS / 2);
    }
  }

  /** Records a completed handshake, which ends the series of answered turns. */
  synchronized void recordSession() {
    presenceCount = 0;
    requestMicros = Long.MIN_VALUE / 2;
  }

  boolean followsFailure(long nowMicros) {
    return nowMicros - failureMicros < FAILURE_MEMORY_MICROS;
  }

  /** Returns before when a search with {@code priority} sends no attempt of its own. */
  synchronized long getHoldEndMicros(DialPriority priority, boolean dials) {
    long endMicros =
        Math.max(
            priority == DialPriority.HIGH ? Long.MIN_VALUE : holdEndMicros,
            dials ? dialStartMicros : Long.MIN_VALUE);
    return Math.max(endMicros, computeCongestedRetryMicros(requestMicros));
  }

  /** Returns the number of connections that the searches have started, with the caller's. */
  synchronized int countConnection() {
    return ++connectionCount;
  }

  /** Ends the silence, and returns whether it was an outage. */
  synchronized boolean recordAnswer(long nowMicros) {
    boolean endsOutage = silentSinceMicros <= nowMicros - OUTAGE_MICROS;
    if (endsOutage) {
      outageEndMicros = nowMicros;
      if (waitingSearches.values().stream()
          .anyMatch(each -> each.priority() == DialPriority.HIGH)) {
        holdOtherSearches(nowMicros);
      }
    }
    silentSinceMicros = Long.MAX_VALUE;
    return endsOutage;
  }

  private synchronized void endSilence(long nowMicros) {
    if (recordAnswer(nowMicros)) {
      resumePreferredSearches();
    }
  }

  private void runTurn() {
    long nowMicros = getNowMicros();
    for (Map.Entry<HostSearch, Waiting> entry : waitingSearches.entrySet()) {
      if (getDueMicros(entry.getValue()) <= nowMicros) {
        HostSearch search = entry.getKey();
        DialPriority priority = entry.getValue().priority();
        environment.scheduler().execute(search::takeTurn);
        int intervalMicros = (int) Math.min(TURN_MICROS, SWEEP_MICROS / waitingSearches.size());
        // With random phases, the first packets after a region's outage are evenly spread.
        nextTurnMicros =
            nowMicros + intervalMicros * 7L / 8 + environment.random().nextInt(intervalMicros / 4);
        addSearch(search, priority);
        return;
      }
    }
    scheduleTurn();
  }

  private void scheduleTurn() {
    long dueMicros = Long.MAX_VALUE;
    for (Waiting waiting : waitingSearches.values()) {
      dueMicros = Math.min(dueMicros, getDueMicros(waiting));
    }
    if (waitingSearches.isEmpty()) {
      silentSinceMicros = Long.MAX_VALUE;
    }
    turnTimer.moveTo(dueMicros);
  }

  private long getDueMicros(Waiting waiting) {
    long dueMicros = waiting.earliestTurnMicros();
    if (waiting.priority() != DialPriority.HIGH) {
      dueMicros =
          Math.max(dueMicros, Math.min(holdEndMicros, waiting.attemptMicros() + MAX_HOLD_MICROS));
    }
    return Math.max(
        Math.max(dueMicros, nextTurnMicros), computeCongestedRetryMicros(attemptMicros));
  }

  /** While answers are late, a device has one attempt in the queues of all hosts at a time. */
  private long computeCongestedRetryMicros(long previousMicros) {
    long delayMicros = getQueueDelayMicros();
    long intervalMicros = Math.min(TURN_MICROS + 3 * delayMicros, MAX_CONGESTED_INTERVAL_MICROS);
    return delayMicros == 0
        ? Long.MIN_VALUE
        : previousMicros + (long) (intervalMicros * (1 - jitterFraction));
  }

  private long getNowMicros() {
    return environment.clock().getMonotonicMicros();
  }
}
