package app.dunhollow.db.transport.loop;

import app.dunhollow.db.core.runtime.Cancellable;

/** A scheduled task whose delay can change, which allocates nothing. */
public interface MovableTimer extends Cancellable {
  /**
   * Returns false, and changes nothing, if the task has expired or was cancelled. A running task
   * may repeat itself this way.
   */
  boolean trySetDelay(long delayMillis);
}
