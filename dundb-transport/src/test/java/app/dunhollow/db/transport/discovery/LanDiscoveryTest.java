package app.dunhollow.db.transport.discovery;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.MulticastSocket;
import java.net.NetworkInterface;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class LanDiscoveryTest {
  /** JmDNS sends three queries for each new listener. */
  private static final int INITIAL_QUERY_COUNT = 3;

  /** The one question of a query for all services: its name, and the type PTR. */
  private static final String QUESTION = "\6_dundb\4_tcp\5local\0\0\14";

  private static final int HEADER_LENGTH = 12;

  @Test
  @EnabledOnOs(OS.LINUX) // Its loopback interface carries multicast.
  void queryRepeatsWhileADialIsUnanswered() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (MulticastSocket socket = new MulticastSocket(5353)) {
      socket.joinGroup(
          new InetSocketAddress("224.0.0.251", 5353), NetworkInterface.getByInetAddress(loopback));
      socket.setSoTimeout(1_000);
      LanDiscovery discovery =
          new LanDiscovery(
              new MachineId(ByteString.copyFrom(new byte[32])),
              new InetSocketAddress(loopback, 1),
              Set::of,
              () -> true,
              (peer, address) -> {});
      try (discovery) {
        assertThat(countQueries(socket, 3 * INITIAL_QUERY_COUNT))
            .isEqualTo(3 * INITIAL_QUERY_COUNT);
      }
    }
  }

  private static int countQueries(MulticastSocket socket, int maxCount) throws IOException {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    int queryCount = 0;
    while (queryCount < maxCount && System.nanoTime() - deadlineNanos < 0) {
      DatagramPacket packet = new DatagramPacket(new byte[9_000], 9_000);
      try {
        socket.receive(packet);
      } catch (SocketTimeoutException e) {
        continue;
      }
      boolean isQuery = packet.getData()[2] >= 0;
      String text = new String(packet.getData(), 0, packet.getLength(), ISO_8859_1);
      queryCount += isQuery && text.startsWith(QUESTION, HEADER_LENGTH) ? 1 : 0;
    }
    return queryCount;
  }
}
