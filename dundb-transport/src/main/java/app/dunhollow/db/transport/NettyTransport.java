package app.dunhollow.db.transport;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Connection;
import app.dunhollow.db.core.net.ConnectionListener;
import app.dunhollow.db.core.net.Transport;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.transport.discovery.LanDiscovery;
import app.dunhollow.db.transport.noise.Handshaker;
import app.dunhollow.db.transport.packet.EventLoops;
import app.dunhollow.db.transport.relay.RelayRegistrations;
import app.dunhollow.db.transport.socket.AcceptThrottle;
import app.dunhollow.db.transport.socket.Proxy;
import app.dunhollow.db.transport.socket.ServerLocation;
import app.dunhollow.db.transport.socket.SocketDialer;
import app.dunhollow.db.transport.socket.SocketLimit;
import app.dunhollow.db.transport.socket.SocketServer;
import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The network of one machine on real sockets: Noise IK over TCP or WebSocket, directly or through
 * relays, optionally behind a proxy.
 */
public final class NettyTransport implements Transport, AutoCloseable {
  private final OpenConnections connections = new OpenConnections();
  private final AtomicReference<@Nullable Function<Connection, ConnectionListener>> acceptor =
      new AtomicReference<>();
  private final PendingHandshakes pendingHandshakes = new PendingHandshakes();
  private final AtomicBoolean closed = new AtomicBoolean();
  private final TransportThreads threads;
  private final MachineId localId;
  private final Handshaker handshaker;
  private final SocketDialer dialer;
  private final RelayRegistrations registrations;
  private final @Nullable SocketServer server;
  private final List<Address> advertisedAddresses;
  private final List<Address> relays;
  private volatile List<Address> localAddresses;
  private volatile @Nullable LanDiscovery discovery;

  private NettyTransport(Builder builder, TransportThreads threads) {
    this.threads = threads;
    localId = builder.identity.getId();
    advertisedAddresses = List.copyOf(builder.advertisedAddresses);
    relays = List.copyOf(builder.relays);
    handshaker = new Handshaker(builder.identity, new SecureRandom());
    dialer = new SocketDialer(threads.getResolver(), builder.proxy, builder.sslContext);
    IncomingConnection.Responder responder =
        new IncomingConnection.Responder(
            handshaker, threads.getHandshakeQueue(), connections, acceptor);
    registrations =
        new RelayRegistrations(
            builder.identity,
            dialer,
            threads.getEventLoops().next(),
            stream -> responder.acceptChannel(stream, () -> {}));
    server =
        builder.listenAddress == null
            ? null
            : new SocketServer(
                builder.listenAddress,
                threads.getEventLoops(),
                new SocketLimit(builder.maxIncomingCount, threads.getHandshakeQueue()::isHalfFull),
                builder.workQueueDepth == null ? null : createThrottle(builder.workQueueDepth),
                socket -> responder.acceptChannel(socket, socket::markEstablished));
    localAddresses = listLocalAddresses();
  }

  public static Builder builder(Identity identity) {
    return new Builder(identity);
  }

  /** The first call also starts to register at the configured relays. */
  @Override
  public void acceptConnections(Function<Connection, ConnectionListener> newAcceptor) {
    if (acceptor.getAndSet(newAcceptor) == null) {
      relays.forEach(this::registerAtRelay);
    }
  }

  @Override
  public Connection dial(
      MachineId peer,
      Address address,
      Supplier<ByteString> firstFrame,
      ConnectionListener listener) {
    EventLoop loop = threads.getEventLoops().next();
    OutgoingConnection connection =
        new OutgoingConnection(loop, connections, pendingHandshakes, peer, address, listener);
    EventLoops.submitTask(loop, () -> connection.connect(dialer, handshaker, firstFrame));
    return connection;
  }

  @Override
  public List<Address> getLocalAddresses() {
    return localAddresses;
  }

  @Override
  public Cancellable registerAtRelay(Address relay) {
    return registrations.addRequest(relay.toRelayed());
  }

  /** Returns the listen address with the port that was bound, or null without one. */
  public @Nullable Address getListenAddress() {
    return server == null ? null : server.getAddress();
  }

  /**
   * Returns {@code environment} with a scheduler that executes tasks on the network threads. It is
   * for a link layer whose listeners never block, and keeps their events out of the workers' queue.
   */
  public Environment createLinkEnvironment(Environment environment) {
    return new Environment(
        environment.clock(),
        environment.random(),
        new EventLoopScheduler(threads.getEventLoops(), environment.scheduler()));
  }

  /** Returns the number of open connections and running handshakes, without relay registrations. */
  public int getConnectionCount() {
    return connections.getCount();
  }

  /**
   * Announces the listen address by mDNS, and looks for {@code peers} until this transport closes.
   * {@code onDiscovered} receives each match about once a second. Call it at most once.
   */
  public void startLanDiscovery(
      Supplier<Set<MachineId>> peers, BiConsumer<MachineId, Address> onDiscovered) {
    if (server == null) {
      throw new InvalidRequestException("LAN discovery requires a listen address");
    }
    discovery = new LanDiscovery(localId, server.getSocketAddress(), peers, onDiscovered);
  }

  /** In the background, relay registrations send heartbeats rarely and retry with backoff. */
  public void setForeground(boolean foreground) {
    registrations.setForeground(foreground);
  }

  /** Reads the local interfaces again, and checks or renews every relay registration at once. */
  public void reportNetworkChange() {
    localAddresses = listLocalAddresses();
    registrations.reportNetworkChange();
    if (discovery != null) {
      discovery.restart();
    }
  }

  /** Closes the port and all connections. It blocks, so a listener must not call it. */
  @Override
  public void close() {
    if (closed.getAndSet(true)) {
      return;
    }
    connections.close();
    registrations.close();
    if (discovery != null) {
      discovery.close();
    }
    if (server != null) {
      server.close();
    }
    threads.release();
  }

  private AcceptThrottle createThrottle(IntSupplier workQueueDepth) {
    HandshakeQueue handshakes = threads.getHandshakeQueue();
    return new AcceptThrottle(
        () -> handshakes.getRequestCount() + workQueueDepth.getAsInt(),
        Runtime.getRuntime().availableProcessors());
  }

  private List<Address> listLocalAddresses() {
    List<Address> addresses = new ArrayList<>(advertisedAddresses);
    if (addresses.isEmpty() && server != null) {
      addresses.addAll(server.listReachableAddresses());
    }
    addresses.addAll(relays);
    return List.copyOf(addresses);
  }

  /** Collects the options of a transport. An invalid one throws {@link InvalidRequestException}. */
  public static final class Builder {
    private final Identity identity;
    private final Set<Address> advertisedAddresses = new LinkedHashSet<>();
    private final Set<Address> relays = new LinkedHashSet<>();
    private @Nullable Address listenAddress;
    private @Nullable IntSupplier workQueueDepth;
    private int maxIncomingCount = SocketLimit.DEFAULT_MAX_SOCKET_COUNT;
    private @Nullable Proxy proxy;
    private @Nullable SSLContext sslContext;

    private Builder(Identity identity) {
      this.identity = identity;
    }

    /** Accepts direct connections, TCP and WebSocket, at {@code address}. Its port may be 0. */
    public Builder listen(Address address) {
      listenAddress = address;
      return this;
    }

    /** Closes each direct incoming connection while {@code count} others are open. */
    public Builder maxIncomingConnections(int count) {
      maxIncomingCount = count;
      return this;
    }

    /** Installs an {@link AcceptThrottle} that counts {@code queueDepth} and waiting handshakes. */
    public Builder throttleAccepts(IntSupplier queueDepth) {
      workQueueDepth = queueDepth;
      return this;
    }

    /** Publishes {@code address} in place of the listen address, as behind a reverse proxy. */
    public Builder advertise(Address address) {
      ServerLocation.parse(address);
      advertisedAddresses.add(address);
      return this;
    }

    /** Registers at the relay at {@code address}, and publishes it. Repeatable. */
    public Builder relay(Address address) {
      ServerLocation.parse(address);
      relays.add(address.toRelayed());
      return this;
    }

    /**
     * Opens every outgoing socket, loopback included, through {@code
     * socks5://[USER:PASSWORD@]HOST:PORT}, or the same with {@code http://} for HTTP CONNECT.
     */
    public Builder proxy(String uri) {
      proxy = Proxy.parse(uri);
      return this;
    }

    /** Replaces the platform's trusted certificates for {@code wss} addresses. */
    public Builder sslContext(SSLContext context) {
      sslContext = context;
      return this;
    }

    /** Binds the listen address, if there is one. Opening early speeds up a JVM's first dial. */
    public NettyTransport open() {
      WarmUp.startOnce(identity);
      TransportThreads threads = TransportThreads.acquire();
      try {
        return new NettyTransport(this, threads);
      } catch (RuntimeException e) {
        threads.release();
        throw e;
      }
    }
  }
}
