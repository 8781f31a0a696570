package app.dunhollow.db.transport.socket;

import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Chooses the thread that handles a received datagram, and keeps the order of each source's. The
 * reading thread handles them itself until it has a backlog, because a handover wakes a thread.
 * Only the reading thread calls this class. See journal/host-cpu.md.
 */
final class DatagramDispatcher {
  /** More than two padded first flights. */
  static final int MIN_BACKLOG_COUNT = 32;

  /** Beyond this many per loop, datagrams are discarded, as by a full socket buffer. */
  static final int MAX_PENDING_COUNT = 2_048;

  private final List<EventLoop> otherLoops;
  private final AtomicIntegerArray pendingCounts;

  DatagramDispatcher(List<EventLoop> otherLoops) {
    this.otherLoops = otherLoops;
    pendingCounts = new AtomicIntegerArray(otherLoops.size());
  }

  /** Runs {@code handler} for one of {@code batchSize} datagrams that were read together. */
  void dispatchDatagram(InetSocketAddress source, int batchSize, Runnable handler) {
    int index = Math.floorMod(source.hashCode(), Math.max(1, otherLoops.size()));
    if (otherLoops.isEmpty() || (batchSize < MIN_BACKLOG_COUNT && pendingCounts.get(index) == 0)) {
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
