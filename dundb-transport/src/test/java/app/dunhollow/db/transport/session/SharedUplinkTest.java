package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A device sends to several peers at once, each of whose trains measures 1 Mbit/s. */
class SharedUplinkTest extends SlowLinkFixture {
  private static final int BYTES_PER_SECOND = 125_000;
  private static final int PEER_COUNT = 6;
  private static final int TRANSFER_BYTES = 600_000;

  private final List<TestPeer> peers = Stream.generate(this::addPeer).limit(PEER_COUNT).toList();

  @Test
  void transfersWithSeparateBottlenecksDoNotDivideTheirRates() {
    peers.forEach(
        peer -> getLink(server, peer).getBottleneck().setBytesPerSecond(BYTES_PER_SECOND));

    assertThat(runTransfers()).isLessThan(computeBudgetMillis(TRANSFER_BYTES));
  }

  @Test
  void transfersOnOneBottleneckDoNotOverflowItsQueue() {
    server.transport.getUplink().setBytesPerSecond(BYTES_PER_SECOND);
    server.transport.getUplink().setQueueMillis(1_800);

    assertThat(runTransfers()).isLessThan(computeBudgetMillis(PEER_COUNT * TRANSFER_BYTES));
    assertThat(peers.stream().mapToLong(peer -> getLink(server, peer).getByteCount()).sum())
        .isLessThan(PEER_COUNT * TRANSFER_BYTES * 5 / 4);
  }

  private long runTransfers() {
    serve(generateBytes(TRANSFER_BYTES));
    List<RecordedStream> streams = peers.stream().map(this::request).toList();
    return waitUntil(
        () -> streams.stream().allMatch(stream -> stream.receivedBytes == TRANSFER_BYTES), 600_000);
  }

  private static long computeBudgetMillis(long byteCount) {
    return 2 * ROUND_TRIP_MILLIS + 1_500 * byteCount / BYTES_PER_SECOND;
  }
}
