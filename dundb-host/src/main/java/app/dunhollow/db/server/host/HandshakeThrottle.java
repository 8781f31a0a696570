package app.dunhollow.db.server.host;

import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.transport.stream.HandshakeObserver;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Congestion control for handshakes. A queue or a loss in front of a host leaves its threads idle,
 * and shows only in handshakes that their initiators confirm late or never. While many are overdue,
 * each prompt confirmation admits two more, as in TCP's slow start. So the rate falls to its
 * guaranteed minimum only if more than half are late. See journal/handshake-throttle.md.
 * Thread-safe.
 */
final class HandshakeThrottle {
  /** Shorter than the time after which a device repeats its dial. */
  static final long OVERDUE_MILLIS = 400;

  static final int MAX_OVERDUE_PER_CORE = 64;

  /** Joins have this rate, and all other dials together have it again. */
  static final int MIN_HANDSHAKES_PER_CORE_SECOND = 50;

  private static final int CREDITS_PER_CONFIRMATION = 2;

  /** With a lower share of prompt confirmations, a new session is probably abandoned already. */
  private static final double MIN_PROMPT_SHARE = 0.25;

  private static final double AVERAGED_HANDSHAKE_COUNT = 64;

  private final Clock clock;
  private final int maxOverdueCount;
  private final RateLimit minJoinRate;
  private final RateLimit minOtherRate;

  /** The handshakes of the last {@link #OVERDUE_MILLIS}, oldest first. */
  private final Queue<Handshake> recentHandshakes = new ArrayDeque<>();

  private int overdueCount;
  private int creditCount;
  private double promptShare = 1;
  private volatile boolean expectsAbandonment;

  HandshakeThrottle(Clock clock, int coreCount) {
    this.clock = clock;
    maxOverdueCount = MAX_OVERDUE_PER_CORE * coreCount;
    minJoinRate = new RateLimit(clock, MIN_HANDSHAKES_PER_CORE_SECOND * coreCount);
    minOtherRate = new RateLimit(clock, MIN_HANDSHAKES_PER_CORE_SECOND * coreCount);
  }

  /** Returns whether a handshake of {@code workClass} may start. */
  synchronized boolean tryAcquire(WorkClass workClass) {
    if (workClass == WorkClass.FLEET
        || !isCongested()
        || (workClass == WorkClass.JOIN ? minJoinRate : minOtherRate).tryAcquire()) {
      return true;
    }
    // The other classes leave the last credits to joins.
    if (creditCount <= (workClass == WorkClass.JOIN ? 0 : maxOverdueCount / 8)) {
      return false;
    }
    creditCount--;
    return true;
  }

  private boolean isCongested() {
    return countOverdue() >= maxOverdueCount;
  }

  /** Returns whether a stream should start only after the confirmation of its handshake. */
  boolean expectsAbandonment() {
    return expectsAbandonment;
  }

  synchronized int countOverdue() {
    long limitMillis = clock.getMonotonicMillis() - OVERDUE_MILLIS;
    while (!recentHandshakes.isEmpty() && recentHandshakes.element().startMillis <= limitMillis) {
      recentHandshakes.remove().markOverdue();
    }
    boolean expected = overdueCount >= maxOverdueCount && promptShare < MIN_PROMPT_SHARE;
    if (expectsAbandonment != expected) {
      expectsAbandonment = expected;
    }
    return overdueCount;
  }

  /** Records a computed handshake, and returns the receiver of its outcome. */
  synchronized HandshakeObserver recordHandshake() {
    countOverdue();
    Handshake handshake = new Handshake();
    recentHandshakes.add(handshake);
    return handshake;
  }

  private void recordOutcome(boolean prompt) {
    promptShare += ((prompt ? 1 : 0) - promptShare) / AVERAGED_HANDSHAKE_COUNT;
  }

  private final class Handshake implements HandshakeObserver {
    final long startMillis = clock.getMonotonicMillis();

    /**
     * Only an authorized peer counts, or any stranger could throttle the host. A stream that awaits
     * the confirmation cannot be authorized before it.
     */
    private boolean trusted = expectsAbandonment;

    private boolean overdue;
    private boolean ended;
    private boolean counted;

    @Override
    public void onAuthorized() {
      synchronized (HandshakeThrottle.this) {
        trusted = true;
        updateCount();
      }
    }

    @Override
    public void onConfirmed() {
      synchronized (HandshakeThrottle.this) {
        if (!ended && clock.getMonotonicMillis() < startMillis + OVERDUE_MILLIS) {
          creditCount = Math.min(creditCount + CREDITS_PER_CONFIRMATION, maxOverdueCount);
          recordOutcome(true);
        }
        onClose();
      }
    }

    @Override
    public void onClose() {
      synchronized (HandshakeThrottle.this) {
        countOverdue();
        ended = true;
        updateCount();
      }
    }

    void markOverdue() {
      overdue = true;
      updateCount();
    }

    private void updateCount() {
      if (counted != (trusted && overdue && !ended)) {
        counted = !counted;
        overdueCount += counted ? 1 : -1;
        if (counted) {
          recordOutcome(false);
        }
      }
    }
  }
}
