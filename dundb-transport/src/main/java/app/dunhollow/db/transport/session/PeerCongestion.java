package app.dunhollow.db.transport.session;

import app.dunhollow.db.transport.path.QueueDelay;
import app.dunhollow.db.transport.recovery.RttEstimator;
import app.dunhollow.db.transport.wire.Packet;

/**
 * Decides whether the packets of a session with a host are late rather than lost, and by how much.
 * The evidence is the session's round trip, the machine's other sessions, and the flag {@code busy}
 * of either end. See journal/congestion-collapse.md.
 */
final class PeerCongestion {
  /** The least that each end adds to its timeout, so that it does not repeat what is queued. */
  private static final long MIN_EXTRA_DELAY_MICROS = 600_000;

  /** A host counts as busy for this long after it has said so, and after a suspicion. */
  private static final long BUSY_MICROS = 5_000_000;

  /** An initiator's flag lasts until its next ping, which may be 15 s away. */
  private static final long INITIATOR_BUSY_MICROS = 20_000_000;

  /** What a host assumes at that flag, until the session has a sample. */
  private static final long ASSUMED_QUEUE_DELAY_MICROS = 3_000_000;

  /** An idle session has a sample every 15 s. */
  private static final long SAMPLE_LIFETIME_MICROS = 20_000_000;

  private final SessionContext context;
  private final RttEstimator rtt;
  private final Heartbeats heartbeats;
  private final boolean initiator;
  private long busyEndMicros = Long.MIN_VALUE;
  private long busyPacketMicros = Long.MIN_VALUE;
  private long congestionEndMicros = Long.MIN_VALUE;
  private long sampleEndMicros = Long.MIN_VALUE;
  private long sampledDelayMicros;
  private long queueDelayMicros;
  private boolean fleetPath;
  private boolean congested;
  private boolean busy;

  PeerCongestion(
      SessionContext context, RttEstimator rtt, Heartbeats heartbeats, boolean initiator) {
    this.context = context;
    this.rtt = rtt;
    this.heartbeats = heartbeats;
    this.initiator = initiator;
  }

  /** Returns whether the other end is probably slow to answer. */
  boolean isBusy() {
    return busy;
  }

  /** Returns whether this is a device with evidence of its own for that. */
  boolean isCongested() {
    return congested;
  }

  /** Returns 0 unless answers are late. */
  long getQueueDelayMicros() {
    return queueDelayMicros;
  }

  /** Returns when the latest packet with {@code busy} arrived. */
  long getBusyPacketMicros() {
    return busyPacketMicros;
  }

  /** Returns whether the host itself has recently said that it is busy. */
  boolean isHostBusy(long nowMicros) {
    return busyPacketMicros > nowMicros - BUSY_MICROS;
  }

  /** Returns whether this initiator knows that a long round trip would be a queue. */
  boolean isOnShortPath() {
    return fleetPath || heartbeats.isOnShortPath();
  }

  /** Records that a host has dialed this session, on a path that it knows to be short. */
  void markFleetPath() {
    fleetPath = true;
  }

  /** Records that the handshake has needed a repetition, so that the next packets may too. */
  void assumeCongestion(long nowMicros) {
    congestionEndMicros = nowMicros + BUSY_MICROS;
  }

  /** On the initiator: records that an answer took {@code micros} longer than the path does. */
  void recordDelay(long micros, long nowMicros) {
    sampledDelayMicros = QueueDelay.limitSample(micros);
    sampleEndMicros = nowMicros + SAMPLE_LIFETIME_MICROS;
  }

  void recordPacket(Packet packet, boolean suspected, long nowMicros) {
    if (packet.getBusy() || suspected) {
      busyEndMicros = nowMicros + BUSY_MICROS;
    }
    if (packet.getBusy()) {
      busyPacketMicros = nowMicros;
    } else if (!initiator && Heartbeats.isControl(packet)) {
      busyPacketMicros = Long.MIN_VALUE;
    }
  }

  /** Returns the flag {@code busy} of the next packet without a payload. */
  boolean announcesBusy() {
    return initiator
        ? queueDelayMicros > 0 || (fleetPath && busy)
        : heartbeats.isResumable() && context.getAdmission().isBusy();
  }

  /** Call it before the deadline of an acknowledgement is computed. */
  void updateTimeout(long nowMicros) {
    boolean onDevice = initiator && heartbeats.isOnShortPath();
    boolean flagged = !initiator && busyPacketMicros > nowMicros - INITIATOR_BUSY_MICROS;
    if (flagged) {
      queueDelayMicros =
          rtt.hasSample()
              ? QueueDelay.limitSample(rtt.getLatestMicros() / 2)
              : ASSUMED_QUEUE_DELAY_MICROS;
    } else {
      queueDelayMicros = isOnShortPath() && nowMicros < sampleEndMicros ? sampledDelayMicros : 0;
    }
    if (onDevice) {
      queueDelayMicros = Math.max(queueDelayMicros, context.policy().getQueueDelayMicros());
    }
    congested =
        heartbeats.requestsResumable()
            && (queueDelayMicros > 0
                || nowMicros < congestionEndMicros
                || context.policy().followsHostFailure(nowMicros));
    busy =
        congested
            || flagged
            || queueDelayMicros > 0
            || (heartbeats.isResumable() && nowMicros < busyEndMicros)
            || ((heartbeats.isResumable() || fleetPath) && context.getAdmission().isBusy());
    // A growing queue is longer than its latest sample.
    rtt.setExtraDelayMicros(
        busy ? Math.max(MIN_EXTRA_DELAY_MICROS, 2 * queueDelayMicros - rtt.getLatestMicros()) : 0);
  }
}
