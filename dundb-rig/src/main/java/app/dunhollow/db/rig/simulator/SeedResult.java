package app.dunhollow.db.rig.simulator;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param features those that the seed enabled
 * @param traceHash covers every action, and the time and content of every disk commit
 * @param slowestHealMillis the longest convergence to which the 10-second budget applied
 */
public record SeedResult(
    long seed,
    List<Feature> features,
    @Nullable Failure failure,
    long traceHash,
    long virtualMillis,
    long slowestHealMillis,
    Map<RareState, Long> stateCounts) {
  /** The first violated invariant of a seed. */
  public record Failure(Invariant invariant, String detail) {}

  SeedResult withFailure(Invariant invariant, String detail) {
    return new SeedResult(
        seed,
        features,
        new Failure(invariant, detail),
        traceHash,
        virtualMillis,
        slowestHealMillis,
        stateCounts);
  }
}
