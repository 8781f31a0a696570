package app.dunhollow.db.server.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultEventExecutorChooserFactory;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class EventLoopErrorTest {
  @Test
  void loopContinuesAfterAnErrorThatCannotBeLogged() throws Exception {
    EventLoop loop =
        new TicklessEventLoopGroup("test", 1, DefaultEventExecutorChooserFactory.INSTANCE).next();
    try {
      loop.execute(
          () -> {
            throw new OutOfMemoryError() {
              @Override
              public String getMessage() {
                throw new OutOfMemoryError("The heap is still full");
              }
            };
          });

      assertThat(loop.submit(loop::isShuttingDown).get(30, TimeUnit.SECONDS)).isFalse();
    } finally {
      loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }
}
