package app.dunhollow.db.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.socket.EmbeddedServer.Client;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits on the connections of a relay, host or device. */
class PacketSocketTest {
  private final EmbeddedServer server = new EmbeddedServer();

  @AfterEach
  void closeServer() {
    server.close();
  }

  @Test
  void unauthenticatedSocketsShareBoundedMemoryAndTime() {
    List<Client> clients = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      clients.add(server.connectClient());
      clients.get(index).sendPacketStart(65_000, 60_000);
      server.runTasks();
    }
    assertThat(clients.stream().filter(client -> client.open).count() * 60_000)
        .isLessThan(EmbeddedServer.LIMIT_BYTES);

    server.scheduler.advanceTime(AcceptedStream.TIMEOUT_MILLIS - 1);
    assertThat(clients.get(39).open).isTrue();
    server.scheduler.advanceTime(1);
    assertThat(clients.get(39).open).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyAuthenticationLiftsTheLimitAndDoesSoAtOnce(boolean authenticated) {
    server.onPacket = authenticated ? PacketChannel::markAuthenticated : channel -> {};
    Client client = server.connectClient();

    for (int count = 0; count < 100; count++) {
      client.sendPacketStart(5_000, 5_000);
    }

    assertThat(client.open).isEqualTo(authenticated);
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
    Client client = server.connectClient();

    client.sendBytes(createUpgrade(header));
    server.runTasks();

    assertThat(sources).hasSize(expectedCount);
    assertThat(client.open).isEqualTo(staysOpen);
  }

  @Test
  void clientsOfAReverseProxyAreSeparateHostsThatEqualNoAddress() {
    List<Object> hosts = new ArrayList<>();
    server.onPacket = channel -> hosts.add(channel.getRemoteHost());

    for (String client : List.of("192.0.2.7", "192.0.2.8", "192.0.2.7", "client")) {
      server.connectClient().sendBytes(createUpgrade("AAAAAQc=\r\nx-forwarded-for: " + client));
    }
    server.connectClient().sendBytes(createUpgrade("AAAAAQc="));
    server.runTasks();

    assertThat(hosts.stream().map(hosts::indexOf)).containsExactly(0, 1, 0, 3, 4);
    assertThat(hosts.get(4)).isEqualTo("client");
  }

  @Test
  void answersNoWebSocketPingWhileTheClientDoesNotRead() {
    byte[] ping = {(byte) 0x89, (byte) 0x80, 0, 0, 0, 0};
    Client client = server.connectClient();
    client.sendBytes(createUpgrade(""));
    long upgradeBytes = client.writtenBytes;
    client.reading = false;

    Collections.nCopies(100, ping).forEach(client::sendBytes);

    assertThat(client.writtenBytes - upgradeBytes).isEqualTo(2);
  }

  @Test
  void closesAtTheHeaderOfAnOversizedPacket() {
    Client client = server.connectClient();

    client.sendPacketStart(PacketChannel.MAX_PACKET_BYTES + 1, 0);

    assertThat(client.open).isFalse();
  }

  @Test
  void stalledReaderMakesItsConnectionUnwritableAndOccupiesBoundedMemory() {
    Client client = floodStalledClient(1_000);
    AtomicBoolean notified = new AtomicBoolean();

    assertThat(client.socket.isWritable(() -> notified.set(true))).isFalse();
    assertThat(server.sendBudget.getTotalBytes()).isBetween(12L << 20, 13L << 20);
    client.resumeReading();
    assertThat(notified).isTrue();
    assertThat(server.sendBudget.getTotalBytes()).isZero();
  }

  @Test
  void bufferLimitEvictsTheConnectionThatStalledFirst() {
    assertThat(List.of(floodStalledClient(160), floodStalledClient(160)))
        .map(client -> client.open)
        .containsExactly(false, true);
  }

  @Test
  void closeDeliversTheQueuedPacketsUnlessTheReaderStaysStalled() {
    List<Client> clients = List.of(floodStalledClient(3), floodStalledClient(3));
    clients.forEach(client -> client.socket.markAuthenticated());
    clients.forEach(client -> client.socket.close());
    server.runTasks();

    clients.get(0).resumeReading();
    assertThat(clients.get(0).writtenBytes).isEqualTo(3 * 60_004);
    assertThat(clients).map(client -> client.open).containsExactly(false, true);
    server.scheduler.advanceTime(10_000);
    assertThat(clients.get(1).open).isFalse();
  }

  private static byte[] createUpgrade(String earlyData) {
    return (SocketFuzzTest.UPGRADE_REQUEST + "\r\nDundb-Early-Data: " + earlyData + "\r\n\r\n")
        .getBytes(StandardCharsets.US_ASCII);
  }

  private Client floodStalledClient(int packetCount) {
    Client client = server.connectClient();
    client.reading = false;
    Collections.nCopies(packetCount, new byte[60_000]).forEach(client.socket::sendPacket);
    server.runTasks();
    return client;
  }
}
