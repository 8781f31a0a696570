package app.dunhollow.db.transport.recovery;

import app.dunhollow.db.transport.packet.PacketChannel;
import java.util.List;

/**
 * Paces parallel TCP connections on a slow link whose queue is too short for even one of their
 * initial windows. TCP still reacts to congestion. See journal/transport-tcp-fallback.md.
 *
 * <p>A transfer starts with a train of small packets. If that arrives quickly or whole, nothing is
 * paced. Otherwise the acknowledgements of its start give the rate, and further trains follow.
 */
final class ConnectionPacer {
  private static final int TRAIN_BYTES = 10_000;

  /** One delayed acknowledgement covers this much only on a link of over 2 Mbit/s. */
  private static final int FAST_LINK_ACK_BYTES = 3 * PacketChannel.MAX_DATAGRAM_BYTES + 1;

  private static final int MIN_SAMPLE_BYTES = 2_000;
  private static final double UNMEASURED_BYTES_PER_MICRO = 1.0 / 8;

  /** Bounds the harm of a receiver that has paused during the train. */
  private static final double MIN_BYTES_PER_MICRO = UNMEASURED_BYTES_PER_MICRO / 2;

  /** Leaves room for TCP's acknowledgements and retransmissions. */
  private static final double RATE_FRACTION = 0.85;

  private static final int TRAIN_INTERVAL_FACTOR = 4;
  private static final long MAX_BURST_MICROS = 15_000;

  private static final class Train {
    long startMicros;
    long endMicros;
    long sentBytes;
    long acknowledgedBytes;
    long firstArrivalMicros;
    long acknowledgedSentMicros;
    long sampleBytes;

    /** After a measurement, a train competes with paced packets, and can only end the pacing. */
    boolean measuresRate = true;
  }

  private final RttEstimator rtt;
  private Train train = new Train();
  private double bytesPerMicro = UNMEASURED_BYTES_PER_MICRO;

  /** The time between two trains, in multiples of {@link #getDeadlineMicros}. */
  private long trainIntervalCount = 1;

  private long sendMicros = Long.MIN_VALUE;
  private boolean pacing;
  private boolean disabled;

  ConnectionPacer(RttEstimator rtt) {
    this.rtt = rtt;
  }

  void disablePacing() {
    disabled = true;
  }

  boolean isPacing() {
    return pacing && !disabled;
  }

  /** Returns whether a packet may exceed one TCP segment. */
  boolean allowsLargePackets() {
    return disabled || (!pacing && train.sentBytes >= TRAIN_BYTES);
  }

  boolean canSend(long nowMicros) {
    long ageMicros = nowMicros - train.startMicros;
    boolean complete = train.sentBytes >= TRAIN_BYTES;
    pacing |= complete && ageMicros >= rtt.getMinMicros();
    // Once windows limit the sender, only packets that leave together are a train.
    long maxTrainMicros = pacing ? MAX_BURST_MICROS : rtt.getMinMicros() / 2;
    if (ageMicros > (complete ? trainIntervalCount * getDeadlineMicros() : maxTrainMicros)) {
      train = new Train();
      train.measuresRate = trainIntervalCount == 1;
      trainIntervalCount *= complete && !train.measuresRate ? TRAIN_INTERVAL_FACTOR : 1;
    }
    return !isPacing() || train.sentBytes < TRAIN_BYTES || sendMicros <= nowMicros;
  }

  /** After {@link #canSend} has refused: returns when to ask again. */
  long getSendMicros() {
    return sendMicros;
  }

  /** {@code parallel} is false for a first connection, whose train the later ones wait for. */
  void recordSent(int byteCount, boolean parallel, long nowMicros) {
    if (train.sentBytes < TRAIN_BYTES) {
      train.startMicros = train.sentBytes == 0 ? nowMicros : train.startMicros;
      train.endMicros = nowMicros;
      train.sentBytes += byteCount;
      pacing |= !parallel && train.sentBytes >= TRAIN_BYTES;
    }
    if (pacing) {
      sendMicros =
          Math.max(sendMicros, nowMicros - MAX_BURST_MICROS)
              + (long) (byteCount / (RATE_FRACTION * Math.max(bytesPerMicro, MIN_BYTES_PER_MICRO)));
    }
  }

  /**
   * Records one acknowledgement, which would have come at {@code arrivalMicros} without a delay.
   */
  void recordAck(List<SentPacket> packets, long arrivalMicros) {
    if (disabled
        || train.sentBytes < TRAIN_BYTES
        || arrivalMicros > train.endMicros + getDeadlineMicros()) {
      return;
    }
    int byteCount = 0;
    long previousSentMicros = train.acknowledgedSentMicros;
    for (SentPacket packet : packets) {
      if (packet.sentMicros() >= train.startMicros && packet.sentMicros() <= train.endMicros) {
        byteCount += packet.byteCount();
        train.acknowledgedSentMicros = packet.sentMicros();
      }
    }
    if (train.acknowledgedBytes == 0
        || train.acknowledgedSentMicros > previousSentMicros + MAX_BURST_MICROS) {
      train.sampleBytes = 0;
      train.firstArrivalMicros = arrivalMicros;
    } else if (byteCount > 0 && train.measuresRate) {
      train.sampleBytes += byteCount;
      if (train.sampleBytes >= MIN_SAMPLE_BYTES) {
        bytesPerMicro =
            (double) train.sampleBytes / Math.max(1, arrivalMicros - train.firstArrivalMicros);
        trainIntervalCount = TRAIN_INTERVAL_FACTOR;
        // The rest of a train that takes this long may be queued rather than lost.
        disabled = TRAIN_BYTES / bytesPerMicro > rtt.getMinMicros() / 2.0;
      }
    }
    train.acknowledgedBytes += byteCount;
    disabled |= byteCount >= FAST_LINK_ACK_BYTES || train.acknowledgedBytes >= TRAIN_BYTES;
  }

  /** A later acknowledgement has waited for a retransmission. */
  private long getDeadlineMicros() {
    return rtt.getMinMicros() * 3 / 2;
  }
}
