package app.dunhollow.db.internal.startup;

import static java.nio.charset.StandardCharsets.UTF_8;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.runtime.DaemonThreads;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.runtime.SpeculativeTask;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.tables.NativeLibraries;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/**
 * Moves the one-time work of a process's first join and write to other threads, where it overlaps
 * the caller's work and the round trip. See journal/process-start.md.
 */
public final class Preloader {
  /** Absent on Android, whose build compiles the classes, and before the jar is packaged. */
  private static final String CLASS_LIST = "join-classes.txt";

  /** An app that a link has started joins sooner. */
  private static final long WARM_UP_DELAY_MILLIS = 300;

  private static final AtomicBoolean STARTED = new AtomicBoolean();
  private static final AtomicBoolean WARM_UP_SCHEDULED = new AtomicBoolean();
  private static volatile boolean warmUpCancelled;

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

  /** Call for a device without groups, whose user is probably about to scan an invitation. */
  public static void scheduleWarmUp(Scheduler scheduler) {
    if (!WARM_UP_SCHEDULED.getAndSet(true)) {
      scheduler.schedule(
          WARM_UP_DELAY_MILLIS,
          () -> DaemonThreads.startThread("dundb-warm-up", Preloader::warmUp));
    }
  }

  /** Call when a device gets a group or closes. A warm-up would then only compete with the app. */
  public static void cancelWarmUp() {
    warmUpCancelled = true;
  }

  private static void warmUp() {
    try {
      if (!warmUpCancelled && Preloader.class.getResource(CLASS_LIST) != null) {
        JoinWarmUp.runJoin(Paths.get(System.getProperty("java.io.tmpdir")), () -> warmUpCancelled);
      }
    } catch (IOException | StorageException e) {
      LoggerFactory.getLogger(Preloader.class).debug("The warm-up has failed", e);
    }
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
