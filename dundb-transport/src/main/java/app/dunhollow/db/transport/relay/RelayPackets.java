package app.dunhollow.db.transport.relay;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.transport.packet.PacketChannel;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The packets between a machine and a relay. A forwarded one has a type and a route: that of its
 * destination on the way to the relay, and that of its source from there on.
 */
public final class RelayPackets {
  /** The start of the routes of all processes that are registered with one key. */
  public static final int KEY_BYTES = 12;

  public static final int ROUTE_BYTES = KEY_BYTES + Integer.BYTES;

  /** In a route, addresses every process that is registered with the key. */
  public static final int ANY_INSTANCE = 0;

  /** A relay forgets a route after three intervals of a machine in the background. */
  public static final long IDLE_TIMEOUT_MILLIS = 75_000;

  private static final int HEADER_BYTES = 1 + ROUTE_BYTES;
  public static final int MAX_DATAGRAM_BYTES = HEADER_BYTES + PacketChannel.MAX_DATAGRAM_BYTES;
  private static final byte FORWARDED = 0x50;
  private static final byte FORWARDED_FROM_STREAM = 0x51;
  private static final byte KEEPALIVE = 0x52;

  /** As long as its answer. */
  private static final int KEEPALIVE_BYTES = 18;

  private RelayPackets() {}

  /**
   * Returns the route of a registration. It covers {@code relayAddress} because another relay could
   * present this relay's tickets to its own machines, and replay their proofs here.
   */
  public static ByteString createRoute(MachineId machine, String relayAddress, int instance) {
    return replaceInstance(
        Hashes.computeHash(
            "dundb.relay.route.v2", machine.bytes(), ByteString.copyFromUtf8(relayAddress)),
        instance);
  }

  public static ByteString replaceInstance(ByteString route, int instance) {
    return route
        .substring(0, KEY_BYTES)
        .concat(Bytes.wrap(ByteBuffer.allocate(Integer.BYTES).putInt(instance).array()));
  }

  public static boolean isForwarded(byte[] packet) {
    return packet.length > HEADER_BYTES && (packet[0] == FORWARDED || isFromStream(packet));
  }

  public static boolean isKeepalive(byte[] packet) {
    return packet.length == KEEPALIVE_BYTES && packet[0] == KEEPALIVE;
  }

  public static ByteString readRoute(byte[] packet) {
    return ByteString.copyFrom(packet, 1, ROUTE_BYTES);
  }

  public static int readInstance(ByteString route) {
    return ByteBuffer.wrap(route.toByteArray()).getInt(KEY_BYTES);
  }

  /** Returns the first byte of a forwarded packet. */
  public static byte getForwardedType(boolean fromStream) {
    return fromStream ? FORWARDED_FROM_STREAM : FORWARDED;
  }

  public static byte[] wrapPacket(ByteString route, byte[] content) {
    byte[] packet = new byte[HEADER_BYTES + content.length];
    packet[0] = FORWARDED;
    route.copyTo(packet, 1);
    System.arraycopy(content, 0, packet, HEADER_BYTES, content.length);
    return packet;
  }

  public static byte[] unwrapPacket(byte[] packet) {
    return Arrays.copyOfRange(packet, HEADER_BYTES, packet.length);
  }

  public static byte[] createKeepalive() {
    return Arrays.copyOf(new byte[] {KEEPALIVE}, KEEPALIVE_BYTES);
  }

  /** Returns whether a forwarded {@code packet} reached the relay over TCP. */
  static boolean isFromStream(byte[] packet) {
    return packet[0] == FORWARDED_FROM_STREAM;
  }
}
