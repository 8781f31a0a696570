package app.dunhollow.db.transport.socket;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.LocalPort;
import app.dunhollow.db.error.InvalidRequestException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The temporary ports of a machine that has no listen address. Thread-safe. */
public final class LocalPorts implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LocalPorts.class);

  private final Function<Address, SocketServer> openServer;
  private final Set<SocketServer> servers = new HashSet<>();
  private boolean closed;

  public LocalPorts(Function<Address, SocketServer> openServer) {
    this.openServer = openServer;
  }

  /** Returns null if the platform allows no listening socket. */
  public synchronized @Nullable LocalPort openPort() {
    if (closed) {
      return null;
    }
    try {
      SocketServer server = openServer.apply(Address.parse("0.0.0.0:0"));
      servers.add(server);
      return new LocalPort(server.listReachableAddresses(), () -> closeServer(server));
    } catch (InvalidRequestException e) {
      LOG.info("Cannot open a port on the local network", e);
      return null;
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    List.copyOf(servers).forEach(this::closeServer);
  }

  private synchronized void closeServer(SocketServer server) {
    if (servers.remove(server)) {
      server.close();
    }
  }
}
