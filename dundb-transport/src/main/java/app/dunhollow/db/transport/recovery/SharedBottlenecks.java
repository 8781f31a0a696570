package app.dunhollow.db.transport.recovery;

import app.dunhollow.db.core.id.MachineId;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Counts the transfers of a machine that probably share a bottleneck, although each of their trains
 * measures a free link: those to one IP address, as in a classroom, and all of a device, whose
 * uplink is slower than most downlinks. Thread-safe.
 */
public final class SharedBottlenecks {

  private static final double COMMON_UPLINK_BYTES_PER_SECOND = 5e6 / 8;

  private static final int MIN_BACKLOGGED_COUNT = 12;
  private static final long LARGE_DELIVERY_LIFETIME_MICROS = 3_000_000;

  private final Map<Object, AddressQueue> queues = new ConcurrentHashMap<>();

  private final AtomicInteger totalCount = new AtomicInteger();
  private final UplinkMeter uplinkMeter = new UplinkMeter();
  private final RateHistory rateHistory = new RateHistory();
  private final DatagramLimits datagramLimits = new DatagramLimits();
  private final RepairBudget repairBudget = new RepairBudget();
  private final UplinkPacer uplinkPacer = new UplinkPacer();
  private volatile boolean fastUplink;

  private volatile double measuredBytesPerSecond;

  /** For a host, whose uplink limits no transfer. */
  public void assumeFastUplink() {
    fastUplink = true;
  }

  /** Returns how many transfers share this machine's uplink; at least 1. */
  int countUplinkShares() {
    return fastUplink ? 1 : Math.max(1, totalCount.get());
  }

  /**
   * Returns the divisor of a transfer's rate, given that its train arrived at {@code
   * pathBytesPerSecond}. An uplink that has carried more than that was not the train's bottleneck.
   */
  double computeRateDivisor(Object remoteHost, double pathBytesPerSecond) {
    if (hasMeasuredQueue(remoteHost)) {
      return 1;
    }
    int shareCount = countUplinkShares();
    double divisor =
        shareCount * pathBytesPerSecond / Math.max(1, uplinkMeter.getPeakBytesPerSecond());
    return Math.min(shareCount, Math.max(divisor, countTransfers(remoteHost)));
  }

  void recordDelivery(MachineId peer, int byteCount, long queueDelayMicros, long nowMicros) {
    if (!fastUplink) {
      uplinkMeter.recordDelivery(byteCount, nowMicros);
      uplinkPacer.recordDelivery(peer, byteCount, queueDelayMicros, nowMicros);
    }
  }

  /** Forgets the rates of the previous network. */
  public void notifyNetworkChanged() {
    rateHistory.clear();
  }

  /** See {@link RepairBudget}. */
  boolean tryChargeRepairs(RepairBudget.Share share, long byteCount, long nowMicros) {
    return fastUplink || repairBudget.tryCharge(share, byteCount, nowMicros);
  }

  UplinkPacer getUplinkPacer() {
    return uplinkPacer;
  }

  DatagramLimits getDatagramLimits() {
    return datagramLimits;
  }

  RateHistory getRateHistory() {
    return rateHistory;
  }

  void recordRate(double bytesPerSecond) {
    measuredBytesPerSecond = bytesPerSecond;
  }

  /** Returns the rate that all transfers share until they have measured their paths. */
  public double getUplinkBytesPerSecond() {
    return Math.max(
        COMMON_UPLINK_BYTES_PER_SECOND,
        Math.max(measuredBytesPerSecond, uplinkMeter.getPeakBytesPerSecond()));
  }

  /** Counts a transfer to {@code remoteHost} until {@link #removeTransfer}. */
  synchronized AddressQueue.Transfer addTransfer(Object remoteHost) {
    totalCount.incrementAndGet();
    return queues
        .computeIfAbsent(remoteHost, host -> new AddressQueue(host, fastUplink))
        .addTransfer();
  }

  synchronized void removeTransfer(AddressQueue.Transfer transfer) {
    totalCount.decrementAndGet();
    transfer.end();
    queues.computeIfPresent(
        transfer.getRemoteHost(), (host, queue) -> queue.getTransferCount() == 0 ? null : queue);
  }

  /** Counts a datagram of a session that has no transfer, against those of the others. */
  void recordSent(Object remoteHost, int byteCount, long nowMicros) {
    AddressQueue queue = queues.get(remoteHost);
    if (queue != null) {
      queue.chargeBytes(byteCount, nowMicros);
    }
  }

  void recordOutcome(SentPacket packet, boolean lost, long nowMicros) {
    AddressQueue queue = queues.get(packet.path().getChannel().getRemoteHost());
    if (queue != null
        && !packet.path().isReliable()
        && (packet.repair() || packet.segmentCount() > 0)) {
      queue.recordOutcome(packet.sentMicros(), lost, nowMicros);
      if (!lost && packet.byteCount() > DatagramLimits.SMALL_DATAGRAM_BYTES) {
        queue.recordLargeDelivery(nowMicros);
      }
    }
  }

  /** Returns whether a full link explains the loss of {@code packet}, and its size does not. */
  boolean explainsLoss(SentPacket packet) {
    AddressQueue queue = queues.get(packet.path().getChannel().getRemoteHost());
    return queue != null
        && queue.carriesLargeDatagrams(packet.sentMicros() - LARGE_DELIVERY_LIFETIME_MICROS);
  }

  /** Returns whether each further byte to {@code remoteHost} delays many other transfers. */
  boolean isBacklogged(Object remoteHost) {
    AddressQueue queue = queues.get(remoteHost);
    return queue != null
        && (queue.getQueueLength() > MIN_BACKLOGGED_COUNT
            || (queue.isMeasured()
                && queue.getTransferCount() >= AddressQueue.MIN_CONTROLLED_COUNT));
  }

  /** Returns whether loss has shown the rate toward {@code remoteHost}, which its queue divides. */
  boolean hasMeasuredQueue(Object remoteHost) {
    AddressQueue queue = queues.get(remoteHost);
    return queue != null && queue.isMeasured();
  }

  boolean isShared(Object remoteHost) {
    return countUplinkShares() > 1 || countTransfers(remoteHost) > 1;
  }

  double getShareBytesPerSecond(Object remoteHost) {
    return AddressQueue.START_BYTES_PER_SECOND / countTransfers(remoteHost);
  }

  private int countTransfers(Object remoteHost) {
    AddressQueue queue = queues.get(remoteHost);
    return queue == null ? 1 : Math.max(1, queue.getTransferCount());
  }
}
