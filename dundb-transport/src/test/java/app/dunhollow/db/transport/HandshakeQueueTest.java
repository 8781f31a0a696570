package app.dunhollow.db.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
  @Test
  void refusesAboveItsCapacityAndRecovers() {
    Queue<Runnable> tasks = new ArrayDeque<>();
    HandshakeQueue queue = new HandshakeQueue(tasks::add, 2 * HandshakeQueue.HANDSHAKE_COST_BYTES);

    assertThat(queue.offerHandshake(1, () -> {})).isTrue();
    assertThat(queue.offerHandshake(1, () -> {})).isFalse();
    tasks.remove().run();
    assertThat(queue.offerHandshake(1, () -> {})).isTrue();
  }
}
