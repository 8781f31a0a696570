package app.dunhollow.db.transport;

import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.DaemonThreads;
import app.dunhollow.db.transport.session.HandshakeQueue;
import app.dunhollow.db.transport.socket.HostResolver;
import app.dunhollow.db.transport.socket.TicklessEventLoopGroup;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The daemon threads that all transports and relays of a process share. They start on demand, and
 * stop when the last user has called {@link #release}.
 */
public final class TransportThreads {
  private static final int RESOLVER_THREAD_COUNT = 24;
  private static final int IDLE_SECONDS = 30;

  /** About 1,000 handshakes, which one thread computes in well under a second. */
  private static final int HANDSHAKE_BACKLOG_BYTES_PER_THREAD = 4 << 20;

  private static @Nullable TransportThreads shared;

  private final EventLoopGroup eventLoops;
  private final ExecutorService handshakeExecutor;
  private final ExecutorService resolverExecutor;
  private final HandshakeQueue handshakeQueue;
  private final HostResolver resolver;
  private int referenceCount;

  private TransportThreads() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    int handshakeThreadCount = Math.max(1, coreCount / 2);
    eventLoops =
        new TicklessEventLoopGroup(
            "dundb-network",
            coreCount,
            loops -> new EventLoopChooser(List.of(loops), Clock.SYSTEM));
    handshakeExecutor = createExecutor("dundb-handshake", handshakeThreadCount);
    resolverExecutor = createExecutor("dundb-resolver", RESOLVER_THREAD_COUNT);
    handshakeQueue =
        new HandshakeQueue(
            handshakeExecutor,
            Clock.SYSTEM,
            handshakeThreadCount * HANDSHAKE_BACKLOG_BYTES_PER_THREAD);
    resolver = new HostResolver(resolverExecutor, this::scheduleTask);
  }

  /** Returns the process's instance. Each call needs one {@link #release}. */
  public static synchronized TransportThreads acquire() {
    if (shared == null || shared.referenceCount == 0) {
      shared = new TransportThreads();
    }
    shared.referenceCount++;
    return shared;
  }

  public void release() {
    synchronized (TransportThreads.class) {
      if (--referenceCount > 0) {
        return;
      }
    }
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    handshakeExecutor.shutdownNow();
    resolverExecutor.shutdownNow();
  }

  public EventLoopGroup getEventLoops() {
    return eventLoops;
  }

  HandshakeQueue getHandshakeQueue() {
    return handshakeQueue;
  }

  HostResolver getResolver() {
    return resolver;
  }

  private void scheduleTask(Runnable task, long delayMillis) {
    var unused = eventLoops.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
  }

  private static ExecutorService createExecutor(String name, int threadCount) {
    return DaemonThreads.createPool(
        new DefaultThreadFactory(name, true), threadCount, IDLE_SECONDS);
  }
}
