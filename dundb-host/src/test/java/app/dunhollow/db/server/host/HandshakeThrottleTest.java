package app.dunhollow.db.server.host;

import static app.dunhollow.db.server.host.HandshakeThrottle.MIN_HANDSHAKES_PER_CORE_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.transport.stream.HandshakeObserver;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The throttle of one core, in front of dials whose outcomes are modelled. */
class HandshakeThrottleTest {
  private static final int ROUND_TRIP_MILLIS = 100;
  private static final int CONFIRMATION_TIMEOUT_MILLIS = 6_000;

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final Random random = new Random(1);
  private final HandshakeThrottle throttle = new HandshakeThrottle(scheduler, 1);

  @Test
  void unconfirmedHandshakesReduceTheRateToItsMinimumUntilConfirmationsReturn() {
    offerDials(2_000, 0, true);

    assertThat(offerDials(10_000, 0, true)).isEqualTo(10 * MIN_HANDSHAKES_PER_CORE_SECOND);
    assertThat(throttle.expectsAbandonment()).isTrue();
    assertThat(throttle.tryAcquire(WorkClass.JOIN)).isTrue();
    assertThat(throttle.tryAcquire(WorkClass.FLEET)).isTrue();

    offerDials(1_000, 1, true);
    assertThat(offerDials(1_000, 1, true)).isEqualTo(1_000);
    assertThat(throttle.expectsAbandonment()).isFalse();
  }

  @Test
  void thirdOfTheHandshakesMayStayUnconfirmed() {
    assertThat(offerDials(20_000, 0.67, true)).isEqualTo(20_000);
    assertThat(throttle.expectsAbandonment()).isFalse();
  }

  @Test
  void strangersCannotStartTheThrottle() {
    assertThat(offerDials(10_000, 0, false)).isEqualTo(10_000);
    assertThat(throttle.countOverdue()).isZero();
  }

  /** Offers one dial per millisecond, and returns the number that was admitted. */
  private int offerDials(int millis, double confirmedShare, boolean authorized) {
    int admittedCount = 0;
    for (int step = 0; step < millis; step++) {
      if (throttle.tryAcquire(WorkClass.RECONNECT)) {
        admittedCount++;
        HandshakeObserver observer = throttle.recordHandshake();
        if (authorized && !throttle.expectsAbandonment()) {
          observer.onAuthorized();
        }
        if (random.nextDouble() < confirmedShare) {
          scheduler.schedule(ROUND_TRIP_MILLIS, observer::onConfirmed);
        } else {
          scheduler.schedule(CONFIRMATION_TIMEOUT_MILLIS, observer::onClose);
        }
      }
      scheduler.advanceTime(1);
    }
    return admittedCount;
  }
}
