package app.dunhollow.db.internal.files;

import app.dunhollow.db.core.files.PrivateFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Content of the unreadable file {@code source}, which the file that has replaced it still lacks. A
 * marker beside {@code source} records that.
 */
public record PendingImport(Path source, Content content) {
  static final String UNREADABLE_DIRECTORY = "unreadable";

  /** In the order of the imports. */
  public enum Content {
    /** Unsent writes, which only a writer can deliver. */
    WRITES,
    /** Local tables, conflicts and idempotency keys. */
    LOCAL
  }

  /** Returns the pending imports into {@code databaseFile}, in a modifiable list. */
  public static List<PendingImport> listImports(Path databaseFile) {
    List<PendingImport> imports = new ArrayList<>();
    File[] directories = databaseFile.resolveSibling(UNREADABLE_DIRECTORY).toFile().listFiles();
    for (File directory : directories == null ? new File[0] : directories) {
      for (Content content : Content.values()) {
        imports.add(
            new PendingImport(directory.toPath().resolve(databaseFile.getFileName()), content));
      }
    }
    imports.removeIf(
        pending -> !Files.exists(pending.getMarker()) || Files.notExists(pending.source));
    return imports;
  }

  /** The caller syncs the directory of {@code source}. */
  static void createMarkers(Path source) throws IOException {
    for (Content content : Content.values()) {
      PrivateFiles.createFile(new PendingImport(source, content).getMarker());
    }
  }

  public void markComplete() throws IOException {
    Files.deleteIfExists(getMarker());
    PrivateFiles.syncDirectory(source.resolveSibling("."));
  }

  private Path getMarker() {
    return source.resolveSibling(
        source.getFileName() + "-import-" + content.name().toLowerCase(Locale.ROOT));
  }
}
