package app.dunhollow.db.server.host;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Divides the open-file limit, so that connections cannot keep the storage from opening a file. */
record DescriptorBudget(int limit) {
  private static final int MAX_LIMIT = 1 << 18;

  /** For jars, event loops, write-ahead logs, metrics and connections to other hosts. */
  private static final int MAX_RESERVE = 512;

  static DescriptorBudget forThisProcess() {
    return new DescriptorBudget(
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                && unix.getMaxFileDescriptorCount() > 0
            ? (int) Math.min(unix.getMaxFileDescriptorCount(), MAX_LIMIT)
            : MAX_LIMIT);
  }

  int getStorageFileCount() {
    return limit / 32;
  }

  int getConnectionCount() {
    return limit - getStorageFileCount() - Math.min(MAX_RESERVE, limit / 2);
  }
}
