package app.dunhollow.db.rig.fleetbench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code dundb rig bench fleet-report}. */
@Command(
    name = "fleet-report",
    description = "Prints the result of a distributed run of `rig bench fleet`.")
public final class FleetReportCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "The --measurements file of each machine.")
  List<Path> files = new ArrayList<>();

  @Mixin final ReportOptions reportOptions = new ReportOptions();

  @Override
  public Integer call() throws IOException {
    reportOptions.checkRanges();
    return reportOptions.publishReport(files.stream().map(Measurements::readFile).toList());
  }
}
