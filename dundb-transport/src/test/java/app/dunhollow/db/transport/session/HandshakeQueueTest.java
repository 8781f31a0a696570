package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.VirtualScheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
  private final VirtualScheduler clock = new VirtualScheduler();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<String> events = new ArrayList<>();
  private final HandshakeQueue queue =
      new HandshakeQueue(tasks::add, clock, 2 * HandshakeQueue.HANDSHAKE_COST_BYTES);

  @Test
  void refusesTheOldestAboveItsCapacityAndRecovers() {
    List.of("a", "b", "c").forEach(this::addHandshake);

    runTasks();

    List.of("d", "e").forEach(this::addHandshake);
    runTasks();

    assertThat(events).containsExactly("refused a", "b", "c", "d", "e");
  }

  @Test
  void servesTheNewestFirstOnceTheOldestHasWaitedTooLong() {
    addHandshake("old");
    clock.advanceTime(HandshakeQueue.OVERLOAD_WAIT_MILLIS + 1);
    addHandshake("new");
    runTasks();

    assertThat(events).containsExactly("new", "old");
  }

  private void addHandshake(String name) {
    queue.addHandshake(0, () -> events.add(name), () -> events.add("refused " + name));
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
