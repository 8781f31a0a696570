package app.dunhollow.db.transport.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.proxy.ProxyConnectionEvent;
import java.net.SocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class TunnelActivationTest {
  @Test
  void laterHandlersBecomeActiveOnlyWhenTheProxyHasReachedTheTarget() {
    AtomicInteger activationCount = new AtomicInteger();
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new TunnelActivation(() -> {}),
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelActive(ChannelHandlerContext context) {
                activationCount.incrementAndGet();
              }
            });
    assertThat(activationCount).hasValue(0);

    SocketAddress address = channel.remoteAddress();
    channel
        .pipeline()
        .fireUserEventTriggered(new ProxyConnectionEvent("http", "none", address, address));

    assertThat(activationCount).hasValue(1);
  }
}
