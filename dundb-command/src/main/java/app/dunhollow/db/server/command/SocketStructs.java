package app.dunhollow.db.server.command;

import java.net.Inet4Address;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;

/** Encodes and decodes the structures of socket calls, for Linux on x86-64 and AArch64. */
final class SocketStructs {
  static final int SOL_IP = 0;
  static final int SOL_UDP = 17;
  static final int SOL_IPV6 = 41;
  static final int IP_PKTINFO = 8;
  static final int IPV6_RECVPKTINFO = 49;
  static final int UDP_SEGMENT = 103;

  /** A sockaddr_in6, with padding. */
  static final int ADDRESS_BYTES = 32;

  /** A packet info and a segment size, each after its cmsghdr. */
  static final int CONTROL_BYTES = 64;

  private static final short AF_INET = 2;
  private static final short AF_INET6 = 10;
  private static final int IPV6_PKTINFO = 50;
  private static final int CMSGHDR_BYTES = 16;
  private static final int IPV4_BYTES = 4;
  private static final int IPV6_BYTES = 16;

  private SocketStructs() {}

  /** Writes a sockaddr. A dual-stack socket also accepts a sockaddr_in. */
  static void putAddress(ByteBuffer buffer, InetSocketAddress target) {
    short port = Short.reverseBytes((short) target.getPort());
    if (target.getAddress() instanceof Inet6Address address) {
      buffer.putShort(AF_INET6).putShort(port).putInt(0);
      buffer.put(address.getAddress()).putInt(address.getScopeId());
    } else {
      buffer.putShort(AF_INET).putShort(port).put(target.getAddress().getAddress());
    }
  }

  /** Reads the sockaddr at {@code offset}. A mapped IPv4 address yields an {@link Inet4Address}. */
  static InetSocketAddress readAddress(ByteBuffer buffer, int offset) throws UnknownHostException {
    int port = Short.toUnsignedInt(Short.reverseBytes(buffer.getShort(offset + 2)));
    if (buffer.getShort(offset) == AF_INET) {
      return new InetSocketAddress(
          InetAddress.getByAddress(readBytes(buffer, offset + 4, IPV4_BYTES)), port);
    }
    byte[] bytes = readBytes(buffer, offset + 8, IPV6_BYTES);
    int scopeId = buffer.getInt(offset + 24);
    return new InetSocketAddress(
        scopeId == 0
            ? InetAddress.getByAddress(bytes)
            : Inet6Address.getByAddress(null, bytes, scopeId),
        port);
  }

  /** Writes the control message that makes {@code source} the local address of a datagram. */
  static void putPacketInfo(ByteBuffer buffer, InetAddress source) {
    if (source instanceof Inet6Address) {
      buffer.putLong(CMSGHDR_BYTES + 20).putInt(SOL_IPV6).putInt(IPV6_PKTINFO);
      buffer.put(source.getAddress()).putLong(0);
    } else {
      buffer.putLong(CMSGHDR_BYTES + 12).putInt(SOL_IP).putInt(IP_PKTINFO);
      buffer.putInt(0).put(source.getAddress()).putLong(0);
    }
  }

  /** Returns the local address in the packet info at {@code offset}. */
  static InetAddress readPacketInfo(ByteBuffer buffer, int offset) throws UnknownHostException {
    return InetAddress.getByAddress(
        buffer.getInt(offset + Long.BYTES) == SOL_IPV6
            ? readBytes(buffer, offset + CMSGHDR_BYTES, IPV6_BYTES)
            : readBytes(buffer, offset + CMSGHDR_BYTES + Integer.BYTES, IPV4_BYTES));
  }

  /** Writes the control message that divides a send into datagrams of {@code byteCount}. */
  static void putSegmentSize(ByteBuffer buffer, int byteCount) {
    buffer.putLong(CMSGHDR_BYTES + Short.BYTES).putInt(SOL_UDP).putInt(UDP_SEGMENT);
    buffer.putLong(byteCount);
  }

  static byte[] readBytes(ByteBuffer buffer, int offset, int byteCount) {
    byte[] bytes = new byte[byteCount];
    buffer.get(offset, bytes);
    return bytes;
  }
}
