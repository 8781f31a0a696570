package app.dunhollow.db.core.runtime;

import java.util.ArrayDeque;
import java.util.Deque;

/** Resources that are closed in the reverse order of their creation. Thread-safe. */
public final class ResourceStack implements AutoCloseable {
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  /** Returns {@code resource}, which {@link #close} will close. */
  public synchronized <T extends AutoCloseable> T addResource(T resource) {
    resources.add(resource);
    return resource;
  }

  /** Closes every resource once, even if some fail, and then throws the first failure. */
  @Override
  public synchronized void close() {
    try (AutoCloseable oldest = resources.poll()) {
      if (oldest != null) {
        close();
      }
    } catch (Exception e) {
      throw e instanceof RuntimeException unchecked
          ? unchecked
          : new IllegalStateException("Cannot close a resource: " + e, e);
    }
  }
}
