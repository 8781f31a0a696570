package app.dunhollow.db.core.net;

import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** An ordered, flow-controlled, two-way sequence of messages. Thread-safe; never blocks. */
public interface PeerStream {
  /** The limit for one message: the largest entry and its envelope. */
  int MAX_MESSAGE_BYTES = 33 * 1024 * 1024;

  /** The limit for messages on an accepted stream until {@link #markAuthorized}. */
  int MAX_UNAUTHORIZED_MESSAGE_BYTES = 512 * 1024;

  MachineId getPeer();

  /** Queues {@code message}, even when the stream is not writable. No effect after the close. */
  void sendMessage(ByteString message);

  /** Returns false while bulk data should wait; {@link StreamListener#onWritable} follows. */
  boolean isWritable();

  /** Like {@link #isWritable}, for data that must not delay later messages by a long queue. */
  boolean isWritableAtLowPriority();

  /** Returns whether data of this stream, or of its session, still waits on this machine. */
  boolean hasUnsentData();

  /**
   * Returns how many bytes have arrived that may belong to this stream. It includes incomplete
   * messages, and all data of the session that arrived out of order.
   */
  long getArrivedBytes();

  /** Returns the smoothed round-trip time, or an upper bound while it is unknown. */
  long getRoundTripMillis();

  /**
   * Returns whether this stream connects a device and a host that should keep it while it is
   * suspected. The device's suspicion then ends only after the messages that the host had queued.
   */
  default boolean isResumable() {
    return false;
  }

  /** Returns whether the round trips show a queue of about a second or more. */
  boolean isCongested();

  /**
   * Returns a key for the IP address of the peer or its proxy, or null on a path through a relay.
   */
  @Nullable Object getPublicAddressKey();

  /** Reports that a received message of {@code byteCount} bytes has been processed. */
  void releaseBytes(int byteCount);

  /** Gives the other streams of the session nearly all of the link while they have data. */
  default void markBulk() {}

  /** Lifts the limits for strangers from this stream and its session. */
  void markAuthorized();

  /**
   * Closes both directions after the queued messages, which a suspected stream discards. The local
   * listener may get late events.
   */
  void close();
}
