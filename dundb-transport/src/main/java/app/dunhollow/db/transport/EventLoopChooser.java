package app.dunhollow.db.transport;

import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.transport.socket.RateThreshold;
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

  /** At a higher rate, sockets would wait for each other's setup. */
  private static final int MAX_SOCKETS_PER_SECOND = 128;

  private final List<EventExecutor> loops;
  private final RateThreshold threshold;
  private int loopIndex;
  private int socketCount;

  EventLoopChooser(List<EventExecutor> loops, Clock clock) {
    this.loops = loops;
    threshold = new RateThreshold(clock, MAX_SOCKETS_PER_SECOND);
  }

  @Override
  public synchronized EventExecutor next() {
    if (threshold.recordEvent() || socketCount == MAX_CONSECUTIVE_SOCKETS) {
      loopIndex = (loopIndex + 1) % loops.size();
      socketCount = 0;
    }
    socketCount++;
    return loops.get(loopIndex);
  }
}
