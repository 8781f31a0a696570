package app.dunhollow.db.transport.socket;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.transport.packet.EventLoops;
import app.dunhollow.db.transport.packet.Failures;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** Opens outgoing packet sockets: name lookup, TCP, then any of proxy, TLS and WebSocket. */
@SuppressWarnings("FutureReturnValueIgnored") // Each future has a listener that handles failure.
public final class SocketDialer {
  private final HostResolver resolver;
  private final @Nullable Proxy proxy;
  private final @Nullable SSLContext sslContext;
  private final AddressSelector selector = new AddressSelector();

  /** A null {@code sslContext} selects the platform's default. */
  public SocketDialer(
      HostResolver resolver, @Nullable Proxy proxy, @Nullable SSLContext sslContext) {
    this.resolver = resolver;
    this.proxy = proxy;
    this.sslContext = sslContext;
  }

  /**
   * Starts to connect to the server of {@code address}. Must be called on {@code loop}, and the
   * caller must set the socket's listener in the same task. A failure closes the socket.
   *
   * @param onConnected runs in a later task, once packets may be sent
   * @throws IOException if the process cannot open another socket
   */
  public PacketSocket openSocket(
      Address address, EventLoop loop, Consumer<PacketSocket> onConnected) throws IOException {
    NioSocketChannel channel = new NioSocketChannel(SocketChannel.open());
    channel.config().setTcpNoDelay(true);
    loop.register(channel);
    PacketSocket socket = new PacketSocket(channel, loop);
    Runnable notifyConnected =
        () ->
            EventLoops.submitTask(
                loop,
                () -> {
                  if (socket.isOpen()) {
                    onConnected.accept(socket);
                  }
                });
    try {
      ServerLocation target = ServerLocation.parse(address);
      if (target.usesTls()) {
        channel.pipeline().addLast(createTlsHandler(target));
      }
      if (target.usesWebSocket()) {
        WebSocketCodec.addClientHandlers(channel.pipeline(), target.uri(), notifyConnected);
      }
      Runnable onTcpConnected = target.usesWebSocket() ? () -> {} : notifyConnected;
      resolver
          .resolveHost(getFirstHop(target).host())
          .whenCompleteAsync(
              (candidates, failure) -> {
                if (failure == null) {
                  connectChannel(channel, target, candidates, socket, onTcpConnected);
                } else {
                  socket.abort(Failures.describeFailure(failure));
                }
              },
              task -> EventLoops.submitTask(loop, task));
    } catch (InvalidRequestException | GeneralSecurityException e) {
      socket.abort(Failures.describeFailure(e));
    }
    socket.installHandlers();
    return socket;
  }

  private SslHandler createTlsHandler(ServerLocation target) throws GeneralSecurityException {
    SSLContext context = sslContext == null ? SSLContext.getDefault() : sslContext;
    SSLEngine engine = context.createSSLEngine(target.host(), target.port());
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    return new SslHandler(engine);
  }

  private ServerLocation getFirstHop(ServerLocation target) {
    return proxy == null ? target : proxy.getLocation();
  }

  private void connectChannel(
      Channel channel,
      ServerLocation target,
      List<InetAddress> candidates,
      PacketSocket socket,
      Runnable onConnected) {
    InetAddress candidate =
        selector.selectAddress(candidates, channel.eventLoop().ticker().nanoTime());
    InetSocketAddress remoteAddress = new InetSocketAddress(candidate, getFirstHop(target).port());
    if (proxy != null) {
      channel
          .pipeline()
          .addFirst(proxy.createHandler(remoteAddress), new TunnelActivation(onConnected));
      InetAddress literal = NetUtil.createInetAddressFromIpAddressString(target.host());
      remoteAddress =
          literal == null
              ? InetSocketAddress.createUnresolved(target.host(), target.port())
              : new InetSocketAddress(literal, target.port());
    }

    ChannelPromise promise = channel.newPromise();
    promise.addListener(
        result -> {
          if (result.isSuccess()) {
            selector.recordSuccess(candidate);
            if (proxy == null) {
              onConnected.run();
            }
          } else {
            socket.abort(Failures.describeFailure(result.cause()));
          }
        });
    channel.connect(remoteAddress, promise);
  }
}
