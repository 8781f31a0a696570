package app.dunhollow.db.transport.recovery;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.wire.Ack;
import app.dunhollow.db.transport.wire.Packet;

/**
 * Chooses the rate of a datagram path. See journal/transport-rate-control.md.
 *
 * <p>A transfer starts with a train of back-to-back packets, whose arrival rate sets the window.
 * Packets are then paced at one window per round trip. The window grows ever faster while the path
 * has no queue, and by one packet per round trip while it has one. Loss shrinks it only together
 * with a queue, or at a rate that random loss does not explain.
 */
final class CongestionController {
  static final int TRAIN_BYTES = 48_000;

  private static final int PACKET_BYTES = PacketChannel.MAX_DATAGRAM_BYTES;
  private static final int MIN_WINDOW_BYTES = 4 * PACKET_BYTES;
  private static final int MAX_WINDOW_BYTES = SegmentReceiver.WINDOW_SEGMENTS * PACKET_BYTES;
  private static final int MAX_BURST_BYTES = 64_000;
  private static final int MIN_TRAIN_BYTES = 16 * PACKET_BYTES;
  private static final int MAX_TRAIN_PACKETS = 64;
  private static final int MIN_TRAIN_GAPS = 3;

  /** After this time, the rest of a train waits for a report on its start. */
  private static final long MAX_TRAIN_MICROS = 100_000;

  /** With fewer gaps, a report can lower the unmeasured rate but not raise it. */
  private static final int TRUSTED_TRAIN_GAPS = 12;

  private static final double UNMEASURED_BYTES_PER_SECOND = 2e6 / 8;

  /** Below this rate, no jitter explains a train's gaps, and a train overflows most queues. */
  private static final double SLOW_BYTES_PER_SECOND = 20_000;

  private static final long MAX_SLOW_ROUND_TRIP_MICROS = 1_800_000;

  /** A receiver that reads in batches reports far more than the path carries. */
  private static final double MAX_START_BYTES_PER_SECOND = 25e6 / 8;

  private static final double START_GAIN = 0.95;
  private static final long QUEUE_THRESHOLD_MICROS = 30_000;

  /** A longer transfer yields to other flows at the first sign of a queue. */
  private static final long SHORT_TRANSFER_BYTES = 2_000_000;

  private static final long LONG_TRANSFER_QUEUE_THRESHOLD_MICROS = 10_000;

  /** A queue of this sender drains within this time once the rate is half of the capacity. */
  private static final long QUEUE_DRAIN_MICROS = 5_000_000;

  private static final double DECREASE_FACTOR = 0.7;
  private static final double MIN_GROWTH = 1.0 / 32;

  /** Once the path has shown a limit, the growth takes this much longer to double. */
  private static final long CAUTIOUS_ROUND_MICROS = 1_000_000;

  private static final double HEAVY_LOSS_RATE = 0.08;
  private static final double LOSS_SAMPLE_WEIGHT = 1.0 / 64;

  /**
   * Exceeds the interval between acknowledgements, so that each releases a burst without a timer.
   */
  private static final long PACING_INTERVAL_MICROS = AckTracker.PACED_DELAY_MICROS * 4 / 3;

  private final MachineId peer;
  private final RttEstimator rtt;
  private final SharedBottlenecks bottlenecks;
  private double unmeasuredBytesPerSecond = UNMEASURED_BYTES_PER_SECOND;

  /** See {@link RateHistory}. It applies until a report shows a lower rate. */
  private double resumedBytesPerSecond;

  /** 0 until the path is measured. */
  private double windowBytes;

  private boolean acceptsReports = true;
  private boolean backlogged;

  /** Whether only a trusted report may raise the rate. */
  private boolean presumedSlow;

  private int trainPacketCount;
  private double growth = 1;
  private double lossRate;

  /** What the path has delivered in the latest round trip. */
  private double deliveredWindowBytes;

  private double trainCreditBytes = TRAIN_BYTES;
  private long trainEndMicros = Long.MAX_VALUE;
  private double creditBytes;
  private long creditMicros;
  private long roundStartMicros;
  private long decreaseMicros = Long.MIN_VALUE;
  private long limitedMicros = Long.MIN_VALUE;
  private long sentBytes;

  /** Since when the delay is high although the rate is low, or {@link Long#MAX_VALUE}. */
  private long unexplainedDelayMicros = Long.MAX_VALUE;

  /** See {@link UplinkPacer#recordSent}. */
  private long uplinkTurnMicros = Long.MIN_VALUE;

  /** Earlier packets left at a guessed rate, so their fate says nothing about the window. */
  private long reportMicros = Long.MIN_VALUE;

  /** The divisor of the rate, for the transfers that presumably share the bottleneck. */
  private double shareCount = 1;

  private double trainBytesPerSecond = Double.POSITIVE_INFINITY;

  private double uplinkBytesPerSecond = UNMEASURED_BYTES_PER_SECOND;

  CongestionController(
      MachineId peer, RttEstimator rtt, SharedBottlenecks bottlenecks, long nowMicros) {
    this.bottlenecks = bottlenecks;
    this.peer = peer;
    this.rtt = rtt;
    creditMicros = nowMicros;
    roundStartMicros = nowMicros;
  }

  boolean isMeasuring() {
    return windowBytes == 0;
  }

  boolean hasHeavyLoss() {
    return lossRate > HEAVY_LOSS_RATE;
  }

  /**
   * Returns whether the path's delay has risen, so that the minimum round trip is outdated. The
   * cause may be another sender's queue, so an unmeasured path keeps its minimum until {@code
   * queuedBytes} exceeds the window of a congested path.
   */
  boolean hasOutdatedRoundTrip(long queuedBytes, long nowMicros) {
    return nowMicros - QUEUE_DRAIN_MICROS > unexplainedDelayMicros
        && (!isMeasuring() || queuedBytes > 2 * MIN_WINDOW_BYTES);
  }

  double getWindowBytes() {
    return isMeasuring()
        ? Math.max(
            TRAIN_BYTES, computeWindow(Math.max(unmeasuredBytesPerSecond, resumedBytesPerSecond)))
        : windowBytes;
  }

  boolean canSend(Object remoteHost, long bytesInFlight, long nowMicros) {
    double previousShareCount = shareCount;
    shareCount =
        bottlenecks.getUplinkPacer().isActive(nowMicros)
            ? 1
            : bottlenecks.computeRateDivisor(remoteHost, trainBytesPerSecond);
    if (shareCount < previousShareCount && windowBytes > computeWindow(trainBytesPerSecond)) {
      // The growth has already taken the capacity that the ended transfers left unused.
      setWindow(
          Math.max(
              computeWindow(trainBytesPerSecond), windowBytes * shareCount / previousShareCount));
    }
    uplinkBytesPerSecond = bottlenecks.getUplinkBytesPerSecond();
    if (sentBytes == 0) {
      double slowBytesPerSecond =
          bottlenecks.getRateHistory().getSlowBytesPerSecond(peer, nowMicros);
      if (slowBytesPerSecond > 0) {
        startSlowPath(slowBytesPerSecond, nowMicros);
        creditBytes = PACKET_BYTES;
      }
      resumedBytesPerSecond =
          bottlenecks.getRateHistory().getStartBytesPerSecond(peer, remoteHost, nowMicros);
    }
    if (isMeasuring()) {
      resumedBytesPerSecond =
          Math.min(resumedBytesPerSecond, bottlenecks.getShareBytesPerSecond(remoteHost));
    }
    if (backlogged
        && creditMicros < trainEndMicros
        && nowMicros >= trainEndMicros
        && trainPacketCount < TRUSTED_TRAIN_GAPS) {
      // Most of the request was lost, which is the mark of a slow link with a short queue.
      presumedSlow = true;
      unmeasuredBytesPerSecond =
          Math.min(unmeasuredBytesPerSecond, UNMEASURED_BYTES_PER_SECOND / 2);
    }
    double earnedBytes = (nowMicros - creditMicros) * getBytesPerMicro();
    creditBytes = Math.min(creditBytes + earnedBytes, 2 * getQuantumBytes());
    trainCreditBytes =
        Math.min(
            trainCreditBytes + earnedBytes, Math.max(MIN_TRAIN_BYTES, TRAIN_BYTES / shareCount));
    creditMicros = nowMicros;
    if (nowMicros < uplinkTurnMicros) {
      return false;
    }
    if ((creditBytes > 0 || canExtendTrain()) && !isWindowFull(bytesInFlight)) {
      return true;
    }
    limitedMicros = nowMicros;
    return false;
  }

  /** Returns when the next burst may leave, or {@link Long#MAX_VALUE} if the window is full. */
  long getSendMicros(long bytesInFlight) {
    if (creditMicros < uplinkTurnMicros) {
      return uplinkTurnMicros;
    }
    return isWindowFull(bytesInFlight)
        ? Long.MAX_VALUE
        : creditMicros + (long) Math.ceil((getQuantumBytes() - creditBytes) / getBytesPerMicro());
  }

  void recordSent(Packet packet, int byteCount) {
    boolean inTrain = packet.getTrain();
    backlogged = packet.getMore();
    creditBytes = canExtendTrain() ? 0 : creditBytes - byteCount;
    trainCreditBytes -= byteCount;
    trainEndMicros =
        inTrain ? Math.min(trainEndMicros, creditMicros + MAX_TRAIN_MICROS) : trainEndMicros;
    sentBytes += byteCount;
    if (bottlenecks.getUplinkPacer().isActive(creditMicros)) {
      uplinkTurnMicros = bottlenecks.getUplinkPacer().recordSent(byteCount, creditMicros);
    }
    if (inTrain && ++trainPacketCount == MAX_TRAIN_PACKETS) {
      setWindow(computeWindow(getBytesPerMicro() * 1e6 * shareCount));
    }
  }

  /** Starts at the rate in {@code ack}. */
  void recordTrainReport(Ack ack, Object remoteHost, long nowMicros) {
    int gapCount = ack.getTrainGapCount();
    if (!acceptsReports || gapCount > trainPacketCount) {
      return;
    }
    double rate = Math.max(ack.getTrainBytesPerSecond(), MIN_WINDOW_BYTES);
    resumedBytesPerSecond = Math.min(resumedBytesPerSecond, rate);
    // The gaps between small packets measure only the jitter.
    if (rate < SLOW_BYTES_PER_SECOND
        && sentBytes >= Math.max(MIN_TRAIN_BYTES, trainPacketCount * PACKET_BYTES / 2)) {
      bottlenecks.getRateHistory().recordSlowRate(peer, rate, nowMicros);
      startSlowPath(rate, nowMicros);
      return;
    }
    bottlenecks.getRateHistory().removeSlowRate(peer);
    if (gapCount < TRUSTED_TRAIN_GAPS) {
      rate = presumedSlow ? Math.min(rate, UNMEASURED_BYTES_PER_SECOND / 2) : rate;
      trainEndMicros = rate > UNMEASURED_BYTES_PER_SECOND ? Long.MAX_VALUE : nowMicros;
      double lowerBound = gapCount < MIN_TRAIN_GAPS ? UNMEASURED_BYTES_PER_SECOND / 2 : 0;
      unmeasuredBytesPerSecond = Math.max(lowerBound, Math.min(rate, UNMEASURED_BYTES_PER_SECOND));
      return;
    }
    trainBytesPerSecond = Math.min(rate, MAX_START_BYTES_PER_SECOND);
    setWindow(computeWindow(trainBytesPerSecond));
    reportMicros = nowMicros;
    bottlenecks.recordRate(trainBytesPerSecond);
    bottlenecks.getRateHistory().recordRate(peer, remoteHost, trainBytesPerSecond, nowMicros);
    growth = MIN_GROWTH;
    roundStartMicros = nowMicros + rtt.getSmoothedMicros();
  }

  /** {@code acknowledgedBytes} counts all packets of the session, this one included. */
  void recordAcknowledged(SentPacket packet, long acknowledgedBytes, long nowMicros) {
    acceptsReports = false;
    deliveredWindowBytes = shareCount * (acknowledgedBytes - packet.acknowledgedBytes());
    lossRate -= LOSS_SAMPLE_WEIGHT * lossRate;
    boolean unexplained =
        rtt.getQueueDelayMicros() > Math.max(4 * QUEUE_THRESHOLD_MICROS, rtt.getMinMicros() / 2)
            && windowBytes * 1e6 / rtt.getSmoothedMicros()
                < Math.min(trainBytesPerSecond, MAX_START_BYTES_PER_SECOND) / 2;
    unexplainedDelayMicros =
        unexplained ? Math.min(unexplainedDelayMicros, nowMicros) : Long.MAX_VALUE;
    if (limitedMicros < packet.sentMicros() || packet.sentMicros() <= decreaseMicros) {
      return;
    }
    if (rtt.getQueueDelayMicros() > QUEUE_THRESHOLD_MICROS) {
      growth = MIN_GROWTH;
      setWindow(windowBytes + packet.byteCount() * (PACKET_BYTES / windowBytes));
      return;
    }
    if (packet.sentMicros() > roundStartMicros) {
      roundStartMicros = nowMicros + (decreaseMicros == Long.MIN_VALUE ? 0 : CAUTIOUS_ROUND_MICROS);
      growth = Math.min(2 * growth, 1);
    }
    setWindow(windowBytes + packet.byteCount() * growth * shareCount);
  }

  /**
   * Records an acknowledgement while so little is queued that the delay cannot be this sender's.
   * Without it, a stream of small messages would keep the minimum round trip of an earlier path.
   */
  void recordIdleAck(long nowMicros) {
    unexplainedDelayMicros =
        rtt.isCongested() ? Math.min(unexplainedDelayMicros, nowMicros) : Long.MAX_VALUE;
  }

  void recordLost(SentPacket packet, long nowMicros) {
    if (packet.sentMicros() < reportMicros) {
      return;
    }
    lossRate += LOSS_SAMPLE_WEIGHT * (1 - lossRate);
    boolean isLong = sentBytes > SHORT_TRANSFER_BYTES;
    long thresholdMicros = isLong ? LONG_TRANSFER_QUEUE_THRESHOLD_MICROS : QUEUE_THRESHOLD_MICROS;
    if (rtt.getQueueDelayMicros() > thresholdMicros && packet.sentMicros() > decreaseMicros) {
      double drainingFactor =
          (rtt.getMinMicros() + thresholdMicros) / (double) rtt.getSmoothedMicros();
      decreaseWindow(
          windowBytes * Math.max(DECREASE_FACTOR, isLong ? 0 : drainingFactor), nowMicros);
    } else if (hasHeavyLoss()) {
      double floorBytes = Math.min(windowBytes, START_GAIN * deliveredWindowBytes);
      decreaseWindow(
          Math.max(floorBytes, windowBytes - 2.0 * shareCount * packet.byteCount()), nowMicros);
    }
  }

  /** The path has delivered nothing for a while; see {@link OutageDetector}. */
  void recordOutage() {
    lossRate = 0;
    setWindow(windowBytes * DECREASE_FACTOR);
  }

  /** On such a path, a full queue is part of every round trip, so the window must drain it. */
  private void startSlowPath(double bytesPerSecond, long nowMicros) {
    setWindow(bytesPerSecond * Math.min(rtt.getMinMicros(), MAX_SLOW_ROUND_TRIP_MICROS) / 1e6);
    reportMicros = nowMicros;
    growth = MIN_GROWTH;
  }

  private boolean canExtendTrain() {
    return isMeasuring() && trainCreditBytes > 0 && creditMicros < trainEndMicros;
  }

  private void decreaseWindow(double bytes, long nowMicros) {
    setWindow(bytes);
    growth = MIN_GROWTH;
    decreaseMicros = nowMicros;
    roundStartMicros = nowMicros + rtt.getSmoothedMicros() + CAUTIOUS_ROUND_MICROS;
  }

  private void setWindow(double bytes) {
    windowBytes = Math.max(MIN_WINDOW_BYTES, Math.min(bytes, MAX_WINDOW_BYTES));
  }

  /** A short path reports a queue quickly, so it may start above {@code bytesPerSecond}. */
  private double computeWindow(double bytesPerSecond) {
    return bytesPerSecond * (START_GAIN * rtt.getMinMicros() + QUEUE_THRESHOLD_MICROS) / 1e6;
  }

  /** Leaves room for delayed and lost acknowledgements; pacing is the usual limit. */
  private boolean isWindowFull(long bytesInFlight) {
    // A guessed rate would only lengthen a queue, which drops too much of a train to measure it.
    double limitBytes = isMeasuring() && rtt.isCongested() ? MIN_WINDOW_BYTES : getWindowBytes();
    return bytesInFlight >= 1.25 * limitBytes + MIN_WINDOW_BYTES;
  }

  private double getBytesPerMicro() {
    return isMeasuring()
        ? Math.max(
                resumedBytesPerSecond / shareCount,
                Math.min(unmeasuredBytesPerSecond, uplinkBytesPerSecond / shareCount))
            / 1e6
        : windowBytes / rtt.getSmoothedMicros() / shareCount;
  }

  /** While measuring, a burst holds two packets, so that it adds a gap to the train. */
  private double getQuantumBytes() {
    double minBytes = isMeasuring() ? 1.5 * PACKET_BYTES : PACKET_BYTES / 2.0;
    return Math.max(
        minBytes, Math.min(getBytesPerMicro() * PACING_INTERVAL_MICROS, MAX_BURST_BYTES / 2.0));
  }
}
