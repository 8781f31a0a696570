package app.dunhollow.db.transport.socket;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.atomic.AtomicInteger;

/** Closes each socket past a limit on the accepting thread, so that a burst cannot overshoot it. */
final class SocketLimit extends ChannelInboundHandlerAdapter {
  private final AtomicInteger socketCount = new AtomicInteger();
  private final int maxSocketCount;

  SocketLimit(int maxSocketCount) {
    this.maxSocketCount = maxSocketCount;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel accepted = (Channel) message;
    if (socketCount.get() >= maxSocketCount) {
      // The channel has no event loop yet, which an ordinary close requires.
      accepted.unsafe().closeForcibly();
      return;
    }
    socketCount.incrementAndGet();
    accepted.closeFuture().addListener(closed -> socketCount.decrementAndGet());
    context.fireChannelRead(accepted);
  }
}
