package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.transport.packet.PacketChannel;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Large transfers with UDP blocked. */
class ParallelConnectionTest extends SlowLinkFixture {
  private static final int CONNECTION_COUNT = 24;
  private static final int MAX_CONTROL_PACKET_BYTES = 1_000;

  private final ByteString content = generateBytes(4 * MEBIBYTE);
  private final Set<PacketChannel> dataChannels = new HashSet<>();
  private PacketChannel latestChannel;

  ParallelConnectionTest() {
    getLink(client, server).blockDatagramsAfter(0);
    getLink(server, client).getBottleneck().setBytesPerSecond(250_000);
    serve(content);
    recordDataChannels();
  }

  @Test
  void largeTransferOpensConnectionsAndClosesThemAfterward() {
    RecordedStream stream = client.open(server);

    waitForContent(stream);
    assertThat(dataChannels).hasSize(CONNECTION_COUNT);

    scheduler.advanceTime(8_000);
    assertThat(client.transport.getSocketCount()).isOne();
    assertThat(stream.closeReason).isNull();
  }

  @Test
  void slowLinkKeepsTheConnectionsOfTheDial() {
    getLink(server, client).getBottleneck().setBytesPerSecond(20_000);

    waitForContent(client.open(server));

    assertThat(dataChannels).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void connectionsThatOpenBeforeTheHandshakeEndsCarryData() {
    RecordedStream stream = request(client);

    delayPackets(2 * ROUND_TRIP_MILLIS + 500);
    waitUntil(() -> dataChannels.size() >= CONNECTION_COUNT, 2 * ROUND_TRIP_MILLIS);

    waitForContent(stream);
  }

  private void waitForContent(RecordedStream stream) {
    waitUntil(() -> stream.receivedBytes == content.size(), 600_000);
    assertThat(stream.getReceived().equals(content)).as("equal content").isTrue();
  }

  /** Delivers the client's packets of the next {@code millis} at the end of that time. */
  private void delayPackets(long millis) {
    List<Runnable> deliveries = new ArrayList<>();
    client.packets.interceptor =
        (packet, delivery) -> deliveries.add(() -> delivery.accept(packet));
    scheduler.advanceTime(millis);
    deliveries.forEach(Runnable::run);
    recordDataChannels();
  }

  private void recordDataChannels() {
    client.packets.firewall =
        channel -> {
          latestChannel = channel;
          return true;
        };
    client.packets.interceptor =
        (packet, delivery) -> {
          if (packet.length > MAX_CONTROL_PACKET_BYTES) {
            dataChannels.add(latestChannel);
          }
          delivery.accept(packet);
        };
  }
}
