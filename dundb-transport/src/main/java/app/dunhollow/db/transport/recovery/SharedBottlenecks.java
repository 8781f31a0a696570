package app.dunhollow.db.transport.recovery;

import app.dunhollow.db.core.runtime.Cancellable;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Counts the transfers of a machine that probably share a bottleneck, although each of their trains
 * measures a free link: those to one IP address, as in a classroom, and all of a device, whose
 * uplink is slower than most downlinks. Thread-safe.
 */
public final class SharedBottlenecks {
  /** The rate with which all transfers to one address start together: 150 Mbit/s. */
  private static final double START_BYTES_PER_SECOND = 150e6 / 8;

  private static final double COMMON_UPLINK_BYTES_PER_SECOND = 5e6 / 8;

  private final Map<Object, Integer> transferCounts = new ConcurrentHashMap<>();

  private final AtomicInteger totalCount = new AtomicInteger();
  private final UplinkMeter uplinkMeter = new UplinkMeter();
  private final RateHistory rateHistory = new RateHistory();
  private final RepairBudget repairBudget = new RepairBudget();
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
    int shareCount = countUplinkShares();
    double divisor =
        shareCount * pathBytesPerSecond / Math.max(1, uplinkMeter.getPeakBytesPerSecond());
    return Math.min(shareCount, Math.max(divisor, transferCounts.getOrDefault(remoteHost, 1)));
  }

  void recordDelivery(int byteCount, long nowMicros) {
    if (!fastUplink) {
      uplinkMeter.recordDelivery(byteCount, nowMicros);
    }
  }

  /** Forgets the rates of the previous network. */
  public void notifyNetworkChanged() {
    rateHistory.clear();
  }

  /** See {@link RepairBudget}. */
  boolean tryChargeRepairs(long byteCount, long nowMicros) {
    return fastUplink || repairBudget.tryCharge(byteCount, nowMicros);
  }

  RateHistory getRateHistory() {
    return rateHistory;
  }

  void recordRate(double bytesPerSecond) {
    measuredBytesPerSecond = bytesPerSecond;
  }

  /** Returns the rate that all transfers share until they have measured their paths. */
  double getUplinkBytesPerSecond() {
    return Math.max(
        COMMON_UPLINK_BYTES_PER_SECOND,
        Math.max(measuredBytesPerSecond, uplinkMeter.getPeakBytesPerSecond()));
  }

  /** Counts a transfer to {@code remoteHost} until the result is cancelled. */
  Cancellable addTransfer(Object remoteHost) {
    transferCounts.merge(remoteHost, 1, Integer::sum);
    totalCount.incrementAndGet();
    return Cancellable.forAction(
        () -> {
          totalCount.decrementAndGet();
          transferCounts.computeIfPresent(
              remoteHost, (host, count) -> count == 1 ? null : count - 1);
        });
  }

  boolean isShared(Object remoteHost) {
    return countUplinkShares() > 1 || transferCounts.getOrDefault(remoteHost, 1) > 1;
  }

  double getShareBytesPerSecond(Object remoteHost) {
    return START_BYTES_PER_SECOND / transferCounts.getOrDefault(remoteHost, 1);
  }
}
