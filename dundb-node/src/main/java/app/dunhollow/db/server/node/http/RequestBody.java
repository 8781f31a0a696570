package app.dunhollow.db.server.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;

/** The received chunks of a request body. Reading it frees each chunk that has been consumed. */
final class RequestBody extends InputStream {
  private final Deque<ByteBuf> chunks = new ArrayDeque<>();
  private long byteCount;

  void appendContent(ByteBuf content) {
    if (!content.isReadable()) {
      return;
    }
    byteCount += content.readableBytes();
    if (chunks.isEmpty() || chunks.getLast().readableBytes() >= HttpServer.SMALL_BODY_BYTES) {
      chunks.add(Unpooled.buffer(content.readableBytes()));
    }
    chunks.getLast().writeBytes(content);
  }

  long getByteCount() {
    return byteCount;
  }

  @Override
  public int read() {
    byte[] target = new byte[1];
    return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    ByteBuf chunk = chunks.peek();
    if (chunk == null) {
      return -1;
    }
    int readCount = Math.min(length, chunk.readableBytes());
    if (!chunk.readBytes(target, offset, readCount).isReadable()) {
      chunks.remove().release();
    }
    return readCount;
  }
}
