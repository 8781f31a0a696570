package app.dunhollow.db.transport.packet;

/** Receives the events of channels, on a network thread. Events may follow a local close. */
public interface PacketListener {
  /** A dialed TCP connection has reached its server without a proxy. {@link #onOpen} follows. */
  default void onConnect(PacketChannel channel) {}

  /** A dialed channel can send. Not called for an accepted one. */
  default void onOpen(PacketChannel channel) {}

  void onPacket(PacketChannel channel, byte[] packet);

  /** The attempt failed or the connection ended. Not called for an accepted datagram channel. */
  void onClose(PacketChannel channel, String reason);
}
