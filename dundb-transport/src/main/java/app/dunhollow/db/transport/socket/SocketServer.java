package app.dunhollow.db.transport.socket;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.transport.packet.Failures;
import app.dunhollow.db.transport.packet.PacketListener;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectableChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A listening port that accepts packets over UDP, TCP and WebSocket. */
public final class SocketServer implements AutoCloseable {
  private static final long UNAUTHENTICATED_BUDGET_BYTES = 64L << 20;

  private static final int BACKLOG = 8_192;

  private static final int MAX_BIND_ATTEMPTS = 16;

  private final ChannelGroup sockets;
  private final ListeningChannel serverChannel;
  private final DatagramServer datagrams;
  private final Address address;

  /**
   * Binds {@code listenAddress}, whose port may be 0.
   *
   * @param throttle null to accept every socket at once
   * @param sendBudget bounds the packets that wait for all accepted connections
   * @throws InvalidRequestException if the address cannot be bound
   */
  public SocketServer(
      Address listenAddress,
      EventLoopGroup loops,
      SocketLimit limit,
      @Nullable AcceptThrottle throttle,
      BufferBudget sendBudget,
      PacketListener listener) {
    ServerLocation location = ServerLocation.parse(listenAddress);
    if (listenAddress.isRelayed() || location.usesTls()) {
      throw new InvalidRequestException(
          "Cannot listen on "
              + listenAddress
              + ": expected tcp:// or ws://; for wss://, terminate TLS in a reverse proxy");
    }
    InetSocketAddress socketAddress = new InetSocketAddress(location.host(), location.port());
    if (socketAddress.isUnresolved()) {
      throw new InvalidRequestException("Cannot listen on " + listenAddress + ": unknown host");
    }
    sockets = new DefaultChannelGroup(loops.next(), true);
    BufferBudget budget = new BufferBudget(UNAUTHENTICATED_BUDGET_BYTES);
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(loops)
            .channelFactory((ChannelFactory<ListeningChannel>) ListeningChannel::new)
            .handler(limit)
            .option(ChannelOption.SO_BACKLOG, throttle == null ? BACKLOG : throttle.getBacklog())
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    InetAddress host = ((InetSocketAddress) channel.remoteAddress()).getAddress();
                    attachAccepted(
                        new PacketSocket(channel.eventLoop(), host, sendBudget, listener),
                        channel,
                        budget);

                    sockets.add(channel);
                  }
                });
    Binding binding = bindPort(listenAddress, socketAddress, bootstrap);
    serverChannel = binding.stream();
    List<EventLoop> otherLoops = new ArrayList<>();
    loops.forEach(loop -> otherLoops.add((EventLoop) loop));
    otherLoops.remove(serverChannel.eventLoop());
    datagrams =
        new DatagramServer(binding.datagram(), serverChannel.eventLoop(), otherLoops, listener);
    if (throttle != null) {
      serverChannel.pipeline().addFirst(throttle);
    }
    address = location.formatAddress(location.host(), getSocketAddress().getPort());
  }

  /**
   * Builds the pipeline of an accepted channel, and charges it to {@code unauthenticatedBudget}.
   */
  static void attachAccepted(
      PacketSocket socket, Channel channel, BufferBudget unauthenticatedBudget) {
    channel
        .pipeline()
        .addLast(new AdmissionGuard(socket, unauthenticatedBudget), new ProtocolSelector());
    socket.attachChannel(channel);
  }

  /** Returns the listen address, with the port that was bound. */
  public Address getAddress() {
    return address;
  }

  public InetSocketAddress getSocketAddress() {
    return (InetSocketAddress) serverChannel.localAddress();
  }

  /** Returns the listen address, or for a wildcard one address per local interface. */
  public List<Address> listReachableAddresses() {
    InetAddress boundAddress = getSocketAddress().getAddress();
    if (!boundAddress.isAnyLocalAddress()) {
      return List.of(address);
    }
    ServerLocation location = ServerLocation.parse(address);
    return LocalInterfaces.expandWildcard(boundAddress).stream()
        .map(local -> location.formatAddress(local.getHostAddress(), location.port()))
        .collect(Collectors.toList());
  }

  public int getSocketCount() {
    return sockets.size();
  }

  /** Closes the port and every accepted socket. Must not be called on an event loop. */
  @Override
  public void close() {
    serverChannel.close().awaitUninterruptibly();
    sockets.close().awaitUninterruptibly();
    datagrams.close();
    serverChannel.awaitPortRelease(datagrams.getSocket());
  }

  /** With port 0, the port that TCP gets may be in use for UDP, so that takes several attempts. */
  private static Binding bindPort(
      Address listenAddress, InetSocketAddress socketAddress, ServerBootstrap bootstrap) {
    for (int attemptCount = 1; ; attemptCount++) {
      ChannelFuture bound = bootstrap.bind(socketAddress).awaitUninterruptibly();
      Throwable failure = bound.cause();
      if (failure == null) {
        ListeningChannel stream = (ListeningChannel) bound.channel();
        try {
          return new Binding(stream, DatagramServer.bindSocket(stream.localAddress()));
        } catch (IOException e) {
          stream.close().awaitUninterruptibly();
          failure = e;
        }
      }
      if (socketAddress.getPort() != 0 || attemptCount == MAX_BIND_ATTEMPTS) {
        throw new InvalidRequestException(
            "Cannot listen on " + listenAddress + ": " + Failures.describeFailure(failure),
            failure);
      }
    }
  }

  private record Binding(ListeningChannel stream, DatagramChannel datagram) {}

  private static final class ListeningChannel extends NioServerSocketChannel {
    /** NIO releases a closed channel's port only when the selector's next poll deregisters it. */
    void awaitPortRelease(SelectableChannel datagram) {
      Callable<Boolean> isRegistered =
          () -> javaChannel().isRegistered() || datagram.isRegistered();
      while (eventLoop().submit(isRegistered).syncUninterruptibly().getNow()) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
      }
    }
  }

  /** The first byte of a packet's length is 0, and that of a WebSocket upgrade is the G of GET. */
  private static final class ProtocolSelector extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      if (input.getByte(input.readerIndex()) == 'G') {
        WebSocketCodec.addServerHandlers(context.pipeline(), context.name());
      }
      context.pipeline().remove(this);
    }
  }
}
