package app.dunhollow.db.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class AcceptThrottleTest {
  private final AtomicInteger queueDepth =
      new AtomicInteger(AcceptThrottle.MAX_QUEUE_DEPTH_PER_CORE);
  private final EmbeddedChannel listener =
      new EmbeddedChannel(new AcceptThrottle(queueDepth::get, 1));

  AcceptThrottleTest() {
    listener.freezeTime();
  }

  @Test
  void pausesAboveTheQueueLimitUntilTheQueueDrains() {
    listener.flushInbound();
    assertThat(listener.config().isAutoRead()).isTrue();

    queueDepth.incrementAndGet();
    listener.flushInbound();
    advanceTime(10);
    assertThat(listener.config().isAutoRead()).isFalse();

    queueDepth.decrementAndGet();
    advanceTime(1);
    assertThat(listener.config().isAutoRead()).isTrue();
  }

  @Test
  void queueThatStaysFullDoesNotStarveNewConnections() {
    queueDepth.incrementAndGet();
    listener.flushInbound();

    advanceTime(AcceptThrottle.MAX_PAUSE_CORE_MILLIS - 1);
    assertThat(listener.config().isAutoRead()).isFalse();
    advanceTime(1);
    assertThat(listener.config().isAutoRead()).isTrue();
  }

  private void advanceTime(int millis) {
    for (int step = 0; step < millis; step++) {
      listener.advanceTimeBy(1, TimeUnit.MILLISECONDS);
      listener.runScheduledPendingTasks();
    }
  }
}
