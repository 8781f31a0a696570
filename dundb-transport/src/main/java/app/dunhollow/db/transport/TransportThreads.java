package app.dunhollow.db.transport;

import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.DaemonThreads;
import app.dunhollow.db.transport.loop.EventLoopGroup;
import app.dunhollow.db.transport.session.HandshakeQueue;
import app.dunhollow.db.transport.socket.HostResolver;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * The daemon threads that all transports and relays of a process share. They start on demand, and
 * stop when the last user has called {@link #release}.
 */
public final class TransportThreads {
  private static final int RESOLVER_THREAD_COUNT = 24;
  private static final int IDLE_SECONDS = 30;

  /** About 500 handshakes, which one loop computes in well under a second. */
  private static final int HANDSHAKE_BACKLOG_BYTES_PER_LOOP = 2 << 20;

  private static @Nullable TransportThreads shared;

  private final EventLoopGroup eventLoops;
  private final ExecutorService resolverExecutor;
  private final HandshakeQueue handshakeQueue;
  private final HostResolver resolver;
  private int referenceCount;

  private TransportThreads() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    EventLoopGroup loops = new EventLoopGroup(coreCount, Clock.SYSTEM);
    eventLoops = loops;
    resolverExecutor =
        DaemonThreads.createPool(
            DaemonThreads.createFactory("dundb-resolver"), RESOLVER_THREAD_COUNT, IDLE_SECONDS);
    handshakeQueue =
        new HandshakeQueue(
            loops::executeInBackground,
            Clock.SYSTEM,
            Math.max(2, coreCount) * HANDSHAKE_BACKLOG_BYTES_PER_LOOP);
    resolver =
        new HostResolver(
            resolverExecutor, (task, delayMillis) -> loops.schedule(delayMillis, task));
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
    eventLoops.stop();
    resolverExecutor.shutdownNow();
  }

  public EventLoopGroup getEventLoops() {
    return eventLoops;
  }

  HandshakeQueue getHandshakeQueue() {
    return handshakeQueue;
  }

  /** Returns threads that may block, as for a name lookup or a file. */
  Executor getBlockingExecutor() {
    return resolverExecutor;
  }

  HostResolver getResolver() {
    return resolver;
  }
}
