package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.transport.virtual.VirtualLink;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The detection of a small MTU, and its end. */
class DatagramSizeTest extends SessionFixture {
  private static final ByteString CONTENT = Bytes.wrap(new byte[50_000]);

  private final VirtualLink downlink = getLink(server, client);
  private int maxPacketBytes;

  DatagramSizeTest() {
    super(1);
    serve(CONTENT);
    client.packets.interceptor =
        (packet, delivery) -> {
          maxPacketBytes = Math.max(maxPacketBytes, packet.length);
          delivery.accept(packet);
        };
  }

  @Test
  void overloadedLinkIsNoBlackHole() {
    server.network.followPeerModes();
    server.transport.getUplink().setBytesPerSecond(312_500);
    server.transport.getUplink().setQueueMillis(100);
    List<RecordedStream> streams = new ArrayList<>();
    for (int index = 0; index < 150; index++) {
      TestPeer peer = addPeer();
      peer.transport.setPublicHost("school");
      virtualNetwork.setDelayMillis(peer.transport, server.transport, 50 + random.nextInt(850));
      streams.add(request(peer));
    }

    scheduler.advanceTime(60_000);

    assertThat(streams).map(stream -> stream.closeReason).containsOnlyNulls();
  }

  /**
   * A queue that counts bytes has room for a small datagram long before it has any for a large one.
   */
  @Test
  void lossOfAllLargeDatagramsBehindAQueueIsNoBlackHole() {
    client.packets.blocksConnections = true;
    RecordedStream opened = client.open(server);
    waitUntil(() -> opened.receivedBytes == CONTENT.size(), 5_000);
    downlink.setDelayMillis(downlink.getDelayMillis() + 200);
    for (int count = 0; count < 20; count++) {
      server.accepted.get(0).stream.sendMessage(Bytes.wrap(new byte[1]));
      scheduler.advanceTime(100);
    }
    downlink.setMaxDatagramBytes(600);

    server.accepted.get(0).stream.sendMessage(CONTENT);
    scheduler.advanceTime(12_000);
    downlink.setMaxDatagramBytes(Integer.MAX_VALUE);

    waitUntil(() -> opened.isClosed() || opened.receivedBytes > 2L * CONTENT.size(), 30_000);
    assertThat(opened.closeReason).isNull();
  }

  @Test
  void datagramsGrowAgainOnceThePathCarriesThem() {
    downlink.setMaxDatagramBytes(600);
    waitUntil(client.open(server)::isClosed, 10_000);
    RecordedStream opened = client.open(server);
    waitUntil(() -> opened.receivedBytes == CONTENT.size(), 5_000);
    downlink.setMaxDatagramBytes(Integer.MAX_VALUE);
    scheduler.advanceTime(5_000);
    server.accepted.get(1).stream.sendMessage(CONTENT);
    waitUntil(() -> opened.receivedBytes == 2L * CONTENT.size(), 5_000);
    scheduler.advanceTime(1_000);
    maxPacketBytes = 0;

    server.accepted.get(1).stream.sendMessage(CONTENT);
    scheduler.advanceTime(1_000);

    assertThat(maxPacketBytes).isGreaterThan(1_100);
  }
}
