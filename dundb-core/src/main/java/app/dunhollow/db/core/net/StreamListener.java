package app.dunhollow.db.core.net;

import com.google.protobuf.ByteString;

/** Receives the events of one {@link PeerStream}, in order. Methods must only queue work. */
public interface StreamListener {
  /** The reason of {@link #onClose} when the peer closed this stream on a working session. */
  String CLOSED_BY_PEER = "Stream closed by the peer";

  /** Part of the reason of {@link #onDialFailed} when one of two machines needs an upgrade. */
  String UNSUPPORTED_VERSION = "Unsupported transport version";

  /** Part of the reason of {@link #onDialFailed} when other hosts would probably refuse too. */
  String FLEET_OVERLOADED = "The fleet is overloaded";

  /** The peer of an opened stream is connected. Not called for an accepted stream. */
  void onConnected();

  /**
   * The opener of an accepted stream has shown that it hears this machine. Its opening message
   * alone may be a replay, or have crossed a one-way link. Not called for an opened stream.
   */
  default void onConfirmed() {}

  /**
   * Every address of the peer has refused an attempt. Called at most once, and once more for {@link
   * #UNSUPPORTED_VERSION} at any address; dialing continues.
   */
  void onDialFailed(String reason);

  /** Delivers {@code message}; the receiver calls {@link PeerStream#releaseBytes} afterward. */
  void onMessage(ByteString message);

  void onWritable();

  /**
   * While {@code stalled}, several expected packets in a row are missing. On a long path this
   * precedes a suspicion by over a second, in which the receiver can dial other peers.
   */
  default void onStallChanged(boolean stalled) {}

  /**
   * While {@code suspected}, the peer does not answer. The stream resumes without a gap if it
   * answers within the session timeout.
   */
  default void onSuspicionChanged(boolean suspected) {}

  /** The peer closed the stream, or its session was reset or timed out. The last event. */
  void onClose(String reason);
}
