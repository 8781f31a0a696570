package app.dunhollow.db.server.host;

import app.dunhollow.db.core.runtime.DaemonThreads;
import app.dunhollow.db.transport.socket.SegmentationOffload;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.DatagramChannel;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@code sendmsg(2)} with the {@code UDP_SEGMENT} of udp(7), on x86-64 and AArch64. Unlike {@link
 * DatagramChannel#send}, it also lets several threads send at once. See journal/host-cpu.md.
 */
public final class LinuxSegmentationOffload implements SegmentationOffload {
  private static final Logger LOG = LoggerFactory.getLogger(LinuxSegmentationOffload.class);

  private static final short AF_INET = 2;
  private static final short AF_INET6 = 10;
  private static final int SOL_UDP = 17;
  private static final int UDP_SEGMENT = 103;
  private static final int SOCKADDR_IN6_BYTES = 28;

  /** A cmsghdr and the 16-bit segment size. */
  private static final int CONTROL_BYTES = 18;

  // A thread's buffer holds a msghdr, and these parts of it.
  private static final int IOVEC_OFFSET = 56;
  private static final int CONTROL_OFFSET = 72;
  private static final int ADDRESS_OFFSET = 96;
  private static final int DATA_OFFSET = 128;

  private record NativeBuffer(ByteBuffer bytes, long address) {}

  private static final ThreadLocal<NativeBuffer> BUFFER =
      ThreadLocal.withInitial(LinuxSegmentationOffload::allocateBuffer);

  private final long descriptorFieldOffset;

  private LinuxSegmentationOffload(long descriptorFieldOffset) {
    this.descriptorFieldOffset = descriptorFieldOffset;
  }

  /** Returns at once. Until the native library has loaded, each datagram is one system call. */
  public static void installInBackground() {
    DaemonThreads.startThread(
        "dundb-native-loader",
        () -> {
          SegmentationOffload offload = tryCreate();
          if (offload != null) {
            SegmentationOffload.installOffload(offload);
          }
        });
  }

  /** Returns null if the platform, the kernel or the JVM does not allow it. */
  static @Nullable SegmentationOffload tryCreate() {
    if (!Platform.isLinux() || !List.of("x86-64", "aarch64").contains(Platform.ARCH)) {
      return null;
    }
    try (DatagramChannel probe = DatagramChannel.open()) {
      Native.register(Platform.C_LIBRARY_NAME);
      // Java has no API for the descriptor of a channel.
      long offset = PlatformDependent.objectFieldOffset(probe.getClass().getDeclaredField("fdVal"));
      int descriptor = PlatformDependent.getInt(probe, offset);
      // Before Linux 4.18, sendmsg would ignore the option, and send one large datagram.
      if (getsockopt(descriptor, SOL_UDP, UDP_SEGMENT, new int[1], new int[] {Integer.BYTES}) < 0) {
        throw new IOException("getsockopt(UDP_SEGMENT) failed: errno=" + Native.getLastError());
      }
      return new LinuxSegmentationOffload(offset);
    } catch (IOException | NoSuchFieldException | RuntimeException | LinkageError e) {
      LOG.info("UDP segmentation offload is unavailable: reason={}", e.toString());
      return null;
    }
  }

  @Override
  public boolean trySend(DatagramChannel socket, InetSocketAddress target, List<byte[]> packets) {
    ByteBuffer buffer = BUFFER.get().bytes();
    long base = BUFFER.get().address();
    buffer.position(DATA_OFFSET);
    packets.forEach(buffer::put);
    int byteCount = buffer.position() - DATA_OFFSET;

    buffer.position(0);
    buffer.putLong(base + ADDRESS_OFFSET).putLong(SOCKADDR_IN6_BYTES);
    buffer.putLong(base + IOVEC_OFFSET).putLong(1);
    buffer.putLong(base + CONTROL_OFFSET).putLong(packets.size() == 1 ? 0 : CONTROL_BYTES);
    buffer.position(IOVEC_OFFSET).putLong(base + DATA_OFFSET).putLong(byteCount);
    buffer.position(CONTROL_OFFSET).putLong(CONTROL_BYTES).putInt(SOL_UDP).putInt(UDP_SEGMENT);
    buffer.putShort((short) packets.get(0).length);
    writeAddress(buffer.position(ADDRESS_OFFSET), target);
    return sendmsg(PlatformDependent.getInt(socket, descriptorFieldOffset), base, 0) >= 0;
  }

  /** A dual-stack socket also accepts a sockaddr_in. */
  private static void writeAddress(ByteBuffer buffer, InetSocketAddress target) {
    short port = Short.reverseBytes((short) target.getPort());
    if (target.getAddress() instanceof Inet6Address address) {
      buffer.putShort(AF_INET6).putShort(port).putInt(0);
      buffer.put(address.getAddress()).putInt(address.getScopeId());
    } else {
      buffer.putShort(AF_INET).putShort(port).put(target.getAddress().getAddress());
    }
  }

  private static NativeBuffer allocateBuffer() {
    ByteBuffer bytes =
        ByteBuffer.allocateDirect(DATA_OFFSET + 65_536).order(ByteOrder.LITTLE_ENDIAN);
    return new NativeBuffer(bytes, Pointer.nativeValue(Native.getDirectBufferPointer(bytes)));
  }

  private static native long sendmsg(int descriptor, long message, int flags);

  private static native int getsockopt(
      int descriptor, int level, int name, int[] value, int[] length);
}
