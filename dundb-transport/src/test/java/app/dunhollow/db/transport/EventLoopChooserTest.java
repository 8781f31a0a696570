package app.dunhollow.db.transport;

import static app.dunhollow.db.transport.EventLoopChooser.MAX_CONSECUTIVE_SOCKETS;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.VirtualScheduler;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.EventExecutor;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EventLoopChooserTest {
  private static final int LOOP_COUNT = 8;

  private final VirtualScheduler clock = new VirtualScheduler();
  private final EventLoopChooser chooser =
      new EventLoopChooser(
          Stream.<EventExecutor>generate(DefaultEventExecutor::new).limit(LOOP_COUNT).toList(),
          clock);

  @Test
  void onlySocketsAtALowRateShareALoop() {
    assertThat(chooseLoops(20, 0)).hasSize(1);
    clock.advanceTime(1_000);
    assertThat(chooseLoops(MAX_CONSECUTIVE_SOCKETS, 100)).hasSize(2);
    chooseLoops(100, 1);
    assertThat(chooseLoops(LOOP_COUNT, 1)).hasSize(LOOP_COUNT);
  }

  private Set<EventExecutor> chooseLoops(int socketCount, long intervalMillis) {
    Set<EventExecutor> loops = new HashSet<>();
    for (int index = 0; index < socketCount; index++) {
      clock.advanceTime(intervalMillis);
      loops.add(chooser.next());
    }
    return loops;
  }
}
