package app.dunhollow.db.transport.recovery;

/** The round-trip time of a session, smoothed as in RFC 9002, section 5. */
public final class RttEstimator {
  /** Stands in for a sample on a new path; it covers 900 ms of one-way delay. */
  public static final long MAX_INITIAL_MICROS = 2_000_000;

  private static final long LONG_QUEUE_MICROS = 1_000_000;
  public static final long MAX_UNCONGESTED_MICROS = 2_400_000;
  private static final long HYSTERESIS_MICROS = 450_000;

  private long smoothedMicros;
  private long latestMicros;
  private long minMicros;
  private long variationMicros;
  private long extraDelayMicros;
  private int sampleCount;
  private boolean sampled;
  private boolean congested;

  /** {@code initialMicros} is an upper bound, which the first sample replaces. */
  public RttEstimator(long initialMicros) {
    addSample(Math.min(initialMicros, MAX_INITIAL_MICROS));
    restart();
  }

  public long getSmoothedMicros() {
    return smoothedMicros;
  }

  /** Returns the time after which the acknowledgement of a packet is overdue. */
  public long getTimeoutMicros() {
    return getExpectedMicros()
        + Math.max(4 * variationMicros, smoothedMicros / 8)
        + 2 * AckTracker.MAX_DELAY_MICROS
        + extraDelayMicros;
  }

  /** Lengthens the timeout, while a queue that the samples have not shown yet is likely. */
  public void setExtraDelayMicros(long micros) {
    extraDelayMicros = micros;
  }

  long getExpectedMicros() {
    return Math.max(smoothedMicros, latestMicros);
  }

  /** Returns whether the estimate is more than the initial upper bound. */
  public boolean hasSample() {
    return sampled;
  }

  public long getMinMicros() {
    return minMicros;
  }

  /** Returns whether the path has a long queue, which the minimum of a new session can include. */
  public boolean isCongested() {
    return congested;
  }

  public long getLatestMicros() {
    return latestMicros;
  }

  /** Changes with each sample. */
  public int getSampleCount() {
    return sampleCount;
  }

  long getQueueDelayMicros() {
    return Math.min(smoothedMicros, latestMicros) - minMicros;
  }

  void addSample(long sampleMicros) {
    latestMicros = Math.max(1, sampleMicros);
    sampleCount++;
    if (sampled) {
      minMicros = Math.min(minMicros, latestMicros);
      variationMicros += (Math.abs(smoothedMicros - latestMicros) - variationMicros) / 4;
      smoothedMicros += (latestMicros - smoothedMicros) / 8;
    } else {
      sampled = true;
      minMicros = latestMicros;
      smoothedMicros = latestMicros;
      variationMicros = 0;
    }
    congested =
        Math.min(smoothedMicros, latestMicros) + (congested ? HYSTERESIS_MICROS : 0)
            > Math.min(minMicros + LONG_QUEUE_MICROS, MAX_UNCONGESTED_MICROS);
  }

  /** Makes the next sample replace the estimate. */
  void restart() {
    sampled = false;
  }
}
