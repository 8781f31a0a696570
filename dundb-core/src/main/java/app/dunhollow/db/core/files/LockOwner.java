package app.dunhollow.db.core.files;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the process that holds a lock file after it has lost its POSIX lock, which happens when an
 * app reads or copies its own data directory. The file names a process id, and {@code /proc} tells
 * whether that process has this very file open. So a record that a crash or a copy has left locks
 * nothing.
 */
final class LockOwner {
  private static final Logger LOG = LoggerFactory.getLogger(LockOwner.class);
  private static final Path OWN_PROCESS = Paths.get("/proc/self");

  private LockOwner() {}

  /**
   * Records this process in {@code file}, which {@code channel} has locked, unless another owns it.
   */
  static boolean tryClaim(Path file, FileChannel channel) throws IOException {
    if (!Files.isSymbolicLink(OWN_PROCESS)) {
      return true;
    }
    long ownId = Long.parseLong(Files.readSymbolicLink(OWN_PROCESS).toString());
    ByteBuffer record = ByteBuffer.allocate(Long.BYTES);
    if (channel.read(record, 0) == Long.BYTES
        && hasOpenFile(record.getLong(0), file)
        && !isOwnThread(record.getLong(0))) {
      return false;
    }
    try {
      channel.write(ByteBuffer.allocate(Long.BYTES).putLong(0, ownId), 0);
    } catch (IOException e) {
      // A full disk must not prevent a start.
      LOG.warn("Cannot record the process id in {}: {}", file, e.toString());
    }
    return true;
  }

  /** Threads take their ids from the same range, and show the descriptors of their process. */
  private static boolean isOwnThread(long processId) {
    return Files.exists(OWN_PROCESS.resolve("task/" + processId));
  }

  private static boolean hasOpenFile(long processId, Path file) {
    File[] descriptors = OWN_PROCESS.resolveSibling(processId + "/fd").toFile().listFiles();
    return descriptors != null
        && Arrays.stream(descriptors)
            .anyMatch(descriptor -> refersToFile(descriptor.toPath(), file));
  }

  private static boolean refersToFile(Path descriptor, Path file) {
    try {
      return Files.isSameFile(descriptor, file);
    } catch (IOException e) {
      // The process has closed the descriptor since the listing.
      return false;
    }
  }
}
