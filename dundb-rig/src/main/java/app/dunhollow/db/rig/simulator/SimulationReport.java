package app.dunhollow.db.rig.simulator;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;

/** Sums the results of many seeds. Thread-safe. */
final class SimulationReport {
  private final Map<RareState, Long> eventCounts = new EnumMap<>(RareState.class);
  private final Map<RareState, Long> seedCounts = new EnumMap<>(RareState.class);
  private final PrintWriter output;
  private long seedCount;
  private long failureCount;
  private long traceHashSum;
  private long virtualMillis;
  private long slowestHealMillis;

  SimulationReport(PrintWriter output) {
    this.output = output;
  }

  /** Adds {@code result}, and prints it at once if it is a failure. */
  synchronized void addResult(SeedResult result) {
    seedCount++;
    traceHashSum += result.traceHash();
    virtualMillis += result.virtualMillis();
    slowestHealMillis = Math.max(slowestHealMillis, result.slowestHealMillis());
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
    output.printf("Trace hash: %016x%n", traceHashSum);
    output.printf(
        "%d seeds, %d failed, %d virtual seconds in %d s%n",
        seedCount, failureCount, virtualMillis / 1_000, elapsed.toSeconds());
    output.flush();
  }
}
