package app.dunhollow.db.rig.simulator;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;

/** Sums the results of many seeds. Thread-safe. */
final class SimulationReport {
  private static final long SLACK_BUCKET_MILLIS = 500;
  private static final long MAX_SLACK_BUCKET_MILLIS = 5_000;

  private final Map<RareState, Long> eventCounts = new EnumMap<>(RareState.class);
  private final Map<RareState, Long> seedCounts = new EnumMap<>(RareState.class);
  private final Map<Long, Long> healCountsBySlack = new TreeMap<>();
  private final PrintWriter output;
  private final long minSlackMillis;
  private long seedCount;
  private long failureCount;
  private long traceHashSum;
  private long virtualMillis;
  private long slowestHealMillis;

  /** Prints each heal whose slack is below {@code minSlackMillis}. */
  SimulationReport(PrintWriter output, long minSlackMillis) {
    this.output = output;
    this.minSlackMillis = minSlackMillis;
  }

  /** Adds {@code result}, and prints it at once if it is a failure. */
  synchronized void addResult(SeedResult result) {
    seedCount++;
    traceHashSum += result.traceHash();
    virtualMillis += result.virtualMillis();
    result.heals().forEach(heal -> addHeal(result, heal));
    result.stateCounts().forEach((state, count) -> eventCounts.merge(state, count, Long::sum));
    result.stateCounts().keySet().forEach(state -> seedCounts.merge(state, 1L, Long::sum));
    SeedResult.Failure failure = result.failure();
    if (failure != null) {
      failureCount++;
      output.printf(
          "FAILED seed %d %s: %s: %s%n",
          result.seed(), result.features(), failure.invariant(), failure.detail());
      output.flush();
    }
  }

  private void addHeal(SeedResult result, SeedResult.Heal heal) {
    slowestHealMillis = Math.max(slowestHealMillis, heal.durationMillis());
    healCountsBySlack.merge(
        Math.min(
            MAX_SLACK_BUCKET_MILLIS,
            heal.slackMillis() / SLACK_BUCKET_MILLIS * SLACK_BUCKET_MILLIS),
        1L,
        Long::sum);
    if (heal.slackMillis() < minSlackMillis) {
      output.printf("LOW SLACK seed %d %s: %s%n", result.seed(), result.features(), heal);
      output.flush();
    }
  }

  synchronized boolean hasFailures() {
    return failureCount > 0;
  }

  synchronized void printSummary(Duration elapsed) {
    output.printf("%-40s %12s %10s%n", "State", "Occurrences", "Seeds");
    for (RareState state : RareState.values()) {
      output.printf(
          "%-40s %12d %10d%n",
          state, eventCounts.getOrDefault(state, 0L), seedCounts.getOrDefault(state, 0L));
    }
    output.printf("Slowest convergence after a heal: %d ms%n", slowestHealMillis);
    output.printf("Heals by minimum slack in ms: %s%n", healCountsBySlack);
    output.printf("Trace hash: %016x%n", traceHashSum);
    output.printf(
        "%d seeds, %d failed, %d virtual seconds in %d s%n",
        seedCount, failureCount, virtualMillis / 1_000, elapsed.toSeconds());
    output.flush();
  }
}
