package app.dunhollow.db.server.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/** A request body that its handler reads while it arrives. Thread-safe. */
final class StreamedBody extends InputStream {
  private static final int MAX_BUFFERED_BYTES = 512 << 10;

  private final Deque<ByteBuffer> chunks = new ArrayDeque<>();
  private final Runnable onDemand;
  private int bufferedBytes;
  private boolean demanded;
  private boolean ended;
  private boolean aborted;

  /** {@code onDemand} runs at the first read, and whenever the buffer has space again. */
  StreamedBody(Runnable onDemand) {
    this.onDemand = onDemand;
  }

  synchronized void appendContent(ByteBuf content, boolean last) {
    if (content.isReadable()) {
      bufferedBytes += content.readableBytes();
      chunks.add(ByteBuffer.wrap(ByteBufUtil.getBytes(content)));
    }
    ended = last;
    demanded &= bufferedBytes < MAX_BUFFERED_BYTES;
    notifyAll();
  }

  synchronized boolean isFull() {
    return bufferedBytes >= MAX_BUFFERED_BYTES;
  }

  synchronized boolean hasEnded() {
    return ended;
  }

  /** Makes the reader fail, unless the whole body has arrived. */
  synchronized void abort() {
    aborted = !ended;
    notifyAll();
  }

  @Override
  public int read() throws IOException {
    byte[] target = new byte[1];
    return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
  }

  @Override
  public synchronized int read(byte[] target, int offset, int length) throws IOException {
    while (true) {
      if (aborted) {
        throw new IOException("The connection ended before the request's body");
      }
      if (!demanded && !ended && bufferedBytes <= MAX_BUFFERED_BYTES / 2) {
        demanded = true;
        onDemand.run();
      }
      if (!chunks.isEmpty() || ended) {
        break;
      }
      try {
        wait();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
    ByteBuffer chunk = chunks.peek();
    if (chunk == null) {
      return -1;
    }
    int count = Math.min(length, chunk.remaining());
    if (!chunk.get(target, offset, count).hasRemaining()) {
      chunks.remove();
    }
    bufferedBytes -= count;
    return count;
  }
}
