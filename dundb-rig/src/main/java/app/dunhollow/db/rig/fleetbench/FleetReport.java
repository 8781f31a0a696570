package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.rig.report.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The result of {@link FleetBenchCommand}. */
record FleetReport(double setupSeconds, List<PhaseResult> phases, List<String> failures)
    implements Report {
  /**
   * The result of one phase.
   *
   * @param hostCores the CPU time of all hosts until the last operation ended, per phase second
   * @param eventSeconds how long the fleet took to absorb the phase's event
   */
  record PhaseResult(
      Phase phase,
      List<OpenLoop.Result> operations,
      double hostCores,
      long largestHostMebibytes,
      double eventSeconds,
      List<Long> storedGroups,
      List<Long> connections) {}

  @Override
  public List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    for (PhaseResult result : phases) {
      Phase.Event event = result.phase().event();
      String line =
          String.format(
              Locale.ROOT,
              "phase: %.2f host cores, %d MiB, %d connections",
              result.hostCores(),
              result.largestHostMebibytes(),
              result.connections().stream().mapToLong(Long::longValue).sum());
      if (event != Phase.Event.NONE) {
        line +=
            String.format(
                Locale.ROOT,
                ", %s %.1f s, groups %s",
                event,
                result.eventSeconds(),
                result.storedGroups());
      }
      lines.add(line);
      for (OpenLoop.Result operation : result.operations()) {
        lines.add(
            String.format(
                Locale.ROOT,
                "  %s %.0f/s, p50 %.0f, p99 %.0f ms",
                operation.name(),
                operation.throughput(),
                operation.latencyMillis().p50(),
                operation.latencyMillis().p99()));
      }
    }
    lines.add(String.format(Locale.ROOT, "setup %.1f s", setupSeconds));
    return lines;
  }
}
