package app.dunhollow.db.transport.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.runtime.VirtualScheduler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class EventLoopGroupTest {
  private static final int LOOP_COUNT = 8;

  private final VirtualScheduler clock = new VirtualScheduler();
  private final EventLoopGroup group = new EventLoopGroup(LOOP_COUNT, clock);

  @AfterEach
  void stopLoops() {
    group.stop();
  }

  @Test
  void onlySocketsAtALowRateShareALoop() {
    assertThat(selectLoops(20, 0)).hasSize(1);
    clock.advanceTime(1_000);
    assertThat(selectLoops(EventLoopGroup.MAX_CONSECUTIVE_SOCKETS, 100)).hasSize(2);

    selectLoops(100, 1);

    assertThat(selectLoops(LOOP_COUNT, 1)).hasSize(LOOP_COUNT);
  }

  @Test
  void tasksOfABatchRunOnItsThreadAfterIt() {
    List<Object> events = new ArrayList<>();

    group.runBatch(
        () -> {
          group.execute(() -> group.execute(() -> events.add(Thread.currentThread())));
          events.add("work");
        });

    assertThat(events).containsExactly("work", Thread.currentThread());
  }

  @Test
  void tasksOfAFailedBatchRunOnALoop() throws Exception {
    CompletableFuture<EventLoop> loop = new CompletableFuture<>();
    Runnable work =
        () -> {
          group.execute(() -> loop.complete(EventLoop.findCurrent()));
          throw new IllegalStateException("Expected by the test");
        };

    assertThatThrownBy(() -> group.runBatch(work)).isInstanceOf(IllegalStateException.class);

    assertThat(loop.get(30, TimeUnit.SECONDS)).isNotNull();
  }

  private Set<EventLoop> selectLoops(int socketCount, long intervalMillis) {
    Set<EventLoop> loops = new HashSet<>();
    for (int index = 0; index < socketCount; index++) {
      clock.advanceTime(intervalMillis);
      loops.add(group.selectSocketLoop());
    }
    return loops;
  }
}
