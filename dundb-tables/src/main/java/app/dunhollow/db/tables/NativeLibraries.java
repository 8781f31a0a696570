package app.dunhollow.db.tables;

import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.error.StorageException;
import com.github.luben.zstd.util.Native;
import com.github.luben.zstd.util.ZstdVersion;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.sqlite.SQLiteConfig;
import org.sqlite.core.NativeDB;
import org.sqlite.util.LibraryLoaderUtil;

/**
 * Loads SQLite and zstd, whose absence would otherwise look like a failure of a group's storage.
 */
public final class NativeLibraries {
  private static final Logger LOG = LoggerFactory.getLogger(NativeLibraries.class);
  private static final String SQLITE_PATH_PROPERTY = "org.sqlite.lib.path";
  private static boolean loaded;

  private NativeLibraries() {}

  /**
   * Throws a {@link StorageException} that names the library which cannot be loaded.
   *
   * @param directory keeps the libraries, which their own loaders would extract at each start.
   *     Those loaders still run where it allows no execution, and where the jars have no library.
   */
  public static synchronized void loadLibraries(Path directory) {
    if (!loaded) {
      loadLibrary("zstd-jni", () -> loadZstd(directory));
      loadLibrary("sqlitejdbc", () -> loadSqlite(directory));
      loaded = true;
    }
  }

  /** Loads the driver's locale data, which its first connection needs. Needs no native library. */
  public static void initializeDriver() {
    var unused = new SQLiteConfig();
  }

  private static boolean loadZstd(Path directory) {
    if (!Native.isLoaded() && System.getProperty("ZstdNativePath") == null) {
      String resource =
          String.join(
              "/",
              "",
              System.getProperty("os.name").toLowerCase(Locale.ROOT),
              System.getProperty("os.arch"),
              System.mapLibraryName("zstd-jni-" + ZstdVersion.VERSION));
      Path file = extractLibrary(resource, directory.resolve(System.mapLibraryName("zstd-jni")));
      try {
        if (file != null) {
          System.load(file.toString());
          Native.assumeLoaded();
        }
      } catch (UnsatisfiedLinkError e) {
        LOG.debug("Cannot load {}", file, e);
      }
    }
    Native.load();
    return Native.isLoaded();
  }

  private static boolean loadSqlite(Path directory) throws Exception {
    String name = LibraryLoaderUtil.getNativeLibName();
    if (System.getProperty(SQLITE_PATH_PROPERTY) != null
        || extractLibrary(getSqliteResourceDirectory() + "/" + name, directory.resolve(name))
            == null) {
      return NativeDB.load();
    }
    System.setProperty(SQLITE_PATH_PROPERTY, directory.toAbsolutePath().toString());
    try {
      return NativeDB.load();
    } finally {
      System.clearProperty(SQLITE_PATH_PROPERTY);
    }
  }

  /**
   * The driver's own detection starts a process and resolves every mapped file. It is still used on
   * the less common platforms, and if the library that is selected here does not load.
   */
  private static String getSqliteResourceDirectory() {
    String architecture = System.getProperty("os.arch").replace("amd64", "x86_64");
    return (architecture.equals("x86_64") || architecture.equals("aarch64"))
            && Files.notExists(Paths.get("/lib/ld-musl-" + architecture + ".so.1"))
        ? "/org/sqlite/native/Linux/" + architecture
        : LibraryLoaderUtil.getNativeLibResourcePath();
  }

  /** Returns the absolute path of {@code file} once it equals {@code resource}, or else null. */
  private static @Nullable Path extractLibrary(String resource, Path file) {
    // Only Linux is tested. On Windows, a loaded library would prevent the deletion of a closed
    // device's directory.
    if (!System.getProperty("os.name").equals("Linux")) {
      return null;
    }
    try (InputStream input = NativeLibraries.class.getResourceAsStream(resource)) {
      if (input == null) {
        return null;
      }
      byte[] content = readContent(input);
      if (Files.notExists(file) || !Arrays.equals(Files.readAllBytes(file), content)) {
        PrivateFiles.createDirectories(file.resolveSibling(""));
        PrivateFiles.writeAtomically(file, content);
      }
      return file.toAbsolutePath();
    } catch (IOException e) {
      LOG.warn("Cannot extract {}: {}", file, e.toString());
      return null;
    }
  }

  /** A jar's stream knows its length, and inflates much faster into one large buffer. */
  private static byte[] readContent(InputStream input) throws IOException {
    return ByteString.readFrom(input, Math.max(1, input.available())).toByteArray();
  }

  private static void loadLibrary(String name, Callable<Boolean> loader) {
    boolean isLoaded;
    try {
      isLoaded = loader.call();
    } catch (Exception | LinkageError e) {
      throw createFailure(name, e);
    }
    if (!isLoaded) {
      throw createFailure(name, null);
    }
  }

  private static StorageException createFailure(String name, @Nullable Throwable cause) {
    return StorageException.forFailure(
        "Cannot load the native library "
            + name
            + " for "
            + System.getProperty("os.name")
            + " "
            + System.getProperty("os.arch")
            + "; on Android, depend on dundb-android, and elsewhere, java.io.tmpdir must allow execution and have free space",
        cause);
  }
}
