package app.dunhollow.db.transport.socket;

import app.dunhollow.db.transport.packet.Failures;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.DatagramChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import org.slf4j.LoggerFactory;

/** The TCP and UDP sockets of one local address and port. */
record PortBinding(
    ServerSocketChannel stream, List<DatagramWriter> datagrams, InetSocketAddress address) {
  private static final int MAX_ATTEMPT_COUNT = 16;

  /**
   * Binds one port at the first of {@code hosts}, and at each other one that belongs to this
   * machine. Any port that the kernel selects for {@code port} 0 may be in use for another protocol
   * or address, so that takes several attempts.
   */
  static List<PortBinding> bindPort(
      List<InetAddress> hosts, int port, int backlog, int datagramSocketCount) throws IOException {
    List<InetAddress> localHosts = new ArrayList<>();
    for (InetAddress host : new LinkedHashSet<>(hosts)) {
      if (localHosts.isEmpty() || isLocal(host)) {
        localHosts.add(host);
      }
    }
    for (int attemptCount = 1; ; attemptCount++) {
      List<PortBinding> bindings = new ArrayList<>();
      try {
        for (InetAddress host : localHosts) {
          int boundPort = bindings.isEmpty() ? port : bindings.get(0).address().getPort();
          bindings.add(
              bindSockets(new InetSocketAddress(host, boundPort), backlog, datagramSocketCount));
        }
        return bindings;
      } catch (IOException | RuntimeException e) {
        bindings.forEach(PortBinding::closeSockets);
        if (port != 0 || attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  /** The address of a load balancer may have a local route, and no interface. */
  private static boolean isLocal(InetAddress host) {
    try (DatagramChannel probe = DatagramChannel.open()) {
      probe.bind(new InetSocketAddress(host, 0));
      return true;
    } catch (IOException | UnsupportedAddressTypeException e) {
      LoggerFactory.getLogger(PortBinding.class)
          .warn(
              "Not listening on an address of the name: address={}, reason={}",
              host,
              Failures.describeFailure(e));
      return false;
    }
  }

  /** TCP binds first and shares nothing, so a second server cannot join the UDP sockets. */
  private static PortBinding bindSockets(
      InetSocketAddress requested, int backlog, int datagramSocketCount) throws IOException {
    ServerSocketChannel stream = ServerSocketChannel.open();
    try {
      stream.bind(requested, backlog).configureBlocking(false);
      InetSocketAddress bound = (InetSocketAddress) stream.getLocalAddress();
      return new PortBinding(stream, DatagramServer.bindSockets(bound, datagramSocketCount), bound);
    } catch (IOException | RuntimeException e) {
      stream.close();
      throw e;
    }
  }

  private void closeSockets() {
    TcpConnection.closeSocket(stream);
    datagrams.forEach(writer -> TcpConnection.closeSocket(writer.getSocket()));
  }
}
