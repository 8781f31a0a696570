package app.dunhollow.db.transport.socket;

import app.dunhollow.db.transport.packet.PacketChannel;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream into its length-prefixed packets. */
final class PacketFramer {
  private static final byte[] EMPTY = {};

  private int lengthByteCount;
  private int packetLength;
  private byte[] partialPacket = EMPTY;
  private int filledBytes;

  static void encodePacket(byte[] packet, ByteBuffer output) {
    output.putInt(packet.length).put(packet);
  }

  /** Returns the next packet, or null once all of {@code bytes} are consumed. */
  byte @Nullable [] readPacket(ByteBuffer bytes) throws ProtocolException {
    for (; lengthByteCount < Integer.BYTES; lengthByteCount++) {
      if (!bytes.hasRemaining()) {
        return null;
      }
      packetLength = packetLength << Byte.SIZE | Byte.toUnsignedInt(bytes.get());
    }
    if (packetLength < 0 || packetLength > PacketChannel.MAX_PACKET_BYTES) {
      throw new ProtocolException(
          "Packet has "
              + Integer.toUnsignedString(packetLength)
              + " bytes, limit "
              + PacketChannel.MAX_PACKET_BYTES);
    }
    int endOffset = Math.min(packetLength, filledBytes + bytes.remaining());
    if (endOffset > partialPacket.length) {
      // Grows with the bytes that have arrived, so that a length alone occupies no memory.
      partialPacket = Arrays.copyOf(partialPacket, Math.min(packetLength, 2 * endOffset));
    }
    bytes.get(partialPacket, filledBytes, endOffset - filledBytes);
    filledBytes = endOffset;
    if (filledBytes < packetLength) {
      return null;
    }
    byte[] packet = partialPacket;
    partialPacket = EMPTY;
    lengthByteCount = 0;
    packetLength = 0;
    filledBytes = 0;
    return packet;
  }
}
