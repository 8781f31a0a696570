package app.dunhollow.db.transport.recovery;

import app.dunhollow.db.transport.packet.PacketChannel;
import java.util.ArrayList;
import java.util.List;

/**
 * Serves the large transfers to one IP address in arrival order, at the rate of their shared link.
 * That halves the mean time of equal shares. The link may be a school's downlink, or this device's
 * uplink on the way to a relay. Thread-safe. See journal/classroom-uplink.md.
 *
 * <p>All packets draw on one token bucket, and a later transfer needs a fuller bucket. So it gets
 * exactly the capacity that the earlier ones leave.
 */
final class AddressQueue {
  /** 150 Mbit/s. Loss lowers the rate, and waiting transfers raise it. */
  static final double START_BYTES_PER_SECOND = 150e6 / 8;

  private static final double MIN_BYTES_PER_SECOND = 0.2e6 / 8;

  /** A transfer enters the queue after this size, or on a slow link after 100 ms' worth. */
  private static final int MAX_ENTRY_BYTES = 64_000;

  private static final int MIN_ENTRY_BYTES = 12_000;

  /** Each position in the queue needs this much more credit, as a time at the present rate. */
  private static final double STEP_SECONDS = 0.0034;

  /** A waiting transfer sends one packet at most this often, so that its peer sees progress. */
  private static final long TRICKLE_MICROS = 120_000;

  private static final double MAX_TRICKLE_FRACTION = 0.1;
  private static final long MAX_TRICKLE_MICROS = 3_000_000;
  private static final long MIN_WAIT_MICROS = 10_000;
  private static final long UPDATE_MICROS = 250_000;
  private static final double MAX_LOSS_RATE = 0.06;

  /** The first decrease needs more, because the senders may have been far below the capacity. */
  private static final double MAX_UNMEASURED_LOSS_RATE = 0.2;

  /**
   * The same for a few transfers of a host. Their sessions cope with a full link, while a rate that
   * follows random loss starves the last of them. See journal/classroom-uplink.md.
   */
  private static final double MAX_LOSS_RATE_OF_FEW = 0.35;

  private static final int MAX_FEW_COUNT = 12;

  /** Of the highest delivered rate. A lower rate would not end a loss that has other causes. */
  private static final double MIN_RATE_FRACTION = 0.4;

  private static final double MIN_DELIVERED_FRACTION = 0.25;
  private static final double MIN_DECREASE_FACTOR = 0.7;

  /** Multiplied by the updates since the last loss, so that an outage is soon made up for. */
  private static final double GROWTH_PER_UPDATE = 0.005;

  /** The rate stays within this factor of the latest one whose outcome is known. */
  private static final double MAX_UNCONFIRMED_GROWTH = 1.25;

  /** Fewer transfers are left to their sessions' congestion control. */
  static final int MIN_CONTROLLED_COUNT = 3;

  /** The backlog of one session. */
  final class Transfer {
    private long sentBytes;

    /** The number of earlier transfers in the queue, or -1 outside of it. */
    private int rank = -1;

    /** Returns when the next packet may leave, after the previous one at {@code sentMicros}. */
    long getSendMicros(long sentMicros, long nowMicros) {
      synchronized (AddressQueue.this) {
        refill(nowMicros);
        double lackingBytes = (measured ? rank + 1 : rank) * getStepBytes() - creditBytes;
        boolean exempt = measured ? transferCount == 1 : rank <= 0;
        if (exempt || lackingBytes <= 0) {
          return nowMicros;
        }
        limited = true;
        long waitMicros = Math.max(MIN_WAIT_MICROS, (long) (lackingBytes * 1e6 / bytesPerSecond));
        return Math.min(nowMicros + waitMicros, sentMicros + getTrickleMicros());
      }
    }

    void recordSent(int byteCount, long nowMicros) {
      synchronized (AddressQueue.this) {
        chargeBytes(byteCount, nowMicros);

        sentBytes += byteCount;
        if (rank < 0
            && sentBytes
                > Math.max(MIN_ENTRY_BYTES, Math.min(bytesPerSecond / 10, MAX_ENTRY_BYTES))) {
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
  private final boolean fastUplink;
  private final List<Transfer> queue = new ArrayList<>(0);
  private final LossHistory history = new LossHistory();
  private int transferCount;
  private double bytesPerSecond = START_BYTES_PER_SECOND;
  private double minBytesPerSecond = MIN_BYTES_PER_SECOND;
  private double creditBytes;
  private long creditMicros = Long.MIN_VALUE / 2;
  private long updateMicros = Long.MIN_VALUE;
  private long decreaseMicros = Long.MIN_VALUE;
  private boolean limited;
  private volatile boolean measured;
  private volatile long largeDeliveryMicros = Long.MIN_VALUE;
  private int growthCount;

  AddressQueue(Object remoteHost, boolean fastUplink) {
    this.fastUplink = fastUplink;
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

  boolean isMeasured() {
    return measured;
  }

  void recordLargeDelivery(long nowMicros) {
    largeDeliveryMicros = nowMicros;
  }

  /** Returns whether the link is full, and has delivered a large datagram since {@code micros}. */
  boolean carriesLargeDatagrams(long micros) {
    return measured && largeDeliveryMicros >= micros;
  }

  /** Counts a packet, which need not belong to a transfer. */
  synchronized void chargeBytes(int byteCount, long nowMicros) {
    creditBytes = Math.max(-bytesPerSecond / 2, creditBytes - byteCount);
    history.recordSent(byteCount, nowMicros);
  }

  synchronized void recordOutcome(long sentMicros, boolean lost, long nowMicros) {
    history.recordOutcome(sentMicros, lost);
    if (nowMicros < updateMicros) {
      return;
    }
    updateMicros = nowMicros + UPDATE_MICROS;
    LossHistory.Sample sample = history.computeSample(nowMicros);
    // Earlier packets left at a rate that is already corrected.
    if (sample == null || sample.startMicros() < decreaseMicros) {
      return;
    }
    if (sample.lossRate() > getMaxLossRate() && transferCount >= MIN_CONTROLLED_COUNT) {
      decreaseRate(sample);
      decreaseMicros = nowMicros;
      growthCount = 0;
    } else if (limited && bytesPerSecond < MAX_UNCONFIRMED_GROWTH * sample.sentBytesPerSecond()) {
      bytesPerSecond *= 1 + GROWTH_PER_UPDATE * ++growthCount;
    }

    limited = false;
  }

  private double getMaxLossRate() {
    if (measured) {
      return MAX_LOSS_RATE;
    }
    return fastUplink && transferCount <= MAX_FEW_COUNT
        ? MAX_LOSS_RATE_OF_FEW
        : MAX_UNMEASURED_LOSS_RATE;
  }

  /** Other traffic can displace nearly all packets for a moment, so each step is bounded. */
  private void decreaseRate(LossHistory.Sample sample) {
    double capacity =
        sample.sentBytesPerSecond() * Math.max(MIN_DELIVERED_FRACTION, 1 - sample.lossRate());
    double target =
        Math.min(
            bytesPerSecond,
            Math.max(capacity, measured ? MIN_DECREASE_FACTOR * bytesPerSecond : 0));
    double deliveredBytesPerSecond = sample.sentBytesPerSecond() * (1 - sample.lossRate());
    minBytesPerSecond =
        Math.max(minBytesPerSecond, MIN_RATE_FRACTION * Math.min(target, deliveredBytesPerSecond));
    bytesPerSecond = Math.max(minBytesPerSecond, target);
    measured = true;
  }

  private double getStepBytes() {
    return Math.max(PacketChannel.MAX_DATAGRAM_BYTES, STEP_SECONDS * bytesPerSecond);
  }

  private long getTrickleMicros() {
    double bytes = (double) transferCount * PacketChannel.MAX_DATAGRAM_BYTES;
    long micros = (long) (bytes * 1e6 / (MAX_TRICKLE_FRACTION * bytesPerSecond));
    return Math.max(TRICKLE_MICROS, Math.min(micros, MAX_TRICKLE_MICROS));
  }

  private void refill(long nowMicros) {
    creditBytes =
        Math.min(
            creditBytes + Math.max(0, nowMicros - creditMicros) * bytesPerSecond / 1e6,
            (queue.size() + 2) * getStepBytes());
    // Another thread may have passed a later time, because each reads the clock once per burst.
    creditMicros = Math.max(creditMicros, nowMicros);
  }
}
