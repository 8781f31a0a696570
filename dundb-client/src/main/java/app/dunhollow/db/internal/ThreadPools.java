package app.dunhollow.db.internal;

import app.dunhollow.db.core.runtime.ThreadPoolScheduler;

/** The threads behind one or more devices. */
public final class ThreadPools implements AutoCloseable {
  private final ThreadPoolScheduler scheduler =
      new ThreadPoolScheduler(2 * Runtime.getRuntime().availableProcessors());

  @Override
  public void close() {
    scheduler.close();
  }
}
