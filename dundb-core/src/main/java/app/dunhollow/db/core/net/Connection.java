package app.dunhollow.db.core.net;

import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;

/** One connection of a {@link Transport}. Methods are thread-safe and never block. */
public interface Connection {
  /** The limit for any frame; it fits one Noise message together with the handshake. */
  int MAX_FRAME_BYTES = 60 * 1024;

  /** Throws {@link IllegalArgumentException} if {@code frame} exceeds {@link #MAX_FRAME_BYTES}. */
  static void checkFrameSize(ByteString frame) {
    if (frame.size() > MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "Frame has " + frame.size() + " bytes, limit " + MAX_FRAME_BYTES);
    }
  }

  MachineId getPeer();

  /** Queues {@code frame}. A dialer may call it only after {@link ConnectionListener#onOpen}. */
  void sendFrame(ByteString frame);

  /** Returns false while the send buffer is full; {@link ConnectionListener#onWritable} follows. */
  boolean isWritable();

  /** Returns whether a queued frame has not yet been passed to the network. */
  boolean hasUnsentData();

  /** Closes the connection after a best-effort attempt to deliver the queued frames. */
  void close();
}
