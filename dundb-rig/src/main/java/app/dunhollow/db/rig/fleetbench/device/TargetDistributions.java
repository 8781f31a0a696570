package app.dunhollow.db.rig.fleetbench.device;

import java.util.Random;

/** The sizes of the groups and devices in docs/capacity.md. */
final class TargetDistributions {
  static final int MAX_GROUPS_PER_DEVICE = 200;

  private static final int MEDIAN_CONTENT_BYTES = 70_000;
  private static final int MAX_CONTENT_BYTES = 1_000 * MEDIAN_CONTENT_BYTES;

  /** The 99th percentile of the log-normal distribution is 30 times its median. */
  private static final double CONTENT_SIGMA = 1.462;

  /** The busiest of 550,000 writers makes 40 of 7,500 commits. */
  private static final double WRITER_ZIPF_EXPONENT = 0.7;

  private TargetDistributions() {}

  /** 85% of the groups have 2 to 6 devices, 10% up to 20, 4.9% up to 60, and 0.1% up to 1,000. */
  static int drawGroupSize(Random random) {
    double quantile = random.nextDouble();
    if (quantile < 0.85) {
      return random.nextInt(2, 7);
    } else if (quantile < 0.95) {
      return random.nextInt(7, 21);
    } else if (quantile < 0.999) {
      return random.nextInt(21, 61);
    }
    return (int) (61 * Math.pow(1_000 / 61.0, random.nextDouble()));
  }

  /** A power law with a mean of 1.6 and a 99th percentile of 12. */
  static int drawGroupsPerDevice(Random random) {
    double count = Math.pow(0.416 / (1 - random.nextDouble()), 1 / 1.5);
    return (int) Math.max(1, Math.min(MAX_GROUPS_PER_DEVICE, count));
  }

  /** The median group has 1,000 rows of 70 bytes. */
  static int drawContentBytes(Random random) {
    double bytes = MEDIAN_CONTENT_BYTES * Math.exp(CONTENT_SIGMA * random.nextGaussian());
    return (int) Math.max(1, Math.min(MAX_CONTENT_BYTES, bytes));
  }

  /** Inverts the distribution function of the continuous power law on [1, count + 1). */
  static int drawWriterIndex(Random random, int count) {
    double power = 1 - WRITER_ZIPF_EXPONENT;
    double rank = Math.pow(1 + random.nextDouble() * (Math.pow(count + 1, power) - 1), 1 / power);
    return Math.min(count, (int) rank) - 1;
  }
}
