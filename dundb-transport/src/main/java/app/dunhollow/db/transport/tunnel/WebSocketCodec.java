package app.dunhollow.db.transport.tunnel;

import app.dunhollow.db.transport.packet.PacketChannel;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.MessageToMessageCodec;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import java.net.URI;
import java.util.Base64;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Carries a byte stream in binary WebSocket messages, whose boundaries have no meaning. */
final class WebSocketCodec extends MessageToMessageCodec<WebSocketFrame, ByteBuf> {
  /** In Base64, this leaves room in the 8 KB of headers that reverse proxies accept. */
  static final int MAX_EARLY_DATA_BYTES = 4 * 1024;

  /** RFC 6455, section 4.1, forbids frames before the response to the upgrade. */
  static final String EARLY_DATA_HEADER = "Dundb-Early-Data";

  private static final int MAX_FRAME_BYTES = 2 * PacketChannel.MAX_PACKET_BYTES;

  /** Only an error page has a body. */
  private static final int MAX_HTTP_BODY_BYTES = 16 * 1024;

  private final Runnable onUpgraded;
  private final Consumer<String> onForwarded;

  private WebSocketCodec(Runnable onUpgraded, Consumer<String> onForwarded) {
    super(WebSocketFrame.class, ByteBuf.class);
    this.onUpgraded = onUpgraded;
    this.onForwarded = onForwarded;
  }

  /**
   * Appends the handlers of a client.
   *
   * @param getEarlyData returns at most {@link #MAX_EARLY_DATA_BYTES} for the upgrade request
   * @param onEarlyDataAccepted runs before {@code onUpgraded} if the server has received those
   * @param onUpgraded runs once bytes may be written
   */
  static void addClientHandlers(
      ChannelPipeline pipeline,
      URI uri,
      Supplier<byte[]> getEarlyData,
      Runnable onEarlyDataAccepted,
      Runnable onUpgraded) {
    HttpHeaders headers = new DefaultHttpHeaders();
    WebSocketClientProtocolConfig config =
        WebSocketClientProtocolConfig.newBuilder()
            .webSocketUri(uri)
            .customHeaders(headers)
            .maxFramePayloadLength(MAX_FRAME_BYTES)
            .forceCloseTimeoutMillis(0)
            .build();
    pipeline.addLast(
        new UpgradeActivation(
            () ->
                headers.set(
                    EARLY_DATA_HEADER, Base64.getEncoder().encodeToString(getEarlyData.get()))),
        new HttpClientCodec(),
        new HttpObjectAggregator(MAX_HTTP_BODY_BYTES),
        new EarlyDataConfirmation(onEarlyDataAccepted),
        new PingFilter(),
        new WebSocketClientProtocolHandler(config),
        new WebSocketCodec(onUpgraded, forwardedFor -> {}));
  }

  /**
   * Appends the handlers of a server, which accepts any path.
   *
   * @param onForwarded receives the header in which reverse proxies name the client, before any
   *     bytes
   */
  static void addServerHandlers(ChannelPipeline pipeline, Consumer<String> onForwarded) {
    WebSocketServerProtocolConfig config =
        WebSocketServerProtocolConfig.newBuilder()
            .websocketPath("/")
            .checkStartsWith(true)
            .maxFramePayloadLength(MAX_FRAME_BYTES)
            .build();
    pipeline.addLast(
        new HttpServerCodec(),
        new HttpObjectAggregator(MAX_HTTP_BODY_BYTES),
        new EarlyDataConfirmation(() -> {}),
        new PingFilter(),
        new WebSocketServerProtocolHandler(config),
        new WebSocketCodec(() -> {}, onForwarded));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event == ClientHandshakeStateEvent.HANDSHAKE_COMPLETE) {
      onUpgraded.run();
    } else if (event instanceof WebSocketServerProtocolHandler.HandshakeComplete upgrade) {
      List<String> forwardedFor = upgrade.requestHeaders().getAll("X-Forwarded-For");
      if (!forwardedFor.isEmpty()) {
        onForwarded.accept(String.join(", ", forwardedFor));
      }
      String earlyData = upgrade.requestHeaders().get(EARLY_DATA_HEADER, "");
      context.fireChannelRead(Unpooled.wrappedBuffer(Base64.getDecoder().decode(earlyData)));
    }
    context.fireUserEventTriggered(event);
  }

  /** Netty reports a bad upgrade with several unchecked types; all of them mean bad input. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    context.fireExceptionCaught(new DecoderException(failure));
  }

  @Override
  protected void encode(ChannelHandlerContext context, ByteBuf bytes, List<Object> output) {
    output.add(new BinaryWebSocketFrame(bytes.retain()));
  }

  @Override
  protected void decode(ChannelHandlerContext context, WebSocketFrame frame, List<Object> output) {
    if (frame instanceof TextWebSocketFrame) {
      throw new DecoderException("Received a WebSocket text message, expected binary");
    }
    output.add(frame.content().retain());
  }

  /**
   * Discards pongs, and pings under backpressure. Netty would queue a pong for each ping and resume
   * reading after either, so a peer could make buffers grow without a limit.
   */
  private static final class PingFilter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      boolean congested = !context.channel().isWritable();
      if (message instanceof PongWebSocketFrame
          || (congested && message instanceof PingWebSocketFrame)) {
        ((WebSocketFrame) message).release();
      } else {
        context.fireChannelRead(message);
      }
    }
  }
}
