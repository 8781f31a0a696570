package app.dunhollow.db.transport.tunnel;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpResponse;

/**
 * Tells a WebSocket client that no proxy has dropped its early data. A repetition would occupy a
 * third of the connection's initial window.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The writer holds the promise.
final class EarlyDataConfirmation extends ChannelDuplexHandler {
  private final Runnable onHeader;
  private boolean headerReceived;

  /** {@code onHeader} runs if the peer's request or response has the early data header. */
  EarlyDataConfirmation(Runnable onHeader) {
    this.onHeader = onHeader;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpMessage http
        && http.headers().contains(WebSocketCodec.EARLY_DATA_HEADER)) {
      headerReceived = true;
      onHeader.run();
    }
    context.fireChannelRead(message);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (headerReceived && message instanceof HttpResponse response) {
      response.headers().set(WebSocketCodec.EARLY_DATA_HEADER, "accepted");
    }
    context.write(message, promise);
  }
}
