package app.dunhollow.db.transport.virtual;

import app.dunhollow.db.core.runtime.VirtualScheduler;

/**
 * The drop-tail queue of all packets that arrive at one machine, whatever their size. It is
 * unlimited until {@link #setLimits}.
 */
public final class ReceiveQueue {
  private static final long RETRANSMISSION_TIMEOUT_MILLIS = 1_000;

  private final VirtualScheduler scheduler;

  /** Counts each packet as one byte. */
  private final Bottleneck bottleneck = new Bottleneck();

  private long queueMillis;
  private long offeredPacketCount;

  ReceiveQueue(VirtualScheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Discards a packet that would wait longer than {@code queueMillis}. */
  public void setLimits(long packetsPerSecond, long queueMillis) {
    bottleneck.setBytesPerSecond(packetsPerSecond);
    bottleneck.setQueueMillis(queueMillis);
    this.queueMillis = queueMillis;
  }

  /** Includes discarded packets, and TCP's handshakes, acknowledgements and retransmissions. */
  public long getOfferedPacketCount() {
    return offeredPacketCount;
  }

  void receiveDatagram(Runnable delivery) {
    long delayMillis = reservePacket();
    if (delayMillis == 0) {
      delivery.run();
    } else if (delayMillis > 0) {
      scheduler.schedule(delayMillis, delivery);
    }
  }

  /**
   * Returns the delay of a TCP segment that arrives now. Its sender retransmits it with exponential
   * backoff meanwhile. If the queue is full, the first retransmission is assumed to pass.
   */
  long reserveSegment() {
    long delayMillis = reservePacket();
    if (delayMillis < 0) {
      delayMillis = queueMillis + RETRANSMISSION_TIMEOUT_MILLIS;
    }
    for (long timeoutMillis = RETRANSMISSION_TIMEOUT_MILLIS;
        timeoutMillis < delayMillis;
        timeoutMillis = 2 * timeoutMillis + RETRANSMISSION_TIMEOUT_MILLIS) {
      scheduler.schedule(timeoutMillis, this::reservePacket);
    }
    return delayMillis;
  }

  /** Returns the delay of a packet that arrives now, or -1 if it is discarded. */
  long reservePacket() {
    long nowMillis = scheduler.getMonotonicMillis();
    offeredPacketCount++;
    return bottleneck.isFull((double) nowMillis)
        ? -1
        : (long) bottleneck.reserveBytes((double) nowMillis, 1) - nowMillis;
  }
}
