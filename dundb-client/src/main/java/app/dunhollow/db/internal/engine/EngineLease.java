package app.dunhollow.db.internal.engine;

import java.util.concurrent.atomic.AtomicBoolean;

/** Keeps a group open until the first {@link #close}. */
public final class EngineLease implements AutoCloseable {
  private final GroupEngine engine;
  private final Runnable release;
  private final AtomicBoolean closed = new AtomicBoolean();

  public EngineLease(GroupEngine engine, Runnable release) {
    this.engine = engine;
    this.release = release;
  }

  public GroupEngine getEngine() {
    return engine;
  }

  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      release.run();
    }
  }
}
