package app.dunhollow.db.server.node;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.runtime.DaemonThreads;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads that make the blocking calls of the Java API. Each kind of call has its own pool, so
 * that a query never queues behind writes, nor a status request behind either.
 */
final class WorkerPools implements AutoCloseable {
  private static final int MAX_THREADS_PER_POOL = 64;
  private static final int IDLE_TIMEOUT_SECONDS = 30;
  private static final int CLOSE_TIMEOUT_SECONDS = 2;

  /** What a call can wait for. */
  enum Kind {
    /** Reads the status or opens a subscription. */
    STATUS,
    /** Runs SQL on a read connection. */
    QUERY,
    /** Waits for the group's write lock, and usually for an fsync. */
    WRITE,
    /**
     * Continues a result. It never queues, because the other calls may be waiting for its memory.
     */
    STREAM
  }

  private final Map<Kind, ThreadPoolExecutor> pools = new EnumMap<>(Kind.class);

  WorkerPools() {
    for (Kind kind : Kind.values()) {
      ThreadFactory threads =
          DaemonThreads.createFactory("dundb-api-" + kind.name().toLowerCase(Locale.ROOT));
      ThreadPoolExecutor pool =
          kind == Kind.STREAM
              ? new ThreadPoolExecutor(
                  0,
                  Integer.MAX_VALUE,
                  IDLE_TIMEOUT_SECONDS,
                  TimeUnit.SECONDS,
                  new SynchronousQueue<>(),
                  threads)
              : DaemonThreads.createPool(threads, MAX_THREADS_PER_POOL, IDLE_TIMEOUT_SECONDS);
      pool.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
      pools.put(kind, pool);
    }
  }

  Executor getExecutor(Kind kind) {
    return requireNonNull(pools.get(kind));
  }

  /** Gives the running calls a moment to finish before their devices are closed. */
  @Override
  public void close() {
    pools.values().forEach(ThreadPoolExecutor::shutdown);
    try {
      for (ThreadPoolExecutor pool : pools.values()) {
        pool.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
