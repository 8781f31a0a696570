package app.dunhollow.db.transport.recovery;

import java.util.ArrayList;
import java.util.List;

/**
 * Serves the large transfers to one IP address in arrival order, at the rate of their shared link.
 * That halves the mean time of equal shares. Thread-safe. See journal/classroom-uplink.md.
 *
 * <p>All packets draw on one token bucket, and a later transfer needs a fuller bucket. So it gets
 * exactly the capacity that the earlier ones leave.
 */
final class AddressQueue {
  /** 150 Mbit/s. Loss lowers the rate, and waiting transfers raise it. */
  static final double START_BYTES_PER_SECOND = 150e6 / 8;

  /** A transfer enters the queue after this size, which is also that of its largest burst. */
  private static final int STEP_BYTES = 64_000;

  /** A waiting transfer sends one packet this often, so that its peer sees progress. */
  private static final long TRICKLE_MICROS = 120_000;

  private static final long MIN_WAIT_MICROS = 10_000;
  private static final long SAMPLE_MICROS = 500_000;
  private static final double MAX_LOSS_RATE = 0.06;

  /** Multiplied by the samples since the last loss, so that an outage is soon made up for. */
  private static final double GROWTH_PER_SAMPLE = 0.02;

  /** Below 1, because the losses of one overload appear in more than one sample. */
  private static final double DECREASE_PER_LOSS = 0.6;

  /** Loss may have other causes, so a slower link is left to each session's congestion control. */
  private static final double MIN_BYTES_PER_SECOND = 30e6 / 8;

  /** The backlog of one session. */
  final class Transfer {
    private long sentBytes;
    private long sentMicros;

    /** The number of earlier transfers in the queue, or -1 outside of it. */
    private int rank = -1;

    /** Returns the earliest time at which the next packet may leave. */
    long getSendMicros(long nowMicros) {
      synchronized (AddressQueue.this) {
        refill(nowMicros);
        double lackingBytes = (double) rank * STEP_BYTES - creditBytes;
        if (rank <= 0 || lackingBytes <= 0) {
          return nowMicros;
        }
        limited = true;
        long waitMicros = Math.max(MIN_WAIT_MICROS, (long) (lackingBytes * 1e6 / bytesPerSecond));
        return Math.min(nowMicros + waitMicros, sentMicros + TRICKLE_MICROS);
      }
    }

    void recordSent(int byteCount, long nowMicros) {
      synchronized (AddressQueue.this) {
        creditBytes = Math.max(-bytesPerSecond / 10, creditBytes - byteCount);
        sentMicros = nowMicros;
        sentBytes += byteCount;
        if (rank < 0 && sentBytes > STEP_BYTES) {
          rank = queue.size();
          queue.add(this);
        }
      }
    }

    Object getRemoteHost() {
      return remoteHost;
    }

    void end() {
      synchronized (AddressQueue.this) {
        transferCount--;
        if (rank >= 0) {
          queue.remove(rank);
          queue.subList(rank, queue.size()).forEach(later -> later.rank--);
        }
      }
    }
  }

  private final Object remoteHost;
  private final List<Transfer> queue = new ArrayList<>(0);
  private int transferCount;
  private double bytesPerSecond = START_BYTES_PER_SECOND;
  private double creditBytes;
  private long creditMicros = Long.MIN_VALUE / 2;
  private boolean limited;
  private int growthCount;
  private long sampleStartMicros;
  private long deliveredBytes;
  private long lostBytes;

  AddressQueue(Object remoteHost) {
    this.remoteHost = remoteHost;
  }

  synchronized Transfer addTransfer() {
    transferCount++;
    return new Transfer();
  }

  synchronized int getTransferCount() {
    return transferCount;
  }

  synchronized int getQueueLength() {
    return queue.size();
  }

  synchronized void recordOutcome(int byteCount, boolean lost, long nowMicros) {
    if (deliveredBytes + lostBytes == 0) {
      sampleStartMicros = nowMicros;
    }
    deliveredBytes += lost ? 0 : byteCount;
    lostBytes += lost ? byteCount : 0;
    if (nowMicros - sampleStartMicros < SAMPLE_MICROS) {
      return;
    }
    if (lostBytes > MAX_LOSS_RATE * (deliveredBytes + lostBytes) && queue.size() > 1) {
      growthCount = 0;
      double lossRate = (double) lostBytes / (deliveredBytes + lostBytes);
      bytesPerSecond =
          Math.max(
              MIN_BYTES_PER_SECOND,
              bytesPerSecond * (1 - DECREASE_PER_LOSS * (lossRate - MAX_LOSS_RATE / 2)));
    } else if (limited) {
      bytesPerSecond *= 1 + GROWTH_PER_SAMPLE * ++growthCount;
    }

    limited = false;
    deliveredBytes = 0;
    lostBytes = 0;
  }

  private void refill(long nowMicros) {
    creditBytes =
        Math.min(
            creditBytes + Math.max(0, nowMicros - creditMicros) * bytesPerSecond / 1e6,
            (queue.size() + 2.0) * STEP_BYTES);
    // Another thread may have passed a later time, because each reads the clock once per burst.
    creditMicros = Math.max(creditMicros, nowMicros);
  }
}
