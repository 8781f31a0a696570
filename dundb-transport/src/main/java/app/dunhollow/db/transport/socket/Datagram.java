package app.dunhollow.db.transport.socket;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * A received datagram.
 *
 * @param destination the local address to which it was sent, if a wildcard socket can tell
 * @param readNanos the {@link System#nanoTime} at which it was read
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Datagram(
    InetSocketAddress source, @Nullable InetAddress destination, byte[] packet, long readNanos) {
  /** Exceeds any valid packet. */
  public static final int MAX_BYTES = 1_500;
}
