package app.dunhollow.db.transport.tunnel;

import app.dunhollow.db.transport.socket.ByteStream;
import app.dunhollow.db.transport.socket.HostResolver;
import app.dunhollow.db.transport.socket.PacketSocket;
import app.dunhollow.db.transport.socket.Proxy;
import app.dunhollow.db.transport.socket.ServerLocation;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.handler.proxy.Socks5ProxyHandler;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** Puts the layers of a proxy, TLS and WebSocket on a connection. Runs on its event loop. */
public final class Tunnels {
  private Tunnels() {}

  /** Answers the WebSocket upgrade with which {@code connection} starts. */
  public static void acceptWebSocket(PacketSocket socket, ByteStream connection) {
    PipelineStream stream = new PipelineStream(socket, connection, true);
    WebSocketCodec.addServerHandlers(stream.getPipeline(), socket::setForwardedClient);
    stream.activateHandlers();
  }

  /**
   * Reaches {@code target} through {@code connection}, and then opens {@code socket}.
   *
   * @param hop the other end of {@code connection}, which is {@code proxy} unless that is null
   * @param sslContext null for the platform's default
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Only the proxy's handler acts on the connect.
  public static void dialTarget(
      PacketSocket socket,
      ByteStream connection,
      ServerLocation target,
      @Nullable Proxy proxy,
      InetSocketAddress hop,
      @Nullable SSLContext sslContext)
      throws GeneralSecurityException {
    PipelineStream stream = new PipelineStream(socket, connection, target.usesWebSocket());
    ChannelPipeline pipeline = stream.getPipeline();
    Runnable openSocket =
        () -> {
          stream.stopTimeoutChecks();
          socket
              .getEventLoop()
              .execute(target.usesWebSocket() ? socket::resumeWriting : socket::notifyOpen);
        };
    if (proxy != null) {
      pipeline.addLast(
          createProxyHandler(proxy, hop),
          new TunnelActivation(target.usesWebSocket() ? () -> {} : openSocket));
      InetAddress literal = HostResolver.parseLiteral(target.host());
      pipeline.connect(
          literal == null
              ? InetSocketAddress.createUnresolved(target.host(), target.port())
              : new InetSocketAddress(literal, target.port()));
    }
    if (target.usesTls()) {
      pipeline.addLast(createTlsHandler(target, sslContext));
    }
    if (target.usesWebSocket()) {
      WebSocketCodec.addClientHandlers(
          pipeline,
          target.uri(),
          () -> socket.openEarly(WebSocketCodec.MAX_EARLY_DATA_BYTES),
          socket::discardEarlyPackets,
          openSocket);
    }
    stream.startTimeoutChecks();
    stream.activateHandlers();
  }

  private static ChannelHandler createProxyHandler(Proxy proxy, InetSocketAddress address) {
    String username = proxy.getUsername();
    if (proxy.isSocks()) {
      return new Socks5ProxyHandler(address, username, proxy.getPassword());
    }
    return username == null
        ? new HttpProxyHandler(address)
        : new HttpProxyHandler(address, username, proxy.getPassword());
  }

  private static SslHandler createTlsHandler(ServerLocation target, @Nullable SSLContext sslContext)
      throws GeneralSecurityException {
    SSLContext context = sslContext == null ? SSLContext.getDefault() : sslContext;
    SSLEngine engine = context.createSSLEngine(target.host(), target.port());
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    return new SslHandler(engine);
  }
}
