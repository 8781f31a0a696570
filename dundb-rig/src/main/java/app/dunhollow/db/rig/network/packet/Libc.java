package app.dunhollow.db.rig.network.packet;

import com.sun.jna.FunctionMapper;
import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import java.util.Locale;
import java.util.Map;

/** The system calls of 64-bit Linux that Java lacks. Names are the C names in camel case. */
final class Libc {
  static final int O_RDWR = 0x2;
  static final int O_NONBLOCK = 0x800;
  static final int O_CLOEXEC = 0x80000;
  static final int CLONE_NEWNET = 0x40000000;

  static {
    FunctionMapper toSnakeCase =
        (library, method) -> method.getName().replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT);
    Native.register(
        Libc.class,
        NativeLibrary.getInstance(
            Platform.C_LIBRARY_NAME, Map.of(Library.OPTION_FUNCTION_MAPPER, toSnakeCase)));
  }

  private Libc() {}

  /** Returns {@code result}, or throws with the text of {@code errno} if it is negative. */
  static int checkResult(String call, int result) {
    if (result < 0) {
      throw new IllegalStateException(call + " failed: " + strerror(Native.getLastError()));
    }
    return result;
  }

  static int openFile(String path, int flags) {
    return checkResult("open " + path, open(path, flags | O_CLOEXEC));
  }

  static native int close(int descriptor);

  static native long read(int descriptor, byte[] buffer, long byteCount);

  static native long write(int descriptor, byte[] buffer, long byteCount);

  static native int ioctl(int descriptor, long request, byte[] argument);

  static native int unshare(int flags);

  static native int setns(int descriptor, int type);

  static native int setpriority(int which, int who, int niceValue);

  static native int epollCreate1(int flags);

  static native int epollCtl(int epollDescriptor, int operation, int descriptor, int[] event);

  static native int epollWait(int epollDescriptor, int[] events, int maxCount, int timeoutMillis);

  private static native int open(String path, int flags);

  private static native String strerror(int errorNumber);
}
