package app.dunhollow.db.server.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** Decides whether a host's flushes and compactions bypass the page cache. */
final class DirectIoProbe {
  /** Others, such as tmpfs and older ZFS, can refuse O_DIRECT. */
  private static final Set<String> FILE_SYSTEM_TYPES = Set.of("ext4", "xfs");

  private DirectIoProbe() {}

  static boolean isSupported(Path directory) {
    try {
      return FILE_SYSTEM_TYPES.contains(Files.getFileStore(directory).type());
    } catch (IOException e) {
      // The mount table can be unreadable in a container.
      return false;
    }
  }
}
