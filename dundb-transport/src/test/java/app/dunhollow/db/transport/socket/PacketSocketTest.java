package app.dunhollow.db.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.transport.packet.PacketChannel;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The limits on the connections of a relay, host or device. */
class PacketSocketTest {
  private final EmbeddedServer server = new EmbeddedServer();

  @AfterEach
  void closeServer() {
    server.close();
  }

  @Test
  void unauthenticatedSocketsShareBoundedMemoryAndTime() {
    List<EmbeddedChannel> clients = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      clients.add(server.connectClient());
      clients.get(index).writeInbound(Unpooled.buffer().writeInt(65_000).writeZero(60_000));
      server.runTasks();
    }
    assertThat(clients.stream().filter(EmbeddedChannel::isOpen).count() * 60_000)
        .isLessThan(EmbeddedServer.LIMIT_BYTES);

    EmbeddedChannel newest = clients.get(39);
    newest.advanceTimeBy(AdmissionGuard.TIMEOUT_MILLIS - 1, TimeUnit.MILLISECONDS);
    server.runTasks();
    assertThat(newest.isOpen()).isTrue();
    newest.advanceTimeBy(1, TimeUnit.MILLISECONDS);
    server.runTasks();
    assertThat(newest.isOpen()).isFalse();
  }

  @Test
  void authenticationLiftsTheLimitWithinOneRead() {
    server.onPacket = PacketChannel::markAuthenticated;
    EmbeddedChannel client = server.connectClient();

    client.writeInbound(
        Stream.generate(() -> Unpooled.buffer().writeInt(5_000).writeZero(5_000))
            .limit(100)
            .toArray());

    assertThat(client.isOpen()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "AAAAAQcAAAABBw==, 2, true",
    "'', 0, true",
    "not Base64, 0, false",
    "/////w==, 0, false"
  })
  void readsThePacketsInAWebSocketUpgrade(String header, int expectedCount, boolean staysOpen) {
    List<PacketChannel> sources = new ArrayList<>();
    server.onPacket = sources::add;
    EmbeddedChannel client = server.connectClient();
    String request =
        SocketFuzzTest.UPGRADE_REQUEST + "\r\nDundb-Early-Data: " + header + "\r\n\r\n";

    client.writeInbound(Unpooled.copiedBuffer(request, StandardCharsets.US_ASCII));
    server.runTasks();

    assertThat(sources).hasSize(expectedCount);
    assertThat(client.isOpen()).isEqualTo(staysOpen);
  }

  @Test
  void closesAtTheHeaderOfAnOversizedPacket() {
    EmbeddedChannel client = server.connectClient();

    client.writeInbound(Unpooled.buffer().writeInt(PacketChannel.MAX_PACKET_BYTES + 1));

    assertThat(client.isOpen()).isFalse();
  }

  @Test
  void stalledReaderMakesItsConnectionUnwritableAndOccupiesBoundedMemory() {
    EmbeddedChannel client = floodStalledClient(1_000);
    AtomicBoolean notified = new AtomicBoolean();
    assertThat(server.sockets.get(0).isWritable(() -> notified.set(true))).isFalse();
    assertThat(server.sendBudget.getTotalBytes()).isBetween(12L << 20, 13L << 20);

    client.pipeline().removeFirst();
    client.flush();
    server.runTasks();

    assertThat(notified).isTrue();
  }

  @Test
  void bufferLimitEvictsTheConnectionThatStalledFirst() {
    assertThat(List.of(floodStalledClient(160), floodStalledClient(160)))
        .map(EmbeddedChannel::isOpen)
        .containsExactly(false, true);
  }

  private EmbeddedChannel floodStalledClient(int packetCount) {
    EmbeddedChannel client = server.connectClient();
    client
        .pipeline()
        .addFirst(
            new ChannelDuplexHandler() {
              @Override
              public void flush(ChannelHandlerContext context) {}
            });
    Collections.nCopies(packetCount, new byte[60_000])
        .forEach(server.sockets.get(server.sockets.size() - 1)::sendPacket);
    server.runTasks();
    return client;
  }
}
