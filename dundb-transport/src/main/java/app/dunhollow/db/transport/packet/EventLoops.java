package app.dunhollow.db.transport.packet;

import app.dunhollow.db.core.runtime.Cancellable;
import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Task submission for callers that need no result. */
public final class EventLoops {
  private static final Logger LOG = LoggerFactory.getLogger(EventLoops.class);

  private EventLoops() {}

  /** Queues {@code task}, unless {@code loop} has shut down, which closed all of its sockets. */
  public static void submitTask(EventLoop loop, Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException e) {
      LOG.debug("Discarded a task after the event loop shut down", e);
    }
  }

  /** Returns the monotonic time on which {@code loop} schedules its tasks. */
  public static long getNowMillis(EventLoop loop) {
    return TimeUnit.NANOSECONDS.toMillis(loop.ticker().nanoTime());
  }

  public static Cancellable scheduleTask(EventLoop loop, long delayMillis, Runnable task) {
    Future<?> future = loop.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
    return () -> future.cancel(false);
  }
}
