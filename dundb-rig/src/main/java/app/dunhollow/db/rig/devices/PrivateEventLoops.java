package app.dunhollow.db.rig.devices;

import app.dunhollow.db.transport.TransportThreads;
import java.lang.reflect.Field;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Gives a device or transport its own event loops, in the calling thread's network namespace. A
 * socket belongs to the namespace of the thread that creates it.
 */
public final class PrivateEventLoops {
  private PrivateEventLoops() {}

  /** Returns the result of {@code opener}, which must acquire the {@link TransportThreads}. */
  public static synchronized <T> T openResource(Supplier<T> opener) {
    TransportThreads threads = startNewThreads();
    try {
      return opener.get();
    } finally {
      threads.release();
    }
  }

  /** Uses reflection, so that it also works on builds that know nothing of namespaces. */
  private static TransportThreads startNewThreads() {
    try {
      Field sharedInstance = TransportThreads.class.getDeclaredField("shared");
      sharedInstance.setAccessible(true);
      sharedInstance.set(null, null);
      TransportThreads threads = TransportThreads.acquire();
      // The type of the loops differs between builds.
      for (Object loop :
          (Iterable<?>) TransportThreads.class.getMethod("getEventLoops").invoke(threads)) {
        // The first task starts the loop's thread, which inherits this thread's namespace.
        ((Executor) loop).execute(() -> {});
      }
      return threads;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot replace TransportThreads.shared", e);
    }
  }
}
