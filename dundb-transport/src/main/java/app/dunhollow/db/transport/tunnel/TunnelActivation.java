package app.dunhollow.db.transport.tunnel;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.proxy.ProxyConnectionEvent;

/**
 * Reports a proxied channel as active only once the proxy has reached the target. TLS would
 * otherwise generate key pairs for every attempt that the target never answers.
 */
final class TunnelActivation extends ChannelInboundHandlerAdapter {
  private final Runnable onConnected;

  TunnelActivation(Runnable onConnected) {
    this.onConnected = onConnected;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    // Only the connection to the proxy is open.
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ProxyConnectionEvent) {
      context.fireChannelActive();
      onConnected.run();
    }
    context.fireUserEventTriggered(event);
  }
}
