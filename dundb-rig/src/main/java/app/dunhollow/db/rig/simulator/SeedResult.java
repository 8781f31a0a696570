package app.dunhollow.db.rig.simulator;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param features those that the seed enabled
 * @param traceHash covers every action, and the time and content of every disk commit
 * @param heals those to which the 10-second budget applied
 */
public record SeedResult(
    long seed,
    List<Feature> features,
    @Nullable Failure failure,
    long traceHash,
    long virtualMillis,
    List<Heal> heals,
    Map<RareState, Long> stateCounts) {
  /** The first violated invariant of a seed. */
  public record Failure(Invariant invariant, String detail) {}

  /**
   * One heal that ended within its budget.
   *
   * @param slackMillis the least time that the delivery of any write had left
   * @param complete whether all links worked afterward
   */
  public record Heal(long startMillis, long durationMillis, long slackMillis, boolean complete) {}

  SeedResult withFailure(Invariant invariant, String detail) {
    return new SeedResult(
        seed,
        features,
        new Failure(invariant, detail),
        traceHash,
        virtualMillis,
        heals,
        stateCounts);
  }
}
