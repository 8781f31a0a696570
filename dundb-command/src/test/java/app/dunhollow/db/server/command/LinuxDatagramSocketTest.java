package app.dunhollow.db.server.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.transport.TransportThreads;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import app.dunhollow.db.transport.socket.BufferBudget;
import app.dunhollow.db.transport.socket.Datagram;
import app.dunhollow.db.transport.socket.NativeDatagramSocket;
import app.dunhollow.db.transport.socket.SocketServer;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(
    value = OS.LINUX,
    architectures = {"amd64", "aarch64"})
@SuppressWarnings("AddressSelection") // Only literals.
class LinuxDatagramSocketTest {
  private final TransportThreads threads = TransportThreads.acquire();
  private final List<byte[]> answers = new ArrayList<>();

  @AfterEach
  void restorePortableSockets() {
    threads.release();
    NativeDatagramSocket.installFactory(null);
  }

  /** The kernel would answer a datagram to 127.0.0.2 from 127.0.0.1. */
  @ParameterizedTest
  @CsvSource({
    "127.0.0.1, 127.0.0.1, 1",
    "127.0.0.1, 127.0.0.1, " + NativeDatagramSocket.MAX_SEND_COUNT,
    "[::1], ::1, 3",
    "0.0.0.0, 127.0.0.2, 1",
    "0.0.0.0, 127.0.0.3, 60",
    "0.0.0.0, ::1, 3"
  })
  void eachAnswerArrivesAsOneDatagramFromTheDialedAddress(
      String listenHost, String dialedHost, int packetCount) throws Exception {
    InetAddress dialed = InetAddress.getByName(dialedHost);
    assumeTrue(
        dialed instanceof Inet4Address || NetworkInterface.getByInetAddress(dialed) != null,
        "no interface has " + dialedHost);
    Random random = new Random(1);
    while (answers.size() < packetCount) {
      answers.add(new byte[answers.size() == packetCount - 1 ? 700 : 1_232]);
    }
    answers.forEach(random::nextBytes);

    try (SocketServer server = startEchoServer(listenHost);
        DatagramSocket client = new DatagramSocket()) {
      InetSocketAddress target = new InetSocketAddress(dialed, server.getSocketAddress().getPort());
      client.setSoTimeout(10_000);
      for (byte[] request : List.of(new byte[] {7}, answers.get(0))) {
        client.send(new DatagramPacket(request, request.length, target));

        assertThat(receivePacket(client, target)).isEqualTo(request);
        for (byte[] expected : answers) {
          assertThat(receivePacket(client, target)).isEqualTo(expected);
        }
      }
    }
  }

  @Test
  @Timeout(value = 10, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void selectorDiscardsADatagramOrSuppliesItsArray() throws Exception {
    try (DatagramChannel channel =
            DatagramChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        DatagramSocket client = new DatagramSocket()) {
      channel.configureBlocking(false);
      NativeDatagramSocket socket = LinuxDatagramSocket.wrapSocket(channel);
      for (byte[] packet : List.of(new byte[] {1, 5}, new byte[] {2, 6, 7})) {
        client.send(new DatagramPacket(packet, packet.length, channel.getLocalAddress()));
      }
      byte[] supplied = new byte[3];

      List<Datagram> datagrams = List.of();
      while (datagrams.isEmpty()) {
        datagrams =
            socket.receiveDatagrams(
                (source, destination, firstByte, byteCount) ->
                    firstByte == 2 && byteCount == 3 ? supplied : null);
      }

      assertThat(datagrams).hasSize(1);
      assertThat(datagrams.get(0).packet()).isSameAs(supplied).containsExactly(2, 6, 7);
    }
  }

  private static byte[] receivePacket(DatagramSocket client, InetSocketAddress expectedSource)
      throws IOException {
    DatagramPacket datagram = new DatagramPacket(new byte[2_000], 2_000);
    client.receive(datagram);
    assertThat(datagram.getSocketAddress()).isEqualTo(expectedSource);
    return Arrays.copyOf(datagram.getData(), datagram.getLength());
  }

  /** The server answers each packet with a copy, followed by {@link #answers}. */
  private SocketServer startEchoServer(String host) {
    LinuxDatagramSocket.install();
    return new SocketServer(
        Address.parse(host + ":0"),
        threads.getEventLoops(),
        new SocketServer.Options(1_000, BufferBudget.forSendBuffers(), false),
        new PacketListener() {
          @Override
          public void onPacket(PacketChannel channel, byte[] packet) {
            channel.sendPacket(packet);
            channel.sendPackets(answers);
          }

          @Override
          public void onClose(PacketChannel channel, String reason) {}
        });
  }
}
