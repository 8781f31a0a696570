package app.dunhollow.db.transport.socket;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.transport.packet.ChannelDialer;
import app.dunhollow.db.transport.packet.Failures;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import app.dunhollow.db.transport.packet.Protocol;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.security.GeneralSecurityException;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** Opens outgoing sockets: name lookup, then UDP, or TCP with any of proxy, TLS and WebSocket. */
@SuppressWarnings("FutureReturnValueIgnored") // Each future has a listener that handles failure.
public final class SocketDialer implements ChannelDialer {
  private final EventLoopGroup loops;
  private final HostResolver resolver;
  private final @Nullable Proxy proxy;
  private final @Nullable SSLContext sslContext;
  private final BufferBudget sendBudget = BufferBudget.forSendBuffers();
  private final AddressSelector datagramSelector = new AddressSelector();
  private final AddressSelector streamSelector = new AddressSelector();

  /** A null {@code sslContext} selects the platform's default. */
  public SocketDialer(
      EventLoopGroup loops,
      HostResolver resolver,
      @Nullable Proxy proxy,
      @Nullable SSLContext sslContext) {
    this.loops = loops;
    this.resolver = resolver;
    this.proxy = proxy;
    this.sslContext = sslContext;
  }

  /** Nothing bypasses a proxy, and a WebSocket address may be that of a reverse proxy. */
  @Override
  public boolean supportsDatagrams(Address address) {
    return proxy == null && address.hasScheme("tcp");
  }

  @Override
  public PacketChannel openChannel(Address address, Protocol protocol, PacketListener listener) {
    EventLoop loop = loops.next();
    String host = address.getServerUri().getHost();
    if (protocol == Protocol.DATAGRAM) {
      DialedDatagramChannel channel = new DialedDatagramChannel(loop, host, listener);
      resolveFirstHop(
          address,
          loop,
          datagramSelector,
          hop -> channel.connect(hop, () -> datagramSelector.recordSuccess(hop.getAddress())),
          channel::abort);
      return channel;
    }
    PacketSocket socket = new PacketSocket(loop, host, sendBudget, listener);
    resolveFirstHop(
        address,
        loop,
        streamSelector,
        hop -> connectSocket(socket, ServerLocation.parse(address), hop),
        failure -> socket.abort(Failures.describeFailure(failure)));
    return socket;
  }

  /** Calls one of the two consumers in a later task of {@code loop}. */
  private void resolveFirstHop(
      Address address,
      EventLoop loop,
      AddressSelector selector,
      Consumer<InetSocketAddress> onResolved,
      Consumer<Throwable> onFailure) {
    try {
      ServerLocation target = ServerLocation.parse(address);
      ServerLocation hop = proxy == null ? target : proxy.getLocation();
      resolver
          .resolveHost(hop.host())
          .whenCompleteAsync(
              (candidates, failure) -> {
                if (failure == null) {
                  onResolved.accept(
                      new InetSocketAddress(
                          selector.selectAddress(candidates, loop.ticker().nanoTime()),
                          hop.port()));
                } else {
                  onFailure.accept(failure);
                }
              },
              task -> EventLoops.submitTask(loop, task));
    } catch (InvalidRequestException e) {
      EventLoops.submitTask(loop, () -> onFailure.accept(e));
    }
  }

  private void connectSocket(PacketSocket socket, ServerLocation target, InetSocketAddress hop) {
    if (socket.isClosed()) {
      return; // During the name lookup.
    }
    EventLoop loop = socket.getEventLoop();
    NioSocketChannel channel;
    try {
      SslHandler tls = target.usesTls() ? createTlsHandler(target) : null;
      channel = new NioSocketChannel(SocketChannel.open());
      if (tls != null) {
        channel.pipeline().addLast(tls);
      }
    } catch (IOException | GeneralSecurityException e) {
      socket.abort(Failures.describeFailure(e));
      return;
    }
    channel.config().setTcpNoDelay(true);
    loop.register(channel);
    Runnable notifyOpen = () -> EventLoops.submitTask(loop, socket::notifyOpen);
    if (target.usesWebSocket()) {
      WebSocketCodec.addClientHandlers(
          channel.pipeline(),
          target.uri(),
          () -> socket.openEarly(WebSocketCodec.MAX_EARLY_DATA_BYTES),
          socket::discardEarlyPackets,
          () -> EventLoops.submitTask(loop, socket::resumeWriting));
    }
    socket.attachChannel(channel);
    Runnable onConnected = target.usesWebSocket() ? () -> {} : notifyOpen;
    InetSocketAddress remoteAddress = hop;
    if (proxy != null) {
      channel.pipeline().addFirst(proxy.createHandler(hop), new TunnelActivation(onConnected));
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
            streamSelector.recordSuccess(hop.getAddress());
            if (proxy == null) {
              EventLoops.submitTask(loop, socket::notifyConnect);
              onConnected.run();
            }
          } else {
            socket.abort(Failures.describeFailure(result.cause()));
          }
        });
    channel.connect(remoteAddress, promise);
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
}
