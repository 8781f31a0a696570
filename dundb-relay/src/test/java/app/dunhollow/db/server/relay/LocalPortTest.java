package app.dunhollow.db.server.relay;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.LocalPort;
import app.dunhollow.db.transport.SocketTransport;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LocalPortTest {
  private final Random random = new Random(1);

  @Test
  void portAcceptsSessionUntilItsLeaseIsCancelled() throws Exception {
    try (TestMachine sharing = createMachine(options -> options.localSharing(true));
        TestMachine dialing = createMachine(options -> {})) {
      LocalPort port = requireNonNull(sharing.transport.getNetwork().openLocalPort());

      RecordingStream dialed =
          dialing.dial(sharing, Address.parse("127.0.0.1:" + getPortNumber(port)));
      RecordingStream accepted = sharing.takeStream();
      accepted.sendText("reply");

      assertThat(accepted.takeText()).isEqualTo("first");
      assertThat(dialed.takeText()).isEqualTo("reply");
      assertThat(isBound(port)).isTrue();
      port.lease().cancel();
      assertReleased(port);
    }
  }

  @Test
  void closingTheTransportReleasesThePort() throws Exception {
    try (TestMachine holderOfThreads = createMachine(options -> {})) {
      assertThat(holderOfThreads.transport.getNetwork().getLocalAddresses()).isEmpty();
      TestMachine sharing = createMachine(options -> options.localSharing(true));
      LocalPort port = requireNonNull(sharing.transport.getNetwork().openLocalPort());

      sharing.close();

      assertReleased(port);
      assertThat(sharing.transport.getNetwork().openLocalPort()).isNull();
    }
  }

  @Test
  void opensNoPortWithProxyOrWhenDisabled() throws IOException {
    try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        TestMachine proxied =
            createMachine(
                options ->
                    options
                        .localSharing(true)
                        .proxy("socks5://127.0.0.1:" + proxy.getLocalPort()));
        TestMachine disabled = createMachine(options -> options.localSharing(false))) {
      assertThat(proxied.transport.getNetwork().openLocalPort()).isNull();
      assertThat(disabled.transport.getNetwork().openLocalPort()).isNull();
    }
  }

  private TestMachine createMachine(Consumer<SocketTransport.Builder> options) {
    return new TestMachine(Identity.generate(random), options);
  }

  private static int getPortNumber(LocalPort port) {
    return port.addresses().get(0).getServerUri().getPort();
  }

  /** A closed socket stays bound until its selector's next selection. */
  private static void assertReleased(LocalPort port) throws Exception {
    for (int attempt = 0; attempt < 500 && isBound(port); attempt++) {
      Thread.sleep(10);
    }
    assertThat(isBound(port)).isFalse();
  }

  private static boolean isBound(LocalPort port) throws IOException {
    try {
      new DatagramSocket(getPortNumber(port), InetAddress.getLoopbackAddress()).close();
      return false;
    } catch (BindException e) {
      return true;
    }
  }
}
