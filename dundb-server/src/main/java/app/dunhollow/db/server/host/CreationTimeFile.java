package app.dunhollow.db.server.host;

import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.error.StorageException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Records when a host's storage was empty, so that the host can tell that it was erased. */
final class CreationTimeFile {
  private static final String FILE_NAME = "created-at-millis";

  private CreationTimeFile() {}

  /** Returns the wall time of the first call with {@code directory}, which this method creates. */
  static long readOrCreate(Path directory) {
    Path file = directory.resolve(FILE_NAME);
    try {
      if (!Files.exists(file)) {
        PrivateFiles.createDirectories(directory);
        PrivateFiles.writeAtomically(
            file, Long.toString(Clock.SYSTEM.getWallMillis()).getBytes(StandardCharsets.US_ASCII));
      }
      return Long.parseLong(Files.readString(file));
    } catch (IOException | NumberFormatException e) {
      throw StorageException.forFailure("Cannot read or create " + file, e);
    }
  }
}
