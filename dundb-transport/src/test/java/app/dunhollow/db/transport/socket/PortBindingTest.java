package app.dunhollow.db.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketAddress;
import java.nio.channels.DatagramChannel;
import java.nio.channels.ServerSocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

@SuppressWarnings("AddressSelection") // Only literals.
class PortBindingTest {
  /** Reserved for documentation by RFC 5737, so it belongs to no machine. */
  private static final String FOREIGN_HOST = "203.0.113.1";

  @Test
  void bindsOnePortAtEachLocalAddressOfAName() throws IOException {
    assumeTrue(NetworkInterface.getByInetAddress(InetAddress.getByName("::1")) != null, "no IPv6");

    List<PortBinding> bindings = bindPort("127.0.0.1", FOREIGN_HOST, "::1", "127.0.0.1");

    int port = bindings.get(0).address().getPort();
    List<SocketAddress> addresses = new ArrayList<>();
    for (PortBinding binding : bindings) {
      try (ServerSocketChannel stream = binding.stream();
          DatagramChannel datagrams = binding.datagrams().get(0).getSocket()) {
        assertThat(datagrams.getLocalAddress()).isEqualTo(stream.getLocalAddress());
        addresses.add(stream.getLocalAddress());
      }
    }
    assertThat(addresses)
        .containsExactly(
            new InetSocketAddress("127.0.0.1", port), new InetSocketAddress("::1", port));
  }

  /** Behind a NAT for IPv4, a server on its IPv6 address alone would look healthy. */
  @Test
  void failsIfTheFirstAddressIsNotLocal() {
    assertThatThrownBy(() -> bindPort(FOREIGN_HOST, "127.0.0.1")).isInstanceOf(BindException.class);
  }

  private static List<PortBinding> bindPort(String... hosts) throws IOException {
    List<InetAddress> addresses = new ArrayList<>();
    for (String host : hosts) {
      addresses.add(InetAddress.getByName(host));
    }
    return PortBinding.bindPort(addresses, 0, 1, 1);
  }
}
