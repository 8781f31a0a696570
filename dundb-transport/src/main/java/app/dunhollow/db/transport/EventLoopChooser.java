package app.dunhollow.db.transport;

import app.dunhollow.db.core.runtime.Clock;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorChooserFactory.EventExecutorChooser;
import java.util.List;

/**
 * Assigns sockets to event loops. Sockets that open at a low rate share a loop, so that a fan-out
 * to all of them wakes one thread once. At a high rate the loops take turns. See
 * journal/classroom-cpu.md.
 */
final class EventLoopChooser implements EventExecutorChooser {
  /** One packet to each of this many sockets occupies a loop for about 5 ms. */
  static final int MAX_CONSECUTIVE_SOCKETS = 256;

  /** A socket that opens sooner after the previous one could wait for its setup. */
  static final long MIN_INTERVAL_MILLIS = 2;

  /** A host's first sockets lead to the other hosts and are its busiest, so they take turns. */
  static final int INITIAL_SOCKET_COUNT = 64;

  private final List<EventExecutor> loops;
  private final Clock clock;
  private int loopIndex;
  private int socketCount;
  private long totalSocketCount;
  private long busyUntilMillis = Long.MIN_VALUE;

  EventLoopChooser(List<EventExecutor> loops, Clock clock) {
    this.loops = loops;
    this.clock = clock;
  }

  @Override
  public synchronized EventExecutor next() {
    boolean initial = ++totalSocketCount <= INITIAL_SOCKET_COUNT;
    long nowMillis = clock.getMonotonicMillis();
    if (initial || nowMillis < busyUntilMillis || socketCount == MAX_CONSECUTIVE_SOCKETS) {
      loopIndex = (loopIndex + 1) % loops.size();
      socketCount = 0;
    }
    socketCount++;
    busyUntilMillis = nowMillis + MIN_INTERVAL_MILLIS;
    return loops.get(loopIndex);
  }
}
