package app.dunhollow.db.server.host;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import app.dunhollow.db.transport.socket.SegmentationOffload;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(
    value = OS.LINUX,
    architectures = {"amd64", "aarch64"})
class LinuxSegmentationOffloadTest {
  @ParameterizedTest
  @CsvSource({"127.0.0.1, 1", "127.0.0.1, " + SegmentationOffload.MAX_PACKET_COUNT, "::1, 3"})
  void eachPacketArrivesAsOneDatagram(String host, int packetCount) throws Exception {
    InetAddress address = InetAddress.getByName(host);
    assumeTrue(NetworkInterface.getByInetAddress(address) != null, "no interface has " + host);
    SegmentationOffload offload = requireNonNull(LinuxSegmentationOffload.tryCreate());
    Random random = new Random(1);
    List<byte[]> packets = new ArrayList<>();
    while (packets.size() < packetCount) {
      packets.add(new byte[packets.size() == packetCount - 1 ? 700 : 1_232]);
    }
    packets.forEach(random::nextBytes);

    try (DatagramChannel sender = DatagramChannel.open().bind(new InetSocketAddress(address, 0));
        DatagramSocket receiver = new DatagramSocket(0, address)) {
      receiver.setSoTimeout(10_000);
      assertThat(
              offload.trySend(
                  sender, (InetSocketAddress) receiver.getLocalSocketAddress(), packets))
          .isTrue();

      for (byte[] expected : packets) {
        DatagramPacket datagram = new DatagramPacket(new byte[2_000], 2_000);
        receiver.receive(datagram);
        assertThat(Arrays.copyOf(datagram.getData(), datagram.getLength())).isEqualTo(expected);
        assertThat(datagram.getSocketAddress()).isEqualTo(sender.getLocalAddress());
      }
    }
  }
}
