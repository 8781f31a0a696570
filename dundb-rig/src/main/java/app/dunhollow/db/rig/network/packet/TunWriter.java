package app.dunhollow.db.rig.network.packet;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/** Writes packets to TUN interfaces in order. Each write runs the kernel's whole receive path. */
final class TunWriter extends EmulatorThread {
  private record Delivery(int descriptor, IpPacket packet, long dueNanos) {}

  private final Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();

  /** Queues {@code packet} until {@link #flush}. */
  void addPacket(int descriptor, IpPacket packet) {
    deliveries.add(new Delivery(descriptor, packet, System.nanoTime()));
  }

  void flush() {
    if (!deliveries.isEmpty()) {
      wakeUp();
    }
  }

  @Override
  void runStep() {
    Delivery delivery = deliveries.poll();
    if (delivery == null) {
      LockSupport.parkNanos(MAX_WAIT_NANOS);
    } else {
      recordWait(delivery.dueNanos());
      IpPacket packet = delivery.packet();
      Libc.write(delivery.descriptor(), packet.getBytes(), packet.getLength());
    }
  }
}
