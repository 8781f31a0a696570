package app.dunhollow.db.rig.fleetbench.socket;

import com.sun.jna.FunctionMapper;
import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Locale;
import java.util.Map;

/**
 * The socket calls of 64-bit Linux, for IPv4. Java's own sockets cannot choose the source address
 * of a datagram. Names are the C names in camel case, and a {@code long} buffer is an address.
 */
final class Syscalls {
  static final int SOCK_STREAM = 1;
  static final int SOCK_DGRAM = 2;
  static final int IPPROTO_IP = 0;
  static final int IPPROTO_TCP = 6;
  static final int SOL_SOCKET = 1;
  static final int SO_SNDBUF = 7;
  static final int SO_RCVBUF = 8;
  static final int IP_PKTINFO = 8;
  static final int IP_BIND_ADDRESS_NO_PORT = 24;
  static final int TCP_NODELAY = 1;
  static final int MSG_NOSIGNAL = 0x4000;
  static final int EAGAIN = 11;
  static final int EINPROGRESS = 115;
  static final int EPOLL_CTL_ADD = 1;
  static final int EPOLL_CTL_MOD = 3;
  static final int EPOLLIN = 0x1;
  static final int EPOLLOUT = 0x4;
  static final int EPOLLERR = 0x8;
  static final int SOCKADDR_BYTES = 16;

  private static final int AF_INET = 2;
  private static final int SOCK_NONBLOCK = 0x800;
  private static final int SOCK_CLOEXEC = 0x80000;

  static {
    FunctionMapper toSnakeCase =
        (library, method) -> method.getName().replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT);
    Native.register(
        Syscalls.class,
        NativeLibrary.getInstance(
            Platform.C_LIBRARY_NAME, Map.of(Library.OPTION_FUNCTION_MAPPER, toSnakeCase)));
  }

  private Syscalls() {}

  /** Returns {@code result}, or throws with the text of {@code errno} if it is negative. */
  static int checkResult(String call, int result) {
    if (result < 0) {
      throw new IllegalStateException(call + " failed: " + describeError());
    }
    return result;
  }

  static String describeError() {
    return strerror(Native.getLastError());
  }

  static int openSocket(int type) {
    return checkResult("socket", socket(AF_INET, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  }

  static void setOption(int descriptor, int level, int name, int value) {
    checkResult(
        "setsockopt " + name,
        setsockopt(descriptor, level, name, new int[] {value}, Integer.BYTES));
  }

  /** Returns a {@code sockaddr_in}. */
  static byte[] encodeAddress(int ipAddress, int port) {
    return ByteBuffer.allocate(SOCKADDR_BYTES)
        .order(ByteOrder.nativeOrder())
        .putShort((short) AF_INET)
        .order(ByteOrder.BIG_ENDIAN)
        .putShort((short) port)
        .putInt(ipAddress)
        .array();
  }

  static long getAddress(ByteBuffer directBuffer) {
    return Pointer.nativeValue(Native.getDirectBufferPointer(directBuffer));
  }

  static native int close(int descriptor);

  static native int bind(int descriptor, byte[] address, int addressBytes);

  static native int connect(int descriptor, byte[] address, int addressBytes);

  static native long recv(int descriptor, long buffer, long byteCount, int flags);

  static native long send(int descriptor, long buffer, long byteCount, int flags);

  static native int recvmmsg(int descriptor, long messages, int count, int flags, long timeout);

  static native int sendmmsg(int descriptor, long messages, int count, int flags);

  static native int epollCreate1(int flags);

  static native int epollCtl(int epollDescriptor, int operation, int descriptor, int[] event);

  static native int epollWait(int epollDescriptor, long events, int maxCount, int timeoutMillis);

  private static native int socket(int domain, int type, int protocol);

  private static native int setsockopt(
      int descriptor, int level, int name, int[] value, int valueBytes);

  private static native String strerror(int errorNumber);
}
