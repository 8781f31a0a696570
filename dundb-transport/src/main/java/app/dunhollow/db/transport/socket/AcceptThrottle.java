package app.dunhollow.db.transport.socket;

import app.dunhollow.db.core.runtime.Scheduler;
import java.util.function.IntSupplier;

/**
 * Accepts sockets only as fast as the server's queues drain. The excess overflows a short listen
 * backlog, so the kernel drops it at the first packet, before either end has computed a handshake.
 * See journal/fleet-overload.md.
 */
public final class AcceptThrottle {
  /** About 60 ms of work. A socket that waits longer often meets its device's next attempt. */
  private static final int BACKLOG_PER_CORE = 64;

  /** With the server's own queue, this holds a classroom of 300 devices on two cores. */
  private static final int MIN_BACKLOG = 256;

  /** About 30 ms of work. */
  static final int MAX_QUEUE_DEPTH_PER_CORE = 32;

  /** Leaves new connections about a sixth of the CPU if established ones keep the queues full. */
  static final int MAX_PAUSE_CORE_MILLIS = 100;

  private final IntSupplier queueDepth;
  private final int backlog;
  private final int maxQueueDepth;
  private final int maxPauseMillis;

  /** {@code queueDepth} counts the server's tasks that wait for a thread, and must not block. */
  public AcceptThrottle(IntSupplier queueDepth, int coreCount) {
    this.queueDepth = queueDepth;
    backlog = Math.max(MIN_BACKLOG, BACKLOG_PER_CORE * coreCount);
    maxQueueDepth = MAX_QUEUE_DEPTH_PER_CORE * coreCount;
    maxPauseMillis = Math.max(1, MAX_PAUSE_CORE_MILLIS / coreCount);
  }

  int getBacklog() {
    return backlog;
  }

  /** Runs {@code resume} when the next batch of sockets may be accepted, possibly at once. */
  void runWhenReady(Scheduler loop, Runnable resume) {
    pauseWhileBusy(loop, resume, maxPauseMillis);
  }

  private void pauseWhileBusy(Scheduler loop, Runnable resume, int remainingMillis) {
    if (remainingMillis > 0 && queueDepth.getAsInt() > maxQueueDepth) {
      loop.schedule(1, () -> pauseWhileBusy(loop, resume, remainingMillis - 1));
    } else {
      resume.run();
    }
  }
}
