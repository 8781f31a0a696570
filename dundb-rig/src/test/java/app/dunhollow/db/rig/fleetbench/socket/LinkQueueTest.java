package app.dunhollow.db.rig.fleetbench.socket;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LinkQueueTest {
  private static final int BYTES_PER_MILLI = 1_000 - 28;

  private final LinkQueue queue = new LinkQueue(8);

  @Test
  void fullQueueDropsDatagramsAndDelaysReliablePackets() {
    for (long millis = 1; millis <= 101; millis++) {
      assertThat(queue.queuePacket(0, BYTES_PER_MILLI, false)).isEqualTo(millis * 1_000_000);
    }

    assertThat(queue.queuePacket(0, BYTES_PER_MILLI, false)).isEqualTo(-1);
    assertThat(queue.queuePacket(0, BYTES_PER_MILLI, true)).isEqualTo(102_000_000);
    assertThat(queue.queuePacket(500_000_000, BYTES_PER_MILLI, false)).isEqualTo(1_000_000);
  }
}
