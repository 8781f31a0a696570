package app.dunhollow.db.rig.fleetbench;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;

import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Option;

/** How the result of a fleet benchmark is printed. */
final class ReportOptions {
  @Option(
      names = "--interval",
      paramLabel = "SECONDS",
      description = "Reports each phase in intervals of this length; 0 for whole phases.")
  int intervalSeconds;

  void checkRanges() {
    requireAtLeast("--interval", intervalSeconds, 0);
  }

  /** Returns the exit code. */
  int publishReport(List<Measurements> machines) throws IOException {
    return FleetReport.mergeMeasurements(machines, intervalSeconds).publishTo(null);
  }
}
