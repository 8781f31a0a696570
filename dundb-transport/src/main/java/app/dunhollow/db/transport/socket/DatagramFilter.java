package app.dunhollow.db.transport.socket;

import app.dunhollow.db.transport.packet.PacketChannel;
import org.jspecify.annotations.Nullable;

/**
 * Lets a server's listener that also implements this interface see each datagram before it is
 * copied to the heap. Only a {@link NativeDatagramSocket} calls it, on the thread that reads.
 */
public interface DatagramFilter {
  /** Returns an array of {@code byteCount} bytes to receive the datagram, or null to discard it. */
  byte @Nullable [] selectBuffer(PacketChannel channel, byte firstByte, int byteCount);
}
