package app.dunhollow.db.transport.recovery;

/** Estimates the random loss of a path, and from it how many repair symbols a block needs. */
final class RepairPolicy {
  /** A whole join may leave before any feedback, so a new path counts as lossy. */
  private static final double PRIOR_LOSS_RATE = 0.04;

  private static final double PRIOR_PACKET_COUNT = 100;
  private static final double MAX_PACKET_COUNT = 2_000;
  private static final double MAX_LOSS_RATE = 0.08;

  /** Up to this round-trip time, a retransmission is as good as a repair. */
  private static final double SHORT_RTT_MICROS = 25_000;

  private static final double MIN_FAILURE_PROBABILITY = 0.001;

  /** Bursts put this many times the expected loss into some blocks. */
  private static final double BURST_FACTOR = 2;

  /** Of a block's {@code total} symbols, {@code immediate} precede the next block. */
  record Counts(int immediate, int total) {
    static final Counts NONE = new Counts(0, 0);
  }

  private double packetCount = PRIOR_PACKET_COUNT;
  private double lostCount = PRIOR_LOSS_RATE * PRIOR_PACKET_COUNT;

  void recordPacket(boolean lost) {
    packetCount++;
    lostCount += lost ? 1 : 0;
    if (packetCount > MAX_PACKET_COUNT) {
      packetCount /= 2;
      lostCount /= 2;
    }
  }

  /** {@code forBursts} adds the symbols that few blocks need. */
  Counts countRepairs(int segmentCount, long rttMicros, boolean forBursts) {
    double lossRate = Math.min(lostCount / packetCount, MAX_LOSS_RATE);
    int immediate = computeCount(segmentCount, rttMicros, lossRate);
    return new Counts(
        immediate,
        forBursts ? computeCount(segmentCount, rttMicros, BURST_FACTOR * lossRate) : immediate);
  }

  /** The longer a retransmission would take, the less often a block may need one. */
  private static int computeCount(int segmentCount, long rttMicros, double lossRate) {
    double tolerated = Math.max(MIN_FAILURE_PROBABILITY, Math.pow(SHORT_RTT_MICROS / rttMicros, 2));
    // The losses before segmentCount arrivals have a negative binomial distribution.
    double probability = Math.pow(1 - lossRate, segmentCount);
    double failureProbability = 1 - probability;
    int repairCount = 0;
    while (failureProbability > tolerated) {
      probability *= lossRate * (segmentCount + repairCount) / (repairCount + 1);
      failureProbability -= probability;
      repairCount++;
    }
    return repairCount;
  }
}
