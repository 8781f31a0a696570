package app.dunhollow.db.rig.fleetbench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Delays each fsync of a host by a preloaded library, which works for every build and needs no
 * privileges. The library reads the delay from a file at each call.
 */
final class FsyncDelay {
  private static final String SOURCE =
      """
      #include <stdio.h>
      #include <stdlib.h>
      #include <sys/syscall.h>
      #include <unistd.h>

      static int sync_after_delay(long call, int descriptor) {
        FILE *file = fopen(getenv("DUNDB_FSYNC_DELAY_FILE"), "re");
        if (file != NULL) {
          unsigned delay_millis;
          if (fscanf(file, "%u", &delay_millis) == 1) usleep(delay_millis * 1000);
          fclose(file);
        }
        return syscall(call, descriptor);
      }

      int fsync(int descriptor) { return sync_after_delay(SYS_fsync, descriptor); }
      int fdatasync(int descriptor) { return sync_after_delay(SYS_fdatasync, descriptor); }
      """;

  private final Path directory;
  private final Path library;

  /** Compiles the library into {@code directory} with {@code cc}. */
  FsyncDelay(Path directory) throws IOException {
    this.directory = directory;
    library = directory.resolve("fsync-delay.so");
    Path source = Files.writeString(directory.resolve("fsync-delay.c"), SOURCE);
    Process compiler =
        new ProcessBuilder("cc", "-shared", "-fPIC", "-o", library.toString(), source.toString())
            .inheritIO()
            .start();
    if (compiler.onExit().join().exitValue() != 0) {
      throw new IOException("kind=fsync needs a C compiler, and cc failed on " + source);
    }
  }

  /** Returns the command that runs a host with the library. */
  List<String> getCommandPrefix(int hostIndex) {
    return List.of("env", "LD_PRELOAD=" + library, "DUNDB_FSYNC_DELAY_FILE=" + getFile(hostIndex));
  }

  void setDelayMillis(int hostIndex, int delayMillis) {
    try {
      Files.writeString(getFile(hostIndex), Integer.toString(delayMillis));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path getFile(int hostIndex) {
    return directory.resolve("fsync-delay-" + hostIndex);
  }
}
