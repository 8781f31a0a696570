package app.dunhollow.db.transport.recovery;

import app.dunhollow.db.core.id.MachineId;
import java.util.HashSet;
import java.util.Set;

/**
 * Paces all sessions of a device together once its uplink has a queue. Sessions that each send far
 * less than their windows would otherwise overflow that queue before any of them slows down, and
 * then all collapse. Thread-safe.
 */
final class UplinkPacer {
  private static final long INTERVAL_MICROS = 500_000;
  private static final long MIN_QUEUE_MICROS = 150_000;

  /** A queue that this many peers see for most of the bytes is in the uplink. */
  private static final int MIN_PEER_COUNT = 5;

  private static final double MIN_QUEUED_FRACTION = 0.75;

  /** 2.4 Mbit/s. At a lower rate, the delay may come from other traffic or a busy processor. */
  private static final long MIN_DELIVERED_BYTES = 150_000;

  private static final long BURST_MICROS = 10_000;
  private static final double DRAIN_GAIN = 0.9;
  private static final double PROBE_GAIN = 1.05;

  /** Pacing ends after this time without a queue. */
  private static final long LIFETIME_MICROS = 5_000_000;

  private final Set<MachineId> queuedPeers = new HashSet<>();
  private long intervalEndMicros = Long.MIN_VALUE;
  private long deliveredBytes;
  private long queuedBytes;
  private double bytesPerMicro;
  private double idleMicros = Double.NEGATIVE_INFINITY;
  private volatile long expiryMicros = Long.MIN_VALUE;

  boolean isActive(long nowMicros) {
    return nowMicros < expiryMicros;
  }

  synchronized void recordDelivery(
      MachineId peer, int byteCount, long queueDelayMicros, long nowMicros) {
    if (nowMicros >= intervalEndMicros) {
      updateRate();
      intervalEndMicros = nowMicros + INTERVAL_MICROS;
    }
    deliveredBytes += byteCount;
    if (queueDelayMicros >= MIN_QUEUE_MICROS) {
      queuedBytes += byteCount;
      queuedPeers.add(peer);
    }
  }

  /** Returns when the session that has sent {@code byteCount} bytes has its next turn. */
  synchronized long recordSent(int byteCount, long nowMicros) {
    idleMicros = Math.max(idleMicros, (double) nowMicros) + byteCount / bytesPerMicro;
    return (long) idleMicros - BURST_MICROS;
  }

  private void updateRate() {
    if (queuedPeers.size() >= MIN_PEER_COUNT
        && deliveredBytes >= MIN_DELIVERED_BYTES
        && queuedBytes >= MIN_QUEUED_FRACTION * deliveredBytes) {
      // An interval at the end of a load or the start of an outage understates the capacity.
      double floorBytesPerMicro = isActive(intervalEndMicros) ? DRAIN_GAIN * bytesPerMicro : 0;
      bytesPerMicro = Math.max(floorBytesPerMicro, DRAIN_GAIN * deliveredBytes / INTERVAL_MICROS);
      expiryMicros = intervalEndMicros + LIFETIME_MICROS;
    } else {
      bytesPerMicro *= PROBE_GAIN;
    }
    queuedPeers.clear();
    deliveredBytes = 0;
    queuedBytes = 0;
  }
}
