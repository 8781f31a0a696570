package app.dunhollow.db.replication.feature;

import app.dunhollow.db.error.InvalidRequestException;

/**
 * The features that one machine announces, or that two machines share.
 *
 * @param bits the wire format, which may have bits of a later release
 */
public record FeatureSet(long bits) {
  /** The feature level of every group that has no level record. */
  public static final int BASE_LEVEL = 1;

  /** The highest feature level of this release. */
  public static final int LATEST_LEVEL = 2;

  /** Stands for a release that announces nothing. */
  public static final FeatureSet NONE = new FeatureSet(0);

  /** All features of this release. */
  public static final FeatureSet ALL = of(Feature.values());

  public static FeatureSet of(Feature... features) {
    long bits = 0;
    for (Feature feature : features) {
      bits |= feature.getMask();
    }
    return new FeatureSet(bits);
  }

  public boolean contains(Feature feature) {
    return (bits & feature.getMask()) != 0;
  }

  public FeatureSet intersect(FeatureSet other) {
    return new FeatureSet(bits & other.bits);
  }

  public FeatureSet without(Feature feature) {
    return new FeatureSet(bits & ~feature.getMask());
  }

  /** Returns the highest level of a group that the machine can read. */
  public int getReadableLevel() {
    return contains(Feature.READS_LEVEL_2) ? LATEST_LEVEL : BASE_LEVEL;
  }

  /** Returns the highest level to which the machine lets a group rise. */
  public int getAllowedLevel() {
    return contains(Feature.ALLOWS_LEVEL_2) ? getReadableLevel() : BASE_LEVEL;
  }

  /**
   * Returns these features with an allowed level of at most {@code maxLevel}.
   *
   * @throws InvalidRequestException if {@code maxLevel} is below {@link #BASE_LEVEL}
   */
  public FeatureSet withMaxLevel(int maxLevel) {
    if (maxLevel < BASE_LEVEL) {
      throw new InvalidRequestException(
          "maxFeatureLevel=" + maxLevel + ", expected at least " + BASE_LEVEL);
    }
    return maxLevel < LATEST_LEVEL ? without(Feature.ALLOWS_LEVEL_2) : this;
  }
}
