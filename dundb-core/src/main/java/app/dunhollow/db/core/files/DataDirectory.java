package app.dunhollow.db.core.files;

import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.StorageException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A versioned directory that one device or host holds exclusively until {@link #close}. */
public final class DataDirectory implements AutoCloseable {
  private static final String FORMAT_FILE = "format";
  private static final String LOCK_FILE = "lock";

  /**
   * The directories that this process holds. Closing any descriptor of a file releases the whole
   * process's POSIX lock on it, so a second open must fail before it opens the lock file.
   */
  private static final Set<Path> LOCKED_PATHS = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final String kind;
  private final AtomicBoolean closed = new AtomicBoolean();
  private @Nullable FileChannel lockChannel;
  private int version;

  private DataDirectory(Path path, String kind) {
    this.path = path;
    this.kind = kind;
  }

  /**
   * Creates {@code path} if needed, and locks it.
   *
   * @param kind who uses it, such as "device" or "host"
   * @param version the only format version that the caller can read
   * @throws InvalidRequestException if it is in use, or has another kind or version
   */
  public static DataDirectory open(Path path, String kind, int version) {
    return open(path, kind, version, version);
  }

  /**
   * Also opens a directory that {@link #raiseVersion} has given a version up to {@code maxVersion}.
   */
  public static DataDirectory open(Path path, String kind, int version, int maxVersion) {
    try {
      PrivateFiles.createDirectories(path);
      DataDirectory directory = new DataDirectory(path.toRealPath(), kind);
      if (!LOCKED_PATHS.add(directory.path)) {
        throw new InvalidRequestException("Data directory " + path + " is in use by this process");
      }
      try {
        directory.acquireLock();
        directory.checkFormat(version, maxVersion);
        return directory;
      } catch (IOException | RuntimeException e) {
        directory.close();
        throw e;
      }
    } catch (IOException e) {
      throw StorageException.forFailure("Cannot open data directory " + path + ": " + e, e);
    }
  }

  public Path getPath() {
    return path;
  }

  /**
   * Makes the releases that cannot read {@code newVersion} refuse this directory. Durable at its
   * return.
   */
  public synchronized void raiseVersion(int newVersion) {
    try {
      if (newVersion > version) {
        writeFormat(newVersion);
      }
    } catch (IOException e) {
      throw StorageException.forFailure(
          "Cannot write the format of data directory " + path + ": " + e, e);
    }
  }

  @Override
  public void close() {
    if (closed.getAndSet(true)) {
      return;
    }
    try {
      if (lockChannel != null) {
        lockChannel.close();
      }
    } catch (IOException e) {
      throw StorageException.forFailure("Cannot unlock data directory " + path + ": " + e, e);
    } finally {
      LOCKED_PATHS.remove(path);
    }
  }

  private void acquireLock() throws IOException {
    Path file = path.resolve(LOCK_FILE);
    lockChannel =
        FileChannel.open(
            file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    if (lockChannel.tryLock() == null || !LockOwner.tryClaim(file, lockChannel)) {
      throw new InvalidRequestException("Data directory " + path + " is in use by another process");
    }
  }

  private void checkFormat(int minVersion, int maxVersion) throws IOException {
    Path file = path.resolve(FORMAT_FILE);
    if (!Files.exists(file)) {
      writeFormat(minVersion);
      return;
    }
    String format = new String(Files.readAllBytes(file), StandardCharsets.UTF_8).trim();
    for (version = minVersion; version <= maxVersion; version++) {
      if (format.equals(getFormat(version))) {
        return;
      }
    }
    throw new InvalidRequestException(
        String.format(
            "Data directory %s has format \"%s\", expected \"%s\"",
            path, format, getFormat(maxVersion)));
  }

  private void writeFormat(int newVersion) throws IOException {
    PrivateFiles.writeAtomically(
        path.resolve(FORMAT_FILE), (getFormat(newVersion) + "\n").getBytes(StandardCharsets.UTF_8));
    version = newVersion;
  }

  private String getFormat(int number) {
    return "dundb-" + kind + " " + number;
  }
}
