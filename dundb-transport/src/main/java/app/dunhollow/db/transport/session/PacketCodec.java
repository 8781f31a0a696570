package app.dunhollow.db.transport.session;

import app.dunhollow.db.transport.noise.PacketCipher;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.wire.Packet;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Converts the {@link Packet}s of one session to and from their encrypted form. */
final class PacketCodec {
  /** Followed by the session id. */
  static final byte FROM_INITIATOR = 0x40;

  /** Followed by the length of the second Noise message, and that message. */
  static final byte WITH_RESPONSE = 0x41;

  static final byte FROM_RESPONDER = 0x42;

  /** Unencrypted; followed by the id of a session or dial that the sender does not have. */
  static final byte RESET = 0x43;

  private static final int ID_HEADER_BYTES = 1 + Long.BYTES;

  /** A session ends before either key has encrypted more packets; see RFC 9001, appendix B.1. */
  static final long MAX_PACKET_COUNT = 1L << 26;

  private static final int MAX_NUMBER_BYTES = 4;
  private static final int PRESENCE_PROBE_BYTES = 16;

  /** The session id of a presence probe is its sender's time in milliseconds, within this mask. */
  private static final long PRESENCE_TIME_MASK = (1 << 20) - 1;

  record Decoded(long number, Packet packet) {}

  private final PacketCipher cipher;
  private final long sessionId;
  private byte[] header;
  private long sentCount;

  /** The responder repeats {@code response} in every packet until {@link #omitResponse}. */
  PacketCodec(PacketCipher cipher, ByteString response, boolean initiator) {
    this.cipher = cipher;
    sessionId = deriveId(response);
    header =
        initiator
            ? createHeader(FROM_INITIATOR, sessionId)
            : ByteString.copyFrom(new byte[] {WITH_RESPONSE, (byte) response.size()})
                .concat(response)
                .toByteArray();
  }

  /** Returns the first bytes of the ephemeral key in a Noise message. */
  static long deriveId(ByteString handshakeMessage) {
    return handshakeMessage.asReadOnlyByteBuffer().getLong();
  }

  /** Returns whether {@code packet} starts with {@code type} and an id. */
  static boolean hasHeader(byte[] packet, byte type) {
    return packet.length >= ID_HEADER_BYTES && packet[0] == type;
  }

  static long readId(byte[] packet) {
    return ByteBuffer.wrap(packet).getLong(1);
  }

  static byte[] createReset(long id) {
    return createHeader(RESET, id);
  }

  /**
   * Returns a packet of no session. Any machine answers it with a reset, and it is long enough for
   * a relay's refusal.
   */
  static byte[] createPresenceProbe(long nowMicros) {
    return ByteBuffer.allocate(PRESENCE_PROBE_BYTES)
        .put(FROM_INITIATOR)
        .putLong(nowMicros / 1_000 & PRESENCE_TIME_MASK)
        .array();
  }

  /** Returns the time since the probe that {@code answer} echoes. */
  static long computePresenceRoundTripMicros(byte[] answer, long nowMicros) {
    return 1_000 * (nowMicros / 1_000 - readId(answer) & PRESENCE_TIME_MASK);
  }

  static boolean isPresenceAnswer(byte[] packet) {
    return hasHeader(packet, RESET) && (readId(packet) & ~PRESENCE_TIME_MASK) == 0;
  }

  /** Returns the second Noise message in {@code packet}, or null if it has none. */
  static @Nullable ByteString readResponse(byte[] packet) {
    return packet.length > 2
            && packet[0] == WITH_RESPONSE
            && getHeaderLength(packet) <= packet.length
        ? ByteString.copyFrom(packet, 2, getHeaderLength(packet) - 2)
        : null;
  }

  long getSessionId() {
    return sessionId;
  }

  PacketCipher getCipher() {
    return cipher;
  }

  /** Returns the number of the next packet. */
  long getSentCount() {
    return sentCount;
  }

  /** Returns the size of the largest {@link Packet} that fits a datagram. */
  int getMaxPlaintextBytes() {
    return PacketChannel.MAX_DATAGRAM_BYTES
        - header.length
        - MAX_NUMBER_BYTES
        - PacketCipher.TAG_BYTES;
  }

  void omitResponse() {
    header = new byte[] {FROM_RESPONDER};
  }

  byte[] encodePacket(Packet packet) {
    long number = sentCount++;
    int plaintextBytes = packet.getSerializedSize();
    int numberBytes = CodedOutputStream.computeUInt64SizeNoTag(number);
    byte[] encoded =
        Arrays.copyOf(
            header, header.length + numberBytes + plaintextBytes + PacketCipher.TAG_BYTES);
    try {
      CodedOutputStream output =
          CodedOutputStream.newInstance(encoded, header.length, numberBytes + plaintextBytes);
      output.writeUInt64NoTag(number);
      packet.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    cipher.encryptPacket(number, encoded, header.length + numberBytes);
    return encoded;
  }

  /** Returns null if {@code encoded} is not an unaltered packet of the peer. */
  @Nullable Decoded decodePacket(byte[] encoded) {
    if (encoded.length <= PacketCipher.TAG_BYTES || getHeaderLength(encoded) > encoded.length) {
      return null;
    }
    int offset = getHeaderLength(encoded);
    try {
      CodedInputStream input =
          CodedInputStream.newInstance(encoded, offset, encoded.length - offset);
      long number = Integer.toUnsignedLong(input.readUInt32());
      return new Decoded(
          number,
          Packet.parseFrom(
              cipher.decryptPacket(number, encoded, offset + input.getTotalBytesRead())));
    } catch (IOException e) {
      return null;
    }
  }

  private static int getHeaderLength(byte[] packet) {
    return switch (packet[0]) {
      case FROM_INITIATOR -> ID_HEADER_BYTES;
      case WITH_RESPONSE -> 2 + Byte.toUnsignedInt(packet[1]);
      default -> 1;
    };
  }

  private static byte[] createHeader(byte type, long id) {
    return ByteBuffer.allocate(ID_HEADER_BYTES).put(type).putLong(id).array();
  }
}
