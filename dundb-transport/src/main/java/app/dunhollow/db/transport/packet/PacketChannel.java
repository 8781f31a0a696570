package app.dunhollow.db.transport.packet;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.netty.channel.EventLoop;
import java.io.IOException;

/**
 * An ordered, unauthenticated channel of packets: a socket, or a stream on a relay registration.
 * Every method but {@link #getEventLoop} must be called on that event loop, which also runs the
 * callbacks. No listener is called from within one of these methods.
 */
public interface PacketChannel {
  int MAX_PACKET_BYTES = 65_535;

  /** How long {@link #close} tries to deliver the queued packets. */
  long LINGER_MILLIS = 10_000;

  /** Receives the events of one channel. */
  interface Listener {
    /** Handles one packet. An exception closes the channel, with its message as the reason. */
    void onPacket(ByteString packet) throws IOException;

    /** The channel ended, for any cause. This is the last event. */
    void onClose(String reason);
  }

  EventLoop getEventLoop();

  /** Replaces the listener, starting with the next event. */
  void setListener(Listener listener);

  /**
   * Queues {@code packet} without a limit. {@code onSent} runs once the packet has left this
   * process or has been discarded, which lets the caller bound the queue.
   */
  void sendPacket(ByteString packet, Runnable onSent);

  /** Queues a message of which the protocol allows only a few. */
  default void sendMessage(MessageLite message) {
    sendPacket(message.toByteString(), () -> {});
  }

  /** Stops receiving, and closes after a best-effort attempt to deliver the queued packets. */
  void close(String reason);

  /** Closes at once, and discards the queued packets. */
  void abort(String reason);
}
