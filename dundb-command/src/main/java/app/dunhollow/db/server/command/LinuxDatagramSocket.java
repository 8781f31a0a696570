package app.dunhollow.db.server.command;

import app.dunhollow.db.transport.socket.Datagram;
import app.dunhollow.db.transport.socket.NativeDatagramSocket;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.PortUnreachableException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * {@code recvmmsg(2)}, and {@code sendmsg(2)} with the {@code UDP_SEGMENT} of udp(7) and the packet
 * info of ip(7) and ipv6(7), on x86-64 and AArch64. Unlike {@link DatagramChannel#send}, it also
 * lets several threads send at once. See journal/host-cpu.md and journal/server-sockets.md.
 */
public final class LinuxDatagramSocket implements NativeDatagramSocket {
  private static final int EINTR = 4;
  private static final int EAGAIN = 11;
  private static final int ECONNREFUSED = 111;

  // The fields of an mmsghdr, which starts with a msghdr.
  private static final int NAME_LENGTH_OFFSET = 8;
  private static final int CONTROL_LENGTH_OFFSET = 40;
  private static final int MESSAGE_LENGTH_OFFSET = 56;
  private static final int HEADER_BYTES = 64;

  // What a header points to.
  private static final int IOVEC_LENGTH_OFFSET = 8;
  private static final int ADDRESS_OFFSET = 16;
  private static final int CONTROL_OFFSET = ADDRESS_OFFSET + SocketStructs.ADDRESS_BYTES;
  private static final int DATA_OFFSET = CONTROL_OFFSET + SocketStructs.CONTROL_BYTES;

  private static final ThreadLocal<Messages> SEND_MESSAGES =
      ThreadLocal.withInitial(() -> new Messages(1, 65_536));
  private static final ThreadLocal<Messages> RECEIVE_MESSAGES =
      ThreadLocal.withInitial(() -> new Messages(MAX_RECEIVE_COUNT, Datagram.MAX_BYTES));

  /** An array of mmsghdr in native memory, followed by the body to which each points. */
  private static final class Messages {
    final ByteBuffer bytes;
    final long address;
    private final int messageCount;
    private final int bodyBytes;

    Messages(int messageCount, int dataBytes) {
      this.messageCount = messageCount;
      bodyBytes = (DATA_OFFSET + dataBytes + Long.BYTES - 1) & -Long.BYTES;
      bytes = ByteBuffer.allocateDirect(getBodyOffset(messageCount)).order(ByteOrder.LITTLE_ENDIAN);
      address = Pointer.nativeValue(Native.getDirectBufferPointer(bytes));
      for (int index = 0; index < messageCount; index++) {
        long body = address + getBodyOffset(index);
        bytes.position(index * HEADER_BYTES);
        bytes.putLong(body + ADDRESS_OFFSET).putLong(SocketStructs.ADDRESS_BYTES);
        bytes.putLong(body).putLong(1);
        bytes.putLong(body + CONTROL_OFFSET).putLong(SocketStructs.CONTROL_BYTES);
        bytes.position(getBodyOffset(index)).putLong(body + DATA_OFFSET).putLong(dataBytes);
      }
    }

    int getBodyOffset(int index) {
      return messageCount * HEADER_BYTES + index * bodyBytes;
    }
  }

  private final int descriptor;

  private LinuxDatagramSocket(DatagramChannel socket) throws IOException {
    descriptor = getDescriptor(socket);
    int[] enabled = {1};
    // An IPv6 socket reports the destination of an IPv4 datagram as a mapped address.
    if (socket.getLocalAddress() instanceof InetSocketAddress local
        && local.getAddress().isAnyLocalAddress()
        && setsockopt(
                descriptor,
                SocketStructs.SOL_IPV6,
                SocketStructs.IPV6_RECVPKTINFO,
                enabled,
                Integer.BYTES)
            < 0
        && setsockopt(
                descriptor, SocketStructs.SOL_IP, SocketStructs.IP_PKTINFO, enabled, Integer.BYTES)
            < 0) {
      throw createFailure("setsockopt(IP_PKTINFO)", Native.getLastError());
    }
  }

  /** Wraps the bound {@code socket}; for a caller that needs Linux in any case. */
  public static NativeDatagramSocket wrapSocket(DatagramChannel socket) throws IOException {
    Native.register(Platform.C_LIBRARY_NAME);
    return new LinuxDatagramSocket(socket);
  }

  /**
   * Makes all later UDP sockets use this class, if the platform, the kernel and the JVM allow it.
   */
  public static void install() {
    if (!Platform.isLinux() || !List.of("x86-64", "aarch64").contains(Platform.ARCH)) {
      return;
    }
    try (DatagramChannel probe = DatagramChannel.open()) {
      int descriptor = getDescriptor(probe);
      Native.register(Platform.C_LIBRARY_NAME);
      // Before Linux 4.18, sendmsg would ignore the option, and send one large datagram.
      if (setsockopt(
              descriptor,
              SocketStructs.SOL_UDP,
              SocketStructs.UDP_SEGMENT,
              new int[1],
              Integer.BYTES)
          < 0) {
        throw createFailure("setsockopt(UDP_SEGMENT)", Native.getLastError());
      }
      NativeDatagramSocket.installFactory(LinuxDatagramSocket::new);
    } catch (IOException | LinkageError e) {
      LoggerFactory.getLogger(LinuxDatagramSocket.class)
          .warn(
              "UDP has no segmentation offload, and the kernel selects the source address of"
                  + " answers: reason={}",
              e.toString());
    }
  }

  @Override
  public void sendPackets(
      InetSocketAddress target, @Nullable InetAddress source, List<byte[]> packets)
      throws IOException {
    Messages message = SEND_MESSAGES.get();
    ByteBuffer buffer = message.bytes;
    int body = message.getBodyOffset(0);
    SocketStructs.putAddress(buffer.position(body + ADDRESS_OFFSET), target);
    buffer.position(body + CONTROL_OFFSET);
    if (source != null) {
      SocketStructs.putPacketInfo(buffer, source);
    }
    if (packets.size() > 1) {
      SocketStructs.putSegmentSize(buffer, packets.get(0).length);
    }
    buffer.putLong(CONTROL_LENGTH_OFFSET, buffer.position() - body - CONTROL_OFFSET);
    buffer.position(body + DATA_OFFSET);
    for (int index = 0; index < packets.size(); index++) {
      buffer.put(packets.get(index));
    }
    buffer.putLong(body + IOVEC_LENGTH_OFFSET, buffer.position() - body - DATA_OFFSET);
    int error = sendmsg(descriptor, message.address, 0) < 0 ? Native.getLastError() : 0;
    if (error == 0 || error == EAGAIN) {
      return;
    }
    if (error == ECONNREFUSED) {
      throw new PortUnreachableException();
    }
    if (packets.size() == 1) {
      throw createFailure("sendmsg", error);
    }
    // Segmentation fails on a route with a smaller MTU, or without checksum offload.
    for (byte[] packet : packets) {
      sendPackets(target, source, List.of(packet));
    }
  }

  @Override
  public List<Datagram> receiveDatagrams() throws IOException {
    return receiveDatagrams((source, destination, firstByte, byteCount) -> new byte[byteCount]);
  }

  @Override
  public List<Datagram> receiveDatagrams(BufferSelector selector) throws IOException {
    Messages messages = RECEIVE_MESSAGES.get();
    int count = recvmmsg(descriptor, messages.address, MAX_RECEIVE_COUNT, 0, 0);
    if (count < 0) {
      int error = Native.getLastError();
      if (error == EAGAIN || error == EINTR) {
        return List.of();
      }
      throw createFailure("recvmmsg", error);
    }
    long nowNanos = System.nanoTime();
    ByteBuffer buffer = messages.bytes;
    List<Datagram> datagrams = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      int header = index * HEADER_BYTES;
      int body = messages.getBodyOffset(index);
      boolean hasPacketInfo = buffer.getLong(header + CONTROL_LENGTH_OFFSET) > 0;
      // The kernel has replaced these capacities by the lengths.
      buffer.putInt(header + NAME_LENGTH_OFFSET, SocketStructs.ADDRESS_BYTES);
      buffer.putLong(header + CONTROL_LENGTH_OFFSET, SocketStructs.CONTROL_BYTES);
      InetSocketAddress source = SocketStructs.readAddress(buffer, body + ADDRESS_OFFSET);
      InetAddress destination =
          hasPacketInfo ? SocketStructs.readPacketInfo(buffer, body + CONTROL_OFFSET) : null;
      int byteCount = buffer.getInt(header + MESSAGE_LENGTH_OFFSET);
      byte[] packet =
          selector.selectBuffer(source, destination, buffer.get(body + DATA_OFFSET), byteCount);
      if (packet != null) {
        buffer.get(body + DATA_OFFSET, packet);
        datagrams.add(new Datagram(source, destination, packet, nowNanos));
      }
    }
    return datagrams;
  }

  /** Java has no public API for it. The manifest of the command's jar exports this package. */
  private static int getDescriptor(DatagramChannel socket) throws IOException {
    try {
      return (int) Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(socket);
    } catch (ReflectiveOperationException e) {
      throw new IOException("The JVM needs --add-exports=java.base/sun.nio.ch=ALL-UNNAMED", e);
    }
  }

  private static IOException createFailure(String call, int error) {
    return new IOException(call + " failed: errno=" + error);
  }

  private static native long sendmsg(int descriptor, long message, int flags);

  private static native int recvmmsg(
      int descriptor, long messages, int count, int flags, long timeout);

  private static native int setsockopt(
      int descriptor, int level, int name, int[] value, int length);
}
