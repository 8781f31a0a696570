package app.dunhollow.db.rig.network.packet;

import java.nio.ByteBuffer;

/** The header fields of an IPv4 packet that the kernel has built. */
final class IpPacket {
  private static final int PROTOCOL_TCP = 6;
  private static final int PROTOCOL_UDP = 17;
  private static final int FRAGMENT_OFFSET = 6;
  private static final int PROTOCOL_OFFSET = 9;
  private static final int CHECKSUM_OFFSET = 10;
  private static final int SOURCE_OFFSET = 12;
  private static final int DESTINATION_OFFSET = 16;
  private static final int UDP_CHECKSUM_OFFSET = 6;
  private static final int TCP_SEQUENCE_OFFSET = 4;
  private static final int TCP_FLAGS_OFFSET = 13;
  private static final int TCP_CHECKSUM_OFFSET = 16;
  private static final int TCP_SYN = 0x02;
  private static final int TCP_ACK = 0x10;

  private final ByteBuffer bytes;

  IpPacket(byte[] bytes) {
    this.bytes = ByteBuffer.wrap(bytes);
  }

  static String formatAddress(int address) {
    return "%d.%d.%d.%d"
        .formatted(address >>> 24, (address >> 16) & 0xff, (address >> 8) & 0xff, address & 0xff);
  }

  byte[] getBytes() {
    return bytes.array();
  }

  int getLength() {
    return bytes.capacity();
  }

  boolean isVersion4() {
    return bytes.get(0) >> 4 == 4;
  }

  int getSource() {
    return bytes.getInt(SOURCE_OFFSET);
  }

  int getDestination() {
    return bytes.getInt(DESTINATION_OFFSET);
  }

  boolean isMulticast() {
    return getDestination() >>> 28 == 0xe;
  }

  /** False for a fragment that has no UDP header. */
  boolean isUdp() {
    return hasHeaderOf(PROTOCOL_UDP);
  }

  boolean isTcpConnectionRequest() {
    return hasHeaderOf(PROTOCOL_TCP)
        && (bytes.get(getHeaderLength() + TCP_FLAGS_OFFSET) & (TCP_SYN | TCP_ACK)) == TCP_SYN;
  }

  int getTcpSequenceNumber() {
    return bytes.getInt(getHeaderLength() + TCP_SEQUENCE_OFFSET);
  }

  int getSourcePort() {
    return bytes.getChar(getHeaderLength());
  }

  int getDestinationPort() {
    return bytes.getChar(getHeaderLength() + 2);
  }

  void setSource(int address) {
    replaceAddress(SOURCE_OFFSET, address);
  }

  void setDestination(int address) {
    replaceAddress(DESTINATION_OFFSET, address);
  }

  boolean hasPorts() {
    return isUdp() || hasHeaderOf(PROTOCOL_TCP);
  }

  void setSourcePort(int port) {
    replaceWord(getHeaderLength(), (port << 16) | getDestinationPort());
  }

  void setDestinationPort(int port) {
    replaceWord(getHeaderLength(), (getSourcePort() << 16) | port);
  }

  private void replaceAddress(int offset, int address) {
    int oldAddress = bytes.getInt(offset);
    if (oldAddress != address) {
      updateChecksum(CHECKSUM_OFFSET, oldAddress, address);
      replaceWord(offset, address);
    }
  }

  /** Replaces four bytes that the checksum of TCP or UDP covers. */
  private void replaceWord(int offset, int value) {
    int oldValue = bytes.getInt(offset);
    bytes.putInt(offset, value);
    if (hasHeaderOf(PROTOCOL_TCP)) {
      updateChecksum(getHeaderLength() + TCP_CHECKSUM_OFFSET, oldValue, value);
    } else if (isUdp() && bytes.getChar(getHeaderLength() + UDP_CHECKSUM_OFFSET) != 0) {
      updateChecksum(getHeaderLength() + UDP_CHECKSUM_OFFSET, oldValue, value);
    }
  }

  /** Equation 3 of RFC 1624. Zero is written as 0xffff, because to UDP it means no checksum. */
  private void updateChecksum(int offset, int oldValue, int newValue) {
    int sum = ~bytes.getChar(offset) & 0xffff;
    sum += (~oldValue >>> 16) + (~oldValue & 0xffff) + (newValue >>> 16) + (newValue & 0xffff);
    bytes.putChar(offset, (char) ~(sum % 0xffff));
  }

  private boolean hasHeaderOf(int protocol) {
    return bytes.get(PROTOCOL_OFFSET) == protocol && (bytes.getChar(FRAGMENT_OFFSET) & 0x1fff) == 0;
  }

  private int getHeaderLength() {
    return (bytes.get(0) & 0xf) * 4;
  }
}
