package app.dunhollow.db.transport.socket;

import app.dunhollow.db.transport.packet.PacketChannel;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The direct buffers that all sockets of one thread share. */
final class ThreadBuffers {
  static final int READ_BYTES = 64 * 1024;
  private static final int WRITE_BYTES =
      PacketSocket.WRITABLE_BYTES + Integer.BYTES + PacketChannel.MAX_PACKET_BYTES;
  private static final ThreadLocal<@Nullable ThreadBuffers> CURRENT = new ThreadLocal<>();

  private final ByteBuffer readBuffer = ByteBuffer.allocateDirect(READ_BYTES);
  private @Nullable ByteBuffer writeBuffer;

  /** When the datagram that this thread is handling was read. */
  long readNanos = System.nanoTime();

  private ThreadBuffers() {}

  static ThreadBuffers getCurrent() {
    ThreadBuffers buffers = CURRENT.get();
    if (buffers == null) {
      buffers = new ThreadBuffers();
      CURRENT.set(buffers);
    }
    return buffers;
  }

  /** The overrides of {@code clear} and {@code flip} in {@link ByteBuffer} need Android 14. */
  static ByteBuffer flipBuffer(ByteBuffer buffer) {
    ((Buffer) buffer).flip();
    return buffer;
  }

  ByteBuffer clearReadBuffer() {
    ((Buffer) readBuffer).clear();
    return readBuffer;
  }

  ByteBuffer clearWriteBuffer() {
    if (writeBuffer == null) {
      writeBuffer = ByteBuffer.allocateDirect(WRITE_BYTES);
    }
    ((Buffer) writeBuffer).clear();
    return writeBuffer;
  }
}
