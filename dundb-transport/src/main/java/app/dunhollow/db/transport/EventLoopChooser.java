package app.dunhollow.db.transport;

import app.dunhollow.db.core.runtime.Clock;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorChooserFactory.EventExecutorChooser;
import java.util.List;

/**
 * Assigns sockets to event loops. Sockets that open at a low rate share a loop, so that a fan-out
 * to all of them wakes one thread once, as do the keepalives of a device. At a high rate the loops
 * take turns. See journal/classroom-cpu.md.
 */
final class EventLoopChooser implements EventExecutorChooser {
  /** One packet to each of this many sockets occupies a loop for about 5 ms. */
  static final int MAX_CONSECUTIVE_SOCKETS = 256;

  /** More sockets than this in one {@link #BURST_MILLIS} could wait for each other's setup. */
  static final int MAX_BURST_SOCKETS = 32;

  private static final long BURST_MILLIS = 250;

  private final List<EventExecutor> loops;
  private final Clock clock;
  private int loopIndex;
  private int socketCount;
  private int burstSocketCount;
  private long burstEndMillis = Long.MIN_VALUE;

  EventLoopChooser(List<EventExecutor> loops, Clock clock) {
    this.loops = loops;
    this.clock = clock;
  }

  @Override
  public synchronized EventExecutor next() {
    long nowMillis = clock.getMonotonicMillis();
    if (nowMillis >= burstEndMillis) {
      burstEndMillis = nowMillis + BURST_MILLIS;
      burstSocketCount = 0;
    }
    if (burstSocketCount == MAX_BURST_SOCKETS || socketCount == MAX_CONSECUTIVE_SOCKETS) {
      loopIndex = (loopIndex + 1) % loops.size();
      socketCount = 0;
      burstSocketCount = 0;
    }
    socketCount++;
    burstSocketCount++;
    return loops.get(loopIndex);
  }
}
