package app.dunhollow.db.server.command;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutorChooserFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** NIO event loops on daemon threads that start on demand, and do not wake while they are idle. */
final class TicklessEventLoopGroup extends MultiThreadIoEventLoopGroup {
  private static final long MEMORY_RETRY_NANOS = 10_000_000;

  TicklessEventLoopGroup(
      String threadName, int threadCount, EventExecutorChooserFactory chooserFactory) {
    super(
        threadCount,
        new ThreadPerTaskExecutor(new DefaultThreadFactory(threadName, true)),
        chooserFactory,
        NioIoHandler.newFactory());
  }

  @Override
  protected IoEventLoop newChild(Executor executor, IoHandlerFactory factory, Object... unused) {
    return new SingleThreadIoEventLoop(this, executor, factory) {
      @Override
      protected void run() {
        // Without any scheduled task, Netty selects with a timeout of 1 s.
        Future<?> unusedFuture = scheduleAtFixedRate(() -> {}, 1, 1, TimeUnit.DAYS);
        // The first use of a class needs memory.
        LockSupport.parkNanos(0);
        while (true) {
          try {
            super.run();
            return;
          } catch (OutOfMemoryError e) {
            // Netty logs failures, which needs memory too. It never restarts a loop that has ended.
            LockSupport.parkNanos(MEMORY_RETRY_NANOS);
          }
        }
      }
    };
  }
}
