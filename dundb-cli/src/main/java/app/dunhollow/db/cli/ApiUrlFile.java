package app.dunhollow.db.cli;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code api-url}, through which commands find the node that holds a data directory. The
 * node keeps it locked, so the file of a killed node is ignored, and the token is never sent to
 * whatever listens on that port now.
 */
public final class ApiUrlFile implements AutoCloseable {
  private static final String FILE_NAME = "api-url";

  /** Past the content, because a lock on Windows also blocks reads. */
  private static final long LOCK_POSITION = 1 << 20;

  private final FileChannel channel;

  /** Publishes {@code url} until {@link #close}. The caller holds {@code dataDirectory}. */
  public ApiUrlFile(Path dataDirectory, String url) throws IOException {
    Path file = Files.writeString(dataDirectory.resolve(FILE_NAME), url + "\n");
    channel = FileChannel.open(file, StandardOpenOption.WRITE);
    channel.lock(LOCK_POSITION, 1, false);
  }

  /** Returns the URL of the running node that holds {@code dataDirectory}, or null. */
  public static @Nullable String findUrl(Path dataDirectory) throws IOException {
    Path file = dataDirectory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return null;
    }
    try (FileChannel channel = FileChannel.open(file)) {
      return channel.tryLock(LOCK_POSITION, 1, true) == null
          ? Files.readString(file).strip()
          : null;
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
