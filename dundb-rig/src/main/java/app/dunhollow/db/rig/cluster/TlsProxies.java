package app.dunhollow.db.rig.cluster;

import app.dunhollow.db.rig.network.EmulatedMachine;
import app.dunhollow.db.rig.network.packet.PacketNetwork;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/**
 * Reverse proxies that terminate TLS on port 443 of hosts and relays, so that these are reachable
 * only by {@code wss}. Each proxy is inside its server's network namespace.
 */
final class TlsProxies implements AutoCloseable {
  private static final InetSocketAddress BACKEND =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 7_400);
  private static final int HTTPS_PORT = 443;

  /** The address on which a server behind a proxy listens. */
  static final String BACKEND_ADDRESS = NetUtil.toSocketAddressString(BACKEND);

  private final PacketNetwork network;
  private final SslContext context;
  private final List<EventLoopGroup> eventLoops = new CopyOnWriteArrayList<>();

  TlsProxies(PacketNetwork network, TestCertificate certificate) throws IOException {
    this.network = network;
    try {
      context = SslContextBuilder.forServer(certificate.createKeyManagers()).build();
    } catch (GeneralSecurityException e) {
      throw new IOException("Cannot load " + certificate.file(), e);
    }
  }

  /** Returns the URI at which other machines reach {@code server}. */
  String startProxy(EmulatedMachine server) {
    // A heal starts thousands of handshakes. The other threads inherit the first one's namespace.
    EventLoopGroup eventLoop =
        new MultiThreadIoEventLoopGroup(
            Runtime.getRuntime().availableProcessors(), NioIoHandler.newFactory());
    eventLoops.add(eventLoop);
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel client) {
                    connectBackend(client);
                  }
                });
    network.getNamespace(server).callInside(() -> bootstrap.bind(HTTPS_PORT).sync().channel());
    return "wss://" + network.getAddress(server);
  }

  @Override
  public void close() {
    eventLoops.forEach(
        loop -> loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly());
  }

  private void connectBackend(Channel client) {
    ChannelFuture backend =
        new Bootstrap()
            .group(client.eventLoop())
            .channel(NioSocketChannel.class)
            .handler(new Forwarder(client))
            .connect(BACKEND);
    client.pipeline().addLast(new Forwarder(backend.channel()));
    backend.addListener(
        result -> {
          if (result.isSuccess()) {
            client.pipeline().addFirst(context.newHandler(client.alloc()));
            client.config().setAutoRead(true);
          } else {
            closeAfterFlush(client);
          }
        });
  }

  private static void closeAfterFlush(Channel channel) {
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
  }

  private static final class Forwarder extends ChannelInboundHandlerAdapter {
    private final Channel target;

    Forwarder(Channel target) {
      this.target = target;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      target.writeAndFlush(bytes).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      closeAfterFlush(target);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      closeAfterFlush(context.channel());
    }
  }
}
