package app.dunhollow.db.server.relay;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.transport.TransportThreads;
import app.dunhollow.db.transport.loop.EventLoop;
import app.dunhollow.db.transport.socket.BufferBudget;
import app.dunhollow.db.transport.socket.DescriptorBudget;
import app.dunhollow.db.transport.socket.SocketServer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Forwards encrypted packets to machines that cannot accept them directly. It stores nothing, opens
 * no socket of its own, and forwards only to and from a registration whose owner has proved its
 * key.
 */
public final class RelayServer implements AutoCloseable {
  private final TransportThreads threads;
  private final SocketServer server;
  private final AtomicBoolean closed = new AtomicBoolean();

  private RelayServer(Builder builder, TransportThreads threads) {
    this.threads = threads;
    BufferBudget budget = new BufferBudget(builder.bufferLimitBytes);
    server =
        new SocketServer(
            builder.listenAddress,
            threads.getEventLoops(),
            new SocketServer.Options(
                DescriptorBudget.forThisProcess().getConnectionCount(), budget, true),
            new RelayRouter(
                Clock.SYSTEM,
                new SecureRandom(),
                builder.meterRegistry,
                builder.authorizer,
                () -> requireNonNull(EventLoop.findCurrent())::executeAfterRead));
    Gauge.builder("dundb.relay.buffered.bytes", budget::getTotalBytes)
        .description("Memory of the packets that wait for TCP connections")
        .register(builder.meterRegistry);
    Gauge.builder("dundb.relay.sockets", server::getSocketCount)
        .description("Open TCP connections")
        .register(builder.meterRegistry);
  }

  /** {@code listenAddress} serves both TCP and WebSocket. Its port may be 0. */
  public static Builder builder(Address listenAddress) {
    return new Builder(listenAddress);
  }

  /** Returns the listen address, with the port that was bound. */
  public Address getAddress() {
    return server.getAddress();
  }

  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      server.close();
      threads.release();
    }
  }

  /** Collects the options of a relay. */
  public static final class Builder {
    private final Address listenAddress;
    private MeterRegistry meterRegistry = new SimpleMeterRegistry();

    private @Nullable RelayAuthorizer authorizer;
    private long bufferLimitBytes = Runtime.getRuntime().maxMemory() / 4;

    private Builder(Address listenAddress) {
      this.listenAddress = listenAddress;
    }

    /** By default, the relay serves every machine alike. */
    public Builder authorizer(RelayAuthorizer newAuthorizer) {
      authorizer = newAuthorizer;
      return this;
    }

    public Builder meterRegistry(MeterRegistry registry) {
      meterRegistry = registry;
      return this;
    }

    /**
     * Limits the bytes that all connections buffer together. The default is a quarter of the heap.
     */
    public Builder bufferLimitBytes(long limitBytes) {
      bufferLimitBytes = limitBytes;
      return this;
    }

    /** Throws {@link app.dunhollow.db.error.InvalidRequestException} if binding fails. */
    public RelayServer start() {
      TransportThreads threads = TransportThreads.acquire();
      try {
        return new RelayServer(this, threads);
      } catch (RuntimeException e) {
        threads.release();
        throw e;
      }
    }
  }
}
