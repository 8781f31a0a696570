package app.dunhollow.db.build;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.LocalDateTime;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/** The entries of a jar, in memory. */
final class JarContent {
  static final String CLASS_SUFFIX = ".class";

  private static final LocalDateTime ENTRY_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);

  private final Map<String, byte[]> entries = new LinkedHashMap<>();

  static JarContent readFile(Path file) throws IOException {
    JarContent jar = new JarContent();
    try (ZipFile zip = new ZipFile(file.toFile())) {
      for (ZipEntry entry : Collections.list(zip.entries())) {
        jar.putEntry(entry.getName(), readEntry(zip, entry.getName()));
      }
    }
    return jar;
  }

  static byte[] readEntry(ZipFile zip, String name) throws IOException {
    ZipEntry entry = zip.getEntry(name);
    if (entry == null) {
      throw new IOException(zip.getName() + " has no entry " + name);
    }
    try (InputStream input = zip.getInputStream(entry)) {
      return input.readAllBytes();
    }
  }

  boolean hasEntry(String name) {
    return entries.containsKey(name);
  }

  void putEntry(String name, byte[] content) {
    entries.put(name, content);
  }

  /** Returns the class files by their internal names. */
  Map<String, byte[]> getClasses() {
    Map<String, byte[]> classes = new LinkedHashMap<>();
    entries.forEach(
        (name, content) -> {
          if (name.endsWith(CLASS_SUFFIX)) {
            classes.put(name.substring(0, name.length() - CLASS_SUFFIX.length()), content);
          }
        });
    return classes;
  }

  void putClasses(Map<String, byte[]> classes) {
    classes.forEach((name, content) -> putEntry(name + CLASS_SUFFIX, content));
  }

  /** Replaces {@code file} by a rename, because a running process may have it open. */
  void writeFile(Path file) throws IOException {
    Path newFile = file.resolveSibling(file.getFileName() + ".new");
    try (ZipOutputStream zip =
        new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(newFile)))) {
      for (Map.Entry<String, byte[]> entry : entries.entrySet()) {
        zip.putNextEntry(createEntry(entry.getKey(), entry.getValue()));
        zip.write(entry.getValue());
      }
    }
    Files.move(newFile, file, StandardCopyOption.REPLACE_EXISTING);
  }

  /** Entries are not compressed, so loading a class needs no inflater. */
  private static ZipEntry createEntry(String name, byte[] content) {
    CRC32 checksum = new CRC32();
    checksum.update(content);
    ZipEntry entry = new ZipEntry(name);
    entry.setTimeLocal(ENTRY_TIME);
    entry.setMethod(ZipEntry.STORED);
    entry.setSize(content.length);
    entry.setCrc(checksum.getValue());
    return entry;
  }
}
