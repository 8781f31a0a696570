package app.dunhollow.db.server.host;

import app.dunhollow.db.error.StorageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A name by which RocksDB can reach a directory. JNI encodes a character outside the Basic
 * Multilingual Plane, such as an emoji, in a way that the file system does not, so such a directory
 * is named by an open descriptor instead.
 */
final class NativeDirectory implements AutoCloseable {
  private static final Path DESCRIPTORS = Path.of("/proc/self/fd");

  private final String name;
  private final @Nullable FileChannel descriptor;

  NativeDirectory(Path directory) {
    if (directory.toString().codePoints().allMatch(Character::isBmpCodePoint)) {
      name = directory.toString();
      descriptor = null;
      return;
    }
    try {
      Path realPath = directory.toRealPath();
      List<Path> otherLinks = listLinks(realPath);
      descriptor = FileChannel.open(realPath);
      name =
          listLinks(realPath).stream()
              .filter(link -> !otherLinks.contains(link))
              .findFirst()
              .orElseThrow()
              .toString();
    } catch (IOException e) {
      throw StorageException.forFailure(
          "Cannot open "
              + directory
              + " through "
              + DESCRIPTORS
              + ", which its name requires: "
              + e,
          e);
    }
  }

  String getName() {
    return name;
  }

  @Override
  public void close() {
    try {
      if (descriptor != null) {
        descriptor.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Path> listLinks(Path target) throws IOException {
    try (Stream<Path> links = Files.list(DESCRIPTORS)) {
      return links.filter(link -> hasTarget(link, target)).toList();
    }
  }

  private static boolean hasTarget(Path link, Path target) {
    try {
      return Files.readSymbolicLink(link).equals(target);
    } catch (IOException e) {
      // Another thread has closed the descriptor.
      return false;
    }
  }
}
