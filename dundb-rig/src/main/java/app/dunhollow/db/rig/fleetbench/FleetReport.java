package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.rig.report.Distribution;
import app.dunhollow.db.rig.report.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The result of {@link FleetBenchCommand}. */
record FleetReport(double setupSeconds, List<PhaseResult> phases, List<String> failures)
    implements Report {
  /**
   * The outcome of one kind of operation in one phase.
   *
   * @param throughput the operations per second whose measured part ended within the phase
   * @param latencyMillis counts a failed operation as infinite
   * @param otherGroupsLatencyMillis during the event, without the classroom and without the groups
   *     whose upstream is the failed host
   */
  record OperationResult(
      String name,
      double throughput,
      Distribution latencyMillis,
      Distribution otherGroupsLatencyMillis,
      Map<String, Long> failureCounts) {
    String formatLine() {
      String line =
          String.format(
              Locale.ROOT,
              "  %s %.0f/s, p50 %.0f, p99 %.0f ms",
              name,
              throughput,
              latencyMillis.p50(),
              latencyMillis.p99());
      int otherCount = otherGroupsLatencyMillis.count();
      return otherCount == 0
          ? line
          : line + String.format(Locale.ROOT, ", others %.0f", otherGroupsLatencyMillis.p99());
    }
  }

  /**
   * The result of one phase.
   *
   * @param hostCores the CPU seconds of each host per second of the phase
   * @param eventSeconds how long the fleet took to absorb the phase's event
   * @param refillMegabytesPerSecond from the erased host's readiness, counting only the entries of
   *     the setup
   */
  record PhaseResult(
      Phase phase,
      List<OperationResult> operations,
      List<Double> hostCores,
      double generatorCores,
      long largestHostMebibytes,
      double eventSeconds,
      double refillMegabytesPerSecond,
      List<Long> storedGroups,
      List<Long> connections) {
    String formatLine() {
      String line =
          String.format(
              Locale.ROOT,
              "cores: hosts %.2f, host 0 %.2f, generator %.1f; %d MiB, %d connections",
              hostCores.stream().mapToDouble(Double::doubleValue).sum(),
              hostCores.get(0),
              generatorCores,
              largestHostMebibytes,
              connections.stream().mapToLong(Long::longValue).sum());
      if (phase.event() != Phase.Event.NONE) {
        line +=
            String.format(
                Locale.ROOT, "; %s %.1f s, groups %s", phase.event(), eventSeconds, storedGroups);
      }
      if (phase.event() == Phase.Event.ERASE) {
        line += String.format(Locale.ROOT, ", refill %.0f MB/s", refillMegabytesPerSecond);
      }
      return line;
    }
  }

  @Override
  public List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    for (PhaseResult result : phases) {
      lines.add(result.formatLine());
      result.operations().forEach(operation -> lines.add(operation.formatLine()));
    }
    lines.add(String.format(Locale.ROOT, "setup %.1f s", setupSeconds));
    return lines;
  }
}
