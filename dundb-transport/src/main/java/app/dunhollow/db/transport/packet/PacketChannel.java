package app.dunhollow.db.transport.packet;

import java.util.List;

/**
 * An unauthenticated route for packets to one remote socket. Equal channels lead to the same one.
 * Methods are thread-safe and never block, and no listener is called from within one of them.
 */
public interface PacketChannel {
  /** With a relay's header, this fits the smallest MTU of IPv6. */
  int MAX_DATAGRAM_BYTES = 1_215;

  /** The limit of a reliable channel. */
  int MAX_PACKET_BYTES = 65_535;

  /** Exceeds the cost of any direct channel. */
  int RELAY_COST = 2;

  /** Queues or discards {@code packet}, which the caller must not modify afterward. */
  void sendPacket(byte[] packet);

  /** Like {@link #sendPacket} for each of {@code packets}, possibly with fewer system calls. */
  default void sendPackets(List<byte[]> packets) {
    packets.forEach(this::sendPacket);
  }

  /** Returns whether TCP carries the packets all the way, and so controls their rate. */
  boolean isReliable();

  /** Returns whether the accepting end knows that the dialer's address is not forged. */
  default boolean isSourceValidated() {
    return isReliable();
  }

  /** Returns whether the local leg is a connection that needs round trips to reach its rate. */
  default boolean hasSlowStart() {
    return false;
  }

  /** Returns whether the local leg is a WebSocket connection. */
  default boolean usesWebSocket() {
    return false;
  }

  /** Returns 1 per TCP leg, plus {@link #RELAY_COST} for a relay. Sessions prefer the least. */
  default int getCost() {
    return isReliable() ? 1 : 0;
  }

  /** Returns a value that is equal for the channels to one IP address. */
  Object getRemoteHost();

  /** Returns a description that differs between any two accepted channels that are not equal. */
  String getName();

  /** Returns false while the send buffer is full; {@code onWritable} then runs once it is not. */
  default boolean isWritable(Runnable onWritable) {
    return true;
  }

  /** Within {@link PacketListener#onPacket}: returns how long ago that packet was read. */
  default long getQueueMicros() {
    return 0;
  }

  /** Exempts an accepted channel from the time and memory limits for unauthenticated peers. */
  default void markAuthenticated() {}

  /** Releases the channel after a best-effort attempt to deliver the queued packets. */
  default void close() {}
}
