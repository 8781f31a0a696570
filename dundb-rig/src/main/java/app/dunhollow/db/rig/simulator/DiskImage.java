package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** A copy of the files of one directory, on the heap. */
record DiskImage(Map<String, ByteString> files) {
  /** Omits SQLite's shared-memory index, which is rebuilt from the write-ahead log. */
  static DiskImage readFrom(Path directory) {
    try (Stream<Path> paths = Files.list(directory)) {
      Map<String, ByteString> files = new HashMap<>();
      for (Path path : paths.filter(file -> !file.toString().endsWith("-shm")).toList()) {
        files.put(path.getFileName().toString(), Bytes.wrap(Files.readAllBytes(path)));
      }
      return new DiskImage(files);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Replaces the contents of {@code directory}. */
  void writeTo(Path directory) {
    try {
      if (Files.exists(directory)) {
        Directories.deleteTree(directory);
      }
      Files.createDirectories(directory);
      for (Map.Entry<String, ByteString> file : files.entrySet()) {
        Files.write(directory.resolve(file.getKey()), file.getValue().toByteArray());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
