package app.dunhollow.db.core.files;

import static java.util.Objects.requireNonNull;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;

/** Durable files and directories that only their owner can access, on POSIX file systems. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** Replaces {@code file}. After a crash it has its old or its new content, never a part. */
  public static void writeAtomically(Path file, byte[] content) throws IOException {
    Path directory = getParent(file);
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.deleteIfExists(temporaryFile);
    createFile(temporaryFile);
    try (FileOutputStream output = new FileOutputStream(temporaryFile.toFile())) {
      output.write(content);
      output.getFD().sync();
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(directory);
  }

  /** Creates the empty {@code file}, which must not exist. */
  public static void createFile(Path file) throws IOException {
    Files.createFile(file, getPermissions(file, "rw-------"));
  }

  /** Creates {@code directory} and its missing ancestors. */
  public static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = getParent(directory);
      createDirectories(parent);
      Files.createDirectories(directory, getPermissions(directory, "rwx------"));
      syncDirectory(parent);
    }
  }

  /** Makes the creations, renames and deletions in {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    // Windows cannot open a directory as a channel.
    if (isPosix(directory)) {
      try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
        channel.force(true);
      }
    }
  }

  private static Path getParent(Path path) {
    return requireNonNull(path.toAbsolutePath().getParent());
  }

  private static FileAttribute<?>[] getPermissions(Path path, String permissions) {
    if (!isPosix(path)) {
      return new FileAttribute<?>[0];
    }
    return new FileAttribute<?>[] {
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions))
    };
  }

  private static boolean isPosix(Path path) {
    return path.getFileSystem().supportedFileAttributeViews().contains("posix");
  }
}
