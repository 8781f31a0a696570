package app.dunhollow.db.transport.socket;

import app.dunhollow.db.core.runtime.Clock;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Chooses the thread that handles a received datagram, and keeps the order of each source's. The
 * reading thread handles them itself at a low rate, because a handover wakes a thread. Only the
 * reading thread calls this class. See journal/host-cpu.md.
 */
final class DatagramDispatcher {
  /** Occupies about a fifth of a core. */
  private static final int MAX_DATAGRAMS_PER_SECOND = 4_000;

  /** Beyond this many per loop, datagrams are discarded, as by a full socket buffer. */
  static final int MAX_PENDING_COUNT = 2_048;

  private final List<EventLoop> otherLoops;
  private final RateThreshold threshold;
  private final AtomicIntegerArray pendingCounts;

  DatagramDispatcher(List<EventLoop> otherLoops, Clock clock) {
    threshold = new RateThreshold(clock, MAX_DATAGRAMS_PER_SECOND);
    this.otherLoops = otherLoops;
    pendingCounts = new AtomicIntegerArray(otherLoops.size());
  }

  void dispatchDatagram(InetSocketAddress source, Runnable handler) {
    int index = Math.floorMod(source.hashCode(), Math.max(1, otherLoops.size()));
    if (otherLoops.isEmpty() || (!threshold.recordEvent() && pendingCounts.get(index) == 0)) {
      handler.run();
    } else if (pendingCounts.get(index) < MAX_PENDING_COUNT) {
      pendingCounts.incrementAndGet(index);
      EventLoops.submitTask(
          otherLoops.get(index),
          () -> {
            try {
              handler.run();
            } finally {
              pendingCounts.decrementAndGet(index);
            }
          });
    }
  }
}
