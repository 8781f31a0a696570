package app.dunhollow.db.transport.tunnel;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;

/**
 * Reports a channel as active only when a WebSocket upgrade can leave at once, which is after any
 * TLS handshake. The upgrade can then carry packets that are up to date.
 */
final class UpgradeActivation extends ChannelInboundHandlerAdapter {
  private final Runnable beforeUpgrade;

  UpgradeActivation(Runnable beforeUpgrade) {
    this.beforeUpgrade = beforeUpgrade;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (context.pipeline().get(SslHandler.class) == null) {
      startUpgrade(context);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
      startUpgrade(context);
    }
    context.fireUserEventTriggered(event);
  }

  private void startUpgrade(ChannelHandlerContext context) {
    context
        .executor()
        .execute(
            () -> {
              if (context.channel().isActive()) {
                beforeUpgrade.run();
                context.fireChannelActive();
              }
            });
  }
}
