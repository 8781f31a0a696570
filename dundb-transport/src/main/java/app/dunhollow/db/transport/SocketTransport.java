package app.dunhollow.db.transport;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.transport.discovery.LanDiscovery;
import app.dunhollow.db.transport.loop.EventLoopGroup;
import app.dunhollow.db.transport.noise.NoiseHandshaker;
import app.dunhollow.db.transport.packet.PacketNetwork;
import app.dunhollow.db.transport.path.DialPolicy;
import app.dunhollow.db.transport.session.SessionNetwork;
import app.dunhollow.db.transport.socket.Proxy;
import app.dunhollow.db.transport.socket.ServerLocation;
import app.dunhollow.db.transport.socket.SocketServer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The network of one machine on real sockets: sessions over UDP, TCP or WebSocket, directly or
 * through relays, optionally behind a proxy. Stream listeners run on the network threads.
 */
public final class SocketTransport implements AutoCloseable {
  /** A host's cache takes at most a hundredth of its heap. */
  private static final int HEAP_BYTES_PER_CACHED_SECRET = 8_400;

  private static final int MAX_CACHED_SECRET_COUNT = 4_000_000;

  private final AtomicBoolean closed = new AtomicBoolean();
  private final TransportThreads threads;
  private final MachineId localId;
  private final SocketNetwork sockets;
  private final SessionNetwork sessions;
  private final @Nullable TicketFile tickets;
  private volatile @Nullable LanDiscovery discovery;

  private SocketTransport(Builder builder, TransportThreads threads) {
    this.threads = threads;
    localId = builder.identity.getId();
    DialPolicy policy = new DialPolicy(Environment.forProduction(threads.getEventLoops()));
    sockets = new SocketNetwork(builder, threads, policy);
    NoiseHandshaker handshaker =
        new NoiseHandshaker(builder.identity, builder.aliases, policy.getEnvironment().random());
    if (builder.forHost) {
      handshaker.issueTickets(policy.getEnvironment().clock());
      handshaker.cacheStaticSecrets(
          (int)
              Math.min(
                  Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CACHED_SECRET,
                  MAX_CACHED_SECRET_COUNT));
    }
    tickets =
        builder.ticketPath == null
            ? null
            : new TicketFile(
                builder.ticketPath,
                builder.identity,
                policy.getEnvironment(),
                threads.getBlockingExecutor());
    if (tickets != null) {
      handshaker.useTickets(tickets.getStore());
    }
    sessions =
        new SessionNetwork(
            handshaker, builder.decorator.apply(sockets), policy, threads.getHandshakeQueue());
  }

  public static Builder builder(Identity identity) {
    return new Builder(identity);
  }

  public SessionNetwork getNetwork() {
    return sessions;
  }

  /** Returns the listen address with the port that was bound, or null without one. */
  public @Nullable Address getListenAddress() {
    SocketServer server = sockets.getServer();
    return server == null ? null : server.getAddress();
  }

  /** Returns the memory of the messages and the TCP packets that wait to be sent. */
  public long countUnsentBytes() {
    return sessions.countUnsentBytes() + sockets.countUnsentBytes();
  }

  /**
   * Returns how long the oldest handshake has waited, or the median network thread has been behind.
   * A single thread can be busy with one peer's transfer, which says nothing about the others.
   */
  public long getQueueDelayMillis() {
    EventLoopGroup loops = threads.getEventLoops();
    long[] backlogMillis = new long[loops.getLoopCount()];
    Arrays.setAll(backlogMillis, index -> loops.getLoop(index).getBacklogMillis());
    Arrays.sort(backlogMillis);
    return Math.max(
        threads.getHandshakeQueue().getDelayMillis(),
        backlogMillis[(backlogMillis.length - 1) / 2]);
  }

  /** Announces the listen address by mDNS, and looks for the peers there. Call it at most once. */
  public void startLanDiscovery() {
    SocketServer server = sockets.getServer();
    if (server == null) {
      throw new InvalidRequestException("LAN discovery requires a listen address");
    }
    discovery =
        new LanDiscovery(
            localId,
            server.getSocketAddress(),
            sessions::getPeerIds,
            sessions::hasForegroundDial,
            sessions::addDiscoveredAddress);
  }

  /** See {@link SessionNetwork#setForeground}. Relay registrations follow the same mode. */
  public void setForeground(boolean foreground) {
    sessions.setForeground(foreground);
    sockets.notifyModeChanged();
  }

  /** Reads the local interfaces again, and moves sessions and registrations to new sockets. */
  public void notifyNetworkChanged() {
    sessions.notifyNetworkChanged();
    sockets.notifyNetworkChanged();
    if (discovery != null) {
      discovery.restart();
    }
  }

  /** Discards all sessions, and registers at the relays again. The port stays open. */
  public void reset() {
    sessions.resetSessions();
    notifyNetworkChanged();
  }

  /** Closes the port and all sessions. It blocks, so a listener must not call it. */
  @Override
  public void close() {
    if (closed.getAndSet(true)) {
      return;
    }
    sessions.close();
    if (discovery != null) {
      discovery.close();
    }
    sockets.close();
    if (tickets != null) {
      tickets.close();
    }
    threads.release();
  }

  /** Collects the options of a transport. An invalid one throws {@link InvalidRequestException}. */
  public static final class Builder {
    final Identity identity;
    final Set<Address> advertisedAddresses = new LinkedHashSet<>();
    final Set<Address> relays = new LinkedHashSet<>();
    @Nullable Address listenAddress;
    boolean forHost;
    @Nullable Integer maxIncomingCount;
    boolean localSharing;
    @Nullable Proxy proxy;
    @Nullable SSLContext sslContext;
    private @Nullable Path ticketPath;
    private List<Identity> aliases = List.of();
    private UnaryOperator<PacketNetwork> decorator = UnaryOperator.identity();

    private Builder(Identity identity) {
      this.identity = identity;
    }

    /**
     * Accepts direct sessions, over UDP, TCP and WebSocket, at {@code address}. Its port may be 0.
     */
    public Builder listen(Address address) {
      listenAddress = address;
      return this;
    }

    /** Also accepts the sessions that peers open with one of {@code identities}. */
    public Builder aliases(List<Identity> identities) {
      aliases = List.copyOf(identities);
      return this;
    }

    /** Resumes sessions with hosts, and keeps their tickets in the file at {@code path}. */
    public Builder ticketFile(Path path) {
      ticketPath = path;
      return this;
    }

    /** Allows {@link SessionNetwork#openLocalPort}, unless there is a proxy. */
    public Builder localSharing(boolean enabled) {
      localSharing = enabled;
      return this;
    }

    /**
     * Closes each direct incoming connection while {@code count} others are open. The default
     * follows from the open-file limit.
     */
    public Builder maxIncomingConnections(int count) {
      maxIncomingCount = count;
      return this;
    }

    /** Reads a UDP socket on each core, and caches key agreements. */
    public Builder forHost() {
      forHost = true;
      return this;
    }

    /** Publishes {@code address} in place of the listen address, as behind a reverse proxy. */
    public Builder advertise(Address address) {
      ServerLocation.parse(address);
      advertisedAddresses.add(address);
      return this;
    }

    /**
     * Registers at the relay at {@code address}, and publishes it. Of more than two, the key
     * selects two.
     */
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

    /** Puts a layer between the sockets and the sessions, such as an emulated delay. */
    public Builder decorate(UnaryOperator<PacketNetwork> newDecorator) {
      decorator = newDecorator;
      return this;
    }

    /** Binds the listen address, if there is one. */
    public SocketTransport open() {
      TransportThreads threads = TransportThreads.acquire();
      try {
        return new SocketTransport(this, threads);
      } catch (RuntimeException e) {
        threads.release();
        throw e;
      }
    }
  }
}
