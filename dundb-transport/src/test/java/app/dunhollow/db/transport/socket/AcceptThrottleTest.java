package app.dunhollow.db.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.VirtualScheduler;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class AcceptThrottleTest {
  private final AtomicInteger queueDepth =
      new AtomicInteger(AcceptThrottle.MAX_QUEUE_DEPTH_PER_CORE);
  private final AcceptThrottle throttle = new AcceptThrottle(queueDepth::get, 1);
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final AtomicInteger resumeCount = new AtomicInteger();

  @Test
  void pausesAboveTheQueueLimitUntilTheQueueDrains() {
    throttle.runWhenReady(scheduler, resumeCount::incrementAndGet);
    assertThat(resumeCount).hasValue(1);

    queueDepth.incrementAndGet();
    throttle.runWhenReady(scheduler, resumeCount::incrementAndGet);
    scheduler.advanceTime(10);
    assertThat(resumeCount).hasValue(1);

    queueDepth.decrementAndGet();
    scheduler.advanceTime(1);
    assertThat(resumeCount).hasValue(2);
  }

  @Test
  void queueThatStaysFullDoesNotStarveNewConnections() {
    queueDepth.incrementAndGet();
    throttle.runWhenReady(scheduler, resumeCount::incrementAndGet);

    scheduler.advanceTime(AcceptThrottle.MAX_PAUSE_CORE_MILLIS - 1);
    assertThat(resumeCount).hasValue(0);
    scheduler.advanceTime(1);
    assertThat(resumeCount).hasValue(1);
  }
}
