package app.dunhollow.db.transport.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddressQueueTest {
  /** Each network thread reads the clock once for a batch of packets. */
  @ParameterizedTest
  @ValueSource(longs = {1_000_000, -1_000_000})
  void interleavedBatchesAreCreditedOncePerInterval(long startMicros) {
    AddressQueue queue = new AddressQueue("school", true);
    AddressQueue.Transfer first = queue.addTransfer();
    AddressQueue.Transfer second = queue.addTransfer();
    assertThat(first.getSendMicros(startMicros, startMicros)).isEqualTo(startMicros);
    first.recordSent(100_000, startMicros);
    second.recordSent(100_000, startMicros);

    for (int index = 0; index < 50; index++) {
      assertThat(first.getSendMicros(startMicros, startMicros)).isEqualTo(startMicros);
      assertThat(second.getSendMicros(startMicros, startMicros + 1_000))
          .isGreaterThan(startMicros + 1_000);
    }

    assertThat(second.getSendMicros(startMicros, startMicros + 10_000))
        .isEqualTo(startMicros + 10_000);
  }
}
