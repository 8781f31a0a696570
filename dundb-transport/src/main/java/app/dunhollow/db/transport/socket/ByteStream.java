package app.dunhollow.db.transport.socket;

import java.nio.ByteBuffer;

/** A TCP connection, or a layer on top of one. Confined to the event loop of its socket. */
public interface ByteStream {
  /** The layer above a stream. */
  interface Listener {
    /** Consumes all of {@code bytes}, which are valid only during the call. */
    void onBytes(ByteBuffer bytes);

    /** The stream has stopped being {@link #isCongested congested}. */
    void onDrained();

    /** The stream has failed, or the peer has ended it. The listener must close it. */
    void onFailure(String reason);
  }

  void setListener(Listener listener);

  /** Consumes all of {@code bytes}, and copies what the kernel does not accept at once. */
  void writeBytes(ByteBuffer bytes);

  /** Returns whether bytes wait for space in the kernel's buffer. */
  boolean isCongested();

  default boolean usesWebSocket() {
    return false;
  }

  /** Discards the bytes that wait. Later calls have no effect. */
  void close();
}
