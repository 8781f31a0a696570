package app.dunhollow.db.core.net;

import com.google.protobuf.ByteString;

/** Receives the events of one {@link Connection}, in order, on a network thread. */
public interface ConnectionListener {
  /** The dialed peer has completed the handshake. Not called for an accepted connection. */
  void onOpen();

  void onFrame(ByteString frame);

  void onWritable();

  /** The attempt failed or the connection ended. This is the last event. */
  void onClose(String reason);
}
