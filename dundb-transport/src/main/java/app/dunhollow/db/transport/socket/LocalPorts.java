package app.dunhollow.db.transport.socket;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.LocalPort;
import app.dunhollow.db.transport.loop.EventLoop;
import app.dunhollow.db.transport.loop.EventLoopGroup;
import app.dunhollow.db.transport.packet.PacketListener;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The temporary UDP ports of a machine that has no listen address. Thread-safe. */
public final class LocalPorts implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LocalPorts.class);

  private final EventLoopGroup loops;
  private final PacketListener listener;
  private final Set<DatagramServer> servers = new HashSet<>();
  private boolean closed;

  public LocalPorts(EventLoopGroup loops, PacketListener listener) {
    this.loops = loops;
    this.listener = listener;
  }

  /** Returns null if the platform allows no such socket. Must not be called on an event loop. */
  public synchronized @Nullable LocalPort openPort() {
    if (closed) {
      return null;
    }
    EventLoop loop = loops.selectSocketLoop();
    AtomicReference<@Nullable LocalPort> port = new AtomicReference<>();
    // A socket belongs to the network namespace of the thread that creates it.
    loop.executeAndWait(
        () -> {
          try {
            port.set(bindPort(loop));
          } catch (IOException | SecurityException e) {
            LOG.info("Cannot open a port on the local network", e);
          }
        });
    return port.get();
  }

  @Override
  public synchronized void close() {
    closed = true;
    List.copyOf(servers).forEach(this::closeServer);
  }

  private LocalPort bindPort(EventLoop loop) throws IOException {
    InetSocketAddress wildcard = new InetSocketAddress(0);
    List<DatagramWriter> sockets = DatagramServer.bindSockets(wildcard, 1);
    DatagramServer server = new DatagramServer(sockets, List.of(loop), listener);
    servers.add(server);
    int port = ((InetSocketAddress) sockets.get(0).getSocket().getLocalAddress()).getPort();
    List<Address> addresses = new ArrayList<>();
    LocalInterfaces.expandWildcard(wildcard.getAddress())
        .forEach(local -> addresses.add(Address.parse(local.getHostAddress() + ":" + port)));
    return new LocalPort(addresses, () -> closeServer(server));
  }

  private synchronized void closeServer(DatagramServer server) {
    if (servers.remove(server)) {
      server.close();
    }
  }
}
