package app.dunhollow.db.core.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** Deletes and copies directory trees that no process is changing. */
public final class Directories {
  private Directories() {}

  /** Deletes {@code directory} with its contents, if it exists. */
  public static void deleteTree(Path directory) {
    if (!Files.exists(directory)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toArray(Path[]::new)) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Replaces {@code target} by a copy of {@code source}. */
  public static void copyTree(Path source, Path target) {
    deleteTree(target);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toArray(Path[]::new)) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
