package app.dunhollow.db.server.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import org.jspecify.annotations.Nullable;

/** Writes one response, at the pace at which the client reads it. */
final class ResponseWriter {
  private final Channel channel;
  private final Runnable onSent;

  /** Calls {@code onSent} on the channel's thread, unless the connection closes first. */
  ResponseWriter(Channel channel, Runnable onSent) {
    this.channel = channel;
    this.onSent = onSent;
  }

  /** Without {@code chunked}, the end of the connection marks the end of a streamed body. */
  void writeResponse(Response response, boolean keepAlive, boolean chunked) {
    DefaultHttpResponse head =
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, response.status, response.headers);
    HttpUtil.setKeepAlive(head, keepAlive);
    if (response.stream == null) {
      HttpUtil.setContentLength(head, response.content.length);
    } else if (!HttpUtil.isContentLengthSet(head)) {
      HttpUtil.setTransferEncodingChunked(head, chunked);
    }
    channel.write(head).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    writeChunk(response.content, response.stream);
  }

  static void closeChannel(Channel channel) {
    if (channel.isOpen()) {
      channel.close().addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
    }
  }

  private void writeChunk(byte[] chunk, @Nullable BodyStream rest) {
    ByteBuf buffer = Unpooled.wrappedBuffer(chunk);
    channel
        .writeAndFlush(
            rest == null ? new DefaultLastHttpContent(buffer) : new DefaultHttpContent(buffer))
        .addListener(
            write -> {
              if (!write.isSuccess()) {
                closeChannel(channel);
              } else if (rest == null) {
                onSent.run();
              } else {
                writeNextChunk(rest);
              }
            });
  }

  private void writeNextChunk(BodyStream stream) {
    stream
        .readChunk()
        .thenAcceptAsync(
            chunk -> writeChunk(chunk, chunk.length == 0 ? null : stream), channel.eventLoop())
        .exceptionally(
            failure -> {
              // The missing last chunk tells the client that the body is incomplete.
              closeChannel(channel);
              return null;
            });
  }
}
