package app.dunhollow.db.rig.bench;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import app.dunhollow.db.rig.report.Distribution;
import app.dunhollow.db.rig.report.Report;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The result of {@link StartBenchmark}.
 *
 * @param emulatorLateMillis the total time for which the emulator's packets were overdue
 */
record StartReport(
    long rowCount,
    List<Start> starts,
    double stealPercent,
    long emulatorLateMillis,
    List<String> failures)
    implements Report {
  /**
   * One process.
   *
   * @param phaseSeconds when each phase ended; the last one is the result
   * @param cpuSeconds the CPU time of the process until then
   */
  record Start(
      String variant, JoinBounds bounds, Map<String, Double> phaseSeconds, double cpuSeconds) {
    double getTotalSeconds() {
      return phaseSeconds.values().stream().reduce(0.0, (earlier, later) -> later);
    }
  }

  @Override
  public List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "%d rows; steal %.1f%%, emulator late %d ms",
            rowCount,
            stealPercent,
            emulatorLateMillis));
    starts.stream()
        .collect(groupingBy(Start::variant, LinkedHashMap::new, toList()))
        .forEach((variant, runs) -> lines.add(formatVariant(variant, runs)));
    return lines;
  }

  /** Returns the median of each phase, and the range of the last one. */
  private static String formatVariant(String variant, List<Start> runs) {
    StringBuilder line = new StringBuilder(variant).append(':');
    for (String phase : runs.get(0).phaseSeconds().keySet()) {
      double median =
          Distribution.of(runs, run -> run.phaseSeconds().getOrDefault(phase, Double.NaN)).p50();
      line.append(String.format(Locale.ROOT, " %s %.2f", phase, median));
    }
    Distribution totals = Distribution.of(runs, Start::getTotalSeconds);
    return line
        + String.format(
            Locale.ROOT,
            " (%.2f-%.2f) s, CPU %.2f s, floor %.2f s",
            totals.min(),
            totals.max(),
            Distribution.of(runs, Start::cpuSeconds).p50(),
            runs.get(0).bounds().floorSeconds());
  }
}
