package app.dunhollow.db.internal.startup;

import static java.nio.charset.StandardCharsets.UTF_8;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.runtime.DaemonThreads;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.runtime.SpeculativeTask;
import app.dunhollow.db.tables.NativeLibraries;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Moves the one-time work of a process's first join and write to other threads, where it overlaps
 * the caller's work and the round trip. See journal/process-start.md.
 */
public final class Preloader {
  /** Absent on Android, whose build compiles the classes, and before the jar is packaged. */
  private static final String CLASS_LIST = "join-classes.txt";

  private static final AtomicBoolean STARTED = new AtomicBoolean();

  private Preloader() {}

  /** Returns at once. Only the first call in a process has an effect. */
  public static void startOnce() {
    if (!STARTED.getAndSet(true)) {
      DaemonThreads.startThread("dundb-preload", Preloader::loadListedClasses);
      if (Runtime.getRuntime().availableProcessors() > 1) {
        DaemonThreads.startThread("dundb-preload-crypto", Preloader::initializeProviders);
      }
    }
  }

  /** Starts to load SQLite and zstd from {@code directory}. The result throws their failure. */
  public static SpeculativeTask<?> loadLibraries(Path directory, Scheduler scheduler) {
    return SpeculativeTask.submit(
        scheduler,
        () -> {
          NativeLibraries.loadLibraries(directory);
          return directory;
        });
  }

  private static void initializeProviders() {
    SymmetricKey.createCipher();
    NativeLibraries.initializeDriver();
  }

  /**
   * Loads the classes in the order in which the build has recorded their use. It runs no static
   * initializer, so it cannot deadlock with the threads that use the classes.
   */
  private static void loadListedClasses() {
    try (InputStream list = Preloader.class.getResourceAsStream(CLASS_LIST)) {
      if (list != null) {
        BufferedReader lines = new BufferedReader(new InputStreamReader(list, UTF_8));
        for (String name = lines.readLine(); name != null; name = lines.readLine()) {
          loadClass(name);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void loadClass(String name) {
    try {
      // Reflection links the class, which verifies it.
      var unused = Class.forName(name, false, Preloader.class.getClassLoader()).getFields();
    } catch (ClassNotFoundException | LinkageError e) {
      // The app has another version of the JDK or of a library than the recording had.
    }
  }
}
