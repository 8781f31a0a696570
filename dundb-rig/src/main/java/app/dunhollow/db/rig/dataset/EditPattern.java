package app.dunhollow.db.rig.dataset;

import java.util.Locale;
import java.util.random.RandomGenerator;

/** Which of the live rows an update or a delete selects. */
public enum EditPattern {
  /** A Lomax distribution: half among the newest 30 rows, 90% among 270, and 99% among 3,000. */
  RECENT,
  UNIFORM;

  private static final double MEDIAN_RECENT_RANK = 30;

  /** Returns an index into {@code rowCount} rows, of which the last is the newest. */
  int drawIndex(RandomGenerator random, int rowCount) {
    if (this == UNIFORM) {
      return random.nextInt(rowCount);
    }
    double quantile = random.nextDouble() * rowCount / (rowCount + MEDIAN_RECENT_RANK);
    return Math.max(0, rowCount - 1 - (int) (MEDIAN_RECENT_RANK * quantile / (1 - quantile)));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
