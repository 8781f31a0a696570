package app.dunhollow.db.server.node.http;

import app.dunhollow.db.error.InvalidRequestException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.handler.timeout.WriteTimeoutHandler;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;

/** An HTTP/1.1 server with bounded memory, in which a waiting request holds no thread. */
public final class HttpServer implements AutoCloseable {
  /** The limit on one request body. */
  public static final int MAX_BODY_BYTES = 20 << 20;

  /** A body up to this size never waits for the {@link BodyBudget}. */
  static final int SMALL_BODY_BYTES = 16 << 10;

  /** The heap that one byte of a body can need while it is parsed and executed. */
  private static final int HEAP_BYTES_PER_BODY_BYTE = 12;

  private static final int STALL_TIMEOUT_SECONDS = 30;

  private final EventLoopGroup threads;
  private final Channel listener;

  /**
   * Starts to serve {@code handler} at {@code address}, whose port may be 0.
   *
   * @param threads NIO event loops, which {@link #close} shuts down
   * @throws InvalidRequestException if the address cannot be bound
   */
  public HttpServer(InetSocketAddress address, EventLoopGroup threads, RequestHandler handler) {
    BodyBudget budget =
        new BodyBudget(
            Math.max(MAX_BODY_BYTES, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_BODY_BYTE));
    this.threads = threads;
    ChannelFuture binding =
        new ServerBootstrap()
            .group(threads)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new IdleStateHandler(STALL_TIMEOUT_SECONDS, 0, 0),
                            new WriteTimeoutHandler(STALL_TIMEOUT_SECONDS),
                            new HttpServerCodec(),
                            new HttpConnection(channel, handler, budget));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    listener = binding.channel();
    if (!binding.isSuccess()) {
      close();
      throw new InvalidRequestException(
          "Cannot serve HTTP on %s:%d: %s"
              .formatted(
                  address.getHostString(),
                  address.getPort(),
                  address.isUnresolved() ? "unknown host" : binding.cause().getMessage()),
          binding.cause());
    }
  }

  public InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.localAddress();
  }

  /** Closes the listening socket and every connection. */
  @Override
  public void close() {
    threads.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
