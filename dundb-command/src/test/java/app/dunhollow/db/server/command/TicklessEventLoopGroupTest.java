package app.dunhollow.db.server.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultEventExecutorChooserFactory;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TicklessEventLoopGroupTest {
  @Test
  void idleLoopUsesNoCpuTimeForOverASecond() throws Exception {
    EventLoopGroup group =
        new TicklessEventLoopGroup("test", 1, DefaultEventExecutorChooserFactory.INSTANCE);
    try {
      long threadId = group.submit(() -> Thread.currentThread().getId()).get();
      ThreadMXBean threads = ManagementFactory.getThreadMXBean();
      long usedNanos = Long.MAX_VALUE;
      // The first period can include the rest of the thread's start.
      for (int index = 0; index < 4 && usedNanos > 0; index++) {
        long startNanos = threads.getThreadCpuTime(threadId);
        assertThat(startNanos).isPositive();
        Thread.sleep(1_200);
        usedNanos = threads.getThreadCpuTime(threadId) - startNanos;
      }

      assertThat(usedNanos).isZero();
    } finally {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }
}
