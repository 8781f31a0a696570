package app.dunhollow.db.tables.storage;

import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.error.StorageException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Replaces a database and its WAL by a closed copy, atomically for new connections and across a
 * crash. An open reader keeps the former content: SQLite neither checkpoints nor deletes a WAL once
 * the name of its database belongs to another file.
 */
public final class FileReplacement {
  /** SQLite opens a database and its WAL by name, and must not pair those of two generations. */
  private static final ReadWriteLock NAME_LOCK = new ReentrantReadWriteLock();

  private FileReplacement() {}

  /** Windows cannot replace a file that is open. */
  public static boolean isSupported(Path file) {
    return file.getFileSystem().getSeparator().equals("/");
  }

  public static Path getCopy(Path file) {
    return addSuffix(file, "-merge");
  }

  /** Creates the empty {@link #getCopy} of {@code file}. */
  public static void createCopy(Path file) {
    deleteCopy(file);
    runOperation(file, () -> PrivateFiles.createFile(getCopy(file)));
  }

  public static void deleteCopy(Path file) {
    for (String suffix : List.of("-journal", "-shm", "-wal", "")) {
      runOperation(file, () -> Files.deleteIfExists(addSuffix(getCopy(file), suffix)));
    }
  }

  /**
   * Syncs the copy first. No connection to the copy, and no writer of {@code file}, may be open.
   * After an exception, call {@link #recoverFile}.
   */
  public static void replaceByCopy(Path file) {
    if (Files.exists(addSuffix(getCopy(file), "-wal"))) {
      throw StorageException.forFailure("Cannot checkpoint " + getCopy(file), null);
    }
    runOperation(
        file,
        () -> {
          try (FileChannel copy = FileChannel.open(getCopy(file), StandardOpenOption.WRITE)) {
            copy.force(true);
          }
          Files.move(getCopy(file), getReplacement(file), StandardCopyOption.ATOMIC_MOVE);
          installReplacement(file);
        });
  }

  /** Completes an interrupted {@link #replaceByCopy}, and deletes an unfinished copy. */
  public static void recoverFile(Path file) {
    if (getReplacement(file).toFile().exists()) {
      runOperation(file, () -> installReplacement(file));
    }
    if (getCopy(file).toFile().exists()) {
      deleteCopy(file);
    }
  }

  /** Hold it from the opening of a connection to its first read. */
  static Lock getOpeningLock() {
    return NAME_LOCK.readLock();
  }

  /** The rename to this name is the commit point: from then on, the former WAL may be deleted. */
  private static Path getReplacement(Path file) {
    return addSuffix(file, "-merged");
  }

  private static void installReplacement(Path file) throws IOException {
    Path directory = file.toAbsolutePath().resolveSibling("");
    PrivateFiles.syncDirectory(directory);
    NAME_LOCK.writeLock().lock();
    try {
      Files.deleteIfExists(addSuffix(file, "-shm"));
      Files.deleteIfExists(addSuffix(file, "-wal"));
      PrivateFiles.syncDirectory(directory);
      Files.move(getReplacement(file), file, StandardCopyOption.ATOMIC_MOVE);
      // Otherwise a recovery could delete the WAL of later commits.
      PrivateFiles.syncDirectory(directory);
    } finally {
      NAME_LOCK.writeLock().unlock();
    }
  }

  private static Path addSuffix(Path file, String suffix) {
    return file.resolveSibling(file.getFileName() + suffix);
  }

  private interface FileOperation {
    void run() throws IOException;
  }

  private static void runOperation(Path file, FileOperation operation) {
    try {
      operation.run();
    } catch (IOException e) {
      throw StorageException.forFileOperation("Cannot replace " + file + ": " + e, e, file);
    }
  }
}
